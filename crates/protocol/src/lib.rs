//! The swarmstep protocol as state machines. Events and the time go in and actions come out; there is no socket,
//! clock, thread or tensor byte here, so real peers and the simulator drive the same code.
//!
//! Start at [`Peer`]. The folders are layers, which import only downward. docs/architecture.md lists them.

mod allreduce;
mod client;
mod commit;
mod finality;
#[cfg(test)]
mod fixtures;
mod format;
mod membership;
mod peer;
mod replica;
mod round;
mod runtime;
mod storage;
#[cfg(test)]
mod tests;
mod training;
mod transfer;
mod types;
mod wire;

/// What messages are made of, for a program that reads or writes them without being a [`Peer`].
pub mod messages {
    pub use crate::types::bitmap::Bitmap;
    pub use crate::types::ids::Seat;
    pub use crate::types::layout::{Layout, SliceId};
    pub use crate::types::plan::{Key, Plan};
    pub use crate::types::progress::Outlook;
    pub use crate::types::receipt::Set;
    pub use crate::wire::message::*;
}

pub use crate::client::{
    Arrival, Basis, Delivery, Draft, Footing, Handover, NoWarrant, OwnDisk, Quorum, Repeat, RunEnd, Stakes, StateCopy,
    Unanchored, VisitError, Visitor, Wish, warrant_for,
};
pub use crate::finality::READ_PATIENCE;
pub use crate::format::vote_file::VoteFile;
pub use crate::peer::{Finish, Peer, RoundSnapshot, Snapshot};
pub use crate::storage::MAX_DAILY_WRITES;
pub use crate::training::drops::{DropReason, Drops};
pub use crate::training::rows::{Rows, RowsError, Seating};
pub use crate::transfer::Download;
pub use crate::types::address_scope::Scope;
pub use crate::types::anchor::{
    Anchor, AnchorBody, AnchorError, AnchorId, AnchorLog, Cast, Certificate, Floor, Nonce, Order, PastFloor, Phase,
    Proof, Resignation, Stewardship, Tier, Trail, Vote, Voter, Voters, Warrant, WarrantError,
};
pub use crate::types::branch::{Checkpoint, HOLDERS_TO_SAVE, Lineage, Rank};
pub use crate::types::charter::uploads::Encoding;
pub use crate::types::charter::{
    AddedData, Amended, Amendment, AmendmentError, Amendments, Change, Charter, Clauses, Halt, JobText, MAX_AMENDMENTS,
    MAX_DATA_SETS, Mixture, Settings, Shape, Staleness, Weights,
};
pub use crate::types::contribution::{Computed, Contribution, ContributionError, Loss, Span, Unsound};
pub use crate::types::ids::{
    BytesPerSecond, Contact, Epoch, FileId, InvitationId, PeerId, PeerKey, RoundId, Samples, SealName,
};
pub use crate::types::keys::{FakePasses, FakeSigner, Passes, Signature, Signer, Verifier};
pub use crate::types::norm_memory::NormMemory;
pub use crate::types::payload::{Contents, Manifest, Payload};
pub use crate::types::receipt::{ReceiptError, Voucher};
pub use crate::types::rendezvous;
pub use crate::types::roster::{Member, PeerInfo, Roster, Started, Stranger};
pub use crate::types::seal::{
    Ancestry, Ballot, Body, Course, Eras, Leases, Offers, Onset, PackedProposal, PackedSeal, Proposal, Reference,
    ReferenceText, Seal, SealError, UncheckedProposal, UncheckedSeal, Update,
};
pub use crate::types::time::Time;
pub use crate::types::unproved::{KnownFloor, Unproved};
pub use crate::types::weight::{Amount, BadWeight, Weight};
pub use crate::wire::action::{AccumulatorId, Action, JobId, ShardParts, Work};
pub use crate::wire::assurance::Assurance;
pub use crate::wire::event::{Event, Space, TrainersOffer};
pub use crate::wire::message::{DecodeError, Lane, MAX_MESSAGE_BYTES, Message, Traffic};
pub use crate::wire::note::{Activity, Milestone, Note, Refusal, Stage, Wait};
pub use crate::wire::reason::{Demotion, Failing, Hold, RestartReason, SendClass};
pub use crate::wire::start::{Start, StoredState};
pub use crate::wire::version::{OLDEST_VERSION, VERSION};
