//! Averaged buffers: their layout, and what a step makes of them.

use swarmstep_tensor::{
    Codec, Dtype, Model, ModelError, Moments, Optimizer, ParameterGroup, Schedule, Stage, Tensor, buffers,
};

/// Five parameters, three variances and a counter.
fn model(optimizer: Optimizer, chunk_len: usize) -> Model {
    let mut tensors = vec![Tensor::new("weight", &[5], 0)];
    let mut groups = vec![ParameterGroup { weight_decay: 0.1, ..ParameterGroup::new(optimizer) }];
    buffers::append(&mut tensors, &mut groups, "variance", &[3], Dtype::F32);
    buffers::append(&mut tensors, &mut groups, "count", &[], Dtype::I64);
    let model = Model::new(tensors, groups, Schedule::constant(0.1)).with_chunk_len(chunk_len);
    model.validate().unwrap();
    model
}

/// The flags and buffers after a step from the variances 0.1, 0.2 and 0.3, and the count 7.
fn stepped(model: &Model, buffers: [f32; 6]) -> Vec<f32> {
    let state = model.initial_state(model.cut(&[1.0, 1.0, 1.0, 1.0, 1.0, 0.0, 0.1, 0.2, 0.3, 0.0, 7.0])).unwrap();
    let next = model.step(&state, &model.cut(&[&[1.0; 5][..], &buffers].concat()), 1).unwrap();
    next.iter().flat_map(|chunk| chunk.values()).copied().skip(5).take(6).collect()
}

#[test]
fn a_changed_buffer_becomes_the_mean_and_any_other_keeps_its_bits_wherever_the_chunks_are_cut() {
    let moments = Moments::default();
    for optimizer in [Optimizer::Sgd { momentum: 0.0 }, Optimizer::AdamW(moments), Optimizer::Lamb(moments)] {
        for chunk_len in 1..=12 {
            let model = model(optimizer, chunk_len);
            assert_eq!(stepped(&model, [0.25, 0.0, 1.0, 2.0, 0.0, 0.0]), [0.0, 0.0, 4.0, 8.0, 0.0, 7.0]);
            assert_eq!(stepped(&model, [0.0, 0.0, 0.0, 0.0, 0.5, 4.3]), [0.0, 0.1, 0.2, 0.3, 0.0, 9.0]);
        }
    }
}

#[test]
fn a_mean_that_overflows_does_not_stop_the_step() {
    let model = model(Optimizer::Sgd { momentum: 0.0 }, 4);
    assert_eq!(stepped(&model, [1e-40, 1e4, 1e4, 1e4, 0.0, 0.0]), [0.0, 0.1, 0.2, 0.3, 0.0, 7.0]);
}

#[test]
fn only_the_parameters_have_true_gradients_and_only_their_chunks_are_coded() {
    let model = model(Optimizer::Sgd { momentum: 0.0 }, 4);
    assert_eq!((model.trained_values(), model.parameters()), (5, 11));
    assert_eq!([0, 1, 2].map(|index| model.trained_len(index)), [4, 1, 0]);
    assert_eq!([0, 1, 2].map(|index| model.holds_buffers(index)), [false, true, true]);
    let coded = Codec::Int8.bytes(Stage::Update, 4) as u64;
    assert_eq!(model.coded_bytes(Codec::Int8, Stage::Update), coded + 7 * 4);
}

#[test]
fn a_buffer_without_its_flag_or_before_a_parameter_is_refused() {
    let good = model(Optimizer::Sgd { momentum: 0.0 }, 4);
    for order in [&[0, 2][..], &[0, 1], &[1, 2, 0], &[0, 2, 1]] {
        let tensors = order.iter().map(|&at| good.tensors()[at].clone()).collect();
        let bad = Model::new(tensors, good.groups().to_vec(), Schedule::constant(0.1));
        assert_eq!(bad.validate(), Err(ModelError::Buffers), "{order:?}");
    }
}

/// Three integers after a step in which the batches' mean values and mean changes are these.
fn counted(before: [f32; 3], means: [f32; 3], changes: [f32; 3], chunk_len: usize) -> Vec<f32> {
    let mut tensors = vec![Tensor::new("weight", &[1], 0)];
    let mut groups = vec![ParameterGroup::new(Optimizer::Sgd { momentum: 0.0 })];
    buffers::append_integers(&mut tensors, &mut groups, "counts", &[3], Dtype::I64);
    let model = Model::new(tensors, groups, Schedule::constant(0.1)).with_chunk_len(chunk_len);
    model.validate().unwrap();
    let state = model.initial_state(model.cut(&[&[0.0; 5][..], &before].concat())).unwrap();
    let update: Vec<f32> = [&[0.0][..], &changes, &[1.0], &means].concat().iter().map(|it| it / 4.0).collect();
    let next = model.step(&state, &model.cut(&update), 1).unwrap();
    next.iter().flat_map(|chunk| chunk.values()).copied().skip(5).collect()
}

#[test]
fn integers_are_exact_though_their_mean_is_not_and_keep_their_fractions() {
    for chunk_len in 1..=8 {
        let next = counted([9e6, 9e6, 0.0], [8_999_998.0, 9_000_003.0, 0.125], [1.0, 0.0, 0.125], chunk_len);
        assert_eq!(next, [9_000_001.0, 9e6, 0.125]);
    }
}

#[test]
fn an_integer_that_batches_of_two_states_have_set_is_set_once() {
    assert_eq!(counted([3.0, 0.0, 5.0], [3.0, 0.0, 4.0], [3.0, -1.0, 0.0], 8), [3.0, 0.0, 5.0]);
}
