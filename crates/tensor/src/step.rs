//! The optimizer step: from a state and an update to the next state, the same bits on every machine.

use crate::lookahead::Ahead;
use crate::model::STEPPED_PLANES;
use crate::plane::{Editor, Reader};
use crate::rule::{Adam, Sgd};
use crate::state::{StepError, finite};
use crate::{Band, Chunk, Dtype, Model, Optimizer, buffers, with_widest_vectors};

/// The most values worked on at a time, so that they fit the fastest cache.
const BLOCK_LEN: usize = 2048;
/// LAMB takes a direction whose squared length is below this for zero. It is what is left of gradients that ceased long
/// ago, and dividing by it would give a rate beyond `f32`.
const FAINTEST_SQUARES: f64 = 1e-50;
/// LAMB counts a tensor's mean squared weight up to this. A step is otherwise a share of the weights however large they
/// are, so that a gradient which is only noise makes them grow exponentially.
const LARGEST_MEAN_SQUARE: f64 = 100.0;

impl Model {
    /// The state after step `number`, given the state before it and the update. `number` counts closed
    /// epochs from 1. The values do not depend on where the model is cut into chunks.
    pub fn step(&self, state: &[Chunk], update: &[Chunk], number: u64) -> Result<Vec<Chunk>, StepError> {
        if !self.fits_state(state) {
            return Err(StepError::StateLayout);
        }
        if !self.fits_gradient(update) {
            return Err(StepError::UpdateLayout);
        }
        let mut next = state.to_vec();
        for band in self.bands() {
            let before = band.state().map(|index| state[index as usize].clone()).collect();
            let (first, end) = (band.gradient().start as usize, band.gradient().end as usize);
            let after = self.step_band(&band, before, &update[first..end], number)?;
            band.state().zip(after).for_each(|(index, chunk)| next[index as usize] = chunk);
        }
        Ok(next)
    }

    /// The same for one of the model's bands, given its chunks of the state and of the update. A chunk of `state` that
    /// has no other handle is edited in place, so a whole step needs no room for a second state.
    pub fn step_band(
        &self,
        band: &Band,
        state: Vec<Chunk>,
        update: &[Chunk],
        number: u64,
    ) -> Result<Vec<Chunk>, StepError> {
        if !state.iter().map(Chunk::len).eq(band.state().map(|index| self.state_chunk_len(index))) {
            return Err(StepError::StateLayout);
        }
        if !update.iter().map(Chunk::len).eq(band.gradient().map(|index| self.gradient_chunk_len(index))) {
            return Err(StepError::UpdateLayout);
        }
        if number == 0 {
            return Err(StepError::NumberZero);
        }
        let mut state = state.into_iter();
        let planes = band.planes.each_ref().map(|plane| Editor::new(state.by_ref().take(plane.len())));
        let mut walk = Walk { update: Reader::new(update), planes };
        let ((first_tensor, mut skip), mut left) =
            (band.start, update.iter().map(|chunk| chunk.len() as u64).sum::<u64>());

        // The step's number as bias correction counts it.
        let count = number.saturating_add(self.steps_before().optimizer);
        // Lookahead is taken off at the rate at which it was added. The schedule's step 0 was never taken.
        let is_first = count == 1 || number == 1 && self.steps_before().schedule == 0;
        let rate_before = if is_first { 0.0 } else { self.rate(number - 1) };

        let mut flag = 0.0;
        let mut changes = None;
        for tensor in &self.tensors()[first_tensor..] {
            if left == 0 {
                break;
            }
            let group = self.groups()[tensor.group];
            let (rate_before, rate) = (rate_before * group.rate_scale, self.rate(number) * group.rate_scale);
            let len = (tensor.parameters() - std::mem::take(&mut skip)).min(left);
            left -= len;
            match group.optimizer {
                Optimizer::Sgd { momentum } => {
                    let rule =
                        Sgd { rate: rate as f32, weight_decay: group.weight_decay as f32, momentum: momentum as f32 };
                    walk.sgd(&rule, !group.optimizer.slots().is_empty(), len);
                }
                Optimizer::AdamW(moments) => walk.adam(&Adam::new(moments, group.weight_decay, count), rate, len),
                Optimizer::Lamb(moments) => {
                    let rule = Adam::new(moments, group.weight_decay, count);
                    walk.adam(&rule, rate * walk.trust_ratio(&rule, len), len);
                }
                Optimizer::Lookahead(settings) => {
                    walk.ahead(&Ahead::new(settings, group.weight_decay, count, rate_before, rate), len);
                }
                Optimizer::Muon(_) | Optimizer::StackedMuon(..) | Optimizer::OwnersAdam(_) => {
                    walk.subtract((rate * group.weight_decay) as f32, self.largest_move(tensor, number), len);
                }
                // The trainers have decayed the weights.
                Optimizer::Local(..) => walk.subtract(0.0, self.largest_move(tensor, number), len),
                Optimizer::Flag => flag = walk.flag(),
                Optimizer::Changes => {
                    changes = Some((1..len).map(|_| walk.flag()).collect::<Vec<_>>());
                    flag = walk.flag();
                }
                Optimizer::Average(dtype) => match changes.take() {
                    Some(changes) => walk.average_integers(flag, &changes),
                    None => walk.average(flag, dtype, len),
                },
            }
        }
        finite(band.state(), walk.planes.into_iter().flat_map(Editor::finish).collect())
    }
}

/// One pass over the update and the state's planes together. Each method deals with the next tensor, of `left` values.
struct Walk<'a> {
    update: Reader<'a>,
    planes: [Editor; STEPPED_PLANES],
}

impl Walk<'_> {
    fn sgd(&mut self, rule: &Sgd, has_slot: bool, mut left: u64) {
        while left > 0 {
            let len = next_block(&mut left, self.planes[..1 + usize::from(has_slot)].iter().map(Editor::ahead));
            let [weights, velocity, _] = &mut self.planes;
            if has_slot {
                rule.with_momentum(weights.edit(len), velocity.edit(len), self.update.take(len));
            } else {
                rule.plain(weights.edit(len), self.update.take(len));
            }
        }
    }

    fn adam(&mut self, rule: &Adam, rate: f64, mut left: u64) {
        while left > 0 {
            let len = next_block(&mut left, self.planes.iter().map(Editor::ahead));
            let [weights, means, squares] = self.planes.each_mut().map(|plane| plane.edit(len));
            rule.apply(rate as f32, weights, means, squares, self.update.take(len));
        }
    }

    fn ahead(&mut self, rule: &Ahead, mut left: u64) {
        while left > 0 {
            let len = next_block(&mut left, self.planes.iter().map(Editor::ahead));
            let [weights, means, squares] = self.planes.each_mut().map(|plane| plane.edit(len));
            rule.apply(weights, means, squares, self.update.take(len));
        }
    }

    /// Applies a step that an owner has worked out. Reordering the expression changes such a run's every hash.
    fn subtract(&mut self, decay: f32, largest_move: f32, mut left: u64) {
        while left > 0 {
            let len = next_block(&mut left, [self.planes[0].ahead()]);
            let (weights, steps) = (self.planes[0].edit(len), self.update.take(len));
            with_widest_vectors(
                #[inline(always)]
                move || {
                    for (weight, step) in weights.iter_mut().zip(steps) {
                        *weight -= step.clamp(-largest_move, largest_move) + decay * *weight;
                    }
                },
            );
        }
    }

    /// A flag's next value in the update. In the state it stays zero.
    fn flag(&mut self) -> f32 {
        self.planes[0].edit(1);
        self.update.take(1)[0]
    }

    fn average(&mut self, flag: f32, dtype: Dtype, mut left: u64) {
        while left > 0 {
            let len = next_block(&mut left, [self.planes[0].ahead()]);
            buffers::average(self.planes[0].edit(len), self.update.take(len), flag, dtype);
        }
    }

    fn average_integers(&mut self, flag: f32, changes: &[f32]) {
        for &change in changes {
            buffers::average_integer(&mut self.planes[0].edit(1)[0], self.update.take(1)[0], change, flag);
        }
    }

    /// LAMB's length of the weights over length of the direction, or 1 if either is zero. It looks ahead and works
    /// the direction out an extra time, which saves holding a tensor's worth of it.
    ///
    /// It is at most 1 for a tensor that had no gradient. What is left of the old ones would otherwise move it at the
    /// full rate however faint they became, with no gradient to pull it back.
    fn trust_ratio(&self, rule: &Adam, mut left: u64) -> f64 {
        let mut update = self.update.ahead();
        let mut planes = self.planes.each_ref().map(Editor::ahead);
        let (mut weight_squares, mut direction_squares) = (0.0, 0.0);
        let (mut is_idle, most_squares) = (true, LARGEST_MEAN_SQUARE * left as f64);
        while left > 0 {
            let len = next_block(&mut left, planes.iter().map(Reader::ahead));
            let [weights, means, squares] = planes.each_mut().map(|plane| plane.take(len));
            for (i, &gradient) in update.take(len).iter().enumerate() {
                let (mut mean, mut square) = (means[i], squares[i]);
                let direction = f64::from(rule.direction(weights[i], &mut mean, &mut square, gradient));
                weight_squares += f64::from(weights[i]) * f64::from(weights[i]);
                direction_squares += direction * direction;
                is_idle &= gradient == 0.0;
            }
        }
        if weight_squares > 0.0 && direction_squares > FAINTEST_SQUARES {
            (weight_squares.min(most_squares) / direction_squares).sqrt().min(if is_idle { 1.0 } else { f64::INFINITY })
        } else {
            1.0
        }
    }
}

/// Takes off `left` a number of values that crosses no chunk's end in any of `planes`.
fn next_block<'a>(left: &mut u64, planes: impl IntoIterator<Item = Reader<'a, Vec<f32>>>) -> usize {
    let room = planes.into_iter().map(|plane| plane.room()).fold(BLOCK_LEN, usize::min);
    let len = (room as u64).min(*left);
    *left -= len;
    len as usize
}
