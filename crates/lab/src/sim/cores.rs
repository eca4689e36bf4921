//! A simulated machine's cores, which a node's three kinds of arithmetic share with each other and with its network.

use std::collections::VecDeque;
use std::time::Duration;

use swarmstep_protocol::Event;

/// A node works through the jobs of each kind in order.
#[derive(Clone, Copy)]
pub enum Kind {
    Encoding,
    Summing,
    Stepping,
}

struct Job {
    left_core_s: f64,
    results: Vec<Event>,
}

pub struct Cores {
    count: f64,
    /// The most that one job can use.
    threads: f64,
    queues: [VecDeque<Job>; 3],
    /// When the jobs were last brought up to date.
    at: Duration,
    /// Results, each with the time at which it was ready.
    done: VecDeque<(Duration, Event)>,
}

impl Cores {
    pub fn new(count: f64, threads: usize) -> Self {
        Self { count, threads: threads as f64, queues: Default::default(), at: Duration::ZERO, done: VecDeque::new() }
    }

    pub fn begin(&mut self, now: Duration, kind: Kind, work: Duration, results: Vec<Event>) {
        self.advance(now);
        self.queues[kind as usize].push_back(Job { left_core_s: work.as_secs_f64(), results });
    }

    /// The network's thread goes first, so its `work` holds up jobs that would fill the cores.
    pub fn yield_to_network(&mut self, now: Duration, work: Duration) {
        if self.running() * self.threads >= self.count {
            self.advance(now);
            let each_s = work.as_secs_f64() / self.running();
            self.queues.iter_mut().filter_map(VecDeque::front_mut).for_each(|job| job.left_core_s += each_s);
        }
    }

    /// When the next result is ready; [`Duration::MAX`] if there is no job.
    pub fn next_at(&self) -> Duration {
        self.done.front().map(|&(at, _)| at).or(self.next_end().map(|(at, _)| at)).unwrap_or(Duration::MAX)
    }

    /// The next result that is ready by `now`.
    pub fn finish(&mut self, now: Duration) -> Option<Event> {
        if self.next_at() > now {
            return None;
        }
        self.advance(now);
        self.done.pop_front().map(|(_, result)| result)
    }

    fn running(&self) -> f64 {
        self.queues.iter().filter(|queue| !queue.is_empty()).count() as f64
    }

    fn cores_each(&self) -> f64 {
        self.threads.min(self.count / self.running())
    }

    /// When a job next ends, and in which queue.
    fn next_end(&self) -> Option<(Duration, usize)> {
        let end = |job: &Job| self.at + Duration::from_secs_f64(job.left_core_s.max(0.0) / self.cores_each());
        self.queues.iter().enumerate().filter_map(|(index, queue)| Some((end(queue.front()?), index))).min()
    }

    fn advance(&mut self, now: Duration) {
        while let Some((at, index)) = self.next_end().filter(|&(at, _)| at <= now) {
            self.work_until(at);
            let results = self.queues[index].pop_front().into_iter().flat_map(|job| job.results);
            self.done.extend(results.map(|result| (at, result)));
        }
        self.work_until(now);
    }

    fn work_until(&mut self, at: Duration) {
        let done_s = at.saturating_sub(self.at).as_secs_f64() * self.cores_each();
        self.queues.iter_mut().filter_map(VecDeque::front_mut).for_each(|job| job.left_core_s -= done_s);
        self.at = self.at.max(at);
    }
}

#[cfg(test)]
mod tests {
    use swarmstep_protocol::JobId;

    use super::*;

    /// The order in which jobs end that all begin at once, and when, on three cores.
    fn ends(threads: usize, jobs: &[(Kind, u64)], network_s: u64) -> Vec<(u64, f64)> {
        let mut cores = Cores::new(3.0, threads);
        for (job, &(kind, work_s)) in (0..).map(JobId).zip(jobs) {
            cores.begin(Duration::ZERO, kind, Duration::from_secs(work_s), vec![Event::Finished { job, output: None }]);
        }
        cores.yield_to_network(Duration::ZERO, Duration::from_secs(network_s));
        let next = || {
            let at = cores.next_at();
            let Event::Finished { job, .. } = cores.finish(at)? else { unreachable!() };
            Some((job.0, (at.as_secs_f64() * 1e3).round() / 1e3))
        };
        std::iter::from_fn(next).collect()
    }

    #[test]
    fn jobs_of_one_kind_take_turns_and_other_kinds_and_the_network_slow_them() {
        assert_eq!(ends(4, &[(Kind::Summing, 9), (Kind::Summing, 3)], 0), [(0, 3.0), (1, 4.0)]);
        assert_eq!(ends(4, &[(Kind::Summing, 9), (Kind::Encoding, 3)], 0), [(1, 2.0), (0, 4.0)]);
        assert_eq!(ends(4, &[(Kind::Summing, 9)], 6), [(0, 5.0)]);
    }

    #[test]
    fn a_job_on_one_thread_leaves_cores_free() {
        assert_eq!(ends(1, &[(Kind::Summing, 3), (Kind::Stepping, 3)], 2), [(0, 3.0), (1, 3.0)]);
    }
}
