//! Strangers that lie about their own work. Three of twelve do, and the run must go on nearly as if they were not there.

use std::cell::RefCell;
use std::ops::Range;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use serde_json::{Value, json};
use swarmstep_protocol::{
    Charter, Computed, Contribution, Epoch, Message, Peer, Refusal, Samples, Span, Staleness, Work,
};
use swarmstep_tensor::Chunk;

use crate::forger::kind;
use crate::histories::Paced;
use crate::known_issues::wait;
use crate::passes::loader;
use crate::sieges::CROWD;
use crate::strangers::{Tiers, lie, newest, open_charter, seals};
use crate::swarm::{CHUNK_LEN, Letter, Swarm, Trainer, charter, filled, id};
use crate::{RECOVERY, edited};

const STRANGERS: Range<usize> = 4..CROWD;
const LIARS: Range<usize> = 9..CROWD;
const TARGET: u64 = 960;
const BATCH_TIME: Duration = Duration::from_millis(200);
const SPAN: Duration = Duration::from_secs(240);
/// The most that the honest peers could compute in that time.
const HONEST_CLOSE: u64 = 45;

fn swarm(rows: Option<u64>) -> Swarm {
    swarm_of(Charter { rows, ..open_charter() })
}

/// How many epochs close in [`SPAN`] if the run is not open, and nobody lies.
fn usual(rows: Option<u64>) -> u64 {
    closes(&mut swarm_of(Charter { rows, ..charter() }))
}

fn swarm_of(charter: Charter) -> Swarm {
    let (rows, charter) = (charter.rows, Charter { target: Samples(TARGET), staleness: Staleness::One, ..charter });
    let trainer = |index: usize| -> Box<dyn Trainer> {
        if rows.is_some() { Box::new(loader(&charter, index as u64, BATCH_TIME)) } else { Box::new(Paced(BATCH_TIME)) }
    };
    let passes = Arc::new(Tiers { strangers: STRANGERS, share_an_invitation: false });
    let mut swarm = Swarm::of(0, charter.clone(), CROWD, trainer).with_passes(passes);
    assert!(seals(&mut swarm, 3, RECOVERY));
    swarm
}

fn closes(swarm: &mut Swarm) -> u64 {
    let before = newest(swarm);
    wait(swarm, SPAN);
    newest(swarm) - before
}

fn assert_goes_on(swarm: &mut Swarm) {
    let closed = closes(swarm);
    assert!(10 * closed >= 9 * HONEST_CLOSE, "{closed} epochs");
}

fn refused(swarm: &Swarm, reason: Refusal) -> Vec<usize> {
    Vec::from_iter((0..CROWD).filter(|&index| swarm.refusals.contains(&(Some(id(index)), reason))))
}

fn sealed_by(swarm: &Swarm, peer: usize) -> impl Iterator<Item = &Contribution> {
    let all = swarm.history.values().flat_map(|seal| &seal.update).flat_map(|update| update.contributions());
    all.filter(move |it| it.contributor == id(peer).key)
}

#[test]
fn honest_strangers_are_neither_refused_nor_doubted_with_or_without_a_data_set() {
    for rows in [None, Some(20 * TARGET), Some(1000 * TARGET)] {
        let mut swarm = swarm(rows);
        let (closed, usual) = (closes(&mut swarm), usual(rows));
        assert!(100 * closed >= 97 * usual, "{closed} epochs for {usual} with {rows:?} rows");
        assert_eq!(
            [Refusal::NotDealt, Refusal::Defaulted].map(|it| refused(&swarm, it)),
            [[0_usize; 0]; 2],
            "{rows:?} rows"
        );
    }
}

#[test]
fn a_stranger_that_is_far_faster_than_the_trusted_keeps_to_its_ration() {
    let mut swarm = swarm(None);
    swarm.set_trainer(LIARS.start, Paced(BATCH_TIME / 20));
    assert!(closes(&mut swarm) > usual(None));
    let most = sealed_by(&swarm, LIARS.start).map(|it| it.samples().0).max().unwrap();
    let trusted = (0..STRANGERS.start).flat_map(|peer| sealed_by(&swarm, peer)).map(|it| it.samples().0).max().unwrap();
    assert!((TARGET / 8..=2 * trusted).contains(&most), "{most} samples for {trusted}");
    assert_eq!(refused(&swarm, Refusal::NotDealt), [0_usize; 0]);
}

#[test]
fn strangers_that_promise_the_whole_target_and_offer_nothing_are_not_counted_on() {
    let mut swarm = swarm(None);
    lie(&mut swarm, LIARS, |check_in| {
        let pace = json!({ "samples": 0, "batch": TARGET / 10, "period": 10, "next_in": 0, "upload": 10 });
        (check_in["pace"], check_in["next_pace"], check_in["entry"]["offered"]) = (pace.clone(), pace, json!([]));
    });
    assert_goes_on(&mut swarm);
    assert_eq!(refused(&swarm, Refusal::Defaulted).first(), Some(&LIARS.start));
}

#[test]
fn nor_are_those_whose_uploads_are_always_about_to_end() {
    let mut swarm = swarm(None);
    swarm.tamper = Box::new(|sent| match LIARS.contains(&sent.from).then(|| kind(&sent.message)).as_deref() {
        Some("Chunk.Part") => None,
        Some("Round.CheckIn") => edited(&sent, "/Round/1/CheckIn/sending_for", |it| *it = json!(10)),
        _ => Some(sent),
    });
    assert_goes_on(&mut swarm);
}

#[test]
fn what_strangers_have_delivered_is_in_the_forecast_before_any_trusted_peer_has_cut() {
    let mut swarm = swarm(None);
    STRANGERS.for_each(|stranger| swarm.set_trainer(stranger, Paced(BATCH_TIME / 4)));
    lie(&mut swarm, STRANGERS, |it| {
        (it["pace"], it["next_pace"], it["sending_for"]) = (json!(null), json!(null), json!(600_000))
    });
    let (closed, usual) = (closes(&mut swarm), usual(None));
    assert!(closed > usual, "{closed} epochs for {usual}");
}

#[test]
fn strangers_that_say_they_are_starved_hold_no_seal_for_long() {
    let mut swarm = swarm(None);
    lie(&mut swarm, LIARS, |check_in| check_in["entry"]["lag"] = json!("Starved"));
    let closed = closes(&mut swarm);
    assert!(10 * closed >= 9 * usual(None), "{closed} epochs");
}

#[test]
fn strangers_that_accuse_an_owner_take_no_chunks_from_it() {
    let mut swarm = swarm(None);
    let tip = swarm.peer(0).snapshot().tip;
    let owner = tip.roster.0.iter().position(|it| it.info.contact.id == id(1));
    lie(&mut swarm, LIARS, move |it| {
        (it["entry"]["stuck_in_group"], it["entry"]["stuck_in_swarm"]) = (json!([owner]), json!([owner]))
    });
    let before = newest(&swarm);
    assert!(seals(&mut swarm, 10, SPAN));
    let updates = swarm.history.values().filter(|seal| seal.closed > before).flat_map(|seal| &seal.update);
    assert!(Vec::from_iter(updates).iter().all(|it| it.vouchers.iter().any(|voucher| voucher.owner == id(1).key)));
}

/// Has the liars offer, from the start of each round, one of every few samples that follow the others' last.
fn claim_the_others_rows(swarm: &mut Swarm) {
    let tap = |swarm: &mut Swarm, sent: &Letter| {
        let tip = swarm.peer(sent.from).snapshot().tip;
        let Some(update) = tip.update.as_ref().filter(|_| LIARS.contains(&sent.from)) else { return };
        let next = |it: &Contribution| it.spans[it.spans.len() - 1].samples.end + 8;
        let mut ids = Vec::from_iter(update.contributions().map(next));
        ids.sort_unstable();
        let spans = ids.into_iter().map(|id| Span { samples: id..id + 1, state: tip.state_root() }).collect();
        let (contributor, epoch) = (id(sent.from).key, tip.epoch.next());
        let claim = Contribution { contributor, epoch, spans, loss: None, weight: None, format: None };
        let offer = |offered: &mut Value| *offered = json!([claim]);
        edited(sent, "/Round/1/CheckIn/entry/offered", offer).into_iter().for_each(|it| swarm.inject(it));
    };
    let before = newest(swarm);
    swarm.run(SPAN, |_| false, tap);
    assert!(10 * (newest(swarm) - before) >= 9 * HONEST_CLOSE, "{} epochs", newest(swarm) - before);
}

#[test]
fn a_stranger_cannot_keep_contributions_out_by_claiming_their_rows() {
    for rows in [None, Some(1000 * TARGET)] {
        let mut swarm = swarm(rows);
        claim_the_others_rows(&mut swarm);
        assert!(swarm.refusals.iter().all(|(from, _)| LIARS.into_iter().any(|liar| *from == Some(id(liar)))));
        assert!(!refused(&swarm, Refusal::NotDealt).is_empty());
    }
}

#[test]
fn a_strangers_weight_follows_from_its_rows() {
    struct Heavy;
    impl Trainer for Heavy {
        fn compute(&mut self, peer: &Peer, tag: Epoch, first: u64) -> (Duration, Computed) {
            let (time, batch) = Paced(BATCH_TIME).compute(peer, tag, first);
            (time, Computed { weight: 4000.0.try_into().ok(), ..batch })
        }
    }
    let mut swarm = swarm(None);
    LIARS.for_each(|liar| swarm.set_trainer(liar, Heavy));
    assert_goes_on(&mut swarm);
    assert!(LIARS.flat_map(|liar| sealed_by(&swarm, liar)).all(|it| it.weight().get() < TARGET as f64 / 4.0));
}

/// Joins as many of a trainer's batches into one as it says for the tag.
struct Greedy<T>(T, fn(Epoch) -> u32);

impl<T: Trainer> Trainer for Greedy<T> {
    fn compute(&mut self, peer: &Peer, tag: Epoch, first: u64) -> (Duration, Computed) {
        let ids = (0..self.1(tag)).flat_map(|_| self.0.compute(peer, tag, first).1.ids);
        (BATCH_TIME, Computed { ids: ids.collect(), ..Computed::default() })
    }
}

#[test]
fn a_stranger_that_has_rested_has_rows_for_a_batch_of_most_of_its_ration() {
    let charter = Charter { rows: Some(20 * TARGET), target: Samples(TARGET), ..open_charter() };
    let mut swarm = swarm_of(charter.clone());
    swarm.set_trainer(LIARS.start, Greedy(loader(&charter, 99, BATCH_TIME), |tag| if tag.0 < 120 { 0 } else { 30 }));
    assert!(seals(&mut swarm, 160, 8 * SPAN));
    let epochs = Vec::from_iter(sealed_by(&swarm, LIARS.start).map(|it| it.epoch.0).filter(|&epoch| epoch >= 120));
    assert!(epochs.len() >= 38, "it counts in {epochs:?}");
}

#[test]
fn a_stranger_counts_again_after_all_its_rows_were_in_batches_that_were_too_large() {
    let charter = Charter { rows: Some(80 * TARGET), target: Samples(TARGET), ..open_charter() };
    let mut swarm = swarm_of(charter.clone());
    swarm.set_trainer(LIARS.start, Greedy(loader(&charter, 99, BATCH_TIME), |tag| if tag.0 < 30 { 100 } else { 1 }));
    assert!(seals(&mut swarm, 50, 2 * SPAN));
    let epochs = Vec::from_iter(sealed_by(&swarm, LIARS.start).map(|it| it.epoch.0).filter(|&epoch| epoch >= 30));
    assert!(epochs.len() >= 15, "it counts in {epochs:?}");
}

#[test]
fn a_strangers_loss_and_weight_say_nothing_of_the_run() {
    let mut swarm = swarm(None);
    assert!(seals(&mut swarm, 3, RECOVERY));
    let tip = swarm.peer(0).snapshot().tip;
    let has_strangers =
        |is_open| tip.believed(is_open).any(|it| STRANGERS.into_iter().any(|at| it.contributor == id(at).key));
    assert!(has_strangers(false) && !has_strangers(true) && tip.believed(true).next().is_some());
}

#[test]
fn a_strangers_huge_parts_count_for_twice_an_honest_peers_at_most() {
    let (mut swarm, means) = (swarm(None), Rc::new(RefCell::new(Vec::new())));
    let honest = (newest(&swarm) + 1) as f32;
    swarm.tamper = Box::new(|sent| {
        let is_theirs = LIARS.contains(&sent.from) && matches!(sent.message, Message::Chunk(..));
        let huge = sent.payload.as_ref().filter(|_| is_theirs && kind(&sent.message) == "Chunk.Part");
        Some(Letter { payload: huge.map(|it| filled(100.0 * it.peak(), CHUNK_LEN)).or(sent.payload), ..sent })
    });
    let seen = means.clone();
    swarm.meddle = Box::new(move |_, work| {
        if let Work::Sum { columns, divisor: Some(weight), .. } = work {
            seen.borrow_mut().push(columns[0][0].contents::<Chunk>().values()[0] / weight.divisor());
        }
        None
    });
    assert!(swarm.run(SPAN, |_| !means.borrow().is_empty(), |_, _| {}));
    let ratio = means.borrow()[0] / honest;
    assert!((1.1..1.4).contains(&ratio), "a quarter of the weight has made the mean {ratio} times as large");
}
