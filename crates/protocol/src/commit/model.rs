//! At most one seal is ever chosen in a round: the real acceptors and proposers of three deciders.
//!
//! A message that was sent stays on the network for good, and may be delivered at any time, any number of times or
//! never. That is loss, duplication and reordering. A decider that is frozen or dead is one that takes no steps.

use std::collections::BTreeSet;

use stateright::{Model, Property};

use super::paxos::{Acceptor, Phase, Proposer};
use crate::fixtures::explore;
use crate::types::seal::Ballot;

const DECIDERS: usize = 3;

/// A proposal, named after the ballot in which its proposer made it up.
type Value = u64;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
enum Message {
    Prepare(Ballot),
    Promise { by: usize, ballot: Ballot, vote: Option<(Ballot, Value)> },
    Accept(Ballot, Value),
    Vote { by: usize, ballot: Ballot, value: Value },
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct State {
    acceptors: Vec<Acceptor<Value>>,
    proposers: Vec<Proposer<Value, ()>>,
    network: BTreeSet<Message>,
    /// What any proposer has ever taken for a seal.
    sealed: BTreeSet<Value>,
    ballots_begun: usize,
}

#[derive(Clone, Debug, PartialEq)]
enum Step {
    Begin(usize),
    Propose(usize),
    Deliver(Message, usize),
    /// All the votes that were ever sent to a proposer arrive. Fewer could only make it seal less.
    Count(usize),
    /// Rejections are not kept on the network: anyone may be told of any ballot that has been begun.
    Reject(Ballot, usize),
}

struct Deciders {
    /// How many ballots are begun after the first decider's ballot 0.
    ballots: usize,
}

fn owner(ballot: Ballot) -> usize {
    ballot.0 as usize % DECIDERS
}

impl State {
    fn deliver(&mut self, message: Message, to: usize) {
        let (acceptor, proposer) = (&mut self.acceptors[to], &mut self.proposers[to]);
        let answer = match message {
            Message::Prepare(ballot) => {
                acceptor.prepare(ballot).map(|vote| Message::Promise { by: to, ballot, vote: vote.copied() })
            }
            Message::Accept(ballot, value) => {
                acceptor.accept(ballot, value).map(|()| Message::Vote { by: to, ballot, value })
            }
            Message::Promise { by, ballot, vote } => return proposer.on_promise(by, ballot, vote),
            Message::Vote { by, ballot, .. } => return proposer.on_vote(by, ballot, ()),
        };
        self.network.extend(answer);
    }

    /// The ballots in which a majority has voted for one value, whether or not anybody knows.
    fn chosen(&self) -> impl Iterator<Item = (Ballot, Value)> {
        let asked = self.network.iter().filter_map(|message| match *message {
            Message::Accept(ballot, value) => Some((ballot, value)),
            _ => None,
        });
        asked.filter(|&(ballot, value)| {
            2 * (0..DECIDERS).filter(|&by| self.network.contains(&Message::Vote { by, ballot, value })).count()
                > DECIDERS
        })
    }
}

impl Model for Deciders {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        vec![State {
            acceptors: vec![Acceptor::new(); DECIDERS],
            proposers: (0..DECIDERS).map(|place| Proposer::new(place, DECIDERS)).collect(),
            network: BTreeSet::new(),
            sealed: BTreeSet::new(),
            ballots_begun: 0,
        }]
    }

    fn actions(&self, state: &State, steps: &mut Vec<Step>) {
        steps.extend((0..DECIDERS).filter(|_| state.ballots_begun < self.ballots).map(Step::Begin));
        steps.extend((0..DECIDERS).flat_map(|place| [Step::Propose(place), Step::Count(place)]));
        for &message in &state.network {
            match message {
                Message::Promise { ballot, .. } => steps.push(Step::Deliver(message, owner(ballot))),
                Message::Vote { .. } => {}
                Message::Prepare(ballot) => {
                    steps.extend((0..DECIDERS).map(|to| Step::Deliver(message, to)));
                    // What a proposer learns from a rejection matters only if it can begin again.
                    let told = (0..DECIDERS).filter(|_| state.ballots_begun < self.ballots);
                    steps.extend(told.map(|to| Step::Reject(ballot, to)));
                }
                Message::Accept(..) => steps.extend((0..DECIDERS).map(|to| Step::Deliver(message, to))),
            }
        }
    }

    fn next_state(&self, before: &State, step: Step) -> Option<State> {
        let mut state = before.clone();
        let place = match step {
            Step::Begin(place) => {
                state.ballots_begun += 1;
                state.proposers[place].begin();
                place
            }
            Step::Propose(place) => {
                state.proposers[place].propose(before.proposers[place].ballot.0);
                place
            }
            Step::Count(place) => {
                let theirs =
                    |message: &&Message| matches!(message, Message::Vote { ballot, .. } if owner(*ballot) == place);
                before.network.iter().filter(theirs).for_each(|&vote| state.deliver(vote, place));
                place
            }
            Step::Reject(promised, place) => {
                state.proposers[place].on_reject(promised);
                place
            }
            Step::Deliver(message, place) => {
                state.deliver(message, place);
                place
            }
        };
        let proposer = &state.proposers[place];
        match proposer.phase {
            Phase::Preparing { .. } => _ = state.network.insert(Message::Prepare(proposer.ballot)),
            Phase::Proposing { value, .. } => _ = state.network.insert(Message::Accept(proposer.ballot, value)),
            Phase::Idle | Phase::Free => {}
        }
        state.sealed.extend(proposer.chosen().map(|(value, _)| *value));
        if state.ballots_begun == self.ballots {
            // Nobody will read these again, and forgetting them makes many states one.
            let listens = |place: usize| matches!(state.proposers[place].phase, Phase::Preparing { .. });
            state
                .network
                .retain(|message| !matches!(message, Message::Promise { ballot, .. } if !listens(owner(*ballot))));
        }
        (state != *before).then_some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always("at most one value is chosen", |_, state: &State| {
                state.chosen().map(|(_, value)| value).collect::<BTreeSet<_>>().len() <= 1
            }),
            Property::always("only what is chosen is sealed", |_, state: &State| {
                state.sealed.iter().all(|sealed| state.chosen().any(|(_, value)| value == *sealed))
            }),
            Property::sometimes("two ballots choose", |_, state: &State| state.chosen().count() >= 2),
            Property::sometimes("a later proposer finishes another's proposal", |_, state: &State| {
                state.chosen().any(|(ballot, value)| owner(ballot) != owner(Ballot(value)))
            }),
            Property::sometimes("a proposer wakes with an old proposal and gets a vote for it", |_, state: &State| {
                let lone_vote =
                    matches!(&state.proposers[0].phase, Phase::Proposing { value: 0, votes } if votes.len() == 1);
                lone_vote && state.sealed.iter().any(|&sealed| sealed != 0)
            }),
        ]
    }
}

#[test]
fn three_deciders_with_competing_proposers_choose_at_most_one_seal() {
    explore(Deciders { ballots: 2 });
}
