//! A chunk as it travels.

use swarmstep_tensor::{Chunk, Codec, Coded, Format, Stage};

use crate::Seeds;

/// Which codec the owner runs, and what the chunk claims to be.
type Header = (u8, Format, usize);

/// Does with a chunk all that a peer may do, and holds each result to its peak.
pub fn coded(bytes: &[u8]) {
    let Ok(((codec, format, value_count), bytes)) = postcard::take_from_bytes::<Header>(bytes) else { return };
    let Some(codec) = Codec::all().nth(codec.into()) else { return };
    let Ok(part) = Coded::from_bytes(format, value_count, bytes) else { return };
    let again = codec.encode(&part.decode(), &[], 0);
    let update = codec.sum(&[part.clone(), again.clone(), part.clone()], &[], Some(3.0), Stage::Update);
    assert!(part.peak() > 1e33 || update.peak().is_finite());
    let nearest = Coded::nearest(format, &part.decode(), &[], 0);
    for coded in [part, again, update, nearest] {
        let decoded = coded.decode();
        assert!(decoded.peak() <= coded.peak());
        if (1e-30..f32::INFINITY).contains(&coded.peak()) {
            let energy: f64 = decoded.values().iter().map(|&value| f64::from(value).powi(2)).sum();
            assert!((energy / decoded.len().max(1) as f64).sqrt() as f32 <= coded.rms_bound());
        }
    }
}

pub fn seeds() -> Seeds {
    let chunk = Chunk::from_values((0..300).map(|index| (index % 17) as f32 - 8.0).collect());
    let seed = |(index, codec): (u8, Codec)| {
        let coded = codec.encode(&chunk, &[], 0);
        let header: Header = (index, coded.format(), coded.value_count());
        ("coded", [&postcard::to_stdvec(&header).expect("plain data always encodes"), &*coded.bytes()].concat())
    };
    (0..).zip(Codec::all()).map(seed).collect()
}
