//! Settings and amendments in words, for `amend`, `sign` and `audit`.

use swarmstep_protocol::{Amendment, Amendments, Change, Charter, Footing, Halt, Onset, Seal, Settings};
use swarmstep_tensor::{Codec, Decay};

use super::changes::{closed_before, settings_at};

/// A setting's name and its value.
fn describe(change: Change) -> (&'static str, String) {
    match change {
        Change::PeakRate(rate) => ("lr", (rate as f32).to_string()),
        Change::Curve { warmup_steps, decay } => ("schedule", curve(warmup_steps, decay)),
        Change::Target(target) => ("target_samples", target.0.to_string()),
        Change::Codec(codec) => ("codec", codec.to_string()),
        Change::ClipNorm(norm) => ("clip_norm", norm.map_or("none".into(), |norm| norm.to_string())),
        Change::CheckpointEvery(epochs) => ("checkpoint_every", epochs.to_string()),
        Change::Halt(None) => ("the run", "going on".into()),
        Change::Halt(Some(Halt::Paused)) => ("the run", "paused".into()),
        Change::Halt(Some(Halt::Ended)) => ("the run", "ended".into()),
        Change::Halt(Some(Halt::Closed)) => ("the run", "closed".into()),
        Change::Version(0) => ("protocol version", "any".into()),
        Change::Version(version) => ("protocol version", format!("{version} or later")),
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
    let named = values.filter(|value| !matches!(value, Change::Halt(_))).map(describe);
    named.map(|(name, value)| format!("{name:<16}  {value}")).collect()
}

/// An amendment, with where it came into force if it has.
pub fn entry((amendment, onset): (Amendment, Option<Onset>)) -> String {
    let (name, value) = describe(amendment.change);
    match onset {
        // It came late, or a rollback has undone the epoch at which it began.
        Some(onset) if onset.epoch > amendment.from.next() => {
            format!("since epoch {}, {name} is {value} (signed for epoch {})", onset.epoch, amendment.from)
        }
        Some(onset) => format!("since epoch {}, {name} is {value}", onset.epoch),
        None => format!("from epoch {}, {name} will be {value}", amendment.from),
    }
}

/// Each value before and after, for somebody who has nothing else to go by.
pub fn difference(charter: &Charter, earlier: &Amendments, added: &[Amendment]) -> String {
    let line = |amendment: &Amendment| {
        let (name, after) = describe(amendment.change);
        let mut before = settings_at(charter, earlier.list(), amendment.from).values().into_iter().map(describe);
        let (_, before) = before.find(|(other, _)| *other == name).expect("each change is of a setting");
        format!("\n  from epoch {}, {name}: {before} -> {after}", amendment.from)
    };
    format!("An amendment of {:?}:{}", charter.name, String::from_iter(added.iter().map(line)))
}

/// What they will do that their values do not show.
pub fn consequences(charter: &Charter, footing: &Footing, added: &[Amendment]) -> Vec<String> {
    let Some(&Amendment { from, .. }) = added.first() else { return Vec::new() };
    let (before, closed) = (settings_at(charter, footing.amendments.list(), from), closed_before(footing, from));
    let after = added.iter().map(|amendment| amendment.change).fold(before, Settings::with);
    let (steps, mut lines) = (closed.saturating_add(charter.model.steps_before().schedule), Vec::new());
    if before.schedule != after.schedule {
        let [old, new] = [before, after].map(|it| it.schedule.rate(steps.saturating_add(1)) as f32);
        lines.push(format!("The rate of epoch {from} will be {new}, where it would have been {old}."));
        lines.extend(after.schedule.last_step().map(|last| match last.saturating_sub(steps) {
            0 => "THE RUN ENDS THERE, since that schedule is over by then.".into(),
            left => format!("The run ends after {left} more steps, when the rate is 0."),
        }));
    }
    if matches!(before.codec, Codec::Fitted { .. }) != matches!(after.codec, Codec::Fitted { .. }) {
        lines.push(
            "Muon's lookahead stays as it was chosen for the first codec, so the run may learn more slowly.".into(),
        );
    }
    if after.halt == Some(Halt::Closed) {
        lines.push(
            "EVERY PEER WILL LEAVE. Export the last checkpoint first: afterwards it is only on their disks.".into(),
        );
    }
    lines
}
