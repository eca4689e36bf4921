//! A status as `swarmstep status` prints it.

use std::fmt;

use swarmstep_node::Status;
use swarmstep_node::status::{DropReason, Progress, Traffic};

use crate::words::{bytes, count, harmless, hours_a_day, seconds};

const SHOWN_CONTRIBUTORS: usize = 5;

/// Prints a status in a dozen lines.
pub struct Summary<'a>(pub &'a Status);

impl fmt::Display for Summary<'_> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let status = self.0;
        let mut row = |label: &str, text: String| writeln!(f, "{label:<12}{text}");
        row("run", format!("{} ({:.8})", harmless(&status.run.name), status.run.id))?;
        row("this peer", format!("{:.8}, {}", status.peer, doing(status)))?;
        status.stopped_because.iter().try_for_each(|cause| row("it left as", harmless(cause)))?;
        status.waiting.iter().try_for_each(|wait| row("it is", harmless(wait)))?;
        row("epoch", epoch(status))?;
        row("saved", saved(status))?;
        row("swarm", swarm(status))?;
        if let Some(epochs) = status.epochs_left.filter(|&epochs| epochs > 0) {
            let time = status.time_left_s.map(|left_s| format!(", about {}", seconds(left_s))).unwrap_or_default();
            row("to go", count(epochs, "epoch") + &time)?;
        }
        for (name, last) in status.held_out.iter().filter_map(|(name, points)| Some((name, points.last()?))) {
            row("held out", format!("loss {:.4} at epoch {}, says {}", last.loss, last.epoch, harmless(name)))?;
        }
        if status.epochs_discarded > 0 {
            row("discarded", format!("{} since it started", count(status.epochs_discarded, "epoch")))?;
        }
        if status.phase.is_live() {
            row("online", count(status.peers_online.into(), "peer"))?;
            row("dialable", status.dialable_at.map_or("no".into(), |address| format!("at {address}")))?;
        }
        row("traffic", traffic(&status.traffic))?;
        row("seen", format!("{} of {}", status.epochs_seen, count(status.epochs_closed, "epoch")))?;
        row("counted", format!("{} of this peer's in those", count(status.samples_counted, "sample")))?;
        for (place, (&reason, &batches)) in status.drop_reasons.iter().enumerate() {
            let noun = if batches == 1 { "batch" } else { "batches" };
            let label = if place == 0 { "dropped" } else { "" };
            row(label, format!("{batches} {noun} since it started: {}", why_dropped(reason)))?;
        }
        for (place, contributor) in status.contributors.iter().take(SHOWN_CONTRIBUTORS).enumerate() {
            let name = contributor.name.as_deref().map_or_else(|| format!("peer {:.8}", contributor.peer), harmless);
            let label = if place == 0 { "most from" } else { "" };
            row(label, format!("{name}, {}", count(contributor.samples, "sample")))?;
        }
        status.warnings.iter().try_for_each(|warning| row("warning", warning.to_string()))?;
        status.away.iter().try_for_each(|names| row("away", harmless(names)))
    }
}

/// page.js has the same words.
fn why_dropped(reason: DropReason) -> &'static str {
    match reason {
        DropReason::NotFinite => "the gradient or the loss was NaN or infinite",
        DropReason::TooLarge => "the gradient was over the run's gradient_limit",
        DropReason::NoGradient => "there was no gradient",
        DropReason::Scaler => "the GradScaler overflowed, or may not have unscaled",
        DropReason::ParametersChanged => "the loop had changed the parameters",
        DropReason::RowsUnknown => "the sampler could not tell the rows",
        DropReason::MixedLosses => "the loop began or ceased to accumulate batches",
        DropReason::Interrupted => "an error or an interrupt cut a step short",
        DropReason::Repeated => "the rows or the gradient were repeated",
        DropReason::NotDealt => "they were larger than a stranger's share of an epoch, or had other rows than its own",
        DropReason::MissedEpoch => "the epoch closed first, or left the contribution out",
    }
}

fn doing(status: &Status) -> String {
    match status.catch_up {
        Some(catch_up) => {
            format!("{}: {} of {}", status.phase, bytes(catch_up.done_bytes), bytes(catch_up.total_bytes))
        }
        None => status.phase.to_string(),
    }
}

fn epoch(status: &Status) -> String {
    match status.epoch {
        None => "none is announced".into(),
        Some(epoch) if !status.phase.is_live() => epoch.to_string(),
        Some(epoch) if status.backed => format!("{epoch}, backed by a quorum"),
        Some(epoch) => match status.backed_epoch {
            Some(backed) => format!("{epoch}, and {backed} is backed by a quorum"),
            None => format!("{epoch}, not backed by a quorum"),
        },
    }
}

fn saved(status: &Status) -> String {
    status.checkpoints.last().map_or("no checkpoint yet, so every epoch can still be lost".into(), |saved| {
        format!("epoch {}, last seen on {}", saved.epoch, count(saved.holders.into(), "peer"))
    })
}

fn swarm(status: &Status) -> String {
    let last = status.history.last().filter(|record| record.epoch == status.swarm_epoch);
    let mut parts = vec![format!("last seen at epoch {}", status.swarm_epoch)];
    parts.extend(last.and_then(|record| record.loss).map(|loss| format!("loss {loss:.4}")));
    parts.extend(last.and_then(|record| record.duration_s).map(|took_s| format!("took {}", seconds(took_s))));
    parts.extend(status.progress.map(|Progress { fraction, due_in_s }| match due_in_s > 0.0 {
        true => format!("the next is about {:.0}% of the way to its target", 100.0 * fraction),
        false => "the next is closing".into(),
    }));
    parts.join(", ")
}

fn traffic(traffic: &Traffic) -> String {
    let cap = traffic.max_monthly_bytes.map(|cap| format!(" of {}", bytes(cap))).unwrap_or_default();
    let mut parts = vec![format!("{}{cap} this month", bytes(traffic.month_bytes))];
    parts.extend(traffic.expected_monthly_bytes.map(|expected| format!("{} a month at this pace", bytes(expected))));
    parts.extend(traffic.affordable_hours_a_day.map(|hours| format!("the cap affords {}", hours_a_day(hours))));
    parts.extend(traffic.max_upload_bytes_per_s.map(|cap| format!("upload capped at {}/s", bytes(cap))));
    parts.join(", ")
}
