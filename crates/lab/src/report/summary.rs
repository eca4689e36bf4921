//! A report in a few lines, for people.

use std::collections::BTreeMap;
use std::fmt;

use super::healings::AFTER_S;
use super::{FormatUse, Load, Report, Trend};

const VIOLATIONS_SHOWN: usize = 5;

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.first_epoch_s {
            Some(first_epoch_s) => self.figures(f, first_epoch_s)?,
            None => writeln!(f, "No epoch closed: the lab gave up waiting for the first.")?,
        }
        if let Some(hosts) = &self.hosts {
            write!(f, "{hosts}")?;
        } else if self.machine.as_ref().is_some_and(|machine| machine.was_the_limit) {
            writeln!(f, "This machine, and not the emulated links, set the pace.")?;
        }
        self.attacks.iter().try_for_each(|attacks| write!(f, "{attacks}"))?;
        if !self.crashed.is_empty() {
            writeln!(f, "Crashed: {}", self.crashed.join(", "))?;
        }
        for missed in &self.events_missed {
            let (event, deed, at_s, reason) = (missed.event, missed.deed, missed.at_s, missed.reason);
            writeln!(f, "Missed: event {event} ({deed} at {at_s} s): {reason}")?;
        }
        for excused in &self.excuses {
            writeln!(f, "Excused: {excused}")?;
        }
        for violation in self.violations.iter().take(VIOLATIONS_SHOWN) {
            writeln!(f, "Broken: {violation}")?;
        }
        let verdict = match (self.is_as_expected(), self.known_issues().next()) {
            (false, _) => "FAILED".into(),
            (true, Some(issue)) => format!("Failed as expected, by known issue {issue}"),
            (true, None) => "Passed".into(),
        };
        write!(f, "{verdict}: {} violations, {} events missed.", self.violations.len(), self.events_missed.len())
    }
}

/// What became of some peers' uploads, and the formats that make up a twentieth or more of those that counted.
fn uploads(counted_share: Option<f64>, formats: &BTreeMap<String, FormatUse>) -> String {
    let Some(share) = counted_share else { return "nothing uploaded".into() };
    let all: f64 = formats.values().map(|it| it.contributions).sum();
    let mut common = Vec::from_iter(formats.iter().filter(|(_, it)| it.contributions >= all / 20.0));
    common.sort_by(|(_, a), (_, b)| b.contributions.total_cmp(&a.contributions));
    let mix = common.iter().map(|(name, it)| format!("; {:.0} x {name} of {:.0}", it.contributions, it.samples_each));
    format!("{:.0}% of uploads counted{}", 100.0 * share, String::from_iter(mix))
}

impl Report {
    fn worth_by_class(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (worth, samples) = (self.worth, self.effective_samples_per_epoch);
        let all = uploads(self.uploads_counted_share, &self.formats);
        writeln!(f, "Worth        {worth:.2} of all compute, {samples:.0} effective samples an epoch, {all}")?;
        for (name, class) in self.by_class.iter().filter(|_| self.by_class.len() > 1) {
            let own = uploads(class.uploads_counted_share, &class.formats);
            writeln!(f, "  {name:<10} {:.2} of its share, {own}", class.fair_share)?;
        }
        Ok(())
    }

    fn figures(&self, f: &mut fmt::Formatter<'_>, first_epoch_s: f64) -> fmt::Result {
        let Self { epochs, epochs_per_hour, compute_limit_per_hour, epoch_s, epochs_discarded, .. } = self;
        writeln!(
            f,
            "Epochs       {epochs}, or {epochs_per_hour:.1} an hour (compute allows {compute_limit_per_hour:.1})"
        )?;
        let percent_of = |limit| 100.0 * super::ratio(*epochs_per_hour, limit);
        let ceiling = self.link_ceiling_per_hour;
        let (of_compute, of_ceiling) = (percent_of(*compute_limit_per_hour), percent_of(ceiling));
        writeln!(
            f,
            "Reached      {of_compute:.0}% of that, and {of_ceiling:.0}% of the links' ceiling of {ceiling:.1}"
        )?;
        writeln!(
            f,
            "Epoch time   median {:.1} s, longest {:.1} s, first {first_epoch_s:.1} s",
            epoch_s.p50, epoch_s.max
        )?;
        if !self.phases_s.is_empty() {
            let phases: Vec<_> = self.phases_s.iter().map(|(phase, s)| format!("{} {s:.1}", phase.name())).collect();
            writeln!(f, "Mean epoch   {} s", phases.join(", "))?;
        }
        self.worth_by_class(f)?;
        if let Some(resets) = self.shard_resets {
            writeln!(f, "Resets       {resets} shards started from zero after the first epoch")?;
        }
        if *epochs_discarded > 0 {
            writeln!(f, "Discarded    {epochs_discarded} epochs, on abandoned branches")?;
        }
        write!(f, "In sync      {:.1}% of the time", 100.0 * self.in_sync_share)?;
        if self.catch_up_s.count > 0 {
            write!(f, "; catching up took {:.1} s, at most {:.1} s", self.catch_up_s.p50, self.catch_up_s.max)?;
        }
        writeln!(f, "\nSent         {:.2} gradients a peer and epoch", self.sent_per_payload)?;
        if let Some(Load { control_share, connections, .. }) = self.load {
            let (median, greatest) = (100.0 * control_share.p50, 100.0 * control_share.max);
            write!(f, "Control      {median:.2}% of the median peer's bytes, at most {greatest:.2}%")?;
            writeln!(f, "; {} connections, at most {}", connections.p50, connections.max)?;
        }
        if let [healing] = self.healings[..]
            && let Some(before) = healing.epochs_per_hour_before
        {
            let (after, most_mb) = (healing.epochs_per_hour_after, self.state_sent_mb.max);
            write!(
                f,
                "Healing      {before:.1} epochs an hour before the cut, {after:.1} in the {AFTER_S} s after it healed"
            )?;
            writeln!(f, "; a donor sent at most {most_mb:.0} MB")?;
        }
        if let Some(rss_mb) = self.peak_rss_mb {
            writeln!(f, "Memory       median {:.0} MB a peer, at most {:.0} MB", rss_mb.p50, rss_mb.max)?;
        }
        if let Some(footprint) = &self.footprint
            && footprint.stayers() > 0
        {
            writeln!(f, "Growth       of the {} peers that stayed, second quarter to last:", footprint.stayers())?;
            for (name, trend @ Trend { early, late, .. }) in footprint.trends() {
                write!(f, "  {name:<10} median {:.1} to {:.1}", early.p50, late.p50)?;
                write!(f, ", largest {:.1} to {:.1}", early.max, late.max)?;
                writeln!(f, "; the median change is {:+.1}%", trend.growth_percent())?;
            }
        }
        if let Some(loss) = self.loss {
            writeln!(f, "Loss         from {:.4} to {:.4}", loss.first, loss.last)?;
        }
        writeln!(f, "Checkpoints  {} saved", self.checkpoints_saved)
    }
}
