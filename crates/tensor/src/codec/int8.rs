//! One block as bytes that count multiples of its scale, with stochastic rounding.

use super::block::Block;
use super::noise::Dice;
use super::scale::Scale;
use crate::chunk;

/// Added to a small number, this leaves the nearest integer in the sum's lowest bits.
const ROUNDER: f32 = (3 << 22) as f32;

#[inline(always)]
pub(super) fn encode(block: &Block, block_seed: u64, codes: &mut [u8]) -> Scale {
    let peak = chunk::peak(block);
    if peak == 0.0 {
        return Scale::ZERO;
    }
    if !peak.is_finite() {
        return Scale::INFINITE;
    }
    let scale = Scale::above(peak / 127.0);
    let step = scale.value();
    let dice = Dice::new(block_seed, block);
    for (index, (value, code)) in block.iter().zip(codes).enumerate() {
        // Strictly between -0.5 and 0.5, so that zero stays zero and 127 does not overflow.
        let dither = (dice.roll(index) as i32 as f32 - 32767.5) / 65536.0;
        *code = (value / step + dither + ROUNDER).to_bits() as u8;
    }
    scale
}

#[inline(always)]
pub(super) fn add(scale: Scale, codes: &[u8], total: &mut Block) {
    let step = scale.value();
    total.iter_mut().zip(codes).for_each(|(total, &code)| *total += f32::from(code as i8) * step);
}

/// No value of a block with this scale is larger. Only a forger writes -128.
pub(super) fn peak(scale: Scale) -> f32 {
    scale.value() * 128.0
}
