//! Models and values for the tests to work on.

use proptest::collection::vec;
use proptest::prelude::*;
use swarmstep_tensor::{Chunk, Dtype, Fixed, Lookahead, Model, Moments, Optimizer, ParameterGroup, Schedule, Tensor};

/// A group for each kind of optimizer, with 0, 1, 2, 2 and 2 slots.
pub fn mixed(tensors: Vec<Tensor>) -> Model {
    let optimizers = [
        Optimizer::Sgd { momentum: 0.0 },
        Optimizer::Sgd { momentum: 0.9 },
        Optimizer::AdamW(Moments::default()),
        Optimizer::Lamb(Moments::default()),
        Optimizer::Lookahead(Lookahead { moments: Moments::default(), steps: 1.0, cautious: true }),
    ];
    let groups = optimizers.map(|optimizer| ParameterGroup { optimizer, weight_decay: 0.01, rate_scale: 0.7 });
    Model::new(tensors, groups.to_vec(), Schedule::constant(0.03))
}

/// Small models with scalars, empty tensors, fixed and tied ones, and tensors that straddle chunks.
pub fn any_model() -> impl Strategy<Value = Model> {
    (vec((vec(0..6u64, 0..3), 0..5usize), 1..8), vec(vec(0..6u64, 0..3), 0..3), 1..20usize)
        .prop_map(|(tensors, fixed, chunk_len)| {
            let fixed = fixed.iter().enumerate().map(|(i, shape)| Fixed::new(format!("f{i}"), shape, Dtype::I64));
            let aliases = [("tied".into(), "t0".into())].into();
            let named =
                tensors.iter().enumerate().map(|(i, (shape, group))| Tensor::new(format!("t{i}"), shape, *group));
            mixed(named.collect()).with_fixed(fixed.collect()).with_aliases(aliases).with_chunk_len(chunk_len)
        })
        .prop_filter("a model has parameters", |model| model.parameters() > 0)
}

/// A gradient's worth of values in (-1, 1) that depend on `seed` alone.
pub fn noise(model: &Model, seed: u8) -> Vec<Chunk> {
    let mut stream = blake3::Hasher::new().update(&[seed]).finalize_xof();
    let values = (0..model.parameters()).map(|_| {
        let mut bytes = [0; 4];
        stream.fill(&mut bytes);
        i32::from_le_bytes(bytes) as f32 / i32::MAX as f32
    });
    model.cut(&values.collect::<Vec<_>>())
}

/// The state after `steps` updates of noise.
pub fn trained(model: &Model, steps: u8) -> Vec<Chunk> {
    let fixed: Vec<f32> = (0..model.fixed_values()).map(|index| index as f32).collect();
    let initial = model.initial_state_with(noise(model, 0), &fixed).unwrap();
    (1..=steps).fold(initial, |state, number| model.step(&state, &noise(model, number), number.into()).unwrap())
}

/// The values of `chunks`, end to end.
pub fn flat(chunks: &[Chunk]) -> Vec<f32> {
    chunks.iter().flat_map(Chunk::values).copied().collect()
}
