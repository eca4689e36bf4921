//! From the command's options to amendments.

use clap::Args;
use clap::builder::{PossibleValuesParser, TypedValueParser};
use swarmstep_protocol::{
    Amendment, AmendmentError, Change, Epoch, Halt, OLDEST_VERSION, Samples, Settings, Shape, VERSION,
};
use swarmstep_tensor::{Codec, Decay};

use super::forecast::Forecast;
use super::job::NewJob;
use super::version_3000;

#[derive(Args, Default)]
#[command(next_help_heading = "Changes (with none, it shows the settings and the amendments so far)")]
pub struct Changes {
    /// The first epoch that changes [default: the one after that under way; to pause, resume or end, at once]
    #[arg(long, value_name = "EPOCH")]
    from: Option<u64>,
    /// Take back all that is set for this epoch, which is still to come
    #[arg(long, value_name = "EPOCH", conflicts_with = "from")]
    withdraw: Option<u64>,
    /// The peak learning rate. Those of the parameter groups, and the final one, change in proportion
    #[arg(long, value_name = "RATE", allow_negative_numbers = true)]
    lr: Option<f64>,
    /// Let the rate fall from where it is, in a straight line over so many epochs. At 0 the run ends
    #[arg(long, value_name = "EPOCHS", conflicts_with_all = ["lr", "warmup_epochs", "stable_epochs", "decay", "decay_epochs"])]
    cool_down: Option<u64>,
    /// As under [schedule] in the run's file. A schedule counts from the run's first step
    #[arg(long, value_name = "EPOCHS")]
    warmup_epochs: Option<u64>,
    /// How long the rate stays at its peak before a linear decay
    #[arg(long, value_name = "EPOCHS")]
    stable_epochs: Option<u64>,
    /// The shape of the decay
    #[arg(long, value_parser = shape())]
    decay: Option<Shape>,
    /// How long it takes
    #[arg(long, value_name = "EPOCHS")]
    decay_epochs: Option<u64>,
    /// The rate after the decay or the cool-down
    #[arg(long, value_name = "RATE", allow_negative_numbers = true)]
    final_lr: Option<f64>,
    /// The samples in an epoch
    #[arg(long, value_name = "SAMPLES")]
    target_samples: Option<u64>,
    /// How gradients and updates travel
    #[arg(long)]
    codec: Option<Codec>,
    /// Clip each epoch's mean gradient, or under local steps each batch's, to this norm
    #[arg(long, value_name = "NORM", allow_negative_numbers = true)]
    clip_norm: Option<f64>,
    /// Stop clipping
    #[arg(long, conflicts_with = "clip_norm")]
    no_clipping: bool,
    /// The epochs from one checkpoint to the next
    #[arg(long, value_name = "EPOCHS")]
    checkpoint_every: Option<u64>,
    /// The rows in each batch of every trainer, for a loss in which they affect each other
    #[arg(long, value_name = "ROWS")]
    batch_size: Option<u64>,
    /// Let each trainer choose its batches' size again
    #[arg(long, conflicts_with = "batch_size")]
    any_batch_size: bool,
    /// By what share a loss may fail the trainers' checks, such as 0.05
    #[arg(long, value_name = "SHARE", allow_negative_numbers = true)]
    loss_tolerance: Option<f64>,
    #[command(flatten)]
    pub job: NewJob,
    /// Save a checkpoint and close no more epochs. Trainers wait
    #[arg(long, group = "halt")]
    pause: bool,
    /// Let a run that is paused or ended go on. With --from, take back a pause or an end that is set for that epoch
    #[arg(long, group = "halt")]
    resume: bool,
    /// Save a checkpoint and let the trainers finish. Holders and voters stay, so that it can be exported
    #[arg(long, group = "halt")]
    end: bool,
    /// Let those go too, once the run has ended and you have exported it
    #[arg(long, group = "halt", conflicts_with = "from")]
    close: bool,
    /// Require this release of swarmstep of every peer, and begin whatever it does differently
    #[arg(long)]
    upgrade: bool,
}

fn shape() -> impl TypedValueParser<Value = Shape> {
    const SHAPES: [Shape; 3] = [Shape::None, Shape::Linear, Shape::Cosine];
    let named = |name: String| SHAPES.into_iter().find(|it| it.name() == name).expect("clap has checked it");
    PossibleValuesParser::new(SHAPES.map(Shape::name)).map(named)
}

#[derive(Debug, PartialEq, thiserror::Error)]
pub enum Mistake {
    #[error(
        "the run is at epoch {0} already, and what is done stays as it is: name a later epoch, or leave out --from"
    )]
    Past(Epoch),
    #[error("--from needs something to change")]
    OnlyFrom,
    #[error("no pause or end is set for epoch {0}, and a run can only be resumed at once: leave out --from")]
    NoHaltThere(Epoch),
    #[error("nothing that is still to come is set for epoch {0}: `swarmstep amend` with no change lists what is")]
    NothingThere(Epoch),
    #[error(
        "that does not go with what is set for epoch {0}, so first take that back with --withdraw {0}. Otherwise, {1}"
    )]
    Conflict(Epoch, Box<Mistake>),
    #[error(
        "the amendment for epoch {0} would undo that, since it was signed for an older release with the values of its time: \
         take it back with --withdraw {0}, and set it again afterwards"
    )]
    WouldBeUndone(Epoch),
    #[error("older peers would not understand that, so nothing was signed: run `swarmstep amend --upgrade` first")]
    NeedsUpgrade,
    #[error(
        "until the run is upgraded, a pause that is set for a later epoch could undo an end, so nothing was signed: run \
         `swarmstep amend --upgrade` first"
    )]
    EndWouldBeUndone,
    #[error("the run has those settings already, so nothing was signed")]
    NoChange,
    #[error("the schedule has decayed to 0, so the run would end again: give it a longer one too, or --decay none")]
    ScheduleIsOver,
    #[error("the run has not ended: give --end, and export it, before you close it")]
    NotEnded,
    #[error("the run has ended, and only --resume changes that: give that first")]
    HasEnded,
    #[error(
        "a rate that is set for later than a cool-down scales its final rate, by a ratio that a rollback would change. So give \
         --final-lr with that --lr"
    )]
    LooseFinalRate,
    #[error("a decay needs both --decay linear or cosine, and --decay-epochs")]
    HalfADecay,
    #[error("only a linear decay can follow stable epochs: give --decay linear, or --stable-epochs 0")]
    StableCosine,
    #[error("give --mix a weight for each of the {0} data sets, the run's first one first. They cannot all be 0")]
    Weights(usize),
    #[error(
        "data set {0} is too small for its share of an epoch, for which it needs {1} rows: give it less weight with --mix, or \
         make it larger"
    )]
    TooLittleData(usize, u64),
    #[error(
        "the mixture at epoch {1} would then name data set {0}, which the run would not have: give --withdraw {1} first"
    )]
    MissingData(usize, Epoch),
    #[error(transparent)]
    Impossible(#[from] AmendmentError),
}

impl Changes {
    /// As [`Self::amendments`], but nothing if all that is left to do is to deliver what an interrupted command has signed.
    pub fn still_to_sign(&self, run: &Forecast) -> Result<Vec<Amendment>, Mistake> {
        match self.amendments(run) {
            _ if (1..=run.unsealed().len()).any(|count| self.repeats_last(run, count)) => Ok(Vec::new()),
            Err(Mistake::NoChange) if !run.unsealed().is_empty() => Ok(Vec::new()),
            other => other,
        }
    }

    /// Whether the same options gave the last `count` amendments of the list.
    pub fn repeats_last(&self, run: &Forecast, count: usize) -> bool {
        let is_same = |new: &Amendment, old: &Amendment| {
            let is_dated = self.from == Some(new.from.0) && !matches!(new.change, Change::Withdraw(_));
            new.change == old.change && if is_dated { new.from == old.from } else { new.from >= old.from }
        };
        let (before, last) = run.list.split_at(run.list.len() - count);
        let again = self.amendments(&Forecast { list: before.into(), ..*run }).unwrap_or_default();
        again.len() == count && again.iter().zip(last).all(|(new, old)| is_same(new, old))
    }

    /// See [`NewJob::number`].
    pub fn number_data_sets(&mut self, run: &Forecast) {
        let from = self.from.map_or(run.soon(), Epoch);
        self.job.number(&run.list, run.settings_at(from));
    }

    /// What is to be signed. That is nothing if no change was asked for.
    pub fn amendments(&self, run: &Forecast) -> Result<Vec<Amendment>, Mistake> {
        let (named, next) = (self.named(), run.run_epoch.next());
        let soon = run.soon();
        let from = match self.from.map(Epoch) {
            Some(from) if from < next => return Err(Mistake::Past(run.run_epoch)),
            Some(_) if named.is_empty() => return Err(Mistake::OnlyFrom),
            Some(from) => from,
            None if self.is_empty() => return Ok(Vec::new()),
            None if self.halt().is_some() => next,
            None => soon,
        };
        named.iter().try_for_each(|change| change.check(run.charter))?;
        self.job.check_mix(&run.settings_at(from))?;
        if self.close && run.halt() < Some(Halt::Ended) {
            return Err(Mistake::NotEnded);
        }
        let is_weaker = matches!(self.halt(), Some(Change::Halt(halt @ Some(_))) if halt < run.settings_at(from).halt);
        if is_weaker && self.from.is_none() && run.speaks_3003() {
            return Err(Mistake::HasEnded);
        }
        let stops_there = |(_, it): (_, Amendment)| it.from == from && matches!(it.change, Change::Halt(Some(_)));
        if self.resume && from > next && !run.pending().any(stops_there) {
            return Err(Mistake::NoHaltThere(from));
        }

        let mut named = Vec::from_iter(named.into_iter().map(|change| Amendment { from, change }));
        let mut added = match self.withdraw.map(Epoch) {
            Some(_) if !run.speaks_3001() => return Err(Mistake::NeedsUpgrade),
            Some(epoch) => Some(withdrawals(run, soon, |it| it.from == epoch))
                .filter(|all| !all.is_empty())
                .ok_or(Mistake::NothingThere(epoch))?,
            None if self.from.is_some() && run.speaks_3001() => take_back(run, soon, &mut named),
            None => Vec::new(),
        };
        // A value that is named for an epoch must hold there, even if a later amendment changes it sooner.
        let is_set = |it: &Amendment| run.pending().any(|(_, other)| other == *it);
        let is_for_later = |it: &Amendment| {
            self.from.is_some() && !is_set(it) && !matches!(it.change, Change::Halt(None) | Change::Version(_))
        };
        for amendment in named {
            let (before, steps) = (run.with(&added).settings_at(from), run.steps_before(from));
            check_fit(amendment.change, before, steps)?;
            if before.with(amendment.change, steps) != before || is_for_later(&amendment) {
                added.push(amendment);
            }
        }
        // A peer that has trained apart makes even an ended run skip to its epoch. Before version 3003 a pause there counts over
        // the end.
        let is_overruled = run.speaks_3001() && !run.speaks_3003();
        if let Some(Change::Halt(halt)) = self.halt().filter(|_| self.from.is_none() && is_overruled) {
            let is_weaker = |it: Amendment| matches!(it.change, Change::Halt(other @ Some(_)) if other < halt);
            added.extend(withdrawals(&run.with(&added), from, |it| it.from > from && is_weaker(it)));
        }
        if added.iter().any(|it| it.change == Change::Shape(Shape::None)) {
            added = [held_values(run, soon.min(from), &added), added].concat();
        }
        if self.final_lr.is_none() && added.iter().any(|it| Some(it.change) == self.lr.map(Change::PeakRate)) {
            added.extend(held_final_rate(&run.with(&added), from).filter(|_| from <= soon));
        }
        let then = run.with(&added);
        check_schedules(&then, run, from)?;
        check_final_rates(&then, run, from)?;
        check_mixtures(&then, run, from)?;
        if self.resume
            && from == next
            && then.settings_at(from).halt_after(run.charter, run.closed_before(from)).is_some()
        {
            return Err(Mistake::ScheduleIsOver);
        }
        version_3000::check_not_undone(&then, &added)?;
        check_end_lasts(&then, &added)?;
        if !run.speaks_3001() {
            added = version_3000::translate(run, from, &added)?;
        }
        if added.iter().any(|it| it.change.first_version() > run.version().max(OLDEST_VERSION)) {
            return Err(Mistake::NeedsUpgrade);
        }
        run.charter.admits(&run.with(&added).list)?;
        if added.is_empty() { Err(Mistake::NoChange) } else { Ok(added) }
    }

    pub fn is_empty(&self) -> bool {
        self.named().is_empty() && self.withdraw.is_none()
    }

    /// Whether it would sign such a change only to keep a value as it is. Nothing is lost if a later one overtakes that.
    pub fn only_holds(&self, change: Change) -> bool {
        match change {
            Change::PeakRate(_) => self.decay == Some(Shape::None) && self.lr.is_none(),
            Change::WarmupSteps(_) => self.decay == Some(Shape::None) && self.warmup_epochs.is_none(),
            Change::FinalRate(_) => (self.lr.is_some() || self.decay == Some(Shape::None)) && self.final_lr.is_none(),
            _ => false,
        }
    }

    pub fn upgrades(&self) -> bool {
        self.upgrade
    }

    pub fn cools_down(&self) -> bool {
        self.cool_down.is_some()
    }

    pub fn only_closes(&self) -> bool {
        self.close && self.named().len() == 1 && self.from.is_none() && self.withdraw.is_none()
    }

    fn halt(&self) -> Option<Change> {
        let halts = [(self.pause, Some(Halt::Paused)), (self.resume, None), (self.end, Some(Halt::Ended))];
        let mut halts = halts.into_iter().chain([(self.close, Some(Halt::Closed))]);
        halts.find_map(|(is_named, halt)| is_named.then_some(Change::Halt(halt)))
    }

    /// A change for each option, each after those that it depends on.
    fn named(&self) -> Vec<Change> {
        let cool_down =
            self.cool_down.map(|steps| Change::CoolDown { steps, final_rate: self.final_lr.unwrap_or(0.0) });
        let changes = [
            self.lr.map(Change::PeakRate),
            self.warmup_epochs.map(Change::WarmupSteps),
            self.stable_epochs.filter(|&epochs| epochs == 0).map(Change::StableSteps),
            self.decay.map(Change::Shape),
            self.decay_epochs.map(Change::DecaySteps),
            self.stable_epochs.filter(|&epochs| epochs > 0).map(Change::StableSteps),
            cool_down.or(self.final_lr.map(Change::FinalRate)),
            self.target_samples.map(|samples| Change::Target(Samples(samples))),
            self.codec.map(Change::Codec),
            (self.clip_norm.is_some() || self.no_clipping).then_some(Change::ClipNorm(self.clip_norm)),
            self.checkpoint_every.map(Change::CheckpointEvery),
            (self.batch_size.is_some() || self.any_batch_size).then_some(Change::BatchSize(self.batch_size)),
            self.loss_tolerance.map(|share| Change::LossTolerance(Some(share))),
            self.job.change(),
            self.job.mix(),
            self.halt(),
            self.upgrade.then_some(Change::Version(VERSION)),
        ];
        changes.into_iter().flatten().collect()
    }
}

/// A cool-down takes its peak and its warm-up from the step at which it began, which a rollback moves. If the run is to stay at
/// that peak, they are signed as they are `soon`, unless the `added` amendments name them. So is its final rate, if it goes on
/// for now.
fn held_values(run: &Forecast, soon: Epoch, added: &[Amendment]) -> Vec<Amendment> {
    if !has_cool_down(run, soon) {
        return Vec::new();
    }
    let schedule = run.settings_at(soon).schedule;
    let values = [Change::PeakRate(schedule.peak_rate), Change::WarmupSteps(schedule.warmup_steps)];
    let held =
        values.into_iter().filter(|&it| it != Change::WarmupSteps(0)).map(|change| Amendment { from: soon, change });
    let held = held.chain(held_final_rate(&run.with(added), soon));
    held.filter(|it| !added.iter().any(|named| named.is_twin_of(it))).collect()
}

/// A new peak scales the final rate by its ratio to the cool-down's, so the result is signed too. For a later epoch that would
/// undo the changes in between.
fn held_final_rate(run: &Forecast, from: Epoch) -> Option<Amendment> {
    let change = run.settings_at(from).value_of(Change::FinalRate(0.0))?;
    (change != Change::FinalRate(0.0) && has_cool_down(run, from)).then_some(Amendment { from, change })
}

/// The epochs from which the final rate is a share of a cool-down's peak, which a rollback moves, of a peak that it does not.
fn loose_final_rates(run: &Forecast) -> Vec<Epoch> {
    let order = Vec::from_iter(Amendment::in_order(&run.list, |_| true).into_iter().map(|at| run.list[at]));
    let (mut peak_moves, mut share_moves, mut epochs) = (false, false, Vec::new());
    for of_epoch in order.chunk_by(|one, other| one.from == other.from) {
        let was_loose = share_moves && !peak_moves;
        for amendment in of_epoch {
            match amendment.change {
                Change::CoolDown { final_rate, .. } => (peak_moves, share_moves) = (true, final_rate > 0.0),
                Change::FinalRate(rate) => share_moves = peak_moves && rate > 0.0,
                Change::PeakRate(_) => peak_moves = false,
                Change::Shape(Shape::None) | Change::Curve { .. } => share_moves = false,
                _ => {}
            }
        }
        epochs.extend((share_moves && !peak_moves && !was_loose).then_some(of_epoch[0].from));
    }
    epochs
}

/// Checks that there is no such epoch `then` that is not one `now`. What is new is for the epoch `from`.
fn check_final_rates(then: &Forecast, now: &Forecast, from: Epoch) -> Result<(), Mistake> {
    let known = loose_final_rates(now);
    // Version 3000 signs a cool-down as a curve.
    match loose_final_rates(then).into_iter().find(|epoch| !known.contains(epoch) && now.speaks_3001()) {
        Some(epoch) if epoch == from => Err(Mistake::LooseFinalRate),
        Some(epoch) => Err(Mistake::Conflict(epoch, Mistake::LooseFinalRate.into())),
        None => Ok(()),
    }
}

/// Checks that no data set with a share is missing, or has become too small for that, at the epoch `from` or later.
fn check_mixtures(then: &Forecast, now: &Forecast, from: Epoch) -> Result<(), Mistake> {
    let mut epochs = [from].into_iter().chain(then.pending().map(|(_, it)| it.from));
    let missing = |run: &Forecast, epoch| {
        let Settings { weights, added, .. } = run.settings_at(epoch);
        (1..weights.len()).find(|&set| weights[set] > 0 && added[set].is_none())
    };
    if let Some((set, epoch)) =
        epochs.find_map(|epoch| Some((missing(then, epoch).filter(|_| missing(now, epoch).is_none())?, epoch)))
    {
        return Err(Mistake::MissingData(set + 1, epoch));
    }
    let flaw = |run: &Forecast, epoch| {
        let settings = run.settings_at(epoch);
        settings.mixture(run.charter)?.too_small(settings.target)
    };
    let mut epochs = [from].into_iter().chain(then.pending().map(|(_, it)| it.from));
    let new = epochs.find_map(|epoch| flaw(then, epoch).filter(|&it| flaw(now, epoch) != Some(it)));
    new.map_or(Ok(()), |(set, rows)| Err(Mistake::TooLittleData(set + 1, rows)))
}

/// Checks that the `added` amendments leave no end before a pause that would count over it, as one does before version 3003.
fn check_end_lasts(run: &Forecast, added: &[Amendment]) -> Result<(), Mistake> {
    let halts = Vec::from_iter(run.pending().map(|(_, it)| it).filter(|it| matches!(it.change, Change::Halt(_))));
    let is_undone = |end: &Amendment, pause: &Amendment| {
        (end.change, pause.change) == (Change::Halt(Some(Halt::Ended)), Change::Halt(Some(Halt::Paused)))
            && end.from < pause.from
            && run.settings_at(pause.from).halt == Some(Halt::Paused)
            && (added.contains(end) || added.contains(pause))
    };
    match halts.iter().any(|end| halts.iter().any(|pause| is_undone(end, pause))) {
        true => Err(Mistake::EndWouldBeUndone),
        false => Ok(()),
    }
}

fn has_cool_down(run: &Forecast, epoch: Epoch) -> bool {
    let mut begun = Amendment::in_order(&run.list, |at| run.list[at].from <= epoch).into_iter();
    begun.any(|at| matches!(run.list[at].change, Change::CoolDown { .. }))
}

/// Those of the pending amendments that are meant. Each begins `soon`, and no later than what it withdraws.
fn withdrawals(run: &Forecast, soon: Epoch, is_meant: impl Fn(Amendment) -> bool) -> Vec<Amendment> {
    let meant = run.pending().filter(|&(_, it)| is_meant(it) && !matches!(it.change, Change::Version(_)));
    meant.map(|(at, it)| Amendment { from: soon.min(it.from), change: Change::Withdraw(at) }).collect()
}

/// To name the old value for an amendment's epoch takes that back. Gives the withdrawals, in place of those of the `named`.
fn take_back(run: &Forecast, soon: Epoch, named: &mut Vec<Amendment>) -> Vec<Amendment> {
    let whole_curve: fn(Change, Change) -> bool = |one, other| one.is_of_curve() && other.is_of_curve();
    let mut added = Vec::new();
    for is_alike in [whole_curve, Change::is_like] {
        for Amendment { from, change } in named.clone() {
            let run = run.with(&added);
            let withdrawn = withdrawals(&run, soon, |it| it.from == from && is_alike(it.change, change));
            let rest = Vec::from_iter(named.iter().copied().filter(|it| !is_alike(it.change, change)));
            let [meant, without] = [run.with(named), run.with(&withdrawn).with(&rest)].map(|it| it.settings_at(from));
            // An earlier halt is no reason to keep a resume, which would lift it.
            let is_resume = change == Change::Halt(None);
            // A command that is run twice must not take itself back.
            let is_other = |it: Amendment| it.from == from && is_alike(it.change, change) && !named.contains(&it);
            if run.pending().any(|(_, it)| is_other(it)) && !withdrawn.is_empty() && (is_resume || meant == without) {
                added.extend(withdrawn);
                *named = rest;
            }
        }
    }
    added
}

/// Checks that a change would do what it says to the settings `before` it, after so many `steps` of the schedule.
pub fn check_fit(change: Change, before: Settings, steps: u64) -> Result<(), Mistake> {
    let (schedule, rate) = (before.schedule, before.rate_after(steps));
    match (change, schedule.decay) {
        (Change::DecaySteps(_) | Change::FinalRate(_) | Change::StableSteps(1..), Decay::None) => {
            Err(Mistake::HalfADecay)
        }
        (Change::StableSteps(1..), Decay::Cosine { .. })
        | (Change::Shape(Shape::Cosine), Decay::AfterStable { stable_steps: 1.., .. }) => Err(Mistake::StableCosine),
        (Change::FinalRate(rate), _) if rate > schedule.peak_rate => Err(AmendmentError::Curve.into()),
        (Change::CoolDown { .. }, _) if rate == 0.0 => Err(Mistake::ScheduleIsOver),
        (Change::CoolDown { final_rate, .. }, _) if final_rate > rate => Err(AmendmentError::Curve.into()),
        _ => Ok(()),
    }
}

/// Checks that all that is pending fits as well `then` as it does `now`. What is new in it is for the epoch `from`.
fn check_schedules(then: &Forecast, now: &Forecast, from: Epoch) -> Result<(), Mistake> {
    let check = |run: &Forecast, epoch: Epoch| {
        let (mut settings, steps) = (run.settings_at(Epoch(epoch.0 - 1)), run.steps_before(epoch));
        for (_, Amendment { change, .. }) in run.pending().filter(|(_, it)| it.from == epoch) {
            check_fit(change, settings, steps)?;
            settings = settings.with(change, steps);
        }
        let is_whole = settings.schedule.decay.fall().is_none_or(|(_, steps, _)| steps != Shape::ENDLESS);
        is_whole.then_some(()).ok_or(Mistake::HalfADecay)
    };
    for (_, Amendment { from: epoch, .. }) in then.pending().filter(|(_, it)| it.change.is_of_curve()) {
        match check(then, epoch) {
            Err(mistake) if epoch == from => return Err(mistake),
            Err(mistake) if check(now, epoch).is_ok() => return Err(Mistake::Conflict(epoch, mistake.into())),
            _ => {}
        }
    }
    Ok(())
}
