//! Finds the impossible values in a scenario.

use std::ops::RangeInclusive;

use swarmstep_tensor::LocalSteps;

use super::{Attack, Class, Deed, Event, PaddingOptimizer, Pick, Run, Scenario};

const ENROLLED_MAX: usize = 1_000_000;
/// About thirty years, so that sums of times cannot overflow.
const TIME_MAX_S: f64 = 1e9;
const TIME_S: RangeInclusive<f64> = 0.0..=TIME_MAX_S;
/// The director counts in milliseconds, and a period below one would never let time move on.
const PERIOD_S: RangeInclusive<f64> = 0.001..=TIME_MAX_S;
const RATE: RangeInclusive<f64> = 0.001..=1e9;
const COUNT: RangeInclusive<f64> = 1.0..=1e12;

/// An impossible value.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{key} {rule}")]
pub struct Flaw {
    /// Which value, as `--set` would name it: `class.2.count`.
    pub key: String,
    /// What it should be: `must be at least 1`.
    pub rule: String,
}

/// The table whose keys are being checked, such as `class.2.`.
struct Table(String);

impl Table {
    fn require(&self, holds: bool, key: &str, rule: impl Into<String>) -> Result<(), Flaw> {
        if holds { Ok(()) } else { Err(Flaw { key: format!("{}{key}", self.0), rule: rule.into() }) }
    }

    fn within(&self, key: &str, value: impl Into<Option<f64>>, range: RangeInclusive<f64>) -> Result<(), Flaw> {
        let Some(value) = value.into() else { return Ok(()) };
        let rule = if value > *range.end() {
            format!("must be at most {}, not {value}", range.end())
        } else {
            format!("must be at least {}, not {value}", range.start())
        };
        self.require(range.contains(&value), key, rule)
    }
}

impl Run {
    pub(super) fn validate_padding(&self) -> Result<(), Flaw> {
        let top = Table(String::new());
        top.within("run.padding_mb", self.padding_mb, 0.0..=100_000.0)?;
        // Narrower matrices would be over 5,000, which no real model has.
        let least_width = (5.0 * self.padding_mb.sqrt()).ceil().max(16.0);
        top.within("run.padding_width", self.padding_width.map(|width| width as f64), least_width..=65_536.0)
    }
}

impl Scenario {
    /// The first impossible value, if there is one.
    pub fn validate(&self) -> Result<(), Flaw> {
        let top = Table(String::new());
        top.within("duration_s", self.duration_s, PERIOD_S)?;
        top.within("run.target_samples", self.run.target_samples as f64, COUNT)?;
        self.run.validate_padding()?;
        top.within("run.checkpoint_every", self.run.checkpoint_every as f64, COUNT)?;
        top.within("run.clip_norm", self.run.clip_norm, 1e-9..=1e9)?;
        top.require(self.run.staleness <= 1, "run.staleness", "must be 0 or 1")?;
        top.within("run.local_steps", self.run.local_steps.map(f64::from), 2.0..=LocalSteps::MAX_STEPS.into())?;
        let has_rule = matches!(self.run.padding_optimizer, PaddingOptimizer::AdamW | PaddingOptimizer::Muon);
        let can_step = has_rule && self.run.staleness == 0 && LocalSteps::bears(self.run.codec);
        let needs = "needs AdamW or Muon, staleness 0, and a codec with two bits or more on the way down";
        top.require(self.run.local_steps.is_none() || can_step, "run.local_steps", needs)?;
        top.require(!self.classes.is_empty(), "class", "must be given at least once")?;

        let mut enrolled = 0usize;
        for (index, class) in self.classes.iter().enumerate() {
            let table = Table(format!("class.{index}."));
            let is_new = self.classes[..index].iter().all(|earlier| earlier.name != class.name);
            table.require(is_new, "name", "is taken by an earlier class")?;
            validate_class(&table, class)?;
            for (key, peers) in [("count", class.count), ("spare", class.spare)] {
                enrolled = enrolled.saturating_add(peers);
                table.require(enrolled <= ENROLLED_MAX, key, format!("enrols more than {ENROLLED_MAX} peers"))?;
            }
        }
        let Some(first_online) = self.classes.iter().position(|class| class.count > 0) else {
            return top.require(false, "class.0.count", "must be at least 1 in some class, or nobody starts the run");
        };
        top.require(
            enrolled == 1 || self.classes.iter().any(|class| class.reachable && class.count > 0),
            &format!("class.{first_online}.reachable"),
            "must be true for some peer that is online at the start, or nobody can find anybody",
        )?;
        let can_found = |class: &Class| self.trusts(class) && class.count > 0 && (class.reachable || enrolled == 1);
        let rule = "needs a class with trusted = true that can be dialled, and is online at the start";
        top.require(self.classes.iter().any(can_found), "run.open", rule)?;

        for (index, event) in self.events.iter().enumerate() {
            let table = Table(format!("event.{index}."));
            let is_known = |name: &String| self.classes.iter().any(|class| class.name == *name);
            table.require(event.class.iter().all(is_known), "class", "names no class of this scenario")?;
            validate_event_keys(&table, event)?;
            validate_event_values(&table, event)?;
        }
        Ok(())
    }
}

fn validate_class(table: &Table, class: &Class) -> Result<(), Flaw> {
    // Peers' folders are named after it.
    let is_plain = class.name.chars().all(|c| c.is_alphanumeric() || c == '-' || c == '_');
    table.require(
        is_plain && (1..=64).contains(&class.name.len()),
        "name",
        "must be 1 to 64 letters, digits, - or _",
    )?;
    table.within("samples_per_s", class.samples_per_s, RATE)?;
    table.within("speed_spread", class.speed_spread, 0.0..=3.0)?;
    table.within("batch", f64::from(class.batch), COUNT)?;
    table.within("up_mbit", class.up_mbit, RATE)?;
    table.within("down_mbit", class.down_mbit, RATE)?;
    table.within("latency_ms", class.latency_ms, 0.0..=60_000.0)?;
    table.within("loss_percent", class.loss_percent, 0.0..=50.0)?;
    table.within("punch_share", class.punch_share, 0.0..=1.0)?;
    table.within("core_share", class.core_share, 0.001..=1.0)?;
    table.within("stay_s", class.stay_s, PERIOD_S)?;
    let exits =
        [("exits.quit", class.exits.quit), ("exits.kill", class.exits.kill), ("exits.sleep", class.exits.sleep)];
    for (key, weight) in exits {
        table.within(key, weight, 0.0..=1e9)?;
    }
    table.require(exits.iter().any(|(_, weight)| *weight > 0.0), "exits", "must give some way for a stay to end")
}

/// A key that the deed would ignore is a mistake that would leave a run testing less than its author thinks.
fn validate_event_keys(table: &Table, event: &Event) -> Result<(), Flaw> {
    let deed = event.deed;
    let has_victims = deed != Deed::Calm;
    let has_online_victims = has_victims && deed != Deed::Join;
    let keys = [
        ("count", event.count.is_some(), has_victims),
        ("share", event.share.is_some(), has_victims),
        ("pick", event.pick != Pick::Random, has_online_victims || (has_victims && event.pick == Pick::Bootstrap)),
        ("during", event.during.is_some(), has_online_victims),
        ("for_s", event.for_s.is_some(), deed != Deed::Readdress),
        ("how", event.how.is_some(), deed == Deed::Attack),
        ("factor", event.factor.is_some(), deed == Deed::Slow),
        ("up_mbit", event.up_mbit.is_some(), deed == Deed::Throttle),
        ("down_mbit", event.down_mbit.is_some(), deed == Deed::Throttle),
        ("islands", event.islands.is_some(), deed == Deed::Partition),
        ("one_way", event.one_way.is_some(), deed == Deed::Partition),
        ("by_s", event.by_s.is_some(), deed == Deed::Skew),
        ("age_s", event.age_s.is_some(), deed == Deed::Restore),
        ("by_copy", event.by_copy.is_some(), deed == Deed::Restore),
    ];
    for (key, is_given, is_allowed) in keys {
        table.require(is_allowed || !is_given, key, format!("does not go with do = \"{deed}\""))?;
    }
    table.require(event.count.is_none() || event.share.is_none(), "share", "cannot be given as well as count")?;
    table.require(event.until_s.is_none() || event.every_s.is_some(), "until_s", "needs every_s")?;
    table.require(deed != Deed::Skew || event.by_s.is_some(), "do", "is skew, which needs by_s")?;
    table.require(deed != Deed::Restore || event.age_s.is_some(), "do", "is restore, which needs age_s")?;
    table.require(deed != Deed::Attack || event.how.is_some(), "do", "is attack, which needs how")?;
    let is_few = event.share.is_none() && event.every_s.is_none() && event.count.is_none_or(|count| count <= 100);
    let rule = "runs further peers, and so takes a count of 100 at most, and no share or every_s";
    table.require(!event.how.is_some_and(Attack::has_sybils) || is_few, "how", rule)?;
    let has_two = event.share.is_some() || event.count.is_some_and(|count| count > 1);
    table.require(deed != Deed::Sever || has_two, "do", "is sever, which needs a share, or a count of 2 or more")?;
    let has_link = event.up_mbit.is_some() || event.down_mbit.is_some();
    table.require(deed != Deed::Throttle || has_link, "do", "is throttle, which needs up_mbit or down_mbit")
}

fn validate_event_values(table: &Table, event: &Event) -> Result<(), Flaw> {
    table.within("at_s", event.at_s, TIME_S)?;
    table.within("count", event.count.map(|count| count as f64), COUNT)?;
    table.require(
        event.share.is_none_or(|share| share > 0.0 && share <= 1.0),
        "share",
        "must be above 0, at most 1",
    )?;
    table.within("for_s", event.for_s, TIME_S)?;
    table.within("age_s", event.age_s, TIME_S)?;
    table.within("every_s", event.every_s, PERIOD_S)?;
    table.within("until_s", event.until_s, event.at_s..=TIME_MAX_S)?;
    table.within("factor", event.factor, 0.001..=1e6)?;
    table.within("up_mbit", event.up_mbit, RATE)?;
    table.within("down_mbit", event.down_mbit, RATE)?;
    table.within("islands", event.islands.map(f64::from), COUNT)?;
    table.within("by_s", event.by_s, -TIME_MAX_S..=TIME_MAX_S)
}
