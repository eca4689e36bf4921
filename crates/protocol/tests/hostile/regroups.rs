//! A member that has a round begun again and again, by saying that guests have brought its quorum.

use std::time::Duration;

use serde_json::{Value, json};
use swarmstep_protocol::Work;

use crate::known_issues::crowd;
use crate::swarm::{Letter, Mishap, Swarm, charter, id};
use crate::{letter, strike};

const CROWD: usize = 12;
const MEMBER: usize = 5;
const MINUTE: Duration = Duration::from_secs(60);

/// How many epochs close in five minutes in a swarm that is one voter short of a quorum, and takes seconds to sum.
fn closes(seed: u64, lies: bool) -> u64 {
    let mut swarm = crowd(seed, charter(), CROWD, Duration::from_millis(200));
    let mut group = Value::Null;
    strike(&mut swarm, |_, sent| {
        json!(sent.message).pointer_mut("/Round/1/Tally/group").filter(|it| it.is_object()).map(|it| group = it.take())
    });
    (group["first"], group["extra"], group["receipt"]) = (json!([]), json!([]), Value::Null);
    ["offered", "complete", "named"].into_iter().for_each(|count| group["counts"][count] = json!(0));
    let (voters, roster) = (swarm.peer(0).anchors().voters().clone(), swarm.peer(0).snapshot().tip.roster.clone());
    let last = id(CROWD - 1);
    let mut absent = roster.0.iter().find(|it| it.info.contact.id == last).unwrap().info.clone();
    absent.contact.address = None;
    (voters.quorum() - 1..CROWD).for_each(|index| swarm.freeze(index, 100 * MINUTE));
    assert!(swarm.closes(3, 2 * MINUTE), "those who were running go on");
    swarm.meddle =
        Box::new(|_, work| matches!(work, Work::Sum { .. }).then_some(Mishap::Takes(Duration::from_millis(2500))));

    // With each check-in it sends a roll, on which it has just started and the absent voter is back in yet another life.
    let tap = |swarm: &mut Swarm, sent: &Letter| {
        if !lies || sent.from != MEMBER {
            return;
        }
        let mut tally = json!(sent.message);
        let Some(info) = tally.pointer("/Round/1/CheckIn/entry/info").cloned() else { return };
        let mut started = info.clone();
        started["started"] = json!({ "mark": 0, "file": null });
        absent.contact.id.incarnation += 1;
        group["roll"] = json!([(started, true), (&absent, false)]);
        tally["Round"][1] = json!({ "Tally": { "info": info, "may_own": false, "group": group } });
        (0..CROWD).filter(|&to| to != MEMBER).for_each(|to| swarm.post_later(letter(MEMBER, to, tally.clone())));
    };
    let before = swarm.closed();
    swarm.run(5 * MINUTE, |_| false, tap);
    swarm.closed() - before
}

#[test]
fn a_member_cannot_slow_a_swarm_by_saying_again_and_again_that_a_guest_brings_the_quorum() {
    for seed in 0..3 {
        let (honest, lied_to) = (closes(seed, false), closes(seed, true));
        assert!(10 * lied_to >= 9 * honest, "seed {seed}: {lied_to} epochs beside a liar, and {honest} without");
    }
}
