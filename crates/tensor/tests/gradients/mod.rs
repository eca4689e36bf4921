//! Made-up gradients with strong directions.

use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use swarmstep_tensor::{Chunk, Coded, Format};

#[derive(Clone, Debug, Default)]
pub struct Gradient {
    pub values: Vec<f32>,
    pub row_starts: Vec<u32>,
}

impl Gradient {
    /// With one more matrix, which has two strong directions and noise.
    pub fn with(mut self, height: usize, width: usize, noise: f32) -> Self {
        let mut rng = ChaCha8Rng::seed_from_u64(self.values.len() as u64);
        let mut draw = || rng.random_range(-1.0..1.0f32);
        let right: Vec<[f32; 2]> = (0..width).map(|_| [draw(), draw()]).collect();
        for _ in 0..height {
            self.row_starts.push(self.values.len() as u32);
            let left = [draw(), draw()];
            self.values.extend(right.iter().map(|it| left[0] * it[0] + left[1] * it[1] + noise * draw()));
        }
        self
    }

    pub fn encode(&self, format: Format, seed: u64) -> Coded {
        Coded::encode(format, &Chunk::from_values(self.values.clone()), &self.row_starts, seed)
    }
}

/// Squared, and relative to `exact`.
pub fn error(found: &[f32], exact: &[f32]) -> f64 {
    let wrong: f64 = found.iter().zip(exact).map(|(found, exact)| f64::from(found - exact).powi(2)).sum();
    wrong / exact.iter().map(|&value| f64::from(value).powi(2)).sum::<f64>()
}
