//! When to repeat a report: on every heartbeat, and soon after it changes.
//!
//! Reports say how things are and not what has happened, so a lost one is made good by the next.

use std::time::Duration;

use super::context::Context;
use crate::types::time::{Time, ms};

/// When one report was last sent, and its gist.
pub(crate) struct ReportTimer<T> {
    sent: Option<(Time, T)>,
}

impl<T> Default for ReportTimer<T> {
    fn default() -> Self {
        Self { sent: None }
    }
}

impl<T: PartialEq> ReportTimer<T> {
    const GAP: Duration = ms(50);

    /// Whether to send now. `gist` is the part of the report whose change is news; `news` is any other reason.
    pub fn is_due(&mut self, cx: &mut Context, heartbeat: Duration, gist: T, news: bool) -> bool {
        if let Some((at, sent)) = &self.sent {
            let due = *at + if news || *sent != gist { Self::GAP } else { heartbeat };
            if cx.now < due {
                cx.wake_by(due);
                return false;
            }
        }
        self.sent = Some((cx.now, gist));
        true
    }
}
