//! The entries under the swarm's key: what each delegate last said, and what is asked of its group.

use std::collections::BTreeMap;

use swarmstep_tensor::Hash;

use super::receipts::Receipts;
use crate::allreduce::leading::Told;
use crate::runtime::context::Context;
use crate::types::ids::{BytesPerSecond, PeerId, Samples, Seat};
use crate::types::plan::Plan;
use crate::types::progress::Curve;
use crate::types::roster::PeerInfo;
use crate::types::schedule::Means;
use crate::types::time::Time;
use crate::wire::message::{Ask, Counts, GroupTally, Orders};

pub(super) struct Entry {
    pub seat: Seat,
    pub info: PeerInfo,
    pub may_own: bool,
    at: Time,
    pub group: Option<GroupTally>,
    /// Those of its group's members.
    pub means: Vec<Means>,
    pub ask: Ask,
    /// For each contribution in `ask.exclude`, the proposer whose receipt has it.
    excluded_for: Vec<PeerId>,
    pub told: Told<Gist>,
}

/// What makes a brief news: the orders, a renewed receipt, the ask, whether the round works, the mean's norm, and the
/// magnitude of the trainers' median.
type Gist = (Orders, u32, Ask, bool, Option<(Hash, f32)>, Option<u32>);

#[derive(Default)]
pub(super) struct Entries(pub BTreeMap<PeerId, Entry>);

impl Entries {
    pub fn enter(&mut self, at: Time, seat: Seat, info: PeerInfo, may_own: bool, group: Option<GroupTally>) {
        let peer = info.contact.id;
        let before = self.0.remove(&peer).map(|entry| (entry.means, entry.ask, entry.excluded_for, entry.told));
        let (means, ask, excluded_for, told) = before.unwrap_or_default();
        self.0.insert(peer, Entry { seat, info, may_own, at, group, means, ask, excluded_for, told });
    }

    /// Removes those who are gone, and gives them.
    pub fn expire(&mut self, cx: &Context) -> impl Iterator<Item = PeerId> {
        self.0.extract_if(.., |&peer, entry| !cx.is_present(peer, entry.at)).map(|(peer, _)| peer)
    }

    pub fn has(&self, peer: PeerId) -> bool {
        self.0.contains_key(&peer)
    }

    /// The uplinks of those of `seats` who are present.
    pub fn uplinks_of(&self, plan: &Plan, seats: &[Seat]) -> impl Iterator<Item = BytesPerSecond> {
        seats.iter().filter_map(|&seat| self.0.get(&plan.contact(seat).id)).map(|entry| entry.info.uplink)
    }

    pub fn groups(&self) -> impl Iterator<Item = &GroupTally> + Clone {
        self.0.values().filter_map(|entry| entry.group.as_ref())
    }

    pub fn means(&self) -> Vec<Means> {
        self.0.values().filter(|entry| entry.group.is_some()).flat_map(|entry| entry.means.iter().copied()).collect()
    }

    pub fn groups_with_means(&self) -> usize {
        self.0.values().filter(|entry| entry.group.is_some() && !entry.means.is_empty()).count()
    }

    /// Each group's curve for the next epoch, and when it came.
    pub fn next_curves(&self) -> impl Iterator<Item = (Time, &Curve)> {
        self.0.values().filter_map(|entry| Some((entry.at, &entry.group.as_ref()?.next)))
    }

    pub fn counts(&self) -> impl Iterator<Item = &Counts> + Clone {
        self.groups().map(|group| &group.counts)
    }

    /// The receipts that the groups stand by now, as of the last [`acknowledge`](Self::acknowledge).
    pub fn receipts(&self) -> impl Iterator<Item = Hash> {
        self.0.values().filter_map(|entry| entry.ask.receipt)
    }

    /// The receipts of the groups whose owners say that all their parts were taken a while ago.
    pub fn delivered(&self) -> impl Iterator<Item = Hash> {
        self.groups().filter(|group| group.is_delivered).filter_map(|group| group.counts.receipt)
    }

    /// The second round's owner of whom most groups complain, if enough do.
    pub fn most_blamed(&self, owners: impl IntoIterator<Item = Seat>) -> Option<Seat> {
        let enough = self.counts().count().div_ceil(2).clamp(1, 2);
        let complaints = |seat: Seat| (self.counts().filter(|counts| counts.stuck.contains(&seat)).count(), seat);
        owners.into_iter().map(complaints).max().filter(|(count, _)| *count >= enough).map(|(_, seat)| seat)
    }

    /// Tells each group that its receipt is here. A contribution that was offered again may be in two groups' receipts,
    /// and the later group is told to leave it out.
    pub fn acknowledge(&mut self, receipts: &Receipts) {
        let current = |entry: &Entry| entry.group.as_ref()?.counts.receipt.filter(|&id| receipts.get(id).is_some());
        let current: Vec<(PeerId, Option<Hash>)> = self.0.iter().map(|(&peer, entry)| (peer, current(entry))).collect();
        let overlaps = receipts.overlaps(&current);
        for (entry, &(peer, receipt)) in self.0.values_mut().zip(&current) {
            let standing = entry.ask.exclude.iter().copied().zip(entry.excluded_for.iter().copied());
            let standing = standing.filter(|(_, other)| current.iter().any(|(present, _)| present == other));
            let new = overlaps.iter().filter(|new| new.proposer == peer).map(|new| (new.contribution, new.other));
            (entry.ask.exclude, entry.excluded_for) =
                standing.chain(new).collect::<BTreeMap<_, _>>().into_iter().unzip();
            entry.ask.receipt = receipt;
        }
    }

    /// Tells every group to sum all that it has.
    pub fn ask_for_everything(&mut self) {
        for entry in self.0.values_mut() {
            entry.ask.samples = entry.group.as_ref().map_or(Samples(0), |group| group.counts.offered);
        }
    }

    /// Tells the groups how much of the `target` to sum: at first all of them, by what they have, and later as few as can
    /// make it up, since summing again costs a group time.
    pub fn ask_for_sums(&mut self, target: Samples) {
        let groups = self.0.values_mut().filter_map(|entry| Some((&entry.group.as_ref()?.counts, &mut entry.ask)));
        let mut groups: Vec<(&Counts, &mut Ask)> = groups.collect();
        let pledge = |counts: &Counts, ask: &Ask| counts.named.max(ask.samples.min(counts.complete));
        let mut pledged: Samples = groups.iter().map(|(counts, ask)| pledge(counts, ask)).sum();
        let gain = |counts: &Counts, ask: &Ask| Samples(counts.complete.0.saturating_sub(pledge(counts, ask).0));
        groups.sort_by_key(|(counts, ask)| std::cmp::Reverse(gain(counts, ask)));
        let first_time = pledged == Samples(0);
        let complete: Samples = groups.iter().map(|(counts, _)| counts.complete).sum();
        for (counts, ask) in groups {
            if first_time {
                let part = (u128::from(counts.complete.0) * u128::from(target.0)).div_ceil(complete.0.max(1).into());
                ask.samples = counts.complete.min(Samples(part as u64));
            } else if pledged < target {
                let more = gain(counts, ask).min(Samples(target.0 - pledged.0));
                pledged += more;
                ask.samples = pledge(counts, ask) + more;
            }
        }
    }
}
