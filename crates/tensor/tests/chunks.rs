//! Chunks, their sums, and how a model is cut into them.

use proptest::collection::vec;
use proptest::prelude::*;
use swarmstep_tensor::{Chunk, Hash, Model, ModelError, Moments, Optimizer, ParameterGroup, Schedule, Tensor, sum};

fn model(tensors: Vec<Tensor>) -> Model {
    let groups = [Optimizer::Sgd { momentum: 0.0 }, Optimizer::AdamW(Moments::default())].map(ParameterGroup::new);
    Model::new(tensors, groups.to_vec(), Schedule::constant(0.1))
}

#[test]
fn a_sum_goes_from_left_to_right() {
    let of = |values: [f32; 3]| sum(&values.map(|value| Chunk::from_values(vec![value])), None).values()[0];
    assert_eq!(of([1e8, -1e8, 1.0]), 1.0);
    assert_eq!(of([1.0, 1e8, -1e8]), 0.0);
}

#[test]
fn the_peak_is_the_largest_magnitude_and_nan_counts_as_infinite() {
    let peak = |values: &[f32]| Chunk::from_values(values.to_vec()).peak();
    assert_eq!(peak(&[]), 0.0);
    assert_eq!(peak(&[2.0, -3.0, 1.0]), 3.0);
    for bad in [f32::NAN, -f32::NAN, f32::NEG_INFINITY] {
        assert_eq!(peak(&[1.0, bad, 2.0]), f32::INFINITY);
    }
}

#[test]
fn the_default_chunk_grows_with_the_model_between_its_limits() {
    let chunk_len = |parameters| Model::flat(parameters, 0.1).chunk_len();
    assert_eq!([10, 12_500_000, 400_000_000].map(chunk_len), [16 << 10, 64 << 10, 256 << 10]);
}

#[test]
fn only_tensors_with_slots_add_to_the_state() {
    let model = model(vec![Tensor::new("plain", &[10], 0), Tensor::new("adam", &[5], 1)]).with_chunk_len(4);
    assert_eq!((model.gradient_chunks(), model.state_chunks(), model.state_values()), (4, 8, 25));
    assert_eq!([0, 3, 4, u32::MAX].map(|index| model.gradient_chunk_len(index)), [4, 3, 0, 0]);
    assert_eq!([3, 4, 5, 6, 7, 8, u32::MAX].map(|index| model.state_chunk_len(index)), [3, 4, 1, 4, 1, 0, 0]);
}

#[test]
fn a_model_that_cannot_be_trained_is_refused_and_does_not_deserialize() {
    let tensor = |name| Tensor::new(name, &[2], 0);
    let heavy = ParameterGroup::new(Optimizer::Sgd { momentum: 1.0 });
    let cases = [
        (model(vec![]), ModelError::Empty),
        (model(vec![tensor("t")]).with_chunk_len(0), ModelError::ChunkLen(0)),
        (model(vec![Tensor::new("t", &[u64::MAX, 2], 1), tensor("u")]), ModelError::TooLarge),
        (model(vec![tensor("t"), tensor("t")]), ModelError::Name("t".into())),
        (model(vec![tensor("__metadata__")]), ModelError::Name("__metadata__".into())),
        (model(vec![tensor("__optimizer__.t")]), ModelError::Name("__optimizer__.t".into())),
        (model(vec![Tensor::new("t", &[2], 2)]), ModelError::NoSuchGroup("t".into())),
        (Model::new(vec![tensor("t")], vec![heavy], Schedule::constant(0.1)), ModelError::Group(0)),
        (Model::flat(2, f64::NAN), ModelError::Schedule),
    ];
    let round_trip = |model: &Model| postcard::from_bytes::<Model>(&postcard::to_stdvec(model).unwrap()).ok();
    for (model, error) in cases {
        assert_eq!(model.validate(), Err(error));
        assert_eq!(round_trip(&model), None);
    }
    let sound = model(vec![tensor("t"), Tensor::new("u", &[], 1)]);
    assert_eq!(round_trip(&sound), Some(sound));
}

proptest! {
    #[test]
    fn any_bits_survive_the_trip_through_bytes(bits in vec(any::<u32>(), 0..50)) {
        let bytes: Vec<u8> = bits.iter().flat_map(|bits| bits.to_le_bytes()).collect();
        let chunk = Chunk::from_values(bits.iter().copied().map(f32::from_bits).collect());
        prop_assert_eq!(&*chunk.bytes(), &bytes);
        prop_assert_eq!(chunk.hash(), Hash::of(&bytes));
        prop_assert_eq!(&Chunk::read_from(&mut &bytes[..], bits.len()).unwrap(), &chunk);
    }

    #[test]
    fn a_sum_equals_adding_and_dividing_one_value_at_a_time(
        scales in vec(-1e3f32..1e3, 1..5),
        len in 0..10_000usize,
        divide_by in proptest::option::of(1..100_000u64),
    ) {
        let part = |scale: &f32| Chunk::from_values((0..len).map(|i| scale / (i + 1) as f32).collect());
        let parts: Vec<Chunk> = scales.iter().map(part).collect();
        let total = |i| parts.iter().map(|part| part.values()[i]).reduce(|a, b| a + b).unwrap();
        let expected = (0..len).map(|i| total(i) / divide_by.unwrap_or(1) as f32).collect();
        prop_assert_eq!(sum(&parts, divide_by.map(|it| it as f32)), Chunk::from_values(expected));
    }
}
