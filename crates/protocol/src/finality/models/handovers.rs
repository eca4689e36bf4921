//! There is one log although the voters change and peers skip anchors: the real [`AnchorLog`]s of five peers.
//!
//! [`ballots`](super::ballots) shows that voters decide one anchor after each, so here a quorum decides in one step.
//! Any anchor that has been made may reach any peer at any time.

use std::collections::BTreeSet;

use stateright::{Model, Property};
use swarmstep_tensor::Hash;

use super::{decide, refute, voter};
use crate::fixtures::{CHARTER, VERIFIER, explore, peer};
use crate::types::anchor::{AnchorLog, Voters};
use crate::types::ids::RoundId;
use crate::types::seal::Seal;

const PEERS: usize = 5;
/// What an anchor may do: keep the voters, in two ways that conflict, or hand over to these peers.
type Choices = [Option<std::ops::Range<usize>>; 5];
const CHOICES: Choices = [None, None, Some(0..3), Some(0..4), Some(1..5)];
/// The same where voters resign: all five may vote, and then three or two. Those who resigned are still there to come
/// back, on any disk.
const RESIGNING: Choices = [None, None, Some(0..5), Some(2..5), Some(3..5)];

const ONE_LOG: &str = "no two anchors conflict";
const NEVER_LEAVES: &str = "no peer leaves a handover that it has accepted";

/// An index into [`Logs::tree`].
type Node = usize;

/// One of all the anchors that there could be.
struct Possible {
    /// From the charter's to itself.
    path: Vec<Node>,
    /// The log of a peer whose newest anchor it is.
    log: AnchorLog,
    /// Who votes on the next, as bits, and how many must.
    voters: u8,
    quorum: u32,
    /// Whether that log accepts each anchor in the tree.
    accepts: Vec<bool>,
}

#[derive(Clone, Debug, PartialEq, Hash)]
struct State {
    newest: [Node; PEERS],
    /// Who has voted on the anchor after its newest, as bits.
    voted: u8,
    made: BTreeSet<Node>,
    restores: usize,
    has_left_a_handover: bool,
}

#[derive(Clone, Debug, PartialEq)]
enum Step {
    Decide {
        anchor: Node,
        signers: u8,
    },
    Learn(usize, Node),
    /// A peer comes back with the vote file that it had just after this anchor.
    Restore(usize, Node),
}

#[derive(Clone, Copy, Default)]
struct Faults {
    /// Who signs anything, as bits.
    liars: u8,
    restores: usize,
    /// Nobody lies about, or goes back to, a time with fewer voters than this.
    from_voters: u32,
    /// Nor to the time before the first handover.
    spares_founder: bool,
}

struct Logs {
    tree: Vec<Possible>,
    faults: Faults,
}

/// The log after one more anchor, which all its voters sign.
fn extended(log: &AnchorLog, choices: &Choices, choice: usize) -> AnchorLog {
    let voters = choices[choice].clone().map(|peers| Voters::new(peers.map(voter)));
    // Each names the one before, as a real round does through its seal, so that no two in the tree are equal.
    let round = RoundId(Hash::of_value("round", &(choice, log.newest())));
    let (body, mut log) = (log.next(&Seal::genesis(&CHARTER), round, log.newest().floor, voters), log.clone());
    decide(&mut log, body, false);
    log
}

impl Logs {
    fn new(anchors: usize, faults: Faults) -> Self {
        Self::with(&CHOICES, anchors, faults)
    }

    fn with(choices: &Choices, anchors: usize, faults: Faults) -> Self {
        let mut logs = vec![(vec![0], AnchorLog::new(&CHARTER, peer(99).key))];
        let mut parent = 0;
        while logs[parent].0.len() <= anchors {
            for choice in 0..CHOICES.len() {
                logs.push(([&logs[parent].0[..], &[logs.len()]].concat(), extended(&logs[parent].1, choices, choice)));
            }
            parent += 1;
        }
        let possible = |(path, log): &(Vec<Node>, AnchorLog)| Possible {
            path: path.clone(),
            log: log.clone(),
            voters: (0..PEERS).map(|index| u8::from(log.voters().get(&voter(index).peer).is_some()) << index).sum(),
            quorum: log.voters().quorum() as u32,
            accepts: logs.iter().map(|(_, it)| log.clone().accept(it.anchor().clone(), VERIFIER) == Ok(true)).collect(),
        };
        Self { tree: logs.iter().map(possible).collect(), faults }
    }

    fn descends(&self, node: Node, from: Node) -> bool {
        self.tree[node].path.contains(&from)
    }

    fn last_handover(&self, node: Node) -> Node {
        let is_handover = |node: &&Node| self.tree[**node].log.newest().voters.is_some();
        *self.tree[node].path.iter().rfind(is_handover).expect("the charter's anchor names voters")
    }

    fn may_fail_after(&self, node: Node) -> bool {
        self.tree[node].voters.count_ones() >= self.faults.from_voters
            && !(self.faults.spares_founder && self.last_handover(node) == 0)
    }

    /// The sets of voters that could now decide the anchor after `parent`.
    fn quorums(&self, state: &State, parent: Node) -> impl Iterator<Item = u8> {
        let Possible { voters, quorum, .. } = self.tree[parent];
        let there: u8 = (0..PEERS).map(|index| u8::from(state.newest[index] == parent) << index).sum();
        let willing = voters & (there & !state.voted | if self.may_fail_after(parent) { self.faults.liars } else { 0 });
        (1..=willing).filter(move |signers| signers & !willing == 0 && signers.count_ones() == quorum)
    }
}

impl Model for Logs {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        vec![State { newest: [0; PEERS], voted: 0, made: [0].into(), restores: 0, has_left_a_handover: false }]
    }

    fn actions(&self, state: &State, steps: &mut Vec<Step>) {
        for &node in &state.made {
            let children = (1..=CHOICES.len()).map(|choice| node * CHOICES.len() + choice);
            for anchor in children.filter(|child| *child < self.tree.len() && !state.made.contains(child)) {
                steps.extend(self.quorums(state, node).map(|signers| Step::Decide { anchor, signers }));
            }
            let may_restore = state.restores < self.faults.restores && self.may_fail_after(node);
            for (index, &own) in state.newest.iter().enumerate() {
                steps.extend(self.tree[own].accepts[node].then_some(Step::Learn(index, node)));
                steps.extend((may_restore && self.descends(own, node)).then_some(Step::Restore(index, node)));
            }
        }
    }

    fn next_state(&self, state: &State, step: Step) -> Option<State> {
        let mut state = state.clone();
        match step {
            Step::Decide { anchor, signers } => {
                state.made.insert(anchor);
                state.voted |= signers & !self.faults.liars;
                // A liar that keeps the rules for now votes once, like anybody.
                state.voted |= if self.may_fail_after((anchor - 1) / CHOICES.len()) { 0 } else { signers };
            }
            Step::Learn(index, node) => {
                state.has_left_a_handover |= !self.descends(node, self.last_handover(state.newest[index]));
                (state.newest[index], state.voted) = (node, state.voted & !(1 << index));
            }
            Step::Restore(index, node) => {
                (state.newest[index], state.voted) = (node, state.voted & !(1 << index));
                state.restores += 1;
            }
        }
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(ONE_LOG, |model: &Self, state: &State| {
                state.made.last().is_some_and(|&last| state.made.iter().all(|&node| model.descends(last, node)))
            }),
            Property::always(NEVER_LEAVES, |_, state: &State| !state.has_left_a_handover),
            Property::sometimes(
                "the founder has handed over twice, and votes no more",
                |model: &Self, state: &State| {
                    let is_after = |node: Node| node > CHOICES.len() && model.tree[node].voters & 1 == 0;
                    is_after(state.newest[0]) && model.last_handover(model.tree[state.newest[0]].path[1]) != 0
                },
            ),
        ]
    }
}

fn explore_with_one_fault(anchors: usize) {
    explore(Logs::new(anchors, Faults { restores: 1, from_voters: 3, ..Faults::default() }));
    explore(Logs::new(anchors, Faults { liars: 0b1, from_voters: 3, ..Faults::default() }));
    explore(Logs::new(anchors, Faults { liars: 0b10, ..Faults::default() }));
}

#[test]
fn handovers_keep_one_log_with_one_old_disk_or_one_liar() {
    explore_with_one_fault(3);
}

#[test]
fn resignations_that_leave_two_voters_keep_one_log_with_one_old_disk_or_one_liar() {
    explore(Logs::with(&RESIGNING, 3, Faults { restores: 1, from_voters: 2, ..Faults::default() }));
    explore(Logs::with(&RESIGNING, 3, Faults { liars: 0b1000, ..Faults::default() }));
}

/// So the first volunteer cannot hand the run back to the founder.
#[test]
fn a_resignation_that_left_one_voter_would_let_its_old_disk_fork_the_log() {
    let choices = [None, None, Some(0..2), Some(1..2), Some(1..5)];
    refute(Logs::with(&choices, 3, Faults { restores: 1, spares_founder: true, ..Faults::default() }), ONE_LOG);
}

#[test]
#[ignore = "takes minutes"]
fn handovers_keep_one_log_over_more_anchors() {
    explore_with_one_fault(4);
}

#[test]
fn two_faults_among_four_voters_fork_the_log() {
    refute(Logs::new(2, Faults { restores: 2, from_voters: 3, ..Faults::default() }), ONE_LOG);
    refute(Logs::new(2, Faults { restores: 1, liars: 0b10, from_voters: 3, ..Faults::default() }), ONE_LOG);
}

#[test]
fn an_old_disk_from_the_time_of_a_sole_voter_forks_the_log() {
    refute(Logs::new(2, Faults { restores: 1, ..Faults::default() }), ONE_LOG);
}

/// However many voters have lied, and whatever they have signed.
#[test]
fn a_log_accepts_no_anchor_that_lacks_its_last_handover_and_catches_up_with_any_that_extends_it() {
    let logs = Logs::new(3, Faults::default());
    for (own, ours) in logs.tree.iter().enumerate() {
        for (other, theirs) in logs.tree.iter().enumerate() {
            assert!(!ours.accepts[other] || logs.descends(other, logs.last_handover(own)));
            if logs.descends(other, own) {
                let mut log = ours.log.clone();
                theirs.log.news_for(log.id()).into_iter().for_each(|anchor| _ = log.accept(anchor, VERIFIER));
                assert_eq!((log.anchor(), log.voters()), (theirs.log.anchor(), theirs.log.voters()));
            }
        }
    }
}
