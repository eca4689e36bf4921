//! At most one anchor is ever decided after a given one: the real [`Votes`] of one to five voters, and the real quorums.
//!
//! There is no leader here. Any voter may at any time be asked to prevote either value in any ballot, or be shown any
//! lock that the votes so far could make. That covers every leader, honest or not, and messages that are lost, late or
//! repeated. [`warrants`](super::warrants) runs the same model with warrants.

use std::hash::{Hash, Hasher};
use std::sync::Arc;

use stateright::{Model, Property};

use super::{hash_in_any_order, refute, voter};
use crate::fixtures::{CHARTER, explore};
use crate::types::anchor::votes::Votes;
use crate::types::anchor::{AnchorBody, Certificate, Lock, Phase, Voter, Voters, Warrant};
use crate::types::ids::Epoch;
use crate::types::seal::Ballot;

pub(super) const ONE_ANCHOR: &str = "at most one value is decided";

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(super) enum Kind {
    Honest,
    /// It signs everything.
    Liar,
    /// It goes back to an old copy of its vote file at will. So it prevotes everything, and precommits every lock.
    OldDisk,
    /// It is honest, and may lose its vote file.
    MayForget,
    /// It has, and may again at will. So it signs what `OldDisk` does, but marked.
    Forgot,
    /// It is honest, and any number of copies of its folder run beside it, each of any age. They sign as `Forgot` does.
    Copied,
    /// It is honest, and may be restored from a backup. It then signs as `Forgot` does, and has lost its warrants too.
    MayBeRestored,
    /// It is honest, and may be started again on a snapshot of its disk. It is then an `OldDisk`.
    MayRevert,
    /// It has lost its vote file, and casts no vote.
    Silent,
}

/// A value, 0 or 1, in a ballot.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) struct Choice {
    ballot: u64,
    value: usize,
}

impl Choice {
    fn bit(self) -> u16 {
        1 << (2 * self.ballot as usize + self.value)
    }
}

#[derive(Clone, Debug, PartialEq)]
struct Machine {
    kind: Kind,
    votes: Votes,
    /// The choices that it has signed without a mark, in each phase.
    signed: [u16; 2],
    /// A bit for each warrant that names it as a signer.
    signs_for: u8,
    is_steward: bool,
    /// Whether it has written the warrants to its disk.
    has_warrants: bool,
}

#[derive(Clone, Debug, PartialEq)]
pub(super) struct State(Vec<Machine>);

impl Hash for State {
    fn hash<H: Hasher>(&self, hasher: &mut H) {
        let lock = |lock: &Lock| (lock.certificate.ballot, lock.body.reached);
        let role = |it: &Machine| (it.kind, it.signs_for, it.is_steward, it.has_warrants);
        let gist = |it: &Machine| (role(it), it.signed, it.votes.prevoted(), it.votes.lock().map(lock));
        hash_in_any_order(self.0.iter().map(gist), hasher);
    }
}

#[derive(Clone, Debug, PartialEq)]
pub(super) enum Step {
    Prevote(usize, Choice),
    /// It is shown a lock, and precommits if it may.
    See(usize, Choice),
    LoseFile(usize),
    WriteWarrants(usize),
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum Rules {
    Real,
    IgnoreLocks,
    PrecommitAfterALaterPrevote,
    NoMarks,
    AnyNumberMarked,
    /// Stricter than the real ones: a certificate has one marked vote at most.
    OneMarked,
    MarkedSigners,
    CountsUnwrittenWarrants,
    MarkedVotesDespiteAWarrant,
    BlockingSetMayBeMarked,
    RestartedStewardCounts,
    AnyQuorumDespiteThePin,
}

pub(super) struct Voting {
    pub rules: Rules,
    pub kinds: Vec<Kind>,
    pub warrants: Vec<Warrant>,
    pub steward: Option<usize>,
    pub voters: Voters,
    ballots: u64,
    values: [Arc<AnchorBody>; 2],
}

impl Voting {
    /// `size` voters, of whom some are of these kinds and the rest are honest.
    pub fn new(size: usize, faulty: &[(usize, Kind)], ballots: u64) -> Self {
        let mut kinds: Vec<Kind> = faulty.iter().flat_map(|&(count, kind)| vec![kind; count]).collect();
        kinds.resize(size, Kind::Honest);
        let value = |value| Arc::new(AnchorBody { reached: Epoch(value), ..AnchorBody::genesis(&CHARTER) });
        Self {
            rules: Rules::Real,
            kinds,
            warrants: Vec::new(),
            steward: None,
            ballots,
            voters: Voters::new((0..size).map(voter)),
            values: [0, 1].map(value),
        }
    }

    fn choices(&self) -> impl DoubleEndedIterator<Item = Choice> {
        (1..=self.ballots).flat_map(|ballot| [0, 1].map(|value| Choice { ballot, value }))
    }

    fn lock(&self, Choice { ballot, value }: Choice) -> Lock {
        Lock {
            body: self.values[value].clone(),
            certificate: Certificate { ballot: Ballot(ballot), votes: Arc::default() },
        }
    }

    /// Whether the votes so far make a certificate, whether or not anybody has gathered them.
    fn is_certified(&self, state: &State, phase: Phase, choice: Choice) -> bool {
        let is_asked = phase == Phase::Prevote || self.is_certified(state, Phase::Prevote, choice);
        let machine = |voter: &Voter| &state.0[voter.invitation.0 as usize];
        let mark = |machine: &Machine| match machine.kind {
            _ if machine.signed[phase as usize] & choice.bit() != 0 => Some(false),
            Kind::Liar => Some(false),
            Kind::OldDisk if is_asked => Some(false),
            Kind::Forgot | Kind::Copied if is_asked => Some(self.rules != Rules::NoMarks),
            _ => None,
        };
        let marks = || state.0.iter().filter_map(mark);
        if self.rules == Rules::OneMarked {
            // Each certificate may have the stand-in of another voter, whose own machine signs the rest.
            let own = |it: &&Machine| it.signed[phase as usize] & choice.bit() != 0 || it.kind == Kind::OldDisk;
            return self.voters.suffice(marks()) && state.0.iter().filter(own).count() + 1 >= state.0.len();
        }
        let is_met = |warrant: &Warrant| {
            warrant.is_met(&self.voters, |signer| {
                let machine = machine(signer);
                let is_written = machine.has_warrants || self.rules == Rules::CountsUnwrittenWarrants;
                let is_stewards = machine.is_steward && warrant.id == Warrant::BY_STEWARD;
                match machine.kind {
                    _ if machine.signed[phase as usize] & choice.bit() != 0 && is_written => Some(false),
                    Kind::Liar => Some(false),
                    Kind::OldDisk if is_asked && (!is_stewards || self.rules == Rules::RestartedStewardCounts) => {
                        Some(false)
                    }
                    Kind::Forgot | Kind::Silent if is_asked => Some(self.rules != Rules::MarkedSigners),
                    _ => None,
                }
            })
        };
        // A run with no steward still accepts the certificates of before warrants, so the other rules are tried against those.
        let has_steward = !self.warrants.is_empty() || self.steward.is_some();
        let is_strict = has_steward && self.rules == Rules::Real || self.rules == Rules::RestartedStewardCounts;
        let steward = self.steward.map(|it| voter(it).peer);
        self.voters.have_quorum(steward, |voter| mark(machine(voter)))
            || !is_strict && self.voters.suffice(marks())
            || self.warrants.iter().any(is_met)
            || self.rules == Rules::AnyNumberMarked && marks().count() == state.0.len()
    }

    fn is_decided(&self, state: &State, value: usize) -> bool {
        self.choices().any(|choice| choice.value == value && self.is_certified(state, Phase::Precommit, choice))
    }

    /// Whether all who keep the rules would vote for a leader that hears from them, and proposes their latest lock.
    fn can_go_on(&self, state: &State) -> bool {
        let latest =
            state.0.iter().filter_map(|machine| machine.votes.lock()).max_by_key(|lock| lock.certificate.ballot);
        let next = Choice { ballot: self.ballots + 1, value: latest.map_or(0, |lock| lock.body.reached.0 as usize) };
        state.0.iter().all(|machine| {
            let mut votes = machine.votes.clone();
            latest.inspect(|lock| _ = votes.see(lock));
            votes.prevote(Ballot(next.ballot), &self.values[next.value], || latest.is_none())
                && votes.see(&self.lock(next))
                && votes.precommitted().is_some()
        })
    }
}

impl Model for Voting {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        let machine = |(index, &kind): (usize, &Kind)| {
            let Voter { peer, .. } = voter(index);
            let signs_for = self.warrants.iter().fold(0, |bits, it| 2 * bits + u8::from(it.signers.contains(&peer)));
            // When it writes them matters only if it can lose its vote file.
            let has_warrants = signs_for != 0 && kind != Kind::MayForget;
            let is_steward = self.steward == Some(index);
            Machine { kind, votes: Votes::default(), signed: [0; 2], signs_for, is_steward, has_warrants }
        };
        vec![State(self.kinds.iter().enumerate().map(machine).collect())]
    }

    fn actions(&self, state: &State, steps: &mut Vec<Step>) {
        let locks: Vec<Choice> = self.choices().filter(|&it| self.is_certified(state, Phase::Prevote, it)).collect();
        for (index, machine) in state.0.iter().enumerate() {
            let may_lose = matches!(machine.kind, Kind::MayForget | Kind::MayBeRestored | Kind::MayRevert);
            if may_lose || matches!(machine.kind, Kind::Honest | Kind::Copied) {
                steps.extend(self.choices().map(|choice| Step::Prevote(index, choice)));
                steps.extend(locks.iter().map(|&choice| Step::See(index, choice)));
            }
            steps.extend(may_lose.then_some(Step::LoseFile(index)));
            steps.extend(
                (may_lose && machine.signs_for != 0 && !machine.has_warrants).then_some(Step::WriteWarrants(index)),
            );
        }
    }

    fn next_state(&self, state: &State, step: Step) -> Option<State> {
        let (Step::Prevote(index, _) | Step::See(index, _) | Step::LoseFile(index) | Step::WriteWarrants(index)) = step;
        let mut machine = state.0[index].clone();
        match step {
            Step::Prevote(_, choice) => {
                if self.rules == Rules::IgnoreLocks && Ballot(choice.ballot) > machine.votes.ballot() {
                    machine.votes = Votes::default();
                }
                machine.votes.prevote(Ballot(choice.ballot), &self.values[choice.value], || true).then_some(())?;
                machine.signed[Phase::Prevote as usize] |= choice.bit();
            }
            Step::See(_, choice) => {
                machine.votes.see(&self.lock(choice)).then_some(())?;
                if machine.votes.precommitted().is_some() || self.rules == Rules::PrecommitAfterALaterPrevote {
                    machine.signed[Phase::Precommit as usize] |= choice.bit();
                }
            }
            Step::LoseFile(_) => {
                let knows_warrant = machine.kind == Kind::MayForget && machine.has_warrants;
                let withholds = knows_warrant && self.rules != Rules::MarkedVotesDespiteAWarrant;
                let marked = if withholds { Kind::Silent } else { Kind::Forgot };
                machine.kind = if machine.kind == Kind::MayRevert { Kind::OldDisk } else { marked };
                machine.votes = Votes::default();
            }
            Step::WriteWarrants(_) => machine.has_warrants = true,
        }
        let mut state = state.clone();
        state.0[index] = machine;
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(ONE_ANCHOR, |model: &Self, state| {
                !(model.is_decided(state, 0) && model.is_decided(state, 1))
            }),
            Property::always("one more ballot would decide", Self::can_go_on),
            Property::sometimes("a value is decided", |model: &Self, state| model.is_decided(state, 1)),
        ]
    }
}

/// For each number of voters, how many lost files they bear beside no liar, one, and so on. They bear no more liars.
const BORNE: [(usize, &[usize]); 5] = [(1, &[1]), (2, &[1, 0]), (3, &[2, 1, 0]), (4, &[3, 1]), (5, &[4, 2, 1])];

fn explore_all_that_is_borne(ballots: impl Fn(usize, usize) -> Option<u64>) {
    for (size, borne) in BORNE {
        for (liars, &lost) in borne.iter().enumerate() {
            let Some(ballots) = ballots(size - liars, lost) else { continue };
            print!("{size} voters, {liars} lie, {lost} lose their files, {ballots} ballots: ");
            explore(Voting::new(size, &[(liars, Kind::Liar), (lost, Kind::MayForget)], ballots));
        }
    }
}

#[test]
fn one_anchor_is_decided_with_as_many_liars_and_lost_files_as_the_voters_bear() {
    explore_all_that_is_borne(|honest, _| (honest <= 4).then_some(if honest <= 2 { 3 } else { 2 }));
}

#[test]
#[ignore = "takes minutes"]
fn one_anchor_is_decided_with_more_voters_and_ballots() {
    explore_all_that_is_borne(|honest, _| (honest > 2).then_some(if honest <= 3 { 3 } else { 2 }));
}

#[test]
fn one_more_old_disk_or_lost_file_than_the_voters_bear_forks_the_log() {
    for (size, borne) in BORNE {
        refute(Voting::new(size, &[(borne.len(), Kind::OldDisk)], 2), ONE_ANCHOR);
        for (old, &lost) in borne.iter().enumerate().filter(|&(old, lost)| old + lost < size && size - old <= 4) {
            refute(Voting::new(size, &[(old, Kind::OldDisk), (lost + 1, Kind::MayForget)], 2), ONE_ANCHOR);
        }
    }
}

#[test]
fn copied_folders_are_borne_as_lost_files_are_but_only_if_they_are_noticed() {
    for (size, borne) in BORNE.into_iter().filter(|(size, _)| *size <= 4) {
        let copies = || Voting::new(size, &[(borne[0], Kind::Copied)], 2);
        explore(copies());
        if borne[0] >= borne.len() {
            refute(Voting { rules: Rules::NoMarks, ..copies() }, ONE_ANCHOR);
        }
    }
}

/// A voter that is back with an empty folder looks like a second machine under the invitation of one that is only away.
/// If that could vote in its place, any two of three would be a quorum, even with the narrowest rule.
#[test]
fn new_machines_in_the_places_of_absent_voters_would_let_one_old_disk_of_three_fork_the_log() {
    let with = |faulty: &[(usize, Kind)]| Voting { rules: Rules::OneMarked, ..Voting::new(3, faulty, 2) };
    explore(with(&[(3, Kind::Copied)]));
    refute(with(&[(2, Kind::Copied), (1, Kind::OldDisk)]), ONE_ANCHOR);
}

#[test]
fn each_rule_of_voting_is_needed() {
    let weakened = [
        (Rules::IgnoreLocks, 4, 0),
        (Rules::PrecommitAfterALaterPrevote, 4, 0),
        (Rules::NoMarks, 4, 2),
        (Rules::AnyNumberMarked, 1, 1),
    ];
    for (rules, size, lost) in weakened {
        refute(Voting { rules, ..Voting::new(size, &[(lost, Kind::MayForget)], 2) }, ONE_ANCHOR);
    }
}
