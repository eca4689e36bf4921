//! The last checkpoint that could be called saved is on three disks, less those that have failed (promise 5).
//!
//! Voters sign receipts, skip anchors, learn of an anchor by a certificate that lacks its receipts, and delete all that
//! the real [`Checkpoints`] would. The organiser may give an order at any time, and the old voters go on until they hear.

use std::collections::BTreeMap;
use std::hash::{Hash, Hasher};
use std::sync::{Arc, LazyLock};

use stateright::{Model, Property};

use super::{decide, hash_in_any_order, refute, voter};
use crate::fixtures::{CHARTER, VERIFIER, after_rollback, chunks, closing, context, explore, peer, sealed};
use crate::format::checkpoint_record::Record;
use crate::replica::Replica;
use crate::replica::high_water_mark::Mark;
use crate::storage::Checkpoints;
use crate::transfer::Exchange;
use crate::types::anchor::{Anchor, AnchorLog, Order, Proof, Tier, Voters};
use crate::types::branch::HOLDERS_TO_SAVE;
use crate::types::ids::{Epoch, RoundId};
use crate::types::keys::{FakeSigner, Signer};
use crate::types::seal::{Body, Seal};
use crate::wire::action::Action;
use crate::wire::start::StoredState;

const ON_THREE_DISKS: &str = "the last saved checkpoint is on three disks, less those that have failed";

/// An index into [`SEALS`].
type Name = usize;
/// An era, 0 or 1, and a number below 4.
type Id = (usize, usize);

/// The checkpoints: a first, its child, its rival, and the child that it has after a rollback.
static SEALS: LazyLock<[Seal; 4]> = LazyLock::new(|| {
    let genesis = Seal::genesis(&CHARTER);
    let [first, rival] = [1, 2].map(|term| sealed(closing(&genesis, term, &chunks(term as f32))));
    let child = sealed(closing(&first, 0, &chunks(3.0)));
    let redone = sealed(Body { eras: after_rollback(1), ..closing(&first, 1, &chunks(4.0)) });
    [first, child, rival, redone]
});
const PARENTS: [Option<Name>; 4] = [None, Some(0), None, Some(0)];

/// What an anchor says, as far as this model goes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Says {
    floor: Name,
    rolled_back: bool,
}

/// A real log whose newest anchor says this, if there can be one.
fn log_of(Says { floor, rolled_back }: Says, has_receipts: bool) -> Option<AnchorLog> {
    let (organiser, voters) = (peer(99).key, Voters::new((0..HOLDERS_TO_SAVE).map(voter)));
    let (mut log, genesis) = (AnchorLog::new(&CHARTER, organiser), Seal::genesis(&CHARTER));
    let from = if rolled_back { &SEALS[0] } else { &genesis };
    let head = Some(from.rank()).filter(|_| !rolled_back);
    let body =
        log.newest().overruled(&CHARTER, Order { era: 1, floor: from.checkpoint(), head, reached: Epoch(0), voters });
    let proof = Proof::Organiser(FakeSigner(organiser).sign(&body.hash()));
    assert_eq!(log.accept(Anchor { body: Arc::new(body), proof }, VERIFIER), Ok(true));
    (log.newest().tier(&SEALS[floor]) > Tier::BelowFloor).then_some(())?;
    let body = log.next(&SEALS[floor], RoundId::default(), SEALS[floor].checkpoint(), None);
    decide(&mut log, body, has_receipts);
    Some(log)
}

/// Which checkpoints a backed peer deletes, as bits. Its tip is the floor.
fn deleted(log: AnchorLog, floor: Name, pinned: Option<Name>) -> u8 {
    let (mut cx, tip) = (context(peer(0)), &SEALS[floor]);
    cx.anchors = log;
    let found = SEALS.iter().map(|seal| StoredState { seal: seal.unchecked(), checkpoint: true }).collect();
    let mut checkpoints = Checkpoints::new(&mut cx, found, Vec::new(), 0);
    // The records that protect the least. The model in `keeping` has the others.
    let records = SEALS.iter().map(|seal| (seal.hash(), Record::Unnamed { era: 1, had_quorum: false })).collect();
    checkpoints.recall(&mut cx, records, tip, None);
    let mut replica = Replica::new(tip.clone(), Mark::new(Epoch(0)));
    replica.assurance.has_quorum = true;
    let pinned = pinned.map(|name| SEALS[name].checkpoint());
    checkpoints.advance(&mut cx, &replica, tip.plan(), pinned, &mut Exchange::default());
    let is_deleted =
        |seal: &Seal| cx.actions.iter().any(|it| matches!(it, Action::Delete(hash) if *hash == seal.hash()));
    SEALS.iter().enumerate().map(|(name, seal)| u8::from(is_deleted(seal)) << name).sum()
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Machine {
    newest: Id,
    /// Whether the certificate that it has of that has three receipts.
    has_receipts: bool,
    /// Its checkpoints, and the anchors that it has precommitted and signed receipts for, all as bits.
    disk: u8,
    precommitted: u8,
    receipts: u8,
    has_failed: bool,
}

#[derive(Clone, Debug, PartialEq)]
struct State {
    machines: Vec<Machine>,
    /// The value that is locked for each anchor, or the order.
    values: [[Option<Says>; 4]; 2],
}

impl Hash for State {
    fn hash<H: Hasher>(&self, hasher: &mut H) {
        hash_in_any_order(self.machines.iter(), hasher);
        self.values.hash(hasher);
    }
}

fn bit((era, number): Id) -> u8 {
    1 << (4 * era + number)
}

fn ids() -> impl DoubleEndedIterator<Item = Id> {
    (0..2).flat_map(|era| (0..4).map(move |number| (era, number)))
}

impl State {
    fn value(&self, (era, number): Id) -> Option<Says> {
        *self.values[era].get(number)?
    }

    fn count(&self, which: impl Fn(&Machine) -> bool) -> usize {
        self.machines.iter().filter(|machine| which(machine)).count()
    }

    /// Three are a quorum of three voters, and of four.
    fn is_decided(&self, id: Id) -> bool {
        id == (0, 0) || self.value(id).is_some() && (id.1 == 0 || self.count(|it| it.precommitted & bit(id) != 0) >= 3)
    }

    /// Whether or not any leader has gathered the receipts.
    fn is_saved(&self, id: Id) -> bool {
        self.count(|machine| machine.receipts & bit(id) != 0) >= HOLDERS_TO_SAVE
    }

    fn copies(&self, id: Id) -> usize {
        self.value(id).map_or(0, |says| self.count(|it| it.has_failed || it.disk >> says.floor & 1 == 1))
    }
}

#[derive(Clone, Debug, PartialEq)]
enum Step {
    /// A quorum prevotes, or the organiser signs.
    Lock(Id, Says),
    Precommit {
        by: usize,
        holds: bool,
    },
    Learn {
        by: usize,
        anchor: Id,
        has_receipts: bool,
    },
    Tidy(usize),
    Fail(usize),
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Rules {
    Real,
    KeepOnlyTheFloor,
    DeleteWithoutReceipts,
}

struct Holders {
    rules: Rules,
    voters: usize,
    /// How many anchors are made before the order, and after it. With none after it there is no order.
    anchors: [usize; 2],
    /// By the newest anchor, whether it has receipts, and what is pinned. It has only the anchors that there can be.
    deletes: BTreeMap<(Says, bool, Option<Name>), u8>,
}

fn all_that_can_be_said() -> impl Iterator<Item = Says> {
    (0..SEALS.len()).flat_map(|floor| [false, true].map(|rolled_back| Says { floor, rolled_back }))
}

impl Holders {
    fn new(rules: Rules, voters: usize, anchors: [usize; 2]) -> Self {
        let mut deletes = BTreeMap::new();
        for (says, has_receipts) in all_that_can_be_said().flat_map(|says| [(says, false), (says, true)]) {
            let Some(log) = log_of(says, has_receipts) else { continue };
            for pinned in (0..SEALS.len()).map(Some).chain([None]) {
                deletes.insert((says, has_receipts, pinned), deleted(log.clone(), says.floor, pinned));
            }
        }
        Self { rules, voters, anchors, deletes }
    }

    fn may_say(&self, state: &State, (era, number): Id, says: Says) -> bool {
        let follows = match number.checked_sub(1).map(|last| (state.is_decided((era, last)), state.value((era, last))))
        {
            None => era == 1 && self.anchors[1] > 0 && (!says.rolled_back || says.floor == 0),
            Some((is_decided, None)) => is_decided && !says.rolled_back,
            Some((is_decided, Some(last))) => {
                let descends = says.floor == last.floor || PARENTS[says.floor] == Some(last.floor);
                is_decided && descends && says.rolled_back == last.rolled_back
            }
        };
        follows && number <= self.anchors[era] && self.deletes.contains_key(&(says, false, None))
    }
}

impl Model for Holders {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        vec![State { machines: vec![Machine::default(); self.voters], values: Default::default() }]
    }

    fn actions(&self, state: &State, steps: &mut Vec<Step>) {
        for id in ids().filter(|&id| state.value(id).is_none() && id.1 <= self.anchors[id.0]) {
            steps.extend(
                all_that_can_be_said().filter(|&says| self.may_say(state, id, says)).map(|it| Step::Lock(id, it)),
            );
        }
        for (by, machine) in state.machines.iter().enumerate() {
            let next = (machine.newest.0, machine.newest.1 + 1);
            if state.value(next).is_some() && machine.receipts & bit(next) == 0 {
                steps.extend([false, true].map(|holds| Step::Precommit { by, holds }));
            }
            for anchor in ids().filter(|&id| id > machine.newest && state.is_decided(id)) {
                steps.push(Step::Learn { by, anchor, has_receipts: false });
                steps.extend(state.is_saved(anchor).then_some(Step::Learn { by, anchor, has_receipts: true }));
            }
            steps.push(Step::Tidy(by));
            steps.extend((self.anchors[1] == 0 && state.count(|it| it.has_failed) == 0).then_some(Step::Fail(by)));
        }
    }

    fn next_state(&self, before: &State, step: Step) -> Option<State> {
        let mut state = before.clone();
        match step {
            Step::Lock((era, number), says) => state.values[era][number] = Some(says),
            Step::Precommit { by, holds } => {
                let machine = &mut state.machines[by];
                let next = (machine.newest.0, machine.newest.1 + 1);
                machine.precommitted |= bit(next);
                if holds {
                    machine.receipts |= bit(next);
                    machine.disk |= 1 << before.value(next)?.floor;
                }
            }
            Step::Learn { by, anchor, has_receipts } => {
                (state.machines[by].newest, state.machines[by].has_receipts) = (anchor, has_receipts);
            }
            Step::Tidy(by) => {
                let machine = &mut state.machines[by];
                let next = (machine.newest.0, machine.newest.1 + 1);
                let lock = before.value(next).filter(|_| machine.precommitted & bit(next) != 0);
                let pinned = lock.map(|says| says.floor);
                let has_receipts = machine.has_receipts || self.rules == Rules::DeleteWithoutReceipts;
                let says = before.value(machine.newest)?;
                machine.disk &= !self.deletes[&(says, has_receipts, pinned)];
                if self.rules == Rules::KeepOnlyTheFloor && has_receipts {
                    machine.disk &= 1 << says.floor;
                }
            }
            Step::Fail(by) => (state.machines[by].disk, state.machines[by].has_failed) = (0, true),
        }
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(ON_THREE_DISKS, |_, state: &State| {
                ids().rfind(|&id| state.is_saved(id)).is_none_or(|id| state.copies(id) >= HOLDERS_TO_SAVE)
            }),
            Property::sometimes("an earlier one is on no disk", |_, state: &State| {
                state.is_saved((0, 1)) && state.copies((0, 1)) == 0
            }),
        ]
    }
}

#[test]
fn what_is_saved_stays_on_three_disks_though_voters_skip_anchors_and_race_with_an_order() {
    for (voters, anchors) in [(3, [2, 0]), (3, [1, 1]), (3, [2, 1])] {
        explore(Holders::new(Rules::Real, voters, anchors));
    }
}

#[test]
#[ignore = "takes minutes"]
fn what_is_saved_stays_on_three_disks_with_more_voters_and_anchors() {
    for (voters, anchors) in [(3, [3, 0]), (4, [2, 0]), (4, [1, 1]), (3, [1, 2])] {
        explore(Holders::new(Rules::Real, voters, anchors));
    }
}

#[test]
fn each_rule_of_keeping_is_needed() {
    for rules in [Rules::KeepOnlyTheFloor, Rules::DeleteWithoutReceipts] {
        refute(Holders::new(rules, 3, [2, 0]), ON_THREE_DISKS);
    }
}
