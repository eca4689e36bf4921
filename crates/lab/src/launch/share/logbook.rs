//! Writes a host's lines to its log as they come, and shows the user what matters of them.

use std::collections::HashMap;
use std::io;
use std::time::Duration;

use swarmstep_tensor::Model;

use super::holdings::Holdings;
use crate::folder::Folder;
use crate::hosts::Plan;
use crate::hosts::log::{Item, Writer};
use crate::launch::clock::Clock;
use crate::launch::disks;
use crate::launch::process::Crash;
use crate::launch::progress::Progress;
use crate::record::{Digest, Entry, Exit, Line, Name, Sealed};

pub(super) struct Logbook<'a> {
    pub clock: Clock,
    pub progress: Progress,
    pub crashes: usize,
    folder: &'a Folder,
    writer: Writer,
    /// Whether a line that the checker relies on has yet to be flushed. Each flush costs bytes, so others wait.
    is_urgent: bool,
    /// What the log says of each seal. Several peers may report it, and only one that differs is worth a second line.
    seals: HashMap<Digest, Sealed>,
    holdings: Holdings,
    newest_saved_epoch: u64,
}

impl<'a> Logbook<'a> {
    pub fn new(plan: &Plan, folder: &'a Folder, clock: Clock, writer: Writer, holdings: Holdings) -> Self {
        let mut progress = Progress::new(plan.terms.scenario.duration_s);
        progress.first_close(Some(Duration::from_secs(plan.terms.lead_s.into())));
        let seals = HashMap::new();
        Self { clock, progress, crashes: 0, folder, writer, is_urgent: false, seals, holdings, newest_saved_epoch: 0 }
    }

    /// Reads every checkpoint that a peer had called stored back from its disk, before any peer can repair it.
    pub fn verify_holdings(&mut self, model: &Model) -> io::Result<()> {
        for (holder, epoch, state) in self.holdings.copies().cloned().collect::<Vec<_>>() {
            let intact = disks::find_state(&self.folder.peer(&holder), model, state).is_some();
            self.write_now(&holder, Entry::Verified { epoch, state, intact })?;
            let verdict = if intact { "still has" } else { "has LOST" };
            self.progress.say(&format!("  {holder} {verdict} the checkpoint of epoch {epoch}"));
        }
        self.flush()
    }

    pub fn write_now(&mut self, peer: &Name, entry: Entry) -> io::Result<()> {
        self.write(Line { t: self.clock.now().as_secs_f64(), entry, peer: Some(peer.clone()) })
    }

    pub fn write(&mut self, mut line: Line) -> io::Result<()> {
        self.progress.observe(self.clock.now(), &line);
        self.holdings.follow(&line);
        match (&line.entry, &line.peer) {
            (Entry::Sealed(sealed), _) if self.seals.get(&sealed.seal) == Some(sealed) => return Ok(()),
            (Entry::Sealed(sealed), _) => _ = self.seals.insert(sealed.seal, Sealed::clone(sealed)),
            (Entry::Stored { epoch, .. }, Some(peer)) => {
                self.progress.say(&format!("  {peer} has stored the checkpoint of epoch {epoch}"));
            }
            _ => {}
        }
        use Entry::{Decider, Doing, Footprint, Grouped, Loss, Matched, Passed, Reached, Usage};
        self.is_urgent |= !matches!(
            line.entry,
            Decider { .. }
                | Doing { .. }
                | Footprint { .. }
                | Grouped { .. }
                | Loss { .. }
                | Matched { .. }
                | Passed { .. }
                | Reached { .. }
                | Usage(_)
        );
        line.t = coarse(line.t);
        self.writer.write(&Item::Line(line))
    }

    pub fn note(&mut self, item: &Item) -> io::Result<()> {
        self.is_urgent = true;
        self.writer.write(item)
    }

    pub fn crash(&mut self, name: &Name, crash: &Crash) -> io::Result<()> {
        self.crashes += 1;
        self.write_now(name, Entry::Offline { how: Exit::Crash })?;
        self.progress.flush();
        self.progress.say(&format!("  {name} {crash}; see {}", self.folder.log(name).display()));
        Ok(())
    }

    /// A seal has called this checkpoint saved. Says whether this host holds it, for whoever wants to pull its plug.
    pub fn hear_saved(&mut self, epoch: u64, state: Digest) {
        if epoch > self.newest_saved_epoch {
            self.newest_saved_epoch = epoch;
            let copies = self.holdings.copies().filter(|copy| (copy.1, copy.2) == (epoch, state));
            let holders: Vec<_> = copies.map(|(holder, ..)| holder.clone()).collect();
            let here = if holders.is_empty() { "elsewhere".into() } else { format!("here, by {}", holders.join(", ")) };
            self.progress.say(&format!("  the saved checkpoint of epoch {epoch} is held {here}"));
        }
    }

    pub fn flush(&mut self) -> io::Result<()> {
        self.progress.flush();
        if std::mem::take(&mut self.is_urgent) { self.writer.flush() } else { Ok(()) }
    }

    pub fn close(mut self) -> io::Result<()> {
        self.progress.flush();
        self.progress.clear();
        self.writer.finish()
    }
}

/// To a tenth of a millisecond: hosts' clocks are no better, and digits do not compress.
pub(super) fn coarse(t: f64) -> f64 {
    (t * 1e4).round() / 1e4
}
