//! The stand-in's tensors, and what steps each.

use swarmstep_protocol::Staleness;
use swarmstep_tensor::{Decay, Lookahead, Model, Moments, Muon, Optimizer, ParameterGroup, Role, Schedule, Tensor};

use super::network::Network;
use crate::scenario::PaddingOptimizer;

const SCHEDULE: Schedule =
    Schedule { peak_rate: 0.06, warmup_steps: 2, decay: Decay::Cosine { steps: 200, final_share: 0.1 } };
/// The share of its rate at staleness 0 that the network has at staleness 1, as docs/training.md advises.
const LATE_RATE_SCALE: f64 = 2.0 / 3.0;
/// The same where owners step it, with a coarse code.
const OWNERS_RATE_SCALE: f64 = 1.0 / 3.0;

/// The places of the parameter groups.
const WEIGHTS: usize = 0;
const BIASES: usize = 1;
const PADDING: usize = 2;
const PADDING_MATRICES: usize = 3;

/// One layer of a transformer: each matrix's name, rows and columns, in widths.
const LAYER: [(&str, u64, u64); 6] = [("q", 1, 1), ("k", 1, 1), ("v", 1, 1), ("o", 1, 1), ("up", 4, 1), ("down", 1, 4)];

/// The parameters that follow the network.
#[derive(Clone, Copy)]
pub(super) struct Padding {
    pub mb: f64,
    /// The width of the transformer whose matrices they are. Without one they are a single vector.
    pub width: Option<u64>,
    pub optimizer: PaddingOptimizer,
}

pub(super) fn model(staleness: Staleness, padding: Padding) -> Model {
    let groups = groups(staleness, padding.optimizer);
    let mut left = (padding.mb * 1e6 / size_of::<f32>() as f64).round() as u64;
    let mut tensors = Network::tensors(WEIGHTS, BIASES);
    let vector = |name: &str, len: u64| (len > 0).then(|| Tensor::new(name, &[len], PADDING));
    if let Some(width) = padding.width {
        // `init` puts a real model's matrices first, so that they begin where a chunk does.
        let flat =
            Model::new(tensors.iter().cloned().chain(vector("padding", left)).collect(), groups.clone(), SCHEDULE);
        let gap = left.min((Network::PARAMETERS.next_multiple_of(flat.chunk_len()) - Network::PARAMETERS) as u64);
        tensors.extend(vector("padding.gap", gap));
        left -= gap;
        let group = if padding.optimizer == PaddingOptimizer::Muon { PADDING_MATRICES } else { PADDING };
        for (at, (name, rows, columns)) in LAYER.iter().cycle().enumerate() {
            let name = format!("padding.{}.{name}", at / LAYER.len());
            let matrix = Tensor::new(name, &[rows * width, columns * width], group);
            let Some(rest) = left.checked_sub(matrix.parameters()) else { break };
            left = rest;
            tensors.push(matrix);
        }
    }
    tensors.extend(vector("padding", left));
    Model::new(tensors, groups, SCHEDULE)
}

/// Its settings are in the charter's hash, from which a scenario's course follows, so they do not follow the defaults.
fn padding_matrices() -> ParameterGroup {
    ParameterGroup { optimizer: Optimizer::Muon(Muon { nesterov: 0.9, ..Muon::DEFAULT }), ..Role::MATRIX.group() }
}

fn groups(staleness: Staleness, padding: PaddingOptimizer) -> Vec<ParameterGroup> {
    let adamw = ParameterGroup::new(Optimizer::AdamW(Moments { beta1: 0.8, beta2: 0.98, epsilon: 1e-8 }));
    let network = match staleness {
        _ if padding == PaddingOptimizer::Muon => {
            ParameterGroup { rate_scale: OWNERS_RATE_SCALE, ..Role::Vector.group() }
        }
        Staleness::Zero => adamw,
        Staleness::One => ParameterGroup {
            rate_scale: LATE_RATE_SCALE,
            ..ParameterGroup::new(Optimizer::Lookahead(Lookahead::FOR_LATE_GRADIENTS))
        },
    };
    let mut groups = vec![ParameterGroup { weight_decay: 0.01, ..network }, network];
    match padding {
        PaddingOptimizer::Sgd => groups.push(ParameterGroup::new(Optimizer::Sgd { momentum: 0.0 })),
        PaddingOptimizer::AdamW => groups.push(adamw),
        PaddingOptimizer::Lamb => groups.push(ParameterGroup::new(Optimizer::Lamb(Moments::default()))),
        PaddingOptimizer::Muon => groups.extend([Role::Vector.group(), padding_matrices()]),
    }
    groups
}
