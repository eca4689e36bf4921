//! Settings and amendments in words, for `amend`, `sign` and `audit`.

use swarmstep_protocol::{Amendment, Amendments, Change, Charter, Course, Halt, Mixture, Seal, Settings};
use swarmstep_tensor::{Codec, Decay, Feedback, Stage};

use super::forecast::Forecast;

/// A setting's name and its value.
fn describe(change: Change) -> (&'static str, String) {
    match change {
        Change::PeakRate(rate) => ("lr", (rate as f32).to_string()),
        Change::Curve { warmup_steps, decay } => ("schedule", curve(warmup_steps, decay)),
        Change::Target(target) => ("target_samples", target.0.to_string()),
        Change::Codec(codec) => ("codec", codec.to_string()),
        Change::ClipNorm(norm) => ("clip_norm", norm.map_or("none".into(), |norm| norm.to_string())),
        Change::CheckpointEvery(epochs) => ("checkpoint_every", epochs.to_string()),
        Change::BatchSize(rows) => ("batch_size", rows.map_or("any".into(), |rows| rows.to_string())),
        Change::LossTolerance(share) => ("loss_tolerance", share.map_or("usual".into(), |share| share.to_string())),
        Change::Job(None) => ("job", "as first signed".into()),
        Change::Job(Some(digest)) => ("job", format!("the text with the SHA-256 {digest}")),
        Change::Data(it) => (
            "added data",
            format!("data set {} of {} rows, index {:.8}, sources {:.8}", it.set + 1, it.rows, it.index, it.sources),
        ),
        Change::Mix(weights) => {
            let sum: f64 = weights.into_iter().map(f64::from).sum();
            let share =
                |(set, weight): (u8, u16)| format!("{}% of data set {set}", (100.0 * f64::from(weight) / sum) as f32);
            ("mixture", Vec::from_iter((1..).zip(weights).filter(|&(_, it)| it > 0).map(share)).join(", "))
        }
        Change::Halt(None) => ("the run", "going on".into()),
        Change::Halt(Some(Halt::Paused)) => ("the run", "paused".into()),
        Change::Halt(Some(Halt::Ended)) => ("the run", "ended".into()),
        Change::Halt(Some(Halt::Closed)) => ("the run", "closed".into()),
        Change::Version(0) => ("protocol version", "any".into()),
        Change::Version(version) => ("protocol version", format!("{version} or later")),
        Change::WarmupSteps(steps) => ("warmup_epochs", steps.to_string()),
        Change::StableSteps(steps) => ("stable_epochs", steps.to_string()),
        Change::Shape(shape) => ("decay", shape.name().into()),
        Change::DecaySteps(steps) => ("decay_epochs", steps.to_string()),
        Change::FinalRate(rate) => ("final_lr", (rate as f32).to_string()),
        Change::CoolDown { steps, final_rate } => {
            ("schedule", format!("a cool-down to {} in {steps} epochs", final_rate as f32))
        }
        Change::Withdraw(_) => ("an amendment", "withdrawn".into()),
    }
}

fn curve(warmup_steps: u64, decay: Decay) -> String {
    let Some((stable_steps, steps, final_share)) = decay.fall() else {
        return format!("{warmup_steps} epochs of warm-up, and no decay");
    };
    let stable = if stable_steps > 0 { format!(" {stable_steps} stable,") } else { String::new() };
    let shape = if matches!(decay, Decay::Cosine { .. }) { "cosine" } else { "linear" };
    format!(
        "{warmup_steps} epochs of warm-up,{stable} and {steps} of {shape} decay to {}%",
        (100.0 * final_share) as f32
    )
}

/// What follows "The run is at epoch 7".
pub fn halt(halt: Option<Halt>) -> String {
    halt.map_or(String::new(), |_| format!(", and is {}", describe(Change::Halt(halt)).1))
}

/// The settings of the epoch after a seal, one to a line.
pub fn settings(charter: &Charter, seal: &Seal) -> Vec<String> {
    let values = seal.course().settings(charter, seal.closed + 1).values().into_iter();
    let named = values
        .filter(|value| !matches!(value, Change::Halt(_) | Change::Job(None) | Change::Mix(Mixture::FIRST_WEIGHTS)))
        .map(describe);
    named.map(|(name, value)| format!("{name:<16}  {value}")).collect()
}

/// The same for a change in this `list`. A withdrawal's name says what it withdraws.
fn describe_in(list: &[Amendment], change: Change) -> (String, String) {
    let (name, value) = describe(change);
    match change {
        Change::Withdraw(at) if at < list.len() => {
            let (other, set) = describe(list[at].change);
            (format!("the change for epoch {} ({other} {set})", list[at].from), value)
        }
        _ => (name.into(), value),
    }
}

/// An amendment of this `list` that has yet to begin.
pub fn pending(list: &[Amendment], amendment: Amendment) -> String {
    let (name, value) = describe_in(list, amendment.change);
    format!("from epoch {}, {name} will be {value}", amendment.from)
}

/// Each of a seal's amendments, with where it came into force if it has.
pub fn entries(charter: &Charter, course: &Course) -> Vec<String> {
    let (list, all) = (course.amendments().list(), Vec::from_iter(course.entries()));
    let line = |at: usize| {
        let ((amendment, onset), from) = (all[at], list[at].from);
        let (name, value) = describe_in(list, amendment.change);
        let is_withdrawn = all.iter().any(|(other, since)| {
            other.change == Change::Withdraw(at)
                && onset.is_none_or(|it| since.is_some_and(|since| since.epoch <= it.epoch))
        });
        match onset {
            _ if is_withdrawn => format!("withdrawn: {name} was to be {value} from epoch {from}"),
            None => pending(list, amendment),
            Some(_) if course.is_overtaken(charter, at) => {
                format!("overtaken by another change: {name} was to be {value} from epoch {from}")
            }
            // It came late, or a rollback has undone the epoch at which it began.
            Some(onset) if onset.epoch > from.next() => {
                format!("since epoch {}, {name} is {value} (signed for epoch {from})", onset.epoch)
            }
            Some(onset) => format!("since epoch {}, {name} is {value}", onset.epoch),
        }
    };
    (0..list.len()).map(line).collect()
}

/// Each value before and after, for somebody who has nothing else to go by.
pub fn difference(charter: &Charter, earlier: &Amendments, added: &[Amendment]) -> String {
    let earlier = earlier.list();
    let line = |&Amendment { from, change }: &Amendment| {
        let ((name, after), has_begun) = (describe_in(earlier, change), |at: usize| earlier[at].from <= from);
        // What a cool-down makes of the schedule depends on its step, which only a seal says.
        let is_cool_down = |at: usize| matches!(earlier[at].change, Change::CoolDown { .. });
        let is_unknown = (change.is_of_curve() || matches!(change, Change::PeakRate(_)))
            && Amendment::in_order(earlier, has_begun).into_iter().any(is_cool_down);
        let before = match Settings::under(charter, earlier, |at| has_begun(at).then_some(0)).value_of(change) {
            _ if is_unknown => "that of the cool-down".into(),
            Some(value) => describe(value).1,
            None if matches!(change, Change::Withdraw(_)) => "set".into(),
            None => "none".into(),
        };
        format!("\n  from epoch {from}, {name}: {before} -> {after}")
    };
    format!("An amendment of {:?}:{}", charter.name, String::from_iter(added.iter().map(line)))
}

/// What they will do that their values do not show.
pub fn consequences(run: &Forecast, added: &[Amendment]) -> Vec<String> {
    let Some(&Amendment { from, .. }) = added.last() else { return Vec::new() };
    let then = run.with(added);
    let (before, after, steps) = (run.settings_at(from), then.settings_at(from), run.steps_before(from));
    let is_alike = |one: Change, other: Change| one.is_like(other) || one.is_of_curve() && other.is_of_curve();
    let later =
        then.pending().filter(|(_, it)| it.from > from && added.iter().any(|new| is_alike(new.change, it.change)));
    let mut lines = Vec::from_iter(later.map(|(_, it)| format!("It is still set that {}.", pending(&then.list, it))));
    if run.halt().is_none()
        && from > run.run_epoch.next().next()
        && before.schedule.last_step().is_some_and(|last| last < steps)
    {
        lines.push("THE RUN ENDS BEFORE THAT EPOCH, when its schedule is over, so this may never begin.".into());
    }
    if before.schedule != after.schedule {
        let [old, new] = [before, after].map(|it| it.schedule.rate(steps.saturating_add(1)) as f32);
        lines.push(format!("The rate of epoch {from} will be {new}, where it would have been {old}."));
        lines.extend(after.schedule.last_step().map(|last| match last.saturating_sub(steps) {
            0 => "THE RUN ENDS THERE, since that schedule is over by then.".into(),
            left => format!("The run ends after {left} more steps, when the rate is 0."),
        }));
    }
    let lookahead = |codec: Codec| Feedback::suited_to(0, codec.format(Stage::Update)).lookahead;
    if lookahead(before.codec) != lookahead(after.codec) {
        lines.push(
            "Muon's lookahead stays as it was chosen for the first codec, so the run may learn more slowly.".into(),
        );
    }
    if after.halt >= Some(Halt::Ended) && added.iter().any(|it| it.change == Change::Halt(Some(Halt::Paused))) {
        lines.push("THE RUN ENDS BEFORE THAT EPOCH, so that pause holds only if you resume it.".into());
    }
    if let Some(rows) = after.batch_size.filter(|_| after.batch_size != before.batch_size) {
        lines.push(format!("A trainer whose loop asks for another batch size than {rows} stops there, and says why."));
    }
    if after.halt == Some(Halt::Closed) {
        lines.push(
            "EVERY PEER WILL LEAVE. Export the last checkpoint first: afterwards it is only on their disks.".into(),
        );
    }
    lines
}
