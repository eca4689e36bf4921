//! One peer: the front door of the protocol, which holds its state machines together.

mod absent_voters;
mod amendments;
mod anchors;
mod backfill;
mod broadcast;
pub(crate) mod finish;
mod fork_choice;
mod gate;
mod inbox;
mod job_texts;
pub(crate) mod lender;
mod log_gaps;
mod missed_seals;
mod offers;
mod reads;
mod snapshot;
mod startup;
mod status_exchange;
mod sync;

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use rand::RngExt;
use rand::seq::IndexedRandom;
use swarmstep_tensor::{Format, Stage};

use self::absent_voters::AbsentVoters;
use self::backfill::Filling;
pub use self::finish::Finish;
use self::finish::Finishing;
use self::lender::Lender;
use self::log_gaps::LogGaps;
use self::missed_seals::MissedSeals;
pub use self::snapshot::{RoundSnapshot, Snapshot};
use self::startup::{Clearance, Hearsay};
use self::sync::Desk;
use crate::allreduce::keeper::Keeper;
use crate::finality::Anchoring;
use crate::membership::lobby::Lobby;
use crate::membership::punching::Punching;
use crate::membership::rendezvous::Rendezvous;
use crate::replica::Replica;
use crate::replica::high_water_mark::Mark;
use crate::round::{Outcome, Round, Status};
use crate::runtime::context::Context;
use crate::runtime::detour::Detours;
use crate::runtime::report_timer::ReportTimer;
use crate::storage::Checkpoints;
use crate::training::formats;
use crate::training::{Task, Training};
use crate::transfer::{Exchange, Uplink};
use crate::types::ids::{BytesPerSecond, Contact, Epoch, FileId, PeerId, PeerKey, RoundId};
use crate::types::norm_memory::NormMemory;
use crate::types::payload::{Manifest, Payload};
use crate::types::plan::Plan;
use crate::types::progress::Outlook;
use crate::types::roster::{PeerInfo, Started, Stranger};
use crate::types::seal::{Seal, UncheckedSeal};
use crate::types::time::{Time, ms};
use crate::types::timing::HEARTBEAT;
use crate::wire::action::{Action, JobId};
use crate::wire::event::Event;
use crate::wire::message::{Label, Message, RoundMessage};
use crate::wire::note::{Activity, Note};
use crate::wire::reason::SendClass;
use crate::wire::start::Start;

/// The time that a contribution needs besides its upload: to be gathered, and to be reported.
const CUT_MARGIN: Duration = ms(150);
/// Where uploads are fitted to the time that there is, they keep the links full, and a forecast is about this old when it
/// arrives. Those who cut last would otherwise keep everybody waiting for so long.
const FORECAST_DELAY: Duration = ms(750);
/// A voter that is asked to leave stays for no longer than this to vote its successors in, and any peer to
/// hand over its last update or to finish its part in the sums.
const RESIGNING_LIMIT: Duration = ms(4000);
/// A trainer may have stopped at an epoch at which the others will too. It stays so much longer while they fetch its update,
/// and as long again whenever they have got more of it.
const LAST_UPDATE_LIMIT: Duration = ms(21_000);

/// The whole protocol of one peer.
///
/// A driver calls [`handle`](Self::handle) for each event and [`tick`](Self::tick) when [`wake_at`](Self::wake_at)
/// has come, and after either drains [`poll`](Self::poll).
pub struct Peer {
    cx: Context,
    replica: Replica,
    training: Training,
    keeper: Keeper,
    checkpoints: Checkpoints,
    anchoring: Anchoring,
    clearance: Clearance,
    absent_voters: AbsentVoters,
    started_at: Time,
    hearsay: Hearsay,
    has_caught_up_in_private: bool,
    /// When it last asked for anchors, and whether it has warned of a log that conflicts with its own.
    asked_anchors_at: Option<Time>,
    has_conflict: bool,
    /// The peers whose anchors it has refused, and when.
    refused_logs: BTreeMap<PeerId, (Time, u64)>,
    filling: Filling,
    /// In which round it last told which leaders of how many amendments.
    amendments_timer: ReportTimer<(RoundId, Vec<PeerId>, usize)>,
    job_texts: job_texts::JobTexts,
    offering: offers::Offering,
    /// Since when it has known that the run is closed, and could not go by a seal that says so.
    unsealed_close_at: Option<Time>,
    missed_seals: MissedSeals,
    log_gaps: LogGaps,
    /// The round on the replica's tip, if this peer knows of one.
    round: Option<Round>,
    lobby: Lobby,
    rendezvous: Rendezvous,
    punching: Punching,
    desk: Desk,
    uplink: Uplink,
    exchange: Exchange,
    lender: Lender,
    /// Messages for a round that this peer is not in, kept a moment in case it is about to be.
    strays: VecDeque<(Time, PeerId, RoundId, RoundMessage)>,
    doing: [bool; Activity::ALL.len()],
    has_sent: [bool; SendClass::ALL.len()],
    /// See [`Snapshot::outliers`].
    outliers: (Epoch, Vec<PeerKey>),
    finishing: Finishing,
    sleep: finish::Sleep,
    trains: bool,
    life: Life,
}

#[derive(PartialEq)]
enum Life {
    Running,
    /// It has been asked to leave, and stays in its round while others need it. It neither trains nor tells epochs.
    Resigning {
        until: Time,
        /// It gets another [`LAST_UPDATE_LIMIT`] if it is by then the only source of fewer chunks than this.
        owed: usize,
    },
    Leaving,
    Left,
}

impl Life {
    fn takes_part(&self) -> bool {
        matches!(self, Self::Running | Self::Resigning { .. })
    }
}

impl Peer {
    /// Starts a peer.
    pub fn new(start: Start, now: Time) -> Self {
        let mut cx = Context::new(&start, now);
        let genesis = Seal::genesis(&cx.charter);
        let mut replica = Replica::new(genesis.clone(), Mark::new(start.mark));
        let mut anchoring = Anchoring::new(&mut cx, start.votes, start.handovers, start.is_claimed);
        replica.is_held_back = true;
        if let Some(state) = start.initial_state.filter(|state| Manifest::of(state) == genesis.state) {
            replica.resume(&mut cx, genesis, state);
        }
        let training = Training::new(&mut cx, start.trains);
        let mut checkpoints = Checkpoints::new(&mut cx, start.stored, start.updates, start.history_bytes);
        if start.unreadable.is_some() {
            checkpoints.on_reread(&mut cx, Vec::new(), Vec::new(), start.unreadable);
        }
        checkpoints.recall(&mut cx, anchoring.records().clone(), replica.tip(), anchoring.pinned());
        anchoring.set_records(&mut cx, checkpoints.records());
        Self {
            training,
            keeper: Keeper::new(replica.tip()),
            checkpoints,
            anchoring,
            clearance: Clearance::default(),
            absent_voters: AbsentVoters::default(),
            started_at: now,
            hearsay: Hearsay::default(),
            has_caught_up_in_private: false,
            asked_anchors_at: None,
            has_conflict: false,
            refused_logs: BTreeMap::new(),
            filling: Filling::default(),
            amendments_timer: ReportTimer::default(),
            job_texts: Default::default(),
            offering: Default::default(),
            unsealed_close_at: None,
            missed_seals: MissedSeals::default(),
            log_gaps: LogGaps::default(),
            round: None,
            lobby: Lobby::new(&cx, &start.addresses),
            rendezvous: Rendezvous::default(),
            punching: Punching::default(),
            desk: Desk::default(),
            uplink: Uplink::default(),
            exchange: Exchange::default(),
            lender: Lender::default(),
            strays: VecDeque::new(),
            doing: Default::default(),
            has_sent: Default::default(),
            outliers: Default::default(),
            finishing: Finishing::default(),
            sleep: finish::Sleep::default(),
            trains: start.trains,
            life: Life::Running,
            replica,
            cx,
        }
    }

    /// Gives a peer that has just started what it last asked to [remember](Action::RememberNorms).
    pub fn with_norms(mut self, stored: NormMemory) -> Self {
        self.training.own_norms.recall(stored);
        self
    }

    /// Gives it the seal of the [download](crate::Work::StoreDownload) on its disk, if there is one.
    pub fn with_download(mut self, seal: Option<UncheckedSeal>) -> Self {
        let cx = &self.cx;
        if let Some(seal) = seal.and_then(|it| it.check(&cx.charter, cx.anchors.organiser(), &*cx.signer).ok()) {
            self.replica.find_download(seal);
        }
        self
    }

    /// Takes in an event.
    pub fn handle(&mut self, now: Time, event: Event) {
        self.cx.set_time(now);
        match event {
            Event::Finished { job, output } => self.on_finished(job, output.as_deref()),
            _ if !self.life.takes_part() => {}
            Event::Received { from, message, payload } if from != self.cx.me.id => {
                self.cx.heard(from);
                Detours::on_direct(&mut self.cx, from, Some(&message));
                self.mend_interruptions();
                self.on_received(from, message, payload);
            }
            Event::Received { .. } => {}
            Event::Heard(peer) => {
                Detours::on_direct(&mut self.cx, peer, None);
                self.mend_interruptions();
                self.cx.heard_bytes(peer);
            }
            Event::Met(contact) => self.on_met(contact),
            Event::Punched(peer) => self.on_punched(peer),
            // That is the direct way, which was known to be broken.
            Event::Lost(peer) if self.cx.detours.lead_to(peer) => {}
            Event::Lost(peer) => self.on_lost(peer),
            Event::Reachable(address) => {
                self.cx.me.address = address;
                self.cx.wake_soon();
            }
            Event::Untested(peer, _) if !self.cx.trusts(peer) => {}
            Event::Untested(peer, address) => self.lobby.on_untested(&mut self.cx, peer, address),
            Event::Found(addresses) => {
                self.lobby.on_found(&mut self.cx, &addresses, self.round.as_ref().map(|round| &*round.plan));
            }
            Event::Listed(addresses) => {
                let works = self.turnout().is_some_and(|turnout| turnout.lively);
                let working = self.round.as_ref().filter(|_| works).map(|round| &*round.plan);
                Rendezvous::on_listed(&mut self.cx, addresses, working);
            }
            Event::Unannounced => self.rendezvous.on_unannounced(),
            Event::Measured { job, length } => {
                self.training.on_measured(job, length);
                self.keeper.on_measured(job, length);
            }
            Event::Proved { job } => self.training.on_proved(&self.cx, job),
            Event::Revised { job, contribution } => self.training.on_revised(job, contribution),
            Event::Computed(computed) => {
                self.training.on_computed(&mut self.cx, &computed);
                self.train();
            }
            Event::Reread { stored, updates, unreadable } => {
                self.checkpoints.on_reread(&mut self.cx, stored, updates, unreadable);
            }
            Event::LogGaps(lacked) => self.on_log_gaps(lacked),
            Event::LogSearched { peer, seal } => self.on_log_searched(peer, seal),
            Event::Space(space) => self.checkpoints.on_space(space),
            Event::Unsent { message, chunk } => {
                self.replica.on_unsent(&mut self.cx, &mut self.exchange, &message, chunk)
            }
            Event::Read(number) => self.begin_read(number),
            Event::Offer(offer) => self.on_own_offer(offer),
            Event::Claimed => self.anchoring.on_claimed(),
            Event::Leave if self.life == Life::Running => {
                let owed = if self.trains { usize::MAX } else { 0 };
                self.life = Life::Resigning { until: self.cx.now + RESIGNING_LIMIT, owed };
                self.replica.is_leaving = true;
                self.cx.wake_soon();
            }
            Event::Leave => {}
        }
        self.settle();
    }

    /// Lets time pass.
    pub fn tick(&mut self, now: Time) {
        self.cx.set_time(now);
        for peer in self.cx.begin_tick() {
            self.on_lost(peer);
        }
        self.uplink.advance(&mut self.cx);
        // Mostly on its group's word, since a peer that is merely cut off from some looks much the same to itself.
        self.round.iter_mut().for_each(|round| round.has_collapsed |= self.uplink.has_collapsed(&self.cx));
        let evicted = self.round.as_ref().is_some_and(Round::is_evicted);
        let mut clogged = if evicted { self.uplink.unclog(&self.cx) } else { Vec::new() };
        // Its group's leader would take a closed connection for its death, and leave it out of a roster made just then.
        clogged.retain(|&peer| self.round.as_ref().is_none_or(|round| round.leader() != peer));
        for peer in clogged.into_iter().chain(self.uplink.overdue(&self.cx)) {
            self.cx.act(Action::Hangup(peer));
            self.on_lost(peer);
        }
        if self.life.takes_part() {
            self.advance();
        }
        self.settle();
    }

    /// Takes the driver's word that the machine may have been paused, though [`Time`] shows no gap. No epoch is backed
    /// from the next tick on, until the peer has heard from a quorum anew.
    pub fn suspect_pause(&mut self) {
        self.cx.wakes += 1;
        self.on_long_sleep();
    }

    /// When [`tick`](Self::tick) is next due. Any event may bring this forward.
    pub fn wake_at(&self) -> Time {
        self.cx.wake_at
    }

    /// How many times longer than usual it waits for others, since its own ticks come late. A driver should stretch its
    /// timeouts and retries as much.
    pub fn stretch(&self) -> f64 {
        self.cx.stretch()
    }

    /// The next thing for the driver to do.
    pub fn poll(&mut self) -> Option<Action> {
        self.cx.actions.pop_front()
    }

    fn on_finished(&mut self, job: JobId, output: Option<&[Payload]>) {
        let cx = &mut self.cx;
        cx.finished(job);
        self.training.on_finished(cx, job, output);
        self.keeper.on_finished(cx, job, output);
        self.replica.on_finished(cx, job, output);
        if self.life == Life::Leaving && self.replica.is_carrying() {
            self.replica.conclude_carry(cx, &mut self.exchange);
            self.replica.held().into_iter().for_each(|held| self.checkpoints.store_parting(cx, held));
        }
        self.checkpoints.on_finished(cx, &mut self.replica, &mut self.exchange, job, output);
        self.anchoring.on_finished(cx, job, output.is_some());
        self.lender.on_finished(cx, &mut self.checkpoints, job, output);
        self.round.iter_mut().for_each(|round| round.on_finished(cx.now, job, output));
        cx.wake_soon();
    }

    fn on_lost(&mut self, peer: PeerId) {
        self.cx.lost(peer);
        Detours::on_lost(&mut self.cx, peer);
        self.on_interrupted(peer);
        self.mend_interruptions();
    }

    /// Where a detour has begun or ended, the peer is not taken for gone.
    fn mend_interruptions(&mut self) {
        while let Some(peer) = self.cx.detours.interrupted.pop() {
            self.on_interrupted(peer);
        }
    }

    /// Messages that were under way, to `peer` or from it, may be gone.
    fn on_interrupted(&mut self, peer: PeerId) {
        self.uplink.lost(&self.cx, peer);
        self.exchange.lost(peer);
        self.lender.lost(peer);
        self.lobby.gossip.on_lost(peer);
        self.round.iter_mut().for_each(|round| round.lost(self.cx.now, peer));
        self.cx.wake_soon();
    }

    fn info(&self) -> PeerInfo {
        let cx = &self.cx;
        let mark = self.replica.mark.epoch();
        let file = self.anchoring.working_file(cx).filter(|_| !self.awaits_claim());
        let file = if self.checkpoints.has_hung() { Some(FileId::UNREAD) } else { file };
        let started =
            Started { mark, is_off_branch: self.checkpoints.reached_off_branch(cx, mark, self.replica.tip()), file };
        let disk_failed = self.checkpoints.has_disk_failed(cx)
            || self.checkpoints.has_unreadable_file()
            || self.anchoring.is_out_of_order(cx);
        PeerInfo {
            contact: cx.me,
            uplink: if cx.is_spared { BytesPerSecond(0) } else { self.uplink.promised(cx) },
            capacity: self.uplink.capacity.told,
            checkpoints: self.checkpoints.listed(cx, self.replica.tip()),
            disk_failed: disk_failed && cx.stranger.is_none(),
            is_capped: cx.is_capped && cx.charter.speaks_3003(),
            invitation: cx.invitation,
            stranger: cx.stranger.map(|invitation| Stranger { invitation, has_defaulted: false }),
            wakes: cx.wakes,
            started: self.replica.is_held_back.then_some(started),
        }
    }

    /// Whether it is within one epoch of its tip, and its disk has nothing better.
    fn is_ready(&self) -> bool {
        self.replica.is_ready() && !self.checkpoints.is_reading()
    }

    /// Whether it takes a seat though the reading of its state hangs, since the others may have nobody else to call on.
    /// It neither votes nor answers until that has ended, and they count it as away.
    fn leaders_unread(&self) -> bool {
        let is_sole = |round: &Round| round.plan.dialable().all(|info| info.contact.id == self.cx.me.id);
        self.checkpoints.has_hung()
            && self.replica.is_held_back
            && self.cx.me.address.is_some()
            && self.round.as_ref().is_none_or(is_sole)
    }

    /// Whether it takes a seat though its mark fails. Voters that have just started vote only once their roster has a
    /// quorum or a running member, and a full disk gets room only by an anchor.
    fn sits_to_vote(&self) -> bool {
        let may_be_awaited = |round: &Round| round.plan.elders().any(|info| info.started.is_some());
        self.cx.anchors.age(self.cx.now).is_none()
            && self.is_voter()
            && self.anchoring.working_file(&self.cx).is_some()
            && self.round.as_ref().is_some_and(may_be_awaited)
    }

    /// Brings every state machine up to date with the others, and with the time.
    fn advance(&mut self) {
        self.leave_outdated_round();
        if self.round.is_none() {
            self.follow_course();
        }
        let has_relief = |Round { plan, .. }: &Round| {
            let (bytes, open) = (self.cx.charter.bytes(Stage::Update), self.training.open_times.usual());
            plan.can_spare_capped(plan.home_of(self.cx.me.id), self.uplink.advertised(), bytes, open)
        };
        self.cx.is_spared =
            self.cx.is_capped && self.cx.charter.speaks_3003() && self.round.as_ref().is_some_and(has_relief);
        self.pass_amendments_on();
        self.ask_for_job_texts();
        self.pass_offers_on();
        if self.life == Life::Running {
            self.assure();
        }
        self.fetch_missed_seals();
        self.punch();
        if let Some((round, part_bytes)) = self.round.as_ref().and_then(|round| Some((round, round.part_bytes()?))) {
            self.uplink.capacity.lateness = round.lateness();
            self.uplink.capacity.update(self.uplink.advertised(), part_bytes);
        }
        let rehearse = self.round.as_ref().and_then(|round| round.to_rehearse(&self.cx, &self.exchange));
        self.replica.advance(&mut self.cx, &mut self.exchange, rehearse);
        let (mates, guest) = self.round.as_ref().map_or((&[][..], true), |round| (&round.mates, round.seat.is_none()));
        let closing =
            self.round.as_ref().is_some_and(|round| round.outlook(self.cx.now).within() == Some(Duration::ZERO));
        if self.replica.fetch(&mut self.cx, &mut self.exchange, mates, guest, closing) {
            self.round = None;
        }
        self.replica.keep_download(&mut self.cx, &self.exchange, |cx| self.checkpoints.has_room_for_download(cx));
        self.train();
        match self.advance_round() {
            Some(Outcome::Sealed(seal)) => self.publish(seal),
            Some(Outcome::Regroup(roster)) => self.start_view(roster, true),
            None => {}
        }
        // Its own shards go first, since the draft waits for them.
        if let Some(round) = self.round.as_ref().filter(|_| rehearse.is_none() && !self.keeper.is_stepping())
            && let Some(update) = round.to_foresee(&self.cx, &self.exchange)
        {
            self.replica.foresee(&mut self.cx, &self.exchange, (&round.parent, round.plan.id), update);
        }
        self.answer_strays();
        self.make_anchors();
        self.advance_reads();
        self.ask_witnesses();
        self.ask_for_earlier();
        self.fill_log_gaps();
        self.watch_quorum_behind();
        self.look_around();
        self.look_for_finish();
        self.look_for_unsealed_close();

        let cx = &mut self.cx;
        self.lender.advance(cx);
        self.checkpoints.lent = self.lender.lent().collect();
        self.checkpoints.proposed_floor = self.anchoring.proposed_floor();
        self.checkpoints.cannot_vote = self.anchoring.is_out_of_order(cx);
        self.checkpoints.has_conflict = self.has_conflict;
        let tip = self.replica.tip();
        let plan = self.round.as_ref().map_or(tip.plan(), |round| &round.plan);
        Detours::advance(cx, plan, tip.closed);
        self.checkpoints.advance_reservation(cx, &self.replica, &mut self.exchange, self.anchoring.synced_records());
        self.checkpoints.advance(cx, &self.replica, plan, self.anchoring.pinned(), &mut self.exchange);
        self.anchoring.set_records(cx, self.checkpoints.records());
        // After a blackout or a cut, it may be that nobody who can be dialled has the state.
        let stalled = self.round.iter().filter(|_| self.exchange.has_stalled(cx, HEARTBEAT));
        // And in a crowd of newcomers, the dialable uplinks are too few for all who cannot be dialled.
        let punched = self.round.iter().filter(|_| guest).flat_map(|it| &it.mates).filter(|it| it.address.is_none());
        let hidden: Vec<Contact> = stalled.flat_map(Round::hidden_donors).chain(punched.copied()).collect();
        self.exchange.sweep(cx, &self.uplink, |cx| {
            let hidden = hidden.choose(&mut cx.rng).filter(|_| cx.rng.random());
            hidden.copied().or_else(|| pick_donor(cx, tip, plan))
        });
        if let Some(round) = self.round.as_ref().filter(|_| cx.one_state) {
            self.exchange.enlist(cx, &round.mates);
        }
    }

    fn on_punched(&mut self, peer: PeerId) {
        self.cx.send(peer.into(), Message::Ping(Vec::new()));
        if !self.replica.is_ready() {
            self.punching.add_fellow(peer);
            self.exchange.suggest(&self.cx, peer.into());
        }
    }

    fn punch(&mut self) {
        let Some(round) = &mut self.round else { return };
        let needs_donors = self.cx.one_state && !self.replica.is_ready() && round.seat.is_none();
        self.punching.advance(&mut self.cx, &round.plan, round.leader(), needs_donors);
        round.mates.retain(|mate| mate.address.is_some());
        round.mates.extend(self.punching.mates(&self.cx, &round.plan));
        round.mates.extend(self.punching.fellows(&self.cx).filter(|_| round.seat.is_none()));
    }

    /// Whether its next contribution to a planned epoch would be a further one.
    fn is_topping_up(&self, round: &Round) -> bool {
        round.window_end().is_some() && self.training.top_up().is_some()
    }

    /// How long a contribution cut now would take to reach its owners.
    fn upload_time(&self, round: &Round, format: Option<Format>, is_late: bool) -> Duration {
        let bytes = self.cx.charter.upload_bytes(format) + self.training.bytes_set_aside()[0];
        let sending = round.time_to_upload(&self.uplink, bytes, is_late);
        self.with_margin(round, format, sending) + round.backlog(&self.cx, &self.uplink)
    }

    /// The same for its first contribution to the next epoch.
    fn next_upload_time(&self, round: &Round, format: Option<Format>) -> Duration {
        let bytes = self.cx.charter.upload_bytes(format) + self.training.bytes_set_aside()[1];
        self.with_margin(round, format, round.next_time_to_upload(&self.uplink, bytes))
    }

    fn with_margin(&self, round: &Round, format: Option<Format>, sending: Duration) -> Duration {
        let margin = if format.is_some() { (sending / 2).clamp(CUT_MARGIN, FORECAST_DELAY) } else { CUT_MARGIN };
        let margin = if round.window_end().is_some() { margin.max(self.training.timings().2) } else { margin };
        sending + margin
    }

    fn train(&mut self) {
        if let Some(held) = self.replica.position() {
            self.training.count_lost(&self.cx, held);
        }
        let Some(round) = self.round.as_ref().filter(|_| self.life == Life::Running) else {
            return;
        };
        let (mark, epoch) = (&self.replica.mark, round.parent.epoch);
        let may_train = mark.epoch() <= epoch && round.may_close(&self.cx);
        let means = round.means(&self.uplink, &self.training, CUT_MARGIN);
        let parts = round.parts(&self.training, &self.uplink, means);
        let next_cut_in = self.training.open_times.seal_in(self.cx.now).zip(means).and_then(|(seal_in, means)| {
            let upload = means.upload(self.cx.charter.upload_bytes(parts[1].format)) + means.encoding.get();
            Some(round.next_close_in(self.cx.now, seal_in)?.saturating_sub(upload)).filter(|&cut_in| cut_in <= seal_in)
        });
        // To encode would take the cores from what holds the seal up.
        let next_cut_in = next_cut_in.filter(|_| !round.is_awaited(self.cx.now));
        let (outlook, window) = (round.outlook_for_cut(self.cx.now), round.window_end().map(|at| at - self.cx.now));
        // The last round's forecast counted on all of them, and so asks for no top-up.
        let outlook = if self.training.has_more_than_it_has_cut() { round.outlook(self.cx.now) } else { outlook };
        let least_upload = |format| self.upload_time(round, format, window.is_some());
        let for_now =
            |planned| formats::for_now(&self.cx.charter, planned, (outlook, window), |it| least_upload(Some(it)));
        let format = parts[0].format.map(for_now);
        let task = Task {
            state: self.replica.shown().filter(|_| may_train).map(|held| (&held.seal, &held.state)),
            may_offer: may_train && mark.allows(epoch),
            outlook,
            share: round.share(),
            seats: round.plan.roster.0.len(),
            format,
            upload: self.upload_time(round, format, self.is_topping_up(round)),
            least_upload: least_upload(format),
            backlog: round.backlog(&self.cx, &self.uplink),
            head_start: round.head_start(),
            parts,
            window,
            next_cut_in,
        };
        match round.seat {
            Some(_) => self.training.advance(&mut self.cx, &task),
            None => self.training.work_ahead_as_guest(&mut self.cx, &task),
        }
    }

    fn advance_round(&mut self) -> Option<Outcome> {
        let (has_missed_straggler, must_fork) = (self.has_missed_straggler(), self.must_fork());
        let round = self.round.as_ref()?;
        let (info, means) = (self.info(), round.means(&self.uplink, &self.training, CUT_MARGIN));
        let parts = round.parts(&self.training, &self.uplink, means);
        let upload = self.upload_time(round, parts[0].format, self.is_topping_up(round));
        let next_upload = self.next_upload_time(round, parts[1].format);
        let ready = self.is_ready() || self.replica.is_ready() && self.leaders_unread();
        // A peer that cannot write its mark will offer nothing, so neither the forecast nor the roster may count on it.
        let can_mark = !self.replica.mark.is_failing(&self.cx);
        let ready = ready && (can_mark || self.sits_to_vote());
        let may_sum = self.may_sum();
        let (round, mark) = (self.round.as_mut()?, self.replica.mark.epoch());
        let may_train = mark <= round.parent.epoch && round.may_close(&self.cx);
        let pace = self.training.pace(&self.cx, upload).filter(|_| ready && can_mark && may_train);
        // A holder is behind until it has synced the last update, or a blackout could cost two epochs.
        let syncing_for = self.checkpoints.syncing_for(&self.cx);
        // To hold a seal back does not mend a disk, or end a step that hangs.
        let behind_for = self.replica.behind_for(&self.cx).or(syncing_for);
        let behind_for = behind_for.filter(|_| !self.replica.mark.is_failing(&self.cx) && !self.cx.is_step_overdue());
        let announced = self.replica.has_announced();
        // The round skips for this as it would for a real mark.
        let mark = if must_fork { mark.max(round.parent.epoch.next()) } else { mark };
        let status = Status {
            info,
            ready,
            behind_for,
            has_missed_straggler,
            announced,
            may_sum,
            owes_sum: self.cx.owes_sum_from_before(round.entered_at),
            mark: if announced { mark } else { mark.max(self.hearsay.epoch(self.cx.anchors.newest())) },
            pace,
            next_pace: self
                .training
                .next_pace(&self.cx, next_upload)
                .filter(|_| !round.head_start().is_zero() || round.window_end().is_some()),
            means: means.filter(|_| parts[0].format.is_some() && self.cx.charter.speaks_3003()),
            norms: self.training.norms(&self.cx, pace.is_some()),
            offers: self.training.offers(),
            uplink: &self.uplink,
            links: self.punching.links(&round.plan),
        };
        round.advance(&mut self.cx, &status, &self.replica, &mut self.exchange, &mut self.keeper)
    }

    /// Ends every call: delivers what this peer has sent to itself, and fills the uplink.
    fn settle(&mut self) {
        if let Life::Resigning { until, owed } = self.life
            && self.cx.now >= until
            && (1..owed).contains(&self.last_copies_of_update())
        {
            self.life = Life::Resigning { until: until + LAST_UPDATE_LIMIT, owed: self.last_copies_of_update() };
            // A user who is in a hurry does not wait so long.
            self.replica.held().into_iter().for_each(|held| self.checkpoints.store_parting(&mut self.cx, held));
        }
        if let Life::Resigning { until, .. } = self.life
            && (self.cx.now >= until || !self.is_needed())
        {
            // A large state takes seconds to store, for which its round should not wait.
            if let Some(round) = self.round.as_ref().filter(|_| self.cx.one_state) {
                let peers = round.leaders().chain(round.followers().map(|follower| follower.id));
                let me = self.cx.me.id;
                peers.filter(|&peer| peer != me).for_each(|peer| self.cx.act(Action::Hangup(peer)));
            }
            (self.life, self.round) = (Life::Leaving, None);
            self.replica.conclude_carry(&mut self.cx, &mut self.exchange);
            self.replica.held().into_iter().for_each(|held| self.checkpoints.store_parting(&mut self.cx, held));
            self.keeper.store(&mut self.cx);
        }
        let is_busy =
            || self.checkpoints.is_writing() || self.replica.is_carrying() || self.keeper.is_storing(&self.cx);
        if self.life == Life::Leaving && !is_busy() {
            self.life = Life::Left;
            self.cx.act(Action::Stop);
        }
        let mut has_room = false;
        while self.life.takes_part() {
            self.mend_interruptions();
            has_room = self.fill_uplink();
            let Some((message, payload)) = self.cx.loopback.pop_front() else { break };
            self.on_message(self.cx.me.id, message, payload);
        }
        if has_room {
            self.uplink.rest(&self.cx);
        }
        for (at, activity) in Activity::ALL.into_iter().enumerate() {
            let doing = self.is_doing(activity);
            if std::mem::replace(&mut self.doing[at], doing) != doing {
                self.cx.note(Note::Doing(activity, doing));
            }
        }
    }

    /// Whether others would lose by its leaving at this moment.
    fn is_needed(&self) -> bool {
        self.anchoring.is_needed(&self.cx)
            || self.last_copies_of_update() > 0
            || self.round.as_ref().is_some_and(|round| round.counts_on_this_peer(self.cx.now))
    }

    /// How many chunks of the newest update would go with this peer, though others in its round still need them.
    fn last_copies_of_update(&self) -> usize {
        let tip = self.replica.tip();
        let root = tip.update_root().filter(|_| tip.plan().roster.0.len() > 1);
        root.map_or(0, |root| self.exchange.last_copies(&self.cx, root))
    }

    /// Sends chunks while there are any and there is room. True if room is left.
    fn fill_uplink(&mut self) -> bool {
        while self.uplink.has_room(&self.cx) {
            if !self.send_chunk() {
                return true;
            }
        }
        false
    }

    /// Sends the most urgent chunk that there is.
    fn send_chunk(&mut self) -> bool {
        let Some(class) = SendClass::ALL.into_iter().find(|&class| self.send_chunk_of(class)) else { return false };
        if !std::mem::replace(&mut self.has_sent[class as usize], true) {
            self.cx.note(Note::FirstSent(class));
        }
        true
    }

    fn send_chunk_of(&mut self, class: SendClass) -> bool {
        let (cx, uplink, exchange) = (&mut self.cx, &mut self.uplink, &mut self.exchange);
        match class {
            SendClass::CatchUpTurn => {
                if exchange.is_catch_up_turn(cx) && exchange.serve(cx, uplink, true) {
                    return true;
                }
                exchange.is_claim_due(cx, uplink, || self.round.as_ref().is_some_and(|it| it.has_tight_upload(cx)))
                    && (self.round.as_mut().is_some_and(|round| round.push_chunk(cx, uplink))
                        || exchange.serve_claimed(cx, uplink))
            }
            SendClass::StarvedLoan => self.lender.is_starved(cx) && self.lender.serve(cx, uplink),
            SendClass::StarvedOrder => {
                let is_busy = self.round.as_ref().is_some_and(|it| it.is_doing(cx, exchange, Activity::Contributing));
                is_busy && exchange.serve_starved(cx, uplink)
            }
            SendClass::Parting => self.life != Life::Running && exchange.serve(cx, uplink, false),
            SendClass::Round => self.round.as_mut().is_some_and(|round| {
                round.serves_first(cx.now) && exchange.serve_named(cx, uplink) || round.feed(cx, uplink)
            }),
            SendClass::OwedCatchUp => exchange.owes_catch_up(cx) && exchange.serve(cx, uplink, true),
            SendClass::Update if self.round.as_ref().is_some_and(Round::is_previewing) => {
                exchange.serve_without_queueing(cx, uplink)
            }
            SendClass::Update => exchange.serve(cx, uplink, false),
            SendClass::CatchUp => exchange.serve(cx, uplink, true),
            SendClass::Loan => self.lender.serve(cx, uplink),
            SendClass::Filler => self.send_filler().is_some(),
        }
    }

    /// Sends a chunk only to time it, to the least busy of this peer's mates.
    fn send_filler(&mut self) -> Option<()> {
        // The guest of a lone peer needs its speed too, to tell which of the two links is the slow one.
        let needs_speed = |round: &Round| round.seat.is_some() || round.plan.roster.0.len() == 1;
        let round = self.round.as_ref().filter(|round| {
            needs_speed(round) && self.uplink.wants_filler(&self.cx, self.training.open_times.usual())
        })?;
        let chunk = self.replica.offered()?.state.first()?.clone();
        let heard = round.mates.iter().filter(|mate| !self.cx.was_lost(mate.id) && !self.cx.detours.lead_to(mate.id));
        // A stranger could be slow to acknowledge, and so spoil the measurement.
        let is_trusted = |mate: &&Contact| round.plan.info_of(&mate.id.key).is_none_or(|it| !it.is_stranger());
        let any_trusted = heard.clone().any(|mate| is_trusted(&mate));
        let heard =
            heard.filter(|mate| self.uplink.is_open_to(&self.cx, mate.id) && (is_trusted(mate) || !any_trusted));
        let loads = heard.filter_map(|mate| Some((self.uplink.load_on(&self.cx, mate.id)?, *mate)));
        let (_, mate) = loads.min_by_key(|(load, mate)| (*load, mate.id.incarnation ^ self.cx.me.id.incarnation))?;
        self.uplink.send(&mut self.cx, mate, Label::Filler, chunk);
        Some(())
    }

    /// Whether it has nothing to send or fetch, and its round cannot close until there are more samples.
    fn awaits_samples(&self) -> bool {
        let is_open = |round: &Round| !matches!(round.outlook(self.cx.now), Outlook::Closing | Outlook::Drafted);
        self.round.as_ref().is_some_and(is_open) && !self.is_doing(Activity::Contributing) && !self.is_fetching_update()
    }

    fn is_fetching_update(&self) -> bool {
        self.replica.tip().update_root().is_some_and(|root| self.exchange.is_partial(root))
    }

    #[inline(always)]
    fn is_doing(&self, activity: Activity) -> bool {
        let in_round = self.round.as_ref().is_some_and(|round| round.is_doing(&self.cx, &self.exchange, activity));
        match activity {
            Activity::Averaging => in_round || self.is_fetching_update() && self.replica.is_ready(),
            Activity::Applying => self.replica.is_stepping(),
            Activity::Serving => self.exchange.is_serving_state(&self.cx),
            Activity::CatchingUp => !self.replica.is_ready(),
            Activity::Checkpointing => self.checkpoints.is_writing() && self.life.takes_part(),
            _ => in_round,
        }
    }
}

/// Someone who may have what this peer lacks: now and then one of the tip's deciders, who held its whole update, and
/// otherwise the faster of two peers drawn from the roster.
fn pick_donor(cx: &mut Context, tip: &Seal, plan: &Plan) -> Option<Contact> {
    let decider = tip.deciders.choose(&mut cx.rng).and_then(|&decider| plan.seat_of(decider));
    if let Some(seat) = decider.filter(|_| cx.rng.random_ratio(1, 4)) {
        return Some(plan.contact(seat));
    }
    let mut draw = || plan.servers.choose(&mut cx.rng).map(|&seat| plan.info(seat));
    [draw()?, draw()?].into_iter().max_by_key(|info| info.uplink).map(|info| info.contact)
}
