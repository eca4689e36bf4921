//! The threads that write the folder: one each for the mark, the votes and the updates, which must not wait behind a
//! state, and one for all the rest.

use std::collections::{BTreeMap, VecDeque};
use std::fmt::Display;
use std::io;
use std::mem::discriminant;
use std::net::SocketAddr;
use std::sync::Arc;

use swarmstep_protocol::{Anchor, Charter, Epoch, Event, JobId, NormMemory, Payload, Seal, VoteFile};
use swarmstep_tensor::{Chunk, Hash, Stage, checkpoint};
use tracing::warn;

use super::optimizing::Kept;
use super::seal_search;
use super::worker::{Reports, Worker, measured};
use crate::disk::{self, Deletions, Folder, Lock, Page, Room, SealIndex};
use crate::status::Paperwork;

/// With the limit on a worker's backlog, this bounds the seals that wait for a disk that hangs.
const MAX_SEALS_AT_ONCE: usize = 64;

pub(super) enum Task {
    Store { job: JobId, seal: Seal, state: Vec<Page>, checkpoint: bool },
    Load(JobId, Seal),
    StoreShards(JobId, Seal, Vec<(u32, Payload)>),
    LoadShards(JobId, Seal),
    StoreDownload(JobId, Option<(Seal, Vec<Option<Page>>)>),
    LoadDownload(JobId),
    List(JobId),
    LookForClaim,
    KeepFirstWeights(Vec<Chunk>),
    Delete(Hash),
    Log(Vec<Seal>),
    Remember(Vec<SocketAddr>),
    RememberNorms(Box<NormMemory>),
    Paperwork(Paperwork),
}

pub(super) enum UpdateTask {
    Store(JobId, Seal, Vec<Page>),
    Load(JobId, Seal),
    Delete(Hash),
}

pub(super) struct Storage {
    pub marks: Worker<(JobId, Epoch)>,
    pub votes: Worker<(JobId, Box<VoteFile>, Vec<Anchor>, bool)>,
    pub updates: Worker<UpdateTask>,
    pub files: Worker<Task>,
    /// It writes nothing, so it is not waited for.
    pub seal_search: Arc<Worker<seal_search::Task>>,
    _lock: Arc<Lock>,
}

impl Storage {
    pub(super) fn spawn(folder: Folder, charter: Arc<Charter>, reports: &Reports) -> io::Result<Self> {
        let Folder {
            lock,
            path,
            mark,
            outer_mark,
            mut seals,
            addresses,
            states,
            updates,
            mut unreadable,
            mut votes,
            ..
        } = folder;
        let room = Arc::new(Room::new(&path, charter.state_bytes()));
        let (room_for_mark, room_for_updates) = (room.clone(), room.clone());
        let lock = Arc::new(lock);
        let (lock_for_mark, lock_for_votes) = (lock.clone(), lock.clone());
        let marks = Worker::spawn("mark", reports, move |(job, epoch), reports| {
            let may_write = lock_for_mark.renew().and_then(|()| room_for_mark.check());
            let marked = may_write.and_then(|()| mark.write(epoch)).map(|()| outer_mark.write(epoch));
            reports.finish(job, format_args!("mark epoch {epoch}"), marked.map(|()| Vec::new()));
        })?;
        let votes = Worker::spawn("votes", reports, move |task: (_, Box<_>, Vec<_>, _), reports| {
            let (job, file, handovers, is_vouched) = task;
            let written = lock_for_votes.renew().and_then(|()| votes.write(&file, &handovers, is_vouched));
            reports.finish(job, "write the vote file", written.map(|()| Vec::new()));
        })?;
        let (run, undeleted_updates, undeleted_states) = (charter.clone(), Deletions::default(), Deletions::default());
        let retry_updates = {
            let (undeleted, updates) = (undeleted_updates.clone(), updates.clone());
            move || undeleted.retry(|seal| updates.delete(seal))
        };
        let updates = Worker::spawn("updates", reports, move |task, reports| match task {
            UpdateTask::Store(job, seal, update) => {
                undeleted_updates.cancel(seal.hash());
                let fits = room_for_updates.fits_update(seal.charter(&run).bytes(Stage::Update));
                let stored = fits.and_then(|()| updates.store(&seal, update)).inspect_err(|_| room_for_updates.doubt());
                reports.finish(
                    job,
                    format_args!("store the update of epoch {}", seal.epoch),
                    stored.map(|()| Vec::new()),
                );
            }
            UpdateTask::Load(job, seal) => {
                let update =
                    updates.load(&seal.charter(&run), &seal).map(|chunks| chunks.into_iter().map(measured).collect());
                let update = update.map_err(checkpoint::Error::from);
                finish_load(reports, job, format_args!("load the update of epoch {}", seal.epoch), update);
            }
            UpdateTask::Delete(seal) => {
                undeleted_updates.note("an update", seal, updates.delete(seal));
            }
        })?;
        let seal_search = Arc::new(seal_search::spawn(SealIndex::new(&path, Seal::genesis(&charter).hash()), reports)?);
        let log_reader = seal_search.clone();
        let files = Worker::spawn_merging("disk", reports, merge, move |task, reports| match task {
            Task::Store { job, seal, state, checkpoint } => {
                undeleted_states.cancel(seal.hash());
                let store = |()| states.store(&charter.model, &seal, state, checkpoint).map(|()| Vec::new());
                let stored = room.fits_state().map_err(Into::into).and_then(store).inspect_err(|_| room.doubt());
                reports.finish(job, format_args!("store the state of epoch {}", seal.epoch), stored);
            }
            Task::Load(job, seal) => {
                // It is checked and served from its file, and comes into memory only if it is stepped or announced.
                let pages = states.open_state(&charter.model, &seal);
                let state = pages.map(|pages| pages.into_iter().map(Payload::new).collect());
                finish_load(reports, job, format_args!("load the state of epoch {}", seal.epoch), state);
            }
            Task::StoreShards(job, seal, kept) => {
                let states = kept.iter().map(|(shard, state)| (*shard, &state.contents::<Kept>().0));
                let stored = disk::store_shards(&path, (seal.closed, seal.state_root()), states);
                reports.finish(job, "store the optimizer's states", stored.map(|()| Vec::new()));
            }
            Task::LoadShards(job, seal) => {
                let output = disk::load_shards(&path, (seal.closed, seal.state_root())).map(|stored| {
                    let mut stored = BTreeMap::from_iter(stored);
                    let mut state = |shard| stored.remove(&shard).map(|state| Payload::new(Kept(state)));
                    let shards = 0..charter.shards().len() as u32;
                    shards.map(|shard| state(shard).unwrap_or_else(|| Payload::hollow(seal.hash()))).collect()
                });
                reports.send(Ok(Event::Finished { job, output: Some(output.unwrap_or_default()) }));
            }
            Task::StoreDownload(job, download) => {
                let stored = match download {
                    Some((seal, chunks)) => room.fits_state().and_then(|()| disk::store_download(&path, &seal, chunks)),
                    None => disk::delete_download(&path),
                };
                reports.finish(job, "store or delete the download", stored.map(|()| Vec::new()));
            }
            Task::LoadDownload(job) => {
                let payload = |chunk: Option<_>| chunk.map_or_else(|| Payload::hollow(Hash::default()), measured);
                let chunks = disk::load_download(&path, &charter.model);
                let chunks = chunks.map(|it| Vec::from_iter(it.into_iter().map(payload)));
                reports.finish_with(job, "load the download", chunks);
            }
            Task::List(job) => {
                if let Some((stored, updates)) = unreadable.reread() {
                    reports.send(Ok(Event::Reread { stored, updates, unreadable: unreadable.highest_epoch() }));
                }
                undeleted_states.retry(|seal| states.delete(seal));
                retry_updates();
                reports.send(Ok(Event::Space(room.space())));
                // If this fails so do the reads, and those say why.
                let output = states.list().ok().map(|seals| seals.into_iter().map(Payload::hollow).collect());
                reports.send(Ok(Event::Finished { job, output }));
            }
            Task::LookForClaim => {
                if disk::permit::take_offer(&path) {
                    reports.send(Ok(Event::Claimed));
                }
            }
            Task::KeepFirstWeights(state) => disk::write_first_weights(&path, &charter.model, &state)
                .unwrap_or_else(|error| warn!("cannot store the first weights: {error}")),
            Task::Delete(seal) => {
                undeleted_states.note("a state", seal, states.delete(seal));
            }
            Task::Log(new) => {
                let appended = seals.iter_mut().try_for_each(|log| log.append_all(new.iter().map(Seal::unchecked)));
                appended.unwrap_or_else(|error| warn!("{error}"));
                log_reader.submit(seal_search::Task::Refresh);
            }
            Task::Paperwork(paperwork) => paperwork.write(),
            Task::RememberNorms(norms) => disk::norms(&path).write(&norms),
            Task::Remember(known) => addresses.write(&known).unwrap_or_else(|error| warn!("{error}")),
        })?;
        Ok(Self { marks, votes, updates, files, seal_search, _lock: lock })
    }

    /// Finishes all writes, and only then gives up the folder.
    pub(super) fn close(self) {
        self.marks.drain();
        self.votes.drain();
        self.updates.drain();
        self.files.drain();
    }
}

/// Folds a task into a waiting one of its kind, if it is of those that come whether or not the last is done. Each takes
/// a sync or more, so on a slow disk they would pile up, and keep the states waiting for ever longer.
fn merge(waiting: &mut VecDeque<Task>, task: Task) -> Option<Task> {
    if !matches!(
        task,
        Task::Log(_) | Task::Remember(_) | Task::RememberNorms(_) | Task::Paperwork(_) | Task::LookForClaim
    ) {
        return Some(task);
    }
    match (waiting.iter_mut().rfind(|it| discriminant(*it) == discriminant(&task)), task) {
        (Some(Task::Log(seals)), Task::Log(later)) if seals.len() < MAX_SEALS_AT_ONCE => seals.extend(later),
        (Some(Task::Remember(addresses)), Task::Remember(later)) => *addresses = later,
        (Some(Task::RememberNorms(norms)), Task::RememberNorms(later)) => *norms = later,
        (Some(Task::Paperwork(paperwork)), Task::Paperwork(later)) => paperwork.update(later),
        (Some(Task::LookForClaim), Task::LookForClaim) => {}
        (_, task) => return Some(task),
    }
    None
}

/// Reports a read, and tells a file that is gone or damaged from one that could not be read.
fn finish_load(reports: &Reports, job: JobId, what: impl Display, read: Result<Vec<Payload>, checkpoint::Error>) {
    let output = loaded(read.inspect_err(|error| warn!("cannot {what}: {error}")));
    reports.send(Ok(Event::Finished { job, output }));
}

/// See [`Work::Load`](swarmstep_protocol::Work::Load).
fn loaded(read: Result<Vec<Payload>, checkpoint::Error>) -> Option<Vec<Payload>> {
    match read {
        Ok(chunks) => Some(chunks),
        Err(checkpoint::Error::Io(error)) => (error.kind() == io::ErrorKind::NotFound).then(Vec::new),
        Err(_) => Some(vec![Payload::hollow(Hash::default())]),
    }
}

#[cfg(test)]
mod tests {
    use std::sync::mpsc::channel;

    use super::*;

    #[test]
    fn what_comes_by_the_clock_does_not_pile_up_before_a_state_on_a_slow_disk() {
        let ((begin, begun), (release, released), (tell, told)) = (channel(), channel(), channel());
        let reports = Reports(tokio::sync::mpsc::unbounded_channel().0);
        let work = move |task, _: &Reports| match task {
            Task::KeepFirstWeights(_) => begin.send(()).map(|()| released.recv().unwrap()).unwrap(),
            Task::Remember(addresses) => tell.send(format!("remember {}", addresses[0].port())).unwrap(),
            Task::Log(_) => tell.send("log".into()).unwrap(),
            _ => tell.send("delete".into()).unwrap(),
        };
        let worker = Worker::spawn_merging("disk", &reports, merge, work).unwrap();
        worker.submit(Task::KeepFirstWeights(Vec::new()));
        begun.recv().unwrap();
        for port in 1..=50 {
            worker.submit(Task::Log(Vec::new()));
            worker.submit(Task::Remember(vec![([127, 0, 0, 1], port).into()]));
            (port % 25 == 0).then(|| worker.submit(Task::Delete(Hash::default())));
        }
        release.send(()).unwrap();
        worker.drain();
        assert_eq!(Vec::from_iter(told), ["log", "remember 50", "delete", "delete"]);
    }

    #[test]
    fn a_file_that_cannot_be_read_is_told_from_one_that_is_gone_and_from_one_that_is_damaged() {
        let chunks = |error: checkpoint::Error| loaded(Err(error)).map(|chunks| chunks.len());
        let [failed, gone, torn] = [io::ErrorKind::Other, io::ErrorKind::NotFound, io::ErrorKind::UnexpectedEof]
            .map(|kind| chunks(io::Error::from(kind).into()));
        assert_eq!([failed, gone, torn, chunks(checkpoint::Error::Corrupt)], [None, Some(0), Some(1), Some(1)]);
    }
}
