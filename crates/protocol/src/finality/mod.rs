//! Anchors: one log beside the seals, which makes the saved checkpoint final (promise 5) and says who votes next.
//!
//! Any few peers can make a seal, so histories fork. An anchor takes a quorum of the voters, so there is only one
//! log of them. It names a *floor*, a checkpoint that every later history descends from, and a *head*, the seal on which
//! that quorum was. Anchors are made all the time, and no epoch waits for one.
//!
//! What an anchor says, and the rules of voting, are in [`crate::types::anchor`]. Here are the machines that make them.
//! In each round the voters report to a [`leader`], as its [`follower`]s, and keep their votes with a [`vote_writer`].
//! Those who cannot go on voting hand in [`resignations`]. Guests have their [`nonces`] named, and
//! [`reads`] ask the voters what is saved.
//! Where too few are left, the organiser or the [`steward`] signs a [`Warrant`](crate::Warrant).
//! A voter that could have gone on alone votes only once its [`own_disk`] has been vouched for.
//! With no quorum in reach, peers that start go by a confirmation from fewer voters.

mod follower;
mod leader;
#[cfg(test)]
mod models;
mod nonces;
mod own_disk;
mod reads;
mod resignations;
mod steward;
mod succession;
#[cfg(test)]
mod tests;
mod vote_writer;

use std::sync::Arc;

use self::follower::Follower;
pub(crate) use self::follower::likely_leaders;
use self::leader::Leader;
use self::nonces::Challenge;
pub use self::reads::READ_PATIENCE;
use self::reads::Reads;
use self::vote_writer::FileWriter;
use crate::format::checkpoint_record::Records;
use crate::format::vote_file::VoteFile;
use crate::replica::Replica;
use crate::runtime::context::Context;
use crate::runtime::recent_rounds::Rounds;
use crate::storage::Checkpoints;
use crate::types::anchor::{Anchor, Knowledge, Nonce, Recollection, Voter};
use crate::types::branch::{Checkpoint, Rank};
use crate::types::ids::{Contact, FileId, PeerId, PeerKey};
use crate::types::plan::Plan;
use crate::types::seal::Seal;
use crate::wire::action::JobId;
use crate::wire::message::{Call, Report, Resigned, Testimony};

/// Where a peer stands in its round, as far as making anchors goes.
pub(crate) struct Position<'a> {
    pub plan: &'a Arc<Plan>,
    /// The seal that the round goes on from.
    pub head: &'a Seal,
    pub replica: &'a Replica,
    pub checkpoints: &'a Checkpoints,
    /// Whether it has caught up, and has no reason to withhold its vote.
    pub may_vote: bool,
    /// Whether the round needs an anchor before it can begin.
    pub at_rest: bool,
    /// Whether it has been asked to leave, and stays only while its vote is needed.
    pub is_leaving: bool,
    /// What it would say as a witness.
    pub testimony: Testimony,
}

/// One peer's part in making anchors.
pub(crate) struct Anchoring {
    pub rounds: Rounds,
    pub challenge: Challenge,
    pub reads: Reads,
    file: FileWriter,
    follower: Follower,
    leader: Leader,
}

impl Anchoring {
    /// Takes up what the disk has, and puts its anchors in the log.
    pub fn new(cx: &mut Context, found: Option<VoteFile>, handovers: Vec<Anchor>, is_claimed: bool) -> Self {
        let file = FileWriter::open(cx, found, handovers);
        cx.resignations.keep_since(cx.anchors.handover());
        let (rounds, challenge) = (Rounds::default(), Challenge::default());
        Self {
            rounds,
            challenge,
            reads: Reads::default(),
            follower: Follower::new(cx, &file, is_claimed),
            leader: Leader::default(),
            file,
        }
    }

    /// The id of this peer's vote file, unless that cannot be written.
    pub fn working_file(&self, cx: &Context) -> Option<FileId> {
        (!self.file.is_failing() && !self.file.hangs(cx)).then_some(self.file.id())
    }

    /// Whether it has long been unable to write its vote file.
    pub fn is_out_of_order(&self, cx: &Context) -> bool {
        self.file.is_out_of_order(cx)
    }

    /// Whether this peer has lost its vote by being copied, and has not been seated again.
    pub fn is_unclaimed(&self) -> bool {
        self.file.is_unclaimed()
    }

    /// See [`own_disk`].
    pub fn awaits_claim(&self, cx: &Context) -> bool {
        self.follower.disk.awaits_claim(cx)
    }

    pub fn on_claimed(&mut self) {
        self.follower.disk.is_vouched = true;
    }

    /// Whether its disk is known not to be an old one.
    pub fn is_current(&self) -> bool {
        self.follower.disk.is_current
    }

    /// This peer as a voter, if its invitation may vote and its file is on the disk.
    pub fn voter(&self, cx: &Context) -> Option<Voter> {
        self.file.voter(cx)
    }

    /// Whether it is locked on a next anchor that moves the floor or changes the voters.
    pub fn has_open_vote(&self, cx: &Context) -> bool {
        self.file.votes().lock().is_some_and(|lock| cx.anchors.is_changed_by(lock))
    }

    /// What it answers to a poll, if it knows.
    pub fn recollection(&self, cx: &Context) -> Option<Recollection> {
        (!self.awaits_claim(cx)).then(|| cx.anchors.recollection(self.file.id(), self.file.votes().lock()))
    }

    /// The leader to which it reports, if it does.
    pub fn leader(&self) -> Option<Contact> {
        self.follower.leader()
    }

    /// The checkpoint that this peer may call saved: it would know of that after a restart too.
    pub fn saved(&self, cx: &Context) -> Option<Checkpoint> {
        self.file.saved(cx)
    }

    /// What it may confirm of a round on `head`. See [`Knowledge::of`].
    pub fn knowledge(&self, cx: &Context, head: &Seal, is_current: bool) -> Option<Knowledge> {
        Knowledge::of(&cx.anchors, self.file.votes().lock(), head, is_current)
    }

    /// The checkpoint that an anchor may be about to name, on this peer's word that it holds it.
    pub fn pinned(&self) -> Option<Checkpoint> {
        self.file.votes().lock().map(|lock| lock.body.floor)
    }

    /// The checkpoint that a ballot is about, though this peer may have no lock on it yet.
    pub fn proposed_floor(&self) -> Option<Rank> {
        self.follower.proposed_floor
    }

    /// What the vote file says of the checkpoints on the disk.
    pub fn records(&self) -> &Records {
        self.file.records()
    }

    pub fn set_records(&mut self, cx: &mut Context, records: &Records) {
        self.file.set_records(cx, records);
    }

    /// The records that are on the disk.
    pub fn synced_records(&self) -> Option<&Records> {
        self.file.synced_records()
    }

    /// Begins on the anchor after the log's newest, which has just changed.
    pub fn on_new_anchor(&mut self, cx: &mut Context) {
        self.file.on_new_anchor(cx);
        cx.resignations.keep_since(cx.anchors.handover());
        cx.confirmations.on_new_anchor();
        self.follower.on_new_anchor(cx);
        self.leader.on_new_anchor();
        self.leader.nonces.on_new_anchor(cx);
        self.challenge.on_new_anchor(cx.anchors.newest());
    }

    /// Gives the next anchor, if this peer has just gathered its votes. `position` is `None` outside a working round.
    pub fn advance(&mut self, cx: &mut Context, position: Option<&Position>) -> Option<Anchor> {
        let made = position.and_then(|position| {
            cx.resignations.keep_current(cx.me.id, position.plan);
            if position.is_leaving || self.file.is_out_of_order(cx) || steward::is_owed_this_place(cx, position.plan) {
                resignations::resign(cx);
            }
            self.follower.advance(cx, position, &self.rounds, &mut self.file);
            self.leader.advance(cx, position, &self.rounds)
        });
        self.file.advance(cx, self.follower.disk.deserves_token(cx));
        made
    }

    pub fn on_report(&mut self, cx: &mut Context, from: PeerId, report: Report) {
        self.leader.on_report(cx, from, report);
    }

    pub fn on_nonce(&mut self, cx: &Context, from: PeerId, nonce: Nonce) {
        self.leader.nonces.enter(cx.now, from.key, nonce);
    }

    pub fn on_call(&mut self, cx: &mut Context, from: PeerId, call: Call) {
        self.follower.on_call(cx, from, call, &mut self.file);
    }

    pub fn on_resigned(&mut self, cx: &mut Context, from: PeerId, resigned: Resigned) {
        resignations::learn(cx, &resigned.resignations);
        self.follower.on_resigned(from, resigned.may_leave);
    }

    pub fn on_finished(&mut self, cx: &mut Context, job: JobId, succeeded: bool) {
        self.file.on_finished(cx, job, succeeded);
    }

    /// Whether the others may need this peer's vote in order to go on without it.
    pub fn is_needed(&self, cx: &Context) -> bool {
        let listed = cx.anchors.voters().get(&cx.me.id.key);
        listed.is_some_and(|voter| !cx.passes.knows_revoked(voter.invitation))
            && cx.anchors.age(cx.now).is_some()
            && !self.follower.may_leave()
    }

    /// The voters who report to this peer as their leader, have their vote files, and have not resigned.
    pub fn reporting_voters(&self, cx: &Context) -> Vec<PeerKey> {
        let is_listed = |voter: &Voter| cx.anchors.voters().get(&voter.peer).is_some_and(|it| it.file == voter.file);
        self.leader.willing(cx).map(|(voter, _)| voter).filter(is_listed).map(|voter| voter.peer).collect()
    }

    /// Those who report to this peer as their leader.
    pub fn followers(&self) -> impl Iterator<Item = PeerId> {
        self.leader.followers()
    }
}
