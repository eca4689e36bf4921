//! Hubs: members that cannot be dialled, and own chunks all the same, because their whole group has punched holes to them.
//!
//! Not every pair can be joined, so hardly any member reaches a whole group by chance. Each peer therefore also tests a
//! few of other groups' nominees, and the next roster puts it where it reaches every hub. The roster is the proposer's
//! decision, so peers need not agree on any of this. See journal/hole-punching.md.

use std::collections::{BTreeMap, VecDeque};

use swarmstep_tensor::Hash;

use super::ids::{PeerId, Seat};
use super::plan::Plan;
use super::roster::{GROUP_SIZE, Member, Roster};

/// The most nominees of a group. Its own members test them all.
const MAX_NOMINEES: usize = 12;
/// Outsiders test only so many of them. Each further hub leaves fewer peers who fit in the group.
const TESTED_BY_OUTSIDERS: usize = 3;
/// How many groups a peer tests besides its own.
const OTHER_GROUPS: usize = 11;
/// The most nominees that one peer tests.
pub(crate) const MAX_LINKS: usize = MAX_NOMINEES + OTHER_GROUPS * TESTED_BY_OUTSIDERS;

/// For each peer, the nominees to which it has punched a hole.
pub(crate) type Links = BTreeMap<PeerId, Vec<Seat>>;

/// The strong undialable members among a group's `seats`. Speeds jitter and each test takes time, so the hubs come
/// first, and then those near the best uplink. Among equals, whoever has been there longest does.
pub(super) fn nominees(roster: &Roster, seats: &[Seat]) -> Vec<Seat> {
    let member = |seat: &Seat| &roster.0[seat.0 as usize];
    let mut hidden = Vec::from_iter(seats.iter().copied().filter(|seat| member(seat).info.contact.address.is_none()));
    let best = hidden.iter().map(|seat| member(seat).info.uplink.0).max().unwrap_or_default();
    hidden.retain(|seat| member(seat).info.uplink.0 > best / 3);
    hidden.sort_by_key(|seat| (!member(seat).is_hub, member(seat).info.uplink.0 < best / 4 * 3, member(seat).since));
    hidden.truncate(MAX_NOMINEES);
    hidden
}

/// The nominees that `peer` should test, group by group, and those of its own group first.
pub(crate) fn to_test(plan: &Plan, peer: PeerId) -> Vec<Seat> {
    let home = plan.home_of(peer) as usize;
    let mut others = Vec::from_iter((0..plan.groups.len()).filter(|&group| group != home));
    others.sort_by_cached_key(|&group| Hash::of_value("tested group", &(peer, group as u32)).prefix());
    let theirs = |&group: &usize| plan.groups[group].nominees.iter().take(TESTED_BY_OUTSIDERS);
    let all = plan.groups[home].nominees.iter().chain(others.iter().take(OTHER_GROUPS).flat_map(theirs));
    all.copied().filter(|&seat| plan.contact(seat).id != peer).collect()
}

/// The largest size of group that leaves each peer enough groups to choose from, if many peers punch holes.
pub(crate) fn largest_group(last: &Plan, links: &Links) -> usize {
    let members = last.roster.0.len();
    if 4 * links.len() < members { usize::MAX } else { GROUP_SIZE.max(members / (OTHER_GROUPS + 1)) }
}

/// Makes hubs of as many of the `last` plan's nominees as it can, by moving undialable members of the `next` roster between
/// its groups. Each group keeps its size and its dialable members. All wait for the weakest group, so that chooses first.
pub(crate) fn appoint(last: &Plan, links: &Links, next: Roster) -> Roster {
    if links.is_empty() {
        return next;
    }
    let mut seating = Seating::new(last, links, &next);
    let mut uplinks = vec![0; seating.hubs.len()];
    for member in next.0.iter().filter(|member| member.info.contact.address.is_some()) {
        uplinks[member.group as usize] += u64::from(member.info.uplink.0);
    }
    let mut lines = Vec::from_iter(last.groups.iter().take(uplinks.len()).map(|it| it.nominees.iter().enumerate()));
    while let Some(group) = (0..lines.len()).filter(|&it| lines[it].len() > 0).min_by_key(|&it| uplinks[it])
        && let Some((place, &seat)) = lines[group].next()
    {
        if let Ok(member) = next.0.binary_search_by_key(&last.contact(seat).id, |member| member.info.contact.id)
            && seating.try_hub(group, member, seat, place < TESTED_BY_OUTSIDERS)
        {
            uplinks[group] += u64::from(next.0[member].info.uplink.0);
        }
    }
    let mut members = next.0.to_vec();
    for (group, (hubs, others)) in (0..).zip(seating.hubs.iter().zip(&seating.others)) {
        others.iter().for_each(|&member| members[member].group = group);
        hubs.iter().for_each(|&(member, _)| (members[member].group, members[member].is_hub) = (group, true));
    }
    Roster(members.into())
}

/// Where the undialable members are, each named by its place in the next roster. Each reaches every hub of its group.
struct Seating<'a> {
    /// By member.
    links: Vec<&'a [Seat]>,
    /// By group, each with its seat in the last plan.
    hubs: Vec<Vec<(usize, Seat)>>,
    others: Vec<Vec<usize>>,
}

impl<'a> Seating<'a> {
    /// With no hubs, and everybody in the group that it has tested as its own, as far as there is room.
    fn new(last: &Plan, links: &'a Links, next: &Roster) -> Self {
        let groups = next.0.iter().map(|member| member.group as usize + 1).max().unwrap_or_default();
        let (mut room, mut others) = (vec![0; groups], vec![Vec::new(); groups]);
        let mut hidden = Vec::from_iter((0..next.0.len()).filter(|&at| next.0[at].info.contact.address.is_none()));
        hidden.iter().for_each(|&member| room[next.0[member].group as usize] += 1);
        let home = |member: usize| last.home_of(next.0[member].info.contact.id) as usize;
        hidden.sort_by_cached_key(|&member| {
            let seat = last.seat_of(next.0[member].info.contact.id);
            (seat.is_none_or(|seat| !last.groups[home(member)].nominees.contains(&seat)), seat.is_none())
        });
        let mut sit = |member: usize, group: usize| {
            let has_room = group < groups && others[group].len() < room[group];
            has_room.then(|| others[group].push(member)).is_some()
        };
        hidden.retain(|&member| !sit(member, home(member)));
        hidden.into_iter().for_each(|member| assert!((0..groups).any(|group| sit(member, group)), "all have room"));
        let links_of = |member: &Member| links.get(&member.info.contact.id).map_or(&[][..], Vec::as_slice);
        Self { links: next.0.iter().map(links_of).collect(), hubs: vec![Vec::new(); groups], others }
    }

    fn fits(&self, member: usize, group: usize) -> bool {
        self.hubs[group].iter().all(|(_, seat)| self.links[member].contains(seat))
    }

    /// Makes `member` a hub if it is in `group`, and all there reach it or `may_move` and can. Otherwise says false.
    fn try_hub(&mut self, group: usize, member: usize, seat: Seat, may_move: bool) -> bool {
        let is_misfit = |other: &usize| *other != member && !self.links[*other].contains(&seat);
        let misfits = Vec::from_iter(self.others[group].iter().copied().filter(is_misfit));
        if !self.others[group].contains(&member) || !(may_move || misfits.is_empty()) {
            return false;
        }
        let before = self.others.clone();
        self.others[group].retain(|&other| other != member);
        self.hubs[group].push((member, seat));
        let all_fit = misfits.into_iter().all(|misfit| self.exchange(misfit, group));
        if !all_fit {
            self.others = before;
            self.hubs[group].pop();
        }
        all_fit
    }

    /// Moves `misfit` out of `group` by the shortest ring of moves that brings in another, if there is one.
    fn exchange(&mut self, misfit: usize, group: usize) -> bool {
        // For each group, who would move there, and from where.
        let mut arrivals = vec![None; self.hubs.len()];
        let mut unreached = Vec::from_iter(0..self.hubs.len());
        let mut movers = VecDeque::from([(misfit, group)]);
        while arrivals[group].is_none() {
            let Some((mover, from)) = movers.pop_front() else { return false };
            for to in unreached.extract_if(.., |to| self.fits(mover, *to)) {
                arrivals[to] = Some((mover, from));
                // The nominees are at the front, and should stay.
                movers.extend(self.others[to].iter().rev().map(|&next| (next, to)));
            }
        }
        let mut to = group;
        while let Some((mover, from)) = arrivals[to].take() {
            self.others[from].retain(|&other| other != mover);
            self.others[to].push(mover);
            to = from;
        }
        true
    }
}
