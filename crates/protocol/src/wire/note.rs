//! What a peer tells its user. The lab's record is made of these.

use swarmstep_tensor::Hash;

use crate::types::anchor::{Anchor, Voters};
use crate::types::contribution::Contribution;
use crate::types::ids::{Epoch, FileId, PeerId, PeerKey};
use crate::types::schedule::Schedule;
use crate::types::seal::Seal;
use crate::wire::reason::{Demotion, Failing, Hold, RestartReason, SendClass};

/// Something that a peer may be in the middle of. Several can be true at once.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Activity {
    /// It has checked in under a key and has no answer yet.
    Matching,
    /// Some, but not all, of its bytes for the round have moved.
    Averaging,
    /// It is in the middle of uploading a contribution.
    Contributing,
    /// It owns chunks and holds parts of them.
    Reducing,
    /// It has named a set to be summed, or proposed a seal, and awaits the outcome.
    Proposing,
    /// It is a decider with a proposal in hand.
    Voting,
    /// It is taking an optimizer step.
    Applying,
    /// It is sending its state to a peer that is behind.
    Serving,
    /// It is downloading a state, or replaying updates.
    CatchingUp,
    /// It is writing a checkpoint.
    Checkpointing,
    /// It has a say in closing this epoch.
    Deciding,
}

impl Activity {
    pub(crate) const ALL: [Self; 11] = [
        Self::Matching,
        Self::Averaging,
        Self::Contributing,
        Self::Reducing,
        Self::Proposing,
        Self::Voting,
        Self::Applying,
        Self::Serving,
        Self::CatchingUp,
        Self::Checkpointing,
        Self::Deciding,
    ];
}

/// The stages of an epoch's close, before its seal.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, serde::Serialize, serde::Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Stage {
    /// The groups' owners hold enough samples, or will within the sums' head start.
    Uploaded,
    /// The second round's owners hold the groups' sums.
    Gathered,
    /// The update exists.
    Drafted,
    /// The proposer has fetched it, and has asked the deciders for their votes.
    Proposed,
}

/// What one peer has done towards an epoch's close.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, serde::Serialize, serde::Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Milestone {
    /// As an owner in its group, it has been told which contributions to sum.
    Asked,
    /// It has summed all its chunks of them.
    Summed,
    /// The second level has taken those sums.
    Fed,
    /// As a keeper, it has its shards of every group's sum.
    Gathered,
    /// It has stepped them, and signed.
    Stepped,
    /// It has heard of the draft.
    Drafted,
    /// It has all of the draft, ahead of the seal.
    Fetched,
    /// As a decider, it knows the state that the draft leads to.
    Rehearsed,
}

impl Milestone {
    pub(crate) const ALL: [Self; 8] = [
        Self::Asked,
        Self::Summed,
        Self::Fed,
        Self::Gathered,
        Self::Stepped,
        Self::Drafted,
        Self::Fetched,
        Self::Rehearsed,
    ];
}

/// What a peer waits for, before it tells its user any epoch or trains.
#[derive(Clone, Copy, Debug, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Wait {
    /// Nobody in reach has the anchored checkpoint, or any state that descends from it.
    State {
        /// That checkpoint's.
        epoch: Epoch,
    },
    /// It has just started, and too few of those in reach are voters.
    Quorum {
        /// The voters in reach who have their vote files.
        present: u32,
        /// How many it takes.
        needed: u32,
        /// How many there are.
        voters: u32,
    },
    /// The best state in reach is over 100 updates short of the backed epoch, or lacks it while the disks of all dialable
    /// peers hang. This lasts until a peer brings a better state, or the organiser forces a recovery.
    Backed {
        /// The newest of them.
        epoch: Epoch,
    },
    /// The run had got further than the best state in reach. This lasts 20 s from when enough voters have met.
    NewerState {
        /// How far.
        epoch: Epoch,
    },
    /// Voters in reach have just started, and one who is away may know more than their disks. This lasts until 40 s after
    /// their start, or for five minutes if two snapshots among them could hide a save.
    Voters {
        /// How many are away.
        away: u32,
    },
    /// It has just started, and has long been fetching a state or the updates that lead to it.
    Download {
        /// That state's.
        epoch: Epoch,
    },
    /// It has just started, and is a guest of a running round, or has yet to apply the seal that seats it. Only an anchor
    /// that names its nonce, or a round that lists it, proves anything.
    Seat,
    /// It has just started, and its running round lists a quorum, which has yet to anchor it.
    Votes,
    /// A file on its disk cannot be read, and leads further than any state in reach.
    Disk {
        /// How far.
        epoch: Epoch,
    },
    /// Its branch has gone as far as one may without a quorum, or cannot skip as far as its mark without one.
    Unanchored {
        /// That of the last anchor's head.
        since: Epoch,
    },
    /// Nobody will skip to its mark, which is a stranger's, or too far beyond the run's epochs to be a true one.
    Mark {
        /// The mark.
        epoch: Epoch,
    },
    /// It is a stranger in an open run, and no trusted peer in reach has a round for it.
    Trusted,
}

/// One piece of news.
#[derive(Clone, Debug)]
pub enum Note {
    /// A contribution is handed over for averaging.
    Offered(Contribution),
    /// This peer leaves a round in which it has sent parts of one of its contributions.
    Uploaded {
        /// The contribution's id.
        id: Hash,
        /// Its tag.
        epoch: Epoch,
        /// The size of those parts, some of which may have been sent twice.
        bytes: u64,
        /// The size of all its parts.
        whole_bytes: u64,
    },
    /// This peer, as the round's leader, has planned the next epoch.
    Planned {
        /// That epoch.
        epoch: Epoch,
        /// The plan.
        schedule: Schedule,
    },
    /// This peer has gathered the votes that make a seal, and nobody else knows yet.
    Sealed(Seal),
    /// The peer has stepped, in time with the swarm.
    Applied {
        /// The seal's epoch.
        epoch: Epoch,
        /// The seal's hash.
        seal: Hash,
        /// The root of the chunks that it applied.
        update: Hash,
        /// The root of the chunks that it has now.
        state: Hash,
        /// See [`Assurance::has_quorum`](crate::Assurance::has_quorum).
        backed: bool,
    },
    /// The peer has loaded, replayed and verified a state at or above its mark, or taken a skip seal.
    CaughtUp {
        /// The seal's epoch.
        epoch: Epoch,
        /// The seal's hash.
        seal: Hash,
        /// The root of the chunks that it has now.
        state: Hash,
        /// See [`Assurance::has_quorum`](crate::Assurance::has_quorum).
        backed: bool,
    },
    /// This peer, as a key's leader, has taken an owner's chunks from it.
    Replaced {
        /// Whether in the second round, and not in a group.
        second_round: bool,
        /// Whose.
        owner: PeerKey,
        /// Why.
        failing: Failing,
    },
    /// This peer steps a shard from zero, since it has no optimizer state for it.
    Reset {
        /// The hash of the seal that the step follows.
        parent: Hash,
        /// The shard's first chunk.
        chunk: u32,
    },
    /// The peer has left a branch for a better one.
    Discarded {
        /// At least this many closed epochs were given up.
        epochs: u64,
    },
    /// A quorum now backs this peer's branch, or no longer does.
    Backed(bool),
    /// The peer waits for something else now, or for nothing.
    Waiting(Option<Wait>),
    /// This peer has gathered the votes that make an anchor, and nobody else knows yet.
    Anchored {
        /// The anchor.
        anchor: Anchor,
        /// Who signed it.
        signers: Vec<PeerKey>,
        /// Who votes on the next.
        voters: Voters,
    },
    /// This peer has a vote file on its disk. Said once in each life.
    VoteFile(FileId),
    /// A peer has anchors that conflict with this one's. Only the organiser can join the two logs again.
    Conflict(PeerId),
    /// These voters have confirmed that its first answer has all that was saved, though no quorum is in reach.
    Confirmed {
        /// They meet every quorum.
        signers: Vec<PeerKey>,
    },
    /// This peer has caught up to a running round that lacks a quorum. It tells nothing yet, but sums for the others.
    CaughtUpInPrivate {
        /// The seal whose state it has.
        seal: Hash,
    },
    /// This peer could now get back to a seal's state from its own disk.
    Journaled {
        /// The seal's epoch.
        epoch: Epoch,
        /// The seal's hash.
        seal: Hash,
    },
    /// A checkpoint is on this peer's disk, synced and verified.
    Stored {
        /// Its epoch.
        epoch: Epoch,
        /// Its root.
        state: Hash,
    },
    /// The peer is deleting a checkpoint of its own.
    Dropped {
        /// Its epoch.
        epoch: Epoch,
        /// Its root.
        state: Hash,
    },
    /// A checkpoint on the peer's disk may have been saved, and the run has gone on without it. The peer will not delete it.
    SetAside {
        /// Its epoch.
        epoch: Epoch,
        /// Its root.
        state: Hash,
    },
    /// The anchor that this peer has just made has the receipts of three holders or more for a new checkpoint.
    Saved {
        /// Its epoch.
        epoch: Epoch,
        /// Its root.
        state: Hash,
        /// Who holds it.
        holders: Vec<PeerKey>,
    },
    /// This peer's disk knows that a checkpoint is saved, and so its user is told.
    ToldSaved {
        /// Its epoch.
        epoch: Epoch,
        /// Its root.
        state: Hash,
    },
    /// This is now the newest seal that its user is told is [backed](crate::Assurance::backed).
    ToldBacked {
        /// Its epoch.
        epoch: Epoch,
        /// Its hash.
        seal: Hash,
    },
    /// This peer proposed for a group in an epoch that is now sealed.
    Grouped {
        /// The epoch.
        epoch: Epoch,
        /// The group's key.
        key: Hash,
        /// How many rostered peers had checked in.
        size: u32,
    },
    /// An epoch is sealed in which this peer was rostered and in sync.
    Matched {
        /// The epoch.
        epoch: Epoch,
        /// Whether it found a group in time.
        found: bool,
    },
    /// This peer has built a new roster from whoever checked in.
    Mustered {
        /// The epoch that they will try to close.
        epoch: Epoch,
        /// How many they are.
        size: u32,
    },
    /// This peer has given up the round for which it proposes, and musters another.
    Restarted {
        /// The epoch being closed.
        epoch: Epoch,
        /// Why.
        reason: RestartReason,
    },
    /// This peer has turned from a leader to the next in line, by its own judgement.
    Demoted {
        /// Whether from the swarm's leader, and not from a group's.
        second_round: bool,
        /// Why.
        reason: Demotion,
    },
    /// This peer has sent a chunk of this class. Said once in each life.
    FirstSent(SendClass),
    /// The round for which this peer proposes has come to a stage, or fallen back to it.
    Reached {
        /// The epoch being closed.
        epoch: Epoch,
        /// The stage.
        stage: Stage,
    },
    /// This peer has passed a milestone. Said only where owners step a large model.
    Passed {
        /// The epoch being closed.
        epoch: Epoch,
        /// Which.
        milestone: Milestone,
    },
    /// The round for which this peer proposes has its update, and waits for stragglers.
    Held {
        /// The epoch being closed.
        epoch: Epoch,
        /// Why.
        reason: Hold,
    },
    /// An activity has begun, or ended.
    Doing(Activity, bool),
    /// Some input was refused. These notes are rate-limited, so a flood does not become one.
    Refused {
        /// Who sent it; `None` for this peer's own trainer or disk.
        from: Option<PeerId>,
        /// Why.
        reason: Refusal,
    },
}

/// Why some input was refused.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Refusal {
    /// A gradient is not finite, or above the charter's limit.
    #[error("a gradient is NaN, infinite or enormous")]
    UnsoundGradient,
    /// A downloaded chunk is not the one that its seal names.
    #[error("a chunk does not match its hash")]
    WrongChunk,
    /// A stored state is not the one that its seal names.
    #[error("a state on the disk is damaged")]
    DamagedState,
    /// A step did not lead to the state that its seal names.
    #[error("a step gave another state than the seal names")]
    WrongStep,
    /// A sole decider took one step twice, and the results differ.
    #[error("this machine got two different results from one step, so its memory or processor may be faulty")]
    UnrepeatableStep,
    /// A message breaks a bound, or makes no sense.
    #[error("a message is malformed")]
    Malformed,
    /// A stranger has offered more than its ration, or rows that are not its own.
    #[error("a stranger has offered samples that were not dealt to it")]
    NotDealt,
    /// A stranger has kept a round waiting, and is not counted on for a while.
    #[error("a stranger's samples did not come when it had said that they would")]
    Defaulted,
    /// A contribution or a receipt is invalid.
    #[error(transparent)]
    Receipt(#[from] crate::types::receipt::ReceiptError),
    /// An anchor is invalid.
    #[error(transparent)]
    Anchor(#[from] crate::types::anchor::AnchorError),
    /// Amendments are forged or impossible.
    #[error(transparent)]
    Amendments(#[from] crate::types::charter::AmendmentError),
    /// Amendments were signed without knowledge of others, which the run goes by.
    #[error(
        "two copies of the organiser's folder have signed different amendments: `swarmstep amend` shows which count"
    )]
    RivalAmendments,
    /// A warrant is invalid.
    #[error(transparent)]
    Warrant(#[from] crate::types::anchor::WarrantError),
    /// A seal or a proposal is invalid.
    #[error(transparent)]
    Seal(#[from] crate::types::seal::SealError),
}
