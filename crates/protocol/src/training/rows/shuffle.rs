//! A shuffle of any number of rows that takes no memory, and is the same on every machine.

use swarmstep_tensor::Hash;

const ROUNDS: usize = 6;

/// A Feistel network over the next power of four, applied again until the result is in range.
pub(super) struct Shuffle {
    count: u64,
    half_bits: u32,
    keys: [u64; ROUNDS],
}

impl Shuffle {
    pub fn new(run: Hash, count: u64) -> Self {
        let key = |round| {
            let hash = Hash::of_value("shuffle", &(run, round as u8));
            u64::from_le_bytes(*hash.0.first_chunk().expect("a hash has 32 bytes"))
        };
        Self { count, half_bits: (u64::BITS - count.leading_zeros()).div_ceil(2), keys: std::array::from_fn(key) }
    }

    /// The row at a position below the count. The walk ends, since the position's own cycle leads back to it.
    pub fn at(&self, position: u64) -> u64 {
        let mut row = self.permute(position);
        while row >= self.count {
            row = self.permute(row);
        }
        row
    }

    fn permute(&self, value: u64) -> u64 {
        let scramble = |half: u64, key: u64| {
            let product = u128::from(half ^ key) * u128::from(key.rotate_left(32) | 1);
            (product as u64 ^ (product >> 64) as u64).wrapping_mul(key | 1) >> (u64::BITS - self.half_bits)
        };
        let halves = (value >> self.half_bits, value & ((1 << self.half_bits) - 1));
        let (high, low) = self.keys.iter().fold(halves, |(high, low), &key| (low, high ^ scramble(low, key)));
        high << self.half_bits | low
    }
}
