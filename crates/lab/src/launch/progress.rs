//! Shows a run as it goes: a line for each epoch and each event and, on a terminal, a status line beneath them.

use std::collections::HashMap;
use std::io::{self, IsTerminal, Write};
use std::time::Duration;

use crate::record::{Entry, Exit, Line, Name};

/// Without a terminal, the status is printed after this long with nothing else to say.
const SILENCE_MAX: Duration = Duration::from_secs(10);
const NAMES_SHOWN: usize = 3;
const CLEAR_LINE: &str = "\r\x1b[2K";

pub(super) struct Progress {
    is_terminal: bool,
    duration_s: f64,
    first_close: Option<Duration>,
    now: Duration,
    printed_at: Duration,
    /// The online peers, each with its epoch once it has one.
    online: HashMap<Name, Option<u64>>,
    newest_loss_epoch: Option<u64>,
    newest_saved_epoch: u64,
    /// What the lab has just done, and to whom. Shown together, so that 200 victims make one line.
    deeds: Vec<(String, Vec<Name>)>,
}

impl Progress {
    pub(super) fn new(duration_s: f64) -> Self {
        Self {
            is_terminal: io::stdout().is_terminal(),
            duration_s,
            first_close: None,
            now: Duration::ZERO,
            printed_at: Duration::ZERO,
            online: HashMap::new(),
            newest_loss_epoch: None,
            newest_saved_epoch: 0,
            deeds: Vec::new(),
        }
    }

    pub(super) fn first_close(&mut self, at: Option<Duration>) {
        self.first_close = at;
    }

    pub(super) fn observe(&mut self, now: Duration, line: &Line) {
        self.now = now;
        let Some(peer) = &line.peer else { return };
        match line.entry {
            Entry::Online => {
                self.online.insert(peer.clone(), None);
                self.deed(peer, "online".into());
            }
            Entry::Offline { how } => {
                self.online.remove(peer);
                self.deed(peer, exit_word(how).into());
            }
            Entry::Cut { .. } => self.deed(peer, "cut off".into()),
            Entry::Healed { .. } => self.deed(peer, "healed".into()),
            Entry::Disturbed { deed, on, .. } => self.deed(peer, format!("{deed}{}", if on { "" } else { " ends" })),
            Entry::Applied { epoch, .. } | Entry::CaughtUp { epoch, .. } => {
                self.online.entry(peer.clone()).and_modify(|own| *own = Some(epoch));
            }
            Entry::Loss { epoch, value } if Some(epoch) > self.newest_loss_epoch => {
                self.newest_loss_epoch = Some(epoch);
                self.say(&format!("epoch {epoch:<4} loss {value:.4}   {} online", self.online.len()));
            }
            Entry::Saved { epoch, ref holders, .. } if epoch > self.newest_saved_epoch => {
                self.newest_saved_epoch = epoch;
                self.say(&format!("  saved epoch {epoch} on {} peers", holders.len()));
            }
            _ => {}
        }
    }

    /// To be called about once a second.
    pub(super) fn tick(&mut self, now: Duration) {
        self.now = now;
        if self.is_terminal {
            print(&format!("{CLEAR_LINE}{} {}", self.time(), self.status()));
        } else if now > self.printed_at + SILENCE_MAX {
            self.say(&self.status());
        }
    }

    /// Shows the deeds that have been gathered.
    pub(super) fn flush(&mut self) {
        for (deed, peers) in std::mem::take(&mut self.deeds) {
            let who = if peers.len() > NAMES_SHOWN { format!("{} peers", peers.len()) } else { peers.join(", ") };
            self.say(&format!("  {deed}: {who}"));
        }
    }

    pub(super) fn say(&mut self, text: &str) {
        self.printed_at = self.now;
        self.clear();
        print(&format!("{} {text}\n", self.time()));
    }

    /// Takes away the status line.
    pub(super) fn clear(&self) {
        if self.is_terminal {
            print(CLEAR_LINE);
        }
    }

    fn deed(&mut self, peer: &Name, deed: String) {
        match self.deeds.iter_mut().find(|(known, _)| *known == deed) {
            Some((_, peers)) => peers.push(peer.clone()),
            None => self.deeds.push((deed, vec![peer.clone()])),
        }
    }

    fn time(&self) -> String {
        format!("{:6.1} s ", self.now.as_secs_f64())
    }

    fn status(&self) -> String {
        let Some(first_close) = self.first_close else {
            return format!("{} online, waiting for the first epoch", self.online.len());
        };
        let newest = self.online.values().flatten().max().copied().unwrap_or(0);
        let in_sync = self.online.values().flatten().filter(|epoch| **epoch + 1 >= newest).count();
        let left_s = (self.duration_s - self.now.saturating_sub(first_close).as_secs_f64()).max(0.0);
        format!("{in_sync} of {} online are within one of epoch {newest}; {left_s:.0} s to go", self.online.len())
    }
}

fn exit_word(how: Exit) -> &'static str {
    match how {
        Exit::Quit => "told to quit",
        Exit::Kill => "killed",
        Exit::Reboot => "killed by a reboot",
        Exit::Wipe => "killed and wiped",
        Exit::Empty => "killed and given an empty folder",
        Exit::Corrupt => "killed and corrupted",
        Exit::Tear => "killed in mid-write",
        Exit::Restore => "killed and given an old disk",
        Exit::Sleep => "asleep",
        Exit::PowerCut => "cut off from power",
        Exit::Lost => "lost",
        Exit::Crash => "CRASHED",
        Exit::End => "stopped",
    }
}

/// A reader that has gone away, as `head` does, is no reason to stop the run.
pub(super) fn print(text: &str) {
    let mut output = io::stdout().lock();
    let _ = output.write_all(text.as_bytes()).and_then(|()| output.flush());
}
