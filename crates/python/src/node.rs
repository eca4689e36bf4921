//! The node as Python calls it. python/swarmstep/_core.pyi has the same methods.

use std::collections::HashSet;
use std::io::Write;
use std::net::{IpAddr, SocketAddr};
use std::path::{self, Path, PathBuf};
use std::sync::OnceLock;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::{Duration, Instant};

use numpy::PyReadonlyArray1;
use pyo3::exceptions::{PyKeyboardInterrupt, PySystemExit, PyValueError};
use pyo3::prelude::*;
use swarmstep::{Given, LEAVING_LIMIT};
use swarmstep_node::status::{DropReason, Phase};
use swarmstep_node::{Config, JoinError, Loss, MAX_ROW_DIGEST_BYTES, disk, find_invitation, look_up};
use swarmstep_protocol::{Computed, Finish, Halt, Reference, ReferenceText, Rows, Seal, Unsound, Update, Weight};
use swarmstep_tensor::Hash;
use swarmstep_watch::AboveBar;

use crate::desk::Ids;
use crate::errors::{self, DataSetError, StoppedError};
use crate::life::Life;
use crate::loan::Share;
use crate::sums::{Outcome, Serial};
use crate::survey::{self, Parts, Survey};
use crate::turn::{self, Plane, Turn};
use crate::{describe, jobs, loan, patience};

const CLOSED_UNCONFIRMED: &str = "the run has been closed, and no quorum has confirmed this peer's parameters as its \
    last: ask the organiser for the run's export";

const END_UNCONFIRMED: &str = "the run had ended when this peer last heard, but no quorum of the voters answers now, so it \
    may have been resumed: ask the organiser for the run's export, or start again once the others are online";

/// A socket's other end, as Python writes it.
type Dialled = (IpAddr, u16);

/// A running peer.
#[pyclass(name = "Node", module = "swarmstep._core", frozen, weakref)]
pub struct PyNode {
    life: Life,
    search_patience: Duration,
    no_route: JoinError,
    /// Whether it had seen the run closed before this start.
    is_run_closed: bool,
    /// The name of the only job for which it takes turns, if `swarmstep train` has started it.
    held_job: Option<String>,
    /// When it was first told to leave in a hurry.
    hurried_at: OnceLock<Instant>,
    /// Whether Ctrl-C ended its last wait. A loop that catches that and leaves is in a hurry too.
    was_interrupted: AtomicBool,
}

#[pymethods]
impl PyNode {
    #[new]
    #[pyo3(signature = (
        invitation, keep_parameters, *, folder=None, listen=None, public_address=None, peers=Vec::new(), upnp=true,
        max_upload_bytes_per_s=None, max_monthly_bytes=None, history_bytes=None, patience_s=None, show_progress=true
    ))]
    #[expect(clippy::too_many_arguments, reason = "they are Python's keywords")]
    fn new(
        py: Python<'_>,
        invitation: Option<&str>,
        keep_parameters: bool,
        folder: Option<PathBuf>,
        listen: Option<&str>,
        public_address: Option<&str>,
        peers: Vec<String>,
        upnp: bool,
        max_upload_bytes_per_s: Option<u64>,
        max_monthly_bytes: Option<u64>,
        history_bytes: Option<u64>,
        patience_s: Option<f64>,
        show_progress: bool,
    ) -> PyResult<Self> {
        if swarmstep_node::has_shed_values() {
            return Err(StoppedError::new_err("a loader's worker cannot be a peer"));
        }
        let invitation = find_invitation(invitation).map_err(|error| errors::of_join(&error))?;
        let named = invitation.iter().flat_map(|invitation| invitation.peers());
        let no_route = JoinError::NoRoute(named.cloned().collect());
        let folder = folder.map_or_else(|| disk::default_folder(invitation.as_ref()), Ok).map_err(errors::of_folder)?;
        // The loop may change its directory later.
        let mut config = Config::new(path::absolute(folder)?, invitation);
        config.mark_places = disk::usual_mark_places(&config.folder);
        let given =
            Given { max_upload_bytes_per_s, max_monthly_bytes, history_bytes, no_upnp: !upnp, ..Given::default() };
        let caps = given.or_kept_in(&config.folder).map_err(errors::of_folder)?;
        caps.apply_to(&mut config);
        let held_job = std::env::var(jobs::HELD_JOB).ok();
        config.spreads_cap = held_job.is_some();
        config.listen = listen.map(address).transpose()?.unwrap_or(config.listen);
        config.public_address =
            py.detach(|| public_address.map(swarmstep_node::look_up_own)).transpose().map_err(bad_value)?;
        let peers = peers.iter().map(|peer| peer.parse().map_err(bad_value)).collect::<PyResult<Vec<_>>>()?;
        config.bootstrap = patience::in_background(py, move || look_up(&peers))?.map_err(bad_value)?;
        let patience = patience_s.map(|seconds| Duration::try_from_secs_f64(seconds.max(0.0)).unwrap_or(Duration::MAX));
        config.slow_link_patience = patience.or(config.slow_link_patience);
        let search_patience = patience.unwrap_or(config.search_patience);
        config.search_patience = search_patience;
        let life = patience::in_background(py, move || {
            // The start says what is wrong with the folder.
            let _ = caps.keep_before_start(&config);
            Life::start(config, keep_parameters, show_progress)
        })?;
        let life = life.map_err(|error| errors::of_start(&error))?;
        if let Err(error) = caps.keep_in(&life.folder) {
            let _ = AboveBar.write_all(format!("Give these limits again at the next start: {error}\n").as_bytes());
        }
        Ok(Self {
            is_run_closed: disk::is_run_closed(&life.folder),
            life,
            search_patience,
            no_route,
            held_job: held_job.filter(|name| name != jobs::ANY_JOB),
            hurried_at: OnceLock::new(),
            was_interrupted: AtomicBool::new(false),
        })
    }

    #[getter]
    fn key(&self) -> String {
        self.life.key.to_string()
    }

    #[getter]
    fn address(&self) -> String {
        self.life.address.to_string()
    }

    #[getter]
    fn folder(&self) -> &Path {
        &self.life.folder
    }

    fn run(&self) -> String {
        describe::run(&self.life.desk.charter)
    }

    fn status(&self) -> PyResult<String> {
        Ok(serde_json::to_string(&self.life()?.handle.status()).expect("a status is plain data"))
    }

    fn backed_up_to(&self, turn: &Turn) -> PyResult<Option<u64>> {
        Ok(self.life()?.handle.backed_up_to(&turn.seal))
    }

    fn has_all_saved(&self, py: Python<'_>, turn: &Turn) -> PyResult<bool> {
        let (handle, seal) = (&self.life()?.handle, &turn.seal);
        Ok(py.detach(|| handle.has_all_saved(seal)))
    }

    fn saved_before(&self, turn: &Turn) -> PyResult<Option<u64>> {
        Ok(self.life()?.handle.saved_before(&turn.seal))
    }

    fn report_held_out_loss(&self, turn: &Turn, loss: f32) -> PyResult<()> {
        self.life().map(|life| life.handle.report_held_out_loss(&turn.seal, loss))
    }

    fn waiting(&self) -> PyResult<Option<String>> {
        Ok(self.life()?.handle.waiting())
    }

    /// The ports that it listens on, and the addresses that it has dialled. Nothing once it has left.
    fn sockets(&self) -> Option<(Vec<u16>, Vec<Dialled>)> {
        let life = self.running().ok()?;
        let dialled = life.calls.addresses().into_iter().map(|address| (address.ip(), address.port()));
        Some((life.status_port.into_iter().chain([life.address.port()]).collect(), dialled.collect()))
    }

    /// Waits until the node wants a batch, or the run is over. A long wait calls `meanwhile` often, and ends if that raises.
    #[pyo3(signature = (meanwhile=None))]
    fn wait(&self, py: Python<'_>, meanwhile: Option<Py<PyAny>>) -> PyResult<Turn> {
        let (life, mut found_at) = (self.life()?, Instant::now());
        // An end that the voters confirmed while the loop was in a batch may have been taken back since.
        let mut is_end_stale = life.desk.last_seal().is_some();
        let asked_at = Instant::now();
        let waited = patience::until(py, || {
            if let Some(outcome) = self.running().map(|life| life.desk.take_turn()).transpose() {
                return Some(outcome);
            }
            is_end_stale = is_end_stale && !life.desk.last_seal().is_some_and(|seal| self.does_end_stand(&seal));
            let finish = life.handle.finish();
            if finish == Some(Finish::LeaveUnconfirmed) {
                return Some(Err(StoppedError::new_err(CLOSED_UNCONFIRMED)));
            }
            if finish.is_some() && is_end_stale && asked_at.elapsed() > self.search_patience {
                return Some(Err(StoppedError::new_err(END_UNCONFIRMED)));
            }
            if let Some(turn) = finish.filter(|_| !is_end_stale).and_then(|_| life.desk.last_turn()) {
                return Some(Ok(turn));
            }
            if self.is_run_closed && life.handle.waiting().is_some() {
                return Some(Err(errors::RunEndedError::new_err("the run is closed, and its other peers have left")));
            }
            if let Some(Err(error)) = meanwhile.as_ref().map(|it| Python::attach(|py| it.call0(py).map(drop))) {
                return Some(Err(error));
            }
            let has_state = life.desk.papers().has_state();
            if has_state || life.handle.status().phase != Phase::Searching {
                found_at = Instant::now();
            }
            (found_at.elapsed() > self.search_patience.max(patience::SLICE))
                .then(|| Err(errors::of_join(&self.no_route)))
        });
        let is_interrupted = waited.as_ref().is_err_and(|error| error.is_instance_of::<PyKeyboardInterrupt>(py));
        self.was_interrupted.store(is_interrupted, Relaxed);
        let turn = waited??;
        let job = jobs::name_of(turn.job);
        if self.held_job.as_ref().is_some_and(|held| *held != job) && turn.seal.halt().is_none() {
            self.close(py, false)?;
            return Err(errors::JobChangedError::new_err(job));
        }
        Ok(turn)
    }

    /// Whether the run is over, and if so whether it still needs this peer.
    fn is_needed_after_end(&self) -> PyResult<Option<bool>> {
        Ok(self.running()?.handle.finish().map(|finish| finish == Finish::Stay))
    }

    /// Answers the turn with a mean gradient: the parts, each at its offset, and zero elsewhere.
    /// It weighs `weight`, or else as much as it has samples. If it is unsound the batch is dropped, and it says why.
    fn hand_in(
        &self,
        py: Python<'_>,
        parts: Parts<'_>,
        ids: Ids,
        loss: Option<f32>,
        weight: Option<f64>,
    ) -> PyResult<Option<&'static str>> {
        let charter = &self.running()?.desk.charter;
        let outcome = outcome(loss, weight)?;
        let parts = if outcome.1 == Some(Weight::default()) { Vec::new() } else { parts };
        let slices = survey::slices(&parts)?;
        let ends = slices.iter().map(|(offset, values)| offset.saturating_add(values.len()) as u64);
        if ends.max() > Some(charter.model.parameters()) {
            return Err(PyValueError::new_err("the gradient is larger than the model"));
        }
        let is_hashed = matches!(ids, Ids::Count(_));
        let Survey { peak, fingerprint } = py.detach(|| Survey::of(&slices, is_hashed));
        if !peak.is_finite() {
            return self.drop_unsound(false).map(|()| Some("not_finite"));
        }
        if peak > charter.gradient_limit {
            return self.drop_unsound(true).map(|()| Some("too_large"));
        }
        let lend = |computed: &Computed, _| loan::open(charter, computed.amount().weight().get() as f32);
        let Some(mut lender) = self.answer(ids, fingerprint, outcome, lend) else { return Ok(None) };
        let settled = patience::until(py, || (lender.settle(&slices) || self.running().is_err()).then_some(()));
        settled.inspect_err(|_| lender.settle_later(&slices)).map(|()| None)
    }

    /// Answers the turn with a batch whose gradient the caller adds up itself. Gives its number, if it has samples.
    fn announce(
        &self,
        ids: Ids,
        fingerprint: Option<u64>,
        loss: Option<f32>,
        weight: Option<f64>,
    ) -> PyResult<Option<Serial>> {
        let sums = &self.running()?.desk.sums;
        let hold = |computed: &Computed, state| {
            let (serial, held) = sums.announce(computed.clone(), state);
            (serial, Share::Held(held))
        };
        Ok(self.answer(ids, fingerprint, outcome(loss, weight)?, hold))
    }

    /// Waits a moment for the number of the sum that a batch belongs to, which is 0 if the node does not want it.
    fn sum_of(&self, py: Python<'_>, batch: Serial) -> PyResult<Option<Serial>> {
        let sums = &self.life()?.desk.sums;
        Ok(py.detach(|| sums.place_of(batch)).map(Option::unwrap_or_default))
    }

    /// The caller's sums that the node has not given up.
    fn wanted_sums(&self) -> PyResult<HashSet<Serial>> {
        Ok(self.life()?.desk.sums.wanted())
    }

    /// The one that it waits for.
    fn cut_sum(&self) -> PyResult<Option<Serial>> {
        Ok(self.life()?.desk.sums.cut())
    }

    /// Waits a moment for there to be one.
    fn wait_for_cut(&self, py: Python<'_>) -> PyResult<bool> {
        let sums = &self.running()?.desk.sums;
        Ok(py.detach(|| sums.wait_for_cut()))
    }

    /// Says which batches that sum has, each with its loss and weight. No others count. Then calls `download`, which
    /// writes the sum while the node encodes it. If that raises, none of the sum counts.
    /// For `buffer_growth`, `length` and `is_proved`, see [`Gradient`](swarmstep_node::Gradient).
    #[pyo3(signature = (batches, download, buffer_growth=1.0, length=None, is_proved=false))]
    fn deliver_sum(
        &self,
        batches: Vec<(Serial, Option<f32>, Option<f64>)>,
        download: Bound<'_, PyAny>,
        buffer_growth: f32,
        length: Option<f32>,
        is_proved: bool,
    ) -> PyResult<()> {
        let outcomes = batches.into_iter().map(|(serial, loss, weight)| Ok((serial, outcome(loss, weight)?)));
        let sums = &self.life()?.desk.sums;
        sums.begin_delivery(outcomes.collect::<PyResult<_>>()?, buffer_growth, length, is_proved);
        let written = download.call0().map(drop);
        download.py().detach(|| sums.end_delivery(written.is_ok()));
        written
    }

    /// Takes the next part of the sum that is being delivered. What is never written is zero.
    fn write_sum(&self, py: Python<'_>, offset: usize, values: PyReadonlyArray1<'_, f32>) -> PyResult<()> {
        let (sums, values) = (&self.life()?.desk.sums, values.as_slice()?);
        let fits = py.detach(|| sums.write(offset, values));
        fits.then_some(()).ok_or_else(|| PyValueError::new_err("the gradient does not fit the model"))
    }

    /// Answers the turn with a batch that is not finite, or else too large.
    fn drop_unsound(&self, is_finite: bool) -> PyResult<()> {
        let unsound = if is_finite { Unsound::TooLarge } else { Unsound::NotFinite };
        let dropped = Computed { unsound: Some(unsound), ..Computed::default() };
        self.running()?.desk.answer(|_, _| (dropped, Default::default()));
        Ok(())
    }

    /// Says whether the loop computes nothing for now.
    fn set_resting(&self, rests: bool) -> PyResult<()> {
        self.life().map(|life| life.handle.set_resting(rests))
    }

    /// Says which data set the loop cannot get for now, and whether it waits for that.
    fn report_shortage(&self, shortage: Option<(u8, bool)>) -> PyResult<()> {
        let shortage = shortage.map(|(data_set, waits)| swarmstep_node::Shortage { waits, data_set });
        self.life().map(|life| life.handle.report_shortage(shortage))
    }

    /// Counts a batch that the loop has dropped. `reason` is as a status spells it.
    fn count_dropped(&self, reason: &str) -> PyResult<()> {
        let reason = serde_json::from_value(reason.into()).map_err(bad_value)?;
        self.life()?.handle.count_dropped(reason);
        Ok(())
    }

    /// The mean weight of a sample in the turn's epoch, among the weighted contributions, if another peer has one.
    fn weight_per_sample(&self, turn: &Turn) -> Option<f64> {
        let contributions = turn.seal.believed(self.life.desk.charter.is_open());
        let weighted = contributions.filter(|one| one.weight.is_some_and(|weight| weight.get() > 0.0));
        let (mut weight, mut samples, mut has_others) = (0.0, 0.0, false);
        for one in weighted {
            (weight, samples) = (weight + one.weight().get(), samples + one.samples().0 as f64);
            has_others |= one.contributor != self.life.key;
        }
        has_others.then(|| weight / samples)
    }

    /// This peer's samples in the turn's epoch, all peers' samples, and the size of the next roster.
    fn sealed_samples(&self, turn: &Turn) -> (u64, u64, usize) {
        let all = || turn.seal.update.iter().flat_map(Update::contributions);
        let own = all().filter(|one| one.contributor == self.life.key).map(|one| one.samples().0).sum();
        (own, all().map(|one| one.samples().0).sum(), turn.seal.roster.0.len())
    }

    /// Says how many rows the data set has. `None` leaves it to the charter.
    fn use_rows(&self, rows: Option<u64>) -> PyResult<()> {
        let desk = &self.life()?.desk;
        // The shuffle depends on the count, so peers that disagree on it would give one row different ids.
        let unknown = "this run does not say how many rows its data set has, so rows could count twice: the organiser \
                       must give `rows` in the run's TOML file and make the run again";
        let expected = desk.charter.rows.ok_or_else(|| DataSetError::new_err(unknown))?;
        desk.use_rows(rows.unwrap_or(expected)).map_err(errors::of_rows)
    }

    fn draw(&self, count: u64) -> PyResult<Vec<(u64, u64)>> {
        let ids = self.with_rows(|rows| rows.draw(count))?.map_err(errors::of_rows)?;
        Ok(ids.into_iter().map(|ids| (ids.start, ids.end)).collect())
    }

    /// Returns ids that were drawn, and will not be computed, to the pass.
    fn give_back(&self, ids: Vec<(u64, u64)>) -> PyResult<()> {
        self.with_rows(|rows| rows.give_back(ids.into_iter().map(|(start, end)| start..end).collect()))
    }

    fn rows_of(&self, ids: Vec<u64>) -> PyResult<Vec<u64>> {
        self.with_rows(|rows| ids.iter().map(|&id| rows.row(id)).collect::<Option<_>>())?
            .ok_or_else(|| PyValueError::new_err("a sample was not drawn from the data set, so it has no row"))
    }

    /// Offers these parts as the run's reference, in place of any earlier offer. One that is too long is left out.
    /// Gives what the trainer must keep to, unless the round's proposer has not answered in time.
    fn offer_reference(
        &self,
        py: Python<'_>,
        edition: usize,
        parts: turn::Parts,
        patience_s: f32,
    ) -> PyResult<Option<turn::Parts>> {
        let fits = |text: &Vec<u8>| (1..=Reference::MAX_PART_BYTES).contains(&text.len());
        let reference = Reference(parts.map(|text| Some(ReferenceText(text.filter(fits)?.into()))));
        let (offers, offered_at) = (self.life()?.handle.reference_offers(), Instant::now());
        offers.offer(edition, reference);
        patience::until(py, || {
            std::thread::sleep(Duration::from_millis(1));
            let choice = offers.choice().map(|it| turn::parts_of(&it));
            (choice.is_some() || offered_at.elapsed().as_secs_f32() >= patience_s || self.running().is_err())
                .then_some(choice)
        })
    }

    /// Shows a digest of this peer's rows to the other peers from now on, or none.
    fn show_row_digest(&self, digest: Option<String>) -> PyResult<()> {
        if digest.as_ref().is_some_and(|digest| digest.len() > MAX_ROW_DIGEST_BYTES) {
            return Err(PyValueError::new_err("the digest is too long"));
        }
        self.life().map(|life| life.handle.row_digests().show(digest))
    }

    /// Asks some peers for the digests that they know, and waits for their answers for so long at most.
    fn ask_for_row_digests(&self, py: Python<'_>, patience_s: f32) -> PyResult<()> {
        let (digests, asked_at) = (self.life()?.handle.row_digests(), Instant::now());
        digests.ask();
        patience::until(py, || {
            std::thread::sleep(Duration::from_millis(2));
            (digests.is_answered() || asked_at.elapsed().as_secs_f32() > patience_s).then_some(())
        })
    }

    /// This peer's volunteer, and the other trainers' with their digests.
    fn row_digests(&self) -> PyResult<(String, Vec<(String, String)>)> {
        let handle = &self.life()?.handle;
        let others = handle.row_digests().others().into_iter().map(|(whose, digest)| (whose.name.to_string(), digest));
        Ok((handle.volunteer().name.to_string(), others.collect()))
    }

    fn take_seals(&self) -> PyResult<Vec<(String, Option<Plane>)>> {
        Ok(self.life()?.desk.take_seals())
    }

    fn is_open(&self) -> bool {
        self.running().is_ok() && !self.is_out_of_time()
    }

    /// Leaves, and waits until the folder and the port are free, or in a hurry for [`LEAVING_LIMIT`] at most.
    fn close(&self, py: Python<'_>, is_hurried: bool) -> PyResult<()> {
        let Ok(life) = self.life() else { return Ok(()) };
        life.handle.leave();
        if is_hurried || self.was_interrupted.load(Relaxed) {
            self.hurried_at.get_or_init(Instant::now);
        }
        let has_ended = || life.desk.papers_when(|papers| papers.ending.is_some()).ending.is_some();
        let mut outcome = Ok(());
        loop {
            match patience::until(py, || (has_ended() || self.is_out_of_time()).then_some(())) {
                // Handlers raise on SIGTERM, and when a loader's worker dies. Only Ctrl-C is a wish to stop waiting.
                Err(error) if !error.is_instance_of::<PyKeyboardInterrupt>(py) => {
                    if error.is_instance_of::<PySystemExit>(py) {
                        self.hurried_at.get_or_init(Instant::now);
                    }
                    outcome = outcome.and(Err(error));
                }
                waited => return waited.and(outcome),
            }
        }
    }
}

impl PyNode {
    /// Whether the run still ends with this seal, by a read of the voters that begins now. A close is never taken back.
    fn does_end_stand(&self, seal: &Seal) -> bool {
        seal.halt() == Some(Halt::Closed) || self.life.desk.charter.go_on_alone || self.life.handle.has_all_saved(seal)
    }

    fn is_out_of_time(&self) -> bool {
        self.hurried_at.get().is_some_and(|at| at.elapsed() >= LEAVING_LIMIT)
    }

    fn life(&self) -> PyResult<&Life> {
        let forked = || StoppedError::new_err("the peer belongs to the process that this one was forked from");
        self.life.is_here().then_some(&self.life).ok_or_else(forked)
    }

    fn running(&self) -> PyResult<&Life> {
        let life = self.life()?;
        match &life.desk.papers().ending {
            None => Ok(life),
            Some(Ok(())) => Err(StoppedError::new_err("the peer has left the swarm: make a new one to join again")),
            Some(Err(error)) => Err(errors::of_stop(error)),
        }
    }

    /// Answers the turn with a batch. If it has samples, `share` gives the caller's side of its gradient and the node's.
    fn answer<T>(
        &self,
        ids: Ids,
        fingerprint: Option<u64>,
        (loss, weight): Outcome,
        share: impl FnOnce(&Computed, Hash) -> (T, Share),
    ) -> Option<T> {
        let (mut kept, has_rows) = (None, matches!(&ids, Ids::Drawn(ends) if !ends.is_empty()));
        self.life.desk.answer(|papers, taken| {
            let computed = Computed { loss, weight, ..papers.number(ids, taken.first_sample, fingerprint) };
            if computed.samples().0 == 0 {
                if has_rows {
                    self.life.handle.count_dropped(DropReason::Repeated);
                }
                return Default::default();
            }
            let (ours, theirs) = share(&computed, taken.state);
            kept = Some(ours);
            (computed, theirs)
        });
        kept
    }

    fn with_rows<T>(&self, work: impl FnOnce(&mut Rows) -> T) -> PyResult<T> {
        self.use_rows(None)?;
        Ok(work(self.life.desk.papers().rows.as_mut().expect("they have just been set")))
    }
}

/// A mean over no tokens is NaN. Such a batch adds its samples and nothing else.
fn outcome(loss: Option<f32>, weight: Option<f64>) -> PyResult<Outcome> {
    let weight = weight.map(Weight::of_batch).transpose().map_err(bad_value)?;
    Ok((loss.filter(|_| weight != Some(Weight::default())).map(Loss::new), weight))
}

fn bad_value(error: impl std::error::Error) -> PyErr {
    PyValueError::new_err(error.to_string())
}

fn address(text: &str) -> PyResult<SocketAddr> {
    text.parse().map_err(|_| PyValueError::new_err(format!("{text:?} is not an address such as 192.0.2.1:4001")))
}
