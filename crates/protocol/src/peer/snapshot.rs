//! Where a peer stands at one moment, for showing to its user. Taking a snapshot changes nothing.

use std::net::SocketAddr;
use std::time::Duration;

use super::{Life, Peer};
use crate::training::drops::Drops;
use crate::training::rows::Seating;
use crate::transfer::Download;
use crate::types::anchor::{AnchorLog, Voter};
use crate::types::branch::Rank;
use crate::types::contribution::Unsound;
use crate::types::ids::{BytesPerSecond, Epoch, PeerKey};
use crate::types::seal::Seal;
use crate::wire::assurance::Assurance;
use crate::wire::note::Activity;

/// What [`Note`](crate::Note)s do not tell.
#[derive(Clone, Debug)]
pub struct Snapshot {
    /// The best seal that the peer knows.
    pub tip: Seal,
    /// The seal whose state it has.
    pub held: Option<Seal>,
    /// How far its user can rely on that.
    pub assurance: Assurance,
    /// Whether it has nothing to catch up with, and yet may not go on. [`Assurance::waits`] may say why.
    pub is_held_back: bool,
    /// Whether its round has answered in the last few seconds.
    pub is_in_touch: bool,
    /// Whether it neither votes nor answers, since it could have gone on alone and its disk may have forgotten that.
    pub awaits_claim: bool,
    /// Whether it has slept, and has since found no quorum to say that the run is still over.
    pub is_end_unconfirmed: bool,
    /// Whether it has met a log of anchors that conflicts with its own.
    pub has_conflict: bool,
    /// The checkpoints on its disk that may have been saved, and that the run has left behind. Oldest first.
    pub set_aside: Vec<Rank>,
    /// Whether its last try at writing its mark failed, or does not end. If so it announces no new epoch. Before its
    /// first answer it writes no mark, and the same is said of its vote file.
    pub cannot_mark: bool,
    /// Whether its disk is so nearly full that it stores none of the states that its small swarm cannot save.
    pub keeps_last_room: bool,
    /// Its round, if that is working.
    pub round: Option<RoundSnapshot>,
    /// The states and updates that it is fetching.
    pub download: Download,
    /// Where it can be dialled.
    pub address: Option<SocketAddr>,
    /// Whether it has a monthly cap, and others sum and serve in its place.
    pub is_spared: bool,
    /// Whether it has company, and is the only one in its round that can be dialled.
    pub is_sole_server: bool,
    /// Its measured uplink; zero until it has been measured.
    pub uplink: BytesPerSecond,
    /// How many of its own gradients it has refused in a row, and why the last.
    pub refusals: Option<(u32, Unsound)>,
    /// The batches that it knows to have gone into no epoch.
    pub batches_dropped: Drops,
    /// How many seals have counted a batch of another peer's that it had computed too.
    pub shared_epochs: u64,
    /// The last epoch whose close it followed, and some of the peers whose gradients that left out as too large.
    pub outliers: (Epoch, Vec<PeerKey>),
    /// The median trainer's usual norm of its mean gradient, as last heard at an epoch's close.
    pub gradient_norm: Option<f32>,
    /// What it is in the middle of. It is not averaging while its round only waits for more samples.
    pub doing: Vec<Activity>,
    /// What is left for it to do, once the run is over.
    pub finish: Option<super::Finish>,
    /// Whether it has been asked to leave.
    pub leaving: bool,
}

impl Snapshot {
    /// Whether the epoch whose state it has is backed.
    pub fn is_backed(&self) -> bool {
        self.held.as_ref().is_some_and(|held| self.assurance.backed_in(held) == Some(held.epoch))
    }
}

/// A working round, as one peer sees it.
#[derive(Clone, Copy, Debug)]
pub struct RoundSnapshot {
    /// False for a guest.
    pub seated: bool,
    /// How many peers are present.
    pub heads: u32,
    /// How many of the voters its roster lists.
    pub voters: u32,
    /// The newest backed epoch, if its branch lacks that and the voters wait for it.
    pub awaits_backed: Option<Epoch>,
    /// How many of those present hold the saved checkpoint, if they have been counted.
    pub saved_copies: Option<u32>,
    /// When the swarm expects to have its target: zero once it has, and `None` if there is no forecast.
    pub due_in: Option<Duration>,
}

impl Peer {
    /// Whether a state is on its disk.
    pub fn has_stored(&self, state: Rank) -> bool {
        self.checkpoints.seal_of(state).is_some()
    }

    /// Its place in its round, which it has whenever it is asked to compute.
    pub fn seating(&self) -> Option<Seating> {
        let round = self.round.as_ref()?;
        Some(Seating {
            parent: round.parent.clone(),
            roster: round.plan.roster.clone(),
            own: self.cx.me.id.key,
            seat: round.seat.map(|seat| seat.0 as usize),
            target: self.cx.charter.target,
            version: self.cx.charter.version(),
        })
    }

    /// How long its epoch is forecast to take more contributions.
    pub fn due_in(&self) -> Option<Duration> {
        self.round.as_ref()?.outlook(self.cx.now).within()
    }

    /// The charter with the settings of its round.
    pub fn charter(&self) -> &crate::types::charter::Charter {
        &self.cx.charter
    }

    /// The anchors that it believes.
    pub fn anchors(&self) -> &AnchorLog {
        &self.cx.anchors
    }

    /// What an order would have to say to make it a voter, if it can be one.
    pub fn voter(&self) -> Option<Voter> {
        self.anchoring.voter(&self.cx)
    }

    /// Whether it is in an open run without a vote.
    pub fn is_stranger(&self) -> bool {
        self.cx.stranger.is_some()
    }

    /// Whether it has lost its vote by being [copied](crate::VoteFile::copied), and has not been seated again.
    pub fn is_unclaimed(&self) -> bool {
        self.anchoring.is_unclaimed()
    }

    /// Whether it is a quorum by itself.
    pub fn is_only_voter(&self) -> bool {
        self.cx.anchors.voters().list().len() == 1 && self.is_voter()
    }

    /// Where it stands.
    pub fn snapshot(&self) -> Snapshot {
        let round = self.round.as_ref().and_then(|round| {
            let heads = round.turnout(&self.cx)?.heads;
            let voters = self.cx.anchors.voters().list().iter().filter(|voter| voter.is_in(&round.plan));
            let saved = self.replica.assurance.saved.map(|saved| saved.rank.epoch);
            let anchor = self.cx.anchors.newest();
            Some(RoundSnapshot {
                seated: round.seat.is_some(),
                heads,
                voters: voters.count() as u32,
                awaits_backed: self.awaits_backed().then_some(anchor.lasting.epoch),
                saved_copies: round.copies.filter(|(epoch, _)| Some(*epoch) == saved).map(|(_, copies)| copies),
                due_in: self.due_in(),
            })
        });
        Snapshot {
            tip: self.replica.tip().clone(),
            held: self.replica.position().cloned(),
            assurance: self.replica.assurance,
            is_held_back: self.replica.is_held_back && (self.is_ready() || !self.may_go_on()),
            is_in_touch: self.turnout().is_some_and(|turnout| turnout.lively),
            awaits_claim: self.awaits_claim(),
            is_end_unconfirmed: self.finishing.is_unconfirmed,
            has_conflict: self.has_conflict,
            set_aside: self.checkpoints.set_aside().collect(),
            keeps_last_room: self.checkpoints.keeps_last_room(&self.cx, self.replica.tip()),
            cannot_mark: self.replica.mark.is_failing(&self.cx)
                || !self.replica.has_announced() && self.anchoring.working_file(&self.cx).is_none(),
            round,
            download: self.exchange.download(self.cx.now),
            address: self.cx.me.address,
            is_spared: self.cx.is_spared,
            is_sole_server: self.round.as_ref().is_some_and(|round| {
                round.plan.roster.0.len() > 1 && round.seat.is_some_and(|seat| round.plan.servers == [seat])
            }),
            uplink: self.uplink.speed(),
            refusals: self.training.refusals(),
            batches_dropped: self.training.batches_dropped,
            shared_epochs: self.training.shared_epochs,
            outliers: self.outliers.clone(),
            gradient_norm: self.round.as_ref().and_then(|round| round.past.median_norm).map(|median| median.length()),
            doing: Activity::ALL
                .into_iter()
                .zip(self.doing)
                .filter_map(|(activity, on)| on.then_some(activity))
                .filter(|&activity| activity != Activity::Averaging || !self.awaits_samples())
                .collect(),
            finish: self.finishing.finish,
            leaving: self.life != Life::Running,
        }
    }
}
