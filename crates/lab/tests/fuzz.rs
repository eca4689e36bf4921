//! The fixed fuzz seeds that every change must pass.

use std::ops::Range;
use std::sync::Mutex;

use swarmstep_lab::fuzz::{self, Case, FIRST_CODED_SEED};

#[test]
fn three_hundred_storms_break_no_promise_and_every_swarm_recovers() {
    weather(0..300);
}

#[test]
fn the_same_holds_for_forty_storms_with_codecs() {
    weather(FIRST_CODED_SEED..FIRST_CODED_SEED + 40);
}

fn weather(seeds: Range<u64>) {
    let failures = Mutex::new(Vec::new());
    let jobs = std::thread::available_parallelism().map_or(1, usize::from).min(8);
    fuzz::for_each_seed(seeds, jobs, |seed| {
        if let (_, Some(failure)) = Case::draw(seed).play() {
            failures.lock().unwrap().push(format!("swarmstep lab fuzz --seeds {seed}: {failure}"));
        }
    });
    let failures = failures.into_inner().unwrap();
    assert!(failures.is_empty(), "{}", failures.join("\n"));
}
