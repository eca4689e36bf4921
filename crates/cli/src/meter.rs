//! What a visit to the swarm shows while it lasts.

use std::io::{self, IsTerminal};

use bytesize::ByteSize;
use indicatif::{ProgressBar, ProgressStyle};
use swarmstep_node::trust::Name;
use swarmstep_node::visit::Tidings;
use swarmstep_protocol::Epoch;

/// Shows a download: as a bar in a terminal, and elsewhere as a line for each tenth.
pub struct Meter {
    bar: ProgressBar,
    said: Option<(Epoch, u64)>,
}

impl Meter {
    pub fn new() -> Self {
        let style = ProgressStyle::with_template("{msg} {wide_bar} {decimal_bytes}/{decimal_total_bytes}, {eta} left");
        Self { bar: ProgressBar::no_length().with_style(style.expect("the template is sound")), said: None }
    }

    pub fn show(&mut self, tidings: Tidings) {
        match tidings {
            Tidings::Progress { epoch, bytes, total_bytes } if io::stderr().is_terminal() => {
                self.bar.set_length(total_bytes);
                self.bar.set_message(format!("Epoch {epoch}"));
                self.bar.set_position(bytes);
            }
            Tidings::Progress { epoch, bytes, total_bytes } => {
                let reached = (epoch, 10 * bytes / total_bytes);
                if self.said.replace(reached) != Some(reached) {
                    eprintln!("Epoch {epoch}: {}% of {}", 10 * reached.1, ByteSize(total_bytes).display().si());
                }
            }
            Tidings::Finished => self.bar.finish_and_clear(),
            Tidings::Otherwise(states) if states.0.is_empty() => {}
            Tidings::Otherwise(states) => self.bar.suspend(|| eprintln!("{states}")),
            Tidings::Conflict(name) => self.bar.suspend(|| {
                eprintln!(
                    "Warning: {} peer has anchors that conflict with those used here. Both are genuine, so the \
                     run has two histories: see \"Recover\" in docs/recovery.md.",
                    whose(name)
                );
            }),
            Tidings::Liar(name, reason) => {
                self.bar.suspend(|| eprintln!("Passing over {} peer: {reason}.", whose(name)))
            }
        }
    }
}

impl Drop for Meter {
    fn drop(&mut self) {
        self.bar.finish_and_clear();
    }
}

fn whose(name: Option<Name>) -> String {
    name.map_or("a".into(), |name| format!("{name}'s"))
}
