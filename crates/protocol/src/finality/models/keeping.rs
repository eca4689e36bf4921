//! A sound disk deletes a saved checkpoint only once a newer saved one descends from it, or a rollback has undone it of
//! whose loss the organiser was told. It deletes none that is reserved for an order which may yet come.
//!
//! One holder runs the real [`Checkpoints`] and the real log, and restarts after every step. Mostly it signs no receipt,
//! and it hears of anchors when it pleases, so it need not know what is saved. The others save, are overruled and go on saving,
//! or come back with old disks and fork the log.

use std::collections::BTreeMap;
use std::sync::{Arc, LazyLock};

use stateright::{Model, Property};

use super::{decide, refute, voter};
use crate::fixtures::{CHARTER, ORGANISER, VERIFIER, chunks, closing, context, explore, peer, sealed};
use crate::format::checkpoint_record::Record;
use crate::replica::Replica;
use crate::replica::high_water_mark::Mark;
use crate::storage::Checkpoints;
use crate::transfer::Exchange;
use crate::types::anchor::{Anchor, AnchorLog, Order, Proof, Tier, Voters};
use crate::types::ids::{Epoch, RoundId};
use crate::types::keys::{FakeSigner, Signer};
use crate::types::seal::{Body, Eras, Seal};
use crate::wire::action::Action;
use crate::wire::start::StoredState;

const KEPT: &str = "no saved checkpoint is deleted unless it is superseded or undone";

/// An index into [`SEALS`].
type Name = usize;

/// The checkpoints: a first, its child, another child and a child of that, a rival of the first, and the child that the
/// first has after a rollback in era 2. Last, one more child, whose proposer knew of a recovery in era 2.
static SEALS: LazyLock<[Seal; 7]> = LazyLock::new(|| {
    let in_era = |order: u64, from: &Seal, term: u32, rollback: u64| {
        let eras = Eras { order, rollback, ..Eras::default() };
        let first = sealed(Body { eras: eras.clone(), ..closing(from, term, &chunks(term as f32)) });
        let child =
            |parent: Seal, _| sealed(Body { eras: eras.clone(), ..closing(&parent, 0, &chunks(parent.closed as f32)) });
        (1..CHARTER.checkpoint_every).fold(first, child)
    };
    let next = |from: &Seal, term: u32, rollback: u64| in_era(rollback.max(1), from, term, rollback);
    let [first, rival] = [1, 2].map(|term| next(&Seal::genesis(&CHARTER), term, 0));
    let (other, late) = (next(&first, 3, 0), in_era(2, &first, 5, 0));
    [first.clone(), next(&first, 0, 0), other.clone(), next(&other, 0, 0), rival, next(&first, 4, 2), late]
});
const PARENTS: [Option<Name>; 7] = [None, Some(0), Some(0), Some(2), None, Some(0), Some(0)];

fn is_after(later: Name, earlier: Name) -> bool {
    PARENTS[later].is_some_and(|parent| parent == earlier || is_after(parent, earlier))
}

fn log_of(anchors: &[Anchor]) -> AnchorLog {
    let mut log = AnchorLog::new(&CHARTER, ORGANISER);
    anchors.iter().for_each(|anchor| _ = log.accept(anchor.clone(), VERIFIER));
    log
}

fn order(log: &AnchorLog, floor: &Seal, is_rollback: bool) -> Anchor {
    let (head, voters) = (Some(floor.rank()).filter(|_| !is_rollback), Voters::new((0..3).map(voter)));
    let order = Order { era: log.id().era + 1, floor: floor.checkpoint(), head, reached: SEALS[1].epoch, voters };
    let body = log.newest().overruled(&CHARTER, order);
    Anchor { proof: Proof::Organiser(FakeSigner(ORGANISER).sign(&body.hash())), body: Arc::new(body) }
}

#[derive(Clone, Debug, PartialEq, Hash)]
struct State {
    /// The anchors that the others go by, and those that the holder has accepted.
    anchors: Vec<Anchor>,
    heard: Vec<Anchor>,
    disk: BTreeMap<Name, Record>,
    /// In which era each was first saved.
    saved: [Option<u64>; 7],
    /// The checkpoints that the holder has signed for.
    signed: [bool; 7],
    /// The one that it has reserved for an order that never comes.
    reserved: Option<Name>,
    is_rolled_back: bool,
    /// How many anchors and orders may still be made, and whether the log may still fork.
    left: usize,
    may_fork: bool,
    has_lost: bool,
}

#[derive(Clone, Debug, PartialEq)]
enum Step {
    Store(Name),
    /// The holder precommits an anchor that names this floor, and hears no more of it.
    Sign(Name),
    Reserve(Name),
    Save(Name),
    /// Voters who have not heard of the order save a checkpoint.
    SaveOverruled(Name),
    Recover(Name),
    RollBack,
    /// The others forget their last anchor.
    Fork,
    Hear,
    Tidy,
}

#[derive(Clone, Copy, PartialEq)]
enum Rules {
    Real,
    /// The real rules, for a holder that a full disk has cost its seat. Its files may be states at which it left off.
    FullGuest {
        has_checkpoints: bool,
    },
    OrdersChangeNoRecord,
    /// The real rules, held to the promise also while an order that takes up a lost branch has yet to reach the holder.
    BeforeAnOrderArrives,
    /// The same, for a holder with room for every checkpoint. Its planted fault is to keep no spare ones.
    Roomy {
        keeps_spares: bool,
    },
    /// The real rules, for a holder that signs receipts. It must keep what it has signed for, saved or not, and nothing else.
    Signer,
    SealsNameNoEra,
    ReceiptsGoByNoEra,
    RollbacksUndoAll,
    /// The real rules if the reservation `lasts`, for a holder that is asked for one.
    Reserver {
        lasts: bool,
    },
}

impl Rules {
    fn signs(self) -> bool {
        matches!(self, Self::Signer | Self::RollbacksUndoAll)
    }
}

struct Holder {
    rules: Rules,
    anchors: usize,
    may_fork: bool,
    /// Whether a quorum is in the rounds in which it stores.
    has_quorum: bool,
}

impl Holder {
    /// Starts the holder, lets it take in `news` and act, and stops it.
    fn live(&self, state: &mut State, news: Vec<Anchor>, backed: bool, locked: Option<Name>) {
        let mut cx = context(peer(0));
        cx.anchors = log_of(&state.heard);
        let checkpoint = self.rules != Rules::FullGuest { has_checkpoints: false };
        let stored = |&name: &Name| StoredState { seal: SEALS[name].unchecked(), checkpoint };
        let is_roomy = matches!(self.rules, Rules::Roomy { .. });
        let history_bytes = if is_roomy { u64::MAX } else { 0 };
        let mut checkpoints =
            Checkpoints::new(&mut cx, state.disk.keys().map(stored).collect(), Vec::new(), history_bytes);
        let records = state.disk.iter().map(|(&name, &record)| (SEALS[name].hash(), record)).collect();
        let genesis = Seal::genesis(&CHARTER);
        let pinned = locked.map(|name| SEALS[name].checkpoint());
        checkpoints.recall(&mut cx, records, &genesis, pinned);
        state.heard.extend(news.into_iter().filter(|it| cx.anchors.accept(it.clone(), VERIFIER) == Ok(true)));
        let floor = SEALS.iter().find(|seal| seal.checkpoint() == cx.anchors.newest().floor);
        let tip = floor.filter(|_| backed).unwrap_or(&genesis);
        let mut replica = Replica::new(tip.clone(), Mark::new(Epoch(0)));
        match self.rules {
            Rules::FullGuest { .. } => {
                (replica.mark, checkpoints.is_in_touch) = (Mark::failed(), backed && floor.is_some())
            }
            _ => replica.assurance.has_quorum = backed && floor.is_some(),
        }
        checkpoints.advance(&mut cx, &replica, tip.plan(), pinned, &mut Exchange::default());
        for (name, old) in std::mem::take(&mut state.disk) {
            let hash = SEALS[name].hash();
            let is_spare = checkpoints.records().get(&hash) == Some(&Record::Spare);
            let is_dropped = is_spare && self.rules == Rules::Roomy { keeps_spares: false };
            if is_dropped || cx.actions.iter().any(|it| matches!(it, Action::Delete(deleted) if *deleted == hash)) {
                let is_superseded = (0..SEALS.len()).any(|other| state.saved[other].is_some() && is_after(other, name));
                let is_undone = state.is_rolled_back && is_after(name, 0) && SEALS[name].eras.rollback == 0;
                // Only a holder that has signed for it is sure to know that it may be saved.
                let is_undone = is_undone && (SEALS[name].epoch <= SEALS[1].epoch || !state.signed[name]);
                // No holder can know that an order which has yet to reach it takes up a branch that had lost.
                let can_know =
                    |era| era <= cx.anchors.id().era || self.rules == Rules::BeforeAnOrderArrives || is_roomy;
                let is_saved = state.saved[name].is_some_and(can_know);
                let must_keep = if self.rules.signs() { state.signed[name] } else { is_saved };
                state.has_lost |= must_keep && !is_superseded && !is_undone || state.reserved == Some(name);
            } else if let (Rules::OrdersChangeNoRecord, Record::Unnamed { had_quorum, .. }) = (self.rules, old) {
                state.disk.insert(name, Record::Unnamed { era: cx.anchors.id().era, had_quorum });
            } else if self.rules == Rules::RollbacksUndoAll && cx.anchors.first().is_rollback() && is_after(name, 0) {
                state
                    .disk
                    .insert(name, if SEALS[name].eras.rollback == 0 { Record::Undone } else { Record::MaybeSaved });
            } else {
                state.disk.insert(name, checkpoints.records()[&hash]);
            }
        }
    }
}

impl Model for Holder {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        let anchors = vec![order(&log_of(&[]), &Seal::genesis(&CHARTER), false)];
        let (left, may_fork, disk, saved) = (self.anchors, self.may_fork, BTreeMap::new(), [None; 7]);
        vec![State {
            heard: anchors.clone(),
            anchors,
            disk,
            saved,
            signed: [false; 7],
            reserved: None,
            is_rolled_back: false,
            left,
            may_fork,
            has_lost: false,
        }]
    }

    fn actions(&self, state: &State, steps: &mut Vec<Step>) {
        let (theirs, ours) = (log_of(&state.anchors), log_of(&state.heard));
        for (name, seal) in SEALS.iter().enumerate() {
            let is_next = |log: &AnchorLog| log.newest().tier(seal) > Tier::BelowFloor;
            let has_room = state.disk.len() < 2 && !state.disk.contains_key(&name);
            let gets_receipts_in = |era| seal.eras.order <= era || self.rules == Rules::ReceiptsGoByNoEra;
            steps.extend((has_room && is_next(&ours)).then_some(Step::Store(name)));
            let may_sign = state.disk.contains_key(&name) && is_next(&ours) && gets_receipts_in(ours.id().era);
            steps.extend((self.rules.signs() && may_sign).then_some(Step::Sign(name)));
            let may_reserve = matches!(self.rules, Rules::Reserver { .. }) && state.reserved.is_none();
            steps.extend((may_reserve && state.disk.contains_key(&name)).then_some(Step::Reserve(name)));
            if state.left > 0 {
                let is_new = is_next(&theirs) && theirs.saved() != Some(seal.checkpoint());
                steps.extend((is_new && gets_receipts_in(theirs.id().era)).then_some(Step::Save(name)));
                steps.extend((theirs.id().era == 1 && seal.eras.rollback == 0).then_some(Step::Recover(name)));
            }
            let is_overruled = theirs.id().era > 1 && (is_next(&ours) || ours.id().era > 1);
            let may_save = is_overruled && state.disk.contains_key(&name) && gets_receipts_in(1);
            steps.extend(may_save.then_some(Step::SaveOverruled(name)));
        }
        steps.extend((state.left > 0 && theirs.id().era == 1 && state.saved[0].is_some()).then_some(Step::RollBack));
        steps.extend((state.may_fork && theirs.id().number > 0).then_some(Step::Fork));
        steps.extend([Step::Hear, Step::Tidy]);
    }

    fn next_state(&self, before: &State, step: Step) -> Option<State> {
        let (mut state, mut theirs) = (before.clone(), log_of(&before.anchors));
        match step {
            Step::Store(name) => {
                let (log, had_quorum) = (log_of(&state.heard), self.has_quorum);
                let record = match self.rules {
                    Rules::SealsNameNoEra => Record::Unnamed { era: log.id().era, had_quorum },
                    _ => Record::first(&SEALS[name], &log, had_quorum),
                };
                state.disk.insert(name, record);
            }
            Step::Save(name) => {
                let body = theirs.next(&SEALS[name], RoundId::default(), SEALS[name].checkpoint(), None);
                decide(&mut theirs, body, true);
                state.anchors.push(theirs.anchor().clone());
                state.saved[name].get_or_insert(theirs.id().era);
            }
            Step::Reserve(name) => {
                state.reserved = Some(name);
                if self.rules == (Rules::Reserver { lasts: true }) {
                    state.disk.insert(name, Record::Reserved { era: 3 });
                }
            }
            Step::SaveOverruled(name) => state.saved[name] = Some(1),
            Step::Recover(name) => state.anchors.push(order(&theirs, &SEALS[name], false)),
            Step::RollBack => {
                state.anchors.push(order(&theirs, &SEALS[0], true));
                state.is_rolled_back = true;
            }
            Step::Fork => (_, state.may_fork) = (state.anchors.pop(), false),
            Step::Hear => self.live(&mut state, theirs.news_for(log_of(&before.heard).id()), false, None),
            Step::Tidy => self.live(&mut state, Vec::new(), true, None),
            Step::Sign(name) => {
                state.signed[name] = true;
                self.live(&mut state, Vec::new(), false, Some(name));
            }
        }
        state.left -= usize::from(state.anchors.len() > before.anchors.len());
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(KEPT, |_, state: &State| !state.has_lost),
            Property::sometimes("one is set aside", |_, state: &State| {
                state.disk.values().any(|record| *record == Record::SetAside)
            }),
        ]
    }
}

#[test]
fn a_holder_keeps_what_was_saved_through_orders_that_it_hears_of_late() {
    explore(Holder { rules: Rules::Real, anchors: 3, may_fork: false, has_quorum: false });
}

#[test]
fn a_holder_keeps_what_it_stored_beside_a_quorum_though_the_log_forks() {
    explore(Holder { rules: Rules::Real, anchors: 3, may_fork: true, has_quorum: true });
}

#[test]
fn a_holder_whose_disk_is_full_keeps_as_much_though_it_deletes_with_no_seat() {
    for has_checkpoints in [true, false] {
        for (anchors, may_fork) in [(3, false), (2, true)] {
            explore(Holder { rules: Rules::FullGuest { has_checkpoints }, anchors, may_fork, has_quorum: may_fork });
        }
    }
}

#[test]
fn an_order_must_put_every_stored_checkpoint_in_doubt() {
    refute(Holder { rules: Rules::OrdersChangeNoRecord, anchors: 3, may_fork: false, has_quorum: false }, KEPT);
}

#[test]
fn a_copy_that_is_made_after_an_order_is_safe_only_if_seals_and_receipts_go_by_the_era() {
    for rules in [Rules::SealsNameNoEra, Rules::ReceiptsGoByNoEra] {
        refute(Holder { rules, anchors: 3, may_fork: false, has_quorum: false }, KEPT);
    }
}

#[test]
fn a_holder_keeps_what_it_has_signed_for_though_it_had_no_quorum_and_the_log_forks() {
    explore(Holder { rules: Rules::Signer, anchors: 2, may_fork: true, has_quorum: false });
    // Its spare copy of one that it has not signed for can go.
    refute(Holder { rules: Rules::Real, anchors: 2, may_fork: true, has_quorum: false }, KEPT);
}

#[test]
fn a_holder_keeps_what_it_has_signed_for_whatever_orders_have_yet_to_reach_it() {
    explore(Holder { rules: Rules::Signer, anchors: 3, may_fork: false, has_quorum: false });
    refute(Holder { rules: Rules::BeforeAnOrderArrives, anchors: 3, may_fork: false, has_quorum: false }, KEPT);
}

#[test]
fn a_rollback_must_set_aside_what_was_saved_beyond_the_epoch_that_it_names() {
    refute(Holder { rules: Rules::RollbacksUndoAll, anchors: 3, may_fork: false, has_quorum: false }, KEPT);
}

#[test]
fn a_reservation_keeps_its_checkpoint_only_if_it_outlasts_a_restart() {
    let holder = |lasts| Holder { rules: Rules::Reserver { lasts }, anchors: 2, may_fork: false, has_quorum: false };
    explore(holder(true));
    refute(holder(false), KEPT);
}

#[test]
fn a_holder_with_room_keeps_what_is_saved_without_its_knowing_only_if_it_keeps_spare_checkpoints() {
    for (anchors, may_fork) in [(3, false), (2, true)] {
        let holder =
            |keeps_spares| Holder { rules: Rules::Roomy { keeps_spares }, anchors, may_fork, has_quorum: false };
        explore(holder(true));
        refute(holder(false), KEPT);
    }
}
