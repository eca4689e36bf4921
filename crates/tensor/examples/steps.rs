//! Steps one matrix without any code, for the test of `bench/gate`: `steps RULE ROWS COLUMNS RATE`.
//!
//! The rule is the default for `adamw` with late gradients, or the owners' for a `matrix` or a `table`. It reads `f32`
//! values on standard input, first the weights and then each step's gradient, and writes the last weights.

use std::error::Error;
use std::io::{self, BufRead, Write};

use swarmstep_tensor::{
    Chunk, Clip, Coded, Format, Lookahead, Model, Muon, Optimizer, OwnersAdam, ParameterGroup, Schedule, StepOrder,
    Tensor,
};

fn main() -> Result<(), Box<dyn Error>> {
    let [_, rule, rows, columns, rate] = &std::env::args().collect::<Vec<_>>()[..] else {
        return Err("usage: steps RULE ROWS COLUMNS RATE".into());
    };
    let (optimizer, weight_decay) = match rule.as_str() {
        "adamw" => (Optimizer::Lookahead(Lookahead::FOR_LATE_GRADIENTS), 0.1),
        "matrix" => (Optimizer::Muon(Muon::DEFAULT), 0.1),
        "table" => (Optimizer::OwnersAdam(OwnersAdam::DEFAULT), 0.0),
        _ => return Err("the rule is adamw, matrix or table".into()),
    };
    let tensor = Tensor::new("weight", &[rows.parse()?, columns.parse()?], 0);
    let len = tensor.parameters() as usize;
    let group = ParameterGroup { weight_decay, ..ParameterGroup::new(optimizer) };
    let model = Model::new(vec![tensor], vec![group], Schedule::constant(rate.parse()?)).with_chunk_len(len);

    let mut input = io::stdin().lock();
    let (mut state, mut kept, mut number) = (model.initial_state(vec![Chunk::read_from(&mut input, len)?])?, None, 1);
    while !input.fill_buf()?.is_empty() {
        let mut update = vec![Chunk::read_from(&mut input, len)?];
        if model.steps_at_owners() {
            let order =
                StepOrder { number, clip: Clip::NONE, format: Format::F32, seed: 0, threads: 1, holds_idle: true };
            let (step, next) = model.step_shard(&model.shards()[0], kept.as_ref(), update, &order)?;
            (update, kept) = (step.iter().map(Coded::decode).collect(), Some(next));
        }
        state = model.step(&state, &update, number)?;
        number += 1;
    }
    Ok(io::stdout().write_all(&state[0].bytes())?)
}
