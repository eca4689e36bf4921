//! From the command's options to amendments.

use clap::{Args, ValueEnum};
use swarmstep_protocol::{
    Amendment, AmendmentError, Change, Charter, Epoch, Footing, Halt, Samples, Settings, VERSION,
};
use swarmstep_tensor::{Codec, Decay, Schedule};

#[derive(Args, Default)]
#[command(next_help_heading = "Changes (with none, it shows the settings and the amendments so far)")]
pub struct Changes {
    /// The first epoch that changes [default: the one after that under way; to pause, resume or end, at once]
    #[arg(long, value_name = "EPOCH")]
    from: Option<u64>,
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
    #[arg(long)]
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
    /// Clip each epoch's mean gradient to this norm
    #[arg(long, value_name = "NORM", allow_negative_numbers = true)]
    clip_norm: Option<f64>,
    /// Stop clipping
    #[arg(long, conflicts_with = "clip_norm")]
    no_clipping: bool,
    /// The epochs from one checkpoint to the next
    #[arg(long, value_name = "EPOCHS")]
    checkpoint_every: Option<u64>,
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

#[derive(Clone, Copy, PartialEq, ValueEnum)]
enum Shape {
    None,
    Linear,
    Cosine,
}

#[derive(Debug, PartialEq, thiserror::Error)]
pub enum Mistake {
    #[error(
        "the run is at epoch {0} already, and what is done stays as it is: name a later epoch, or leave out --from"
    )]
    Past(Epoch),
    #[error("--from needs something to change")]
    OnlyFrom,
    #[error("the run closes no epochs now, so it can only be resumed at once: leave out --from")]
    NeverReached,
    #[error("the run has those settings already, so nothing was signed")]
    NoChange,
    #[error("the schedule has decayed to 0, so the run would end again: give it a longer one too, or --decay none")]
    ScheduleIsOver,
    #[error("the run has not ended: give --end, and export it, before you close it")]
    NotEnded,
    #[error("a decay needs both --decay linear or cosine, and --decay-epochs")]
    HalfADecay,
    #[error("only a linear decay can follow stable epochs: give --decay linear, or --stable-epochs 0")]
    StableCosine,
    #[error(transparent)]
    Impossible(#[from] AmendmentError),
}

/// The settings that will be in force at an epoch, by these amendments.
pub fn settings_at(charter: &Charter, amendments: &[Amendment], epoch: Epoch) -> Settings {
    Settings::under(charter, amendments.iter().copied().filter(|amendment| amendment.from <= epoch))
}

/// How many updates there will be before an epoch, if no number is skipped.
pub fn closed_before(footing: &Footing, epoch: Epoch) -> u64 {
    let head = &footing.head;
    head.closed + if head.halt().is_some() { 0 } else { epoch.0.saturating_sub(head.epoch.0 + 1) }
}

impl Changes {
    /// What is to be signed. That is nothing if no change was asked for.
    pub fn amendments(&self, charter: &Charter, footing: &Footing) -> Result<Vec<Amendment>, Mistake> {
        let halts = [(self.pause, Some(Halt::Paused)), (self.resume, None), (self.end, Some(Halt::Ended))];
        let halt = halts.into_iter().chain([(self.close, Some(Halt::Closed))]).find_map(|(is, it)| is.then_some(it));
        let (next, halted) = (footing.run_epoch.next(), footing.head.halt());
        let from = match self.from.map(Epoch) {
            Some(from) if from < next => return Err(Mistake::Past(footing.run_epoch)),
            Some(from) if from > next && halted.is_some() && self.resume => return Err(Mistake::NeverReached),
            Some(from) => from,
            None if halt.is_some() || halted.is_some() => next,
            None => next.next(),
        };
        let (before, closed) = (settings_at(charter, footing.amendments.list(), from), closed_before(footing, from));
        let mut changes =
            self.schedule(before.schedule, closed.saturating_add(charter.model.steps_before().schedule))?;
        changes.extend(self.target_samples.map(|samples| Change::Target(Samples(samples))));
        changes.extend(self.codec.map(Change::Codec));
        changes.extend((self.clip_norm.is_some() || self.no_clipping).then_some(Change::ClipNorm(self.clip_norm)));
        changes.extend(self.checkpoint_every.map(Change::CheckpointEvery));
        changes.extend(halt.map(Change::Halt));
        changes.extend(self.upgrade.then_some(Change::Version(VERSION)));
        if changes.is_empty() {
            return if self.from.is_some() { Err(Mistake::OnlyFrom) } else { Ok(Vec::new()) };
        }
        changes.iter().try_for_each(|change| change.check(charter))?;
        if self.resume && changes.iter().copied().fold(before, Settings::with).halt_after(charter, closed).is_some() {
            return Err(Mistake::ScheduleIsOver);
        }
        if self.close && halted < Some(Halt::Ended) {
            return Err(Mistake::NotEnded);
        }
        // A value that is named for an epoch must hold there even if a later amendment changes it sooner.
        let is_unsigned =
            |change| self.from.is_some() && !footing.amendments.list().contains(&Amendment { from, change });
        changes.retain(|&change| before.with(change) != before || is_unsigned(change));
        let added = Vec::from_iter(changes.into_iter().map(|change| Amendment { from, change }));
        charter.admits(&[footing.amendments.list(), &added].concat())?;
        if added.is_empty() { Err(Mistake::NoChange) } else { Ok(added) }
    }

    /// The changes to a schedule of which so many `steps` will have been taken.
    fn schedule(&self, before: Schedule, steps: u64) -> Result<Vec<Change>, Mistake> {
        if let Some(epochs) = self.cool_down {
            let rate = before.rate(steps.max(1));
            let final_share = self.final_lr.unwrap_or(0.0) / rate;
            let warmup_steps = before.warmup_steps.min(steps);
            let decay = Decay::AfterStable { stable_steps: steps - warmup_steps, steps: epochs, final_share };
            // No rate was named. A fall from the peak begins wherever other amendments will have put that.
            let peak = (rate != before.peak_rate).then_some(Change::PeakRate(rate));
            let changes = peak.into_iter().chain([Change::Curve { warmup_steps, decay }]).collect();
            return if rate > 0.0 { Ok(changes) } else { Err(Mistake::ScheduleIsOver) };
        }
        let rate = self.lr.map(Change::PeakRate);
        let has_fall = self.stable_epochs.or(self.decay_epochs).is_some() || self.final_lr.is_some();
        if !has_fall && self.decay.is_none() && self.warmup_epochs.is_none() {
            return Ok(Vec::from_iter(rate));
        }
        let shape = self.decay.unwrap_or(match before.decay {
            Decay::None => Shape::None,
            Decay::Linear { .. } | Decay::AfterStable { .. } => Shape::Linear,
            Decay::Cosine { .. } => Shape::Cosine,
        });
        let fall = before.decay.fall();
        let stable_steps = self.stable_epochs.or(fall.map(|(stable_steps, ..)| stable_steps)).unwrap_or(0);
        let final_share = self.final_lr.map(|rate| rate / self.lr.unwrap_or(before.peak_rate));
        let final_share = final_share.or(fall.map(|(.., share)| share)).unwrap_or(0.0);
        let decay = match (shape, self.decay_epochs.or(fall.map(|(_, steps, _)| steps)), stable_steps) {
            (Shape::None, ..) if !has_fall => Decay::None,
            (Shape::None, ..) | (_, None, _) => return Err(Mistake::HalfADecay),
            (Shape::Cosine, Some(steps), 0) => Decay::Cosine { steps, final_share },
            (Shape::Cosine, ..) => return Err(Mistake::StableCosine),
            (Shape::Linear, Some(steps), _) => Decay::linear(stable_steps, steps, final_share),
        };
        let warmup_steps = self.warmup_epochs.unwrap_or(before.warmup_steps);
        Ok(rate.into_iter().chain([Change::Curve { warmup_steps, decay }]).collect())
    }
}
