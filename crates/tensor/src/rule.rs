//! The optimizers' arithmetic on plain slices. Reordering any expression here changes every state's hash.

use crate::Moments;

/// One step of SGD.
pub(crate) struct Sgd {
    pub(crate) rate: f32,
    pub(crate) weight_decay: f32,
    pub(crate) momentum: f32,
}

impl Sgd {
    pub(crate) fn plain(&self, weights: &mut [f32], gradient: &[f32]) {
        for (weight, &gradient) in weights.iter_mut().zip(gradient) {
            *weight -= self.rate * (gradient + self.weight_decay * *weight);
        }
    }

    pub(crate) fn with_momentum(&self, weights: &mut [f32], velocity: &mut [f32], gradient: &[f32]) {
        for ((weight, velocity), &gradient) in weights.iter_mut().zip(velocity).zip(gradient) {
            *velocity = self.momentum * *velocity + (gradient + self.weight_decay * *weight);
            *weight -= self.rate * *velocity;
        }
    }
}

/// The direction of one step of AdamW, which is LAMB's too.
pub(crate) struct Adam {
    mean: Average,
    square: Average,
    epsilon: f32,
    weight_decay: f32,
}

/// An exponential moving average that started from zero.
struct Average {
    keep: f32,
    admit: f32,
    /// Makes up for the start from zero.
    unbias: f32,
}

impl Average {
    fn new(beta: f64, step_number: u64) -> Self {
        Self { keep: beta as f32, admit: (1.0 - beta) as f32, unbias: (1.0 / (1.0 - power(beta, step_number))) as f32 }
    }

    fn advance(&self, slot: &mut f32, value: f32) {
        *slot = self.keep * *slot + self.admit * value;
    }
}

impl Adam {
    pub(crate) fn new(moments: Moments, weight_decay: f64, step_number: u64) -> Self {
        Self {
            mean: Average::new(moments.beta1, step_number),
            square: Average::new(moments.beta2, step_number),
            epsilon: moments.epsilon as f32,
            weight_decay: weight_decay as f32,
        }
    }

    /// Advances one parameter's two slots and returns what the learning rate multiplies.
    #[inline]
    pub(crate) fn direction(&self, weight: f32, mean: &mut f32, square: &mut f32, gradient: f32) -> f32 {
        self.advance(mean, square, gradient);
        self.quotient(*mean, *square) + self.weight_decay * weight
    }

    #[inline]
    pub(crate) fn advance(&self, mean: &mut f32, square: &mut f32, gradient: f32) {
        self.mean.advance(mean, gradient);
        self.square.advance(square, gradient * gradient);
    }

    /// The direction without weight decay, from slots that this step has advanced.
    #[inline]
    pub(crate) fn quotient(&self, mean: f32, square: f32) -> f32 {
        mean * self.mean.unbias / ((square * self.square.unbias).sqrt() + self.epsilon)
    }

    pub(crate) fn apply(
        &self,
        rate: f32,
        weights: &mut [f32],
        means: &mut [f32],
        squares: &mut [f32],
        gradient: &[f32],
    ) {
        for (((weight, mean), square), &gradient) in weights.iter_mut().zip(means).zip(squares).zip(gradient) {
            *weight -= rate * self.direction(*weight, mean, square, gradient);
        }
    }
}

/// By repeated squaring: `f64::powi` does not promise the same bits on every platform.
fn power(base: f64, exponent: u64) -> f64 {
    (0..u64::BITS).rev().fold(1.0, |high, bit| high * high * if exponent >> bit & 1 == 1 { base } else { 1.0 })
}
