//! One life of a peer: the protocol, with the trainer and the background work that it has asked for.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use rand::{Rng, RngExt};
use swarmstep_protocol::{Charter, Event, JobId, Manifest, Payload, Peer, PeerId, Seal, Time, Work};
use swarmstep_tensor::{Hash, Stage};

use super::attack::Attacker;
use super::audit::{self, Audit, Breach};
use super::cores::{Cores, Kind};
use super::disk::{Disk, File, Write};
use super::keeper::Mean;
use super::processor::Processor;
use super::trainer::Trainer;
use super::{costs, symbol};

const DISK_BYTES_PER_S: f64 = 300e6;
/// What a slow disk adds: time for a kill to land in a write, and for what a peer says meanwhile to be heard.
const SLOW_MARK_S: f64 = 0.4;
const SLOW_STATE_S: f64 = 2.0;
const SYNC: Duration = Duration::from_millis(4);
/// What it takes to hand any job to another thread and back.
const HANDOVER: Duration = Duration::from_micros(100);
/// How long a node that wakes reads its sockets before it ticks.
const WAKING: Duration = Duration::from_millis(50);

/// How long a sound disk takes for a state.
pub fn state_write_s(charter: &Charter) -> f64 {
    (charter.model.state_values() * size_of::<f32>() as u64) as f64 / DISK_BYTES_PER_S
}

/// How long these shards' optimizer states take to write or to read.
fn shards_s<'a>(charter: &Charter, kept: impl Iterator<Item = &'a u32>) -> f64 {
    let shards = charter.shards();
    kept.map(|&shard| shards[shard as usize].state_bytes()).sum::<u64>() as f64 / DISK_BYTES_PER_S
}

enum DiskWork {
    /// Deleting is not a job, and is not answered.
    Write(Option<JobId>, Write),
    Load(JobId, Hash),
    /// With how many shards the model has.
    LoadShards(JobId, Seal, u32),
    LoadUpdate(JobId, Hash),
    LoadDownload(JobId),
    List(JobId),
}

impl DiskWork {
    /// Which of the disk's queues it waits in.
    fn queue(&self) -> usize {
        match self {
            Self::Write(_, Write::Store(_) | Write::Delete(_)) | Self::Load(..) | Self::List(_) => 0,
            Self::Write(_, Write::StoreShards(..)) | Self::LoadShards(..) => 0,
            Self::Write(_, Write::StoreDownload(_)) | Self::LoadDownload(_) => 0,
            Self::Write(_, Write::Mark(_)) => 1,
            Self::Write(_, Write::StoreUpdate(..) | Write::DeleteUpdate(_)) | Self::LoadUpdate(..) => 2,
            Self::Write(_, Write::Votes(..)) => 3,
        }
    }
}

/// A running or frozen process.
pub struct Process {
    pub id: PeerId,
    pub peer: Peer,
    pub trainer: Trainer,
    pub processor: Processor,
    /// Events that came while it was frozen.
    pub backlog: VecDeque<Event>,
    pub ticked_at: Duration,
    /// How many ticks in a row have left the next one overdue.
    pub overdue_ticks: u32,
    /// Whether its steps come out wrong.
    pub missteps: bool,
    /// What stands between it and the network while it is hostile.
    pub attacker: Option<Box<Attacker>>,
    /// The state of its last batch, and its root.
    trained_on: Option<(Arc<[Payload]>, Hash)>,
    /// The origin of the protocol's time, so that no two peers' clocks agree.
    started_at: Duration,
    frozen_at: Option<Duration>,
    frozen_for: Duration,
    /// Like all work, they go by [`Self::work_time`].
    cores: Cores,
    /// Work on the disk, each piece with the time at which it ends.
    disk_work: [VecDeque<(Duration, DiskWork)>; 4],
}

impl Process {
    pub fn new(now: Duration, id: PeerId, peer: Peer, trainer: Trainer, processor: Processor, cores: Cores) -> Self {
        Self {
            id,
            peer,
            trainer,
            processor,
            backlog: VecDeque::new(),
            ticked_at: now,
            overdue_ticks: 0,
            missteps: false,
            attacker: None,
            trained_on: None,
            started_at: now,
            frozen_at: None,
            frozen_for: Duration::ZERO,
            cores,
            disk_work: Default::default(),
        }
    }

    pub fn is_storing_state(&self) -> bool {
        self.disk_work.iter().flatten().any(|(_, work)| matches!(work, DiskWork::Write(_, Write::Store(_))))
    }

    /// The time as the protocol sees it.
    pub fn time(&self, now: Duration) -> Time {
        Time(now - self.started_at)
    }

    /// A clock that stands still while the process is frozen.
    pub fn work_time(&self, now: Duration) -> Duration {
        self.frozen_at.unwrap_or(now) - self.frozen_for
    }

    pub fn is_frozen(&self) -> bool {
        self.frozen_at.is_some()
    }

    pub fn freeze(&mut self, now: Duration) {
        self.frozen_at = Some(now);
    }

    pub fn wake(&mut self, now: Duration) {
        self.ticked_at = now + WAKING;
        self.frozen_for += self.frozen_at.take().map_or(Duration::ZERO, |frozen_at| now - frozen_at);
    }

    pub fn tick_at(&self) -> Duration {
        self.started_at.saturating_add(self.peer.wake_at().0)
    }

    /// When a batch or a job next ends.
    pub fn finishes_at(&self, disk: &Disk) -> Duration {
        let queues = self.disk_work.iter().filter(|_| !disk.faults.ordered.stalled);
        let others = self.trainer.due().into_iter().chain(queues.filter_map(|queue| Some(queue.front()?.0)));
        others.fold(self.cores.next_at(), Duration::min).saturating_add(self.frozen_for)
    }

    /// The root of the state that a batch is begun on. Many batches share one, which is audited and hashed once.
    pub fn root_of(&mut self, charter: &Charter, state: Arc<[Payload]>) -> Result<Hash, Breach> {
        if let Some((_, root)) = self.trained_on.as_ref().filter(|(last, _)| Arc::ptr_eq(last, &state)) {
            return Ok(*root);
        }
        audit::whole_state(charter, &state)?;
        let root = Manifest::of(&state).root();
        self.trained_on = Some((state, root));
        Ok(root)
    }

    /// Begins a job. One that would do something forbidden to its data is not begun.
    pub fn run(
        &mut self,
        now: Duration,
        job: JobId,
        work: Work,
        charter: &Arc<Charter>,
        audit: &Audit,
        disk: &Disk,
    ) -> Result<(), Breach> {
        let state_s = state_write_s(charter);
        let update_s = charter.bytes(Stage::Update) as f64 / DISK_BYTES_PER_S;
        let if_slow = |added_s| if disk.slow { added_s } else { 0.0 };
        let kind = match work {
            Work::Gather { .. } => Kind::Encoding,
            Work::Sum { .. } => Kind::Summing,
            _ => Kind::Stepping,
        };
        let mut length = None;
        let (output, takes) = match work {
            Work::Gather { accumulator, contribution, ref charter } => (
                Some(self.trainer.gather(charter, accumulator, &contribution)?),
                costs::gather(charter, contribution.format),
            ),
            Work::Sum { columns, senders, divisor, stage, ref charter, .. } => {
                let format = charter.codec.format(stage);
                let sums = columns.iter().map(|parts| symbol::sum(&symbol::shrunk(parts, &senders), divisor, format));
                let measured = columns.iter().flat_map(|parts| &parts[..senders.len()]);
                (sums.collect(), costs::sum(charter, &columns, format) + costs::measure(measured))
            }
            Work::Measure { parts, .. } => {
                let mean = Mean::of(charter, &parts)?;
                length = Some(mean.length());
                (Some(Vec::new()), mean.summing)
            }
            Work::Optimize { parts, state, parent, clip } => {
                let charter = &parent.next_charter(charter);
                let (mean, fault) = (Mean::of(charter, &parts)?, self.missteps.then(|| parent.hash().prefix()));
                (mean.step(audit, &parent, state.as_ref(), clip, fault)?, mean.stepping())
            }
            Work::Step { state, update, number, ref charter } => {
                let next = symbol::state(&charter.model, audit::step(charter, &state, &update, number)?);
                (Some(self.as_computed(job, next)), costs::step(charter))
            }
            Work::Rehearse { state, update, number, ref charter } => {
                let next = symbol::state(&charter.model, audit::step(charter, &state, &update, number)?);
                (
                    Some(self.as_computed(job, next).iter().map(|chunk| Payload::hollow(chunk.hash())).collect()),
                    costs::step(charter),
                )
            }
            Work::RehearseBands { state, update, number, ref charter } => {
                // Chunks that no draft has named may be anything. After a failure the whole step is taken, and audited.
                let next = audit::carry(charter, &Vec::from_iter(state.iter().cloned().map(Some)), &update, number);
                let hollow = |next: Vec<Payload>| next.iter().map(|chunk| Payload::hollow(chunk.hash())).collect();
                let share = update.iter().flatten().count() as f64 / update.len() as f64;
                (next.ok().map(|next| hollow(self.as_computed(job, next))), costs::step(charter).mul_f64(share))
            }
            Work::Carry { state, update, number, ref charter } => {
                (Some(self.as_computed(job, audit::carry(charter, &state, &update, number)?)), costs::step(charter))
            }
            Work::Replay { mut state, steps } => {
                for (seal, update) in &steps {
                    state = symbol::state(
                        &charter.model,
                        audit::step(&seal.charter(charter), &state, update, seal.closed)?,
                    );
                }
                (Some(self.as_computed(job, state)), costs::replay(charter, steps.len()))
            }
            Work::Recall(_) => unreachable!("no symbol is ever shelved"),
            Work::Mark(epoch) => {
                self.use_disk(now, if_slow(SLOW_MARK_S), DiskWork::Write(Some(job), Write::Mark(epoch)));
                return Ok(());
            }
            Work::Store { seal, state, checkpoint } => {
                audit.taken(charter, seal.hash(), &state)?;
                self.use_disk(
                    now,
                    state_s + if_slow(SLOW_STATE_S),
                    DiskWork::Write(Some(job), Write::Store(File { seal, state, checkpoint })),
                );
                return Ok(());
            }
            Work::StoreUpdate { seal, update } => {
                let write = DiskWork::Write(Some(job), Write::StoreUpdate(seal, update));
                self.use_disk(now, update_s + if_slow(SLOW_MARK_S), write);
                return Ok(());
            }
            Work::LoadUpdate(seal) => {
                self.use_disk(now, update_s, DiskWork::LoadUpdate(job, seal.hash()));
                return Ok(());
            }
            Work::Votes { file, handovers, is_vouched } => {
                let write = Write::Votes(file, handovers, is_vouched);
                self.use_disk(now, if_slow(SLOW_MARK_S), DiskWork::Write(Some(job), write));
                return Ok(());
            }
            Work::StoreShards { seal, states } => {
                let takes_s = shards_s(charter, states.iter().map(|(shard, _)| shard)) + if_slow(SLOW_STATE_S);
                self.use_disk(now, takes_s, DiskWork::Write(Some(job), Write::StoreShards(seal, states)));
                return Ok(());
            }
            Work::LoadShards(seal) => {
                let stored = disk.shards.iter().filter(|(stored, _)| stored.closed == seal.closed);
                let takes_s = shards_s(charter, stored.flat_map(|(_, states)| states.keys()));
                self.use_disk(now, takes_s, DiskWork::LoadShards(job, seal, charter.shards().len() as u32));
                return Ok(());
            }
            Work::StoreDownload(download) => {
                let takes_s = download.as_ref().map_or(0.0, |_| state_s + if_slow(SLOW_STATE_S));
                self.use_disk(now, takes_s, DiskWork::Write(Some(job), Write::StoreDownload(download)));
                return Ok(());
            }
            Work::LoadDownload => {
                self.use_disk(now, state_s, DiskWork::LoadDownload(job));
                return Ok(());
            }
            Work::List => {
                self.use_disk(now, 0.0, DiskWork::List(job));
                return Ok(());
            }
            Work::Load(seal) => {
                self.use_disk(now, state_s, DiskWork::Load(job, seal.hash()));
                return Ok(());
            }
        };

        let measured = length.map(|length| Event::Measured { job, length });
        let results = measured.into_iter().chain([Event::Finished { job, output }]).collect();
        self.cores.begin(self.work_time(now), kind, HANDOVER + takes, results);
        Ok(())
    }

    /// Charges its cores for a chunk that it sends or receives.
    pub fn carry(&mut self, now: Duration, charter: &Charter, chunk: &Payload) {
        self.cores.yield_to_network(self.work_time(now), costs::carry(charter, chunk));
    }

    /// What this machine makes of a step that should give `state`. No two machines err alike.
    fn as_computed(&self, job: JobId, mut state: Vec<Payload>) -> Vec<Payload> {
        let at = job.0 as usize % state.len();
        if self.missteps && state[at].value_count() > 0 {
            state[at] = symbol::damaged(&state[at], self.id.incarnation);
        }
        state
    }

    pub fn delete(&mut self, now: Duration, deletion: Write) {
        self.use_disk(now, 0.0, DiskWork::Write(None, deletion));
    }

    /// Whether the deletion of this seal's state is waiting for the disk.
    pub fn is_deleting(&self, seal: Hash) -> bool {
        let mut work = self.disk_work.iter().flatten();
        work.any(|(_, work)| matches!(work, DiskWork::Write(_, Write::Delete(deleted)) if *deleted == seal))
    }

    /// The next batch or job that has ended by `now`.
    pub fn finish(&mut self, now: Duration, disk: &mut Disk) -> Option<Event> {
        let now = self.work_time(now);
        while !disk.faults.ordered.stalled
            && let Some(queue) = self.disk_work.iter_mut().find(|queue| queue.front().is_some_and(|(at, _)| *at <= now))
        {
            let (job, output) = match queue.pop_front()?.1 {
                DiskWork::Write(job, write) => (job, disk.write(write).then(Vec::new)),
                DiskWork::Load(job, _) | DiskWork::LoadUpdate(job, _) if disk.faults.fail_read() => (Some(job), None),
                DiskWork::Load(job, seal) => (Some(job), disk.load(seal)),
                DiskWork::LoadShards(job, seal, count) => (Some(job), Some(disk.load_shards(&seal, count))),
                DiskWork::LoadDownload(job) => (Some(job), disk.load_download()),
                DiskWork::List(job) => (Some(job), Some(disk.files.keys().copied().map(Payload::hollow).collect())),
                DiskWork::LoadUpdate(job, seal) => (Some(job), disk.load_update(seal)),
            };
            if let Some(job) = job {
                return Some(Event::Finished { job, output });
            }
        }
        self.cores.finish(now).or_else(|| self.trainer.finish(now).map(Event::Computed))
    }

    /// Ends the process. One that leaves finishes its writes. If it is killed, those under way may or may not land.
    pub fn end(self, has_left: bool, disk: &mut Disk, rng: &mut impl Rng) {
        for queue in self.disk_work {
            let landing = if has_left && !disk.faults.ordered.stalled { queue.len() } else { rng.random_range(0..=1) };
            for (_, work) in queue.into_iter().take(landing) {
                if let DiskWork::Write(_, write) = work {
                    disk.write(write);
                }
            }
        }
    }

    fn use_disk(&mut self, now: Duration, takes_s: f64, work: DiskWork) {
        let now = self.work_time(now);
        let queue = &mut self.disk_work[work.queue()];
        let free_at = queue.back().map_or(now, |(at, _)| now.max(*at));
        queue.push_back((free_at + SYNC + Duration::from_secs_f64(takes_s), work));
    }
}
