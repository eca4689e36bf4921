//! A member asks a peer for more than any honest one would. What the peer keeps for it has a bound.

use std::cell::RefCell;
use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;
use std::time::Duration;

use serde_json::json;
use swarmstep_protocol::{Contribution, Message, Seal, Span, Work};

use crate::swarm::{Letter, Swarm};
use crate::{RECOVERY, STRANGER, cost_of, edited, letter, others, settled, strike};

#[test]
fn orders_that_each_claim_to_be_worth_more_than_the_last_do_not_pile_up() {
    let mut swarm = settled(0);
    strike(&mut swarm, |swarm, sent| {
        let Message::Chunk(..) = sent.message else { return None };
        let root = json!(sent.message)["Chunk"][1]["Piece"].get("root")?.clone();
        let index = json!(sent.message)["Chunk"][1]["Piece"]["index"].clone();
        let order = |worth: u32| {
            let request = json!({
                "root": root, "chunks": vec![&index; 128], "urgency": "Deciding", "worth": worth,
                "catching_up": false, "insists": false,
            });
            cost_of(swarm, &letter(STRANGER, sent.from, json!({ "Request": request }))).0
        };
        let kept: i64 = (0..500).map(order).sum();
        assert!((1..400_000).contains(&kept), "{kept} bytes were kept");
        Some(())
    });
    assert!(swarm.closes(2, RECOVERY));
}

/// The checkpoints that a peer has on its disk.
fn stored(swarm: &mut Swarm, index: usize) -> Vec<Seal> {
    let stored = swarm.disk(index).states.iter().filter(|(_, (stored, _))| stored.checkpoint);
    let hashes = Vec::from_iter(stored.map(|(hash, _)| *hash));
    hashes.iter().map(|hash| swarm.history[hash].clone()).collect()
}

/// A swarm that has gone on for a while with no quorum.
fn unbacked(epochs: u64) -> Swarm {
    let mut swarm = settled(0);
    swarm.tamper = Box::new(|letter| Some(letter).filter(|it| !matches!(it.message, Message::Anchoring(_))));
    assert!(swarm.closes(epochs, RECOVERY));
    swarm
}

#[test]
fn a_holder_that_asks_for_every_checkpoint_has_only_a_few_read_into_memory() {
    let mut swarm = unbacked(20);
    let (seals, loaded) = (stored(&mut swarm, 0), Rc::new(RefCell::new(BTreeSet::new())));
    assert!(seals.len() > 8);
    let seen = loaded.clone();
    swarm.meddle = Box::new(move |peer, work| {
        if let (0, Work::Load(seal)) = (peer, work) {
            seen.borrow_mut().insert(seal.hash());
        }
        None
    });
    for seal in &seals {
        let message = Message::AskCheckpoint { checkpoint: seal.checkpoint(), has_seal: true };
        swarm.inject(Letter { from: 1, to: 0, message, payload: None });
    }
    swarm.run(Duration::from_millis(500), |_| false, |_, _| {});
    assert!((1..=4).contains(&loaded.borrow().len()), "{} states are in memory", loaded.borrow().len());
}

#[test]
fn a_visitor_that_offers_every_true_checkpoint_does_not_fill_a_disk() {
    let mut swarm = unbacked(24);
    let before = stored(&mut swarm, 0).len();
    for _ in 0..40 {
        assert!(swarm.closes(1, RECOVERY));
        let message = Message::CopyCheckpoint(swarm.peer(0).snapshot().tip.unchecked());
        swarm.inject(Letter { from: STRANGER, to: 0, message, payload: None });
    }
    assert_eq!(stored(&mut swarm, 0).len(), before);
}

#[test]
fn a_holder_that_offers_every_true_checkpoint_does_not_fill_a_disk() {
    let mut swarm = unbacked(24);
    for _ in 0..60 {
        assert!(swarm.closes(1, RECOVERY));
        let message = Message::CopyCheckpoint(swarm.peer(0).snapshot().tip.unchecked());
        swarm.inject(Letter { from: 1, to: 0, message, payload: None });
    }
    assert!(stored(&mut swarm, 0).len() <= 26);
}

/// A check-in whose offer is replaced by as many contributions, with as many spans, as one peer may have.
fn swollen(sent: &Letter) -> Option<Letter> {
    let offered = json!(sent.message)["Round"][1]["CheckIn"]["entry"]["offered"].clone();
    let offered: Vec<Contribution> = serde_json::from_value(offered).ok()?;
    let real = offered.first()?;
    let spans = |nth: u64| {
        let ids = (0..1 << 15).map(|at| (sent.from as u64) << 24 | nth << 20 | at << 1);
        ids.map(|id| Span { samples: id..id + 1, state: real.spans[0].state }).collect()
    };
    let most = Vec::from_iter((0..6).map(|nth| Contribution { spans: spans(nth), ..real.clone() }));
    // As JSON it would take half a gigabyte.
    let [old, new] = [&offered, &most].map(|list| postcard::to_stdvec(list).expect("it is plain data"));
    let mut bytes = sent.message.encode();
    let at = bytes.windows(old.len()).position(|window| window == old).expect("the message has its offer");
    bytes.splice(at..at + old.len(), new);
    Some(Letter { message: Message::decode(&bytes).expect("it is a message"), ..sent.clone() })
}

#[test]
fn what_a_leader_keeps_for_seated_machines_is_within_one_invitations_allowance() {
    let (mut swarm, mut kept) = (Swarm::of_one_invitation(0), BTreeMap::new());
    assert!(swarm.closes(3, RECOVERY));
    strike(&mut swarm, |swarm, sent| {
        let Message::Round(round, _) = sent.message else { return None };
        let senders: &mut BTreeMap<usize, i64> = kept.entry((round, sent.to)).or_default();
        if let Entry::Vacant(place) = senders.entry(sent.from) {
            place.insert(cost_of(swarm, &swollen(sent)?).0);
        }
        (senders.len() == 3).then_some(())
    });
    let most = kept.values().map(|senders| senders.values().sum::<i64>()).max().expect("three have checked in");
    assert!(most < 64 << 20, "a leader keeps {most} bytes for three machines");
}

#[test]
#[should_panic(expected = "known issue HOLE 2")]
fn an_owner_keeps_no_more_false_sums_for_three_machines_of_one_invitation_than_for_two() {
    let (mut swarm, mut kept) = (Swarm::of_one_invitation(0), Vec::new());
    assert!(swarm.closes(3, RECOVERY));
    strike(&mut swarm, |swarm, sent| {
        (json!(sent.message)["Chunk"][1]["Part"]["level"] == "Swarm").then_some(())?;
        let senders = others(sent.to).map(|from| {
            let false_sum = |nth| edited(sent, "/Chunk/1/Part/samples", |it| *it = json!(1000 * from + 1000 + nth));
            (0..30).filter_map(false_sum).map(|it| cost_of(swarm, &Letter { from, ..it }).0).sum::<i64>()
        });
        kept = senders.collect();
        Some(())
    });
    assert!(2 * kept[2] < kept[0], "known issue HOLE 2: for each machine it keeps {kept:?} bytes beside the parts");
}
