//! The tables that say how to train: the optimizer, the schedule and the parameter groups. Keys that PyTorch has a
//! name for have that name, and its default, but for Muon, and for AdamW at staleness 1.

use serde::Deserialize;
use swarmstep_protocol::Staleness;
use swarmstep_tensor::{Decay, Lookahead, Moments, Muon, Optimizer, ParameterGroup, Schedule};
use toml::Spanned;

use super::error::{Flaw, Mistake, checked};
use super::muon::Rule;
use super::origin::Origin;
use crate::{ADAMW_FINE_TUNING_RATE, Volunteers};

const DEFAULT_RATE: f64 = 1e-3;
const DEFAULT_ADAM_WEIGHT_DECAY: f64 = 0.01;
/// Without a long warm-up, lookahead gains nothing over plain AdamW (journal/staleness.md).
const STALE_WARMUP_EPOCHS: u64 = 100;
const NEEDS_MUON: &str = "left out, unless `kind` is \"muon\"";

#[derive(Default, Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct OptimizerTable {
    #[serde(default)]
    kind: Kind,
    lr: Option<Spanned<f64>>,
    pub adam_lr: Option<Spanned<f64>>,
    pub weight_decay: Option<Spanned<f64>>,
    pub betas: Option<Spanned<Vec<f64>>>,
    pub eps: Option<Spanned<f64>>,
    pub momentum: Option<Spanned<f64>>,
    // With AdamW these are on at staleness 1, and off at 0, so that a run there is PyTorch's step for step. At 0, plain
    // AdamW needed 1.06 to 1.09 times the epochs of the best rule at 128 rows an epoch (lookahead 0.4), and 1.22 times
    // at 1,024 (caution). That was one small GPT. Turn them on at 0 if you can tune them and need not match PyTorch.
    // See journal/staleness.md.
    pub lookahead: Option<Spanned<f64>>,
    pub cautious: Option<Spanned<bool>>,
    pub outer_lr: Option<Spanned<f64>>,
    pub outer_momentum: Option<Spanned<f64>>,
    // Takes an export's weights without its optimizer's state, so a new run can use another optimizer or other betas.
    // Off so that moments are never dropped unasked. Turn it on when `init` refuses the moments. Its effect on the loss
    // was not measured. See journal/first-weights-and-export.md.
    #[serde(default)]
    pub reset: bool,
    /// No key: the `lr` that is left out, where that is not the usual one.
    #[serde(skip)]
    fine_tuning_rate: Option<f64>,
}

#[derive(Clone, Copy, Default, PartialEq, Deserialize)]
#[serde(rename_all = "lowercase")]
enum Kind {
    #[default]
    AdamW,
    Lamb,
    Sgd,
    // Gains: at 400M parameters about twice the epochs an hour, on a quarter of the traffic. Not the default, since a file
    // that names no kind has rates that were chosen for AdamW. Choose it when `init` recommends it. See
    // journal/owners-optimizer.md.
    Muon,
}

#[derive(Default, Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct ScheduleTable {
    warmup_epochs: Option<u64>,
    stable_epochs: Option<Spanned<u64>>,
    decay: Option<Spanned<Curve>>,
    decay_epochs: Option<Spanned<u64>>,
    final_lr: Option<Spanned<f64>>,
    pub skip_epochs: Option<Spanned<u64>>,
}

#[derive(Clone, Copy, PartialEq, Deserialize)]
#[serde(rename_all = "lowercase")]
enum Curve {
    None,
    Linear,
    Cosine,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct Group {
    pub names: Spanned<Vec<Spanned<String>>>,
    pub lr: Option<Spanned<f64>>,
    pub weight_decay: Option<Spanned<f64>>,
    pub rule: Option<Spanned<Rule>>,
}

#[derive(Default, Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct VolunteersTable {
    members: Option<Spanned<u32>>,
    monthly_gb: Option<Spanned<f64>>,
    samples_per_s: Option<Spanned<f64>>,
    trainers: Option<Spanned<u32>>,
    hours_per_day: Option<Spanned<f64>>,
}

impl VolunteersTable {
    pub fn members(&self) -> Result<Option<u64>, Mistake> {
        Ok(checked(self.members.as_ref(), "members", "at least 1", |&count| count > 0)?.map(u64::from))
    }

    pub fn resolve(&self) -> Result<Volunteers, Mistake> {
        let (rule, holds) = ("between 0.001 and 1e9", |value: &f64| (1e-3..=1e9).contains(value));
        let is_part_of_day = |hours: &f64| (0.1..=24.0).contains(hours);
        Ok(Volunteers {
            monthly_bytes: checked(self.monthly_gb.as_ref(), "monthly_gb", rule, holds)?.map(|it| (it * 1e9) as u64),
            samples_per_s: checked(self.samples_per_s.as_ref(), "samples_per_s", rule, holds)?,
            trainers: checked(self.trainers.as_ref(), "trainers", "at least 1", |&count| count > 0)?.map(u64::from),
            hours_per_day: checked(self.hours_per_day.as_ref(), "hours_per_day", "between 0.1 and 24", is_part_of_day)?,
        })
    }
}

pub(super) fn is_positive(value: &f64) -> bool {
    (f32::MIN_POSITIVE..f32::INFINITY).contains(&(*value as f32))
}

fn is_amount(value: &f64) -> bool {
    *value == 0.0 || is_positive(value)
}

pub(super) fn is_share(value: &f64) -> bool {
    (0.0..1.0).contains(value)
}

/// The schedule, and the parameter groups: first the one for tensors that no `[[group]]` names, and then those. Muon's
/// depend on the tensors too, so it has none yet. An epoch has `steps_each` steps of the optimizer.
pub(super) fn resolve(
    optimizer: &OptimizerTable,
    schedule: &ScheduleTable,
    groups: &[Group],
    staleness: Staleness,
    steps_each: u64,
) -> Result<(Schedule, Vec<ParameterGroup>), Mistake> {
    checked(optimizer.lr.as_ref(), "lr", "above 0", is_positive)?;
    let (peak_rate, rest) = (optimizer.peak_rate(), optimizer.group(staleness)?);
    let mut resolved = Vec::from_iter(rest);
    for group in groups {
        checked(Some(&group.names), "names", "a list of at least one pattern", |names| !names.is_empty())?;
        let rate = checked(group.lr.as_ref(), "lr", "above 0", |rate| is_positive(&(rate / peak_rate)))?;
        let weight_decay = checked(group.weight_decay.as_ref(), "weight_decay", "0 or more", is_amount)?;
        checked(group.rule.as_ref(), "rule", NEEDS_MUON, |_| optimizer.is_muon())?;
        resolved.extend(rest.map(|rest| ParameterGroup {
            weight_decay: weight_decay.unwrap_or(rest.weight_decay),
            rate_scale: rate.map_or(1.0, |rate| rate / peak_rate),
            ..rest
        }));
    }
    let warms_up = optimizer.is_muon() || optimizer.kind == Kind::AdamW && staleness == Staleness::One;
    let warmup_steps =
        schedule.warmup_epochs.unwrap_or(if warms_up { schedule.stale_warmup_epochs(steps_each) } else { 0 });
    Ok((Schedule { peak_rate, warmup_steps, decay: schedule.decay(peak_rate)? }, resolved))
}

/// The likeliest cause of a parameter group's being invalid. Each key has been checked by itself, so what is left is
/// the product of a rate, a decay and a lookahead, and this names its largest factor.
pub(super) fn blame_decay(optimizer: &OptimizerTable, tables: &[Group], group: usize) -> Option<Mistake> {
    let OptimizerTable { lr, adam_lr, weight_decay, lookahead, .. } = optimizer;
    // Muon's groups are not numbered as the tables are.
    let tables = tables.iter().enumerate().filter(|(at, _)| optimizer.is_muon() || at + 1 == group);
    [("lr", lr), ("adam_lr", adam_lr), ("weight_decay", weight_decay), ("lookahead", lookahead)]
        .into_iter()
        .chain(tables.flat_map(|(_, table)| [("lr", &table.lr), ("weight_decay", &table.weight_decay)]))
        .filter_map(|(key, value)| Some((key, value.as_ref()?)))
        .max_by(|(_, one), (_, other)| one.get_ref().total_cmp(other.get_ref()))
        .map(|(key, value)| Mistake::at(value, Flaw::DecaysToNothing(key)))
}

impl OptimizerTable {
    pub fn is_muon(&self) -> bool {
        self.kind == Kind::Muon
    }

    pub fn is_adamw(&self) -> bool {
        self.kind == Kind::AdamW
    }

    pub fn peak_rate(&self) -> f64 {
        let usual = if self.is_muon() { Muon::DEFAULT_RATE } else { DEFAULT_RATE };
        self.lr.as_ref().map_or(self.fine_tuning_rate.unwrap_or(usual), |rate| *rate.get_ref())
    }

    /// Lowers the default rate for trained weights. With a loop of the organiser's own, AdamW's stays PyTorch's.
    pub fn suit(&mut self, origin: Origin, is_language_model: bool) {
        let rate = match self.kind {
            Kind::Muon => Some(Muon::FINE_TUNING_RATE),
            Kind::AdamW if is_language_model => Some(ADAMW_FINE_TUNING_RATE),
            _ => None,
        };
        self.fine_tuning_rate = rate.filter(|&rate| origin.needs(rate));
    }

    fn group(&self, staleness: Staleness) -> Result<Option<ParameterGroup>, Mistake> {
        let (is_sgd, is_muon) = (self.kind == Kind::Sgd, self.is_muon());
        checked(self.adam_lr.as_ref(), "adam_lr", NEEDS_MUON, |_| is_muon)?;
        let needs_sgd = "left out, unless `kind` is \"sgd\" or \"muon\"";
        checked(self.momentum.as_ref(), "momentum", needs_sgd, |_| is_sgd || is_muon)?;
        checked(self.betas.as_ref(), "betas", "left out when `kind` is \"sgd\"", |_| !is_sgd)?;
        checked(self.eps.as_ref(), "eps", "left out when `kind` is \"sgd\"", |_| !is_sgd)?;
        let (is_adamw, needs_adamw) = (self.kind == Kind::AdamW, "left out, unless `kind` is \"adamw\" or \"muon\"");
        checked(self.lookahead.as_ref(), "lookahead", needs_adamw, |_| is_adamw || is_muon)?;
        let cautious = checked(self.cautious.as_ref(), "cautious", needs_adamw, |_| is_adamw || is_muon)?;

        let momentum = checked(self.momentum.as_ref(), "momentum", "at least 0 and below 1", is_share)?;
        let are_betas = |betas: &Vec<f64>| betas.len() == 2 && betas.iter().all(is_share);
        let betas = checked(self.betas.as_ref(), "betas", "two numbers, each at least 0 and below 1", are_betas)?;
        let epsilon = checked(self.eps.as_ref(), "eps", "above 0", is_positive)?;
        let weight_decay = checked(self.weight_decay.as_ref(), "weight_decay", "0 or more", is_amount)?;
        let steps = checked(self.lookahead.as_ref(), "lookahead", "0 or more", is_amount)?;

        let usual = match (self.kind, staleness) {
            (Kind::AdamW, Staleness::One) => Lookahead::FOR_LATE_GRADIENTS,
            _ => Lookahead { moments: Moments::default(), steps: 0.0, cautious: false },
        };
        let (beta1, beta2) = betas.map_or((usual.moments.beta1, usual.moments.beta2), |betas| (betas[0], betas[1]));
        let moments = Moments { beta1, beta2, epsilon: epsilon.unwrap_or(usual.moments.epsilon) };
        let (steps, cautious) = (steps.unwrap_or(usual.steps), cautious.unwrap_or(usual.cautious));
        let optimizer = match self.kind {
            Kind::AdamW if steps > 0.0 || cautious => Optimizer::Lookahead(Lookahead { moments, steps, cautious }),
            Kind::AdamW => Optimizer::AdamW(moments),
            Kind::Lamb => Optimizer::Lamb(moments),
            Kind::Sgd => Optimizer::Sgd { momentum: momentum.unwrap_or(0.0) },
            Kind::Muon => return Ok(None),
        };
        let weight_decay = weight_decay.unwrap_or(if is_sgd { 0.0 } else { DEFAULT_ADAM_WEIGHT_DECAY });
        Ok(Some(ParameterGroup { weight_decay, ..ParameterGroup::new(optimizer) }))
    }
}

impl ScheduleTable {
    /// No more than a third of the run, if its length is known.
    fn stale_warmup_epochs(&self, steps_each: u64) -> u64 {
        let usual = STALE_WARMUP_EPOCHS.div_ceil(steps_each);
        let stable = self.stable_epochs.as_ref().map_or(0, |epochs| *epochs.get_ref());
        let after = self.decay_epochs.as_ref().map(|epochs| epochs.get_ref().saturating_add(stable));
        after.map_or(usual, |epochs| usual.min(epochs / 2))
    }

    fn decay(&self, peak_rate: f64) -> Result<Decay, Mistake> {
        let is_complete = |curve: &Curve| *curve == Curve::None || self.decay_epochs.is_some();
        let curve = checked(self.decay.as_ref(), "decay", "given with `decay_epochs`", is_complete)?;
        let curve = curve.unwrap_or(Curve::None);
        let needs_curve = "left out, unless `decay` is \"linear\" or \"cosine\"";
        checked(self.decay_epochs.as_ref(), "decay_epochs", needs_curve, |_| curve != Curve::None)?;
        checked(self.final_lr.as_ref(), "final_lr", needs_curve, |_| curve != Curve::None)?;
        let needs_line = "left out, unless `decay` is \"linear\"";
        let stable = checked(self.stable_epochs.as_ref(), "stable_epochs", needs_line, |_| curve == Curve::Linear)?;

        let steps = checked(self.decay_epochs.as_ref(), "decay_epochs", "at least 1", |&epochs| epochs > 0)?;
        let is_lower = |rate: &f64| (0.0..=peak_rate).contains(rate);
        let final_rate = checked(self.final_lr.as_ref(), "final_lr", "between 0 and the optimizer's `lr`", is_lower)?;
        let final_share = final_rate.unwrap_or(0.0) / peak_rate;
        Ok(match (curve, steps) {
            (Curve::Linear, Some(steps)) => Decay::linear(stable.unwrap_or(0), steps, final_share),
            (Curve::Cosine, Some(steps)) => Decay::Cosine { steps, final_share },
            _ => Decay::None,
        })
    }
}
