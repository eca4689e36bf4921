//! What every part of a peer shares: the time, who has been heard from, and the way out to the driver.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;
use rustc_hash::FxHashMap;
use swarmstep_tensor::{Shard, Stage};

use super::confirmations::Confirmations;
use super::detour::Detours;
use super::head_of_line::HeadOfLine;
use super::lateness::Lateness;
use super::strangers::Strangers;
use super::stutter::Stutter;
use super::witnesses::Witnesses;
use crate::types::anchor::{AnchorLog, Resignations};
use crate::types::charter::Charter;
use crate::types::ids::{Contact, InvitationId, PeerId, RoundId};
use crate::types::keys::{Passes, Signer};
use crate::types::payload::Payload;
use crate::types::roster::PeerInfo;
use crate::types::seal::Offers;
use crate::types::time::{Time, ms};
use crate::types::timing::{PATIENCE, SILENCE, work_patience};
use crate::wire::action::{Action, JobId, Work};
use crate::wire::message::{AnchorMessage, Label, Message, RoundMessage};
use crate::wire::note::{Note, Refusal};
use crate::wire::start::Start;

/// A peer ticks at least this often.
const TICK: Duration = ms(250);
/// News is acted on after this long, so that a burst of it costs one pass.
const SOON: Duration = ms(4);
/// A longer gap between two calls means that this process was frozen.
const FROZEN: Duration = ms(1500);
/// A job that took longer than this allows for was held up, and says nothing of the next.
const MAX_SLOWNESS: Duration = ms(600_000);
/// A connection that has answered nothing for this long is closed, so that the next message dials afresh.
const HANG_UP: Duration = ms(6000);
/// Peers are forgotten after this long without a sign.
const FORGET: Duration = ms(60_000);
/// At most one refusal of a stranger's input is reported in this long.
const REFUSAL_GAP: Duration = ms(100);

/// How long jobs of one kind take on this machine.
#[derive(Default)]
struct Timings {
    /// When each that is still running was begun.
    running: BTreeMap<JobId, Time>,
    last: Duration,
}

#[derive(Default)]
struct Signs {
    heard: Time,
    lost: Option<Time>,
    /// Since when an answer has been owed.
    asked: Option<Time>,
    /// The same, but it outlasts the connection.
    mute_since: Option<Time>,
    /// When it was last asked, at an address, for one that it would give at once.
    dialled: Option<Time>,
    head_of_line: HeadOfLine,
}

pub(crate) struct Context {
    /// With the settings of this peer's round, or else of the epoch after its tip. An older seal has [its own](crate::Proposal::charter).
    pub charter: Arc<Charter>,
    /// The model's, if its owners run the optimizer. Otherwise there are none.
    pub shards: Arc<[Shard]>,
    /// See [`Start::one_state`].
    pub one_state: bool,
    /// See [`Start::is_capped`].
    pub is_capped: bool,
    /// Whether it has a cap, and its group has a server that has none.
    pub is_spared: bool,
    pub me: Contact,
    pub signer: Arc<dyn Signer>,
    pub passes: Arc<dyn Passes>,
    /// This peer's, if it may vote.
    pub invitation: Option<InvitationId>,
    /// The same, if it is a stranger in an open run.
    pub stranger: Option<InvitationId>,
    pub strangers: Strangers,
    /// What is final. Only the peer itself adds to this.
    pub anchors: AnchorLog,
    /// Which of the voters have given up their places.
    pub resignations: Resignations,
    /// What this peer's trainer and its followers offer as the run's reference.
    pub offers: Offers,
    pub witnesses: Witnesses,
    pub confirmations: Confirmations,
    pub detours: Detours,
    /// How often this process has noticed that it was frozen, or cut off from the quorum. Checkpoints may have been saved meanwhile.
    pub wakes: u32,
    pub stutter: Stutter,
    pub rng: ChaCha8Rng,
    pub now: Time,
    pub wake_at: Time,
    pub actions: VecDeque<Action>,
    /// What this peer has sent to itself. Its roles talk to each other just as they do to other peers'.
    pub loopback: VecDeque<(Message, Option<Payload>)>,
    /// When this process last came out of a freeze. Silence before then was its own.
    thawed_at: Time,
    lateness: Lateness,
    signs: FxHashMap<PeerId, Signs>,
    swept_at: Time,
    refused_at: Option<Time>,
    jobs: u64,
    sums: Timings,
    steps: Timings,
}

impl Context {
    pub fn new(start: &Start, now: Time) -> Self {
        let (key, pass) = (&start.id.key, start.passes.own());
        let invitation = start.passes.invitation(key, &pass);
        let is_stranger = start.charter.is_open() && invitation.is_none();
        Self {
            charter: start.charter.clone(),
            shards: start.charter.shards().into(),
            one_state: start.one_state,
            is_capped: start.is_capped,
            is_spared: false,
            me: Contact { id: start.id, address: None },
            signer: start.signer.clone(),
            passes: start.passes.clone(),
            invitation,
            stranger: is_stranger.then(|| start.passes.member(key, &pass).unwrap_or(InvitationId(0))),
            strangers: Strangers::default(),
            anchors: AnchorLog::new(&start.charter, start.organiser),
            resignations: Resignations::default(),
            offers: Offers::default(),
            witnesses: Witnesses::default(),
            confirmations: Confirmations::default(),
            detours: Detours::default(),
            wakes: 0,
            stutter: Stutter::default(),
            rng: ChaCha8Rng::seed_from_u64(start.seed),
            now,
            wake_at: now,
            actions: VecDeque::new(),
            loopback: VecDeque::new(),
            thawed_at: now,
            lateness: Lateness::default(),
            signs: FxHashMap::default(),
            swept_at: now,
            refused_at: None,
            jobs: 0,
            sums: Timings::default(),
            steps: Timings::default(),
        }
    }

    pub fn set_time(&mut self, now: Time) {
        self.stutter.pass(now - self.now, now - self.wake_at.max(self.now));
        if now - self.now > FROZEN {
            (self.thawed_at, self.wakes) = (now, self.wakes + 1);
        }
        self.now = self.now.max(now);
    }

    /// Begins a tick, and gives the peers on which it has hung up.
    pub fn begin_tick(&mut self) -> Vec<PeerId> {
        // A freeze is allowed for by itself, and says nothing of how the process runs now.
        let overdue = if self.was_frozen_since(self.wake_at) { Duration::ZERO } else { self.now - self.wake_at };
        self.lateness.on_tick(self.now, overdue);
        self.wake_at = self.now + TICK;
        if self.now - self.swept_at < 2 * TICK {
            return Vec::new();
        }
        self.swept_at = self.now;
        let owes = |signs: &Signs| signs.asked.is_some_and(|asked| self.since(asked) > HANG_UP);
        let mut mute: Vec<PeerId> = self.signs.iter().filter(|(_, signs)| owes(signs)).map(|(&peer, _)| peer).collect();
        mute.sort_unstable();
        self.actions.extend(mute.iter().copied().map(Action::Hangup));
        let now = self.now;
        self.signs.retain(|_, signs| signs.asked.is_some() || now - signs.lost.unwrap_or(signs.heard) < FORGET);
        mute
    }

    pub fn wake_by(&mut self, at: Time) {
        self.wake_at = self.wake_at.min(at.max(self.now + self.stretched(SOON)));
    }

    pub fn wake_soon(&mut self) {
        self.wake_by(self.now);
    }

    /// The time since `then` that may be held against others. That leaves out any freeze of this process, and passes more
    /// slowly while it is short of processor time.
    pub fn since(&self, then: Time) -> Duration {
        let awake = self.now - then.max(self.thawed_at);
        if self.is_behind() { awake.div_f64(self.stretch()) } else { awake }
    }

    /// How long to leave between two tries at something that can wait, in place of the `usual` time.
    pub fn stretched(&self, usual: Duration) -> Duration {
        if self.is_behind() { usual.mul_f64(self.stretch()) } else { usual }
    }

    /// See [`Lateness::stretch`].
    pub fn stretch(&self) -> f64 {
        self.lateness.stretch()
    }

    /// Whether this process is short of processor time.
    pub fn is_behind(&self) -> bool {
        self.stretch() > 1.0
    }

    pub fn was_frozen_since(&self, then: Time) -> bool {
        self.thawed_at > then
    }

    /// A whole message has come from `peer`.
    pub fn heard(&mut self, peer: PeerId) {
        self.sign_of_life(peer).on_end();
    }

    /// Bytes of an unfinished one have.
    pub fn heard_bytes(&mut self, peer: PeerId) {
        let (now, thawed_at) = (self.now, self.thawed_at);
        let was_interrupted = self.signs.get(&peer).is_some_and(|it| it.heard < thawed_at || now - it.heard > SILENCE);
        let head_of_line = self.sign_of_life(peer);
        // A cut or a freeze says nothing of the link.
        if was_interrupted {
            head_of_line.on_end();
        }
        if head_of_line.on_bytes(now) {
            self.send(peer.into(), Message::Knock);
        }
    }

    fn sign_of_life(&mut self, peer: PeerId) -> &mut HeadOfLine {
        let signs = self.signs.entry(peer).or_default();
        *signs = Signs { heard: self.now, head_of_line: signs.head_of_line, ..Signs::default() };
        &mut signs.head_of_line
    }

    /// See [`HeadOfLine::on_ack`].
    pub fn acknowledged(&mut self, peer: PeerId, took: Duration, load: usize, quickest: Duration) {
        self.signs.entry(peer).or_default().head_of_line.on_ack(self.now, took, load, quickest);
    }

    /// How many chunks may be on their way to `peer`.
    pub fn depth(&self, peer: PeerId) -> usize {
        self.signs.get(&peer).and_then(|signs| signs.head_of_line.depth).unwrap_or(usize::MAX)
    }

    /// How long messages to or from `peer` may be waiting behind chunks. Zero once it has fallen silent, so a death is
    /// noticed as soon on a thin link as on any other.
    pub fn head_of_line(&self, peer: PeerId) -> Duration {
        self.delays(peer).map_or(Duration::ZERO, |it| it.inbound.get(self.now).max(it.round_trip.get(self.now)))
    }

    /// The same, behind its chunks alone. That says nothing of this peer's uplink.
    pub fn inbound_head_of_line(&self, peer: PeerId) -> Duration {
        self.delays(peer).map_or(Duration::ZERO, |it| it.inbound.get(self.now))
    }

    fn delays(&self, peer: PeerId) -> Option<&HeadOfLine> {
        let signs = self.signs.get(&peer).filter(|signs| signs.lost.is_none() && self.since(signs.heard) < SILENCE);
        signs.map(|signs| &signs.head_of_line)
    }

    /// The longest of those.
    pub fn longest_head_of_line(&self, peers: impl IntoIterator<Item = PeerId>) -> Duration {
        peers.into_iter().map(|peer| self.head_of_line(peer)).max().unwrap_or_default()
    }

    pub fn lost(&mut self, peer: PeerId) {
        let signs = self.signs.entry(peer).or_default();
        (signs.lost, signs.asked) = (Some(self.now), None);
        signs.head_of_line.on_end();
    }

    /// Whether the last that is known of `peer` is that it could not be reached.
    pub fn was_lost(&self, peer: PeerId) -> bool {
        self.signs.get(&peer).is_some_and(|signs| signs.lost.is_some())
    }

    /// The same, if that came to be known at `then` or later.
    pub fn was_lost_since(&self, peer: PeerId, then: Time) -> bool {
        self.signs.get(&peer).is_some_and(|signs| signs.lost >= Some(then))
    }

    /// Whether `peer` fell silent some time after `then`, and has owed an answer for long enough to be taken for gone.
    pub fn fell_mute_after(&self, peer: PeerId, then: Time) -> bool {
        self.signs.get(&peer).and_then(|signs| signs.mute_since).is_some_and(|at| at > then && self.since(at) > SILENCE)
    }

    /// How long `peer` has owed an answer, if it does.
    pub fn mute_for(&self, peer: PeerId) -> Option<Duration> {
        self.signs.get(&peer)?.mute_since.map(|at| self.since(at))
    }

    /// Whether `peer` is connected, and has owed no answer for as long as `patience`.
    pub fn is_answering(&self, peer: PeerId, patience: Duration) -> bool {
        self.has_heard_lately(peer) && self.mute_for(peer).is_none_or(|time| time < patience)
    }

    /// The peers that have just been asked at their addresses and owe an answer, each with how long it has.
    pub fn awaited(&self) -> BTreeMap<PeerId, Duration> {
        let asked = self.signs.iter().filter(|(_, signs)| signs.dialled.is_some_and(|at| self.now - at < SILENCE));
        asked.filter_map(|(&peer, signs)| Some((peer, self.since(signs.mute_since?)))).collect()
    }

    /// The invitation with which a peer was let in, on a connection or on a detour.
    pub fn invitation_of(&self, peer: PeerId) -> Option<InvitationId> {
        self.detours.invitation_of(peer).or_else(|| self.passes.admitted_with(&peer.key))
    }

    /// Whether a peer that is in touch may have roles, and is believed. Only an open run has any that is not.
    pub fn trusts(&self, peer: PeerId) -> bool {
        match peer == self.me.id {
            _ if !self.charter.is_open() => true,
            true => self.stranger.is_none(),
            false => self.detours.has_vote(peer) || self.passes.admitted_with_vote(&peer.key),
        }
    }

    /// Whether `sender` may say this of itself. Roles are shared out by invitation, so it must not name another's.
    pub fn is_own(&self, sender: PeerId, info: &PeerInfo) -> bool {
        let proved = self.invitation_of(sender).filter(|_| sender != self.me.id);
        let is_true = |claimed| proved.is_none_or(|proved| proved == claimed);
        let has_its_tier = match info.stranger {
            Some(it) => self.charter.is_open() && is_true(it.invitation) && !it.has_defaulted,
            None => self.trusts(sender) && info.invitation.is_none_or(is_true),
        };
        info.contact.id == sender && info.is_well_formed() && has_its_tier
    }

    /// How long it is since any byte came from `peer`.
    pub fn silence_of(&self, peer: PeerId) -> Duration {
        self.since(self.signs.get(&peer).map(|signs| signs.heard).unwrap_or_default())
    }

    /// Whether owners step a large model. Sound ones are then short of processor in every round, and dear to replace.
    pub fn is_heavy(&self) -> bool {
        self.one_state && self.charter.model.steps_at_owners()
    }

    /// Whether a connection to `peer` is sure to be open still.
    pub fn has_heard_lately(&self, peer: PeerId) -> bool {
        let recent = |signs: &Signs| signs.lost.is_none() && signs.heard > Time::default();
        peer == self.me.id || self.signs.get(&peer).is_some_and(recent)
    }

    /// The peers of which that is so, in no order.
    pub fn heard_lately(&self) -> impl Iterator<Item = PeerId> {
        self.signs.keys().copied().filter(|&peer| self.has_heard_lately(peer))
    }

    /// Whether a peer that owes a word every second, and gave its last at `spoke`, still counts as there. Bytes are a
    /// sign of life too, so a peer on a slow or full link is not taken for dead.
    pub fn is_present(&self, peer: PeerId, spoke: Time) -> bool {
        let lost = || self.signs.get(&peer).and_then(|signs| signs.lost).is_some_and(|lost| lost >= spoke);
        let quiet = self.since(spoke);
        let is_excused = || quiet < PATIENCE + self.head_of_line(peer) && self.silence_of(peer) < SILENCE;
        peer == self.me.id || !lost() && (quiet < SILENCE || is_excused())
    }

    pub fn send_with(&mut self, to: Contact, message: Message, payload: Option<Payload>) {
        if to.id == self.me.id {
            return self.loopback.push_back((message, payload));
        }
        if message.expects_answer() {
            let signs = self.signs.entry(to.id).or_default();
            signs.asked.get_or_insert(self.now);
            signs.mute_since.get_or_insert(self.now);
            // An order for chunks may well wait in its receiver's queue, and other donors will do.
            if to.address.is_some() && !matches!(message, Message::Request(_)) {
                signs.dialled = Some(self.now);
            }
        }
        if let (Message::Chunk(_, Label::Piece { .. }), Some(chunk)) = (&message, &payload)
            && !self.trusts(to.id)
            && let Some(invitation) = self.invitation_of(to.id)
        {
            self.strangers.of(invitation).served_bytes += chunk.bytes();
        }
        if self.detours.lead_to(to.id) {
            return Detours::send(self, to.id, &message, payload);
        }
        self.actions.push_back(Action::Send { to, message, payload });
    }

    pub fn send(&mut self, to: Contact, message: Message) {
        self.send_with(to, message, None);
    }

    pub fn send_in(&mut self, round: RoundId, to: Contact, message: RoundMessage) {
        self.send(to, Message::Round(round, Box::new(message)));
    }

    pub fn send_anchoring(&mut self, to: Contact, message: AnchorMessage) {
        self.send(to, Message::Anchoring(Box::new(message)));
    }

    pub fn act(&mut self, action: Action) {
        self.actions.push_back(action);
    }

    pub fn run(&mut self, work: Work) -> JobId {
        self.jobs += 1;
        match work {
            Work::Sum { .. } | Work::Measure { .. } | Work::Optimize { .. } => {
                _ = self.sums.running.insert(JobId(self.jobs), self.now)
            }
            Work::Step { .. } | Work::Rehearse { .. } | Work::RehearseBands { .. } => {
                _ = self.steps.running.insert(JobId(self.jobs), self.now)
            }
            _ => {}
        }
        self.act(Action::Run(JobId(self.jobs), work));
        JobId(self.jobs)
    }

    pub fn finished(&mut self, job: JobId) {
        if let Some(began) = self.sums.running.remove(&job) {
            self.sums.last = self.since(began);
        } else if let Some(began) = self.steps.running.remove(&job) {
            self.steps.last = self.since(began);
        }
    }

    /// How much longer than any machine is given this one would work on a close: two sums and two steps like its last.
    pub fn slowness(&self) -> Duration {
        (2 * (self.sums.last + self.steps.last)).saturating_sub(PATIENCE).min(MAX_SLOWNESS)
    }

    /// Whether a sum that was begun before `then` has run for too long. Any new one would wait behind it.
    pub fn owes_sum_from_before(&self, then: Time) -> bool {
        self.sums.running.values().next().is_some_and(|&began| began < then && self.since(began) > work_patience(0))
    }

    /// Whether a step has run for far too long, even for this machine.
    pub fn is_step_overdue(&self) -> bool {
        let patience = || work_patience(self.charter.bytes(Stage::Update)).max(2 * self.steps.last);
        self.steps.running.values().next().is_some_and(|&began| self.since(began) > patience())
    }

    pub fn note(&mut self, note: Note) {
        self.act(Action::Note(note));
    }

    pub fn refuse(&mut self, from: Option<PeerId>, reason: impl Into<Refusal>) {
        if from.is_none() || self.refused_at.is_none_or(|at| self.now - at >= REFUSAL_GAP) {
            self.refused_at = Some(self.now);
            self.note(Note::Refused { from, reason: reason.into() });
        }
    }
}
