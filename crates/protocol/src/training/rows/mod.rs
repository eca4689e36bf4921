//! Distinct rows: which rows of a finite data set a peer trains on. See journal/distinct-rows.md.
//!
//! A sample's id is a position in one shuffle of the rows, so a seal's disjoint ids are distinct rows, and everybody
//! checks that. What is here only makes collisions rare: one costs a contribution, never a wrong update.
//! A large data set is gone through in passes, by the leases in the seals, and a small one is shared out in lanes.

mod lane;
mod leased;
mod mixed;
mod pass;
mod shuffle;
#[cfg(test)]
mod tests;

use std::ops::Range;

use lane::Lane;
pub use lane::Seating;
use mixed::Mixed;
use pass::Pass;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use shuffle::Shuffle;
use swarmstep_tensor::Hash;

use crate::types::charter::mixture::MAX_ROWS;
use crate::types::charter::{Charter, MAX_DATA_SETS, Staleness};
use crate::types::contribution::MAX_GAPS;
use crate::types::ids::{Epoch, PeerKey, Samples};
use crate::types::roster::Roster;
use crate::types::seal::{LeaseTerms, Leases, Seal};

/// How closely a trainer's gaps follow each other is judged after every so many.
const GAPS_JUDGED: u64 = 1024;
/// A batch that has been computed so often and never counted may be the cause of that.
const MAX_TRIES: u8 = 4;

type Batch = Vec<Range<u64>>;

/// Why a data set will not do.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs)] // The messages say it.
pub enum RowsError {
    #[error(
        "the data set has {rows} rows, and needs at least {fewest} for all peers to get distinct rows in an epoch of \
         {} samples: use more data, or a run with a smaller target", target.0
    )]
    TooFew { rows: u64, fewest: u64, target: Samples },
    #[error("the data set has {rows} rows, and the run's has {expected}: every peer needs the organiser's data")]
    NotTheRuns { rows: u64, expected: u64 },
    #[error("an open run deals each stranger its rows, so the organiser must name the data set's `rows`")]
    Undeclared,
    #[error("a batch cannot have {count} rows of a data set of {rows}")]
    Batch { count: u64, rows: u64 },
    #[error(
        "the loop leaves a batch out after every {kept} samples, and a seal of {} samples has no room for so many \
         gaps: use batches of at least {fewest} rows, or filter the data set beforehand", target.0
    )]
    TooManyGaps { kept: u64, fewest: u64, target: Samples },
}

/// One peer's walk over a data set's rows.
pub struct Rows {
    count: u64,
    target: Samples,
    staleness: Staleness,
    /// None if the rows were shuffled before they were stored.
    shuffle: Option<Shuffle>,
    rng: ChaCha8Rng,
    /// Whether the charter has the count too, as seals need it for leases.
    is_declared: bool,
    /// Known once it has had a seat.
    own: Option<PeerKey>,
    /// The epoch and the hash of the newest seal that it has taken in, and whether that or its round seats this peer.
    newest: Option<(Epoch, Hash, bool)>,
    /// If there is one, it chooses the rows.
    leased: Option<Mixed>,
    /// Or else this does. With neither, the lanes do.
    pass: Option<Pass>,
    /// The next id to draw.
    cursor: u64,
    /// Its lanes in the last two rounds, the older first, each with the epoch that the round was to close.
    lanes: [Option<(Epoch, Lane)>; 2],
    stint: Stint,
    /// Its work under another tag that is still open. At staleness 1 a top-up goes back from the next epoch to this one.
    paused: Vec<Stint>,
    /// The gaps that it has left since they were last judged, and the samples that it has kept meanwhile.
    gaps: u64,
    kept: u64,
}

/// A peer's work under one tag.
struct Stint {
    tag: Epoch,
    lane: Lane,
    used: Vec<Range<u64>>,
    /// How many samples it has drawn, used or not.
    drawn: u64,
    /// Samples that were left out because the lane had no more.
    repeats: u64,
    /// Whether a contribution has been cut, so that leaving the lane no longer puts it at risk.
    offered: bool,
    /// Whether it has used its lane up, and now draws from all the rows.
    has_left_lane: bool,
}

impl Rows {
    /// The walk over a data set of `count` rows.
    pub fn new(charter: &Charter, count: u64, seed: u64) -> Result<Self, RowsError> {
        let (target, fewest) = (charter.target, Charter::fewest_rows(charter.target));
        if count < fewest {
            return Err(RowsError::TooFew { rows: count, fewest, target });
        }
        if let Some(expected) = charter.rows.filter(|&expected| expected != count) {
            return Err(RowsError::NotTheRuns { rows: count, expected });
        }
        if charter.is_open() && charter.rows.is_none() {
            return Err(RowsError::Undeclared);
        }
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        let cursor = rng.random_range(0..count);
        let shuffle = (!charter.clauses.preshuffled).then(|| Shuffle::new(charter.id(), count));
        let stint = Stint::new(Epoch(0), Lane::whole(count));
        Ok(Self {
            count,
            target,
            staleness: charter.staleness,
            shuffle,
            rng,
            is_declared: charter.rows.is_some(),
            own: None,
            newest: None,
            leased: None,
            pass: Pass::new(count, target),
            cursor,
            lanes: [None; 2],
            stint,
            paused: Vec::new(),
            gaps: 0,
            kept: 0,
        })
    }

    /// How many rows there are.
    pub fn count(&self) -> u64 {
        self.count
    }

    /// The row that a sample id stands for, on every peer of the run. That of an added data set has its number in it.
    pub fn row(&self, id: u64) -> Option<u64> {
        let is_added = self.shuffle.is_none() && (1..MAX_DATA_SETS as u64).contains(&(id / MAX_ROWS));
        (id < self.count || is_added).then(|| self.shuffle.as_ref().map_or(id, |shuffle| shuffle.at(id)))
    }

    /// The peer has been handed a batch with this tag.
    pub fn begin(&mut self, tag: Epoch, seating: &Seating) {
        self.target = seating.target;
        self.own = Some(seating.own);
        self.follow_round(seating);
        if self.leased.is_none() {
            let pass = self.pass.take();
            self.pass = pass.map_or_else(|| Pass::new(self.count, self.target), |pass| pass.with_target(self.target));
        }
        if let Some(pass) = &mut self.pass {
            pass.own = self.own;
            pass.on_sealed(&seating.parent);
        }
        let (round, newest) = (seating.epoch(), Lane::of(seating, self.count));
        let before = self.lanes.into_iter().flatten().rfind(|(epoch, _)| *epoch < round);
        self.lanes = [before, Some((round, newest))];
        // At staleness 1 some begin a tag during the round before its own, so all go by that round's lanes.
        let early = before.filter(|(epoch, _)| self.staleness == Staleness::One && epoch.next() == tag);
        if tag != self.stint.tag {
            let resumed = self.paused.extract_if(.., |stint| stint.tag == tag).next();
            let stint = resumed.unwrap_or_else(|| Stint::new(tag, early.map_or(newest, |(_, lane)| lane)));
            self.paused.push(std::mem::replace(&mut self.stint, stint));
            self.paused.retain(|stint| stint.tag == round || stint.tag == round.next());
            self.jump();
        } else if early.is_none() && self.stint.lane != Lane::whole(self.count) {
            self.stint.lane = newest;
        }
    }

    /// The peer has applied a seal. A slow trainer is not handed a batch after each.
    pub fn sealed(&mut self, seal: &Seal) {
        if let Some(leases) = seal.eras.leases.as_ref().filter(|_| self.newest.is_none_or(|it| it.0 < seal.epoch)) {
            self.follow(seal, leases, &seal.roster);
        }
        self.pass.iter_mut().for_each(|pass| pass.on_sealed(seal));
    }

    /// Takes in the leases of a round's parent. A peer that a view change has seated has none there, so all such peers
    /// work out those that a seal with the round's roster would have.
    fn follow_round(&mut self, Seating { parent, roster, target, version, .. }: &Seating) {
        let mixture = parent.eras.leases.as_ref().and_then(|leases| leases.terms().mixture);
        let Some(terms) = LeaseTerms::of(self.is_declared.then_some(self.count), *target, *version, mixture) else {
            return self.leased = None;
        };
        let is_known = |(epoch, hash, is_seated)| epoch > parent.epoch || hash == parent.hash() && is_seated;
        if self.leased.is_none() || !self.newest.is_some_and(is_known) {
            match parent.eras.leases.as_ref().filter(|_| self.is_in(&parent.roster)) {
                Some(leases) => self.follow(parent, leases, &parent.roster),
                None => self.follow(parent, &parent.next_leases(terms, None, roster), roster),
            }
        }
    }

    fn follow(&mut self, seal: &Seal, leases: &Leases, roster: &Roster) {
        (self.newest, self.pass) = (Some((seal.epoch, seal.hash(), self.is_in(roster))), None);
        self.leased.get_or_insert_default().follow(seal, leases, roster, self.own);
    }

    fn is_in(&self, roster: &Roster) -> bool {
        roster.0.iter().any(|member| Some(member.info.contact.id.key) == self.own)
    }

    /// The peer has cut a contribution with this tag.
    pub fn offered(&mut self, tag: Epoch) {
        self.paused.iter_mut().chain([&mut self.stint]).for_each(|stint| stint.offered |= tag == stint.tag);
        if self.stint.tag == tag {
            self.jump();
        }
    }

    /// Outside its lane a peer begins each contribution at a random place. One that walked on behind another would
    /// lose every contribution to it.
    fn jump(&mut self) {
        if self.stint.has_left_lane {
            self.cursor = self.rng.random_range(0..self.count);
        }
    }

    /// The ids of a batch of `count` rows, which may be computed much later.
    pub fn draw(&mut self, count: u64) -> Result<Vec<Range<u64>>, RowsError> {
        if !(1..=self.count).contains(&count) {
            return Err(RowsError::Batch { count, rows: self.count });
        }
        self.judge_gaps()?;
        if let Some(leased) = &mut self.leased {
            return Ok(leased.draw(count, &mut self.rng));
        }
        if let Some(pass) = &mut self.pass {
            return Ok(pass.draw(count, &mut self.rng));
        }
        self.leave_unreadable_lane();
        self.stint.drawn += count;
        let lane = if count <= self.stint.lane.len { self.stint.lane } else { Lane::whole(self.count) };
        if self.stint.has_left_lane {
            // A jump may have led to rows that it has used.
            for used in &self.stint.used {
                if used.start < self.cursor + count && self.cursor < used.end {
                    self.cursor = used.end;
                }
            }
            self.cursor %= self.count;
        }
        let along = match lane.offset_of(self.cursor) {
            along if along + count <= lane.len || lane.len == self.count => along,
            along if along <= lane.len => 0,
            // The lane has moved. Always entering at its start would favour the rows there.
            _ => self.rng.random_range(0..lane.len / count) * count,
        };
        let (start, end) = (lane.id_at(along), lane.id_at(along) + count);
        self.cursor = end % self.count;
        let pieces = [start..end.min(self.count), 0..end.saturating_sub(self.count)];
        Ok(pieces.into_iter().filter(|ids| !ids.is_empty()).collect())
    }

    /// A batch that was drawn will not be computed.
    pub fn give_back(&mut self, ids: Vec<Range<u64>>) {
        if let Some(leased) = &mut self.leased {
            ids.into_iter().for_each(|ids| leased.release(ids));
        } else if let Some(pass) = &mut self.pass {
            ids.into_iter().for_each(|ids| pass.miss(ids));
        }
    }

    /// Neighbouring rows share a shard, so a whole lane may be in shards that cannot be had. A peer that has been
    /// through its lane and used nothing looks elsewhere, as it may be the only trainer.
    fn leave_unreadable_lane(&mut self) {
        let (stint, whole) = (&mut self.stint, Lane::whole(self.count));
        let is_unreadable = stint.used.is_empty() && stint.drawn >= stint.lane.len + self.target.0;
        if self.shuffle.is_none() && is_unreadable && stint.lane != whole {
            (stint.lane, stint.has_left_lane) = (whole, true);
            self.jump();
        }
    }

    /// Refuses gaps that come so closely that an epoch of such samples could not be sealed.
    fn judge_gaps(&mut self) -> Result<(), RowsError> {
        if self.gaps >= GAPS_JUDGED {
            let (gaps, kept, target) = (std::mem::take(&mut self.gaps), std::mem::take(&mut self.kept), self.target);
            if u128::from(gaps) * u128::from(target.0) > u128::from(kept) * u128::from(MAX_GAPS) {
                return Err(RowsError::TooManyGaps { kept: kept / gaps, fewest: target.0.div_ceil(MAX_GAPS), target });
            }
        }
        Ok(())
    }

    /// Whether none of a computed batch's rows has been used under the current tag. If so, they now are.
    pub fn admit(&mut self, ids: &[Range<u64>]) -> bool {
        let (stint, samples) = (&mut self.stint, ids.iter().map(|ids| ids.end - ids.start).sum::<u64>());
        let mut used: Vec<Range<u64>> = stint.used.iter().chain(ids).cloned().collect();
        used.sort_by_key(|ids| ids.start);
        if used.windows(2).all(|pair| pair[0].end <= pair[1].start) {
            used.dedup_by(|next, last| {
                let joins = last.end == next.start;
                if joins {
                    last.end = next.end;
                }
                joins
            });
            // Each data set's first rows are no gap.
            let sets = used.chunk_by(|one, next| one.start / MAX_ROWS == next.start / MAX_ROWS).count();
            self.gaps += used.len().saturating_sub(stint.used.len().max(sets)) as u64;
            self.kept += samples;
            stint.used = used;
            self.leased.iter_mut().for_each(|leased| leased.on_computed(stint.tag, ids));
            self.pass.iter_mut().for_each(|pass| pass.on_computed(stint.tag, ids));
            return true;
        }
        stint.repeats += samples;
        // Others get the time to close the epoch. But they may be gone, or have no trainer.
        let leaves = (stint.offered || stint.repeats >= self.target.0) && stint.lane != Lane::whole(self.count);
        if stint.repeats >= self.target.0 + self.count {
            (stint.used, stint.repeats) = (Vec::new(), 0);
        }
        if leaves {
            (stint.lane, stint.has_left_lane) = (Lane::whole(self.count), true);
            self.jump();
        }
        false
    }
}

impl Stint {
    fn new(tag: Epoch, lane: Lane) -> Self {
        Self { tag, lane, used: Vec::new(), drawn: 0, repeats: 0, offered: false, has_left_lane: false }
    }
}
