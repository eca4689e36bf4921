//! The processor time of a simulated peer's network thread, on a machine that has only a share of a core for it.
//!
//! The thread gets one slice at a time, as from a scheduler. What arrives meanwhile waits in its sockets.

use std::time::Duration;

use swarmstep_protocol::{Action, Event};

const SLICE: Duration = Duration::from_millis(1);
/// A real peer's costs, from profiles of 300 on four cores (journal/overload.md).
pub const TICK: Duration = Duration::from_micros(40);
const MESSAGE: Duration = Duration::from_micros(25);
/// Half of one end's part in a handshake, after TCP's.
pub const FLIGHT: Duration = Duration::from_micros(300);
const BYTE_NS: u64 = 7;
/// A flood holds up a tick or a job's result for no more events than these.
const EVENTS_BEFORE_ALARM: u32 = 32;

pub struct Processor {
    /// From one slice to the next. `None` if nothing costs any time.
    period: Option<Duration>,
    /// The slice that was last used, or the first that is not used up, and how much of it is.
    slice_at: Duration,
    spent: Duration,
    /// Whether input may have come since the sockets were last empty.
    pub has_input: bool,
    events: u32,
}

impl Processor {
    pub fn new(now: Duration, core_share: Option<f64>) -> Self {
        let period = core_share.map(|share| SLICE.div_f64(share));
        Self { period, slice_at: now, spent: Duration::ZERO, has_input: false, events: 0 }
    }

    /// When the thread first runs, from `at` on.
    pub fn runs_from(&self, at: Duration) -> Duration {
        let Some(period) = self.period.filter(|_| at < Duration::MAX / 2) else { return at };
        let periods = at.saturating_sub(self.slice_at).as_nanos().div_ceil(period.as_nanos());
        self.slice_at + Duration::from_nanos((periods * period.as_nanos()) as u64)
    }

    /// Whether it reads its sockets now, given when its alarm rings.
    pub fn reads(&mut self, now: Duration, alarm_at: Duration) -> bool {
        let reads = self.runs_from(now) == now && (self.events < EVENTS_BEFORE_ALARM || alarm_at > now);
        self.has_input = !reads;
        reads
    }

    pub fn spend(&mut self, now: Duration, cost: Duration) {
        let Some(period) = self.period else { return };
        if self.slice_at < now {
            (self.slice_at, self.spent) = (now, Duration::ZERO);
        }
        (self.spent, self.events) = (self.spent + cost, self.events + 1);
        while self.spent >= SLICE {
            (self.slice_at, self.spent) = (self.slice_at + period, self.spent - SLICE);
        }
    }

    pub fn on_alarm(&mut self) {
        self.events = 0;
    }

    pub fn on_event(&mut self, now: Duration, event: &Event) {
        let chunk = if let Event::Received { payload, .. } = event { payload.as_ref() } else { None };
        self.spend(now, MESSAGE + Duration::from_nanos(chunk.map_or(0, |chunk| BYTE_NS * chunk.bytes())));
    }

    pub fn on_action(&mut self, now: Duration, action: &Action) {
        match action {
            Action::Send { payload, .. } => {
                let bytes = payload.as_ref().map_or(0, |chunk| chunk.bytes());
                self.spend(now, MESSAGE + Duration::from_nanos(BYTE_NS * bytes));
            }
            Action::Greet(_) | Action::Try(_) => self.spend(now, MESSAGE),
            _ => {}
        }
    }
}
