//! The desk: where the node leaves turns and seals for the Python loop, and the loop leaves its batches.
//!
//! A batch can only answer the turn that the loop took, so it keeps that turn's tag and state (promise 1).

use std::collections::VecDeque;
use std::sync::{Arc, Condvar, Mutex, MutexGuard, PoisonError};

use swarmstep_node::{Batch, Computed, Observer, StopError, Trainer};
use swarmstep_protocol::{Assurance, Charter, Epoch, Halt, Note, Rows, RowsError, Seal, Seating};
use swarmstep_tensor::{Chunk, Hash};

use crate::describe;
use crate::loan::Share;
use crate::patience::SLICE;
use crate::sums::Sums;
use crate::turn::{Plane, Turn};

/// The bound on seals that nobody has read, and a wider one if the user has asked for their parameters.
const UNREAD_BYTES: usize = 16 << 20;
const UNREAD_PARAMETER_BYTES: usize = 4 << 30;

pub struct Desk {
    pub charter: Arc<Charter>,
    pub sums: Arc<Sums>,
    keeps_parameters: bool,
    papers: Mutex<Papers>,
    changed: Condvar,
}

#[derive(Default)]
pub struct Papers {
    /// The seal of the node's state.
    adopted: Option<Seal>,
    /// That state, if the run ends with it.
    last_state: Option<Vec<Chunk>>,
    stage: Stage,
    /// The last turn's tag and seat.
    place: Option<(Epoch, Seating)>,
    pub rows: Option<Rows>,
    unread: VecDeque<(String, Option<Plane>)>,
    unread_bytes: usize,
    pub ending: Option<Result<(), StopError>>,
}

#[derive(Default)]
enum Stage {
    #[default]
    Idle,
    Offered {
        turn: Turn,
        first_sample: u64,
    },
    Taken(Taken),
    Answered(Computed, Share),
}

/// A turn that the loop has taken.
#[derive(Clone, Copy)]
pub struct Taken {
    /// The first free sample id.
    pub first_sample: u64,
    pub state: Hash,
}

/// Which samples a batch had.
#[derive(pyo3::FromPyObject)]
pub enum Ids {
    /// So many of the loop's own, which get the ids that the node offers.
    Count(u32),
    /// Rows that were drawn, as the start and the end of each run of ids.
    Drawn(Vec<(u64, u64)>),
}

impl Desk {
    pub fn new(charter: Arc<Charter>, keeps_parameters: bool) -> Self {
        let sums = Arc::new(Sums::new(charter.clone()));
        Self { charter, sums, keeps_parameters, papers: Mutex::default(), changed: Condvar::new() }
    }

    pub fn papers(&self) -> MutexGuard<'_, Papers> {
        self.papers.lock().unwrap_or_else(PoisonError::into_inner)
    }

    /// The papers, as soon as they are `ready` or a moment has passed.
    pub fn papers_when(&self, ready: impl Fn(&Papers) -> bool) -> MutexGuard<'_, Papers> {
        let waited = self.changed.wait_timeout_while(self.papers(), SLICE, |papers| !ready(papers));
        waited.unwrap_or_else(PoisonError::into_inner).0
    }

    /// Waits a moment for a turn.
    pub fn take_turn(&self) -> Option<Turn> {
        // The loop was interrupted, and never answered the last.
        self.answer(|_, _| Default::default());
        let mut papers = self.papers_when(|papers| matches!(papers.stage, Stage::Offered { .. }));
        match std::mem::take(&mut papers.stage) {
            Stage::Offered { turn, first_sample } => {
                papers.stage = Stage::Taken(Taken { first_sample, state: turn.seal.state_root() });
                Some(turn)
            }
            other => {
                papers.stage = other;
                None
            }
        }
    }

    /// The seal with which the run ends, if the node is at that.
    pub fn last_seal(&self) -> Option<Seal> {
        let papers = self.papers();
        papers.adopted.clone().filter(|_| papers.last_state.is_some())
    }

    /// The turn that brings the state with which the run ends, if the node is at that.
    pub fn last_turn(&self) -> Option<Turn> {
        let papers = self.papers();
        Some(Turn::last(&self.charter, papers.adopted.as_ref()?, papers.last_state.as_ref()?))
    }

    /// Ends the turn that was taken, if there is one.
    pub fn answer(&self, batch: impl FnOnce(&mut Papers, Taken) -> (Computed, Share)) {
        let mut papers = self.papers();
        if let Stage::Taken(taken) = papers.stage {
            let (computed, share) = batch(&mut papers, taken);
            papers.stage = Stage::Answered(computed, share);
            self.changed.notify_all();
        }
    }

    /// From now on the loop draws from a data set of `count` rows.
    pub fn use_rows(&self, count: u64) -> Result<(), RowsError> {
        let mut papers = self.papers();
        match papers.rows.as_ref().map(Rows::count) {
            Some(expected) if expected == count => Ok(()),
            known => {
                let mut rows = Rows::new(&self.charter, count, rand::random())?;
                if let Some(expected) = known {
                    return Err(RowsError::NotTheRuns { rows: count, expected });
                }
                papers.place.iter().for_each(|(tag, seating)| rows.begin(*tag, seating));
                papers.rows = Some(rows);
                Ok(())
            }
        }
    }

    pub fn take_seals(&self) -> Vec<(String, Option<Plane>)> {
        let mut papers = self.papers();
        papers.unread_bytes = 0;
        papers.unread.drain(..).collect()
    }

    /// The node has stopped, and its folder and its port are free.
    pub fn end(&self, ending: Result<(), StopError>) {
        let mut papers = self.papers();
        (papers.ending, papers.stage) = (Some(ending), Stage::Idle);
        self.sums.end();
        self.changed.notify_all();
    }
}

impl Papers {
    pub fn has_state(&self) -> bool {
        self.adopted.is_some()
    }

    /// A batch with these samples, or with none if one of its rows has been used under this tag.
    pub fn number(&mut self, ids: Ids, first_sample: u64, fingerprint: Option<u64>) -> Computed {
        match ids {
            Ids::Count(samples) => Computed { fingerprint, ..Computed::consecutive(first_sample, samples) },
            Ids::Drawn(ends) => {
                let ids: Vec<_> = ends.into_iter().map(|(start, end)| start..end).collect();
                let fresh = self.rows.as_mut().is_some_and(|rows| rows.admit(&ids));
                if fresh { Computed { ids, ..Computed::default() } } else { Computed::default() }
            }
        }
    }
}

/// The node's side of the desk.
pub struct Clerk(pub Arc<Desk>);

impl Trainer for Clerk {
    type Gradient = Share;
    const TAKES_LOCAL_STEPS: bool = true;

    fn compute(&mut self, Batch { epoch: tag, first_sample, seating, due_in, state }: Batch) -> (Computed, Share) {
        let (desk, root) = (&self.0, Chunk::root(&state));
        let mut papers = desk.papers();
        // If the node has stepped since it asked, it will ask again with the new state.
        let seal = papers.adopted.as_ref().filter(|seal| seal.state_root() == root && papers.ending.is_none());
        let Some((seal, seating)) = seal.zip(seating) else { return Default::default() };
        papers.stage = Stage::Offered { turn: Turn::new(&desk.charter, tag, seal, &state, due_in), first_sample };
        drop(state);
        papers.rows.iter_mut().for_each(|rows| rows.begin(tag, &seating));
        papers.place = Some((tag, seating));
        desk.changed.notify_all();
        let open = |papers: &mut Papers| matches!(papers.stage, Stage::Offered { .. } | Stage::Taken(_));
        let mut papers = desk.changed.wait_while(papers, open).unwrap_or_else(PoisonError::into_inner);
        match std::mem::take(&mut papers.stage) {
            Stage::Answered(computed, share) => (computed, share),
            _ => Default::default(),
        }
    }
}

impl Observer for Clerk {
    fn note(&mut self, note: &Note) {
        if let Note::Offered(contribution) = note {
            self.0.papers().rows.iter_mut().for_each(|rows| rows.offered(contribution.epoch));
        }
    }

    fn adopt(&mut self, seal: &Seal, state: &[Chunk], assurance: Assurance) {
        let Desk { charter, keeps_parameters, .. } = &*self.0;
        let (text, parameters) = (
            describe::seal(charter, seal, assurance.saved),
            keeps_parameters.then(|| Plane::parameters(&charter.model, state)),
        );
        let (extra_bytes, bound) = match keeps_parameters {
            true => (charter.gradient_bytes() as usize, UNREAD_PARAMETER_BYTES),
            false => (0, UNREAD_BYTES),
        };
        let mut papers = self.0.papers();
        papers.adopted = Some(seal.clone());
        papers.last_state = (seal.halt() >= Some(Halt::Ended)).then(|| state.to_vec());
        papers.rows.iter_mut().for_each(|rows| rows.sealed(seal));
        papers.unread_bytes += text.len() + extra_bytes;
        while papers.unread_bytes > bound
            && let Some((oldest, _)) = papers.unread.pop_front()
        {
            papers.unread_bytes -= oldest.len() + extra_bytes;
        }
        papers.unread.push_back((text, parameters));
    }
}
