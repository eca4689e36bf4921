//! What the codecs promise: sizes, errors, no bias, and no harm from hostile bytes.

use proptest::prelude::*;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use swarmstep_tensor::{Bits, Chunk, Codec, Coded, CodedBuffer, Format, Stage, sum};

const BLOCK_LEN: usize = 256;
const STAGES: [Stage; 3] = [Stage::Contribution, Stage::GroupSum, Stage::Update];

fn codec(name: &str) -> Codec {
    name.parse().unwrap()
}

/// One codec for each lossy format.
fn lossy() -> [Codec; 6] {
    ["bf16", "int8", "rot1-1", "rot2-2", "rot3-3", "rot4-4"].map(codec)
}

fn gaussian(seed: u64, len: usize) -> Chunk {
    let mut rng = ChaCha8Rng::seed_from_u64(seed);
    Chunk::from_values((0..len).map(|_| (0..12).map(|_| rng.random::<f32>()).sum::<f32>() - 6.0).collect())
}

fn scaled(chunk: &Chunk, factor: f32) -> Chunk {
    Chunk::from_values(chunk.values().iter().map(|value| value * factor).collect())
}

fn wide(chunk: &Chunk) -> Vec<f64> {
    chunk.values().iter().map(|&value| value.into()).collect()
}

/// Squared, and relative to `exact`.
fn error(found: &[f64], exact: &Chunk) -> f64 {
    let exact = wide(exact);
    let missed: f64 = found.iter().zip(&exact).map(|(found, exact)| (found - exact).powi(2)).sum();
    missed / exact.iter().map(|value| value * value).sum::<f64>()
}

fn round_trip_error(codec: Codec, chunk: &Chunk) -> f64 {
    error(&wide(&codec.encode(chunk, &[], 1).decode()), chunk)
}

/// The error of the mean of many estimates, and what that would be if their errors were independent and unbiased.
fn error_of_mean(exact: &Chunk, trials: u64, estimate: impl Fn(u64) -> Coded) -> (f64, f64) {
    let (mut mean, mut expected) = (vec![0.0; exact.len()], 0.0);
    for trial in 0..trials {
        let found = wide(&estimate(trial).decode());
        expected += error(&found, exact) / (trials * trials) as f64;
        mean.iter_mut().zip(found).for_each(|(mean, value)| *mean += value / trials as f64);
    }
    (error(&mean, exact), expected)
}

#[test]
fn names_come_back_from_text_and_from_serde() {
    assert_eq!(codec("rot1-4"), Codec::Rot { up: Bits::One, down: Bits::Four });
    assert_eq!(serde_json::to_string(&codec("rot2-3")).unwrap(), "\"rot2-3\"");
    for codec in Codec::all() {
        assert_eq!(codec.to_string().parse(), Ok(codec));
        assert_eq!(postcard::from_bytes(&postcard::to_stdvec(&codec).unwrap()), Ok(codec));
    }
    for name in ["", "rot2", "rot0-2", "rot2-5", "F32"] {
        assert!(name.parse::<Codec>().is_err(), "{name}");
    }
}

#[test]
fn sizes_are_known_beforehand() {
    assert_eq!(STAGES.map(|stage| codec("rot1-2").bytes(stage, 1024)), [144, 528, 272]);
    assert_eq!(["f32", "bf16", "int8"].map(|name| codec(name).bytes(Stage::Update, 1024)), [4096, 2056, 1040]);
    for codec in Codec::all() {
        for len in [0, 1, 255, 256, 257, 4096, 4097] {
            let part = codec.encode(&gaussian(0, len), &[], 0);
            assert_eq!(part.gain_bytes(), 0);
            let zeros = part.decode().values().iter().filter(|&&value| value == 0.0).count();
            let sums = STAGES.map(|to| (to, codec.sum(std::slice::from_ref(&part), &[], None, to)));
            for (stage, coded) in sums.into_iter().chain([(Stage::Contribution, part)]) {
                // A decoded value is now and then exactly zero, which costs a sum an entry of seven bytes.
                let bytes = codec.bytes(stage, len) + coded.gain_bytes();
                assert_eq!((coded.format(), coded.bytes().len()), (codec.format(stage), bytes));
                assert!(coded.gain_bytes() <= 7 * zeros, "{codec}");
                assert_eq!((coded.value_count(), coded.decode().len()), (len, len));
            }
        }
    }
}

#[test]
fn f32_copies_nothing_and_changes_no_hash() {
    let chunks = [1, 2, 3].map(|seed| gaussian(seed, 1000));
    let parts = chunks.each_ref().map(|chunk| Codec::F32.encode(chunk, &[], 7));
    assert_eq!(parts[0].decode().values().as_ptr(), chunks[0].values().as_ptr());
    assert_eq!((Coded::root(&parts), parts[0].peak()), (Chunk::root(&chunks), chunks[0].peak()));
    assert_eq!(Codec::F32.sum(&parts, &[], Some(7.0), Stage::Update).hash(), sum(&chunks, Some(7.0)).hash());
}

#[test]
fn errors_are_what_theory_says() {
    // A Lloyd-Max quantiser's distortion D becomes D / (1 - D) once it is made unbiased.
    let rotated = [0.3634, 0.1175, 0.03454, 0.009497].map(|distortion| distortion / (1.0 - distortion));
    // Stochastic rounding adds a sixth of the step's square. The peak of a block is near 3, and the square of a
    // bf16's step is on average 0.54 / 128² of the value's.
    let rounded = [0.54 / 128f64.powi(2) / 6.0, (3.0f64 / 127.0).powi(2) / 6.0];
    let chunk = gaussian(0, 100_000);
    for (codec, theory) in lossy().into_iter().zip(rounded.into_iter().chain(rotated)) {
        let ratio = round_trip_error(codec, &chunk) / theory;
        assert!((0.95..1.05).contains(&ratio), "{codec}: {ratio}");
    }
}

#[test]
fn errors_do_not_depend_on_the_magnitude() {
    let chunk = gaussian(0, 20_000);
    for codec in lossy() {
        for factor in [1e-35, 1e-25, 1e25, 1e35] {
            let ratio = round_trip_error(codec, &scaled(&chunk, factor)) / round_trip_error(codec, &chunk);
            assert!((0.9..1.1).contains(&ratio), "{codec} at {factor}: {ratio}");
        }
    }
}

/// Blocks that are hard in different ways, the last of them short.
fn hard_blocks() -> Vec<(&'static str, Chunk)> {
    let block = |value: fn(usize) -> f32| Chunk::from_values((0..BLOCK_LEN).map(value).collect());
    let heavy_tailed = gaussian(1, BLOCK_LEN).values().iter().map(|value| value.powi(5)).collect();
    vec![
        ("Gaussian", gaussian(0, BLOCK_LEN)),
        ("heavy-tailed", Chunk::from_values(heavy_tailed)),
        ("constant", block(|_| 0.3)),
        ("one spike", block(|i| if i == 9 { 0.3 } else { 0.0 })),
        ("two spikes", block(|i| [0.3, 0.1].get(i).copied().unwrap_or(0.0))),
        ("two equal spikes", block(|i| if i < 2 { 0.3 } else { 0.0 })),
        ("a spike on a floor", block(|i| if i == 9 { 0.3 } else { 0.001 })),
        ("short", gaussian(2, 3)),
    ]
}

#[test]
fn errors_cancel_over_seeds_whatever_the_values() {
    for codec in lossy() {
        for (name, chunk) in hard_blocks() {
            // Zeros take no noise. With tiny values in their place, a rotation's noise is spread over the whole block.
            let is_rotated = matches!(codec, Codec::Rot { .. });
            let fill = |&value: &f32| if value == 0.0 && is_rotated { 1e-30 } else { value };
            let filled = Chunk::from_values(chunk.values().iter().map(fill).collect());
            let (found, expected) = error_of_mean(&filled, 4000, |seed| codec.encode(&filled, &[], seed));
            let found = found.max(error_of_mean(&chunk, 4000, |seed| codec.encode(&chunk, &[], seed)).0);
            // An error that rests on a value or two strays far further from its mean than one that 256 share.
            let is_spread = is_rotated && chunk.len() == BLOCK_LEN;
            let slack = if is_spread { 1.4 } else { 12.0 };
            assert!(found < slack * expected, "{codec}, {name}: {found} against {expected}");
        }
    }
}

#[test]
fn errors_cancel_over_seeds_through_all_three_stages() {
    let chunks = [1, 2, 3].map(|seed| gaussian(seed, 1000));
    let exact = sum(&chunks, Some(3.0));
    for codec in lossy() {
        let (found, expected) = error_of_mean(&exact, 1000, |seed| {
            let parts = chunks.each_ref().map(|chunk| codec.encode(chunk, &[], seed));
            let groups = [&parts[..2], &parts[2..]].map(|parts| codec.sum(parts, &[], None, Stage::GroupSum));
            codec.sum(&groups, &[], Some(3.0), Stage::Update)
        });
        assert!(found < 1.3 * expected, "{codec}: {found} against {expected}");
    }
}

#[test]
fn contributors_that_share_a_seed_round_independently() {
    // They differ only in the lowest bits of each block's first value.
    let exact = gaussian(0, 4 * BLOCK_LEN);
    let gradient = |peer: u64| {
        let mut values = exact.values().to_vec();
        values.chunks_mut(BLOCK_LEN).for_each(|block| block[0] = f32::from_bits(block[0].to_bits() + peer as u32));
        Chunk::from_values(values)
    };
    for codec in [Codec::Bf16, Codec::Int8] {
        let (found, expected) = error_of_mean(&exact, 100, |peer| codec.encode(&gradient(peer), &[], 5));
        assert!(found < 1.3 * expected, "{codec}: {found} against {expected}");
    }
}

#[test]
fn noise_stays_in_its_block_and_zero_blocks_stay_zero() {
    let mut values = gaussian(0, 3 * BLOCK_LEN).values().to_vec();
    values[..BLOCK_LEN].iter_mut().for_each(|value| *value *= 1e20);
    values[BLOCK_LEN..2 * BLOCK_LEN].fill(0.0);
    let chunk = Chunk::from_values(values);
    for codec in Codec::all() {
        let group = codec.sum(&[1, 2].map(|seed| codec.encode(&chunk, &[], seed)), &[], None, Stage::GroupSum);
        let update = codec.sum(&[group], &[], Some(2.0), Stage::Update).decode();
        assert!(update.values()[BLOCK_LEN..2 * BLOCK_LEN].iter().all(|value| *value == 0.0), "{codec}");
        // Below one bit, a block's own noise is up to three times its values.
        let is_coarse = matches!(codec.format(Stage::Contribution).of_blocks(), Format::OneOf(_) | Format::Trellis(_));
        let most = if is_coarse { 30.0 } else { 10.0 };
        assert!(update.values()[2 * BLOCK_LEN..].iter().all(|value| value.abs() < most), "{codec}");
    }
}

#[test]
fn parts_of_any_seeds_and_formats_add_up() {
    let kinds = [("rot2-2", 1), ("rot2-2", 2), ("int8", 1), ("rot2-2", 1), ("rot4-4", 2), ("f32", 0), ("bf16", 3)];
    let parts: Vec<_> =
        (0..).zip(kinds).map(|(i, (name, seed))| codec(name).encode(&gaussian(i, 5000), &[], seed)).collect();
    let exact = sum(&parts.iter().map(Coded::decode).collect::<Vec<_>>(), Some(7.0));
    let found = Codec::Bf16.sum(&parts, &[], Some(7.0), Stage::Update);
    assert!(error(&wide(&found.decode()), &exact) < 1e-5);
    assert_eq!(found, Codec::Bf16.sum(&parts, &[], Some(7.0), Stage::Update));
}

#[test]
fn a_value_that_is_not_finite_shows_in_the_peak_at_every_stage() {
    for codec in Codec::all() {
        for bad in [f32::NAN, -f32::NAN, f32::from_bits(0x7fff_ffff), f32::INFINITY, f32::NEG_INFINITY] {
            let part = codec.encode(&Chunk::from_values([vec![1.0; 300], vec![bad]].concat()), &[], 0);
            assert_eq!(part.peak(), f32::INFINITY, "{codec}");
            assert_eq!(codec.sum(&[part], &[], Some(2.0), Stage::Update).peak(), f32::INFINITY, "{codec}");
        }
    }
}

#[test]
fn the_peak_is_no_looser_than_it_says() {
    for (codec, looseness) in lossy().into_iter().zip([1.01, 1.02, 64.0, 64.0, 64.0, 64.0]) {
        for (name, chunk) in hard_blocks() {
            assert!(
                (0..200).all(|seed| codec.encode(&chunk, &[], seed).peak() < looseness * chunk.peak()),
                "{codec} {name}"
            );
        }
    }
}

#[test]
fn the_same_bytes_read_in_another_way_have_another_hash() {
    let coded = Codec::Int8.encode(&gaussian(0, 256), &[], 0);
    assert_ne!(Coded::from_bytes(Format::Int8, 255, &coded.bytes()).unwrap().hash(), coded.hash());
    let coded = codec("rot2-2").encode(&gaussian(0, 1), &[], 0);
    assert!(Coded::from_bytes(coded.format(), usize::MAX, &coded.bytes()).is_err());
}

/// A format, a number of values, and any bytes of the right length. In half the cases they are all finite.
fn hostile() -> impl Strategy<Value = (Codec, usize, Vec<u8>)> {
    let codecs = prop::sample::select([&lossy()[..], &[Codec::F32]].concat());
    (codecs, 0..700usize, any::<bool>()).prop_flat_map(|(codec, len, is_tame)| {
        let byte = any::<u8>().prop_map(move |byte| if is_tame { byte & !0x10 } else { byte });
        (Just(codec), Just(len), prop::collection::vec(byte, codec.bytes(Stage::Update, len)))
    })
}

proptest! {
    #[test]
    fn any_bytes_decode_to_no_more_than_their_peak((codec, len, bytes) in hostile()) {
        let coded = Coded::from_bytes(codec.format(Stage::Update), len, &bytes).unwrap();
        prop_assert!(coded.decode().peak() <= coded.peak());
        let total = codec.sum(&[coded.clone(), coded.clone()], &[], Some(2.0), Stage::GroupSum);
        prop_assert!(total.decode().peak() <= total.peak());
        prop_assert!(coded.peak() > 1e33 || total.peak().is_finite());
    }

    #[test]
    fn only_bytes_of_the_right_length_are_taken((codec, len, bytes) in hostile(), wrong_len in 0..3000usize) {
        let format = codec.format(Stage::Update);
        let mut buffer = CodedBuffer::new(format, len, 0).unwrap();
        buffer.bytes_mut().copy_from_slice(&bytes);
        prop_assert_eq!(Coded::from_bytes(format, len, &bytes), Ok(buffer.finish()));
        let is_right = (bytes.len()..=bytes.len() + format.max_gain_bytes(len)).contains(&wrong_len);
        prop_assert_eq!(Coded::from_bytes(format, len, &vec![0; wrong_len]).is_ok(), is_right);
    }
}
