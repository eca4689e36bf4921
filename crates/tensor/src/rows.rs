//! Where the rows of a model's tensors begin. Neighbouring rows of a gradient can differ in size by any factor.

use crate::{Model, Tensor};

/// A tensor of many dimensions is cut into rows of at least so many values, so that a small kernel is not a row.
const USUAL_LEAST_WIDTH: u64 = 16;
/// Narrower rows are too short to tell a small row from a few small values.
const LEAST_WIDTH: u64 = 4;

impl Model {
    /// The places in chunk `index` of a gradient at which a tensor or one of its rows begins, in rising order.
    /// Where one tensor ends and the next begins, the place is listed twice.
    pub fn row_starts(&self, index: u32) -> Vec<u32> {
        let first = u64::from(index) * self.chunk_len() as u64;
        let (end, mut offset, mut starts) = (first + self.gradient_chunk_len(index) as u64, 0, Vec::new());
        for tensor in self.tensors().iter().filter(|tensor| tensor.parameters() > 0) {
            let (width, tensor_end) = (row_width(tensor), offset + tensor.parameters());
            let first_row = offset + first.saturating_sub(offset).next_multiple_of(width);
            starts.extend((first + 1..end).contains(&offset).then(|| (offset - first) as u32));
            starts.extend((first_row..tensor_end.min(end)).step_by(width as usize).map(|at| (at - first) as u32));
            offset = tensor_end;
        }
        starts
    }
}

fn row_width(tensor: &Tensor) -> u64 {
    let widen = |width: u64, dimension: &u64| if width < USUAL_LEAST_WIDTH { width * dimension } else { width };
    let width = tensor.shape.iter().skip(1).rev().fold(1, widen);
    if width < LEAST_WIDTH { tensor.parameters() } else { width }
}

#[cfg(test)]
mod tests {
    use crate::{Model, Optimizer, ParameterGroup, Schedule, Tensor};

    #[test]
    fn rows_follow_the_tensors_across_chunks() {
        let shapes: [&[u64]; 6] = [&[3, 10], &[7], &[0, 5], &[2, 2, 3, 3], &[5, 2], &[1, 2, 16]];
        let tensors = shapes.iter().enumerate().map(|(at, shape)| Tensor::new(at.to_string(), shape, 0)).collect();
        let groups = vec![ParameterGroup::new(Optimizer::Sgd { momentum: 0.0 })];
        let model = Model::new(tensors, groups, Schedule::constant(1.0)).with_chunk_len(25);
        let starts =
            (0..model.gradient_chunks()).flat_map(|at| model.row_starts(at).into_iter().map(move |it| 25 * at + it));
        assert_eq!(Vec::from_iter(starts), [0, 10, 20, 30, 30, 37, 37, 55, 73, 73, 83, 83, 99]);
    }
}
