//! Carries out the protocol's actions, mostly by handing them to the network or to a thread.

use std::io;
use std::sync::Arc;

use swarmstep_protocol::{Action, Charter, Event, JobId, Note, Payload, Work};
use swarmstep_tensor::{Chunk, Coded};
use tracing::{debug, warn};

use super::optimizing::{Goal, Job};
use super::replaying::Replay;
use super::stepping::{Manner, Step};
use super::{Driver, arithmetic, shelving, storage, summing, training};
use crate::disk::{Page, WeakPage};
use crate::{Batch, StopError};

impl Driver {
    pub(super) fn perform_actions(&mut self) {
        while let Some(action) = self.peer.poll() {
            if let Err(error) = self.perform(action) {
                (self.cause, self.stopped) = (Some(StopError::Unreadable(error.kind())), true);
                return;
            }
        }
        if let Some(answer) = self.peer.last_read() {
            self.board.reads.post(answer);
        }
        if let Some(answer) = self.peer.chosen_reference() {
            self.board.offers.post(answer);
        }
        if !self.shard_jobs.is_empty() {
            self.arithmetic.submit(arithmetic::Task::Shards(std::mem::take(&mut self.shard_jobs)));
        }
    }

    /// Fails if the peer's own state was shelved, and does not read back.
    pub(super) fn perform(&mut self, action: Action) -> io::Result<()> {
        match action {
            Action::Send { to, message, payload } => {
                self.count(message.traffic());
                match payload.as_ref().map(|payload| page(payload).read()).transpose() {
                    Ok(chunk) => self.network.send(to, message.encode(), chunk, message.traffic(), message.lane()),
                    Err(error) => {
                        warn!("cannot send a chunk from the disk: {error}");
                        self.network.hang_up(to.id);
                        if let Some(chunk) = payload {
                            self.peer.handle(self.clock.now(), Event::Unsent { message, chunk });
                        }
                    }
                }
            }
            Action::Greet(address) => self.network.greet(address),
            Action::Try(address) => self.network.try_address(address),
            Action::Introduce(one, other) => self.network.introduce(one, other),
            Action::Hangup(peer) => self.network.hang_up(peer),
            Action::Lookup(key) => self.network.look_up(key),
            Action::AskRendezvous => self.rendezvous.ask(),
            Action::Announce(what) => self.rendezvous.announce(what, self.network.listen_address().port()),
            Action::Compute { epoch, first_sample, state } => {
                self.is_computing = true;
                let (seating, due_in) = (self.peer.seating(), self.peer.due_in());
                let batch = Batch { epoch, first_sample, seating, due_in, state: Vec::new() };
                self.train(training::Task::Compute(batch, weak_pages(&state)));
            }
            Action::Accumulate(accumulator) => self.train(training::Task::Accumulate(accumulator)),
            Action::Discard(accumulator) => self.train(training::Task::Discard(accumulator)),
            Action::Run(job, work) => self.begin(job, work),
            Action::Adopt { seal, state, assurance } => {
                let state = chunks(&state)?;
                if seal.closed == 0 && !std::mem::replace(&mut self.has_first_weights, true) {
                    self.storage.files.submit(storage::Task::KeepFirstWeights(state.clone()));
                }
                self.watcher.announce(&seal, assurance, &self.peer);
                self.observer.adopt(&seal, &state, assurance);
            }
            Action::Log(seal) => {
                self.watcher.enter(self.clock.now(), &self.peer, &seal, &self.admission);
                self.storage.files.submit(storage::Task::Log(vec![seal]));
            }
            Action::LogEarlier(seal) => {
                self.watcher.enter_earlier(self.clock.now(), &seal);
                self.storage.files.submit(storage::Task::Log(vec![seal]));
            }
            Action::SearchLog { peer, seal } => {
                self.storage.seal_search.submit(super::seal_search::Task::Search(peer, seal));
            }
            Action::Delete(seal) => self.storage.files.submit(storage::Task::Delete(seal)),
            Action::DeleteUpdate(seal) => self.storage.updates.submit(storage::UpdateTask::Delete(seal)),
            Action::RememberNorms(norms) => self.storage.files.submit(storage::Task::RememberNorms(norms)),
            Action::Remember(addresses) => self.storage.files.submit(storage::Task::Remember(addresses)),
            Action::Note(note) => {
                match &note {
                    // A whole seal would fill pages.
                    Note::Sealed(seal) => debug!("Sealed({:?})", seal.rank()),
                    Note::Anchored { anchor, .. } => debug!("Anchored({:?})", anchor.body.id),
                    other => debug!("{other:?}"),
                }
                if let Note::Discarded { epochs } = note {
                    self.watcher.discard(self.clock.now(), epochs);
                }
                self.observer.note(&note);
            }
            Action::Shelve(chunks) => self.shelving.submit(shelving::Task::Put(weak_pages(&chunks))),
            Action::Stop => self.stopped = true,
        }
        Ok(())
    }

    fn begin(&mut self, job: JobId, work: Work) {
        match work {
            Work::Gather { accumulator, contribution, charter } => {
                self.train(training::Task::Gather(job, accumulator, contribution, charter))
            }
            Work::Sum { indices, columns, senders, divisor, stage, charter } => {
                let columns =
                    indices.into_iter().zip(columns.iter().map(|parts| parts.iter().map(page).collect())).collect();
                self.summing.submit(summing::Task { job, columns, senders, divisor, stage, charter });
            }
            Work::Measure { parts, less_noise } => {
                self.shard_jobs.push(Job { id: job, parts: parts.into(), goal: Goal::Length { less_noise } })
            }
            Work::Optimize { parts, state, parent, clip } => {
                let goal =
                    Goal::Step { state, number: parent.closed + 1, clip, charter: parent.next_charter(&self.charter) };
                self.shard_jobs.push(Job { id: job, parts: parts.into(), goal });
            }
            Work::Step { state, update, number, charter } => {
                self.step(job, Manner::Copy, all(&state), all(&update), (number, charter))
            }
            Work::Rehearse { state, update, number, charter } => {
                self.step(job, Manner::Rehearse, all(&state), all(&update), (number, charter))
            }
            Work::RehearseBands { state, update, number, charter } => {
                self.step(job, Manner::Rehearse, all(&state), update, (number, charter))
            }
            Work::Carry { state, update, number, charter } => {
                self.step(job, Manner::Carry, state, update, (number, charter))
            }
            Work::Replay { state, steps } => {
                let pages = |chunks: Vec<Payload>| chunks.iter().map(page).collect();
                let steps = steps.into_iter().map(|(seal, it)| (seal.closed, seal.charter(&self.charter), pages(it)));
                let replay = Replay { state: pages(state), steps: steps.collect() };
                self.arithmetic.submit(arithmetic::Task::Replay(job, replay));
            }
            Work::Mark(epoch) => self.storage.marks.submit((job, epoch)),
            Work::Store { seal, state, checkpoint } => {
                let state = state.iter().map(page).collect();
                self.storage.files.submit(storage::Task::Store { job, seal, state, checkpoint });
            }
            Work::Load(seal) => self.storage.files.submit(storage::Task::Load(job, seal)),
            Work::StoreShards { seal, states } => {
                self.storage.files.submit(storage::Task::StoreShards(job, seal, states))
            }
            Work::LoadShards(seal) => self.storage.files.submit(storage::Task::LoadShards(job, seal)),
            Work::StoreDownload(download) => {
                let pages = |chunks: Vec<Option<Payload>>| chunks.iter().map(|it| it.as_ref().map(page)).collect();
                let download = download.map(|(seal, chunks)| (seal, pages(chunks)));
                self.storage.files.submit(storage::Task::StoreDownload(job, download));
            }
            Work::LoadDownload => self.storage.files.submit(storage::Task::LoadDownload(job)),
            Work::List => self.storage.files.submit(storage::Task::List(job)),
            Work::StoreUpdate { seal, update } => {
                self.storage.updates.submit(storage::UpdateTask::Store(job, seal, update.iter().map(page).collect()));
            }
            Work::LoadUpdate(seal) => self.storage.updates.submit(storage::UpdateTask::Load(job, seal)),
            Work::Votes { file, handovers, is_vouched } => {
                self.storage.votes.submit((job, file, handovers, is_vouched))
            }
            Work::Recall(chunks) => self.shelving.submit(shelving::Task::Recall(job, weak_pages(&chunks))),
        }
    }

    fn step(
        &self,
        job: JobId,
        manner: Manner,
        state: Vec<Option<Payload>>,
        update: Vec<Option<Payload>>,
        (number, charter): (u64, Arc<Charter>),
    ) {
        // The payloads go before the step begins, or it would take them for holders of the state.
        let pages = |chunks: Vec<Option<Payload>>| chunks.into_iter().map(|chunk| chunk.as_ref().map(page)).collect();
        let [state, update] = [state, update].map(pages);
        self.arithmetic.submit(arithmetic::Task::Step(job, Step { manner, state, update, number }, charter));
    }

    fn train(&self, task: training::Task) {
        self.training.as_ref().expect("the protocol was told that this peer does not train").submit(task);
    }
}

pub(super) fn payload(chunk: impl Into<Coded>) -> Payload {
    Payload::new(Page::new(chunk))
}

pub(super) fn page(payload: &Payload) -> Page {
    payload.contents::<Page>().clone()
}

fn weak_pages(payloads: &[Payload]) -> Vec<WeakPage> {
    payloads.iter().map(|payload| page(payload).downgrade()).collect()
}

/// The protocol recalls a state before it announces it, so this reads only what has been shelved in the meantime.
fn chunks(payloads: &[Payload]) -> io::Result<Vec<Chunk>> {
    payloads.iter().map(|payload| Ok(page(payload).recall()?.decode())).collect()
}

fn all(payloads: &[Payload]) -> Vec<Option<Payload>> {
    payloads.iter().cloned().map(Some).collect()
}
