//! Seals for unit tests. They are skips, so that they need no update.

use swarmstep_protocol::{
    Ballot, Body, Charter, Epoch, FakeSigner, Lineage, Manifest, PeerId, PeerKey, Samples, Seal, Signer, Staleness,
    UncheckedProposal, UncheckedSeal,
};
use swarmstep_tensor::{Codec, Hash, Model};

const KEY: PeerKey = PeerKey([1; 32]);

pub(crate) fn charter() -> Charter {
    Charter {
        name: "skips".into(),
        model: Model::flat(1, 0.1),
        initial_state: Manifest([Hash::default()].into()),
        target: Samples(10),
        rows: None,
        staleness: Staleness::Zero,
        checkpoint_every: 5,
        gradient_limit: 1e6,
        codec: Codec::F32,
        founder: KEY,
        go_on_alone: false,
        clauses: Default::default(),
    }
}

/// The seal of this epoch, after as many updates, with whatever else `change` gives it.
pub(crate) fn seal(epoch: u64, lineage: &Lineage, change: impl FnOnce(&mut Body)) -> Seal {
    let (genesis, id) = (Seal::genesis(&charter()), PeerId { incarnation: 0, key: KEY });
    let info = swarmstep_protocol::PeerInfo {
        contact: id.into(),
        uplink: Default::default(),
        checkpoints: Vec::new(),
        capacity: Default::default(),
        disk_failed: false,
        is_capped: false,
        invitation: None,
        stranger: None,
        wakes: 0,
        started: None,
    };
    let mut body = Body {
        epoch: Epoch(epoch),
        closed: epoch,
        parent: genesis.hash(),
        lineage: lineage.clone(),
        deciders: vec![id],
        bases: vec![genesis.state_root()],
        roster: genesis.roster.succeed([info], Epoch(0)),
        ..Body::clone(&genesis)
    };
    change(&mut body);
    let (proposal, ballot) = (UncheckedProposal::new(body), Ballot(0));
    let votes = [Some(FakeSigner(KEY).sign(&ballot.digest(proposal.hash())))].into();
    UncheckedSeal { proposal, ballot, votes }.check(&charter(), &KEY, &FakeSigner(KEY)).unwrap()
}
