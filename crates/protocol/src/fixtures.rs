//! What the tests and models of this crate build on: peers, a tiny run, and valid seals to spoil.

use std::net::SocketAddr;
use std::ops::Range;
use std::sync::{Arc, LazyLock};

use stateright::{Checker, Model as Checkable};
use swarmstep_tensor::{Chunk, Codec, Hash, Model};

use crate::runtime::context::Context;
use crate::types::plan::Plan;
use crate::types::receipt::Set;
use crate::*;

pub const CHUNKS: u32 = 2;
pub const TARGET: u64 = 4;

pub static CHARTER: LazyLock<Arc<Charter>> = LazyLock::new(|| {
    Arc::new(Charter {
        name: "tiny".into(),
        model: Model::flat(CHUNKS.into(), 1.0).with_chunk_len(1),
        initial_state: Manifest::of(&chunks(0.0)),
        target: Samples(TARGET),
        rows: None,
        staleness: Staleness::Zero,
        checkpoint_every: 10,
        gradient_limit: 1000.0,
        codec: Codec::F32,
        founder: peer(0).key,
        go_on_alone: false,
        clauses: crate::Clauses { version: crate::VERSION, ..Default::default() },
    })
});

pub const ORGANISER: PeerKey = PeerKey([0xff; 32]);

pub const VERIFIER: &FakeSigner = &FakeSigner(PeerKey([0; 32]));

/// Ids rise with `index`, and keys are scattered.
pub fn peer(index: u32) -> PeerId {
    PeerId { incarnation: index.into(), key: PeerKey(Hash::of(&index.to_le_bytes()).0) }
}

pub fn info(index: u32, dialable: bool, uplink: u32) -> PeerInfo {
    let address = dialable.then(|| SocketAddr::from(([127, 0, 0, 1], index as u16)));
    PeerInfo {
        contact: Contact { id: peer(index), address },
        uplink: BytesPerSecond(uplink),
        checkpoints: Vec::new(),
        capacity: Default::default(),
        disk_failed: false,
        is_capped: false,
        invitation: FakePasses.invitation(&peer(index).key, &[]),
        stranger: None,
        wakes: 0,
        started: None,
    }
}

/// So many equal peers, all of whom can be dialled.
pub fn roster(size: u32) -> Roster {
    Roster::default().succeed((0..size).map(|index| info(index, true, 1000)), Epoch(0))
}

/// A state, a gradient or an update. Its chunks differ from each other, and add up as `value` does.
pub fn chunks(value: f32) -> Vec<Payload> {
    (1..=CHUNKS).map(|factor| Payload::new(Chunk::from_values(vec![value * factor as f32]))).collect()
}

pub fn context(id: PeerId) -> Context {
    let start = Start {
        charter: CHARTER.clone(),
        organiser: ORGANISER,
        id,
        passes: Arc::new(FakePasses),
        signer: Arc::new(FakeSigner(id.key)),
        seed: 0,
        trains: false,
        is_capped: false,
        one_state: false,
        addresses: Vec::new(),
        initial_state: None,
        mark: Epoch(0),
        stored: Vec::new(),
        updates: Vec::new(),
        unreadable: None,
        votes: None,
        handovers: Vec::new(),
        is_claimed: true,
        history_bytes: 0,
    };
    Context::new(&start, Time::default())
}

pub fn contribution(samples: Range<u64>, epoch: Epoch, state: Hash) -> Contribution {
    Contribution {
        contributor: peer(0).key,
        epoch,
        spans: vec![Span { samples, state }],
        loss: None,
        weight: None,
        format: None,
    }
}

/// An update of these contributions, with one voucher for each chunk.
pub fn update(groups: Vec<Vec<Contribution>>) -> Update {
    let set = Set::of_swarm(groups.iter().map(Vec::as_slice)).id();
    let voucher = |(index, sum): (u32, Payload)| {
        Voucher::sign(peer(index).key, set, [(index, sum.hash())].into(), &FakeSigner(peer(index).key))
    };
    Update { groups, vouchers: (0..).zip(chunks(1.0)).map(voucher).collect() }
}

/// What a round of three peers seals on `parent`, if it ends in an update. Term 0 is the inherited round.
pub fn closing(parent: &Seal, term: u32, state: &[Payload]) -> Body {
    let (epoch, base) = (parent.epoch.next(), parent.state_root());
    let halves = [0..TARGET / 2, TARGET / 2..TARGET].map(|samples| vec![contribution(samples, epoch, base)]);
    let (update, state) = (Some(update(halves.into())), Manifest::of(state));
    Body { closed: parent.closed + 1, update, state, ..skipping(parent, term, epoch) }
}

/// The same, if it ends in a skip.
pub fn skipping(parent: &Seal, term: u32, epoch: Epoch) -> Body {
    let plan = Plan::new(parent.hash(), term, roster(3));
    Body {
        epoch,
        closed: parent.closed,
        parent: parent.hash(),
        round: plan.id,
        lineage: if term == 0 { parent.lineage.clone() } else { parent.lineage.fork(plan.id, parent.rank()) },
        ancestry: parent.next_ancestry(),
        deciders: plan.decider_ids(),
        bases: parent.next_bases(Staleness::Zero),
        update: None,
        state: parent.state.clone(),
        roster: plan.roster,
        floor: Rank::default(),
        eras: Eras::default(),
    }
}

/// A body with the votes of all its deciders.
pub fn voted(body: Body) -> UncheckedSeal {
    let (deciders, proposal, ballot) = (body.deciders.clone(), UncheckedProposal::new(body), Ballot(0));
    let votes =
        deciders.iter().map(|decider| Some(FakeSigner(decider.key).sign(&ballot.digest(proposal.hash())))).collect();
    UncheckedSeal { proposal, ballot, votes }
}

pub fn sealed(body: Body) -> Seal {
    voted(body).check(&CHARTER, &ORGANISER, VERIFIER).expect("the body keeps every rule")
}

/// Twenty more epochs, each on a new branch. Each view change is anchored before the next, so the first are forgotten.
pub fn views_after(from: &Seal) -> Vec<Seal> {
    let next = |tip: &Seal| {
        let body = closing(tip, 9, &chunks(1.0));
        Some(sealed(Body { lineage: body.lineage.clone().trimmed_to(tip.rank()), ..body }))
    };
    std::iter::successors(next(from), next).take(20).collect()
}

/// Visits every state of a model, and fails with the path to any that breaks a property.
pub fn explore<M>(model: M)
where
    M: Checkable + Send + Sync + 'static,
    M::State: std::hash::Hash + std::fmt::Debug + Clone + PartialEq + Send + Sync,
    M::Action: std::fmt::Debug + Clone + PartialEq,
{
    let checker = model.checker().threads(2).finish_when(stateright::HasDiscoveries::AnyFailures).spawn_bfs().join();
    println!("{} states, to a depth of {}", checker.unique_state_count(), checker.max_depth());
    for property in checker.model().properties() {
        match (property.expectation, checker.discovery(property.name)) {
            (stateright::Expectation::Sometimes, _) | (_, None) => {}
            (_, Some(path)) => panic!("not so that {}: {:?}", property.name, path.into_actions()),
        }
    }
    checker.assert_properties();
}

/// The eras of a seal whose proposer's last order was a rollback in this one.
pub fn after_rollback(era: u64) -> Eras {
    Eras { order: era, rollback: era, ..Eras::default() }
}
