//! Who votes next: the real [`Voters::succeed`], from the founder on, for every coming and going of seven machines.

use std::collections::BTreeSet;
use std::sync::LazyLock;

use stateright::{Model, Property};

use super::voter;
use crate::fixtures::explore;
use crate::types::anchor::{Voter, Voters};
use crate::types::ids::{FileId, InvitationId};

/// The invitation of each machine. The first has three.
const INVITATIONS: [u64; 7] = [0, 0, 0, 1, 2, 3, 4];
static MACHINES: LazyLock<[Voter; INVITATIONS.len()]> = LazyLock::new(|| {
    std::array::from_fn(|index| Voter { invitation: InvitationId(INVITATIONS[index]), ..voter(index) })
});

/// A handover, with the machines that were in touch and those that consented, as bits.
#[derive(Clone, Debug, PartialEq, Hash)]
struct State {
    before: Voters,
    after: Voters,
    in_touch: u8,
}

#[derive(Clone, Debug, PartialEq)]
struct HandOver {
    in_touch: u8,
    consenting: u8,
}

struct Succession;

fn machines(bits: u8) -> impl Iterator<Item = Voter> {
    (0..INVITATIONS.len()).filter(move |index| bits >> index & 1 == 1).map(|index| MACHINES[index])
}

fn invitations<'a>(voters: impl IntoIterator<Item = &'a Voter>) -> BTreeSet<InvitationId> {
    voters.into_iter().map(|voter| voter.invitation).collect()
}

impl Model for Succession {
    type State = State;
    type Action = HandOver;

    fn init_states(&self) -> Vec<State> {
        let founder = Voters::new(machines(1).map(|voter| Voter { file: FileId::FOUNDER, ..voter }));
        vec![State { before: founder.clone(), after: founder, in_touch: u8::MAX }]
    }

    fn actions(&self, state: &State, steps: &mut Vec<HandOver>) {
        // What follows depends on `after` alone, so one state with each will do.
        if state.before == state.after && state.in_touch == u8::MAX {
            let all = (0..1 << INVITATIONS.len()).flat_map(|in_touch| (0..=in_touch).map(move |it| (in_touch, it)));
            let possible = all.filter(|(in_touch, consenting)| consenting & !in_touch == 0);
            steps.extend(possible.map(|(in_touch, consenting)| HandOver { in_touch, consenting }));
        } else {
            assert!(state.after.succeed(|_| true, &[]) == state.after, "what follows these voters is not explored");
            steps.push(HandOver { in_touch: u8::MAX, consenting: 0 });
        }
    }

    fn next_state(&self, state: &State, HandOver { in_touch, consenting }: HandOver) -> Option<State> {
        let stays = |voter: &Voter| machines(in_touch).any(|machine| machine.peer == voter.peer);
        let after = state.after.succeed(stays, &machines(consenting).collect::<Vec<_>>());
        Some(State { before: state.after.clone(), after, in_touch })
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always("the voters are a list that a log accepts", |_, state: &State| {
                state.after.is_well_formed()
            }),
            Property::always("four invitations never become fewer", |_, State { before, after, .. }| {
                invitations(before.list()).len() < 4 || invitations(after.list()).len() >= 4
            }),
            Property::always("the absent only make up four voters", |_, State { after, in_touch, .. }| {
                after.list().len() <= 4
                    || after.list().iter().all(|voter| machines(*in_touch).any(|it| it.peer == voter.peer))
            }),
            Property::always("the absent cost no machine its place", |_, State { before, after, in_touch }| {
                let there = Vec::from_iter(machines(*in_touch));
                let is_dropped = |it: &Voter| before.get(&it.peer).is_some() && after.get(&it.peer).is_none();
                invitations(&there).len() >= 4 || !there.iter().any(is_dropped)
            }),
            Property::always("no voter goes if that leaves fewer than four", |_, State { before, after, .. }| {
                after.list().len() >= before.list().len().min(4)
            }),
            Property::always("an invitation that is in touch keeps a place", |_, State { before, after, in_touch }| {
                let mut staying = machines(*in_touch).filter(|machine| before.get(&machine.peer).is_some());
                staying.all(|machine| invitations(after.list()).contains(&machine.invitation))
            }),
            Property::always("among four invitations each has one place", |_, State { after, .. }| {
                let count = invitations(after.list()).len();
                count < 4 || count == after.list().len()
            }),
            Property::sometimes("a voter is dropped", |_, state: &State| {
                state.after.list().len() < state.before.list().len()
            }),
        ]
    }
}

#[test]
fn the_voters_never_shrink_below_four_and_each_invitation_in_touch_keeps_one_place() {
    explore(Succession);
}

/// A handover in which some voters have resigned, as bits.
#[derive(Clone, Debug, PartialEq, Hash)]
struct Resigned {
    before: Voters,
    after: Voters,
    resigned: u8,
}

/// The real [`Voters::succeed_without`], for every set of voters who resign, are in touch, and consent.
struct Resigning;

impl Model for Resigning {
    type State = Resigned;
    type Action = (HandOver, u8);

    fn init_states(&self) -> Vec<Resigned> {
        let at_rest = |voters: Voters| Resigned { before: voters.clone(), after: voters, resigned: 0 };
        Succession.init_states().into_iter().map(|state| at_rest(state.after)).collect()
    }

    fn actions(&self, state: &Resigned, steps: &mut Vec<Self::Action>) {
        if state.before != state.after || state.resigned != 0 {
            return steps.push((HandOver { in_touch: u8::MAX, consenting: 0 }, 0));
        }
        let mut handovers = Vec::new();
        Succession.actions(
            &State { before: state.after.clone(), after: state.after.clone(), in_touch: u8::MAX },
            &mut handovers,
        );
        let are_voters = |bits: &u8| machines(*bits).all(|machine| state.after.get(&machine.peer).is_some());
        for resigned in (0..1 << INVITATIONS.len()).filter(are_voters) {
            // One that has resigned does not stay, whether or not it is in touch.
            steps.extend(
                handovers.iter().filter(|it| it.in_touch & resigned == resigned).map(|it| (it.clone(), resigned)),
            );
        }
    }

    fn next_state(&self, state: &Resigned, (step, resigned): Self::Action) -> Option<Resigned> {
        let among = |bits: u8| move |voter: &Voter| machines(bits).any(|machine| machine.peer == voter.peer);
        let consenting: Vec<Voter> = machines(step.consenting).collect();
        let after = state.after.succeed_without(among(resigned), among(step.in_touch), &consenting)?;
        Some(Resigned { before: state.after.clone(), after, resigned })
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always("no voter goes if that leaves fewer than four", |_, Resigned { before, after, .. }| {
                after.is_well_formed() && after.list().len() >= before.list().len().min(4)
            }),
            Property::always(
                "once there are four invitations each has one place",
                |_, Resigned { before, after, .. }| {
                    invitations(before.list()).len() < 4 || invitations(after.list()).len() == after.list().len()
                },
            ),
            Property::always("those who have not resigned are a quorum", |_, Resigned { after, resigned, .. }| {
                let listed = machines(*resigned).filter(|machine| after.get(&machine.peer).is_some()).count();
                after.list().len() - listed >= after.quorum()
            }),
            Property::sometimes("five become four", |_, Resigned { before, after, .. }| {
                (before.list().len(), after.list().len()) == (5, 4)
            }),
        ]
    }
}

#[test]
fn resignations_leave_a_quorum_that_can_go_on_and_never_fewer_than_four() {
    explore(Resigning);
}

/// From every list of four invitations or more, for all who may stay and consent.
#[test]
fn bedtime_leaves_four_with_the_steward_pinned_and_one_place_for_each_invitation() {
    let (steward, all) = (MACHINES[3].peer, 0..1 << INVITATIONS.len());
    let lists = all.clone().map(|bits| Voters::new(machines(bits))).filter(|it| it.get(&steward).is_some());
    for old in lists.filter(|it| it.have_one_place_each() && invitations(it.list()).len() == it.list().len()) {
        for (staying, consenting) in all.clone().flat_map(|one| all.clone().map(move |other| (one, other))) {
            let stays = |voter: &Voter| machines(staying).any(|it| it == *voter);
            let next = old.pin_at_bedtime(&steward, stays, &Vec::from_iter(machines(consenting)));
            let is_there = |it: &Voter| old.get(&it.peer).map_or(machines(consenting).any(|new| new == *it), stays);
            let there = invitations(MACHINES.iter().filter(|it| is_there(it))).len();
            assert_eq!(next.is_some(), stays(&MACHINES[3]) && there <= 4);
            let Some(next) = next else { continue };
            assert_eq!((next.list().len(), invitations(next.list()).len(), next.pinned()), (4, 4, Some(&MACHINES[3])));
            assert!(old.list().iter().all(|voter| !stays(voter) || next.get(&voter.peer).is_some()));
        }
    }
}

#[test]
fn before_version_3003_resignations_leave_two_voters_at_least() {
    let all = 0..1 << INVITATIONS.len();
    for (listed, staying) in all.clone().flat_map(|one| all.clone().map(move |other| (one, other))) {
        let (old, stays) = (Voters::new(machines(listed)), |voter: &Voter| machines(staying).any(|it| it == *voter));
        let next = old.dwindle(Some(MACHINES[3].peer), stays, &[]);
        assert!(next.is_none_or(|it| matches!(it.list().len(), 2 | 3) && it.list().iter().all(stays)));
    }
}
