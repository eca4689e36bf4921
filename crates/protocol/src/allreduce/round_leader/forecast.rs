//! When the round leader expects the close, and how far ahead it has the groups look.

use std::time::Duration;

use crate::runtime::context::Context;
use crate::types::ids::Samples;
use crate::types::progress::{Curve, Dated, FIRST_HORIZON, Outlook};
use crate::types::time::{Time, ms};
use crate::types::timing::HEARTBEAT;
use crate::wire::message::GroupTally;

const MAX_HORIZON: Duration = ms(7 * 86_400_000);

pub(super) struct Forecast {
    pub outlook: Outlook,
    /// For the next epoch, while this one closes.
    pub next: Dated,
    next_made_at: Time,
    /// When the outlook was last anything but unknown.
    pub known_at: Time,
    pub horizon: Duration,
    horizon_set_at: Time,
}

impl Forecast {
    pub fn new(now: Time) -> Self {
        Self {
            outlook: Outlook::Unknown,
            next: Dated::default(),
            next_made_at: now,
            known_at: now,
            horizon: FIRST_HORIZON,
            horizon_set_at: now,
        }
    }

    pub fn set(&mut self, now: Time, outlook: Outlook) {
        self.outlook = outlook;
        if outlook != Outlook::Unknown {
            self.known_at = now;
        }
    }

    /// Forecasts when the next epoch can have so many samples, as often as its curves change.
    pub fn look_ahead<'a>(
        &mut self,
        cx: &Context,
        aim: Samples,
        overshoot: f64,
        curves: impl Iterator<Item = (Time, &'a Curve)>,
    ) {
        if cx.now - self.next_made_at >= HEARTBEAT / 4 {
            let arrivals = curves.flat_map(|(at, curve)| curve.centred(cx.now - at)).collect();
            self.next = Dated::new(cx.now, Outlook::forecast(aim, overshoot, arrivals, Vec::new()));
            self.next_made_at = cx.now;
        }
    }

    /// Adds up the groups' curves, to the `aim` if they reach it. If they do not reach the target,
    /// the groups are to look further ahead.
    pub fn update<'a>(
        &mut self,
        cx: &Context,
        aim: Samples,
        overshoot: f64,
        window: Option<(Time, Duration)>,
        groups: impl Iterator<Item = &'a GroupTally>,
    ) {
        let (mut first, mut extra) = (Vec::new(), Vec::new());
        let earliest = window.map_or(Duration::ZERO, |(ends_at, _)| ends_at - cx.now);
        // Curves are not aged: what a peer has yet to offer comes no nearer by waiting.
        for group in groups {
            first.extend(group.first.steps().map(|(at, samples)| (at.max(earliest), samples)));
            extra.extend(group.extra.steps());
        }
        let late = Vec::from_iter(extra.iter().map(|&(at, samples)| (at.max(earliest), samples)));
        let ample = (aim > cx.charter.target).then(|| Outlook::forecast(aim, overshoot, first.clone(), late.clone()));
        let ample = ample.filter(|&outlook| outlook != Outlook::Unknown);
        let outlook = ample.unwrap_or_else(|| Outlook::forecast(cx.charter.target, overshoot, first, late));
        let timed = window.map(|(_, head_start)| outlook.just_in_time(self.outlook, head_start, extra));
        self.set(cx.now, timed.unwrap_or(outlook));
        self.horizon = match outlook.within() {
            Some(within) => within + within / 2 + ms(6000),
            None if cx.now - self.horizon_set_at >= HEARTBEAT => MAX_HORIZON.min(self.horizon * 3),
            None => return,
        };
        self.horizon_set_at = cx.now;
    }
}
