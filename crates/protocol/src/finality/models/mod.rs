//! Exhaustive checks of the rules on anchors, in small runs. Each also has weakened rules, which must fail.
//!
//! The tests marked `ignore` have larger bounds, and take minutes.

mod backed;
mod ballots;
mod cuts;
mod handovers;
mod keeping;
mod lasting;
mod overruling;
mod reading;
mod receipts;
mod succession;
mod warrants;

use std::fmt::Debug;
use std::hash::{Hash, Hasher};
use std::sync::Arc;

use stateright::{Checker, HasDiscoveries, Model};

use crate::fixtures::{VERIFIER, peer};
use crate::types::anchor::{Anchor, AnchorBody, AnchorLog, Cast, Certificate, Phase, Proof, Voter};
use crate::types::ids::{FileId, InvitationId};
use crate::types::keys::FakeSigner;
use crate::types::seal::Ballot;

/// A voter with an invitation of its own, and its first vote file.
fn voter(index: usize) -> Voter {
    Voter { peer: peer(index as u32).key, file: FileId(1), invitation: InvitationId(index as u64) }
}

/// Adds an anchor to a log, with the precommit of every voter, and with their receipts or without.
fn decide(log: &mut AnchorLog, body: AnchorBody, holds: bool) {
    let sign = |key| Cast::sign(&FakeSigner(key), Phase::Precommit, Ballot(1), body.hash(), false, holds).vote;
    let votes = log.voters().list().iter().map(|voter| Some(sign(voter.peer))).collect();
    let anchor = Anchor { body: Arc::new(body), proof: Proof::Votes(Certificate { ballot: Ballot(1), votes }) };
    assert_eq!(log.accept(anchor, VERIFIER), Ok(true));
}

/// Hashes peers that differ only in their states, so that a model visits one of each set of mirror images.
fn hash_in_any_order<T: Hash + Ord>(peers: impl Iterator<Item = T>, hasher: &mut impl Hasher) {
    let mut peers: Vec<T> = peers.collect();
    peers.sort_unstable();
    peers.hash(hasher);
}

/// Fails unless some state of a model breaks `property`, and prints the path to it.
fn refute<M>(model: M, property: &'static str)
where
    M: Model + Send + Sync + 'static,
    M::State: Hash + Debug + Clone + PartialEq + Send + Sync,
    M::Action: Debug + Clone + PartialEq,
{
    let found = HasDiscoveries::AnyOf([property].into());
    let checker = model.checker().threads(2).finish_when(found).spawn_bfs().join();
    println!("not so that {property}: {:?}", checker.assert_any_discovery(property).into_actions());
}
