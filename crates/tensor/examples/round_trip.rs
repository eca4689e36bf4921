//! Codes a matrix in every rotating format, for the test of `bench/gate`: `round_trip ROWS COLUMNS SEED`.
//!
//! It reads the `f32` values on standard input. For each format in the order of [`Format::ALL`], it writes what a
//! contribution decodes to and then what a step decodes to. Everything is little-endian.

use std::error::Error;
use std::io::{self, Write};

use swarmstep_tensor::{Chunk, Coded, Format};

fn main() -> Result<(), Box<dyn Error>> {
    let [_, rows, columns, seed] = &std::env::args().collect::<Vec<_>>()[..] else {
        return Err("usage: round_trip ROWS COLUMNS SEED".into());
    };
    let (rows, columns, seed) = (rows.parse::<usize>()?, columns.parse::<usize>()?, seed.parse()?);
    let chunk = Chunk::read_from(&mut io::stdin().lock(), rows * columns)?;
    let row_starts = Vec::from_iter((0..chunk.len() as u32).step_by(columns));
    for format in Format::ALL.into_iter().filter(|format| format.rotates()) {
        for code in [Coded::encode, Coded::nearest] {
            io::stdout().write_all(&code(format, &chunk, &row_starts, seed).decode().bytes())?;
        }
    }
    Ok(())
}
