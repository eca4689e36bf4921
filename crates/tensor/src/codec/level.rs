//! Which of the CPU's vector instructions are used, and the proof that it makes no difference to the bits.

use fearless_simd::Level;

/// The best that this CPU has.
pub(crate) fn level() -> Level {
    #[cfg(test)]
    if let Some(level) = tests::FORCED.get() {
        return level;
    }
    Level::new()
}

#[cfg(test)]
pub(crate) mod tests {
    use std::cell::Cell;

    use fearless_simd::Level;

    use crate::codec::noise::draw;
    use crate::{Chunk, Codec, Coded, Format, Hash, Stage};

    thread_local!(pub static FORCED: Cell<Option<Level>> = const { Cell::new(None) });

    /// Every set of instructions that this CPU can run.
    pub fn levels() -> Vec<Level> {
        #[cfg(target_arch = "x86_64")]
        let between = [Level::new().as_sse4_2().map(Level::Sse4_2), Level::new().as_avx2().map(Level::Avx2)];
        #[cfg(not(target_arch = "x86_64"))]
        let between: [Option<Level>; 0] = [];
        [Level::baseline(), Level::new()].into_iter().chain(between.into_iter().flatten()).collect()
    }

    /// More than a tile, with a short last block. Magnitudes go from subnormal to 1e28, with zeros and small rows
    /// among them.
    fn gradient(peer: u64) -> Chunk {
        let value = |index: u64| {
            let bits = draw(peer, index);
            let exponent = (index / 256 * 11 + bits % 4) as u32;
            let exponent = exponent.saturating_sub(if index / 100 % 5 == 4 { 9 } else { 0 });
            if index / 256 == 5 || index.is_multiple_of(7) {
                return 0.0;
            }
            f32::from_bits((bits >> 32) as u32 & 0x807f_ffff | exponent << 23)
        };
        Chunk::from_values((0..5000).map(value).collect())
    }

    fn digest(codec: Codec) -> String {
        let starts = Vec::from_iter((0..5000).step_by(100));
        let contributions =
            [(1, 9), (2, 9), (3, 8), (4, 9)].map(|(peer, seed)| codec.encode(&gradient(peer), &starts, seed));
        let groups =
            [&contributions[..3], &contributions[3..]].map(|parts| codec.sum(parts, &starts, None, Stage::GroupSum));
        let update = codec.sum(&groups, &starts, Some(12.0), Stage::Update);
        let all = contributions.iter().chain(&groups).chain([&update]);
        let facts: Vec<_> = all.map(|coded| (coded.hash(), coded.decode().hash(), coded.peak())).collect();
        format!("{:.12}", Hash::of_value("golden", &facts))
    }

    #[test]
    fn every_instruction_set_gives_the_recorded_factors() {
        let values = Chunk::from_values((0..100_000).map(|index| draw(1, index) as i16 as f32).collect());
        for level in levels() {
            FORCED.set(Some(level));
            let coded = Codec::FACTORED.encode(&values, &Vec::from_iter((50..100_000).step_by(333)), 9);
            assert_eq!(
                format!("{:.12}", Hash::root(&[coded.hash(), coded.decode().hash()])),
                "6a3004d508e7",
                "with {level:?}"
            );
        }
    }

    #[test]
    fn every_instruction_set_gives_the_recorded_trellis_codes() {
        // Rows of many sizes, so that every rate is used, and a strong direction.
        let value = |at: u64| (draw(1, at) as i16 as f32 + 99.0 * (at % 333) as f32) / (1 + at / 333 % 40) as f32;
        let (values, starts) = (Chunk::from_values((0..99_900).map(value).collect()), (0..99_900).step_by(333));
        for level in levels() {
            FORCED.set(Some(level));
            let codecs = Codec::all().filter(|codec| codec.to_string().starts_with("trellis"));
            let all = codecs.map(|codec| codec.encode(&values, &Vec::from_iter(starts.clone()), 9));
            let facts = Vec::from_iter(all.map(|coded| (coded.hash(), coded.decode().hash(), coded.peak())));
            assert_eq!(format!("{:.12}", Hash::of_value("golden", &facts)), "ac1ac26bff88", "with {level:?}");
        }
    }

    /// Many tiles of values, in some of which are zeros, small rows, a block of zeros, or huge or tiny blocks.
    fn uneven_gradient(peer: u64, len: u64) -> Chunk {
        let value = |index: u64| {
            let plain = draw(peer, index) as i16 as f32 + 0.5;
            match (index / 256 + peer) % 97 {
                0 if index.is_multiple_of(9) => 0.0,
                20..24 if (index / 200).is_multiple_of(2) => plain / 64.0,
                40 => 0.0,
                60 => plain * 1e28,
                80 => plain * 1e-42,
                _ => plain,
            }
        };
        Chunk::from_values((0..len).map(value).collect())
    }

    /// Recorded at commit db21311a. The hashes cover the signs of zeros, which can reach a weight.
    #[test]
    fn parts_of_every_rotating_format_decode_and_add_up_to_the_recorded_bits() {
        let formats = Format::ALL[..21].iter().filter(|format| format.rotates());
        for level in levels() {
            FORCED.set(Some(level));
            let mut hashes = Vec::new();
            for (len, width) in [(100_100, 200), (131_072, 1024), (300, 7)] {
                let starts = Vec::from_iter((0..len).step_by(width));
                let part = |(peer, &format)| Coded::encode(format, &uneven_gradient(peer, len.into()), &starts, peer);
                let mut parts: Vec<Coded> = (0..).zip(formats.clone()).map(part).collect();
                hashes.extend(parts.iter().flat_map(|part| [part.hash(), part.decode().hash()]));
                for _ in 0..2 {
                    hashes.push(Coded::total(&parts, Some(3.0)).hash());
                    hashes.push(Codec::FACTORED.sum(&parts, &starts, None, Stage::GroupSum).hash());
                    parts.reverse();
                }
            }
            assert_eq!(format!("{:.12}", Hash::root(&hashes)), "d989147c568f", "with {level:?}");
        }
    }

    /// These hashes are from commit 5a969e5, and must never change.
    #[test]
    fn stored_updates_decode_to_the_bits_that_they_always_did() {
        let decoded = |name: &str| {
            let format = name.parse::<Codec>().expect("a codec").format(Stage::Update);
            // Clearing one bit keeps every scale finite.
            let bytes: Vec<u8> = (0..format.bytes(5000) as u64).map(|index| draw(3, index) as u8 & !0x10).collect();
            format!("{:.12}", Coded::from_bytes(format, 5000, &bytes).expect("the right length").decode().hash())
        };
        let recorded = [
            ("bf16", "ed5c218f528c"),
            ("int8", "eae5c8ff64df"),
            ("rot1-1", "27a7573eee23"),
            ("rot2-2", "8cb4c172888c"),
            ("rot3-3", "aba0d6d5edea"),
            ("rot4-4", "7c8061f5a0e4"),
        ];
        for level in levels() {
            FORCED.set(Some(level));
            let found = recorded.map(|(name, _)| (name, decoded(name)));
            assert_eq!(found, recorded.map(|(name, hash)| (name, hash.to_owned())), "with {level:?}");
        }
    }

    /// If one of these changes, old and new peers disagree: the version of the wire must change too.
    #[test]
    fn every_instruction_set_gives_the_recorded_bits() {
        let recorded = [
            ("f32", "fbc58cb34df0"),
            ("bf16", "44893d55e427"),
            ("int8", "726db3c9db29"),
            ("rot1-2", "b2c5b2f2e05f"),
            ("rot2-3", "45b0b5e0e241"),
            ("rot3-4", "0da44871f998"),
            ("rot4-1", "47458859b51e"),
            ("fitted-1of4", "8d43b27d5ceb"),
            ("fitted-1of8", "4babdea47f2d"),
            ("fitted-1of16", "09e87771f2b6"),
            ("fitted-1of32", "51e52f80d3d2"),
            ("fitted-1of64", "73caf1c3321d"),
        ];
        for level in levels() {
            FORCED.set(Some(level));
            let found = recorded.map(|(name, _)| (name, digest(name.parse().expect("a codec"))));
            assert_eq!(found, recorded.map(|(name, hash)| (name, hash.to_owned())), "with {level:?}");
        }
    }
}
