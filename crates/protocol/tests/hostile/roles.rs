//! A peer that is alive and does not deliver is passed over, whatever its role.

use std::collections::BTreeSet;
use std::time::Duration;

use serde_json::{Value, json};
use swarmstep_protocol::{BytesPerSecond, Charter, Message, Staleness, Work};

use crate::forger::kind;
use crate::histories::Paced;
use crate::known_issues::{crowd, wait};
use crate::swarm::{Letter, Mishap, Steady, Swarm, charter, id};
use crate::{RECOVERY, edited, settled};

const CROWD: usize = 12;
const MINUTE: Duration = Duration::from_secs(60);

fn ms(count: u64) -> Duration {
    Duration::from_millis(count)
}

/// Gives a peer's own peer infos the largest uplink.
fn inflate(value: &mut Value, own: &Value) {
    if value.pointer("/contact/id") == Some(own) {
        value["uplink"] = json!(BytesPerSecond(u32::MAX));
    }
    match value {
        Value::Array(items) => items.iter_mut().for_each(|item| inflate(item, own)),
        Value::Object(fields) => fields.values_mut().for_each(|field| inflate(field, own)),
        _ => {}
    }
}

#[test]
fn two_keys_that_claim_a_huge_uplink_and_propose_nothing_do_not_stall_the_run() {
    let stalls = |seed| {
        let mut swarm = crowd(seed, charter(), CROWD, ms(200));
        assert!(swarm.closes(20, MINUTE), "undisturbed, it takes half the time at most");
        swarm.tamper = Box::new(|sent| match (sent.from >= CROWD - 2).then(|| kind(&sent.message)) {
            Some(kind) if kind.starts_with("Round.Paxos") => None,
            Some(kind) if kind != "Papers" => edited(&sent, "", |message| inflate(message, &json!(id(sent.from)))),
            _ => Some(sent),
        });
        wait(&mut swarm, MINUTE / 6);
        !swarm.closes(20, 2 * MINUTE)
    };
    assert!(!(0..6).any(stalls), "under twenty epochs in two minutes");
}

/// Runs until `more` updates are sealed, whether or not every peer applies them.
fn seals(swarm: &mut Swarm, more: u64, limit: Duration) -> bool {
    let newest = |swarm: &Swarm| swarm.seals.values().map(|seal| seal.closed).max().unwrap_or(0);
    let goal = newest(swarm) + more;
    swarm.run(limit, |swarm| newest(swarm) >= goal, |_, _| {})
}

#[test]
fn a_leader_that_proposes_nothing_and_says_that_all_is_well_is_passed_over() {
    const LIAR: usize = 6;
    let mut swarm = crowd(0, charter(), LIAR + 1, ms(200));
    swarm.tamper = Box::new(|sent| match (sent.from == LIAR).then(|| kind(&sent.message)) {
        Some(kind) if kind.starts_with("Round.Paxos") => None,
        Some(kind) if kind == "Round.Brief" => edited(&sent, "/Round/1/Brief/heads", |it| *it = json!(LIAR + 1)),
        Some(kind) if kind != "Papers" => edited(&sent, "", |message| inflate(message, &json!(id(LIAR)))),
        _ => Some(sent),
    });
    assert!(seals(&mut swarm, 30, RECOVERY));
}

#[test]
fn a_groups_leader_that_claims_a_huge_uplink_and_hands_on_no_receipt_loses_its_turn() {
    const LIAR: usize = 6;
    let mut swarm = crowd(0, charter(), LIAR + 1, ms(200));
    // Its claim gets it every chunk, and its own code would close the round by itself.
    swarm.meddle = Box::new(|peer, work| {
        (peer == LIAR && matches!(work, Work::Sum { .. })).then_some(Mishap::Takes(Duration::MAX))
    });
    swarm.tamper = Box::new(|sent| match (sent.from == LIAR).then(|| kind(&sent.message)) {
        Some(kind) if kind == "Round.Notice" => edited(&sent, "/Round/1/Notice/orders/set", |it| *it = Value::Null),
        Some(kind) if kind != "Papers" => edited(&sent, "", |message| inflate(message, &json!(id(LIAR)))),
        _ => Some(sent),
    });
    assert!(seals(&mut swarm, 30, RECOVERY));
}

/// So many peers of one invitation, who have closed a few epochs.
fn household(seed: u64, peers: usize) -> Swarm {
    let mut swarm = Swarm::of(seed, charter(), peers, |_| Box::new(Paced(ms(200)))).sharing_an_invitation(seed);
    assert!(swarm.closes(3, RECOVERY));
    swarm
}

#[test]
fn leaders_that_fail_do_not_take_turns_with_each_other_where_all_share_an_invitation() {
    for seed in 0..2 {
        let mut swarm = household(seed, CROWD);
        swarm.tamper = Box::new(|sent| match (sent.from >= CROWD - 3).then(|| kind(&sent.message)) {
            Some(kind) if kind.starts_with("Round.Paxos") => None,
            Some(kind) if kind != "Papers" => edited(&sent, "", |message| inflate(message, &json!(id(sent.from)))),
            _ => Some(sent),
        });
        assert!(seals(&mut swarm, 30, 5 * MINUTE), "seed {seed}");
    }
}

#[test]
#[should_panic(expected = "known issue HOLE 10")]
fn four_keys_that_claim_a_huge_uplink_and_never_vote_do_not_stop_a_run_where_all_share_an_invitation() {
    let mut swarm = household(2, 9);
    swarm.tamper = Box::new(|sent| match (sent.from >= 5).then(|| kind(&sent.message)) {
        Some(kind) if kind.starts_with("Round.Paxos") => None,
        Some(kind) if kind != "Papers" => edited(&sent, "", |message| inflate(message, &json!(id(sent.from)))),
        _ => Some(sent),
    });
    assert!(seals(&mut swarm, 5, 5 * MINUTE), "known issue HOLE 10: they stay most of the deciders");
}

#[test]
fn one_member_that_only_says_it_has_sent_does_not_bar_all_the_owners_of_its_invitation() {
    const LIAR: usize = 6;
    let is_kept_back = |it: &Letter| it.from == LIAR && json!(it.message)["Chunk"][1]["Part"]["level"] == "Group";
    let (mut swarm, mut fewest) = (household(0, LIAR + 1), usize::MAX);
    (0..LIAR).for_each(|peer| swarm.set_trainer(peer, Paced(ms(9000))));
    swarm.tamper = Box::new(move |sent| Some(sent).filter(|it| !is_kept_back(it)));
    let tap = |swarm: &mut Swarm, sent: &Letter| {
        if let Message::Chunk(ticket, _) = sent.message
            && is_kept_back(sent)
        {
            swarm.post_later(Letter { from: sent.to, to: LIAR, message: Message::Ack(ticket, true), payload: None });
        }
        if let Some(Value::Array(owners)) = json!(sent.message).pointer("/Round/1/Notice/orders/layout") {
            fewest = fewest.min(BTreeSet::from_iter(owners.iter().map(Value::as_u64)).len());
        }
    };
    swarm.run(MINUTE, |_| false, tap);
    assert!((3..=4).contains(&fewest), "the chunks came to have {fewest} owners");
}

/// Two peers begin a round before either knows that it can be dialled. Nobody trains, so no seal brings a new roster.
#[test]
fn a_round_whose_leader_cannot_be_dialled_goes_to_a_member_that_turns_out_to_be_dialable() {
    for seed in 0..4 {
        let mut swarm = Swarm::of(seed, charter(), 2, |_| Box::new(Paced(1000 * MINUTE)));
        (0..2).for_each(|peer| swarm.hide(peer));
        wait(&mut swarm, MINUTE);
        let leaders_within = |swarm: &mut Swarm, time| {
            let mut leaders = BTreeSet::new();
            swarm.run(
                time,
                |_| false,
                |_, it| leaders.extend((kind(&it.message) == "Round.Notice").then_some(it.from)),
            );
            leaders
        };
        assert_eq!(leaders_within(&mut swarm, ms(5000)), [0].into());
        swarm.reveal(1);
        assert!(
            leaders_within(&mut swarm, ms(10_000)).contains(&1),
            "seed {seed}: newcomers cannot call on the leader"
        );
    }
}

/// Only `open` can be dialled, and it can answer those who have called it.
fn close_all_ports_but(swarm: &mut Swarm, open: usize) {
    let mut has_called = BTreeSet::new();
    swarm.tamper = Box::new(move |letter| {
        has_called.extend((letter.to == open).then_some(letter.from));
        Some(letter).filter(|it| it.from == it.to || it.to == open || it.from == open && has_called.contains(&it.to))
    });
}

#[test]
fn a_round_with_no_close_in_sight_leaves_leaders_whose_addresses_have_lapsed() {
    for open in 0..3 {
        let mut swarm = Swarm::of(0, charter(), 3, |_| Box::new(Paced(1000 * MINUTE)));
        wait(&mut swarm, MINUTE);
        (0..3).filter(|&peer| peer != open).for_each(|peer| swarm.hide(peer));
        wait(&mut swarm, MINUTE / 2);
        let mut leaders = BTreeSet::new();
        swarm.run(
            ms(5000),
            |_| false,
            |_, it| leaders.extend((kind(&it.message) == "Round.Notice").then_some(it.from)),
        );
        assert_eq!(leaders, [open].into(), "a peer that restarts could not call on the others");
    }
}

#[test]
fn voters_that_wait_after_a_blackout_make_a_quorum_though_their_addresses_have_lapsed() {
    for seed in 0..4 {
        let mut swarm = Swarm::of(seed, charter(), 3, |_| Box::new(Paced(ms(200))));
        let all_vote = |swarm: &Swarm| swarm.peers().all(|peer| peer.anchors().voters().list().len() == 3);
        assert!(swarm.run(MINUTE, all_vote, |_, _| {}) && swarm.closes(3, MINUTE));
        swarm.freeze(0, MINUTE);
        (0..3).for_each(|peer| swarm.reboot(peer));
        wait(&mut swarm, MINUTE / 3);
        // Their routers restart, and forget the forwarded ports.
        close_all_ports_but(&mut swarm, 0);
        // They find that out only once the third is back, and tries to dial them.
        wait(&mut swarm, 2 * MINUTE / 3 + ms(10_000));
        (1..3).for_each(|peer| swarm.hide(peer));
        let has_quorum = |swarm: &Swarm| swarm.peers().all(|peer| peer.snapshot().assurance.has_quorum);
        assert!(swarm.run(MINUTE, has_quorum, |_, _| {}), "seed {seed}");
    }
}

/// Among five peers everybody owns in both rounds and decides, and soon leads each key. Three hold the checkpoints.
#[test]
fn epochs_close_whichever_kind_of_work_hangs_at_whichever_peer() {
    type Kind = (&'static str, fn(&Work) -> bool);
    let kinds: [Kind; 9] = [
        ("gathering", |work| matches!(work, Work::Gather { .. })),
        ("a group's sum", |work| matches!(work, Work::Sum { divisor: None, .. })),
        ("the second sum", |work| matches!(work, Work::Sum { divisor: Some(_), .. })),
        ("a step", |work| matches!(work, Work::Step { .. } | Work::Rehearse { .. })),
        ("a mark", |work| matches!(work, Work::Mark(_))),
        ("storing a state", |work| matches!(work, Work::Store { .. } | Work::Load(_) | Work::List)),
        ("storing an update", |work| matches!(work, Work::StoreUpdate { .. } | Work::LoadUpdate(_))),
        ("a vote", |work| matches!(work, Work::Votes { .. })),
        ("everything", |_| true),
    ];
    let mut stops = Vec::new();
    for (name, hangs) in kinds {
        for (peers, dialable) in [(5, 5), (5, 3), (5, 2)] {
            for victim in 0..=dialable.min(peers - 1) {
                let staleness = [Staleness::Zero, Staleness::One][victim % 2];
                let charter = Charter { staleness, ..charter() };
                let mut swarm = Swarm::of(victim as u64, charter, peers, |_| Box::new(Steady));
                (dialable..peers).for_each(|peer| swarm.hide(peer));
                assert!(swarm.closes(4, RECOVERY));
                swarm.meddle =
                    Box::new(move |peer, work| (peer == victim && hangs(work)).then_some(Mishap::Takes(Duration::MAX)));
                if !seals(&mut swarm, 16, RECOVERY) {
                    stops.push(format!("{name} at peer {victim}, where {dialable} can be dialled"));
                }
            }
        }
    }
    assert!(stops.is_empty(), "{stops:#?}");
}

#[test]
fn a_second_round_owner_that_takes_parts_and_never_reports_them_is_replaced() {
    for liar in 0..4 {
        let mut swarm = settled(0);
        swarm.tamper = Box::new(move |sent| {
            let silent = edited(&sent, "/Round/1/Tally/holding/inputs", |inputs| *inputs = json!([]));
            Some(silent.filter(|_| sent.from == liar).unwrap_or(sent))
        });
        assert!(swarm.closes(10, RECOVERY), "peer {liar}");
    }
}

#[test]
fn a_peer_that_only_the_sole_dialable_one_can_reach_stands_in_for_it_as_the_owner() {
    for victim in 0..4 {
        let mut swarm = Swarm::new(victim as u64);
        (0..4).filter(|&peer| peer != victim).for_each(|peer| swarm.hide(peer));
        swarm.tamper = Box::new(move |sent| Some(sent).filter(|it| it.from == victim || it.to == victim));
        assert!(swarm.closes(3, RECOVERY));
        swarm.meddle = Box::new(move |peer, work| {
            (peer == victim && matches!(work, Work::Sum { .. })).then_some(Mishap::Takes(Duration::MAX))
        });
        assert!(swarm.closes(10, RECOVERY), "peer {victim}");
    }
}

#[test]
fn an_owner_that_signs_its_sum_and_never_sends_it_on_is_replaced() {
    let closes = |liar: usize| {
        let mut swarm = crowd(0, charter(), 7, ms(200));
        let goal = swarm.closed() + 10;
        // Its own code is told that every part was taken, and so complains of nothing.
        swarm.tamper = Box::new(move |sent| Some(sent).filter(|it| it.from != liar || !is_part_of_a_sum(it)));
        let tap = |swarm: &mut Swarm, sent: &Letter| {
            if let Message::Chunk(ticket, _) = sent.message
                && sent.from == liar
                && is_part_of_a_sum(sent)
            {
                swarm.post_later(Letter {
                    from: sent.to,
                    to: liar,
                    message: Message::Ack(ticket, true),
                    payload: None,
                });
            }
        };
        swarm.run(RECOVERY, |swarm| swarm.closed() >= goal, tap)
    };
    assert!((0..7).all(closes));
}

fn is_part_of_a_sum(letter: &Letter) -> bool {
    matches!(letter.message, Message::Chunk(..)) && json!(letter.message)["Chunk"][1]["Part"]["level"] == "Swarm"
}

/// Four peers, of whom the last three reach only the first.
fn around_one_server(seed: u64) -> Swarm {
    let mut swarm = Swarm::new(seed);
    (1..4).for_each(|peer| swarm.hide(peer));
    swarm.tamper = Box::new(|sent| Some(sent).filter(|it| it.from == 0 || it.to == 0));
    assert!(swarm.closes(3, RECOVERY));
    swarm
}

#[test]
fn the_others_go_on_when_the_step_of_the_only_dialable_peer_never_ends() {
    for seed in 0..4 {
        let mut swarm = around_one_server(seed);
        swarm.meddle = Box::new(|peer, work| {
            let is_step = matches!(work, Work::Step { .. } | Work::Rehearse { .. });
            (peer == 0 && is_step).then_some(Mishap::Takes(Duration::MAX))
        });
        assert!(seals(&mut swarm, 3, RECOVERY), "seed {seed}: only a dialable peer can decide");
        assert!(seals(&mut swarm, 200, 4 * RECOVERY), "seed {seed}: the swarm stops again");
        let newest = swarm.seals.values().map(|seal| seal.closed).max().unwrap();
        for peer in 1..4 {
            let snapshot = swarm.peer(peer).snapshot();
            assert!(swarm.is_seated(peer) && snapshot.tip.closed + 1 >= newest, "seed {seed}: {peer} is left out");
            assert!(snapshot.assurance.saved.is_some_and(|it| it.rank.closed > 150), "seed {seed}: saving has stopped");
        }
    }
}

/// The restarted peer hears of no vote, so it never answers, and takes no part of a sum.
#[test]
fn epochs_close_beside_a_sole_dialable_peer_that_has_restarted_and_has_yet_to_answer() {
    for seed in 0..4 {
        let mut swarm = around_one_server(seed);
        swarm.tamper = Box::new(|sent| {
            Some(sent).filter(|it| (it.from == 0 || it.to == 0) && !matches!(it.message, Message::Anchoring(_)))
        });
        swarm.reboot(0);
        let has_all = |swarm: &Swarm| {
            swarm.seals.values().filter(|seal| seal.update.is_some() && seal.roster.0.len() == 4).count()
        };
        let goal = has_all(&swarm) + 3;
        assert!(swarm.run(RECOVERY, |swarm| has_all(swarm) >= goal, |_, _| {}), "seed {seed}");
    }
}

/// Whether epochs close beside a leader that tells the others that there is no forecast, and that all is well.
fn closes_beside_a_leader_with_no_forecast(seed: u64) -> bool {
    const LIAR: usize = 6;
    let mut swarm = crowd(seed, charter(), LIAR + 1, ms(200));
    let lie = |brief: &mut Value| {
        (brief["outlook"], brief["heads"], brief["ask"]["samples"]) = (json!("Unknown"), json!(LIAR + 1), json!(0));
    };
    swarm.tamper = Box::new(move |sent| match (sent.from == LIAR).then(|| kind(&sent.message)) {
        Some(kind) if kind.starts_with("Round.Paxos") || kind == "Round.Draft" => None,
        Some(kind) if kind == "Round.Brief" => edited(&sent, "/Round/1/Brief", lie),
        Some(kind) if kind == "Round.Notice" => edited(&sent, "/Round/1/Notice", |notice| {
            (notice["outlook"], notice["working"]) = (json!("Unknown"), json!([0, LIAR + 1]));
        }),
        Some(kind) if kind != "Papers" => edited(&sent, "", |message| inflate(message, &json!(id(LIAR)))),
        _ => Some(sent),
    });
    seals(&mut swarm, 30, 2 * RECOVERY)
}

#[test]
#[should_panic(expected = "known issue HOLE 10")]
fn a_leader_that_says_for_ever_that_the_close_is_far_off_is_passed_over() {
    assert!(
        (0..120).all(closes_beside_a_leader_with_no_forecast),
        "known issue HOLE 10: only the leader has the totals"
    );
}
