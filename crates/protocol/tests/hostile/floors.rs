//! One member makes up a checkpoint, and tries to have it stored and called saved while a quorum is at work.

use std::time::Duration;

use serde_json::json;
use swarmstep_protocol::{
    AnchorBody, Ballot, Body, Charter, FakeSigner, Manifest, Message, Note, Order, Peer, Seal, Signer,
    UncheckedProposal, UncheckedSeal, Voters,
};
use swarmstep_tensor::Hash;

use crate::anchors::is_prevoted;
use crate::swarm::{Letter, ORGANISER, PEERS, Steady, Swarm, charter, id, uniform};
use crate::{RECOVERY, letter, settled};

/// A member that has no seat and no vote, and never checks in.
const VISITOR: usize = 99;
const POISON: f32 = 666.0;

fn settled_with(checkpoint_every: u64) -> Swarm {
    let mut swarm = Swarm::of(0, Charter { checkpoint_every, ..charter() }, PEERS, |_| Box::new(Steady));
    let is_settled = |peer: &Peer| peer.anchors().voters().list().len() == PEERS && peer.anchors().saved().is_some();
    assert!(swarm.run(RECOVERY, |swarm| swarm.peers().all(is_settled), |_, _| {}));
    swarm
}

/// Seals that say they are where `real` is, on its branch, and whose hashes rank them just above it. Only the visitor
/// has signed them.
fn twins(real: &Seal, closed: u64, state: Manifest) -> impl Iterator<Item = Seal> {
    let twin = move |salt: u64| {
        let (parent, bases, deciders) = (Hash::of_value("made up", &salt), vec![state.root()], vec![id(VISITOR)]);
        let body = Body { parent, closed, deciders, bases, update: None, state: state.clone(), ..Body::clone(real) };
        let (proposal, signer) = (UncheckedProposal::new(body), FakeSigner(id(VISITOR).key));
        let votes = [Some(signer.sign(&Ballot(0).digest(proposal.hash())))].into();
        UncheckedSeal { proposal, ballot: Ballot(0), votes }
            .check(&charter(), &ORGANISER, &signer)
            .expect("it is well-formed")
    };
    (0..).map(twin).filter(|twin| twin.hash() > real.hash())
}

fn offer(swarm: &mut Swarm, to: usize, seal: &Seal) {
    swarm.inject(Letter { from: VISITOR, to, message: Message::CopyCheckpoint(seal.unchecked()), payload: None });
}

/// Offers everybody a twin of `real` with poisoned weights, and sends them those.
fn poison(swarm: &mut Swarm, real: &Seal, closed: u64) {
    let seal = twins(real, closed, Manifest::of(&uniform(POISON))).next().expect("there is no end of them");
    for to in 0..PEERS {
        offer(swarm, to, &seal);
        for (index, chunk) in uniform(POISON).into_iter().enumerate() {
            let label = json!({ "Piece": { "root": seal.state_root(), "index": index, "catching_up": true } });
            swarm.inject(Letter { payload: Some(chunk), ..letter(VISITOR, to, json!({ "Chunk": [0, label] })) });
        }
    }
}

/// Runs until everybody is one epoch past a checkpoint, and gives that epoch's seal.
fn past_a_checkpoint(swarm: &mut Swarm, every: u64) -> Seal {
    let due = (swarm.closed() + 1).next_multiple_of(every) + 1;
    assert!(swarm.run(RECOVERY, |swarm| swarm.closed() >= due, |_, _| {}));
    swarm.peer(0).snapshot().tip
}

#[test]
fn a_visitors_checkpoints_are_never_called_saved_and_never_listed_to_roll_back_to() {
    let mut swarm = settled(0);
    for _ in 0..10 {
        // It has as many updates as the last true checkpoint, and a later epoch.
        let tip = past_a_checkpoint(&mut swarm, charter().checkpoint_every);
        poison(&mut swarm, &tip, tip.closed - 1);
    }
    assert!(swarm.closes(1, RECOVERY));
    let floors = swarm.notes.iter().filter_map(|(_, note)| match note {
        Note::Anchored { anchor, .. } => Some(anchor.body.floor.rank),
        _ => None,
    });
    for floor in floors.filter(|floor| floor.closed > 0) {
        assert!(swarm.history.contains_key(&floor.seal), "the floor of epoch {} is a forgery", floor.epoch);
    }
    let saved = swarm.peer(0).anchors().saved().expect("it was settled");
    assert!(saved.rank.closed + 4 >= swarm.closed(), "the saving has stopped at epoch {}", saved.rank.epoch);
}

#[test]
fn voters_refuse_a_leaders_floor_with_another_seal_or_another_state() {
    let spoiled = |spoil: fn(&mut AnchorBody)| {
        move |body: &AnchorBody, last: &AnchorBody| {
            let mut body = Some(body.clone()).filter(|body| body.floor != last.floor)?;
            spoil(&mut body);
            Some(body)
        }
    };
    assert!(!is_prevoted(settled(0), spoiled(|body| body.floor.rank.seal = Hash::default())));
    assert!(!is_prevoted(settled(0), spoiled(|body| body.floor.state = Manifest::of(&uniform(POISON)).root())));
}

#[test]
fn voters_refuse_a_leaders_floor_that_is_older_than_the_seals_that_they_keep() {
    let mut swarm = settled(0);
    (0..PEERS).for_each(|index| swarm.disk(index).is_full = true);
    assert!(swarm.closes(80, RECOVERY));
    let floor = swarm.peer(0).anchors().newest().floor.rank;
    let real = swarm.history.values().find(|seal| seal.closed == floor.closed + 2).expect("it was sealed").clone();
    let forged = twins(&real, real.closed, Manifest::of(&uniform(POISON))).next().expect("there is no end of them");
    let named = |floor| {
        move |body: &AnchorBody, last: &AnchorBody| {
            let order = Order { era: 1, floor, head: None, reached: last.reached, voters: Voters::new([]) };
            Some(AnchorBody { floor, past: last.overruled(&charter(), order).past, ..body.clone() })
        }
    };
    assert!(!is_prevoted(swarm, named(forged.checkpoint())));
}

#[test]
fn copies_that_a_visitor_offers_are_not_stored() {
    let mut swarm = settled_with(10);
    // The peer has the tip's state in memory, so each copy would cost the visitor one seal and no chunk.
    let tip = past_a_checkpoint(&mut swarm, 10);
    let real = swarm.history[&swarm.peer(0).anchors().newest().floor.rank.seal].clone();
    let mut copies: Vec<Seal> = twins(&real, real.closed, tip.state.clone()).take(50).collect();
    copies.sort_by_key(|seal| seal.rank());
    for seal in &copies {
        offer(&mut swarm, 0, seal);
        swarm.inject(Letter { from: VISITOR, to: 0, message: Message::Addresses(Vec::new()), payload: None });
        swarm.run(Duration::from_millis(5), |_| false, |_, _| {});
    }
    swarm.run(Duration::from_millis(300), |_| false, |_, _| {});
    assert_eq!(copies.iter().filter(|seal| swarm.disk(0).states.contains_key(&seal.hash())).count(), 0);
}

#[test]
fn a_copy_that_a_visitor_offers_does_not_stop_the_anchors() {
    let mut swarm = settled_with(60);
    assert!(swarm.closes(2, RECOVERY));
    let real = swarm.history[&swarm.peer(0).anchors().newest().floor.rank.seal].clone();
    poison(&mut swarm, &real, real.closed);
    let is_unbacked = |swarm: &Swarm| !swarm.peers().any(|peer| peer.snapshot().assurance.has_quorum);
    assert!(!swarm.run(Duration::from_secs(40), is_unbacked, |_, _| {}), "no anchor is fresh");
}
