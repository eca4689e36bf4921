//! A format for each contribution: how it is chosen, named, checked and weighed.

use swarmstep_tensor::{Among, Bits, Chunk, Codec, Coded, Format, Model, Stage};

use crate::fixtures::{CHARTER, chunks, closing, contribution, sealed, update};
use crate::training::formats::for_now;
use crate::types::progress::Outlook;
use crate::types::time::ms;
use crate::*;

const ONE_BIT: Format = Format::Rot(Bits::One);
const COARSE: Format = Format::OneOf(Among::ThirtyTwo);

fn charter(parameters: u64) -> Charter {
    Charter {
        model: Model::flat(parameters, 1.0),
        codec: Codec::FITTED,
        target: Samples(8000),
        ..Charter::clone(&CHARTER)
    }
}

fn mbit(speed: u32) -> BytesPerSecond {
    BytesPerSecond(speed * 125_000)
}

#[test]
fn a_late_contribution_takes_a_coarser_format_only_if_that_would_come_in_time() {
    let charter = charter(400_000_000);
    let format = |within_s: u64| {
        let outlook = Outlook::Due { within: ms(1000 * within_s).into(), top_up: None };
        for_now(&charter, ONE_BIT, (outlook, None), |format| mbit(35).time_for(charter.upload_bytes(Some(format))))
            .to_string()
    };
    assert_eq!([11, 7, 2, 0].map(format), ["1bit", "1of8", "1of64", "1bit"]);
}

#[test]
fn a_seal_carries_the_formats_and_a_part_that_names_another_has_another_id() {
    let genesis = Seal::genesis(&CHARTER);
    let made = Contribution { format: Some(COARSE), ..contribution(0..200, Epoch(1), genesis.state_root()) };
    let seal = sealed(Body { update: Some(update(vec![vec![made.clone()]])), ..closing(&genesis, 1, &chunks(1.0)) });
    let whole: UncheckedSeal = postcard::from_bytes(&postcard::to_stdvec(&seal.unchecked()).unwrap()).unwrap();
    let packed: PackedSeal = postcard::from_bytes(&postcard::to_stdvec(&seal.packed(None)).unwrap()).unwrap();
    assert_eq!([whole.proposal.hash(), packed.unpack(None).unwrap().proposal.hash()], [seal.hash(); 2]);
    for (amount, format) in [(made.counted(), None), (made.counted(), Some(ONE_BIT)), (made.amount(), made.format)] {
        assert_ne!(Contribution::id_from(made.contributor, amount, format, made.digest()), made.id());
    }
}

#[test]
fn a_part_must_be_in_the_format_that_it_names_and_that_must_be_one_of_the_runs() {
    let fits = |codec, stage, named, written| {
        let part = Coded::encode(written, &Chunk::from_values(vec![1.0; 300]), &[], 0).into();
        Charter { codec, ..charter(300) }.fits_input(stage, named, 0, &part)
    };
    assert!(fits(Codec::FITTED, Stage::Contribution, Some(COARSE), COARSE));
    assert!(fits(Codec::FITTED, Stage::Contribution, Some(Format::Rot(Bits::Two)), Format::Rot(Bits::Two)));
    assert!(!fits(Codec::Fitted { finest: COARSE }, Stage::Contribution, Some(ONE_BIT), ONE_BIT));
    assert!(!fits(Codec::FITTED, Stage::Contribution, Some(ONE_BIT), COARSE));
    assert!(!fits(Codec::FITTED, Stage::Contribution, None, ONE_BIT));
    assert!(!fits(Codec::FITTED, Stage::Contribution, Some(Format::Int8), Format::Int8));
    assert!(!fits(Codec::FITTED, Stage::GroupSum, Some(COARSE), COARSE));
    assert!(!fits(Codec::Int8, Stage::Contribution, Some(Format::Int8), Format::Int8));
}

#[test]
fn the_mean_weighs_each_contribution_by_its_weight_over_one_plus_its_variance() {
    let made = [(0..30, ONE_BIT, 1.0), (30..100, COARSE, 5.0)].map(|(ids, format, gradient)| {
        (Contribution { format: Some(format), ..contribution(ids, Epoch(1), Default::default()) }, gradient)
    });
    let divisor = made.iter().map(|(made, _)| made.counted()).sum::<Amount>().weight().divisor();
    let expected = (30.0 / 1.57 + 5.0 * 70.0 / 5.85) / (30.0 / 1.57 + 70.0 / 5.85);
    // Averaged buffers travel as `f32`, and share the divisor.
    for (codec, tolerance) in [(Codec::FITTED, 0.01), (Codec::F32, 1e-6)] {
        let parts = made.each_ref().map(|(made, gradient)| {
            let sum = Chunk::from_values(vec![gradient * made.samples().0 as f32; 2560]);
            made.encoding(&crate::fixtures::CHARTER).encode(codec, 0, &sum, &[])
        });
        let mean = Coded::total(&parts, Some(divisor)).values().iter().map(|&it| f64::from(it)).sum::<f64>() / 2560.0;
        assert!((mean / expected - 1.0).abs() < tolerance, "{codec}: {mean} against {expected}");
    }
}

#[test]
fn a_gradient_at_the_limit_is_sound_in_every_format() {
    let charter = charter(100_000);
    for format in charter.upload_formats() {
        let made = Contribution { format: Some(format), ..contribution(0..1, Epoch(1), Default::default()) };
        let part = made.encoding(&charter).encode(
            charter.codec,
            0,
            &Chunk::from_values(vec![charter.gradient_limit; 1 << 20]),
            &[],
        );
        assert!(part.peak() <= charter.peak_limit(Stage::Contribution, made.counted()), "{format}");
    }
}
