//! Shows a running peer on standard error: with a bar if that is a terminal, and in plain lines if not.

use std::io::{self, Write};
use std::sync::mpsc::{self, RecvTimeoutError};
use std::sync::{Arc, Mutex};
use std::thread;
use std::time::{Duration, Instant};

use indicatif::{ProgressBar, ProgressStyle};
use swarmstep_node::{Handle, Status};

use crate::narrator::{Narrator, headline};
use crate::stderr::{AboveBar, BARS, PATIENCE, SCREEN};

const REFRESH: Duration = Duration::from_millis(200);
const DOWNLOAD: &str = "{prefix:>18.bold} [{bar:20.cyan/blue}] {decimal_bytes} of {decimal_total_bytes}, {eta} left";
const EPOCH: &str = "{prefix:>18.bold} [{bar:20.green/blue}] {percent:>3}% of the next epoch\n{wide_msg}";
const UNFORECAST: &str = "{prefix:>18.bold} {spinner}\n{wide_msg}";
const EPOCH_STEPS: u64 = 1000;
/// Beside a training loop, a peer says where it stands soon after it starts, then ever less often, and as it leaves.
const FIRST_BRIEF_GAP: Duration = Duration::from_secs(5);
const BRIEF_GAP: Duration = Duration::from_secs(60);

/// How much of the screen the peer may take.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Style {
    /// The screen is the peer's, and it shows every epoch.
    Full,
    /// A training loop prints there too. The peer tells its news, and has a bar only while it catches up.
    Brief,
}

/// Shows a peer from a thread of its own, until this is dropped.
pub struct Terminal {
    stop: mpsc::Sender<()>,
    /// Hangs up when the thread ends.
    ended: Mutex<mpsc::Receiver<()>>,
}

impl Terminal {
    /// Starts showing `peer`.
    pub fn start(peer: Handle, style: Style) -> io::Result<Self> {
        let ((stop, stopped), (running, ended)) = (mpsc::channel(), mpsc::channel());
        let show = move || {
            let _running = running;
            let (began, plain) = (Instant::now(), SCREEN.is_hidden());
            let (mut narrator, mut bar) = (Narrator::new(plain, plain && style == Style::Full), None);
            let (mut summed_up_at, mut gap) = (began, FIRST_BRIEF_GAP);
            loop {
                let status = peer.status();
                for line in narrator.news(began.elapsed(), &status) {
                    // A peer goes on even if nobody reads what it says.
                    let _ = AboveBar.write_all(format!("{line}\n").as_bytes());
                }
                draw(&mut bar, &status, style);
                let stops = stopped.recv_timeout(REFRESH) != Err(RecvTimeoutError::Timeout);
                if style == Style::Brief && (stops || summed_up_at.elapsed() >= gap) {
                    (summed_up_at, gap) = (Instant::now(), BRIEF_GAP.min(2 * gap));
                    let _ = AboveBar.write_all(format!("swarmstep: {}\n", headline(&peer.status())).as_bytes());
                }
                if stops {
                    break;
                }
            }
        };
        thread::Builder::new().name("terminal".into()).spawn(show)?;
        Ok(Self { stop, ended: ended.into() })
    }
}

impl Drop for Terminal {
    fn drop(&mut self) {
        let _ = self.stop.send(());
        // Drawing a bar blocks while the terminal is paused.
        let _ = self.ended.get_mut().map(|ended| ended.recv_timeout(PATIENCE));
    }
}

/// Keeps `bar` as the status wants it. A bar that is dropped clears itself.
fn draw(bar: &mut Option<(&'static str, ProgressBar, Arc<()>)>, status: &Status, style: Style) {
    let (template, position, length) = match (status.catch_up, status.progress) {
        (Some(catch_up), _) => (DOWNLOAD, catch_up.done_bytes, catch_up.total_bytes),
        _ if style == Style::Brief => return *bar = None,
        (_, Some(progress)) => (EPOCH, (progress.fraction * EPOCH_STEPS as f64) as u64, EPOCH_STEPS),
        (_, None) => (UNFORECAST, 0, 0),
    };
    bar.take_if(|(drawn, ..)| *drawn != template);
    let (_, bar, _) = bar.get_or_insert_with(|| {
        let look = ProgressStyle::with_template(template).expect("the templates are sound").progress_chars("=> ");
        (template, SCREEN.add(ProgressBar::new(length).with_style(look).with_position(position)), Arc::clone(&BARS))
    });
    bar.set_prefix(status.phase.to_string());
    bar.set_message(headline(status));
    bar.set_length(length);
    bar.set_position(position);
    bar.tick();
}
