//! The messages by which anchors are made and passed on.

use std::net::SocketAddr;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use swarmstep_tensor::Hash;

use crate::types::anchor::{
    Anchor, AnchorBody, AnchorId, Cast, Confirmation, Consent, Floor, Guard, Lock, MAX_ANCHORS_SENT, MAX_EARLIER_SENT,
    MAX_VOTERS, Nonce, Recollection, Resignation, Voter, Warrant,
};
use crate::types::bounded;
use crate::types::branch::{Checkpoint, Rank};
use crate::types::charter::{Amendments, JobText};
use crate::types::seal::Ballot;
use crate::types::time::Millis;

/// Every voter may have changed, and every place be filled anew.
const MAX_CONSENTS: usize = 128;
/// A leader hears no more.
const MAX_WILLING: usize = 5 * MAX_VOTERS;

/// See [`Message::Anchoring`](super::Message::Anchoring).
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum AnchorMessage {
    /// Asks for the anchors after this one.
    Ask(AnchorId),
    /// Anchors that the receiver may lack.
    News(News),
    /// A voter or a nominee, to its leader.
    Report(Box<Report>),
    /// The leader, to one who reports to it.
    Call(Call),
    /// It goes before each report and each call while anybody has resigned, and from the leader to those who could succeed them.
    Resigned(Resigned),
    /// A peer to a voter, or a voter's answer.
    Testimony(Testimony),
    /// Asks for this handover and some before it, which the sender has passed over by a shortcut.
    AskEarlier(AnchorId),
    /// The answer, oldest first. It is empty if the sender lacks them too.
    Earlier(#[serde(deserialize_with = "bounded::list::<MAX_EARLIER_SENT, _, _, _>")] Vec<Anchor>),
    /// A guest that has just started, to those who may lead: it would like the next anchor to name this.
    Nonce(Nonce),
    /// A voter's, passed up and down the keys of a round that lacks a quorum.
    Confirmation(Confirmation),
    /// A warrant that the receiver may lack.
    Warrant(Warrant),
    /// Amendments that the receiver may lack.
    Amendments(Amendments),
    /// Part of a read of the floor, with the number of the question. From version 3001.
    Read(u64, Read),
    /// Releases of versions 3001 and 3002 send it. It is ignored.
    InDoubt,
    /// Asks for the text that an amendment names by this digest. One who lacks it does not answer. From version 3003.
    AskJob(Hash),
    /// Such a text. As an answer, it shows that the sender has it on its disk.
    Job(JobText),
}

/// See [`AnchorMessage::Read`].
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum Read {
    /// Asks the receiver, in this role, for the floor.
    Ask(Hop),
    /// No later one had been anchored when the question was sent.
    Answer(Floor),
    /// The voters' leader asks one of them what it remembers.
    Poll,
    /// The voter's answer.
    Polled(Recollection),
    /// That of a pinned steward whose disk is known not to be an old one. No other is needed. From version 3003.
    PolledPinned(Recollection),
}

/// The roles through which a question about the floor goes, in order.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Hop {
    /// The peer whose user asks.
    Reader,
    /// The leader of its group.
    GroupLeader,
    /// A peer that knows who leads the voters.
    Voter,
    /// That leader.
    Leader,
}

/// See [`AnchorMessage::Resigned`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Resigned {
    /// All that the sender knows of, its own among them.
    #[serde(deserialize_with = "bounded::list::<MAX_VOTERS, _, _, _>")]
    pub resignations: Vec<Resignation>,
    /// From the leader: the receiver has resigned, and need not stay to vote.
    pub may_leave: bool,
}

/// See [`AnchorMessage::News`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct News {
    /// Oldest first.
    #[serde(deserialize_with = "bounded::list::<MAX_ANCHORS_SENT, _, _, _>")]
    pub anchors: Vec<Anchor>,
    /// The receiver's newest anchor, as the sender takes it to be. These are all that follow, unless they are very many.
    pub after: AnchorId,
    /// How long ago the last of them was made, if that was lately.
    pub age: Option<Millis>,
}

/// See [`AnchorMessage::Report`]. It is repeated, so a lost one is made good by the next.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Report {
    /// The sender's newest anchor. The rest is about the one after it.
    pub after: AnchorId,
    /// Whether it is a voter that has caught up, and will vote.
    pub able: bool,
    /// Whether it has lost the vote file that the list of voters names.
    pub forgot: bool,
    /// The digests of the warrants that it has on its disk, the newest last.
    #[serde(deserialize_with = "bounded::list::<{ Report::MAX_WARRANTS }, _, _, _>")]
    pub warrants: Vec<Hash>,
    /// The checkpoints that it has on its disk, synced and verified.
    #[serde(deserialize_with = "bounded::list::<{ Report::MAX_HOLDS }, _, _, _>")]
    pub holds: Vec<Checkpoint>,
    /// The newest seal of its branch that its disk could bring back after a blackout.
    pub synced: Option<Rank>,
    /// If the list of voters does not have it as it is.
    pub consent: Option<Consent>,
    /// It prevotes only above this.
    pub ballot: Ballot,
    /// Whether it has cast a vote that is still on its way to the disk.
    pub is_writing: bool,
    /// Its lock, unless the leader is known to have one as late.
    pub lock: Option<Lock>,
    /// Its last prevote.
    pub prevote: Option<Cast>,
    /// Its precommit.
    pub precommit: Option<Cast>,
}

impl Report {
    /// The floor and a few newer ones. Holders that are an epoch apart differ in their newest, and must still have one in
    /// common. So must one whose disk is slow, which stores only some.
    pub const MAX_HOLDS: usize = 8;
    /// A list of voters seldom has more than one.
    pub const MAX_WARRANTS: usize = 256;
}

/// See [`AnchorMessage::Call`]. With neither a proposal nor a lock it is a heartbeat.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Call {
    /// The leader's newest anchor.
    pub newest: AnchorId,
    /// What to prevote.
    pub proposal: Option<AnchorProposal>,
    /// What to precommit.
    pub lock: Option<Lock>,
    /// Whether this ballot has had to wait for a voter's disk. Another leader would have to begin again.
    pub is_slow: bool,
    /// To the steward only: the voters and would-be voters who report to the leader, with the consents of those who
    /// are not listed as they are.
    #[serde(deserialize_with = "bounded::list::<MAX_WILLING, _, _, _>")]
    pub willing: Vec<(Voter, Option<Consent>)>,
}

/// See [`Call::proposal`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct AnchorProposal {
    /// In which ballot.
    pub ballot: Ballot,
    /// The next anchor.
    pub body: Arc<AnchorBody>,
    /// Of those whom it makes voters.
    #[serde(deserialize_with = "bounded::list::<MAX_CONSENTS, _, _, _>")]
    pub consents: Vec<Consent>,
}

/// See [`AnchorMessage::Testimony`]. Only a voter's counts.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Testimony {
    /// Where the sender can be dialled.
    pub address: Option<SocketAddr>,
    /// Its newest anchor.
    pub newest: AnchorId,
    /// The seal whose state it holds, if it has checked that, and either could vote or must stand in for those who can.
    pub held: Option<Rank>,
    /// The guard that it has seen the reason for.
    pub guard: Guard,
    /// Whether it would like to know the same of the receiver.
    pub answer: bool,
}
