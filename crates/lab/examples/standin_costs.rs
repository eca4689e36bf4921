//! Prints the stand-in's loss curve, and what each part of an epoch costs one core with 50 MB of padding.
//!
//! `cargo run --release -p swarmstep-lab --example standin_costs`

use std::hint::black_box;
use std::time::Instant;

use swarmstep_lab::scenario::PaddingOptimizer;
use swarmstep_lab::standin::{StandIn, StandInGradient};
use swarmstep_node::{Batch, Gradient, Trainer};
use swarmstep_tensor::{Chunk, sum};

const SAMPLES: u32 = 1000;

fn main() {
    let stand_in = StandIn::new(7, 0.0, PaddingOptimizer::Sgd);
    let mut state = stand_in.initial_state();
    print!("{} parameters; held-out loss {:.2}", stand_in.model().parameters(), stand_in.held_out_loss(&state));
    for number in 1..=30 {
        let update = mean(&gradient(&stand_in, &state, number).into_chunks().map(Into::into).collect::<Vec<_>>());
        state = stand_in.model().step(&state, &update, number).expect("the gradient is sound");
        print!(" {:.2}", stand_in.held_out_loss(&state));
    }
    println!();

    for optimizer in [PaddingOptimizer::Sgd, PaddingOptimizer::AdamW] {
        let stand_in = StandIn::new(7, 50.0, optimizer);
        println!("50 MB of padding under {optimizer:?}, in {} chunks", stand_in.model().gradient_chunks());
        let state = timed("initial state", || stand_in.initial_state());
        timed("held-out loss", || stand_in.held_out_loss(&state));
        let gradient = timed("1,000 samples", || gradient(&stand_in, &state, 0));
        let total = timed("into chunks", || gradient.into_chunks().map(Into::into).collect::<Vec<_>>());
        let update = mean(&total);
        let next = timed("step", || stand_in.model().step(&state, &update, 1).expect("the gradient is sound"));
        timed("state's root", || Chunk::root(&next));
    }
}

fn gradient(stand_in: &StandIn, state: &[Chunk], number: u64) -> StandInGradient {
    let batch = Batch {
        epoch: Default::default(),
        first_sample: number * u64::from(SAMPLES),
        seating: None,
        due_in: None,
        state: state.to_vec(),
    };
    stand_in.trainer(1e9, SAMPLES).compute(batch).1
}

fn mean(total: &[Chunk]) -> Vec<Chunk> {
    total.chunks(1).map(|part| sum(part, Some(SAMPLES as f32))).collect()
}

fn timed<T>(what: &str, work: impl FnOnce() -> T) -> T {
    let start = Instant::now();
    let result = black_box(work());
    println!("  {what:<14}{:6.1} ms", start.elapsed().as_secs_f64() * 1e3);
    result
}
