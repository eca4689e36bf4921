//! What the old voters save while a recovery is on its way is in the new voters' first anchor, if one voter of both has it.
//!
//! The logs, the tiers and the vote files are the real ones. The recovery names the same three voters, of whom two are a
//! quorum here. Each takes it when it pleases, may then restart, and takes any branch whose tier is no lower than its own.

use std::collections::BTreeMap;
use std::hash::{Hash, Hasher};
use std::sync::{Arc, LazyLock};

use stateright::{Checker, Model, Property};

use super::{decide, hash_in_any_order, refute, voter};
use crate::action::{Action, Work};
use crate::anchor::file::FileWriter;
use crate::anchor::{Anchor, AnchorLog, Certificate, Lock, Order, Proof, Tier, VoteFile, Voters};
use crate::context::Context;
use crate::fixtures::{CHARTER, ORGANISER, VERIFIER, chunks, closing, context, explore, peer, sealed};
use crate::ids::{Epoch, RoundId};
use crate::keys::{FakeSigner, Signer};
use crate::seal::{Ballot, Seal};

const KEPT: &str = "the first anchor after the recovery has what was saved";
const HEAD_KEPT: &str = "it has the recovery's head too, if that has what was saved and a quorum was on it";
const VOTERS: usize = 3;
const QUORUM: usize = 2;

/// An index into [`SEALS`].
type Name = usize;

/// The run's start, the checkpoint that is saved late, its child, a rival with a child, and a second child of that checkpoint.
const PARENTS: [Option<Name>; 6] = [None, Some(0), Some(1), Some(0), Some(3), Some(1)];
const LATE: Name = 1;
static SEALS: LazyLock<Vec<Seal>> = LazyLock::new(|| {
    let mut seals = vec![Seal::genesis(&CHARTER)];
    for (term, parent) in (1..).zip(PARENTS.into_iter().flatten()) {
        seals.push(sealed(closing(&seals[parent], term, &chunks(term as f32))));
    }
    seals
});

fn has(seal: Name, earlier: Name) -> bool {
    seal == earlier || PARENTS[seal].is_some_and(|parent| has(parent, earlier))
}

/// What a voter knew of the late checkpoint when the recovery came.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
enum Knew {
    #[default]
    Nothing,
    Lock,
    Anchor,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Voter {
    knew: Knew,
    has_order: bool,
    /// Whether it took the order on a branch that has its head, and that head has the late checkpoint.
    had_head: bool,
    has_restarted: bool,
    /// Whether another has told it the late floor in this life.
    was_told: bool,
    seal: Name,
    has_prevoted: bool,
}

#[derive(Clone, Debug, Default, PartialEq)]
struct State {
    voters: [Voter; VOTERS],
    proposed: Option<Name>,
}

impl State {
    /// Its leader may have made the anchor then, and told only its own user.
    fn may_be_saved(&self) -> bool {
        self.voters.iter().filter(|voter| voter.knew > Knew::Nothing).count() >= QUORUM
    }
}

impl Hash for State {
    fn hash<H: Hasher>(&self, hasher: &mut H) {
        self.proposed.hash(hasher);
        hash_in_any_order(self.voters.iter(), hasher);
    }
}

#[derive(Clone, Debug, PartialEq)]
enum Step {
    Learn(usize, Knew),
    TakeOrder(usize),
    Restart(usize),
    Tell(usize),
    Take(usize, Name),
    Propose(Name),
    Prevote(usize),
}

#[derive(Clone, Copy, PartialEq)]
enum Rules {
    Real,
    TiersGoByTheOrderAlone,
    OneTierForTheLateFloor,
    LocksDoNotCount,
    NothingIsWritten,
    /// The real rules, held to the promise also if a voter that has only the lock leaves its branch before the order comes.
    LockedVotersLeave,
}

/// One voter with its disk.
struct Machine {
    cx: Context,
    file: FileWriter,
    disk: (Option<VoteFile>, Vec<Anchor>),
}

impl Machine {
    fn start(disk: (Option<VoteFile>, Vec<Anchor>)) -> Self {
        let mut cx = context(peer(0));
        Self { file: FileWriter::open(&mut cx, disk.0.clone(), disk.1.clone()), cx, disk }
    }

    fn take(&mut self, anchor: &Anchor) {
        assert_eq!(self.cx.anchors.accept(anchor.clone(), VERIFIER), Ok(true));
        self.file.on_new_anchor(&mut self.cx);
        self.file.advance(&mut self.cx);
        while let Some(action) = self.cx.actions.pop_front() {
            if let Action::Run(job, Work::Votes { file, handovers }) = action {
                self.disk.0 = Some(*file);
                self.disk.1.extend(handovers);
                self.file.on_finished(&mut self.cx, job, true);
            }
        }
    }
}

struct Overruling {
    rules: Rules,
    head: Name,
    /// Under the order, by what a voter knew, whether it has restarted, and whether it was told.
    tiers: BTreeMap<(Knew, bool, bool), Vec<Tier>>,
}

impl Overruling {
    fn new(rules: Rules, head: Name) -> Self {
        let (mut log, floor) = (AnchorLog::new(&CHARTER, ORGANISER), SEALS[0].checkpoint());
        let voters = Voters::new((0..VOTERS).map(voter));
        let body = log.next(&SEALS[0], RoundId::default(), floor, Some(voters.clone()));
        decide(&mut log, body, false);
        let handover = log.anchor().clone();
        let order = Order { era: 1, floor, head: Some(SEALS[head].rank()), reached: Epoch(0), voters };
        let body = log.newest().overruled(&CHARTER, order);
        let order = Anchor { proof: Proof::Organiser(FakeSigner(ORGANISER).sign(&body.hash())), body: Arc::new(body) };
        let body = log.next(&SEALS[LATE], RoundId::default(), SEALS[LATE].checkpoint(), None);
        decide(&mut log, body, true);
        let certificate = Certificate { ballot: Ballot(1), votes: [].into() };
        let lock = Lock { body: log.anchor().body.clone(), certificate };

        let overruled = |knew| {
            let mut machine = Machine::start((None, Vec::new()));
            machine.take(&handover);
            match knew {
                Knew::Lock if rules != Rules::LocksDoNotCount => _ = machine.file.votes_mut().see(&lock),
                Knew::Anchor => machine.take(log.anchor()),
                _ => {}
            }
            machine.take(&order);
            machine
        };
        let (word, mut tiers) = (overruled(Knew::Anchor).cx.anchors.late_floor(), BTreeMap::new());
        for knew in [Knew::Nothing, Knew::Lock, Knew::Anchor] {
            for (has_restarted, was_told) in [(false, false), (false, true), (true, false), (true, true)] {
                let mut machine = overruled(knew);
                if has_restarted {
                    let is_kept = |it: &Anchor| !matches!(it.proof, Proof::Overruled(_));
                    machine.disk.1.retain(|it| rules != Rules::NothingIsWritten || is_kept(it));
                    machine = Machine::start(machine.disk);
                }
                let log = &mut machine.cx.anchors;
                word.filter(|_| was_told).into_iter().for_each(|word| _ = log.hear_late_floor(word));
                let tier = |seal| match rules {
                    Rules::TiersGoByTheOrderAlone => log.newest().tier(seal),
                    Rules::OneTierForTheLateFloor => log.tier(seal).min(Tier::HasLateFloor),
                    _ => log.tier(seal),
                };
                tiers.insert((knew, has_restarted, was_told), SEALS.iter().map(tier).collect());
            }
        }
        Self { rules, head, tiers }
    }

    fn will_do(&self, voter: &Voter, name: Name) -> bool {
        if !voter.has_order {
            let may_leave = self.rules == Rules::LockedVotersLeave && voter.knew == Knew::Lock;
            return voter.knew == Knew::Nothing || may_leave || has(name, LATE);
        }
        let tiers = &self.tiers[&(voter.knew, voter.has_restarted, voter.was_told)];
        tiers[name] >= tiers[voter.seal]
    }
}

impl Model for Overruling {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        vec![State::default()]
    }

    fn actions(&self, state: &State, steps: &mut Vec<Step>) {
        let is_known = state.voters.iter().any(|voter| voter.has_order && voter.knew > Knew::Nothing);
        for (index, voter) in state.voters.iter().enumerate() {
            let will_do = |name: &Name| self.will_do(voter, *name);
            steps.extend((0..SEALS.len()).filter(will_do).map(|name| Step::Take(index, name)));
            if voter.has_order {
                steps.extend([Step::Restart(index)].into_iter().chain(is_known.then_some(Step::Tell(index))));
                let is_valid = |head: &Name| has(voter.seal, *head) && will_do(head);
                steps.extend(state.proposed.filter(is_valid).map(|_| Step::Prevote(index)));
            } else {
                steps.push(Step::TakeOrder(index));
                if has(voter.seal, LATE) {
                    steps.extend((voter.knew == Knew::Nothing).then_some(Step::Learn(index, Knew::Lock)));
                    steps.extend(state.may_be_saved().then_some(Step::Learn(index, Knew::Anchor)));
                }
            }
        }
        steps.extend((0..SEALS.len()).filter(|_| state.proposed.is_none()).map(Step::Propose));
    }

    fn next_state(&self, state: &State, step: Step) -> Option<State> {
        let mut state = state.clone();
        match step {
            Step::Learn(index, knew) => state.voters[index].knew = knew,
            Step::TakeOrder(index) => {
                let voter = &mut state.voters[index];
                (voter.has_order, voter.had_head) = (true, has(voter.seal, self.head) && has(self.head, LATE));
            }
            // It is a holder, and so keeps its state.
            Step::Restart(index) => (state.voters[index].has_restarted, state.voters[index].was_told) = (true, false),
            Step::Tell(index) => state.voters[index].was_told = true,
            Step::Take(index, name) => state.voters[index].seal = name,
            Step::Propose(head) => state.proposed = Some(head),
            Step::Prevote(index) => state.voters[index].has_prevoted = true,
        }
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        fn head(state: &State) -> Option<Name> {
            state.proposed.filter(|_| state.voters.iter().filter(|voter| voter.has_prevoted).count() >= QUORUM)
        }
        vec![
            Property::always(KEPT, |_, state: &State| {
                !state.may_be_saved() || head(state).is_none_or(|it| has(it, LATE))
            }),
            Property::always(HEAD_KEPT, |model: &Self, state: &State| {
                let had_head = state.voters.iter().filter(|voter| voter.had_head).count();
                had_head < QUORUM || head(state).is_none_or(|it| has(it, model.head))
            }),
            Property::sometimes("it is saved and anchored", |_, state: &State| {
                state.may_be_saved() && head(state).is_some()
            }),
            Property::sometimes("voters who know of it go on without it", |_, state: &State| {
                state.voters.iter().all(|voter| voter.was_told) && head(state).is_some_and(|it| !has(it, LATE))
            }),
        ]
    }
}

#[test]
fn what_is_saved_while_a_recovery_is_on_its_way_is_kept_whichever_head_that_names() {
    [0, 2, 4].into_iter().for_each(|head| explore(Overruling::new(Rules::Real, head)));
}

#[test]
fn it_takes_a_tier_for_the_late_floor_and_locks_that_count_and_outlast_a_restart() {
    for rules in [Rules::TiersGoByTheOrderAlone, Rules::LocksDoNotCount, Rules::NothingIsWritten] {
        refute(Overruling::new(rules, 0), KEPT);
    }
}

#[test]
fn it_takes_a_higher_tier_for_a_head_that_is_beyond_the_late_floor() {
    refute(Overruling::new(Rules::OneTierForTheLateFloor, 2), HEAD_KEPT);
}

#[test]
#[should_panic(expected = "known issue LOST 18")]
fn it_is_kept_though_the_voters_who_are_locked_on_it_have_left_its_branch() {
    let checker = Overruling::new(Rules::LockedVotersLeave, 0).checker().spawn_bfs().join();
    let path = checker.discovery(KEPT).map(|path| path.into_actions());
    assert!(path.is_none(), "known issue LOST 18: {path:?}");
}
