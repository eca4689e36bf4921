//! Follows a peer on its network thread: keeps its status and its month's account, and says when it should leave.

use std::num::NonZeroU64;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use swarmstep_protocol::{
    Activity, Assurance, Charter, Halt, Peer, PeerKey, Seal, SealName, Snapshot, Time, Unsound, Voters,
};
use swarmstep_tensor::Stage;
use tracing::warn;

use super::board::{Board, Present};
use super::ledger::Ledger;
use super::outliers::Outliers;
use super::report::{CatchUp, Measures, Phase, Progress, Traffic, Warning};
use super::rhythm::{Rhythm, UNCOUNTED_EPOCHS};
use super::slow_link::{Judge, Look};
use super::stalls::{self, Stalls};
use super::waits::{Awaited, Wait, Waits};
use crate::admission::Admission;
use crate::caps::{Account, Budget, Meter, Usage};
use crate::clock::Moment;
use crate::disk::{TrafficFile, last_epoch};
use crate::{Config, MonthlyCap, StopError};

/// The ledger is written at most this often, so a kill loses the epochs of this long.
const LEDGER_GAP: Duration = Duration::from_secs(5);
/// After the passes are written, the next writing waits this long for each of them: a minute for 3,000.
const GAP_PER_PASS: Duration = Duration::from_millis(20);
/// Without a cap, the month's count is written this often.
const USAGE_GAP: Duration = Duration::from_secs(30);
/// A trainer is warned when so many of its gradients in a row have been refused.
const REFUSALS: u32 = 3;
/// Discarded epochs, conflicts, and batches that another peer had too stay among the warnings for this long.
const EVENT_SHOWN: Duration = Duration::from_secs(300);

/// See [`Config`](crate::Config).
pub(crate) struct Settings {
    trains: bool,
    keeps_status: bool,
    max_upload_bytes_per_s: Option<NonZeroU64>,
    budget: Option<Budget>,
    month_begins_on: u8,
    slow_link_patience: Option<Duration>,
}

impl Settings {
    pub(crate) fn of(config: &Config, trains: bool) -> Self {
        let &Config { keeps_status, max_upload_bytes_per_s, month_begins_on, slow_link_patience, .. } = config;
        let budget = Budget::of(config);
        Self { trains, keeps_status, max_upload_bytes_per_s, budget, month_begins_on, slow_link_patience }
    }
}

/// Files for another thread to write.
pub(crate) struct Paperwork {
    folder: PathBuf,
    ledger: Option<Arc<Ledger>>,
    passes: Option<Arc<Admission>>,
    usage: Option<Usage>,
    usage_failed: Arc<AtomicBool>,
    last_epoch: Option<u64>,
    is_run_closed: bool,
}

impl Paperwork {
    /// Takes over whatever `later` has. Each file is written whole, so only its newest contents matter.
    pub(crate) fn update(&mut self, later: Self) {
        self.ledger = later.ledger.or(self.ledger.take());
        self.passes = later.passes.or(self.passes.take());
        self.usage = later.usage.or(self.usage.take());
        self.last_epoch = later.last_epoch.or(self.last_epoch);
        self.is_run_closed |= later.is_run_closed;
    }

    pub(crate) fn write(self) {
        if let Some(Err(error)) = self.usage.map(|usage| TrafficFile::of(&self.folder).write(&usage)) {
            warn!("{error}");
            self.usage_failed.store(true, Relaxed);
        }
        if let Some(Err(error)) = self.passes.map(|admission| admission.save_passes()) {
            warn!("{error}");
        }
        self.ledger.inspect(|ledger| Ledger::file(&self.folder).write(ledger));
        self.last_epoch.inspect(|&epoch| last_epoch::write(&self.folder, epoch));
        if self.is_run_closed {
            crate::disk::closing::note(&self.folder);
        }
    }
}

pub(crate) struct Watcher {
    pub meter: Arc<Meter>,
    settings: Settings,
    folder: PathBuf,
    me: PeerKey,
    /// Whether the organiser has closed the run, and it needs this peer no longer.
    is_run_closed: bool,
    /// How many epochs had closed when the trainer last rested.
    rested_at: Option<u64>,
    charter: Arc<Charter>,
    contribution_bytes: u64,
    /// On average over a state, whose last chunks are short.
    chunk_bytes: u64,
    board: Arc<Board>,
    /// For the names of the volunteers.
    admission: Arc<Admission>,
    present: Present,
    /// Copied once for each seal, since the board and the disk's thread share the last one.
    ledger: Arc<Ledger>,
    unwritten: bool,
    ledger_due: Time,
    passes_due: Time,
    usage_due: Time,
    /// Raised by the disk's thread.
    usage_failed: Arc<AtomicBool>,
    account: Account,
    rhythm: Rhythm,
    outliers: Outliers,
    stalls: Stalls,
    waits: Waits,
    judge: Option<Judge>,
    /// The most that the present download has lacked, so that its bar does not empty when a part of it is finished.
    download_chunks: u64,
    /// The warning of the last branch that it gave up, and when that was.
    discard: Option<(Time, Warning)>,
    /// The era and the head's updates in the anchor that it started with, until it has caught up. Then, if it has fewer
    /// updates than that, the warning.
    reached: Option<(u64, u64)>,
    went_back: Option<Warning>,
    conflict_at: Option<Time>,
    /// The peer's count of epochs in which another peer had one of its batches, and when that last grew.
    shared: Option<(u64, Time)>,
}

impl Watcher {
    /// Only reads the folder.
    pub(crate) fn new(
        settings: Settings,
        folder: &Path,
        charter: &Arc<Charter>,
        me: PeerKey,
        board: Arc<Board>,
        admission: Arc<Admission>,
    ) -> Result<Self, MonthlyCap> {
        let meter = Meter::new(settings.max_upload_bytes_per_s);
        let today = Account::today();
        let opening = (Usage::of_month(folder, today, settings.month_begins_on), today);
        let mut watcher = Self {
            account: Account::open(opening, settings.budget, meter.clone(), charter.state_bytes())?,
            meter,
            folder: folder.into(),
            me,
            charter: charter.clone(),
            contribution_bytes: charter.bytes(Stage::Contribution),
            chunk_bytes: charter.model.state_values() * size_of::<f32>() as u64
                / u64::from(charter.model.state_chunks()),
            board,
            admission,
            present: Present { trains: settings.trains, ..Present::default() },
            ledger: Arc::new(Ledger::open(folder, charter, me)),
            unwritten: true,
            is_run_closed: false,
            rested_at: None,
            ledger_due: Time::default(),
            passes_due: Time::default(),
            usage_due: Time::default(),
            usage_failed: Arc::default(),
            rhythm: Rhythm::default(),
            outliers: Outliers::default(),
            stalls: Stalls::new(charter.checkpoint_every),
            judge: settings.slow_link_patience.map(|patience| Judge::new(patience, charter.bytes(Stage::Update))),
            download_chunks: 0,
            discard: None,
            reached: None,
            went_back: None,
            conflict_at: None,
            waits: Waits::default(),
            shared: None,
            settings,
        };
        watcher.post();
        Ok(watcher)
    }

    /// Takes the next seal of the peer's history.
    pub(crate) fn enter(&mut self, now: Time, peer: &Peer, seal: &Seal, admission: &Admission) {
        if self.settings.keeps_status {
            let snapshot = peer.snapshot();
            self.rhythm.look(now, &snapshot, self.me, self.meter.moved_bytes());
            self.outliers.look(now, self.me, &snapshot.outliers, |key| Some(admission.volunteer_of(key)?.name));
            let norm = snapshot.gradient_norm.filter(|norm| snapshot.outliers.0 == seal.epoch && norm.is_finite());
            let measures = Measures {
                learning_rate: seal.charter(&self.charter).model.rate(seal.closed),
                gradient_norm: norm.map(f64::from),
                time: self.rhythm.time_of(seal.hash()),
            };
            let ledger = Arc::make_mut(&mut self.ledger);
            ledger.enter(
                peer.anchors().newest(),
                seal,
                peer.charter().is_open(),
                self.rhythm.duration_of(seal.hash()),
                measures,
            );
            ledger.name(|key| Some(admission.volunteer_of(key)?.name.to_string()));
            // This asks around for those who only help, so that they count as seen.
            seal.roster.0.iter().for_each(|member| _ = admission.volunteer_of(&member.info.contact.id.key));
            self.unwritten = true;
        }
    }

    /// Takes a seal from a gap in that history.
    pub(crate) fn enter_earlier(&mut self, now: Time, seal: &Seal) {
        // This asks around for their names, which `credit` will want.
        seal.roster.0.iter().for_each(|member| _ = self.admission.volunteer_of(&member.info.contact.id.key));
        if self.ledger.has_unproved() {
            self.unwritten = true;
            if let epochs @ 1.. = Arc::make_mut(&mut self.ledger).enter_earlier(seal) {
                self.discard(now, epochs);
            }
        }
    }

    /// Takes an epoch that the protocol has announced. No other is ever shown as this peer's.
    pub(crate) fn announce(&mut self, seal: &Seal, assurance: Assurance, peer: &Peer) {
        self.account.on_caught_up();
        if self.settings.keeps_status {
            self.board.backing().follow(peer.anchors().newest());
            self.board.backing().announce(Moment::now(), seal, assurance);
            self.present.waits_for = None;
            self.post();
        }
    }

    /// Takes the news that the peer has given up so many epochs for another branch.
    pub(crate) fn discard(&mut self, now: Time, epochs: u64) {
        if self.settings.keeps_status {
            let warning = Warning::Discarded { epochs };
            // Also for a user who shows no progress and asks for no status.
            warn!("{warning}");
            self.present.epochs_discarded += epochs;
            self.discard = Some((now, warning));
        }
    }

    /// To be called after each tick. An error is a reason to leave.
    pub(crate) fn look(&mut self, now: Time, peer: &Peer) -> Result<(), StopError> {
        if !self.settings.keeps_status && self.settings.budget.is_none() && self.judge.is_none() {
            return Ok(());
        }
        let (protocol, peer) = (peer, peer.snapshot());
        self.is_run_closed |= peer.finish.is_some() && peer.tip.halt() == Some(Halt::Closed);
        self.contribution_bytes = protocol.charter().bytes(Stage::Contribution);
        self.judge.iter_mut().for_each(|judge| judge.update_bytes = protocol.charter().bytes(Stage::Update));
        self.rhythm.look(now, &peer, self.me, self.meter.moved_bytes());
        if self.settings.keeps_status {
            self.assure(now, protocol, &peer);
            self.describe(now, &peer, protocol.anchors().voters());
            for (name, evaluation) in self.admission.evaluations.newest() {
                self.unwritten |= self.ledger.evaluate(name.as_str(), evaluation);
            }
        }
        self.post();
        self.account.review(Account::today())?;
        if self.settings.budget.is_some() && self.usage_failed.load(Relaxed) {
            return Err(StopError::Uncounted);
        }
        let look = Look {
            now,
            received_bytes: self.meter.received_bytes(),
            tip_closed: peer.tip.closed,
            held_closed: peer.held.map(|held| held.closed),
            declined: peer.download.declined,
        };
        Ok(self.judge.as_mut().map_or(Ok(()), |judge| judge.look(look))?)
    }

    /// Follows what is backed and saved, and what the peer waits for.
    fn assure(&mut self, now: Time, peer: &Peer, snapshot: &Snapshot) {
        let anchor = peer.anchors().newest();
        self.board.backing().follow(anchor);
        let saved = snapshot.assurance.saved.or_else(|| self.ledger.saved_despite_orders(anchor));
        self.board.backing().look(Moment::now(), swarmstep_protocol::Assurance { saved, ..snapshot.assurance });
        self.look_back(peer, snapshot);
        if self.ledger.saved() != saved {
            Arc::make_mut(&mut self.ledger).save(saved, anchor);
            self.unwritten = true;
        }
        let stored = Vec::from_iter(self.ledger.checkpoints().filter(|&it| peer.has_stored(it)).map(|it| it.epoch.0));
        if self.ledger.stored != stored {
            Arc::make_mut(&mut self.ledger).stored = stored;
        }
        if let Some(count) = snapshot.round.and_then(|round| round.saved_copies)
            && self.ledger.holders() != Some(count)
        {
            Arc::make_mut(&mut self.ledger).count_holders(count);
            self.unwritten = true;
        }
        let wait = self.waits.look(now, Wait::of(peer, snapshot, &self.charter), snapshot.is_held_back);
        let name = |peer: &PeerKey| self.admission.volunteer_of(peer).map(|volunteer| volunteer.name.to_string());
        // Between two waits the last one is still shown.
        if matches!(wait, Some(Wait::Download { .. })) {
            *self.board.awaited() = Awaited::of(peer.donors().iter().map(name));
        } else if snapshot.assurance.waits.is_some() || matches!(wait, None | Some(Wait::Swarm)) {
            *self.board.awaited() = Awaited::of(peer.awaited().iter().map(name));
        }
        let before = std::mem::replace(&mut self.present.waits_for, wait);
        if let Some(wait) = wait.filter(|wait| before.is_none_or(|before| !before.is_like(wait))) {
            // Also for a user who shows no progress, and whose call would otherwise hang without a word.
            warn!("{}", self.board.awaited().explain(wait));
        }
    }

    /// Warns if the peer goes on from less than its own disk showed the run to have reached, unless an order says so.
    /// A blackout may cost one update.
    fn look_back(&mut self, peer: &Peer, snapshot: &Snapshot) {
        let anchor = peer.anchors().newest();
        let has_announced = self.board.backing().announced().is_some();
        let (era, had) = self.reached.get_or_insert((anchor.id.era, anchor.head.closed));
        if has_announced {
            let (had, kept) = (std::mem::take(had), snapshot.tip.closed);
            if *era == anchor.id.era && kept + 1 < had {
                // Also for a user who shows no progress and asks for no status.
                warn!("{}", Warning::WentBack { had, kept });
                self.went_back = Some(Warning::WentBack { had, kept });
            }
        }
    }

    fn describe(&mut self, now: Time, peer: &Snapshot, voters: &Voters) {
        let rests = self.board.trainer_rests.load(Relaxed);
        self.rested_at = rests.then_some(peer.tip.closed).or(self.rested_at);
        let waits = self.present.waits_for.is_some_and(|wait| !matches!(wait, Wait::Download { .. }));
        let phase = phase(peer, self.settings.trains && !rests, waits);
        let lacking = peer.download.chunks - peer.download.verified_chunks;
        self.download_chunks =
            if phase == Phase::CatchingUp { self.download_chunks.max(peer.download.chunks) } else { 0 };
        let catch_up = (phase == Phase::CatchingUp).then(|| CatchUp {
            done_bytes: (self.download_chunks - lacking) * self.chunk_bytes,
            total_bytes: self.download_chunks * self.chunk_bytes,
        });
        let progress = peer.round.and_then(|round| round.due_in).map(|due_in| {
            let whole = self.rhythm.elapsed(now) + due_in;
            let fraction = if due_in.is_zero() { 1.0 } else { 1.0 - due_in.div_duration_f64(whole) };
            Progress { fraction, due_in_s: due_in.as_secs_f64() }
        });
        let target = peer.tip.next_charter(&self.charter).target.0;
        if self.ledger.run.target_samples != target {
            Arc::make_mut(&mut self.ledger).run.target_samples = target;
            self.unwritten = true;
        }
        let warnings = self.warnings(now, peer, voters);
        let epochs_left = epochs_left(&peer.tip, &self.charter);
        self.present = Present {
            phase,
            epochs_left,
            time_left_s: epochs_left.zip(self.rhythm.usual()).map(|(epochs, each)| epochs as f64 * each.as_secs_f64()),
            is_in_touch: peer.is_in_touch,
            finish: peer.finish,
            swarm_epoch: peer.tip.epoch.0,
            batches_dropped: peer.batches_dropped,
            closed: peer.tip.closed,
            progress,
            catch_up,
            peers_online: peer.round.map_or(0, |round| round.heads),
            dialable_at: peer.address,
            is_sole_server: peer.is_sole_server,
            warnings,
            ..self.present
        };
        self.present.traffic.is_spared = peer.is_spared;
        self.present.traffic.uplink_bytes_per_s = Some(u64::from(peer.uplink.0)).filter(|&speed| speed > 0);
    }

    fn same_batches(&mut self, now: Time, peer: &Snapshot) -> Option<Warning> {
        let is_shown = |shared: Option<(u64, Time)>| shared.is_some_and(|(_, at)| now - at < EVENT_SHOWN);
        if peer.shared_epochs > self.shared.map_or(0, |(epochs, _)| epochs) {
            if !is_shown(self.shared) {
                // Also for a user who shows no progress and asks for no status.
                warn!("{}", Warning::SameBatches);
            }
            self.shared = Some((peer.shared_epochs, now));
        }
        is_shown(self.shared).then_some(Warning::SameBatches)
    }

    fn warnings(&mut self, now: Time, peer: &Snapshot, voters: &Voters) -> [Option<Warning>; 8] {
        let rows = self.same_batches(now, peer);
        let only_evaluates = self.admission.evaluations.has_reported() && peer.batches_dropped.total() == 0;
        let trainers = match peer.refusals {
            Some((REFUSALS.., unsound)) => Some(Warning::UnsoundGradients { are_finite: unsound == Unsound::TooLarge }),
            _ => self
                .rhythm
                .uncounted(peer.uplink, self.contribution_bytes)
                .filter(|_| self.rested_at.is_none_or(|at| peer.tip.closed.abs_diff(at) > UNCOUNTED_EPOCHS as u64))
                .filter(|_| self.settings.trains && !only_evaluates && !peer.cannot_mark && rows.is_none()),
        };
        let trainers = match self.outliers.warning(now) {
            own @ Some(Warning::OutlyingGradients) => own,
            anothers => trainers.or(anothers),
        };
        let mark = peer.cannot_mark.then_some(Warning::CannotMark);
        let mark = mark.or(peer.keeps_last_room.then_some(Warning::DiskNearlyFull));
        if peer.has_conflict && self.conflict_at.is_none() {
            // Also for a user who shows no progress and asks for no status.
            warn!("{}", Warning::Conflict);
        }
        let branch =
            self.discard.filter(|&(at, _)| now - at < EVENT_SHOWN).map(|(_, warning)| warning).or(self.went_back);
        self.conflict_at = peer.has_conflict.then_some(now).or(self.conflict_at).filter(|&at| now - at < EVENT_SHOWN);
        let conflict = self.conflict_at.map(|_| Warning::Conflict);
        let aside = peer.set_aside.last().map(|newest| Warning::SetAside {
            epoch: newest.epoch.0,
            seal: SealName::of(newest.seal),
            checkpoints: peer.set_aside.len() as u32,
        });
        if let Some(warning) = aside.filter(|_| !self.present.warnings.contains(&aside)) {
            // Also for a user who shows no progress and asks for no status.
            warn!("{warning}");
        }
        let claim = peer.awaits_claim.then_some(Warning::AwaitsClaim);
        let claim = claim.or(peer.is_end_unconfirmed.then_some(Warning::EndUnconfirmed));
        if let Some(warning) = claim.filter(|_| !self.present.warnings.contains(&claim)) {
            warn!("{warning}");
        }
        if peer.is_held_back {
            self.stalls = Stalls::new(self.charter.checkpoint_every);
        }
        self.stalls.follow(peer.tip.next_charter(&self.charter).checkpoint_every, peer.tip.halt().is_some());
        let Some(round) = peer.round else { return [trainers, rows, None, claim, mark, branch, conflict, aside] };
        let look = stalls::Look {
            now,
            closed: peer.tip.closed,
            saved_closed: peer.assurance.saved.map_or(0, |saved| saved.rank.closed),
            // A peer that is catching up, or cannot announce its epoch, is not backed whatever the voters do.
            backed: peer.assurance.has_quorum || peer.doing.contains(&Activity::CatchingUp) || peer.cannot_mark,
            is_guest: !round.seated && peer.is_in_touch,
            // A roster lists those who have left until the next epoch closes.
            present: round.voters.min(round.heads),
            needed: voters.quorum() as u32,
            voters: voters.list().len() as u32,
            awaits_backed: round.awaits_backed.map(|epoch| epoch.0),
            is_forecast: round.due_in.is_some(),
            longest_epoch: self.rhythm.longest(),
        };
        [
            trainers,
            rows,
            self.stalls.standstill(look),
            claim.or(self.stalls.unsaved(look)),
            mark,
            branch,
            conflict,
            aside,
        ]
    }

    fn post(&mut self) {
        let expected = self.rhythm.expected_monthly_bytes();
        self.present.traffic = Traffic {
            sent_bytes: self.meter.sent_bytes(),
            received_bytes: self.meter.received_bytes(),
            month_bytes: self.account.usage().bytes,
            expected_monthly_bytes: expected,
            max_upload_bytes_per_s: self.settings.max_upload_bytes_per_s.map(NonZeroU64::get),
            max_monthly_bytes: self.settings.budget.map(|budget| budget.cap_bytes),
            affordable_hours_a_day: expected.and_then(|bytes| self.account.hours_a_day(Account::today(), bytes)),
            ..self.present.traffic
        };
        if self.settings.keeps_status {
            self.board.post(self.present, self.ledger.clone());
        }
    }

    /// What is due to be written.
    pub(crate) fn paperwork(&mut self, now: Time) -> Option<Paperwork> {
        let keeps = self.settings.keeps_status;
        let usage = self.account.entry(keeps && now >= self.usage_due).inspect(|_| self.usage_due = now + USAGE_GAP);
        let ledger = (keeps && self.unwritten && now >= self.ledger_due).then(|| {
            (self.unwritten, self.ledger_due) = (false, now + LEDGER_GAP);
            self.ledger.clone()
        });
        let passes = (keeps && now >= self.passes_due && self.admission.take_has_new_passes()).then(|| {
            self.passes_due = now + GAP_PER_PASS * self.admission.gate(|gate| gate.passes().count() as u32);
            self.admission.clone()
        });
        (usage.is_some() || ledger.is_some() || passes.is_some()).then(|| Paperwork {
            folder: self.folder.clone(),
            ledger,
            passes,
            usage,
            usage_failed: self.usage_failed.clone(),
            last_epoch: None,
            is_run_closed: self.is_run_closed,
        })
    }

    /// What is to be written once the sockets are closed.
    pub(crate) fn last_paperwork(&mut self, cause: Option<&StopError>) -> Paperwork {
        Arc::make_mut(&mut self.ledger).ending = cause.map(ToString::to_string);
        let Settings { keeps_status, budget, .. } = self.settings;
        Paperwork {
            folder: self.folder.clone(),
            ledger: keeps_status.then(|| self.ledger.clone()),
            // The driver writes them as it leaves.
            passes: None,
            usage: (keeps_status || budget.is_some()).then(|| self.account.usage()),
            usage_failed: self.usage_failed.clone(),
            last_epoch: self.board.backing().announced().map(|seal| seal.epoch.0),
            is_run_closed: self.is_run_closed,
        }
    }
}

impl Drop for Watcher {
    /// However the node ends, whoever still has its handle sees that it has, and the same epochs as its folder keeps.
    fn drop(&mut self) {
        self.board.backing().end();
        let Present { trains, epochs_discarded, batches_dropped, traffic, .. } = self.present;
        self.present =
            Present { phase: Phase::Stopped, trains, epochs_discarded, batches_dropped, traffic, ..Present::default() };
        self.post();
    }
}

/// Until the schedule reaches 0, or an amendment ends the run.
fn epochs_left(tip: &Seal, charter: &Arc<Charter>) -> Option<u64> {
    let by_schedule = tip.next_charter(charter).model.last_step().map(|last| last.saturating_sub(tip.closed));
    let by_amendments = tip.course().planned_end().map(|from| from.0.saturating_sub(tip.epoch.next().0)).into_iter();
    by_amendments.chain(by_schedule).chain((tip.halt() >= Some(Halt::Ended)).then_some(0)).min()
}

fn phase(peer: &Snapshot, trains: bool, waits: bool) -> Phase {
    let doing = |activity| peer.doing.contains(&activity);
    match peer.round {
        _ if peer.leaving => Phase::Leaving,
        _ if waits => Phase::Waiting,
        None if peer.download.verified_chunks == 0 || !doing(Activity::CatchingUp) => Phase::Searching,
        _ if doing(Activity::CatchingUp) => Phase::CatchingUp,
        Some(round) if !round.seated => Phase::Guest,
        _ if peer.is_held_back => Phase::Searching,
        _ if doing(Activity::Averaging) || doing(Activity::Applying) => Phase::Averaging,
        _ if peer.tip.halt() == Some(Halt::Paused) => Phase::Paused,
        _ if peer.tip.halt().is_some() => Phase::Ended,
        _ if trains => Phase::Training,
        _ => Phase::Helping,
    }
}
