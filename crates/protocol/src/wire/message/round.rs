//! The messages within one round. Most say how things are, and are repeated, so a lost one is made good by the next.

use serde::{Deserialize, Serialize};
use swarmstep_tensor::Hash;

use crate::types::census::{Census, Standard};
use crate::types::contribution::Contribution;
use crate::types::ids::{Contact, Epoch, PeerKey, Samples, Seat};
use crate::types::keys::Signature;
use crate::types::layout::{Layout, SliceId};
use crate::types::norms::{MedianNorm, NormReport};
use crate::types::payload::Manifest;
use crate::types::plan::Key;
use crate::types::progress::{Curve, Outlook, Pace};
use crate::types::receipt::{Receipt, Set, Voucher};
use crate::types::roster::PeerInfo;
use crate::types::schedule::{Means, Schedule};
use crate::types::seal::{Ballot, PackedProposal, Update};
use crate::types::time::Millis;

/// A message within a round.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum RoundMessage {
    /// A member's entry under its group's key.
    CheckIn(CheckIn),
    /// The group's proposer, to a member.
    Notice(Notice),
    /// An entry under the swarm's key.
    Tally(Tally),
    /// The swarm's proposer, to whoever has an entry with it.
    Brief(Brief),
    /// The key is now with the leader of this view.
    Redirect(Key, View),
    /// The update that is likely to be sealed, so that it can spread while the deciders agree.
    Draft(Manifest),
    /// The draft's evidence, to those who are next in line to propose.
    Bequest(Update),
    /// A decider's word to a proposer that is slow to fetch the draft: this update leads to this state, which is
    /// empty if the step failed.
    Rehearsed(Hash, Manifest),
    /// Between deciders.
    Paxos(Paxos),
    /// Goes ahead of each tally of one who may keep shards.
    Keeping(KeeperReport),
    /// The round's leader, to a keeper in a run that clips: this set's mean gradient has this norm.
    Norm(Hash, f32),
    /// Goes ahead of a group's tally, in a swarm of several groups: its members' norms. Since version 3002.
    Census(Census),
    /// Goes ahead of each brief to a group that has sent one: what all the groups' come to.
    Standard(Option<Standard>),
    /// A sole decider's checker lacks so many chunks before it can take the draft's step. Since version 3003.
    Fetching(u64),
    /// Keepers have begun to step this set, and its chunks may spread ahead of the draft. Since version 3003.
    Preview(Hash),
    /// A member's, to its group's leader, where the codec leaves a choice of formats. Since version 3003.
    Means(Means),
    /// Those of a whole group, to the round's leader. Since version 3003.
    GroupMeans(Vec<Means>),
    /// The plan for the next epoch, ahead of each brief and notice once this one closes. Since version 3003.
    Schedule(Schedule),
    /// Likewise a new plan for this epoch, once many trainers have come or gone. Since version 3003.
    Revised(Schedule),
    /// A group's leader, to an owner of a large sum: most others were done so long ago. Since version 3003.
    Late(Millis),
}

/// See [`RoundMessage::Keeping`].
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct KeeperReport {
    /// How many times their [cost](swarmstep_tensor::Shard::cost) its steps have taken, if it has taken any.
    pub slowness: Option<f32>,
    /// The set that it has last worked on in this round. The rest is about that set.
    pub set: Hash,
    /// In a run that clips, the length of each shard's mean gradient.
    pub lengths: Vec<(u32, f32)>,
    /// The norm by which it clips.
    pub norm: Option<f32>,
    /// Whether it could not step one of its shards.
    pub has_failed: bool,
}

impl KeeperReport {
    pub(crate) fn is_well_formed(&self, shards: usize) -> bool {
        self.lengths.len() <= shards && self.slowness.is_none_or(|slowness| (0.0..=f32::MAX).contains(&slowness))
    }
}

/// Counts the leaders that a key has had. View `v` is with the `v`th in line, round and round.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct View(pub u32);

impl View {
    pub(crate) fn next(self) -> Self {
        Self(self.0.wrapping_add(1))
    }
}

/// What an owner has.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Holding {
    /// The chunks that it believes it owns.
    pub slice: SliceId,
    /// The inputs of which it has all those chunks, in rising order.
    pub inputs: Vec<Hash>,
    /// Its sums of the set that was last named.
    pub voucher: Option<Voucher>,
}

/// See [`RoundMessage::CheckIn`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CheckIn {
    /// Which group's key.
    pub group: u32,
    /// What changes now and then, and is sent at once when it does.
    pub entry: Entry,
    /// Its next contribution, if it can be forecast.
    pub pace: Option<Pace>,
    /// Its first contribution to the next epoch, while this one closes in a swarm whose uploads are long.
    pub next_pace: Option<Pace>,
    /// How long it needs to finish uploading what it has offered.
    pub sending_for: Millis,
    /// Whether the second round's owners have taken all its chunks of the group's sum.
    pub has_fed: bool,
}

/// See [`CheckIn::entry`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Entry {
    /// The member.
    pub info: PeerInfo,
    /// Whether it is taking its seat. Otherwise it is a guest, who only follows.
    pub seated: bool,
    /// Whether it is within one epoch of the newest state, and so fit for the next roster.
    pub ready: bool,
    /// Why it is behind, if another seal now would leave it too far behind.
    pub lag: Option<Lag>,
    /// Whether it may own chunks.
    pub may_own: bool,
    /// Its high-water mark.
    pub mark: Epoch,
    /// Its contributions to this epoch.
    pub offered: Vec<Contribution>,
    /// How large its gradients are.
    pub norms: NormReport,
    /// What it has as an owner.
    pub holding: Option<Holding>,
    /// The group's owners that take none of its parts.
    pub stuck_in_group: Vec<Seat>,
    /// The same for the second round's.
    pub stuck_in_swarm: Vec<Seat>,
    /// The nominees, of its own group and of others, to which it has punched a hole.
    pub links: Vec<Seat>,
}

/// Why a peer lacks the newest state. The higher its number, the stronger its claim that a seal should wait.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Lag {
    /// Its link seems to carry less than an update in an epoch, and no donor says that it is busy.
    Slow = 1,
    /// Its link carries more than that.
    Gaining,
    /// Donors whose uplinks are full refuse its orders, or send it all that they can.
    Starved,
    /// It is a stranger, so whichever it says is not believed. Since version 3003.
    Stranger = 0,
}

/// The stragglers among some peers.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Lagging {
    /// The strongest claim that any has.
    pub lag: Option<Lag>,
    /// Whether any is seated, or is about to be.
    pub is_seated: bool,
}

impl Lagging {
    pub(crate) fn of(parts: impl Iterator<Item = Self>) -> Self {
        let both = |a: Self, b: Self| Self { lag: a.lag.max(b.lag), is_seated: a.is_seated || b.is_seated };
        parts.fold(Self::default(), both)
    }
}

/// What a proposer wants of the owners.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Orders {
    /// Who owns what.
    pub layout: Layout,
    /// The set to sum, once it is named.
    pub set: Option<Set>,
    /// Whether owners keep dropping out.
    pub churn: Churn,
}

/// How often a round's owners drop out, as the round leader sees it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Churn {
    /// Seldom.
    #[default]
    Low,
    /// Often, and links are so thin that every owner is needed.
    High,
    /// Often, and a few strong owners can do the work of all.
    FewOwners,
}

/// See [`RoundMessage::Notice`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Notice {
    /// The sender's view.
    pub view: View,
    /// For the group's sum.
    pub orders: Orders,
    /// See [`Brief::dropout`].
    pub dropout: Option<(PeerKey, Millis)>,
    /// Where owners send their chunks of that sum.
    pub swarm_layout: Option<Layout>,
    /// What the swarm expects.
    pub outlook: Outlook,
    /// See [`Brief::next_outlook`].
    pub next_outlook: Outlook,
    /// How many samples of an epoch fall to the receiver. It is dealt at the close, when all paces are known.
    pub share: Option<Samples>,
    /// How long ago the round was last known to have a majority of its deciders, and how many heads it had.
    pub working: Option<(Millis, u32)>,
    /// See [`Brief::mark`].
    pub mark: Epoch,
    /// See [`Brief::copies`].
    pub copies: Option<(Epoch, u32)>,
    /// Once the epoch is closing, if the trainers report norms.
    pub screening: Option<Screening>,
    /// Peers that are fetching a large state, and whom the receiver must dial if it is to serve them.
    pub newcomers: Vec<Contact>,
}

/// What a group's leader has held the contributions to.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Screening {
    /// Of the trainers' usual norms.
    pub median: MedianNorm,
    /// Some of the peers whose contributions were left out as outliers. The receiver is among them if it is one.
    pub outliers: Vec<PeerKey>,
}

impl Notice {
    /// The most newcomers that a notice names.
    pub const MAX_NEWCOMERS: usize = 3;
    /// The most outliers that a notice, a tally or a brief names.
    pub const MAX_OUTLIERS: usize = 4;
}

/// See [`RoundMessage::Tally`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Tally {
    /// The sender.
    pub info: PeerInfo,
    /// Whether it may own chunks.
    pub may_own: bool,
    /// What it has as an owner in the second round.
    pub holding: Option<Holding>,
    /// The group for which it proposes.
    pub group: Option<GroupTally>,
}

/// A group's totals.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GroupTally {
    /// What changes now and then, and is sent at once when it does.
    pub counts: Counts,
    /// Contributions under way, and the first ones still to come.
    pub first: Curve,
    /// What top-ups could add.
    pub extra: Curve,
    /// See [`CheckIn::next_pace`].
    pub next: Curve,
    /// Of its members' usual norms.
    pub median_norm: Option<MedianNorm>,
    /// Whether its owners have said for a while that the second round has taken all of the receipt's sum.
    pub is_delivered: bool,
    /// The members that are fit for the next roster, each with whether it is seated. Not in every tally.
    pub roll: Option<Vec<(PeerInfo, bool)>>,
    /// The [links](Entry::links) of each line of the roll, or nothing if none has any.
    pub links: Vec<Vec<Seat>>,
    /// The group's receipt, until it is acknowledged.
    pub receipt: Option<Receipt>,
}

/// See [`GroupTally::counts`].
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Counts {
    /// Samples that have been offered, less those of outliers.
    pub offered: Samples,
    /// Those that every owner has, or will have within the round's head start.
    pub complete: Samples,
    /// Those in the named set.
    pub named: Samples,
    /// The stamp of that set's receipt, once it has one.
    pub receipt: Option<Hash>,
    /// The members whom another seal now would leave too far behind.
    pub lagging: Lagging,
    /// The seated members who have checked in and are on no roll. Whether they lag is known.
    pub unfit: Vec<Seat>,
    /// Some of the members that have offered an outlier.
    pub outliers: Vec<PeerKey>,
    /// The highest mark among the members.
    pub mark: Epoch,
    /// The second round's owners that take nothing from this group.
    pub stuck: Vec<Seat>,
}

/// See [`RoundMessage::Brief`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Brief {
    /// The sender's view.
    pub view: View,
    /// For the second round's sum.
    pub orders: Orders,
    /// For each input of the set, whose part to take of each of the receiver's chunks, as the input's receipt says.
    pub senders: Vec<Vec<Seat>>,
    /// For the receiver's group.
    pub ask: Ask,
    /// What the swarm expects.
    pub outlook: Outlook,
    /// The same for the next epoch, so that its long uploads can begin with the seal.
    pub next_outlook: Outlook,
    /// Of all the groups' members.
    pub median_norm: Option<MedianNorm>,
    /// See [`Counts::outliers`].
    pub outliers: Vec<PeerKey>,
    /// How far ahead curves should reach.
    pub horizon: Millis,
    /// Who last dropped out of those who could own in the second round, and how long ago, if that is recent.
    pub dropout: Option<(PeerKey, Millis)>,
    /// How long ago the target was first offered, and in how long it was then expected to be with the owners.
    pub offered: Option<(Millis, Millis)>,
    /// How many peers are present, if a majority of the deciders is.
    pub heads: Option<u32>,
    /// The highest mark in the swarm, to which it will skip if that is ahead.
    pub mark: Epoch,
    /// The saved checkpoint's epoch, and how many of those present say that they hold it.
    pub copies: Option<(Epoch, u32)>,
}

/// What the swarm's proposer wants of one group.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Ask {
    /// Name a set with this many samples.
    pub samples: Samples,
    /// Leave these contributions out: another group has them. An owner's key among them means that its sums do not arrive.
    pub exclude: Vec<Hash>,
    /// The receipt that has arrived.
    pub receipt: Option<Hash>,
}

/// The messages of single-decree Paxos.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Paxos {
    /// Phase one.
    Prepare(Ballot),
    /// Its answer, with what the sender last voted for.
    Promise(Ballot, Option<(Ballot, PackedProposal)>),
    /// Phase two.
    Accept(Ballot, PackedProposal),
    /// Its answer.
    Vote(Ballot, Signature),
    /// The sender has promised this higher ballot.
    Reject(Ballot),
}
