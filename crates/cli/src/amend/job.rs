//! Replacing a job's script or its sources, adding to its data, and saying when an upgrade calls for that.

use std::path::PathBuf;
use std::time::Duration;

use clap::Args;
use swarmstep_node::visit::Visit;
use swarmstep_organiser::{Job, ReplaceError};
use swarmstep_protocol::{AddedData, Amendment, Change, Charter, JobText, MAX_DATA_SETS, Seal, Settings, Weights};

use super::PATIENCE;
use super::changes::Mistake;
use crate::Failure;

/// Every peer should have the text, and one is enough.
const ASKING_PATIENCE: Duration = Duration::from_secs(10);

#[derive(Args, Default)]
pub struct NewJob {
    /// Replace the job's script by this file. Each volunteer must agree to it
    #[arg(long, value_name = "FILE")]
    script: Option<PathBuf>,
    /// Replace the URLs or folders from which volunteers fetch the job's shards, or with --add-data name those of these
    #[arg(long, value_name = "PLACE", num_args = 1.., conflicts_with = "script")]
    sources: Vec<String>,
    /// Add the shards in this folder to the job's data. For data that was added before, this replaces its sources
    #[arg(long, value_name = "DIR", conflicts_with = "script")]
    add_data: Option<PathBuf>,
    /// A weight for each data set, such as 70 30: the run's first, and then those that were added, in order
    #[arg(long, value_name = "WEIGHT", num_args = 1.., value_delimiter = ',', value_parser = weight, allow_negative_numbers = true)]
    mix: Vec<f64>,
    /// The numbers of the data sets that the weights are for.
    #[arg(skip)]
    sets: Vec<usize>,
    /// What they come to, once they have been read.
    #[arg(skip)]
    read: Option<(Change, JobText)>,
}

#[derive(Debug, thiserror::Error)]
#[error("THE VOLUNTEERS CANNOT TRAIN YET: no peer has stored the job's new text. Run the same command again")]
struct NotKept;

/// Weights are signed in so many parts of the whole.
const WEIGHT_PARTS: f64 = 10_000.0;

fn weight(text: &str) -> Result<f64, &'static str> {
    let number = text.trim_end_matches('%').parse().ok();
    number.filter(|it| (0.0..1e300).contains(it)).ok_or("give a number that is 0 or more")
}

impl NewJob {
    /// Reads and checks what the options name.
    pub fn read(&mut self, charter: &Charter) -> Result<(), ReplaceError> {
        let job = Job::of(charter);
        if let Some(folder) = &self.add_data {
            let (added, text) = job.added_data(folder, &self.sources)?;
            self.read = Some((Change::Data(added), text));
            return Ok(());
        }
        let text = match &self.script {
            Some(path) => job.text_for_script(path)?,
            None if !self.sources.is_empty() => job.text_for_sources(&self.sources)?,
            None => return Ok(()),
        };
        self.read = Some((Change::Job((job.text().as_ref() != Some(&text)).then(|| text.digest())), text));
        Ok(())
    }

    /// Numbers its data sets, to follow this `list`. Seals name rows by those numbers, so none goes to other data.
    /// The weights are for those that the run has where they are to begin, with the settings `all`.
    pub fn number(&mut self, list: &[Amendment], mut all: Settings) {
        if let Some((Change::Data(added), _)) = &mut self.read {
            let earlier =
                || list.iter().filter_map(|it| if let Change::Data(it) = it.change { Some(it) } else { None });
            let next = earlier().map(|it| it.set).max().unwrap_or(0) + 1;
            added.set = earlier().find(|it| it.index == added.index).map_or(next, |it| it.set);
            all = all.with(Change::Data(*added), 0);
        }
        self.sets = (0..MAX_DATA_SETS).filter(|&set| set == 0 || all.added[set].is_some()).collect();
    }

    /// Checks that the weights suit the data sets. `before` are the settings where they are to begin.
    pub fn check_mix(&self, before: &Settings) -> Result<(), Mistake> {
        let is_new = |AddedData { set, .. }| before.added[usize::from(set)].is_none();
        let is_needed = !self.mix.is_empty() || matches!(self.change(), Some(Change::Data(added)) if is_new(added));
        let fits = self.mix.len() == self.sets.len() && self.mix.iter().sum::<f64>() > 0.0;
        (fits || !is_needed).then_some(()).ok_or(Mistake::Weights(self.sets.len()))
    }

    pub fn mix(&self) -> Option<Change> {
        let (mut weights, sum) = (Weights::default(), self.mix.iter().sum::<f64>());
        for (&set, weight) in self.sets.iter().zip(&self.mix).filter(|(_, weight)| **weight > 0.0) {
            weights[set] = (weight / sum * WEIGHT_PARTS).round().max(1.0) as u16;
        }
        (!self.mix.is_empty()).then_some(Change::Mix(weights))
    }

    pub fn change(&self) -> Option<Change> {
        self.read.as_ref().map(|(change, _)| *change)
    }

    /// The text that the peers need. They have the charter's own.
    pub fn text(&self) -> Option<&JobText> {
        self.read.as_ref().filter(|(change, _)| *change != Change::Job(None)).map(|(_, text)| text)
    }

    /// Sees to it that peers have that text on their disks. They must have the amendment that names it.
    pub fn deliver(&self, visit: &mut Visit) -> Result<(), Failure> {
        let Some(text) = self.text() else { return Ok(()) };
        visit.bring_job_text(text.clone());
        match visit.keepers_of_job_text(PATIENCE)? {
            0 => return Err(NotKept.into()),
            keepers => println!("The new text is on the disks of {keepers} of the peers, who pass it on."),
        }
        Ok(())
    }

    /// What it will do that its digest does not show.
    pub fn consequences(&self, charter: &Charter) -> Vec<String> {
        let Some((_, text)) = &self.read else { return Vec::new() };
        let job = Job::of(charter).with(text);
        if job.has_sources() {
            return text.0.lines().map(|place| format!("Volunteers fetch those shards from {place}")).collect();
        }
        let consent = "Each volunteer's `swarmstep train` stops the old script there, and runs this one once they have agreed to \
            it. Without a terminal it exits, so tell them beforehand to give --allow-script with that hash.";
        let old_loop = "THIS SCRIPT SEEMS TO HAVE THE OLD LOOP, with step(), which this release refuses.";
        [(job.script().is_some(), consent), (job.has_old_loop(), old_loop)]
            .into_iter()
            .filter_map(|(is, line)| is.then_some(line))
            .map(String::from)
            .collect()
    }
}

/// What the job after a seal still needs, for trainers of this release.
pub fn needs(visit: &mut Visit, head: &Seal, is_upgrade: bool) -> Result<Vec<String>, Failure> {
    let (charter, mut lines) = (visit.charter().charter().clone(), Vec::new());
    let (settings, mut job) = (head.course().settings(&charter, head.closed + 1), Job::of(&charter));
    let mut is_known = settings.job.is_none();
    for digest in head.course().amendments().jobs_from(head.epoch.next()) {
        match visit.job_text(digest, ASKING_PATIENCE)? {
            Some(text) => {
                let places = Vec::from_iter(text.0.lines()).join(", ");
                lines.extend(job.has_sources().then(|| format!("the sources {digest:.8} are {places}")));
                (job, is_known) = (job.with(&text), true);
            }
            None => lines.push(format!(
                "NO PEER IN REACH HAS THE JOB'S TEXT {digest:.8}, which volunteers need: give that --script, --sources or --add-data again."
            )),
        }
    }
    if is_known && job.has_old_loop() {
        let first = if settings.version < 3003 && !is_upgrade { "`swarmstep amend --upgrade`, and then " } else { "" };
        lines.push(format!(
            "THE RUN NEEDS A NEW SCRIPT: its signed one seems to have the old loop, with step(), which this release refuses. \
             Change it to minimize(), as CHANGELOG.md shows. Then give {first}`swarmstep amend --script FILE`."
        ));
    }
    if is_upgrade && settings.version < 3003 && !job.has_sources() {
        lines.push(
            "Trainers now check their loss. If the rows of a batch affect each other in it, as with a contrastive loss or mixup, \
             they are refused until you give `swarmstep amend --batch-size ROWS`. A large router loss needs --loss-tolerance."
                .into(),
        );
    }
    Ok(lines)
}
