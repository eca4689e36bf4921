//! Where an epoch's time goes, machine by machine: when they finish each step, what they do until then, and who is last.

mod busy;
mod steps;
#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, HashSet};
use std::fmt;

use busy::{Busy, Samples};
use steps::{Finish, Step};

use crate::record::{Entry, History, Line, Name, class_of};
use crate::report::{Phase, Phased, Spread, mean_s};

/// It prints as Markdown.
#[derive(Debug)]
pub struct TimeTable {
    epochs: usize,
    epoch_s: Spread,
    phases_s: BTreeMap<Phase, f64>,
    rows: Vec<Row>,
    /// Over whole epochs.
    classes: BTreeMap<String, (Busy, BTreeMap<Phase, f64>)>,
}

/// One step. Times are medians over the epochs, in seconds since the seal before.
#[derive(Debug)]
struct Row {
    step: Step,
    machines: f64,
    /// When half of them had finished, nine tenths, and all.
    finished_s: [f64; 3],
    /// From each machine's start on the step until it, or nine tenths, had finished.
    most: Busy,
    /// The same of the last tenth, to their own ends.
    last: Busy,
    /// How many of the last tenth each class had.
    last_classes: BTreeMap<String, usize>,
    /// How many of them had lately started, woken or been disturbed.
    last_troubled: usize,
}

impl TimeTable {
    /// `None` if fewer than two epochs closed.
    pub fn of(lines: &[Line]) -> Option<Self> {
        let history = History::of(lines);
        let epochs = Phased::all(lines, &history);
        let (samples, finishes) = (Samples::of(lines), steps::finishes(lines, &epochs));
        let troubled = troubled(lines, &epochs);
        let mut classes: BTreeMap<String, (Busy, BTreeMap<Phase, f64>)> = BTreeMap::new();
        for peer in samples.peers() {
            let (busy, waits_s) = classes.entry(class_of(peer).into()).or_default();
            for epoch in &epochs {
                for (phase, from_s, until_s) in epoch.spans_s() {
                    let part = samples.between(peer, epoch.began_at_s + from_s, epoch.began_at_s + until_s);
                    *waits_s.entry(phase).or_default() += part.waiting_s;
                    *busy += part;
                }
            }
        }
        let row = |(step, by_epoch)| Row::of(step, by_epoch, &epochs, &samples, &troubled);
        (!epochs.is_empty()).then(|| Self {
            epochs: epochs.len(),
            epoch_s: epochs.iter().map(Phased::length_s).collect(),
            phases_s: mean_s(&epochs),
            rows: finishes.into_iter().map(row).collect(),
            classes,
        })
    }
}

/// The peers, with each epoch's place, that started, woke or were disturbed in it or in the one before.
fn troubled<'a>(lines: &'a [Line], epochs: &[Phased]) -> HashSet<(&'a Name, usize)> {
    let troubles = lines.iter().filter(|line| {
        let is_trouble = matches!(line.entry, Entry::Online | Entry::Disturbed { .. } | Entry::Healed { .. });
        is_trouble && line.t > 0.0
    });
    let with_places = |line: &'a Line| {
        let next = epochs.partition_point(|epoch| epoch.began_at_s <= line.t);
        line.peer.iter().flat_map(move |peer| [(peer, next.saturating_sub(1)), (peer, next)])
    };
    troubles.flat_map(with_places).collect()
}

impl Row {
    fn of(
        step: Step,
        by_epoch: BTreeMap<usize, Vec<Finish>>,
        epochs: &[Phased],
        samples: &Samples,
        troubled: &HashSet<(&Name, usize)>,
    ) -> Self {
        let (mut most, mut last, mut last_classes, mut last_troubled) =
            (Busy::default(), Busy::default(), BTreeMap::new(), 0);
        let mut figures = Vec::new();
        for (place, mut finishes) in by_epoch {
            finishes.sort_by(|a, b| a.at_s.total_cmp(&b.at_s));
            let rank = |percent: usize| (finishes.len() * percent).div_ceil(100) - 1;
            let [half_s, most_s, all_s] = [50, 90, 100].map(|percent| finishes[rank(percent)].at_s);
            for finish in &finishes {
                most += samples.between(finish.peer, finish.from_s, finish.at_s.min(most_s));
            }
            // Of fewer than ten, the last one.
            for finish in &finishes[(rank(90) + 1).min(rank(100))..] {
                last += samples.between(finish.peer, finish.from_s, finish.at_s);
                *last_classes.entry(class_of(finish.peer).into()).or_default() += 1;
                last_troubled += usize::from(troubled.contains(&(finish.peer, place)));
            }
            let zero_s = epochs[place].began_at_s;
            figures.push([half_s - zero_s, most_s - zero_s, all_s - zero_s, finishes.len() as f64]);
        }
        let median = |column: usize| figures.iter().map(|row| row[column]).collect::<Spread>().p50;
        Self { step, machines: median(3), finished_s: [0, 1, 2].map(median), most, last, last_classes, last_troubled }
    }

    /// The two classes that had most of the last tenth, and the share that was troubled.
    fn who_was_last(&self) -> String {
        let percent = |count: usize| 100 * count / self.last_classes.values().sum::<usize>();
        let mut classes = Vec::from_iter(&self.last_classes);
        classes.sort_by_key(|(_, count)| std::cmp::Reverse(**count));
        let named = classes.iter().take(2).map(|(class, count)| format!("{class} {}%", percent(**count)));
        format!("{}; new or disturbed {}%", Vec::from_iter(named).join(", "), percent(self.last_troubled))
    }
}

impl fmt::Display for TimeTable {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (Self { epochs, epoch_s, .. }, phases) = (self, Vec::from_iter(self.phases_s.keys()));
        let means = Vec::from_iter(self.phases_s.iter().map(|(phase, s)| format!("{} {s:.1}", phase.name())));
        writeln!(f, "{epochs} epochs: median {:.1} s, longest {:.1} s.", epoch_s.p50, epoch_s.max)?;
        writeln!(f, "The mean epoch's phases: {} s.\n", means.join(", "))?;
        writeln!(f, "| seconds after the last seal | machines | half | 90% | last | the last tenth |")?;
        writeln!(f, "| --- | --- | --- | --- | --- | --- |")?;
        for row @ Row { step, machines, finished_s: [half, most, all], .. } in &self.rows {
            writeln!(f, "| {step} | {machines} | {half:.1} | {most:.1} | {all:.1} | {} |", row.who_was_last())?;
        }
        if self.classes.is_empty() {
            return Ok(());
        }
        let rule = |columns: usize| "| --- ".repeat(columns) + "|";
        let columns = Busy::COLUMNS.join(" | ");
        writeln!(f, "\n| % of the time, up to the 90% (and of the last tenth) | {columns} |")?;
        writeln!(f, "{}", rule(1 + Busy::COLUMNS.len()))?;
        for Row { step, most, last, .. } in &self.rows {
            let cells = most.percents().into_iter().zip(last.percents()).map(|(a, b)| format!("{a:.0} ({b:.0})"));
            writeln!(f, "| {step} | {} |", Vec::from_iter(cells).join(" | "))?;
        }
        let waits = Vec::from_iter(phases.iter().map(|phase| format!("of it in {}", phase.name())));
        writeln!(f, "\n| % of whole epochs | {columns} | {} |", waits.join(" | "))?;
        writeln!(f, "{}", rule(1 + Busy::COLUMNS.len() + phases.len()))?;
        for (class, (busy, waits_s)) in &self.classes {
            let waits = phases.iter().map(|phase| busy.percent(waits_s.get(phase).copied().unwrap_or(0.0)));
            let cells = busy.percents().into_iter().chain(waits).map(|percent| format!("{percent:.0}"));
            writeln!(f, "| {class} | {} |", Vec::from_iter(cells).join(" | "))?;
        }
        Ok(())
    }
}
