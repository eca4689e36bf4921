//! Standard error, written by a thread of its own. So a peer goes on even if nobody reads what it says.

use std::io::{self, Write};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::mpsc::{self, Sender, SyncSender};
use std::sync::{Arc, LazyLock, Mutex, PoisonError};
use std::time::Duration;
use std::{process, thread};

use indicatif::MultiProgress;

/// A write that takes longer than this is not being read: the pipe is full, or the terminal is paused.
pub(crate) const PATIENCE: Duration = Duration::from_secs(2);
/// So many writes wait for a reader. Later ones are dropped.
const MAX_WAITING: usize = 1024;

/// There is one standard error, however many peers a process runs.
pub(crate) static SCREEN: LazyLock<MultiProgress> = LazyLock::new(MultiProgress::new);
/// Each bar on the [`SCREEN`] keeps a clone.
pub(crate) static BARS: LazyLock<Arc<()>> = LazyLock::new(Arc::default);
/// Whether a write has outlasted its [`PATIENCE`], and none has ended since.
static IS_STUCK: AtomicBool = AtomicBool::new(false);

/// Some lines, and whom to tell when they are out.
type Job = (Vec<u8>, Sender<()>);

/// The way to this process's writer. A forked child does not have its parent's thread, and starts its own.
fn writer() -> SyncSender<Job> {
    static WRITER: Mutex<Option<(u32, SyncSender<Job>)>> = Mutex::new(None);
    let mut writer = WRITER.lock().unwrap_or_else(PoisonError::into_inner);
    std::mem::forget(writer.take_if(|(owner, _)| *owner != process::id()));
    writer.get_or_insert_with(|| (process::id(), start_writer())).1.clone()
}

fn start_writer() -> SyncSender<Job> {
    let (sender, jobs) = mpsc::sync_channel::<Job>(MAX_WAITING);
    let write = move || {
        for (lines, done) in jobs {
            // Not `SCREEN.suspend`, which panics if the terminal closes while it writes.
            // With no bar below it, `println` would pad the line to the terminal's width, and not end it.
            let _ = match SCREEN.is_hidden() || Arc::strong_count(&BARS) == 1 {
                true => io::stderr().write_all(&lines),
                false => SCREEN.println(String::from_utf8_lossy(&lines).trim_end_matches('\n')),
            };
            IS_STUCK.store(false, Relaxed);
            let _ = done.send(());
        }
    };
    // Without a thread nothing is said.
    let _ = thread::Builder::new().name("stderr".into()).spawn(write);
    sender
}

/// Standard error, for whole lines that must not tear a bar. It waits for them to be written only while somebody reads.
pub struct AboveBar;

impl Write for AboveBar {
    fn write(&mut self, lines: &[u8]) -> io::Result<usize> {
        let (done, is_done) = mpsc::channel();
        if writer().try_send((lines.into(), done)).is_ok()
            && !IS_STUCK.load(Relaxed)
            && is_done.recv_timeout(PATIENCE).is_err()
        {
            IS_STUCK.store(true, Relaxed);
        }
        Ok(lines.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}
