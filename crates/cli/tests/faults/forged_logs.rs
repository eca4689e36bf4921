//! Logs of seals that no run has written.

use swarmstep_protocol::{Ballot, Body, UncheckedProposal, UncheckedSeal};
use swarmstep_tensor::Hash;

/// A log as a forger would write it, with sound lengths and checksums.
pub fn forge(seals: &[UncheckedSeal]) -> Vec<u8> {
    let record = |seal: &UncheckedSeal| {
        let bytes = postcard::to_stdvec(seal).unwrap();
        let len = (size_of::<Hash>() + bytes.len()) as u32;
        [&len.to_le_bytes()[..], &(!len).to_le_bytes(), &Hash::of(&bytes).0, &bytes].concat()
    };
    seals.iter().flat_map(record).collect()
}

pub fn sign_alone(mut body: Body) -> UncheckedSeal {
    let forger = libp2p::identity::ed25519::Keypair::generate();
    body.deciders.truncate(1);
    body.deciders[0].key.0 = forger.public().to_bytes();
    let (proposal, mut vote) = (UncheckedProposal::new(body), swarmstep_protocol::Signature::default());
    vote.0.as_flattened_mut().copy_from_slice(&forger.sign(&Ballot(0).digest(proposal.hash()).0));
    UncheckedSeal { proposal, ballot: Ballot(0), votes: [Some(vote)].into() }
}
