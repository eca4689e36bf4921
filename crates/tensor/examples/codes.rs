//! Codes matrices for `bench/gate`, so that it trains with the product's own formats.
//!
//! It first prints a line with each format's name and added variance. Then it reads requests until its input ends.
//! A request is a line, `unbiased|nearest f32|bf16 HEIGHT WIDTH FORMAT:SEED:WEIGHT...`, and then a matrix for each
//! sender. The answer is how many bytes they sent, as a `u64`, and the weighted sum of what those decode to, in `f32`.
//! Numbers are little-endian.

use std::error::Error;
use std::io::{self, BufRead, Read, Write};

use rayon::prelude::*;
use swarmstep_tensor::{Chunk, Coded, Format};

/// That of a large model.
const CHUNK_LEN: usize = 256 << 10;

struct Sender {
    format: Format,
    seed: u64,
    weight: f32,
}

fn sender(word: &str) -> Option<Sender> {
    let [name, seed, weight] = Vec::from_iter(word.split(':'))[..] else { return None };
    let format = Format::ALL.into_iter().find(|format| format.to_string() == name)?;
    Some(Sender { format, seed: seed.parse().ok()?, weight: weight.parse().ok()? })
}

fn weighted(bytes: &[u8], is_bf16: bool, weight: f32) -> Chunk {
    let widened = |pair: &[u8; 2]| f32::from_bits(u32::from(u16::from_le_bytes(*pair)) << 16);
    Chunk::from_values(match is_bf16 {
        true => bytes.as_chunks().0.iter().map(|pair| widened(pair) * weight).collect(),
        false => bytes.as_chunks().0.iter().map(|four| f32::from_le_bytes(*four) * weight).collect(),
    })
}

fn main() -> Result<(), Box<dyn Error>> {
    let (mut input, mut output) = (io::stdin().lock(), io::stdout().lock());
    writeln!(output, "{}", Format::ALL.map(|format| format!("{format}:{}", format.added_variance())).join(" "))?;
    let (mut line, mut matrices) = (String::new(), Vec::new());
    while input.read_line(&mut line)? > 0 {
        let [fit, dtype, height, width, senders @ ..] = &Vec::from_iter(line.split_whitespace())[..] else {
            return Err(format!("this is no request: {line}").into());
        };
        let senders: Vec<Sender> =
            senders.iter().map(|word| sender(word)).collect::<Option<_>>().ok_or("bad sender")?;
        let (height, width, size) =
            (height.parse::<usize>()?, width.parse::<usize>()?, if *dtype == "bf16" { 2 } else { 4 });
        let code = if *fit == "nearest" { Coded::nearest } else { Coded::encode };
        matrices.resize(senders.len() * height * width * size, 0);
        input.read_exact(&mut matrices)?;

        let chunk_rows = (CHUNK_LEN / width).max(1);
        let chunk = |first_row: usize| {
            let len = chunk_rows.min(height - first_row) * width;
            let row_starts = Vec::from_iter((0..len as u32).step_by(width));
            let part = |(sender, matrix): (&Sender, &[u8])| {
                let values = weighted(&matrix[first_row * width * size..][..len * size], size == 2, sender.weight);
                code(sender.format, &values, &row_starts, sender.seed ^ (first_row as u64).reverse_bits() >> 1)
            };
            let parts: Vec<Coded> =
                senders.par_iter().zip(matrices.par_chunks(height * width * size)).map(part).collect();
            (parts.iter().map(|part| part.bytes().len() as u64).sum::<u64>(), Coded::total(&parts, None))
        };
        let (sent, sums): (Vec<u64>, Vec<Chunk>) = (0..height).into_par_iter().step_by(chunk_rows).map(chunk).unzip();
        output.write_all(&sent.iter().sum::<u64>().to_le_bytes())?;
        sums.iter().try_for_each(|sum| output.write_all(&sum.bytes()))?;
        output.flush()?;
        line.clear();
    }
    Ok(())
}
