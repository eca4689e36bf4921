//! A round that does not close is given up in the end, and one that is only slow is not given up for ever.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Duration;

use serde_json::json;
use swarmstep_protocol::Message;

use crate::forger::kind;
use crate::swarm::id;
use crate::{RECOVERY, edited, settled};

/// For the first `upload_s` of each round no owner has anything, and everybody says that its upload needs five seconds
/// more. Gives how long each round lasted that was given up, and whether an epoch closed within `limit_s`.
fn slow_uploads(upload_s: u64, limit_s: u64) -> (Vec<u64>, bool) {
    let mut swarm = settled(0);
    let (clock, rounds) = (Rc::new(Cell::new(swarm.now)), Rc::new(RefCell::new(BTreeMap::new())));
    let (now, began) = (clock.clone(), rounds.clone());
    swarm.tamper = Box::new(move |sent| {
        let Message::Round(round, _) = &sent.message else { return Some(sent) };
        if kind(&sent.message) != "Round.CheckIn"
            || (now.get() - *began.borrow_mut().entry(*round).or_insert(now.get())).as_secs() >= upload_s
        {
            return Some(sent);
        }
        edited(&sent, "/Round/1/CheckIn", |check_in| {
            check_in["sending_for"] = json!(5000);
            check_in["entry"]["holding"] = json!(null);
        })
    });
    let goal = swarm.closed() + 1;
    let closes = swarm.run(Duration::from_secs(limit_s), |it| it.closed() >= goal, |it, _| clock.set(it.now));
    let mut began = Vec::from_iter(rounds.borrow().values().copied());
    began.sort_unstable();
    (began.windows(2).map(|pair| (pair[1] - pair[0]).as_secs()).filter(|&lasted| lasted < upload_s).collect(), closes)
}

#[test]
fn a_round_whose_uploads_never_end_is_given_up_after_about_two_minutes() {
    let (given_up_s, closes) = slow_uploads(u64::MAX, 180);
    assert!(!closes && matches!(given_up_s[..], [100..150]), "{given_up_s:?}");
}

#[test]
fn an_epoch_closes_in_the_end_though_its_uploads_take_ten_times_the_first_deadline() {
    let (given_up_s, closes) = slow_uploads(1200, 10_000);
    assert!(closes, "rounds were given up after {given_up_s:?} s");
}

#[test]
fn absurd_times_in_a_leaders_briefs_stop_no_epoch() {
    for (liar, (ago, uploads)) in [(u32::MAX, 0), (0, u32::MAX), (u32::MAX, u32::MAX)].into_iter().enumerate() {
        let mut swarm = settled(0);
        swarm.tamper = Box::new(move |sent| {
            let lie = edited(&sent, "/Round/1/Brief", |brief| {
                brief["offered"] = json!([ago, uploads]);
                brief["dropout"] = json!([id(liar).key, ago]);
                brief["orders"]["churn"] = json!("FewOwners");
            });
            Some(lie.filter(|_| sent.from == liar).unwrap_or(sent))
        });
        assert!(swarm.closes(12, RECOVERY));
    }
}
