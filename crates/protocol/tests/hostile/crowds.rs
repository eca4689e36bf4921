//! A member that puts off every seal, by saying that a crowd of guests waits.

use std::cell::Cell;
use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Duration;

use serde_json::{Value, json};
use swarmstep_protocol::Message;

use crate::histories::Paced;
use crate::known_issues::crowd;
use crate::swarm::{Letter, Swarm, charter, id};
use crate::{letter, strike};

const CROWD: usize = 8;
const MEMBER: usize = 5;
const MINUTE: Duration = Duration::from_secs(60);

/// Every peer info that is sent claims an uplink that takes 4 s for an update, as home links do with a large model.
fn thin(value: &mut Value) {
    match value {
        Value::Object(info) if info.contains_key("contact") && info.contains_key("uplink") => {
            info["uplink"] = json!(charter().bytes(swarmstep_tensor::Stage::Update) / 4);
        }
        Value::Object(fields) => fields.values_mut().for_each(thin),
        Value::Array(items) => items.iter_mut().for_each(thin),
        _ => {}
    }
}

/// A swarm, and what makes its member send a roll with each check-in. That names one guest, who has just started, 2,000 times.
fn with_a_liar() -> (Swarm, impl FnMut(&mut Swarm, &Letter)) {
    let mut life = id(CROWD);
    with_false_rolls(0, move |mut guest| {
        life.incarnation += 1;
        (guest["contact"]["id"], guest["contact"]["address"]) = (json!(life), Value::Null);
        guest["started"] = json!({ "mark": 0, "file": null });
        json!(vec![(guest, false); 2000])
    })
}

/// The same with any `roll`, which is made from the member's own peer info.
fn with_false_rolls(seed: u64, mut roll: impl FnMut(Value) -> Value) -> (Swarm, impl FnMut(&mut Swarm, &Letter)) {
    let mut swarm = crowd(seed, charter(), CROWD, Duration::from_millis(200));
    let mut group = Value::Null;
    strike(&mut swarm, |_, sent| {
        json!(sent.message).pointer_mut("/Round/1/Tally/group").filter(|it| it.is_object()).map(|it| group = it.take())
    });
    (group["first"], group["extra"], group["receipt"]) = (json!([]), json!([]), Value::Null);
    ["offered", "complete", "named"].into_iter().for_each(|count| group["counts"][count] = json!(0));
    let lie = move |swarm: &mut Swarm, sent: &Letter| {
        if sent.from != MEMBER {
            return;
        }
        let mut tally = json!(sent.message);
        let Some(info) = tally.pointer("/Round/1/CheckIn/entry/info").cloned() else { return };
        group["roll"] = roll(info.clone());
        tally["Round"][1] = json!({ "Tally": { "info": info, "may_own": false, "group": group } });
        let message = letter(MEMBER, 0, tally).message;
        for to in (0..CROWD).filter(|&to| to != MEMBER) {
            swarm.post_later(Letter { from: MEMBER, to, message: message.clone(), payload: None });
        }
    };
    (swarm, lie)
}

/// How many epochs close in 15 s.
fn closes_on_thin_uplinks(lies: bool) -> u64 {
    let (mut swarm, mut lie) = with_a_liar();
    swarm.tamper = Box::new(|mut sent: Letter| {
        let mut message = json!(sent.message);
        if ["/Round/1/CheckIn", "/Round/1/Tally"].iter().any(|kind| message.pointer(kind).is_some()) {
            thin(&mut message);
            sent.message = serde_json::from_value(message).unwrap();
        }
        Some(sent)
    });
    assert!(swarm.closes(3, MINUTE));
    let before = swarm.closed();
    swarm.run(
        MINUTE / 4,
        |_| false,
        |swarm, sent| {
            if lies {
                lie(swarm, sent)
            }
        },
    );
    swarm.closed() - before
}

#[test]
fn a_member_cannot_put_off_every_seal_by_naming_one_guest_as_a_crowd() {
    let (honest, lied_to) = (closes_on_thin_uplinks(false), closes_on_thin_uplinks(true));
    assert!(honest >= 10, "an honest swarm closes only {honest} epochs");
    assert!(2 * lied_to >= honest, "{lied_to} epochs beside a liar, and {honest} without");
}

/// How many epochs close in two minutes, if the uploads end only 25 s into each round.
fn closes_with_long_uploads(lies: bool) -> u64 {
    let ((mut swarm, mut lie), left) = (with_a_liar(), Rc::new(Cell::new(Duration::ZERO)));
    // A leader sends itself no letters, so those who can be leaders compute next to nothing.
    (0..2).for_each(|index| swarm.set_trainer(index, Paced(10 * MINUTE)));
    (2..CROWD).for_each(|index| swarm.hide(index));
    assert!(swarm.closes(3, MINUTE));
    let sending_for = left.clone();
    swarm.tamper = Box::new(move |mut sent: Letter| {
        let mut message = json!(sent.message);
        if let Some(check_in) = message.pointer_mut("/Round/1/CheckIn").filter(|_| !sending_for.get().is_zero()) {
            check_in["sending_for"] = json!(sending_for.get().as_millis());
            check_in["entry"]["holding"] = Value::Null;
            if check_in["entry"]["offered"] != json!([]) {
                check_in["pace"] = Value::Null;
            }
            sent.message = serde_json::from_value(message).unwrap();
        }
        Some(sent)
    });
    let mut began = BTreeMap::new();
    let tap = |swarm: &mut Swarm, sent: &Letter| {
        if let Message::Round(round, _) = sent.message {
            left.set(Duration::from_secs(25).saturating_sub(swarm.now - *began.entry(round).or_insert(swarm.now)));
        }
        if lies {
            lie(swarm, sent);
        }
    };
    let before = swarm.closed();
    swarm.run(2 * MINUTE, |_| false, tap);
    swarm.closed() - before
}

#[test]
fn nor_by_having_the_round_begun_again_whenever_its_uploads_are_under_way() {
    let (honest, lied_to) = (closes_with_long_uploads(false), closes_with_long_uploads(true));
    assert!(honest >= 4, "an honest swarm closes only {honest} epochs");
    assert!(2 * lied_to >= honest, "{lied_to} epochs beside a liar, and {honest} without");
}

/// The member's rolls have so many peers that do not exist, and are said to be ready.
fn with_invented_peers(seed: u64, count: usize) -> (Swarm, impl FnMut(&mut Swarm, &Letter)) {
    with_false_rolls(seed, move |info| {
        let invent = |index: usize| {
            let mut guest = info.clone();
            (guest["contact"]["id"], guest["invitation"]) = (json!(id(index)), json!(index));
            (guest, true)
        };
        json!(Vec::from_iter((CROWD..CROWD + count).map(invent)))
    })
}

/// How many epochs close in two minutes beside those.
fn closes_beside_invented_peers(seed: u64, count: usize) -> u64 {
    let (mut swarm, lie) = with_invented_peers(seed, count);
    let before = swarm.closed();
    swarm.run(2 * MINUTE, |_| false, lie);
    swarm.closed() - before
}

#[test]
fn nor_by_having_peers_that_it_has_invented_seated() {
    for seed in 0..4 {
        let [honest, lied_to] = [0, 2 * CROWD].map(|count| closes_beside_invented_peers(seed, count));
        assert!(honest >= 60, "an honest swarm closes only {honest} epochs");
        assert!(2 * lied_to >= honest, "{lied_to} epochs beside a liar, and {honest} without");
    }
}

#[test]
#[should_panic(expected = "known issue HOLE 12")]
fn peers_that_a_member_has_invented_get_no_seats() {
    let (mut swarm, lie) = with_invented_peers(0, 2 * CROWD);
    let is_swollen = swarm.run(MINUTE / 4, |swarm| swarm.peer(0).snapshot().tip.roster.0.len() > CROWD, lie);
    assert!(!is_swollen, "known issue HOLE 12: a roster lists peers that do not exist");
}
