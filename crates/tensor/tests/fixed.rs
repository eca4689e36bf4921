//! Fixed and tied tensors: where they lie, that steps leave them alone, and that their values survive exactly.

mod models;

use models::{any_model, flat, mixed, noise, trained};
use proptest::prelude::*;
use swarmstep_tensor::{Chunk, Dtype, Fixed, Kind, Model, ModelError, StepError, Tensor};

fn masked() -> Model {
    mixed(vec![Tensor::new("w", &[5], 2)]).with_fixed(vec![Fixed::new("mask", &[2], Dtype::F32)]).with_chunk_len(4)
}

fn values(model: &Model, state: &[Chunk], kind: Kind) -> Vec<f32> {
    let places = model.places().into_iter().filter(|place| place.kind == kind && place.tied_to.is_none());
    places.flat_map(|place| place.pieces(state)).flatten().copied().collect()
}

#[test]
fn a_fixed_tensor_may_hold_infinities_and_must_be_given() {
    let (model, mask) = (masked(), [0.0, f32::NEG_INFINITY]);
    let state = model.initial_state_with(noise(&model, 0), &mask).unwrap();
    assert_eq!(values(&model, &model.step(&state, &noise(&model, 1), 1).unwrap(), Kind::Fixed), mask);
    assert_eq!(model.initial_state(noise(&model, 0)), Err(StepError::StateLayout));
}

#[test]
fn an_alias_must_be_a_new_name_for_a_tensor_of_the_model() {
    let tie = |ties: &[(&str, &str)]| {
        masked().with_aliases(ties.iter().map(|&(alias, name)| (alias.into(), name.into())).collect()).validate()
    };
    assert_eq!(tie(&[("a", "w"), ("b", "mask")]), Ok(()));
    assert_eq!(tie(&[("mask", "w")]), Err(ModelError::Name("mask".into())));
    assert_eq!(tie(&[("a", "v")]), Err(ModelError::Alias("a".into())));
    assert_eq!(tie(&[("a", "w"), ("b", "a")]), Err(ModelError::Alias("b".into())));
}

#[test]
fn a_value_that_f32_would_round_is_refused() {
    for value in [(1 << 24) + 1, i64::MAX] {
        assert_eq!(Dtype::I64.widen(&i64::to_le_bytes(value)), None);
    }
    assert_eq!(Dtype::I64.widen(&i64::to_le_bytes(-1 << 24)), Some(-16_777_216.0));
    assert_eq!(Dtype::F64.widen(&0.1f64.to_le_bytes()), None);
    assert_eq!(Dtype::F32.widen(&f32::NAN.to_le_bytes()), None);
}

#[test]
fn every_value_of_a_short_type_comes_back_with_the_same_bits() {
    for (dtype, nans) in [(Dtype::U8, 0), (Dtype::I8, 0), (Dtype::I16, 0), (Dtype::F16, 2046), (Dtype::BF16, 254)] {
        let mut refused = 0;
        for bits in 0..1u32 << (8 * dtype.bytes()) {
            let (bytes, mut back) = (&bits.to_le_bytes()[..dtype.bytes()], Vec::new());
            match dtype.widen(bytes) {
                Some(value) => dtype.narrow(value, &mut back),
                None => refused += 1,
            }
            assert!(back.is_empty() || back == bytes, "{dtype:?} {bits}");
        }
        assert_eq!(refused, nans, "{dtype:?}");
    }
}

proptest! {
    #[test]
    fn fixed_tensors_are_in_no_gradient_and_no_step_changes_them(model in any_model()) {
        let (without, state) = (model.clone().with_fixed(Vec::new()), trained(&model, 3));
        prop_assert_eq!(model.parameters(), without.parameters());
        prop_assert!(state.starts_with(&trained(&without, 3)));
        prop_assert_eq!(values(&model, &state, Kind::Fixed), values(&model, &trained(&model, 0), Kind::Fixed));
    }

    #[test]
    fn the_places_cover_the_state_and_an_alias_has_its_tensors_values(model in any_model()) {
        let state = trained(&model, 2);
        let all = [Kind::Trained, Kind::Slot, Kind::Fixed].map(|kind| values(&model, &state, kind)).concat();
        prop_assert_eq!(all, flat(&state));
        let places = model.places();
        let of = |name| places.iter().find(|place| place.name == name).unwrap().pieces(&state).collect::<Vec<_>>();
        prop_assert_eq!(of("tied"), of("t0"));
    }
}
