//! Checkpoints: what they give back, who else can read them, and how damage shows.

mod models;

use models::{any_model, flat, mixed, trained};
use proptest::prelude::*;
use safetensors::{Dtype, SafeTensors};
use swarmstep_tensor::checkpoint::{self, Checkpoint, Error, Metadata};
use swarmstep_tensor::{Chunk, Model, Tensor};

fn metadata() -> Metadata {
    Metadata::from([("epoch".into(), "2".into())])
}

fn file(model: &Model) -> Vec<u8> {
    let mut bytes = Vec::new();
    checkpoint::write(&mut bytes, model, &trained(model, 2), &metadata()).unwrap();
    bytes
}

fn small() -> Model {
    mixed(vec![Tensor::new("plain", &[3], 0), Tensor::new("adam", &[2, 3], 2), Tensor::new("heavy", &[2], 1)])
        .with_chunk_len(4)
}

#[test]
fn the_safetensors_library_finds_each_tensor_and_slot_under_its_name() {
    let (bytes, values) = (file(&small()), flat(&trained(&small(), 2)));
    let parsed = SafeTensors::deserialize(&bytes).unwrap();
    let expected: [(&str, &[usize], _); 6] = [
        ("plain", &[3], 0..3),
        ("adam", &[2, 3], 3..9),
        ("heavy", &[2], 9..11),
        ("__optimizer__.adam.exp_avg", &[2, 3], 11..17),
        ("__optimizer__.heavy.momentum_buffer", &[2], 17..19),
        ("__optimizer__.adam.exp_avg_sq", &[2, 3], 19..25),
    ];
    assert_eq!(parsed.len(), expected.len());
    for (name, shape, range) in expected {
        let tensor = parsed.tensor(name).unwrap();
        assert_eq!((tensor.dtype(), tensor.shape()), (Dtype::F32, shape));
        assert_eq!(tensor.data(), &*Chunk::from_values(values[range].to_vec()).bytes());
    }
}

#[test]
fn a_file_cut_short_anywhere_is_torn() {
    let bytes = file(&small());
    for len in 0..bytes.len() {
        assert!(matches!(checkpoint::read(&bytes[..len], &small()), Err(Error::Torn)), "cut at {len}");
    }
}

#[test]
fn no_flipped_bit_yields_a_different_state() {
    let (model, bytes) = (small(), file(&small()));
    let body_start = bytes.len() - 4 * model.state_values() as usize;
    for bit in 0..8 * bytes.len() {
        let mut damaged = bytes.clone();
        damaged[bit / 8] ^= 1 << (bit % 8);
        match checkpoint::read(&damaged[..], &model) {
            result if bit / 8 >= body_start => assert!(matches!(result, Err(Error::Corrupt)), "bit {bit}"),
            Ok(read) => assert_eq!(read.state, trained(&model, 2), "bit {bit}"),
            Err(_) => {}
        }
    }
}

#[test]
fn a_file_with_bytes_after_the_state_is_corrupt() {
    let bytes = [file(&small()), vec![0]].concat();
    assert!(matches!(checkpoint::read(&bytes[..], &small()), Err(Error::Corrupt)));
}

#[test]
fn a_file_of_another_model_is_refused() {
    let of = |name, shape: &[u64], group| mixed(vec![Tensor::new(name, shape, group)]);
    let bytes = file(&of("t", &[2, 3], 2));
    for other in [of("u", &[2, 3], 2), of("t", &[3, 2], 2), of("t", &[2, 3], 1), of("t", &[2, 3], 2).with_chunk_len(2)]
    {
        assert!(matches!(checkpoint::read(&bytes[..], &other), Err(Error::AnotherModel)), "{other:?}");
    }
}

#[test]
fn chunks_that_could_not_be_read_back_are_not_written_even_if_they_have_the_root() {
    let state = trained(&small(), 2);
    let short = [&[Chunk::from_values(vec![1.0])], &state[1..]].concat();
    for chunks in [short, state[..state.len() - 1].to_vec(), [&state[..], &state[..1]].concat()] {
        let root = Chunk::root(&chunks);
        assert!(checkpoint::write_each(Vec::new(), &small(), root, chunks.into_iter().map(Ok), &metadata()).is_err());
    }
}

proptest! {
    #[test]
    fn what_is_written_is_valid_safetensors_and_reads_back_the_same(model in any_model()) {
        let bytes = file(&model);
        prop_assert!(SafeTensors::deserialize(&bytes).is_ok());
        prop_assert_eq!(checkpoint::read_metadata(&bytes[..]).unwrap(), metadata());
        let expected = Checkpoint { state: trained(&model, 2), metadata: metadata() };
        prop_assert_eq!(checkpoint::read(&bytes[..], &model).unwrap(), expected);
    }
}

/// A peer keeps the seal there, in hex. One with 200,000 gaps between its samples has 10 MB.
#[test]
fn the_header_has_room_for_the_largest_seal() {
    let (metadata, mut bytes) = (Metadata::from([("seal".into(), "0".repeat(80_000_000))]), Vec::new());
    checkpoint::write(&mut bytes, &small(), &trained(&small(), 2), &metadata).unwrap();
    assert!(checkpoint::read(&bytes[..], &small()).unwrap().metadata["seal"] == metadata["seal"]);
    assert!(SafeTensors::deserialize(&bytes).is_ok());
}
