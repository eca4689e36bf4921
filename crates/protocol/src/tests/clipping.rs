//! The norm by which keepers clip is the mean gradient's own, however coarse the codec.

use swarmstep_tensor::{Chunk, Coded, Hash, Model, Schedule, Stage};

use crate::{Charter, Encoding, Epoch, fixtures};

const SIDE: usize = 128;

fn charter(codec: &str) -> Charter {
    let model = Model::for_owners([("h.0.w".to_owned(), vec![SIDE as u64; 2])], Schedule::constant(1.0));
    let mut charter = Charter { model, codec: codec.parse().unwrap(), ..Charter::clone(&fixtures::CHARTER) };
    charter.clauses.clip_norm = Some(1.0);
    charter
}

/// Half of it is common to all trainers. Only every `stride`th value is not zero.
fn gradient(trainer: u64, stride: usize) -> Chunk {
    let draw = |seed: u64, at: usize| (Hash::of_value("gradient", &(seed, at)).prefix() % 2001) as f32 - 1000.0;
    let value = |at: usize| if at.is_multiple_of(stride) { draw(0, at) + draw(trainer, at) } else { 0.0 };
    Chunk::from_values((0..SIDE * SIDE).map(value).collect())
}

/// The length that a keeper measures over the true one, for groups of two trainers.
fn measured_over_true(charter: &Charter, gradients: &[Chunk]) -> f32 {
    let (model, shard) = (&charter.model, &charter.shards()[0]);
    let format = charter.upload_formats().next();
    let encode = |(first_sample, gradient)| {
        Encoding { epoch: Epoch(1), first_sample, format, rotates_apart: charter.notes_noise() }.encode(
            charter.codec,
            0,
            gradient,
            &model.row_starts(0),
        )
    };
    let parts = Vec::from_iter((0..).zip(gradients).map(encode));
    let sums = Vec::from_iter(parts.chunks(2).map(|group| charter.sum(0, group, None, Stage::GroupSum)));
    let noise = sums.iter().filter(|_| charter.notes_noise()).map(Coded::noted_noise).sum();
    let exact = swarmstep_tensor::sum(gradients, format.map(|format| format.discount()));
    model.shard_length(shard, &[Coded::total(&sums, None)], noise) / model.shard_length(shard, &[exact], 0.0)
}

#[test]
fn the_codecs_noise_is_no_part_of_the_norm_that_is_clipped() {
    for (trainers, stride) in [(&[1][..], 1), (&[1, 2], 1), (&[1, 1], 1), (&[1, 2, 3, 4, 5], 1), (&[1, 2], 3)] {
        let gradients = Vec::from_iter(trainers.iter().map(|&trainer| gradient(trainer, stride)));
        for codec in [
            "trellis",
            "trellis-0.25",
            "factored",
            "factored-1of64",
            "fitted-2bit",
            "fitted-1of8",
            "rot1-1",
            "rot4-4",
            "int8",
        ] {
            let ratio = measured_over_true(&charter(codec), &gradients);
            assert!((ratio - 1.0).abs() < 0.03, "{codec}, trainers {trainers:?}, stride {stride}: {ratio}");
        }
    }
}

#[test]
fn a_run_of_version_3001_clips_with_the_noise_as_its_older_peers_do() {
    let mut charter = charter("factored-1of64");
    charter.clauses.version = 3001;
    assert!(measured_over_true(&charter, &[gradient(1, 1), gradient(2, 1)]) > 2.0);
}
