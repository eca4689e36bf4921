//! The swarmstep protocol as state machines. Events and the time go in and actions come out; there is no socket,
//! clock, thread or tensor byte here, so real peers and the simulator drive the same code.

mod action;
mod address_book;
mod anchor;
mod bitmap;
mod bounded;
mod branch;
mod chain;
mod charter;
mod checkpoints;
mod context;
mod contribution;
mod detour;
mod drops;
mod event;
mod fingerprints;
#[cfg(test)]
mod fixtures;
mod gossip;
mod hold_up;
mod ids;
mod keys;
mod layout;
mod lobby;
mod mark;
mod message;
mod norms;
mod note;
mod payload;
mod peer;
mod plan;
mod progress;
mod pulse;
mod quota;
mod receipt;
mod replica;
mod roster;
mod round;
mod rows;
mod scope;
mod seal;
mod start;
mod stutter;
#[cfg(test)]
mod tests;
mod time;
mod training;
mod transfer;
mod turns;
mod visit;
mod weight;

pub use action::{Action, JobId, PileId, Work};
pub use anchor::{
    Anchor, AnchorBody, AnchorError, AnchorId, AnchorLog, Cast, Certificate, FileId, InvitationId, Nonce, Order,
    PastFloor, Phase, Proof, Resignation, Tier, Trail, Vote, VoteFile, Voter, Voters, Warrant, WarrantError,
};
pub use branch::{Checkpoint, HOLDERS_TO_SAVE, Lineage, Rank};
pub use charter::{Charter, Clauses, Staleness};
pub use contribution::{Computed, Contribution, ContributionError, Loss, Span, Unsound};
pub use drops::{DropReason, Drops};
pub use event::Event;
pub use ids::{BytesPerSecond, Contact, Epoch, PeerId, PeerKey, RoundId, Samples, SealName};
pub use keys::{FakePasses, FakeSigner, Passes, Signature, Signer, Verifier};
pub use message::{DecodeError, MAX_MESSAGE_BYTES, Message, Traffic};
pub use note::{Activity, Failing, Hold, Note, Refusal, Stage, Wait};
pub use payload::{Contents, Manifest, Payload};
pub use peer::{Assurance, Peer, RoundSnapshot, Snapshot};
pub use receipt::{ReceiptError, Voucher};
pub use roster::{Card, Member, Roster, Started};
pub use rows::{Rows, RowsError, Seating};
pub use scope::Scope;
pub use seal::{
    Ancestry, Ballot, Body, Eras, PackedProposal, PackedSeal, Proposal, Seal, SealError, UncheckedProposal,
    UncheckedSeal, Update,
};
pub use start::{Start, StoredState};
pub use time::Time;
pub use transfer::Download;
pub use visit::{
    Arrival, Basis, Delivery, Draft, Handover, NoWarrant, OwnDisk, Quorum, Repeat, Stakes, StateCopy, VisitError,
    Visitor, Wish, warrant_for,
};
pub use weight::{Amount, BadWeight, Weight};
