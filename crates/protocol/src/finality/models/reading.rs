//! Voters never confirm a round that lacks a saved checkpoint.
//!
//! The next anchor either saves a checkpoint, or hands over to voters who then do. Its votes are cast in any order, and
//! anybody may miss the anchor. Voters restart, lose their vote files, and one goes back to a snapshot. At any time a peer
//! may start beside any of them, on a branch that lacks the checkpoint. What they say and how it is judged is the real code.
//! The same goes for a leader that has missed the next anchor, and polls the voters for a read.

use std::collections::BTreeMap;
use std::sync::Arc;

use stateright::{Model, Property};

use super::{decide, refute, voter};
use crate::fixtures::{CHARTER, ORGANISER, chunks, closing, explore, sealed};
use crate::types::anchor::confirmation::would_know;
use crate::types::anchor::{AnchorLog, Certificate, Knowledge, Lock, Voter, Voters};
use crate::types::charter::Charter;
use crate::types::ids::{FileId, PeerKey, RoundId};
use crate::types::seal::{Ballot, Seal};

const NEVER_STALE: &str = "no round is confirmed that lacks a saved checkpoint";

#[derive(Clone, Copy, Debug, Default, PartialEq, Hash)]
enum Knows {
    #[default]
    Nothing,
    Lock,
    Anchor,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Hash)]
struct Machine {
    knows: Knows,
    has_precommitted: bool,
    has_signed_as_successor: bool,
    has_restarted: bool,
    has_lost_file: bool,
}

#[derive(Clone, Debug, PartialEq, Hash)]
struct State {
    machines: Vec<Machine>,
    old_disks: usize,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Step {
    Precommit,
    LearnAnchor,
    SignAsSuccessor,
    Restart,
    Revert,
    LoseFile,
}

#[derive(Clone, Copy, PartialEq)]
enum Rules {
    Real,
    IgnoresLocks,
    IgnoresNextVoters,
    IgnoresNewerAnchors,
    IgnoresTheSteward,
    TrustsRestartedVoters,
    HasNobodyToSpare,
    IgnoresMissedWarrants,
    CountsLostFiles,
    StewardHasNobodyToSpare,
    AnyQuorumDespiteThePin,
}

struct Reading {
    rules: Rules,
    /// The voters are the first so many machines.
    size: usize,
    /// The next voters, if the next anchor is a handover. Those beyond the machines always sign.
    successors: Option<Vec<usize>>,
    /// Whether the first voter is the steward.
    has_steward: bool,
    /// From version 3003, whether it is pinned among the voters, and among the next.
    pins: Option<[bool; 2]>,
    /// Whether the organiser signs warrants.
    recovers: bool,
    /// Whether the voters are polled for a read, and not asked to confirm a round.
    is_read: bool,
    max_old_disks: usize,
    log: AnchorLog,
    lock: Lock,
    stale_head: Seal,
}

impl Reading {
    fn new(rules: Rules, size: usize, successors: Option<&[usize]>, has_steward: bool) -> Self {
        Self::listed(rules, size, successors, has_steward, None)
    }

    /// Four voters with the steward pinned, who may hand over to four among whom it is pinned or not.
    fn pinned(rules: Rules, successors: Option<(&[usize], bool)>) -> Self {
        let (successors, stays_pinned) = successors.unzip();
        Self::listed(rules, 4, successors, true, Some([true, stays_pinned == Some(true)]))
    }

    fn listed(
        rules: Rules,
        size: usize,
        successors: Option<&[usize]>,
        has_steward: bool,
        pins: Option<[bool; 2]>,
    ) -> Self {
        let listed = |voters: Voters, turn: usize| match pins {
            Some(pins) => voters.with_steward(Some(voter(0).peer), pins[turn]),
            None => voters,
        };
        let mut charter = Charter::clone(&CHARTER);
        charter.clauses.steward = (has_steward && rules != Rules::IgnoresTheSteward).then(|| voter(0).peer);
        let (genesis, mut log) = (Seal::genesis(&charter), AnchorLog::new(&charter, ORGANISER));
        let voters = listed(Voters::new((0..size).map(voter)), 0);
        let first = log.next(&genesis, RoundId::default(), genesis.checkpoint(), Some(voters));
        decide(&mut log, first, false);
        let [head, stale_head] = [1, 2].map(|term| sealed(closing(&genesis, term, &chunks(term as f32))));
        let body = match successors {
            Some(next) => {
                let next = listed(Voters::new(next.iter().copied().map(voter)), 1);
                log.next(&head, RoundId::default(), genesis.checkpoint(), Some(next))
            }
            None => log.next(&head, RoundId::default(), head.checkpoint(), None),
        };
        let lock = Lock { body: Arc::new(body), certificate: Certificate { ballot: Ballot(1), votes: Arc::new([]) } };
        Self {
            rules,
            size,
            successors: successors.map(Vec::from),
            has_steward,
            pins,
            recovers: false,
            is_read: false,
            max_old_disks: 1,
            log,
            lock,
            stale_head,
        }
    }

    /// Whether those of these `voters` who have `signed` are a quorum, or enough with the steward. The next voters' `turn` is 1.
    fn can_decide(&self, turn: usize, voters: &[usize], signed: impl Fn(usize) -> bool) -> bool {
        let (list, count) =
            (Voters::new(voters.iter().copied().map(voter)), voters.iter().filter(|&&it| signed(it)).count());
        if let Some(pins) = self.pins.filter(|_| !list.are_few()) {
            return count >= list.quorum() && (!pins[turn] || signed(0) || self.rules == Rules::AnyQuorumDespiteThePin);
        }
        // Confirmations must also meet the warrants of earlier releases.
        let has_spare = self.is_read && self.rules != Rules::StewardHasNobodyToSpare;
        let with_steward = if has_spare { list.needed_by_steward() } else { list.fewest_with_steward() };
        count >= list.quorum() || self.has_steward && voters.contains(&0) && signed(0) && count >= with_steward
    }

    fn is_decided(&self, state: &State) -> bool {
        let has_signed = |index: usize| state.machines[index].has_precommitted;
        let signers = Vec::from_iter((0..self.size).filter(|&index| has_signed(index)).map(|index| voter(index).peer));
        let may_have_warrant = self.log.is_blocking(|peer| signers.contains(peer));
        self.can_decide(0, &Vec::from_iter(0..self.size), has_signed) || self.recovers && may_have_warrant
    }

    fn is_saved(&self, state: &State) -> bool {
        let has_signed = |index: usize| state.machines.get(index).is_none_or(|it| it.has_signed_as_successor);
        self.is_decided(state) && self.successors.as_ref().is_none_or(|next| self.can_decide(1, next, has_signed))
    }

    fn says(&self, machine: &Machine) -> Option<Knowledge> {
        let lock = Some(&self.lock).filter(|_| machine.knows == Knows::Lock && self.rules != Rules::IgnoresLocks);
        let is_current = !machine.has_restarted || self.rules == Rules::TrustsRestartedVoters;
        let mut knowledge = Knowledge::of(&self.log, lock, &self.stale_head, is_current)?;
        if machine.knows == Knows::Anchor && self.rules != Rules::IgnoresNewerAnchors {
            knowledge.newest = self.lock.body.id;
        }
        knowledge.next.take_if(|_| self.rules == Rules::IgnoresNextVoters);
        Some(knowledge).filter(|_| !machine.has_lost_file || self.rules == Rules::CountsLostFiles)
    }

    /// Whether a leader that has missed the next anchor would answer a read with its own floor.
    fn is_read_stale(&self, state: &State) -> bool {
        let said = |listed: &Voter| {
            let machine = state.machines[(0..self.size).find(|&index| voter(index) == *listed)?];
            let is_ignored = match machine.knows {
                Knows::Nothing => true,
                Knows::Lock if self.successors.is_some() => self.rules == Rules::IgnoresNextVoters,
                Knows::Lock => self.rules == Rules::IgnoresLocks,
                Knows::Anchor => self.rules == Rules::IgnoresNewerAnchors,
            };
            let file =
                if machine.has_lost_file && self.rules != Rules::CountsLostFiles { FileId(2) } else { listed.file };
            let recollection = self.log.recollection(file, Some(&self.lock).filter(|_| !is_ignored));
            let is_current = !machine.has_restarted || self.rules == Rules::TrustsRestartedVoters;
            Some(if is_current { recollection.of_current_voter() } else { recollection })
        };
        self.log.floor_by(said).is_some()
    }

    /// Whether any set of the voters would confirm the stale round.
    fn is_confirmed(&self, state: &State) -> bool {
        if self.is_read {
            return self.is_read_stale(state);
        }
        let said = Vec::from_iter(state.machines.iter().map(|machine| self.says(machine)));
        (0..1 << self.size).any(|set: usize| {
            let heard = said.iter().enumerate().filter(|(index, _)| set >> index & 1 == 1);
            let known = heard.filter_map(|(index, it)| Some((voter(index).peer, it.as_ref()?)));
            let known = BTreeMap::from_iter(known);
            match self.rules {
                Rules::HasNobodyToSpare => {
                    self.log.is_blocking(|peer| known.get(peer).is_some_and(|it| it.newest == self.log.id()))
                }
                Rules::IgnoresMissedWarrants => {
                    let is_absent = |peer: &PeerKey| known.get(peer).is_none_or(|it| it.newest != self.log.id());
                    self.log.could_others_confirm(&Vec::from_iter(
                        (0..self.size).map(|it| voter(it).peer).filter(is_absent),
                    ))
                }
                _ => would_know(&self.log, &known, &[]),
            }
        })
    }
}

impl Model for Reading {
    type State = State;
    type Action = (usize, Step);

    fn init_states(&self) -> Vec<State> {
        vec![State { machines: vec![Machine::default(); self.size], old_disks: 0 }]
    }

    fn actions(&self, state: &State, steps: &mut Vec<(usize, Step)>) {
        for (index, machine) in state.machines.iter().enumerate().filter(|(_, it)| !it.has_lost_file) {
            let is_successor = self.successors.as_ref().is_some_and(|next| next.contains(&index));
            let possible = [
                (Step::Precommit, machine.knows == Knows::Nothing),
                (Step::LearnAnchor, self.is_decided(state)),
                (Step::SignAsSuccessor, machine.knows == Knows::Anchor && is_successor),
                (Step::Restart, true),
                (Step::Revert, state.old_disks < self.max_old_disks),
                (Step::LoseFile, state.machines.iter().all(|it| !it.has_lost_file)),
            ];
            steps.extend(possible.into_iter().filter(|(_, is_possible)| *is_possible).map(|(step, _)| (index, step)));
        }
    }

    fn next_state(&self, state: &State, (index, step): (usize, Step)) -> Option<State> {
        let mut state = state.clone();
        let machine = &mut state.machines[index];
        match step {
            Step::Precommit => (machine.knows, machine.has_precommitted) = (Knows::Lock, true),
            Step::LearnAnchor => machine.knows = Knows::Anchor,
            Step::SignAsSuccessor => machine.has_signed_as_successor = true,
            Step::Restart => machine.has_restarted = true,
            Step::Revert | Step::LoseFile => {
                (machine.knows, machine.has_restarted) = (Knows::Nothing, true);
                machine.has_lost_file = step == Step::LoseFile;
                state.old_disks += usize::from(step == Step::Revert);
            }
        }
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(NEVER_STALE, |model: &Self, state| !(model.is_saved(state) && model.is_confirmed(state))),
            Property::sometimes("a checkpoint is saved", Self::is_saved),
            Property::sometimes("a round is confirmed beside a lock", |model: &Self, state: &State| {
                // Of three voters or fewer it may take all.
                model.size <= 3 || state.machines.iter().any(|it| it.knows == Knows::Lock) && model.is_confirmed(state)
            }),
        ]
    }
}

/// The last of four stays, and three others come.
const SUCCESSORS: &[usize] = &[3, 4, 5, 6];

#[test]
fn no_round_is_confirmed_that_lacks_a_saved_checkpoint() {
    for has_steward in [false, true] {
        for (size, successors) in [(2, None), (3, None), (4, None), (3, Some(&[0, 1][..])), (4, Some(SUCCESSORS))] {
            explore(Reading::new(Rules::Real, size, successors, has_steward));
        }
    }
}

#[test]
fn a_confirmation_must_go_by_the_voters_lock_and_newest_anchor() {
    refute(Reading::new(Rules::IgnoresLocks, 4, None, false), NEVER_STALE);
    refute(Reading::new(Rules::IgnoresNewerAnchors, 4, None, false), NEVER_STALE);
}

#[test]
fn confirmations_must_meet_the_quorums_of_the_next_voters_and_of_the_steward() {
    refute(Reading::new(Rules::IgnoresNextVoters, 4, Some(SUCCESSORS), false), NEVER_STALE);
    refute(Reading::new(Rules::IgnoresTheSteward, 4, None, true), NEVER_STALE);
}

#[test]
fn confirmations_must_not_rest_on_a_lost_vote_file_or_on_one_restarted_voter() {
    refute(Reading::new(Rules::CountsLostFiles, 4, None, false), NEVER_STALE);
    refute(Reading::new(Rules::HasNobodyToSpare, 4, None, false), NEVER_STALE);
    refute(Reading::new(Rules::TrustsRestartedVoters, 4, None, true), NEVER_STALE);
}

#[test]
fn confirmations_meet_every_warrant_even_a_forced_one() {
    let recovered = |rules, size, has_steward| Reading {
        recovers: true,
        max_old_disks: 0,
        ..Reading::new(rules, size, None, has_steward)
    };
    for has_steward in [false, true] {
        for size in 2..=5 {
            explore(recovered(Rules::Real, size, has_steward));
        }
    }
    refute(recovered(Rules::IgnoresMissedWarrants, 5, false), NEVER_STALE);
    refute(recovered(Rules::HasNobodyToSpare, 4, false), NEVER_STALE);
}

#[test]
fn two_old_disks_can_confirm_a_round_that_lacks_a_saved_checkpoint() {
    refute(Reading { max_old_disks: 2, ..Reading::new(Rules::Real, 4, None, false) }, NEVER_STALE);
}

fn read(rules: Rules, size: usize, successors: Option<&[usize]>, has_steward: bool) -> Reading {
    Reading { is_read: true, ..Reading::new(rules, size, successors, has_steward) }
}

#[test]
fn no_read_lacks_a_saved_checkpoint_and_each_of_its_rules_is_needed() {
    for (size, successors) in [(2, None), (3, None), (4, None), (3, Some(&[0, 1][..])), (4, Some(SUCCESSORS))] {
        explore(read(Rules::Real, size, successors, false));
    }
    for rules in [Rules::IgnoresLocks, Rules::IgnoresNewerAnchors, Rules::CountsLostFiles] {
        refute(read(rules, 4, None, false), NEVER_STALE);
    }
    refute(read(Rules::IgnoresNextVoters, 4, Some(SUCCESSORS), false), NEVER_STALE);
}

#[test]
fn a_quorum_with_one_old_disk_knows_what_the_steward_has_decided_only_if_that_had_a_signer_to_spare() {
    for size in 3..=5 {
        explore(read(Rules::Real, size, None, true));
    }
    refute(read(Rules::StewardHasNobodyToSpare, 4, None, true), NEVER_STALE);
}

const SAME: &[usize] = &[0, 1, 2, 3];

#[test]
fn a_pinned_stewards_lone_word_lacks_nothing_saved_before_or_after_any_handover() {
    let kept: &[usize] = &[0, 4, 5, 6];
    for is_read in [false, true] {
        for next in [None, Some((SAME, false)), Some((kept, true)), Some((kept, false)), Some((SUCCESSORS, false))] {
            explore(Reading { is_read, ..Reading::pinned(Rules::Real, next) });
            explore(Reading { is_read, recovers: true, max_old_disks: 0, ..Reading::pinned(Rules::Real, next) });
        }
        explore(Reading { is_read, ..Reading::listed(Rules::Real, 4, Some(SAME), true, Some([false, true])) });
    }
    let model = Reading::pinned(Rules::Real, None);
    let gone = Machine { has_lost_file: true, ..Machine::default() };
    let alone = State { machines: vec![Machine::default(), gone, gone, gone], old_disks: 0 };
    assert!(model.is_confirmed(&alone) && model.is_read_stale(&alone), "its word is enough");
}

#[test]
fn each_rule_of_the_pin_is_needed() {
    for is_read in [false, true] {
        for rules in [Rules::AnyQuorumDespiteThePin, Rules::TrustsRestartedVoters, Rules::IgnoresLocks] {
            refute(Reading { is_read, ..Reading::pinned(rules, None) }, NEVER_STALE);
        }
        refute(Reading { is_read, ..Reading::pinned(Rules::IgnoresNextVoters, Some((SAME, false))) }, NEVER_STALE);
    }
}
