//! A peer that calls its epoch backed is not behind what was anchored before it started or woke (promise 6). Nor is it
//! ahead of the quorum, which would seal that epoch again if the peer were cut off.
//!
//! This is a model of the rule alone: one branch, four voters, and one peer that wakes twice. Its anchors arrive however
//! late and count as fresh, as they would for a peer that reads them from its socket after a sleep.

use std::collections::BTreeSet;

use stateright::{Model, Property};

use super::refute;
use crate::fixtures::explore;

const QUORUM: usize = 3;
const LAST_EPOCH: u8 = 2;
const WAKINGS: u8 = 2;

const SINCE_WAKING: &str = "a backed peer has every head that was anchored before it woke";
const SINCE_SEEING: &str = "a backed peer has every head that it has seen anchored";
const IS_KEPT: &str = "every quorum has a voter that has caught up to a backed epoch";

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Round {
    head: u8,
    /// Which waking of the peer its roster lists.
    lists: Option<u8>,
}

#[derive(Clone, Debug, Default, PartialEq, Hash)]
struct State {
    /// The epochs that the voters have caught up to, in order.
    voters: [u8; 4],
    /// Those that a quorum has been in.
    rounds: BTreeSet<Round>,
    anchors: Vec<Round>,
    waking: u8,
    epoch: u8,
    /// The place in `anchors` of the peer's newest.
    newest: Option<usize>,
    anchored_before_waking: u8,
    seen_anchored: u8,
}

#[derive(Clone, Debug, PartialEq)]
enum Step {
    VoterCatchesUp(usize),
    Enter(Round),
    Anchor(Round),
    Wake,
    Learn(usize),
    CatchUp,
}

#[derive(Clone, Copy, PartialEq)]
enum Rules {
    Real,
    AnyWakingWillDo,
    NeedNotHaveTheHead,
    HeadMayGoBack,
    MayBeBeyondTheHead,
}

struct Backing {
    rules: Rules,
    /// The most rounds, and the most anchors.
    bound: usize,
}

impl Backing {
    fn is_backed(&self, state: &State) -> bool {
        let is_anchored = state.newest.is_some_and(|place| state.epoch <= state.anchors[place].head);
        self.has_quorum(state) && (is_anchored || self.rules == Rules::MayBeBeyondTheHead)
    }

    fn has_quorum(&self, state: &State) -> bool {
        state.newest.map(|place| state.anchors[place]).is_some_and(|Round { head, lists }| {
            lists.is_some_and(|waking| waking == state.waking || self.rules == Rules::AnyWakingWillDo)
                && (state.epoch >= head || self.rules == Rules::NeedNotHaveTheHead)
        })
    }
}

impl Model for Backing {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        vec![State::default()]
    }

    fn actions(&self, state: &State, steps: &mut Vec<Step>) {
        let is_quorum =
            |is_in: &dyn Fn(u8) -> bool| state.voters.iter().filter(|&&epoch| is_in(epoch)).count() >= QUORUM;
        let may_enter = |&head: &u8| is_quorum(&|epoch| epoch <= head);
        let may_anchor = |round: &&Round| {
            is_quorum(&|epoch| epoch >= round.head)
                && (self.rules == Rules::HeadMayGoBack
                    || state.anchors.last().is_none_or(|last| last.head <= round.head))
        };
        steps.extend(
            (0..state.voters.len()).filter(|&index| state.voters[index] < LAST_EPOCH).map(Step::VoterCatchesUp),
        );
        for head in (0..=LAST_EPOCH).filter(may_enter).filter(|_| state.rounds.len() < self.bound) {
            steps.extend((0..=state.waking).map(Some).chain([None]).map(|lists| Step::Enter(Round { head, lists })));
        }
        if state.anchors.len() < self.bound {
            steps.extend(state.rounds.iter().filter(may_anchor).copied().map(Step::Anchor));
        }
        steps.extend((state.waking < WAKINGS).then_some(Step::Wake));
        steps.extend((0..state.anchors.len()).filter(|&place| Some(place) > state.newest).map(Step::Learn));
        steps.extend((state.epoch < LAST_EPOCH).then_some(Step::CatchUp));
    }

    fn next_state(&self, state: &State, step: Step) -> Option<State> {
        let mut state = state.clone();
        match step {
            Step::VoterCatchesUp(index) => {
                state.voters[index] += 1;
                state.voters.sort_unstable();
            }
            Step::Enter(round) => _ = state.rounds.insert(round),
            Step::Anchor(round) => state.anchors.push(round),
            Step::Wake => {
                state.waking += 1;
                state.anchored_before_waking = state.anchors.iter().map(|round| round.head).max().unwrap_or(0);
            }
            Step::Learn(place) => {
                state.newest = Some(place);
                state.seen_anchored = state.seen_anchored.max(state.anchors[place].head);
            }
            Step::CatchUp => state.epoch += 1,
        }
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(SINCE_WAKING, |model: &Self, it| {
                !model.has_quorum(it) || it.epoch >= it.anchored_before_waking
            }),
            Property::always(SINCE_SEEING, |model: &Self, it| !model.has_quorum(it) || it.epoch >= it.seen_anchored),
            Property::always(IS_KEPT, |model: &Self, it| {
                !model.is_backed(it) || it.voters.iter().filter(|&&epoch| epoch < it.epoch).count() < QUORUM
            }),
            Property::sometimes("it is backed again", |model: &Self, it| {
                model.is_backed(it) && it.anchored_before_waking > 0
            }),
        ]
    }
}

#[test]
fn a_backed_peer_is_not_behind_what_was_anchored_before_it_woke() {
    explore(Backing { rules: Rules::Real, bound: 3 });
}

#[test]
fn each_condition_for_being_backed_is_needed() {
    refute(Backing { rules: Rules::AnyWakingWillDo, bound: 2 }, SINCE_WAKING);
    refute(Backing { rules: Rules::NeedNotHaveTheHead, bound: 2 }, SINCE_WAKING);
    refute(Backing { rules: Rules::HeadMayGoBack, bound: 2 }, SINCE_SEEING);
    refute(Backing { rules: Rules::MayBeBeyondTheHead, bound: 2 }, IS_KEPT);
}
