//! The parameter groups of `kind = "muon"`: one for each role that the tensors of each `[[group]]` have.

use std::collections::BTreeMap;

use serde::Deserialize;
use swarmstep_tensor::{Feedback, Matrices, Moments, Muon, Optimizer, OwnersAdam, ParameterGroup, Role, Tensor};
use toml::Spanned;

use super::error::{Flaw, Mistake, checked};
use super::settings::{Group, OptimizerTable, is_positive};

/// A [`Role`] as the file names it.
#[derive(Clone, Copy, Deserialize)]
#[serde(rename_all = "snake_case")]
pub(super) enum Rule {
    Muon,
    MuonTransposed,
    Adam,
}

fn given<T: Copy>(value: &Option<Spanned<T>>) -> Option<T> {
    value.as_ref().map(|value| *value.get_ref())
}

/// The role of each tensor, and how many were guessed because they are not among those `known` from the model's modules.
pub(super) fn roles(trained: &[Tensor], known: &BTreeMap<String, Role>) -> (Vec<Role>, usize) {
    let known = trained.iter().map(|tensor| known.get(&tensor.name).map(|role| role.unless_thin(tensor)));
    let guessed = known.clone().zip(trained).filter(|(role, tensor)| role.is_none() && tensor.shape.len() > 1).count();
    (known.zip(Role::guesses(trained)).map(|(known, guess)| known.unwrap_or(guess)).collect(), guessed)
}

/// Each of `trained` comes with the number of its `[[group]]`, or 0, and is given back with an index into the groups.
/// The keys have been through [`resolve`](super::settings::resolve).
pub(super) fn regroup(
    optimizer: &OptimizerTable,
    tables: &[Group],
    mut trained: Vec<Tensor>,
    roles: &[Role],
    feedback: Feedback,
) -> Result<(Vec<Tensor>, Vec<ParameterGroup>), Mistake> {
    let is_near = |steps: &f64| *steps <= Feedback::MAX_LOOKAHEAD;
    let lookahead = checked(optimizer.lookahead.as_ref(), "lookahead", "at most 100", is_near)?;
    let feedback = lookahead.map_or(feedback, Feedback::looking_ahead);
    checked(optimizer.adam_lr.as_ref(), "adam_lr", "above 0", |rate| is_positive(&(rate / optimizer.peak_rate())))?;

    let (mut groups, mut firsts) = (Vec::new(), vec![None; tables.len()]);
    for (&role, tensor) in roles.iter().zip(&mut trained) {
        let table = tensor.group.checked_sub(1).map(|at| &tables[at]);
        let role =
            table.and_then(|table| table.rule.as_ref()).map_or(Ok(role), |rule| named_role(rule, tensor, role))?;
        if let Some(rate) = table.and_then(|table| table.lr.as_ref()) {
            let (first, is_matrix) = firsts[tensor.group - 1].get_or_insert((tensor.name.clone(), role.is_matrix()));
            if *is_matrix != role.is_matrix() {
                return Err(Mistake::at(rate, Flaw::OneRateForTwoRules(first.clone(), tensor.name.clone())));
            }
        }
        tensor.group = overruled(role.group_for(tensor), optimizer, table, feedback).index_in(&mut groups);
    }
    Ok((trained, groups))
}

fn named_role(rule: &Spanned<Rule>, tensor: &Tensor, usual: Role) -> Result<Role, Mistake> {
    let each = if let Role::Matrices(matrices) = usual { matrices.each } else { None };
    match rule.get_ref() {
        // A table's rate falls with its width, which for a stack would be a whole matrix.
        Rule::Adam if each.is_some() => Ok(Role::Vector),
        Rule::Adam => Ok(if usual.is_matrix() { Role::Table } else { usual }),
        _ if tensor.shape.len() < 2 => Err(Mistake::at(rule, Flaw::NoMatrix(tensor.name.clone()))),
        Rule::Muon => Ok(Role::Matrices(Matrices { transposed: false, each })),
        Rule::MuonTransposed => Ok(Role::Matrices(Matrices { transposed: true, each })),
    }
}

fn overruled(
    usual: ParameterGroup,
    keys: &OptimizerTable,
    table: Option<&Group>,
    feedback: Feedback,
) -> ParameterGroup {
    let mut optimizer = usual.optimizer;
    let (rate, weight_decay) = match &mut optimizer {
        Optimizer::Muon(muon) | Optimizer::StackedMuon(muon, _) => {
            let momentum = given(&keys.momentum).unwrap_or(muon.momentum);
            *muon = Muon { momentum, nesterov: momentum, feedback, ..*muon };
            (None, given(&keys.weight_decay))
        }
        adam => {
            let OwnersAdam { moments, cautious, .. } = OwnersAdam::DEFAULT;
            let betas = keys.betas.as_ref().map(Spanned::get_ref);
            let (beta1, beta2) = betas.map_or((moments.beta1, moments.beta2), |betas| (betas[0], betas[1]));
            let moments = Moments { beta1, beta2, epsilon: given(&keys.eps).unwrap_or(moments.epsilon) };
            let cautious = given(&keys.cautious).unwrap_or(cautious);
            *adam = Optimizer::OwnersAdam(OwnersAdam { moments, cautious, feedback });
            (given(&keys.adam_lr), None)
        }
    };
    let rate = table.and_then(|table| given(&table.lr)).or(rate);
    let weight_decay = table.and_then(|table| given(&table.weight_decay)).or(weight_decay);
    ParameterGroup {
        optimizer,
        weight_decay: weight_decay.unwrap_or(usual.weight_decay),
        rate_scale: rate.map_or(usual.rate_scale, |rate| rate / keys.peak_rate()),
    }
}
