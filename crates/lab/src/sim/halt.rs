//! What cuts a simulated run short.

use std::cell::{Cell, RefCell};
use std::fmt;
use std::panic::{self, AssertUnwindSafe};
use std::sync::Once;

use super::audit::Breach;
use crate::check::Promise;
use crate::record::Name;

/// The end of a run that could not go on.
#[derive(Clone, Debug, PartialEq)]
pub struct Halt {
    /// The peer that was running.
    pub peer: Name,
    /// When, in seconds since the launch, as a trace counts.
    pub at_s: f64,
    /// Why.
    pub cause: Cause,
}

/// Why a run could not go on.
#[derive(Clone, Debug, PartialEq, thiserror::Error)]
pub enum Cause {
    /// The audit found something.
    #[error(transparent)]
    Breach(#[from] Breach),
    /// With this message and place.
    #[error("{0}")]
    Panic(String),
    /// A real peer would burn a core.
    #[error("it spins: tick after tick leaves its wake_at in the past")]
    Spins,
    /// A real peer would have to be killed.
    #[error("it was asked to leave, and has not stopped")]
    Stays,
}

impl Cause {
    /// The promise that is broken, unless this is a mere crash.
    pub fn promise(&self) -> Option<Promise> {
        match self {
            Self::Breach(Breach::MisdescribedPile) => Some(Promise::EpochsAndTags),
            Self::Breach(Breach::Damaged(_)) => Some(Promise::CatchingUp),
            Self::Breach(Breach::BatchOutOfTurn | Breach::Unsendable) | Self::Panic(_) | Self::Spins | Self::Stays => {
                None
            }
            Self::Breach(_) => Some(Promise::SameAverage),
        }
    }
}

impl fmt::Display for Halt {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}, {:.4} s after the launch: {}", self.peer, self.at_s, self.cause)
    }
}

thread_local! {
    static QUIET: Cell<bool> = const { Cell::new(false) };
    static LAST_PANIC: RefCell<String> = const { RefCell::new(String::new()) };
}

/// Turns a panic into a [`Cause`]. Only a hook learns where it happened, so one is added for the whole process.
pub(super) fn catching_panics<T>(talks: bool, run: impl FnOnce() -> Result<T, Cause>) -> Result<T, Cause> {
    static HOOK: Once = Once::new();
    HOOK.call_once(|| {
        let earlier = panic::take_hook();
        panic::set_hook(Box::new(move |info| {
            LAST_PANIC.set(info.to_string().replace('\n', " "));
            if !QUIET.get() {
                earlier(info);
            }
        }));
    });
    let was_quiet = QUIET.replace(!talks);
    let result = panic::catch_unwind(AssertUnwindSafe(run));
    QUIET.set(was_quiet);
    result.unwrap_or_else(|_| Err(Cause::Panic(LAST_PANIC.take())))
}
