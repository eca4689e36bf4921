//! The charter, the seal and the anchor as releases b89677d and e00b87c encoded them. A field's place is its tag.

use std::collections::BTreeMap;

use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use swarmstep_protocol::{
    AnchorId, Ballot, Checkpoint, Contact, Epoch, PastFloor, PeerId, PeerKey, Rank, RoundId, Signature, Update,
    Verifier,
};
use swarmstep_tensor::{Codec, Fixed, Hash, Model, ParameterGroup, Schedule, StepsBefore, Tensor};

use crate::Ed25519Verifier;

/// What the two releases encode differently.
trait Release {
    type StepsBefore: Stored + Copy;
    type CharterEnd: Stored;
    /// A card's checkpoints, and all that follows them.
    type CardEnd: Stored;
    type BodyEnd: Stored;

    fn steps_before(stored: Self::StepsBefore) -> StepsBefore;
    /// The seal's floor, and the era of its last rollback.
    fn floor(end: &Self::BodyEnd) -> (Rank, u64);
}

trait Stored: Serialize + DeserializeOwned {}
impl<T: Serialize + DeserializeOwned> Stored for T {}

struct B89677d;

impl Release for B89677d {
    type StepsBefore = StepsBefore;
    /// The founder, and `go_on_alone`.
    type CharterEnd = (PeerKey, bool);
    /// Then whether its disk has failed, its invitation, its wakes, and its mark and vote file at its start.
    type CardEnd = (Vec<Checkpoint>, bool, Option<u64>, u32, Option<(Epoch, Option<u64>)>);
    type BodyEnd = (Rank, u64);

    fn steps_before(stored: StepsBefore) -> StepsBefore {
        stored
    }

    fn floor(end: &(Rank, u64)) -> (Rank, u64) {
        *end
    }
}

/// It had no anchors, no rollbacks and no journal.
struct E00b87c;

/// Its steps, epoch, branch, seal and state.
type E00b87cCheckpoint = (u64, Epoch, RoundId, Hash, Hash);

impl Release for E00b87c {
    type StepsBefore = ();
    type CharterEnd = ();
    type CardEnd = Vec<E00b87cCheckpoint>;
    /// The saved checkpoint.
    type BodyEnd = Option<E00b87cCheckpoint>;

    fn steps_before((): ()) -> StepsBefore {
        StepsBefore::default()
    }

    fn floor(_: &Self::BodyEnd) -> (Rank, u64) {
        Default::default()
    }
}

#[derive(Serialize, Deserialize)]
#[serde(bound = "")]
struct StoredCharter<R: Release> {
    name: String,
    tensors: Vec<Tensor>,
    fixed: Vec<Fixed>,
    aliases: BTreeMap<String, String>,
    groups: Vec<ParameterGroup>,
    schedule: Schedule,
    steps_before: R::StepsBefore,
    chunk_len: usize,
    initial_state: Vec<Hash>,
    target: u64,
    rows: Option<u64>,
    staleness: u8,
    checkpoint_every: u64,
    gradient_limit: f32,
    codec: Codec,
    end: R::CharterEnd,
}

#[derive(Serialize, Deserialize)]
#[serde(bound = "")]
struct Body<R: Release> {
    epoch: Epoch,
    closed: u64,
    parent: Hash,
    round: RoundId,
    lineage: Vec<Branch>,
    deciders: Vec<PeerId>,
    bases: Vec<Hash>,
    update: Option<Update>,
    state: Vec<Hash>,
    roster: Vec<Member<R>>,
    end: R::BodyEnd,
}

#[derive(Serialize, Deserialize)]
#[serde(bound = "")]
struct Member<R: Release> {
    contact: Contact,
    uplink: u32,
    card_end: R::CardEnd,
    group: u32,
    since: Epoch,
}

#[derive(Clone, Serialize, Deserialize)]
struct Branch {
    round: RoundId,
    from_closed: u64,
    from_epoch: Epoch,
}

/// A charter with a good signature.
pub(super) struct Charter {
    pub id: Hash,
    pub name: String,
    pub model: Model,
    pub first_state: Hash,
    pub codec: Codec,
    /// Decodes a seal of its release, and checks that a majority of its deciders have signed it.
    pub check_seal: fn(&[u8]) -> Option<Seal>,
}

impl Charter {
    pub fn decode(bytes: &[u8]) -> Option<Self> {
        Self::decode_as::<B89677d>(bytes).or_else(|| Self::decode_as::<E00b87c>(bytes))
    }

    fn decode_as<R: Release>(bytes: &[u8]) -> Option<Self> {
        let (organiser, signature, stored): (PeerKey, Signature, StoredCharter<R>) =
            postcard::from_bytes(bytes).ok()?;
        let id = Hash::of_value("charter", &stored);
        let StoredCharter { name, tensors, fixed, aliases, groups, schedule, initial_state, codec, .. } = stored;
        let model = Model::new(tensors, groups, schedule).with_fixed(fixed).with_aliases(aliases);
        let model = model.with_steps_before(R::steps_before(stored.steps_before)).with_chunk_len(stored.chunk_len);
        let digest = Hash::of_value("signed charter", &(id, organiser));
        let is_sound = Ed25519Verifier.verify(&organiser, &digest, &signature) && model.validate().is_ok();
        let first_state = Hash::root(&initial_state);
        is_sound.then_some(Self { id, name, model, first_state, codec, check_seal: Seal::check::<R> })
    }
}

/// A seal with a majority's signatures.
#[derive(Clone)]
pub(super) struct Seal {
    pub rank: Rank,
    /// The root of its state.
    pub state: Hash,
    /// The root of the state that its update is applied to. A skip seal has none.
    pub base: Option<Hash>,
    floor: Rank,
    lineage: Vec<Branch>,
}

impl Seal {
    fn check<R: Release>(bytes: &[u8]) -> Option<Self> {
        let (body, ballot, votes): (Body<R>, Ballot, Vec<Option<Signature>>) = postcard::from_bytes(bytes).ok()?;
        let seal = Hash::of_value("seal", &body);
        let signed = |(decider, vote): &(&PeerId, Option<Signature>)| {
            vote.as_ref().is_some_and(|vote| Ed25519Verifier.verify(&decider.key, &ballot.digest(seal), vote))
        };
        let has_majority = 2 * body.deciders.iter().zip(votes).filter(signed).count() > body.deciders.len();
        let ((floor, rollback), branch) = (R::floor(&body.end), body.lineage.last()?.round);
        let rank = Rank { rollback, closed: body.closed, epoch: body.epoch, branch, seal };
        let (state, base) = (Hash::root(&body.state), body.update.and(body.bases.first().copied()));
        has_majority.then_some(Self { rank, state, base, floor, lineage: body.lineage })
    }

    fn descends_from(&self, other: Rank) -> bool {
        let at = self.lineage.iter().position(|branch| branch.round == other.branch);
        let branch_end = at.map(|at| self.lineage.get(at + 1).map_or(self.rank.epoch, |next| next.from_epoch));
        other.epoch == Epoch(0) || other == self.floor || branch_end.is_some_and(|end| other.epoch <= end)
    }
}

/// The first fields of an anchor of b89677d.
#[derive(Deserialize)]
pub(super) struct Anchor {
    pub id: AnchorId,
    _handover: Hash,
    head: Rank,
    _round: RoundId,
    floor: Checkpoint,
    past: Vec<PastFloor>,
    rollback: u64,
}

/// How a seal stands to an anchor, from worst to best.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Standing {
    /// It was undone, or is on a branch that the run has left, or is too old to tell.
    RuledOut,
    PastFloor,
    HasFloor,
    HasHead,
}

impl Anchor {
    pub fn standing(&self, seal: &Seal) -> Standing {
        let floor = self.floor.rank;
        if seal.rank.seal == floor.seal || seal.rank.rollback == self.rollback && seal.descends_from(floor) {
            if seal.descends_from(self.head) { Standing::HasHead } else { Standing::HasFloor }
        } else if self.past.iter().any(|past| past.seal == seal.rank.seal) {
            Standing::PastFloor
        } else {
            Standing::RuledOut
        }
    }
}
