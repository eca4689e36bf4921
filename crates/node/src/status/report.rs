//! The status itself: plain data, whose JSON form is that of `swarmstep status --json`.

use std::collections::BTreeMap;
use std::fmt;
use std::net::SocketAddr;

use arrayvec::ArrayString;
use bytesize::ByteSize;
use serde::{Deserialize, Serialize};
use swarmstep_protocol::{DropReason, SealName};

use super::waits::Wait;

/// What a peer is doing, and what it has seen of its run.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Status {
    /// The run.
    pub run: Run,
    /// The peer's public key, in hex.
    pub peer: String,
    /// What it is doing.
    pub phase: Phase,
    /// Why it is not running, if it left without having been asked to.
    pub stopped_because: Option<String>,
    /// Whether it has a trainer.
    pub trains: bool,
    /// The last epoch that it announced, which never goes down (promise 1). There is none from a start until the first
    /// announcement, nor in the folder of a peer that was killed.
    pub epoch: Option<u64>,
    /// Whether a quorum of the voters has reached that epoch, and is on its branch. A new epoch is not, for about a second.
    pub backed: bool,
    /// The newest epoch up to that one of which this is so. With none, the swarm may be further on, or elsewhere.
    pub backed_epoch: Option<u64>,
    /// The epoch of the newest checkpoint that it knows to be saved. Only this is confirmed: later epochs can be lost.
    pub saved: Option<u64>,
    /// Why it announces no new epoch, and what can be done, as a sentence. The first seconds of a wait do not count.
    pub waiting: Option<String>,
    /// The same, for programs.
    pub waits_for: Option<Wait>,
    /// The voters who are away, by name, while it trains on and nothing is saved for want of them.
    pub away: Option<String>,
    /// The newest epoch that it knows the swarm to have sealed. This is not its own, and may go down.
    pub swarm_epoch: u64,
    /// How many epochs it has given up since it started, as their branches lost.
    pub epochs_discarded: u64,
    /// How the next one is coming along, if the swarm has a forecast.
    pub progress: Option<Progress>,
    /// Its download, while it is catching up.
    pub catch_up: Option<CatchUp>,
    /// How many peers are in its round, itself included; 0 if it is in none.
    pub peers_online: u32,
    /// Where others can dial it, if they can.
    pub dialable_at: Option<SocketAddr>,
    /// Whether the others who are online can dial nobody else.
    #[serde(default)]
    pub is_sole_server: bool,
    /// Its own samples in the epochs that it has seen, over all its restarts.
    pub samples_counted: u64,
    /// How many of its batches have gone into no epoch since it started. Those that its loop has skipped do not count.
    pub batches_dropped: u64,
    /// The same for each reason that has any.
    #[serde(default)]
    pub drop_reasons: BTreeMap<DropReason, u64>,
    /// The bytes that it moves.
    pub traffic: Traffic,
    /// What its arithmetic has cost since it started.
    pub cpu: Cpu,
    /// What its user should know, for as long as that holds.
    pub warnings: Vec<Warning>,
    /// How many updates lead to `swarm_epoch`.
    pub epochs_closed: u64,
    /// How many of those this peer has seen. It knows nothing of those that closed while it was away.
    pub epochs_seen: u64,
    /// The epochs that it has seen, oldest first: the last few hundred, and a sample of those before.
    pub history: Vec<EpochRecord>,
    /// What it has measured of those, by epoch.
    #[serde(default)]
    pub measures: BTreeMap<u64, Measures>,
    /// The losses that members have reported on data of their own, by volunteer and oldest first. Nothing checks them.
    #[serde(default)]
    pub held_out: BTreeMap<String, Vec<HeldOutLoss>>,
    /// How many epochs the run has to go, if it has an end.
    pub epochs_left: Option<u64>,
    /// How long they take at the pace of the last few.
    pub time_left_s: Option<f64>,
    /// The last few checkpoints that it has known to be saved, oldest first.
    pub checkpoints: Vec<SavedCheckpoint>,
    /// Who has contributed most to the epochs that it has seen, the most first.
    pub contributors: Vec<Contributor>,
    /// How many have contributed to them at all.
    pub contributor_count: u64,
    /// The samples of them all.
    pub samples_seen: u64,
}

/// The facts of a run that people ask for.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Run {
    /// Its name.
    pub name: String,
    /// Its id, in hex.
    pub id: String,
    /// The samples that close an epoch.
    pub target_samples: u64,
    /// The size of one gradient or update.
    pub update_bytes: u64,
    /// About the size of one state.
    pub state_bytes: u64,
}

/// What a peer is mainly doing.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Phase {
    /// It is in no working round.
    #[default]
    Searching,
    /// It is downloading a state, or replaying updates.
    CatchingUp,
    /// It may not go on. [`Status::waiting`] says why.
    Waiting,
    /// It is up to date, and gets its seat with the next roster.
    Guest,
    /// Its trainer is at work on the epoch's samples.
    Training,
    /// It has no trainer, or one that is paused, and stands by to reduce, serve and hold checkpoints.
    Helping,
    /// Gradients are being sent and summed, or the update spread.
    Averaging,
    /// The organiser has paused the run.
    Paused,
    /// The run has closed its last epoch.
    Ended,
    /// It is storing its state, so as to leave.
    Leaving,
    /// It is not running.
    Stopped,
    /// Its process takes a call and does not answer, as when it is paused. A peer never says this of itself.
    NotAnswering,
}

impl Phase {
    /// Every phase.
    pub const ALL: [Self; 12] = [
        Self::Searching,
        Self::CatchingUp,
        Self::Waiting,
        Self::Guest,
        Self::Training,
        Self::Helping,
        Self::Averaging,
        Self::Paused,
        Self::Ended,
        Self::Leaving,
        Self::Stopped,
        Self::NotAnswering,
    ];

    /// Whether the status is a running peer's own word, and not what it last wrote down.
    pub fn is_live(self) -> bool {
        !matches!(self, Self::Stopped | Self::NotAnswering)
    }
}

impl fmt::Display for Phase {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(match self {
            Self::Searching => "looking for the swarm",
            Self::CatchingUp => "catching up",
            Self::Waiting => "waiting",
            Self::Guest => "waiting for a seat",
            Self::Training => "training",
            Self::Helping => "helping",
            Self::Averaging => "averaging",
            Self::Paused => "paused by the organiser",
            Self::Ended => "at the end of the run",
            Self::Leaving => "leaving",
            Self::Stopped => "not running",
            Self::NotAnswering => "not answering (it may be paused)",
        })
    }
}

/// An epoch's way to its target. Members are told a forecast and not a count, so this is an estimate.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Progress {
    /// From 0 to 1: the share that has passed of the time that it should take.
    pub fraction: f64,
    /// The time until the swarm expects to have the target.
    pub due_in_s: f64,
}

/// A straggler's download. The total grows when an epoch closes meanwhile.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct CatchUp {
    /// What it has verified.
    pub done_bytes: u64,
    /// That, and what it lacks.
    pub total_bytes: u64,
}

/// Seconds of processor time, summed over threads. Each includes hashing what the work gives.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Cpu {
    /// Encoding its own gradients.
    pub encode_s: f64,
    /// Summing the parts that it owns.
    pub sum_s: f64,
    /// Decoding updates.
    pub decode_s: f64,
    /// The optimizer's steps, a decider's private ones too.
    pub step_s: f64,
}

/// Bytes on the sockets: encryption is included, and the headers of TCP, UDP and IP are not.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Traffic {
    /// Since the peer started.
    pub sent_bytes: u64,
    /// Since the peer started.
    pub received_bytes: u64,
    /// Sent and received in this month, over all its restarts.
    pub month_bytes: u64,
    /// What thirty days around the clock would send and receive, going by the last few epochs.
    pub expected_monthly_bytes: Option<u64>,
    /// Its uplink, as the protocol has measured it.
    pub uplink_bytes_per_s: Option<u64>,
    /// Its cap on upload speed.
    pub max_upload_bytes_per_s: Option<u64>,
    /// Its cap on monthly data.
    pub max_monthly_bytes: Option<u64>,
    /// For how long what is left of that lasts on each day that is left of the month, at this pace. At most 24.
    pub affordable_hours_a_day: Option<f64>,
    /// Whether others sum and serve in its place, because of that cap.
    #[serde(default)]
    pub is_spared: bool,
}

/// Something amiss that does not stop the peer. It prints as one sentence that says what to do.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(tag = "kind", rename_all = "snake_case")]
pub enum Warning {
    /// Epoch after epoch closes before its gradient can be sent.
    UplinkTooSlow {
        /// Its uplink.
        bytes_per_s: u64,
        /// What would send one gradient in an epoch.
        needed_bytes_per_s: u64,
    },
    /// Epoch after epoch closes without its samples, though its uplink could carry them.
    NotCounted,
    /// It drops gradient after gradient of its own.
    UnsoundGradients {
        /// If so, they are over the charter's limit.
        are_finite: bool,
    },
    /// A short while ago its gradient was left out, for being far larger or smaller than the other trainers'.
    OutlyingGradients,
    /// The same happened to another member.
    MemberLeftOut {
        /// Their name, or their peer's key if this peer has yet to learn it.
        name: ArrayString<64>,
        /// To how many more it happened in that epoch, at least.
        others: u32,
    },
    /// A short while ago another peer computed identical gradients.
    SameBatches,
    /// Trainers say that they cannot fetch the job's shards.
    LacksData {
        /// The volunteer who is worst off.
        name: ArrayString<64>,
        /// How many more say so, at least.
        others: u32,
        /// The one that this volunteer lacks. 0 is the charter's own.
        data_set: u8,
        /// Whether they get no shard of it, and wait.
        waits: bool,
    },
    /// No epoch has closed for a long time.
    Standstill {
        /// Whether that is because no trainer is at work on one.
        lacks_trainers: bool,
    },
    /// Epochs close, but no checkpoint of them is saved.
    NotSaved {
        /// How many have closed since the last that is.
        epochs: u64,
        /// Whether that is because fewer than three voters are online.
        lacks_voters: bool,
    },
    /// It goes on, but no quorum backs its branch, so nothing is saved.
    NotBacked {
        /// The voters in its round.
        present: u32,
        /// How many it takes.
        needed: u32,
        /// How many there are.
        voters: u32,
    },
    /// It goes on along a branch that lacks backed epochs, and the voters wait for somebody who may have them.
    LacksBacked {
        /// The newest of them.
        epoch: u64,
    },
    /// It could have gone on alone before its machine restarted, and has no vote until its folder is claimed.
    AwaitsClaim,
    /// It has slept, and no quorum has said since that the run is still over.
    EndUnconfirmed,
    /// It has a monthly cap, and nobody else can be dialled.
    CappedServer,
    /// It has lately met a peer whose anchors conflict with its own.
    Conflict,
    /// It holds checkpoints that may have been saved, and that the run has gone on without.
    SetAside {
        /// The newest one's.
        epoch: u64,
        /// The newest one's.
        seal: SealName,
        /// How many there are.
        checkpoints: u32,
    },
    /// It cannot write its mark, so it announces no new epoch and offers no gradients.
    CannotMark,
    /// Too few peers are online to save, and its disk has room for only one more state, which it keeps for a checkpoint.
    DiskNearlyFull,
    /// After its start the run went on from an older state than it had reached, since no better one was left.
    WentBack {
        /// How many updates the run had.
        had: u64,
        /// How many it went on from.
        kept: u64,
    },
    /// It has long followed a round that has enough voters, and does not list it.
    NoSeat,
    /// The loss has risen, and has not come down again.
    LossSpike {
        /// The first with a high loss.
        epoch: u64,
        /// By how much that exceeds the usual loss, from which it may have crept up for a long time.
        percent: u32,
        /// The last epoch whose state is known to have had the usual loss.
        sound: u64,
        /// The newest saved checkpoint up to that, if this peer has one on its disk.
        checkpoint: Option<u64>,
    },
    /// Its branch lost to another a short while ago.
    Discarded {
        /// How many of its epochs were given up.
        epochs: u64,
    },
    /// After a long absence it cannot tell whether the run has kept its last epochs, until it has fetched the seals between.
    Unproved {
        /// How many epochs its counts leave out for that.
        epochs: u64,
    },
}

impl fmt::Display for Warning {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match *self {
            Self::UplinkTooSlow { bytes_per_s, needed_bytes_per_s } => write!(
                f,
                "your samples are not being counted, as this peer uploads {}/s and a gradient an epoch takes more than \
                 {}/s: raise its upload cap, use a faster link, or help without training (swarmstep join)",
                ByteSize(bytes_per_s).display().si(),
                ByteSize(needed_bytes_per_s).display().si(),
            ),
            Self::NotCounted => f.write_str(
                "your samples are not being counted, as epochs close before this peer has computed and sent a batch: \
                 use smaller batches, and see that the loop hands in gradients",
            ),
            Self::UnsoundGradients { are_finite: false } => f.write_str(
                "your batches are being dropped, as their gradients are NaN or infinite: check the loss and the data, \
                 and whether the run has diverged",
            ),
            Self::UnsoundGradients { are_finite: true } => f.write_str(
                "your batches are being dropped, as their gradients are over the run's gradient_limit: check that the \
                 loss is a mean and is not scaled",
            ),
            Self::OutlyingGradients => f.write_str(
                "your samples were left out, as their gradient was far larger or smaller than the other trainers': if that goes on, \
                 check the graphics card, and that the loss and the data are the run's",
            ),
            Self::MemberLeftOut { name, others } => write!(
                f,
                "the samples of {name}{} were left out, as their gradient was far larger or smaller than the other trainers': if \
                 that goes on, that machine or its training loop is faulty",
                if others == 0 { String::new() } else { format!(" and {others} more") },
            ),
            Self::LossSpike { epoch, percent, sound, checkpoint } => write!(
                f,
                "the loss has risen by {percent}% from epoch {sound} to epoch {epoch}, and has stayed high: if it does not \
                 recover, the organiser can go back {}, \
                 and should pause the run while deciding, since old checkpoints are thinned out as it goes on",
                match checkpoint {
                    Some(checkpoint) => format!("to the checkpoint before that, with swarmstep rollback --to {checkpoint}"),
                    None => format!("with swarmstep rollback, if a checkpoint of epoch {sound} or earlier is still kept"),
                }
            ),
            Self::LacksData { name, others, data_set, waits } => write!(
                f,
                "{name}{} cannot fetch {} of the job's data{}: the organiser should check its sources, and can name others \
                 with swarmstep amend {}--sources",
                if others == 0 { String::new() } else { format!(" and at least {others} more") },
                if waits { "any" } else { "some shards" },
                if data_set == 0 { String::new() } else { format!(" set {}", u16::from(data_set) + 1) },
                if data_set == 0 { "" } else { "--add-data DIR " },
            ),
            Self::SameBatches => f.write_str(
                "another peer computed identical gradients, so both train on the same rows, and only one's work \
                 counts: draw rows with minimize() or draw(), or give each peer a seed of its own (its attribute seed)",
            ),
            Self::Standstill { lacks_trainers: true } => f.write_str(
                "no epoch has closed for over a minute, as no trainer is handing in sound batches: the run goes on when \
                 one does (in an open run, a trusted one)",
            ),
            Self::Standstill { lacks_trainers: false } => f.write_str(
                "this epoch is taking far longer than those before it: see whether trainers have left, or links slowed",
            ),
            Self::CannotMark => f.write_str(
                "this peer cannot write its epoch to its folder, so it goes to no new epoch and offers no gradients: \
                 free some space on that disk, or check it",
            ),
            Self::DiskNearlyFull => f.write_str(
                "this peer's disk has room for only one more state, so it stores its progress only when it is stopped in \
                 good order, and a crash can cost the epochs since the last saved checkpoint: free some space on that disk",
            ),
            Self::WentBack { had, kept } => write!(
                f,
                "the run had {had} updates, and has gone on from {}, as no later state was left undamaged on a disk in \
                 reach: if you have a sound copy of a folder, stop the peers and start from that",
                if kept == 0 { "its first weights".into() } else { format!("update {kept}") },
            ),
            Self::Unproved { epochs } => write!(
                f,
                "{epochs} of this peer's epochs may have been discarded while it was away, and are left out of its counts \
                 unless other peers have the seals that show otherwise",
            ),
            Self::Discarded { epochs } => write!(
                f,
                "this peer's branch has lost, by the organiser's order for a rollback or a recovery, or in a split of the \
                 swarm: {epochs} of its epochs {} discarded, and it goes on from the run's parameters",
                if epochs == 1 { "was" } else { "were" },
            ),
            Self::LacksBacked { epoch } => write!(
                f,
                "this peer's epochs are not being saved and may be lost, as the voters wait for a peer that has the \
                 backed epoch {epoch}, which this branch lacks: start the peers that were online last. If they are gone \
                 for good, the organiser can run swarmstep recover --force, which gives up the epochs that only they had"
            ),
            Self::NoSeat => f.write_str(
                "this peer has no seat in the roster, so its work does not count and its epochs are not backed: it gets one \
                 when an epoch closes. But in an open run, an invitation without a vote seats only one machine: stop the \
                 other, or ask for a second invitation",
            ),
            Self::NotBacked { present, needed, voters } => write!(
                f,
                "no quorum backs this peer's epochs, so they are not being saved and may be lost: it takes {needed} of \
                 the {voters} voters, and this peer reaches {present}. {}. If voters are gone for good, the organiser \
                 can run swarmstep recover",
                match present < needed {
                    true => "Start the absent ones, or check this machine's connection",
                    false => "Check that the first peer is one of them, that they still run, that one peer can be dialled, \
                              and that their disks have room",
                }
            ),
            Self::AwaitsClaim => f.write_str(
                "this peer has no vote, as its machine has restarted while the run has fewer than three voters, and \
                 nobody can tell whether its disk is an old one. If that has not gone back to a snapshot or a backup, \
                 leave the peer running and run swarmstep claim --dir with its folder. A run that has had three machines \
                 online together needs no claim",
            ),
            Self::EndUnconfirmed => f.write_str(
                "the run had ended, but may have been resumed while this machine slept, so this peer waits for a quorum \
                 of the voters: check its connection. If they have all left, stop it and ask the organiser for the export",
            ),
            Self::CappedServer => f.write_str(
                "nobody else can be dialled, so this peer sums and serves for all despite its monthly cap, and they cannot \
                 work together whenever it leaves: ask a volunteer who has no cap to open a port",
            ),
            Self::Conflict => f.write_str(
                "another peer's anchors conflict with this one's, so the run has two histories that will not merge, as \
                 after starting a copy of a voter's folder: the organiser can choose one with swarmstep recover",
            ),
            Self::SetAside { epoch, seal, checkpoints } => write!(
                f,
                "the run is not known to have gone on from a checkpoint that may have been saved, as after an order, a \
                 fork or a very long absence, and this peer keeps it: epoch {epoch}, the newest of {checkpoints} set \
                 aside. Take it out with swarmstep \
                 export FILE --dir FOLDER --offline --seal {seal}, or have the organiser go back to it with swarmstep \
                 rollback --seal {seal}. To be rid of it, delete states/{epoch:012}-{seal}* in this peer's folder"
            ),
            Self::NotSaved { epochs, lacks_voters } => write!(
                f,
                "no checkpoint of the last {epochs} epochs is saved, as {}. Meanwhile, swarmstep export --newest takes \
                 a copy",
                match lacks_voters {
                    true => "that takes three peers that may vote: start more, with swarmstep join",
                    false => "no three voters hold the same one: check their disks",
                }
            ),
        }
    }
}

/// One closed epoch, from its seal.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct EpochRecord {
    /// Its number.
    pub epoch: u64,
    /// The mean loss of its samples, as their trainers reported it.
    pub loss: Option<f64>,
    /// The time since the seal before, if this peer was there for both.
    pub duration_s: Option<f64>,
    /// The samples in its update.
    pub samples: u64,
    /// This peer's among them.
    pub own_samples: u64,
    /// The size of its roster.
    pub peers: u32,
    /// Whether this peer missed the epoch before.
    pub after_gap: bool,
}

/// What a seal does not say of its epoch.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Measures {
    /// The rate of its step, which each parameter group may scale.
    pub learning_rate: f64,
    /// The norm of a trainer's own mean gradient, before clipping: the median of the trainers' largest of late.
    pub gradient_norm: Option<f64>,
    /// Where its [duration](EpochRecord::duration_s) went.
    pub time: Option<EpochTime>,
}

/// An epoch's stages as this peer saw them. They add up to its duration.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct EpochTime {
    /// This peer was fetching and applying the last update. With staleness 1, trainers gather meanwhile.
    pub updating_s: f64,
    /// Trainers were computing and sending the samples.
    pub gathering_s: f64,
    /// The samples were due, and were being summed and sealed.
    pub closing_s: f64,
    /// There was no working round, or no forecast from its trainers.
    pub waiting_s: f64,
}

/// One point of an evaluator's curve.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct HeldOutLoss {
    /// The epoch whose state was evaluated.
    pub epoch: u64,
    /// As it was reported.
    pub loss: f64,
}

/// A checkpoint for which three voters or more have signed that they hold it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SavedCheckpoint {
    /// Its epoch.
    pub epoch: u64,
    /// The root of its state, in hex.
    pub state: String,
    /// How many of the peers online held it when they were last counted, which in a working round is seconds ago.
    pub holders: u32,
}

/// One volunteer's share.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Contributor {
    /// Their name, if this peer has learned it. Until then each of their peers stands by itself.
    pub name: Option<String>,
    /// The public key, in hex, of the one of their peers that gave most.
    pub peer: String,
    /// How many of their peers have contributed.
    pub peers: u32,
    /// Their samples that were counted.
    pub samples: u64,
    /// Whether this peer is one of those.
    pub own: bool,
}
