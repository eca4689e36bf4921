//! Averages gradients as an epoch's two rounds do, for `python -m bench.codecs`: `two_rounds CODEC SEED`.
//!
//! An epoch on standard input is four `u64` (contributors, values in a gradient, peers in a group, samples) and then
//! each contributor's `f32` values. The answer is two `u64` (the bytes of a contribution and of the update) and then
//! the decoded update. Everything is little-endian.

use std::error::Error;
use std::io::{self, BufRead, BufWriter, Write};

use swarmstep_tensor::{Chunk, Codec, Coded, Stage};

/// What a small model is cut into.
const CHUNK_LEN: usize = 16 << 10;

fn main() -> Result<(), Box<dyn Error>> {
    let [_, codec, seed] = &std::env::args().collect::<Vec<_>>()[..] else {
        return Err("usage: two_rounds CODEC SEED".into());
    };
    let (codec, mut next_seed) = (codec.parse::<Codec>()?, seed.parse::<u64>()? << 32);
    let (mut input, mut output) = (io::stdin().lock(), BufWriter::new(io::stdout().lock()));
    while !input.fill_buf()?.is_empty() {
        let mut header = [[0; 8]; 4];
        io::Read::read_exact(&mut input, header.as_flattened_mut())?;
        let [contributors, values, group_size, samples] = header.map(|number| u64::from_le_bytes(number) as usize);

        let mut parts = vec![Vec::new(); values.div_ceil(CHUNK_LEN)];
        for _ in 0..contributors {
            for (index, parts) in parts.iter_mut().enumerate() {
                let chunk = Chunk::read_from(&mut input, CHUNK_LEN.min(values - index * CHUNK_LEN))?;
                parts.push(codec.encode(&chunk, &[], next_seed + index as u64));
            }
        }
        next_seed += parts.len() as u64;
        let update: Vec<_> = parts.iter().map(|parts| average(codec, parts, group_size, samples as f32)).collect();

        output.write_all(&size(parts.iter().map(|parts| &parts[0])))?;
        output.write_all(&size(&update))?;
        update.iter().try_for_each(|chunk| output.write_all(&chunk.decode().bytes()))?;
        output.flush()?;
    }
    Ok(())
}

fn average(codec: Codec, parts: &[Coded], group_size: usize, samples: f32) -> Coded {
    let sums: Vec<_> = parts.chunks(group_size).map(|group| codec.sum(group, &[], None, Stage::GroupSum)).collect();
    codec.sum(&sums, &[], Some(samples), Stage::Update)
}

fn size<'a>(chunks: impl IntoIterator<Item = &'a Coded>) -> [u8; 8] {
    chunks.into_iter().map(|chunk| chunk.bytes().len() as u64).sum::<u64>().to_le_bytes()
}
