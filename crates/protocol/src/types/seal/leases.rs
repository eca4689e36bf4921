//! What a seal says of the data set: which rows its history has yet to use in this pass, and which member is to use them.
//!
//! A seal's leases follow from its parent's, its update and its roster. So a newcomer needs only the newest seal, a rollback
//! undoes them with the rest, and they need not be sent. They only advise: a row counts whoever has computed it.
//! See journal/row-leases.md.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet, BinaryHeap};
use std::ops::Range;
use std::sync::Arc;

use rangemap::RangeMap;
use serde::{Deserialize, Serialize};

use super::{Course, Update};
use crate::types::bounded;
use crate::types::charter::mixture::MAX_ROWS;
use crate::types::charter::{Charter, MAX_DATA_SETS, Mixture, Weights};
use crate::types::ids::{PeerKey, Samples, Seat};
use crate::types::ration::USUAL_PEERS;
use crate::types::roster::{MAX_ROSTER, Roster};

/// A member is given more when it has rows for fewer epochs than this, and nobody takes those from it. Its loader has drawn
/// some already, it works an epoch ahead, and it hears of new rows only with the next seal.
const RESERVE_EPOCHS: u64 = 4;
/// Rows are taken only from a member that has them for this long. Less is not worth the download of a shard.
const SURPLUS_EPOCHS: u64 = RESERVE_EPOCHS + 1;
/// Paces are counted in these parts of a row.
const PACE_PARTS: u64 = 16;
/// A pace goes this part of the way up to what a seal has counted, and this part of the way down. A slow machine is in
/// few seals, and must keep its rows in between.
const PACE_RISE: u64 = 4;
const PACE_FALL: u64 = 16;
/// A pass keeps so many leases, and so many more for each member. Beyond that it gives up the shortest, which are the gaps
/// that trainers have left.
const SPARE_LEASES: usize = 128;
const LEASES_PER_MEMBER: usize = 8;
const MAX_LEASES: usize = SPARE_LEASES + LEASES_PER_MEMBER * MAX_ROSTER;

/// What a run's settings fix of its leases.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct LeaseTerms {
    rows: u64,
    target: Samples,
    pub mixture: Option<Mixture>,
}

impl LeaseTerms {
    /// `None` if a seal with these settings has no leases. A small data set that is by itself is shared out in lanes.
    pub fn of(rows: Option<u64>, target: Samples, version: u32, mixture: Option<Mixture>) -> Option<Self> {
        let rows =
            rows.filter(|rows| version >= 3003 && (*rows >= Charter::fewest_dealt_rows(target) || mixture.is_some()))?;
        Some(Self { rows, target, mixture })
    }

    /// Those of a seal with this course, after so many updates. Its mixture is the one that the next epoch draws from.
    pub fn in_seal(charter: &Charter, course: &Course, closed: u64) -> Option<Self> {
        let (settings, next) = (course.settings(charter, closed), course.settings(charter, closed.saturating_add(1)));
        Self::of(charter.rows, settings.target, settings.version, next.mixture(charter))
    }

    pub fn data_sets(&self) -> Mixture {
        self.mixture.unwrap_or(Mixture::of_one(self.rows))
    }

    pub fn shares(&self) -> [u64; MAX_DATA_SETS] {
        self.data_sets().shares(self.target)
    }

    /// The numbers of the data sets.
    fn sets(&self) -> impl Iterator<Item = usize> {
        (0..MAX_DATA_SETS).filter(|&set| self.data_sets().rows[set] > 0)
    }
}

/// Consecutive unused ids.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Lease {
    /// In the seal's own roster. `None` if the holder has left.
    holder: Option<Seat>,
    ids: Range<u64>,
}

/// The unused ids of one pass. Each holder's stand together, in the order in which it is to use them.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
struct Unused(#[serde(deserialize_with = "bounded::list::<MAX_LEASES, _, _, _>")] Arc<[Lease]>);

/// The rows that a seal's history has yet to use, and who holds them. Its size follows from the roster's alone, for each data set.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Leases {
    terms: LeaseTerms,
    /// For each data set that the terms have.
    #[serde(deserialize_with = "bounded::list::<MAX_DATA_SETS, _, _, _>")]
    sets: Arc<[SetLeases]>,
}

/// Those of one data set.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct SetLeases {
    /// The number of the newest pass, from 1.
    pass: u64,
    /// How many samples have been counted since that began though their rows were used.
    repeats: u64,
    /// For each seat, the rows that it uses in an epoch, in [`PACE_PARTS`].
    #[serde(deserialize_with = "bounded::list::<MAX_ROSTER, _, _, _>")]
    paces: Arc<[u64]>,
    /// Of the pass before the newest, and of the newest. A member finishes its part of one before it begins the next.
    unused: [Unused; 2],
}

impl Leases {
    /// The data sets' weights in the next epoch.
    pub fn weights(&self) -> Weights {
        self.terms.data_sets().weights
    }

    /// Those of a seal with this update and roster, given its parent's with that one's roster.
    pub(crate) fn next(
        terms: LeaseTerms,
        parent: Option<(&Self, &Roster)>,
        update: Option<&Update>,
        roster: &Roster,
    ) -> Self {
        let sets = terms.sets().map(|set| SetLeases::next(terms, set, parent, update, roster)).collect();
        Self { terms, sets }
    }

    pub(crate) fn terms(&self) -> LeaseTerms {
        self.terms
    }

    /// Those of the data set with this number.
    pub(crate) fn of(&self, set: usize) -> Option<&SetLeases> {
        self.sets.get(self.terms.sets().position(|it| it == set)?)
    }

    /// What a packed seal has in their place, if they follow from its parent's.
    pub(super) fn left_out(&self) -> Self {
        Self { terms: self.terms, sets: Arc::default() }
    }

    /// If they are [`left_out`](Self::left_out), the terms by which to work them out. Nobody has checked those yet.
    pub(super) fn terms_if_left_out(&self) -> Option<LeaseTerms> {
        let LeaseTerms { rows, target, mixture } = self.terms;
        let are_apart = mixture.is_none_or(|it| it.rows.iter().all(|&rows| rows <= MAX_ROWS));
        Some(self.terms).filter(|_| self.sets.is_empty() && rows > 0 && target <= Charter::MAX_TARGET && are_apart)
    }

    /// Whether they can be those of a seal with this roster, whatever its parent. Their terms have been checked.
    pub(super) fn are_well_formed(&self, roster: &Roster) -> bool {
        let mut pairs = self.terms.sets().zip(self.sets.iter());
        self.sets.len() == self.terms.sets().count()
            && pairs.all(|(set, leases)| leases.are_well_formed(self.terms.data_sets().ids(set), roster))
    }
}

impl SetLeases {
    fn next(
        terms: LeaseTerms,
        set: usize,
        parent: Option<(&Leases, &Roster)>,
        update: Option<&Update>,
        roster: &Roster,
    ) -> Self {
        let (seats, members, all) = (seats_by_key(roster), roster.0.len(), terms.data_sets().ids(set));
        let mut paces = vec![0; members];
        // A newcomer's is half the mean, since a pace rises faster than it falls.
        let pace =
            (u128::from(terms.target.0 * PACE_PARTS) * u128::from(terms.shares()[set])).div_ceil(Mixture::WHOLE.into());
        let first_pace = (pace as u64).div_ceil(2 * members.max(1) as u64);
        seats.values().for_each(|seat| paces[seat.0 as usize] = first_pace);
        let (mut pass, mut repeats, mut open) = (1, 0, [Pool::default(), Pool::whole(all.clone())]);
        let parent = parent.filter(|(parent, _)| parent.terms.data_sets().ids(set) == all);
        let had_share = parent.is_some_and(|(parent, _)| parent.terms.shares()[set] > 0);
        if let Some((parent, before)) = parent.and_then(|(parent, before)| Some((parent.of(set)?, before))) {
            let mut moves = vec![None; before.0.len()];
            for (key, Seat(old)) in seats_by_key(before) {
                let Some(&seat) = seats.get(&key) else { continue };
                moves[old as usize] = Some(seat);
                if had_share {
                    paces[seat.0 as usize] = parent.paces[old as usize];
                }
            }
            (pass, repeats) = (parent.pass, parent.repeats);
            open = parent.unused.each_ref().map(|unused| Pool::of(unused, &moves));
        }
        if let Some(update) = update {
            let mut counted = vec![0; members];
            for contribution in update.contributions() {
                let user = seats.get(&contribution.contributor).copied();
                // A stream's ids are no rows.
                for ids in contribution
                    .spans
                    .iter()
                    .map(|span| &span.samples)
                    .filter(|ids| !ids.is_empty() && all.start <= ids.start && ids.end <= all.end)
                {
                    repeats = repeats.saturating_add(strike(&mut open, ids, user));
                    user.into_iter()
                        .for_each(|user| counted[user.0 as usize] = len(ids).saturating_add(counted[user.0 as usize]));
                }
            }
            for (pace, counted) in paces.iter_mut().zip(counted) {
                *pace = match counted.min(terms.target.0) * PACE_PARTS {
                    counted if counted > *pace => *pace + (counted - *pace).div_ceil(PACE_RISE),
                    counted => *pace - (*pace - counted).div_ceil(PACE_FALL),
                };
            }
        }
        keep_rations(&mut paces, roster, first_pace);
        let most = SPARE_LEASES + LEASES_PER_MEMBER * members;
        let [mut older, mut newer] = open.map(|pool| pool.into_queues(members, most));
        older.share_out(&paces);
        let (is_short, left) = (!newer.share_out(&paces), newer.rows());
        // Rows that nobody can read are never used. Trainers then repeat others, and that ends the pass too.
        if is_short && left <= len(&all) / 2 || repeats >= left {
            (pass, repeats) = (pass.saturating_add(1), 0);
            older = std::mem::replace(&mut newer, Pool::whole(all.clone()).into_queues(members, most));
            newer.share_out(&paces);
        }
        Self { pass, repeats, paces: paces.into(), unused: [older, newer].map(Queues::into_unused) }
    }

    /// The number of the newest pass over the data set, from 1.
    pub fn pass(&self) -> u64 {
        self.pass
    }

    /// About how many rows a member uses in so many epochs.
    pub(crate) fn rows_in(&self, seat: Seat, epochs: u64) -> u64 {
        (self.paces[seat.0 as usize] * epochs).div_ceil(PACE_PARTS)
    }

    /// Each stretch of unused ids, after its pass and its holder. A holder's come in the order in which it is to use them.
    pub(crate) fn unused(&self) -> impl Iterator<Item = (u64, Option<Seat>, Range<u64>)> {
        let passes = [self.pass - 1, self.pass].into_iter().zip(&self.unused);
        passes.flat_map(|(pass, unused)| unused.0.iter().map(move |lease| (pass, lease.holder, lease.ids.clone())))
    }

    fn are_well_formed(&self, set: Range<u64>, roster: &Roster) -> bool {
        let is_sound = |unused: &Unused| {
            let mut all = Vec::from_iter(unused.0.iter().map(|lease| &lease.ids));
            all.sort_by_key(|ids| ids.start);
            all.iter().all(|ids| !ids.is_empty() && set.start <= ids.start && ids.end <= set.end)
                && all.windows(2).all(|pair| pair[0].end <= pair[1].start)
                && unused.0.iter().filter_map(|lease| lease.holder).all(|seat| (seat.0 as usize) < roster.0.len())
        };
        (1..u64::MAX).contains(&self.pass)
            && self.paces.len() == roster.0.len()
            && self.paces.iter().all(|&pace| pace <= Charter::MAX_TARGET.0 * PACE_PARTS)
            && self.unused.iter().all(is_sound)
    }
}

/// A stranger can use only its own rows, so its reserve must hold a batch as large as its ration. Otherwise nothing of it
/// would count, and its pace could never rise.
fn keep_rations(paces: &mut [u64], roster: &Roster, first_pace: u64) {
    let (strangers, mut trusted): (Vec<_>, Vec<_>) =
        paces.iter_mut().zip(roster.0.iter()).partition(|(_, it)| it.info.is_stranger());
    trusted.sort_unstable_by_key(|(pace, _)| **pace);
    let usual = trusted.get(trusted.len() / 2).map_or(0, |(pace, _)| **pace);
    let least = first_pace.max(usual * USUAL_PEERS / RESERVE_EPOCHS);
    strangers.into_iter().for_each(|(pace, _)| *pace = least.max(*pace));
}

/// A peer that restarts keeps its key, and so its rows. If two of its lives are seated, the later has them.
pub(crate) fn seats_by_key(roster: &Roster) -> BTreeMap<PeerKey, Seat> {
    roster.0.iter().zip(0..).map(|(member, seat)| (member.info.contact.id.key, Seat(seat))).collect()
}

fn len(ids: &Range<u64>) -> u64 {
    ids.end - ids.start
}

/// Takes ids that a `user` has used from the open passes, from its own leases first. Gives how many were in neither.
fn strike(open: &mut [Pool; 2], ids: &Range<u64>, user: Option<Seat>) -> u64 {
    let mut rest = vec![ids.clone()];
    for only_own in [true, false] {
        for pool in open.iter_mut() {
            rest = rest.into_iter().flat_map(|ids| pool.strike(ids, user, only_own)).collect();
        }
    }
    rest.iter().map(len).sum()
}

/// The unused ids of one pass, by id.
#[derive(Default)]
struct Pool {
    /// Each with its holder, and its place in the order of use.
    ids: RangeMap<u64, (Option<Seat>, usize)>,
    holders: BTreeSet<Seat>,
    /// How many leases the parent had. A roster that shrinks gives up none of the rows of those who have left.
    inherited: usize,
}

impl Pool {
    fn whole(ids: Range<u64>) -> Self {
        Self { ids: RangeMap::from_iter([(ids, (None, 0))]), ..Self::default() }
    }

    /// `moves` has the new seat of each of the old.
    fn of(unused: &Unused, moves: &[Option<Seat>]) -> Self {
        let mut pool = Self { inherited: unused.0.len(), ..Self::default() };
        for (place, lease) in unused.0.iter().enumerate() {
            let holder = lease.holder.and_then(|seat| moves[seat.0 as usize]);
            // Free neighbours have one place, so that they become one lease.
            pool.ids.insert(lease.ids.clone(), (holder, holder.map_or(0, |_| place)));
            pool.holders.extend(holder);
        }
        pool
    }

    /// Takes these ids out, and gives those that it lacked. A user that holds none keeps the lease in which it has begun.
    fn strike(&mut self, ids: Range<u64>, user: Option<Seat>, only_own: bool) -> Vec<Range<u64>> {
        let met = self.ids.overlapping(&ids).filter(|(_, (holder, _))| !only_own || user.is_some() && *holder == user);
        let (mut lacked, mut from) = (Vec::new(), ids.start);
        for lease in Vec::from_iter(met.map(|(lease, _)| lease.clone())) {
            let used = lease.start.max(ids.start)..lease.end.min(ids.end);
            lacked.push(std::mem::replace(&mut from, used.end)..used.start);
            if used.end < lease.end && user.is_some_and(|user| self.holders.insert(user)) {
                self.ids.insert(used.end..lease.end, (user, 0));
            }
            self.ids.remove(used);
        }
        lacked.push(from..ids.end);
        lacked.retain(|ids| !ids.is_empty());
        lacked
    }

    fn into_queues(self, members: usize, most: usize) -> Queues {
        let mut leases = Vec::from_iter(self.ids);
        leases.sort_by_key(|(ids, (_, place))| (*place, ids.start));
        let mut queues = Queues { held: vec![Vec::new(); members], free: Vec::new(), most: most.max(self.inherited) };
        for (ids, (holder, _)) in leases {
            holder.map_or(&mut queues.free, |seat| &mut queues.held[seat.0 as usize]).push(ids);
        }
        queues.free.sort_by_key(len);
        queues
    }
}

/// The unused ids of one pass, by holder.
struct Queues {
    held: Vec<Vec<Range<u64>>>,
    /// The longest last.
    free: Vec<Range<u64>>,
    /// How many leases it may keep.
    most: usize,
}

impl Queues {
    fn rows(&self) -> u64 {
        self.held.iter().flatten().chain(&self.free).map(len).sum()
    }

    /// Gives each member its reserve, and says whether there was enough. It gets what others have left if there is any, and
    /// otherwise the last rows of the member that would finish last, so that the two finish together. So leases are long
    /// and few, and a member needs few shards.
    fn share_out(&mut self, paces: &[u64]) -> bool {
        let mut rows = Vec::from_iter(self.held.iter().map(|queue| queue.iter().map(len).sum::<u64>()));
        let needs = |seat: usize, epochs: u64| (paces[seat] * epochs).div_ceil(PACE_PARTS);
        let surplus = |seat: usize, rows: u64| {
            let time = (u128::from(rows) << 32).checked_div(paces[seat].into()).unwrap_or(u128::MAX);
            (rows > needs(seat, SURPLUS_EPOCHS)).then_some((time, seat))
        };
        let mut donors = BinaryHeap::from_iter((0..rows.len()).filter_map(|seat| surplus(seat, rows[seat])));
        let mut short = Vec::from_iter((0..rows.len()).filter(|&seat| rows[seat] < needs(seat, RESERVE_EPOCHS)));
        short.sort_by_key(|&seat| Reverse(paces[seat]));
        for seat in short {
            while rows[seat] < needs(seat, RESERVE_EPOCHS) {
                let taken = self.free.pop().or_else(|| {
                    let (_, donor) = donors.pop()?;
                    let both = u128::from(rows[donor]) + u128::from(rows[seat]);
                    let fair = both * u128::from(paces[donor]) / u128::from(paces[donor] + paces[seat]);
                    let mut last = self.held[donor].pop()?;
                    let keeps = (fair as u64).max(needs(donor, RESERVE_EPOCHS)).min(rows[donor] - 1);
                    let cut = last.end - len(&last).min(rows[donor] - keeps);
                    self.held[donor]
                        .extend(Some(std::mem::replace(&mut last.start, cut)..cut).filter(|it| !it.is_empty()));
                    rows[donor] -= len(&last);
                    donors.extend(surplus(donor, rows[donor]));
                    Some(last)
                });
                let Some(ids) = taken else { return false };
                rows[seat] += len(&ids);
                self.held[seat].push(ids);
            }
            donors.extend(surplus(seat, rows[seat]));
        }
        true
    }

    fn into_unused(self) -> Unused {
        let queues = self.held.into_iter().zip(0..).map(|(queue, seat)| (Some(Seat(seat)), queue));
        let queues = queues.chain([(None, self.free)]);
        let mut leases =
            Vec::from_iter(queues.flat_map(|(holder, queue)| queue.into_iter().map(move |ids| Lease { holder, ids })));
        if leases.len() > self.most {
            let worth = |lease: &Lease| Reverse((len(&lease.ids), lease.ids.start));
            let first_lost = *Vec::from_iter(leases.iter().map(worth)).select_nth_unstable(self.most).1;
            leases.retain(|lease| worth(lease) < first_lost);
        }
        Unused(leases.into())
    }
}
