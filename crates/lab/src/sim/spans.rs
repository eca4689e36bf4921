//! Runs all machines through one span of time, side by side.
//!
//! A span is no longer than the quickest path between two machines, so nothing sent within it can arrive within it.
//! What machines do to anything that they share is an [`Errand`], and is seen to on one thread. So the result does not
//! depend on the number of threads.

use std::time::Duration;

use rayon::prelude::*;

use super::halt::Cause;
use super::shift::{Commons, Errand, Shift};
use super::world::World;

/// Fewer machines than this are not worth waking other threads for.
const CROWD: usize = 24;
/// Threads take machines in lots of this many at most, since a few have a hundred times the work of the rest.
const LOT: usize = 8;

/// Borrows only those fields of a world that its machines share.
macro_rules! commons {
    ($world:expr) => {
        Commons {
            options: $world.options,
            charter: &$world.invitation.charter,
            names: &$world.names,
            attackers: &$world.attackers,
            audit: &$world.audit,
            trickster: &$world.trickster,
            tracer: $world.tracer.as_ref(),
        }
    };
}

impl World<'_> {
    /// Does all that machines have to do before `until`.
    pub fn run_span(&mut self, until: Duration) -> Result<(), Cause> {
        let mut due: Vec<usize> = (0..self.due_at.len()).filter(|&index| self.due_at[index] < until).collect();
        self.stirred.extend(&due);
        while due.len() >= CROWD {
            let errands = self.work_together(&due, until);
            due.clear();
            for (index, errand) in errands {
                self.attend(index, errand)?;
                due.push(index);
            }
        }
        due.into_iter().try_for_each(|index| self.work_alone(index, until))?;
        self.now = until;
        Ok(())
    }

    /// Lets a machine's process answer what has just been done to it.
    pub fn settle(&mut self, index: usize) -> Result<(), Cause> {
        self.machines[index].now = self.now;
        self.stirred.push(index);
        self.work_alone(index, self.now)
    }

    /// Gives the errands of the machines that did not get to `until`. Both lists are in rising order.
    fn work_together(&mut self, due: &[usize], until: Duration) -> Vec<(usize, Errand)> {
        let commons = &commons!(self);
        let (mut all, mut adapters) = (self.machines.iter_mut().zip(&mut self.due_at), self.net.adapters());
        let mut next = 0;
        let shifts = due.iter().map(|&index| {
            let skipped = index - std::mem::replace(&mut next, index + 1);
            let ((machine, due_at), adapter) = all.nth(skipped).zip(adapters(skipped)).expect("machines are in order");
            Shift { index, machine, adapter, due_at, commons }
        });
        let work = |mut shift: Shift| Some((shift.index, shift.work(until)?));
        match &self.threads {
            Some(threads) => {
                let shifts: Vec<_> = shifts.collect();
                threads.install(|| shifts.into_par_iter().with_max_len(LOT).filter_map(work).collect())
            }
            None => shifts.filter_map(work).collect(),
        }
    }

    fn work_alone(&mut self, index: usize, until: Duration) -> Result<(), Cause> {
        loop {
            let (machine, due_at) = (&mut self.machines[index], &mut self.due_at[index]);
            let mut shift =
                Shift { index, machine, adapter: self.net.adapter(index), due_at, commons: &commons!(self) };
            let Some(errand) = shift.work(until) else { return Ok(()) };
            self.attend(index, errand)?;
        }
    }
}
