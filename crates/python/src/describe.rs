//! The charter and the seals as JSON, from which python/swarmstep/peer/records.py's classes are made.

use std::collections::BTreeMap;

use serde_json::{Value, json};
use swarmstep_protocol::{Charter, Checkpoint, Contribution, Loss, Seal, Staleness, Update};
use swarmstep_tensor::{Inner, Lookahead, Model, Moments, Optimizer, ParameterGroup, Tensor};

pub fn run(charter: &Charter) -> String {
    let model = &charter.model;
    json!({
        "name": charter.name,
        "id": charter.id().to_string(),
        "target": charter.target.0,
        "staleness": u8::from(charter.staleness == Staleness::One),
        "rows": charter.rows,
        "fingerprint": charter.clauses.fingerprint,
        "listed_buffers": charter.clauses.listed_buffers,
        "first_version": charter.clauses.version,
        "is_published": charter.clauses.published_weights,
        "tensors": layout(model.trained().iter().map(|tensor| (&tensor.name, &tensor.shape, Some(tensor.group)))),
        "averaged": averaged(model),
        "fixed": layout(model.fixed().iter().map(|fixed| (&fixed.name, &fixed.shape, None))),
        "gradient_limit": charter.gradient_limit,
        "clip_norm": charter.clauses.clip_norm,
        "batch_size": charter.clauses.batch_size,
        "loss_tolerance": charter.clauses.loss_tolerance,
        "local_steps": model.local_steps().map(|local| local.steps),
        "tied": model.aliases(),
        "groups": model.groups().iter().filter_map(group).collect::<Value>(),
    })
    .to_string()
}

fn layout<'a>(tensors: impl Iterator<Item = (&'a String, &'a Vec<u64>, Option<usize>)>) -> Value {
    let mut end = 0;
    let place = |(name, shape, group): (_, &Vec<u64>, _)| {
        let offset = end;
        end += shape.iter().product::<u64>();
        json!([name, shape, offset, group])
    };
    tensors.map(place).collect()
}

/// Each buffer's values follow its flag.
fn averaged(model: &Model) -> Value {
    let mut end = model.trained_values();
    let place = |[flag, buffer]: &[Tensor; 2]| {
        let offset = end + flag.parameters();
        end = offset + buffer.parameters();
        json!([buffer.name, buffer.shape, offset, null])
    };
    model.tensors()[model.trained().len()..].as_chunks().0.iter().map(place).collect()
}

/// The groups of averaged buffers are left out. They come last, so the others keep their indices.
fn group(group: &ParameterGroup) -> Option<Value> {
    let adam = |rule, Moments { beta1, beta2, epsilon }| json!({"rule": rule, "betas": [beta1, beta2], "eps": epsilon});
    let mut settings = match group.optimizer.inner() {
        Optimizer::Sgd { momentum } => json!({"rule": "sgd", "momentum": momentum}),
        Optimizer::Flag | Optimizer::Changes | Optimizer::Average(_) | Optimizer::Local(..) => return None,
        Optimizer::AdamW(moments) => adam("adamw", moments),
        Optimizer::Lamb(moments) => adam("lamb", moments),
        Optimizer::Muon(muon) | Optimizer::StackedMuon(muon, _) => json!({"rule": "muon", "momentum": muon.momentum}),
        Optimizer::OwnersAdam(own) => adam("adamw", own.moments),
        Optimizer::Lookahead(Lookahead { moments, steps, cautious }) => {
            let mut settings = adam("adamw", moments);
            settings["lookahead"] = steps.into();
            settings["cautious"] = cautious.into();
            settings
        }
    };
    match group.optimizer {
        Optimizer::Local(_, Inner::Muon(muon)) => settings["transposed"] = muon.transposed.into(),
        Optimizer::Local(_, Inner::StackedMuon(muon, matrix)) => {
            (settings["transposed"], settings["matrix"]) = (muon.transposed.into(), json!(matrix));
        }
        _ => {}
    }
    settings["weight_decay"] = group.weight_decay.into();
    settings["rate_scale"] = group.rate_scale.into();
    Some(settings)
}

pub fn seal(charter: &Charter, seal: &Seal, saved: Option<Checkpoint>) -> String {
    let model = &charter.model;
    let mut owners = BTreeMap::<String, Vec<_>>::new();
    for voucher in seal.update.iter().flat_map(|update| &update.vouchers) {
        let spans = voucher.sums.iter().map(|&(at, _)| (at as usize * model.chunk_len(), model.gradient_chunk_len(at)));
        owners.entry(voucher.owner.to_string()).or_default().extend(spans);
    }
    json!({
        "epoch": seal.epoch.0,
        "steps": seal.closed,
        "hash": seal.hash().to_string(),
        "parent": seal.parent.to_string(),
        "state": seal.state_root().to_string(),
        "contributions": seal.update.iter().flat_map(Update::contributions).map(contribution).collect::<Value>(),
        "loss": seal.mean_loss(charter.is_open()),
        "owners": owners,
        "peers": seal.roster.0.len(),
        "saved": saved.map(|saved| saved.rank.epoch.0),
    })
    .to_string()
}

fn contribution(contribution: &Contribution) -> Value {
    let Contribution { contributor, spans, loss, .. } = contribution;
    let spans: Value =
        spans.iter().map(|span| json!([span.samples.start, span.samples.end, span.state.to_string()])).collect();
    json!([contributor.to_string(), spans, loss.map(Loss::get), contribution.counted().weight().get()])
}
