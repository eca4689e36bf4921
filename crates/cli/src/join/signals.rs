//! The signals that ask a peer to leave.

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use signal_hook::consts::{SIGINT, SIGTERM};
use signal_hook::flag;

/// Whether the user wants the peer to leave.
#[derive(Default)]
pub struct Interrupted(Option<Arc<AtomicBool>>);

impl Interrupted {
    /// Until this is first called, the signals end the process.
    pub fn catch(&mut self) -> io::Result<()> {
        self.0 = Some(self.0.take().map_or_else(catch, Ok)?);
        Ok(())
    }

    pub fn is_raised(&self) -> bool {
        self.0.as_ref().is_some_and(|flag| flag.load(Relaxed))
    }
}

/// The flag is raised by Ctrl-C, by a service manager's request, or when the terminal closes.
///
/// A second Ctrl-C or request ends the process at once. A hang-up never does, and does not count as the first: a
/// closing terminal sends several, and systemd sends one beside its SIGTERM.
fn catch() -> io::Result<Arc<AtomicBool>> {
    let (should_leave, was_asked) = (Arc::<AtomicBool>::default(), Arc::<AtomicBool>::default());
    for signal in [SIGINT, SIGTERM] {
        flag::register_conditional_default(signal, was_asked.clone())?;
        flag::register(signal, was_asked.clone())?;
        flag::register(signal, should_leave.clone())?;
    }
    #[cfg(unix)]
    if !ignores_hangups() {
        flag::register(libc::SIGHUP, should_leave.clone())?;
    }
    Ok(should_leave)
}

/// Whether the process was started to outlive its terminal, as by `nohup`.
#[cfg(unix)]
#[allow(unsafe_code, reason = "reading a signal's disposition has no safe wrapper")]
fn ignores_hangups() -> bool {
    // SAFETY: all zeros are a valid `sigaction`, and with no new action the call only writes to it.
    unsafe {
        let mut current: libc::sigaction = std::mem::zeroed();
        libc::sigaction(libc::SIGHUP, std::ptr::null(), &raw mut current) == 0 && current.sa_sigaction == libc::SIG_IGN
    }
}
