//! The typed lines of record.jsonl. docs/lab-formats.md has the main ones, with their fields.

use std::fmt;
use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use swarmstep_protocol::{Demotion, Failing, Hold, Milestone, RestartReason, SendClass, Stage};

use super::{Digest, Listing};
use crate::scenario::{Activity, Attack, Deed};

/// The name of a peer or of a contribution. It is shared, since a record repeats each many times.
pub type Name = Arc<str>;

/// A class's peers are `NAME-0`, `NAME-1` and so on.
pub fn class_of(peer: &str) -> &str {
    peer.rsplit_once('-').map_or(peer, |(class, _)| class)
}

/// How often the lab writes a `footprint` line for each real peer.
pub const FOOTPRINT_EVERY: Duration = Duration::from_secs(5);

/// One line of the record.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Line {
    /// Seconds since the launch while a run goes on, and on the scenario's clock once it is merged.
    pub t: f64,
    /// What happened.
    #[serde(flatten)]
    pub entry: Entry,
    /// To whom. In a merged record a `sealed` line has none.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub peer: Option<Name>,
}

/// What a line says: its `event`, and that event's fields.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(tag = "event", rename_all = "snake_case")]
#[allow(missing_docs, reason = "the fields are those of the file format, and are documented with it")]
pub enum Entry {
    /// The lab starts or wakes the peer.
    Online,
    /// The lab ends or freezes the peer.
    Offline { how: Exit },
    /// The lab puts the peer on one island of a partition.
    Cut { partition: u32, island: u32, one_way: bool },
    /// The lab takes the peer out of that partition.
    Healed { partition: u32 },
    /// The lab starts (`on`) or ends any other event on the peer. After `slow` it computes `samples_per_s`.
    Disturbed {
        #[serde(rename = "do")]
        deed: Deed,
        on: bool,
        #[serde(default, skip_serializing_if = "Option::is_none")]
        samples_per_s: Option<f64>,
    },
    /// How the peer is connected, before its first `online` and whenever that changes. The invitation leads to it if
    /// it is a `bootstrap` peer.
    Link {
        up_mbit: Option<f64>,
        down_mbit: Option<f64>,
        #[serde(default)]
        latency_ms: f64,
        reachable: bool,
        bootstrap: bool,
    },
    /// It is a stranger in an open run. This comes before its first `online`.
    Stranger,
    /// The lab has turned it hostile. The promises are not checked on it from here on.
    Hostile { how: Attack },
    /// The lab has put the peer's disk back as it was this long ago.
    Restored { age_s: f64 },
    /// It did so by copying the files back, which the peer must notice.
    Copied,
    /// The fuzzer has swapped the states on the peer's disk for older ones, and left its other files.
    StatesSwapped,
    /// The peer's disk fills up, so that it can write nothing, or has room again.
    DiskFull { on: bool },
    /// A contribution is handed over for averaging.
    Offered(Box<Offered>),
    /// The peer leaves a round in which it has sent so much of one of its contributions.
    Uploaded { id: Name, epoch: u64, bytes: u64, whole_bytes: u64 },
    /// The peer, as the round's leader, has planned an epoch.
    Planned { epoch: u64, window_s: f64, epoch_s: f64, tail_s: f64, turn_s: Option<f64> },
    /// A seal exists.
    Sealed(Box<Sealed>),
    /// The peer has stepped, in time with the swarm.
    Applied {
        epoch: u64,
        seal: Digest,
        update: Digest,
        state: Digest,
        #[serde(default = "unless_denied")]
        backed: bool,
    },
    /// The peer has loaded, replayed and verified a state at or above its mark.
    CaughtUp {
        epoch: u64,
        seal: Digest,
        state: Digest,
        #[serde(default = "unless_denied")]
        backed: bool,
    },
    /// Between two epochs, a quorum comes to be on the peer's branch, or no longer is.
    Backed { on: bool },
    /// The peer tells its user that this seal is backed, and so are those before it.
    ToldBacked { epoch: u64, seal: Digest },
    /// The peer tells its user what it waits for, or that it no longer waits. A new process waits for nothing.
    Waiting {
        #[serde(rename = "for")]
        wait: Option<Wait>,
    },
    /// The peer, as leader, has the votes for an anchor. With no peer, the organiser has signed one.
    Anchored(Box<Anchored>),
    /// The organiser has signed a warrant. It has no peer.
    Warranted(Box<Warranted>),
    /// The peer may give its first answer without an anchor, on the word of these voters.
    Confirmed { signers: Vec<Name> },
    /// The peer has the state of a running round that lacks a quorum. It may sum, and tells nothing.
    CaughtUpInPrivate { seal: Digest },
    /// The peer has met a log of anchors that conflicts with its own.
    Conflict,
    /// The peer has a vote file with this id on its disk.
    VoteFile { id: u64 },
    /// The peer could now get back to this seal's state from its disk.
    Journaled { epoch: u64, seal: Digest },
    /// The peer has a checkpoint on disk, synced and verified.
    Stored { epoch: u64, state: Digest },
    /// The peer, as leader, has made the anchor that saves a checkpoint.
    Saved { epoch: u64, state: Digest, holders: Vec<Name> },
    /// The peer tells its user that a checkpoint is saved.
    ToldSaved { epoch: u64, state: Digest },
    /// The peer deletes a checkpoint that it had stored.
    Dropped { epoch: u64, state: Digest },
    /// The peer keeps a checkpoint that may have been saved, and that the run has left behind.
    SetAside { epoch: u64, state: Digest },
    /// After a power cut, and before the peer runs again, the lab has read a stored checkpoint back from its disk.
    Verified { epoch: u64, state: Digest, intact: bool },
    /// The peer, as its group's proposer, has fixed who is in the group.
    Grouped { epoch: u64, group: Digest, size: u32 },
    /// A rostered peer that is in sync has found its group, or has not in time.
    Matched { epoch: u64, found: bool },
    /// The round for which the peer proposes has come to a stage of its close.
    Reached { epoch: u64, stage: Stage },
    /// That round has its update, and waits for stragglers.
    Held { epoch: u64, reason: Hold },
    /// The peer, as a key's host, has given an owner's chunks to others in mid-round.
    Replaced { second_round: bool, owner: Option<Name>, failing: Failing },
    /// The peer has done a part of a large model's close.
    Passed { epoch: u64, milestone: Milestone },
    /// The peer gives up the round for which it proposes, and musters another.
    Restarted { epoch: u64, reason: RestartReason },
    /// The peer turns from a leader to the next in line, by its own judgement.
    Demoted { second_round: bool, reason: Demotion },
    /// The peer sends a chunk of this class for the first time in this life.
    FirstSent { class: SendClass },
    /// In the epoch after this seal, the peer steps the shard that begins with this chunk from zero.
    Reset { parent: Digest, chunk: u32 },
    /// The peer begins or ends an activity.
    Doing { activity: Activity, on: bool },
    /// The peer gains or loses a say in closing the current epoch.
    Decider { on: bool },
    /// The peer has refused some input.
    Refused { reason: String },
    /// The peer has left a branch, and so many of its epochs with it.
    Discarded { epochs: u64 },
    /// The peer has taken part in building a new roster from whoever checked in.
    Mustered { epoch: u64, size: u32 },
    /// The small network's held-out loss after an epoch.
    Loss { epoch: u64, value: f64 },
    /// The lab has looked at what the peer's process and its folder hold.
    Footprint { rss_bytes: u64, disk_bytes: u64, open_files: u64 },
    /// What a real peer has used since its last such line.
    Usage(Usage),
    /// An event that this version does not know.
    #[serde(other)]
    Unknown,
}

/// The fields of a `usage` line.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Usage {
    /// The processor time of all threads but the network's.
    pub arithmetic_ms: u64,
    /// That of the threads for the protocol, the sockets and the emulated link.
    pub network_ms: u64,
    /// How long those waited for a core.
    pub queued_ms: u64,
    /// What has left its emulated uplink.
    pub sent_kb: u64,
    /// The messages and chunks that have arrived.
    pub received_kb: u64,
    /// Whether a thread is reading, writing or syncing a file just now.
    pub on_disk: bool,
}

/// An answer that is not marked as unconfirmed claims to be backed.
fn unless_denied() -> bool {
    true
}

/// What a peer waits for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Wait {
    /// Any state that descends from the floor.
    State,
    /// Enough voters to back its first answer.
    Quorum,
    /// A state that is at most 100 updates short of the backed epoch.
    Backed,
    /// A newer state than the best that it can get.
    NewerState,
    /// The voters who are away, for a minute.
    Voters,
    /// A state that is on its way.
    Download,
    /// A roster that lists it.
    Seat,
    /// An anchor of a running round that lists it and a quorum.
    Votes,
    /// A file of its own that it cannot read.
    Disk,
    /// A quorum, since its branch has gone as far as one may without.
    Unanchored,
    /// The run to reach its mark, which is a stranger's or too far ahead to be skipped to.
    Mark,
    /// Any trusted peer, since it is a stranger in an open run.
    Trusted,
}

impl Wait {
    /// Whether it could excuse a peer. One that says only that it is fetching is held to the promises as if it said nothing.
    pub fn may_excuse(&self) -> bool {
        *self != Self::Download
    }
}

impl fmt::Display for Wait {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.serialize(f)
    }
}

/// The fields of an `anchored` line.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Anchored {
    /// It rises with each of the organiser's orders.
    pub era: u64,
    /// Its place in that era.
    pub number: u64,
    /// The anchor's hash.
    pub anchor: Digest,
    /// The seal that a quorum follows.
    pub head: Digest,
    /// The seal that every later history must descend from.
    pub floor: Digest,
    /// The era of the last rollback, or 0.
    pub rollback: u64,
    /// Who votes on the next anchor, each with the id of its vote file.
    pub voters: Vec<(Name, u64)>,
    /// The steward's part among those.
    #[serde(default)]
    pub stewardship: Stewardship,
    /// Who voted for it. Nobody does for the organiser's.
    pub signers: Vec<Name>,
}

/// See [`Anchored::stewardship`].
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Stewardship {
    /// It may sign warrants, if it is one of seven voters or fewer.
    #[default]
    Warrants,
    /// It is a voter like any other.
    Ordinary,
    /// Every quorum must include this voter.
    Pinned(Name),
}

/// The fields of a `warranted` line.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Warranted {
    /// The era of the handover that it is for.
    pub era: u64,
    /// The voters that the handover names, each with the id of its vote file.
    pub voters: Vec<(Name, u64)>,
    /// Those of them who count as a quorum if all of them sign.
    pub signers: Vec<Name>,
}

/// How a peer went offline.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Exit {
    /// SIGTERM. It may still write lines while it shuts down.
    Quit,
    /// SIGKILL.
    Kill,
    /// SIGKILL, and its machine's memory was lost.
    Reboot,
    /// SIGKILL, and its disk was emptied but for its identity and invitation.
    Wipe,
    /// SIGKILL, and its folder was emptied. It has a new key from now on, and the same name and invitation.
    Empty,
    /// SIGKILL, and its stored state was damaged.
    Corrupt,
    /// SIGKILL, and its files were torn.
    Tear,
    /// SIGKILL, and its disk was put back as it had been earlier.
    Restore,
    /// It was frozen.
    Sleep,
    /// Its whole host was killed, and its disk lost what was not synced.
    PowerCut,
    /// Its host's log breaks off. It may have gone on, unrecorded.
    Lost,
    /// It ended though the lab had not told it to.
    Crash,
    /// The run is over.
    End,
}

impl Exit {
    /// Whether the checkpoints that the peer had stored are lost, until it says again that it has them.
    pub fn harms_disk(self) -> bool {
        self.replaces_disk() || matches!(self, Self::Corrupt | Self::Tear)
    }

    /// Whether its disk has forgotten all that it knew.
    pub fn clears_disk(self) -> bool {
        matches!(self, Self::Wipe | Self::Empty)
    }

    /// Whether its next start is on an empty disk or an old one.
    pub fn replaces_disk(self) -> bool {
        self.clears_disk() || self == Self::Restore
    }
}

/// Samples `first..past_last`, and the state that their gradients were computed on.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Span(pub u64, pub u64, pub Digest);

/// The fields of an `offered` line.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Offered {
    /// What seals call the contribution.
    pub id: Name,
    /// Its tag.
    pub epoch: u64,
    /// Its samples, as `[first, past_last]`.
    pub samples: Vec<[u64; 2]>,
    /// The distinct states that it was computed on.
    pub on_states: Vec<Digest>,
    /// Which samples were computed on which state.
    #[serde(default)]
    pub spans: Vec<Span>,
    /// The format that it names, if the run's codec leaves a choice.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub format: Option<swarmstep_tensor::Format>,
}

impl Offered {
    /// Fills `samples` and `on_states` from the spans.
    pub fn new(id: Name, epoch: u64, spans: Vec<Span>) -> Self {
        let mut on_states = Vec::new();
        for Span(_, _, state) in &spans {
            if !on_states.contains(state) {
                on_states.push(*state);
            }
        }
        Self { id, epoch, samples: spans.iter().map(|span| [span.0, span.1]).collect(), on_states, spans, format: None }
    }

    /// How many samples it holds.
    pub fn sample_count(&self) -> u64 {
        self.samples.iter().map(|[first, past_last]| past_last.saturating_sub(*first)).sum()
    }
}

fn is_none_counted(count: &usize) -> bool {
    *count == 0
}

/// The fields of a `sealed` line. Use [`Sealed::start`], [`Sealed::step`] or [`Sealed::skip`] to make one.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Sealed {
    /// The number that peers who take this seal are at.
    pub epoch: u64,
    /// The seal's hash.
    pub seal: Digest,
    /// The seal before it. Null at epoch 0.
    pub parent: Option<Digest>,
    /// How many epochs are closed on its history, itself included. Skips do not count.
    #[serde(default)]
    pub closed: u64,
    /// The era of the last rollback that its makers had heard of, if any.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub rollback: Option<u64>,
    /// How many amendments it carries.
    #[serde(default, skip_serializing_if = "is_none_counted")]
    pub amendments: usize,
    /// The contributions counted.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub contributions: Option<Vec<Name>>,
    /// The same contributions by group, in the order in which they were summed.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub groups: Vec<Vec<Name>>,
    /// What the seal itself says of them.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub listing: Option<Listing>,
    /// Who made which of the update's chunks.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub owners: Vec<(Name, Vec<u32>)>,
    /// The update's hash.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub update: Option<Digest>,
    /// The state that the update leads to.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub state_after: Option<Digest>,
    /// At epoch 0 and in a skip, the state that the run goes on from.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub state: Option<Digest>,
    /// At epoch 0, the run's target. Later, its own if an amendment has set that.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub target_samples: Option<u64>,
    /// At epoch 0, the run's bound on staleness.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub staleness: Option<u8>,
    /// At epoch 0, after how many updates a checkpoint is due. Later, likewise.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub checkpoint_every: Option<u64>,
    /// At epoch 0, the size of one gradient in `f32`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub payload_bytes: Option<u64>,
    /// At epoch 0, the size of one update as it travels.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub update_bytes: Option<u64>,
    /// At epoch 0, the size of a state.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub state_bytes: Option<u64>,
    /// At epoch 0, whether the first peer is the run's steward.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub has_steward: bool,
    /// At epoch 0, whether the run's peers can find each other through a DHT.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub has_rendezvous: bool,
}

impl Sealed {
    /// The line that stands for the run's start.
    pub fn start(seal: Digest, state: Digest, target_samples: u64, staleness: u8) -> Self {
        let (target_samples, staleness) = (Some(target_samples), Some(staleness));
        Self { seal, state: Some(state), target_samples, staleness, ..Self::default() }
    }

    /// A seal that closes an epoch with an update.
    pub fn step(
        epoch: u64,
        seal: Digest,
        parent: Digest,
        closed: u64,
        groups: Vec<Vec<Name>>,
        update: Digest,
        state_after: Digest,
    ) -> Self {
        let (contributions, update, state_after) = (Some(groups.concat()), Some(update), Some(state_after));
        Self {
            epoch,
            seal,
            parent: Some(parent),
            closed,
            contributions,
            groups,
            update,
            state_after,
            ..Self::default()
        }
    }

    /// A seal that moves the number up without an update.
    pub fn skip(epoch: u64, seal: Digest, parent: Digest, closed: u64, state: Digest) -> Self {
        Self { epoch, seal, parent: Some(parent), closed, state: Some(state), ..Self::default() }
    }

    /// Whether it closes an epoch, unlike the start and a skip.
    pub fn is_step(&self) -> bool {
        self.update.is_some()
    }

    /// The state of a peer that has taken this seal.
    pub fn resulting_state(&self) -> Option<Digest> {
        self.state_after.or(self.state)
    }
}
