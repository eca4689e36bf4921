//! Drawing rows by the leases of one data set in the newest seal. All that a peer keeps itself is what it has drawn since.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;

use rand::RngExt;
use rand_chacha::ChaCha8Rng;
use rangemap::RangeSet;

use super::{Batch, MAX_TRIES};
use crate::types::ids::{Epoch, PeerKey};
use crate::types::roster::Roster;
use crate::types::seal::{Seal, SetLeases, seats_by_key};

/// So many stretches that were drawn and never computed are remembered in a pass.
const MOST_DRAWN: usize = 1 << 16;

/// What a peer has offered before a restart may still count in so many epochs.
const OPEN_EPOCHS: u64 = 2;

pub(super) struct Leased {
    /// The data set's.
    pub ids: Range<u64>,
    /// Whether it has had a lease in this life.
    has_begun: bool,
    /// That of the newest seal.
    sealed: Epoch,
    /// The unused ids of each open pass, by its number. After those comes the next, in which all are unused.
    unused: BTreeMap<u64, RangeSet<u64>>,
    /// By pass, what it has drawn and no seal has yet decided on, and what it has left out.
    drawn: BTreeMap<u64, RangeSet<u64>>,
    /// Its leases with their passes, in the order of use.
    own: Vec<(u64, Range<u64>)>,
    /// The place of the first of those that it may not have used up.
    next_own: usize,
    /// With those used up it walks through others' rows: the pass, and what it has drawn since it jumped there.
    elsewhere: Option<(u64, Range<u64>)>,
    /// What it has computed, with the tags, until those are sealed.
    unsealed: VecDeque<(Epoch, Range<u64>)>,
    /// How often each batch that is still unused has been computed, by its first id.
    tries: BTreeMap<u64, u8>,
}

impl Leased {
    pub fn new(ids: Range<u64>) -> Self {
        let (unused, drawn, own, unsealed, tries) = Default::default();
        Self {
            ids,
            has_begun: false,
            sealed: Epoch(0),
            unused,
            drawn,
            own,
            next_own: 0,
            elsewhere: None,
            unsealed,
            tries,
        }
    }

    /// Goes by these leases from now on. They are a seal's, or those of a later round on it that has this roster.
    pub fn follow(&mut self, seal: &Seal, leases: &SetLeases, roster: &Roster, own: Option<PeerKey>) {
        let seat = own.and_then(|own| seats_by_key(roster).remove(&own));
        self.unused = BTreeMap::from([(leases.pass() + 1, std::iter::once(self.ids.clone()).collect())]);
        (self.sealed, self.own, self.next_own) = (seal.epoch, Vec::new(), 0);
        for (pass, holder, ids) in leases.unused() {
            self.own.extend((seat.is_some() && holder == seat).then(|| (pass, ids.clone())));
            self.unused.entry(pass).or_default().insert(ids);
        }
        if let (Some(seat), Some((pass, ids)), false) = (seat, self.own.first().cloned(), self.has_begun) {
            // Its last life may have offered the first of them, so it leaves those until that is known.
            let offered = ids.start..ids.end.min(ids.start.saturating_add(leases.rows_in(seat, OPEN_EPOCHS).max(1)));
            self.drawn.entry(pass).or_default().insert(offered.clone());
            self.on_computed(Epoch(seal.epoch.0 + OPEN_EPOCHS), &[offered]);
            self.has_begun = true;
        }
        // Whether these have counted or not, the leases now say all about them.
        while let Some((_, ids)) = self.unsealed.pop_front_if(|(tag, _)| *tag <= seal.epoch) {
            self.release(ids);
        }
        self.drawn.retain(|pass, drawn| {
            *drawn = self.unused.get(pass).map(|unused| &*drawn & unused).unwrap_or_default();
            (1..=MOST_DRAWN).contains(&drawn.len())
        });
        // A stranger may use no rows but its own, and is dealt no more while it has those. So it gives none of them up.
        if seat.is_some_and(|seat| roster.0[seat.0 as usize].info.is_stranger()) && self.next_own().is_none() {
            let unsealed =
                RangeSet::from_iter(self.unsealed.iter().map(|(_, ids)| ids.clone()).filter(|ids| !ids.is_empty()));
            self.drawn.values_mut().for_each(|drawn| *drawn = &*drawn & &unsealed);
            (self.tries, self.next_own) = Default::default();
        }
        let open = || self.unused.range(..=leases.pass()).map(|(_, unused)| unused);
        self.tries.retain(|first, _| open().any(|unused| unused.contains(first)));
        // One that walked on behind another would lose every contribution to it.
        let others = seal.update.iter().flat_map(|it| it.contributions()).filter(|it| Some(it.contributor) != own);
        let mut theirs = others.flat_map(|contribution| &contribution.spans).map(|span| &span.samples);
        self.elsewhere.take_if(|(_, track)| theirs.any(|ids| track.start < ids.end && ids.start <= track.end));
    }

    pub fn draw(&mut self, count: u64, rng: &mut ChaCha8Rng) -> Batch {
        let (mut batch, mut lacking) = (Batch::new(), count);
        while lacking > 0 {
            let (pass, ids) = self.next_own().unwrap_or_else(|| self.next_of_others(rng));
            let ids = ids.start..ids.end.min(ids.start + lacking);
            self.drawn.entry(pass).or_default().insert(ids.clone());
            if let Some((_, track)) =
                self.elsewhere.as_mut().filter(|(it, track)| (*it, track.end) == (pass, ids.start))
            {
                track.end = ids.end;
            }
            // Two passes can have one row.
            let fresh = Vec::from_iter(RangeSet::from_iter(batch.iter().cloned()).gaps(&ids));
            lacking -= fresh.iter().map(|ids| ids.end - ids.start).sum::<u64>();
            batch.extend(fresh);
        }
        batch
    }

    /// The first stretch `within` these ids of a pass that it has not drawn.
    fn undrawn(&self, pass: u64, within: &Range<u64>) -> Option<Range<u64>> {
        self.drawn.get(&pass).map_or(Some(within.clone()), |drawn| drawn.gaps(within).next())
    }

    fn next_own(&mut self) -> Option<(u64, Range<u64>)> {
        loop {
            let (pass, lease) = self.own.get(self.next_own)?;
            match self.undrawn(*pass, lease) {
                Some(ids) => return Some((*pass, ids)),
                None => self.next_own += 1,
            }
        }
    }

    /// The others may be gone or have no trainer, and no seal comes until somebody has drawn a target's worth.
    fn next_of_others(&mut self, rng: &mut ChaCha8Rng) -> (u64, Range<u64>) {
        let ahead = self.elsewhere.as_ref().and_then(|(pass, track)| {
            let rest = track.end..self.unused.get(pass)?.get(&track.end)?.end;
            Some((*pass, self.undrawn(*pass, &rest).filter(|ids| ids.start == track.end)?))
        });
        ahead.unwrap_or_else(|| {
            let (pass, ids) = self.jump(rng);
            self.elsewhere = Some((pass, ids.start..ids.start));
            (pass, ids)
        })
    }

    /// A random place among the ids that it has not drawn, and the stretch from there on. What is left of an older pass is
    /// in others' loaders.
    fn jump(&mut self, rng: &mut ChaCha8Rng) -> (u64, Range<u64>) {
        let next_pass = *self.unused.keys().next_back().expect("it has followed a seal");
        for (&pass, unused) in self.unused.range(next_pass - 1..) {
            let drawn = self.drawn.entry(pass).or_default();
            let stretches = Vec::from_iter(unused.iter().flat_map(|ids| drawn.gaps(ids)));
            let rows: u64 = stretches.iter().map(|ids| ids.end - ids.start).sum();
            let mut along = rng.random_range(0..rows.max(1));
            for ids in stretches {
                match along.checked_sub(ids.end - ids.start) {
                    Some(further) => along = further,
                    None => return (pass, ids.start + along..ids.end),
                }
            }
        }
        self.drawn.remove(&next_pass);
        (next_pass, rng.random_range(self.ids.clone())..self.ids.end)
    }

    pub fn on_computed(&mut self, tag: Epoch, batch: &[Range<u64>]) {
        for ids in batch.iter().cloned() {
            match tag > self.sealed {
                true => self.unsealed.insert(self.unsealed.partition_point(|(it, _)| *it <= tag), (tag, ids)),
                false => self.release(ids),
            }
        }
    }

    /// Has these drawn again, unless a seal has counted them.
    pub fn release(&mut self, ids: Range<u64>) {
        let tries = self.tries.entry(ids.start).or_default();
        *tries = tries.saturating_add(1);
        if *tries < MAX_TRIES && !ids.is_empty() {
            self.drawn.values_mut().for_each(|drawn| drawn.remove(ids.clone()));
            self.next_own = 0;
        }
    }
}
