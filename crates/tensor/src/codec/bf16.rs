//! One block in `bf16`, with stochastic rounding.

use super::block::Block;
use super::noise::Dice;

const SIGN: u32 = 1 << 31;
const INFINITY: u16 = 0x7f80;

/// A NaN becomes infinity.
#[inline(always)]
pub(super) fn encode(block: &Block, block_seed: u64, codes: &mut [u8]) {
    let dice = Dice::new(block_seed, block);
    for (index, (value, code)) in block.iter().zip(codes.as_chunks_mut().0).enumerate() {
        let magnitude = (value.to_bits() & !SIGN).min(f32::INFINITY.to_bits());
        let rounded = (magnitude + dice.roll(index)) | value.to_bits() & SIGN;
        *code = ((rounded >> 16) as u16).to_le_bytes();
    }
}

#[inline(always)]
pub(super) fn add(codes: &[u8], total: &mut Block) {
    for (total, code) in total.iter_mut().zip(codes.as_chunks().0) {
        *total += widen(u16::from_le_bytes(*code));
    }
}

/// The largest magnitude among the codes of any number of blocks.
pub(super) fn peak(codes: &[u8]) -> f32 {
    let magnitudes = codes.as_chunks().0.iter().map(|code| i16::from_le_bytes(*code) & i16::MAX);
    widen((magnitudes.fold(0, i16::max) as u16).min(INFINITY))
}

#[inline(always)]
fn widen(code: u16) -> f32 {
    f32::from_bits(u32::from(code) << 16)
}
