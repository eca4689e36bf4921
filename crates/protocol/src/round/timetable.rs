//! When a peer cuts its contribution, where uploads are so long that the round must overlap them with its other work.
//!
//! At the start, the round before has already forecast this epoch, so long uploads begin with the seal. At the end, the
//! sums get a *head start*: a group's set is named while its uploads are still under way, and owners sum and pass on
//! the first chunks as the last ones come. If one of those uploads fails, another set is summed from the beginning, so
//! the head start is no longer than the sums need. journal/overlapped-rounds.md has the measurements.

use std::time::Duration;

use swarmstep_tensor::Stage;

use crate::training::formats::typical_upload;
use crate::transfer::Uplink;
use crate::types::charter::Charter;
use crate::types::plan::Plan;
use crate::types::progress::Outlook;
use crate::types::schedule::{Patience, Schedule};
use crate::types::time::{Time, ms};
use crate::types::timing::SILENCE;
use crate::wire::message::Churn;

/// Summing takes this many times as long as all dialable uplinks together need for the sums. Shares are not in
/// proportion to the uplinks, and the arithmetic takes time too.
const SUMMING_OVER_SENDING: f64 = 4.0;
/// Parts in a fitted codec are decoded one by one, and keepers step them, which takes so many times as long again.
const FITTED_SUMMING: f64 = 2.5;
/// A quick upload begins so many head starts before the close.
const QUICK_UPLOADS_LEAD: f64 = 1.3;
/// Where summing takes more than this part of an upload, the owners' links are full anyway. To overlap would then only
/// hold up updates and stragglers.
const MOST_SUMMING: f64 = 0.75;
/// A planned epoch's head start covers the sending of sums and the preview, up to this part of an upload.
const MOST_FOR_LINKS: f64 = 0.85;
/// It covers the owners' arithmetic only up to this part. Quick links cut before it begins, and the later they do, the
/// better they make up for a shortfall. Top-ups would double the arithmetic, and lengthen the head start further.
const MOST_FOR_ARITHMETIC: f64 = 0.35;
/// A sum waits for uploads at no cost while its arithmetic would run anyway, up to this part of the head start.
const FREE_FOR_ARITHMETIC: f64 = 0.6;
/// With no plan, a link uploads for this share of the time from a seal to the next close.
const UNPLANNED_SHARE: f64 = 0.9;
/// A shorter head start would be lost in the error of the members' estimates.
const LEAST_HEAD_START: Duration = ms(500);

pub(super) struct Timetable {
    entered_at: Time,
    /// When this peer entered the epoch's first round. A window that began again with each round might never end.
    pub opened_at: Time,
    /// When the window ends, if the plan has been [revised](Self::revise).
    revised_end: Option<Time>,
    /// See [`typical_upload`].
    typical_upload: Duration,
    /// See [`MOST_SUMMING`].
    pub has_room: bool,
    head_start: Duration,
    /// When the round before expected this epoch's uploads to end.
    foreseen: Option<Time>,
    /// How much of its group's sum this peer had to send in that round.
    sum_bytes: u64,
    /// How long those who can be reached need to give an update to those who cannot.
    pub spreading: Duration,
    /// The plan for this epoch, and for the next once that is made.
    pub schedule: Option<Schedule>,
    pub next: Option<Schedule>,
    /// The head start that follows from the latter.
    next_head_start: Option<Duration>,
}

impl Timetable {
    pub fn new(now: Time, charter: &Charter, plan: &Plan, schedule: Option<Schedule>) -> Self {
        let window = schedule.map_or(Duration::MAX, |schedule| schedule.window.get());
        let typical_upload = typical_upload(charter, plan.median_uplink).min(window);
        let owners = plan.groups.iter().flat_map(|group| &group.seats).filter(|&&seat| plan.serves_group(seat));
        let bytes_per_s: f64 = owners.map(|&seat| f64::from(plan.info(seat).uplink.0)).sum();
        let bytes = plan.groups.len() as f64 * charter.bytes(Stage::GroupSum) as f64;
        let summing = Duration::from_secs_f64(SUMMING_OVER_SENDING * bytes / bytes_per_s.max(1.0));
        let hidden = plan.roster.0.len() - plan.servers.len();
        let spreading = hidden as f64 * charter.bytes(Stage::Update) as f64 / bytes_per_s.max(1.0);
        let has_room = summing <= typical_upload.mul_f64(MOST_SUMMING);
        let spreading = Duration::from_secs_f64(if bytes_per_s > 0.0 { spreading } else { 0.0 });
        let most = |share| typical_upload.mul_f64(share);
        let head_start = match schedule {
            // A lone group sends few sums. With no samples to spare, it needs peers that cut late to make up for an error.
            Some(Schedule { arithmetic, epoch, turn: None, .. }) if plan.groups.len() == 1 => {
                arithmetic.get().min(epoch.get().mul_f64(MOST_FOR_ARITHMETIC)).min(most(MOST_FOR_LINKS))
            }
            Some(Schedule { arithmetic, .. }) => {
                let links = if has_room { summing + spreading } else { Duration::ZERO };
                links.min(most(MOST_FOR_LINKS)).max(arithmetic.get().min(most(MOST_FOR_ARITHMETIC)))
            }
            None if !has_room => Duration::ZERO,
            None if charter.upload_formats().next().is_some() => {
                summing.mul_f64(FITTED_SUMMING).min(typical_upload / 2)
            }
            None => summing.min(typical_upload / 2),
        };
        Self {
            entered_at: now,
            opened_at: now,
            revised_end: None,
            typical_upload,
            has_room,
            head_start: if head_start >= LEAST_HEAD_START { head_start } else { Duration::ZERO },
            foreseen: None,
            sum_bytes: 0,
            spreading,
            schedule,
            next: None,
            next_head_start: None,
        }
    }

    pub fn on_next_schedule(&mut self, charter: &Charter, plan: &Plan, next: Schedule) {
        if self.next.replace(next) != Some(next) {
            self.next_head_start = Some(Self::new(self.entered_at, charter, plan, Some(next)).head_start);
        }
    }

    /// Takes what the round that sealed the last epoch expected of this one, and what this peer sent of its sums.
    pub fn follow(&mut self, outlook: Outlook, sum_bytes: u64) {
        // No upload could begin before now, so none that fits the window must take itself for late.
        let window = self.schedule.map_or(self.typical_upload, |schedule| schedule.window.get());
        self.foreseen = outlook.within().map(|within| self.entered_at + within.max(window));
        self.sum_bytes = sum_bytes;
    }

    /// Until when the epoch takes uploads even if it has its target, if it was planned.
    pub fn window_end(&self) -> Option<Time> {
        self.revised_end.or(Some(self.opened_at + self.schedule?.window.get()))
    }

    /// Takes a `fresh` plan for this epoch. A shorter window begins now, since nobody has cut for it, and a longer one
    /// began with the epoch. So no series of plans puts the end off for good.
    pub fn revise(&mut self, now: Time, charter: &Charter, plan: &Plan, fresh: Schedule) {
        if let Some(ends_at) = self.window_end().filter(|_| self.schedule != Some(fresh)) {
            let Self { opened_at, sum_bytes, next, next_head_start, .. } = *self;
            let revised_end = Some(ends_at.max(opened_at + fresh.window.get()).min(now + fresh.window.get()));
            let revised = Self::new(self.entered_at, charter, plan, Some(fresh));
            *self = Self { opened_at, revised_end, sum_bytes, next, next_head_start, ..revised };
        }
    }

    /// This epoch's plan, if it is not the one that the round began with.
    pub fn revised(&self) -> Option<Schedule> {
        self.revised_end.and(self.schedule)
    }

    /// How long a sum that is named now may wait, in a planned epoch. Its arithmetic takes some time in any case.
    pub fn patience(&self, now: Time) -> Option<Patience> {
        let (schedule, ends_at) = self.schedule.zip(self.window_end())?;
        let arithmetic = schedule.arithmetic.get().min(self.head_start.mul_f64(FREE_FOR_ARITHMETIC));
        Some(Patience { free: (ends_at - now).max(arithmetic), schedule })
    }

    /// How long an upload may take in an epoch that was not planned, if epochs have lately been `open` for so long.
    pub fn unplanned_window(&self, open: Duration) -> Duration {
        open.mul_f64(UNPLANNED_SHARE).max(self.typical_upload + SILENCE / 2)
    }

    /// There is none while owners keep dropping out, since few uploads then end when they were expected to.
    pub fn head_start(&self, churn: Churn) -> Duration {
        if churn == Churn::Low { self.head_start } else { Duration::ZERO }
    }

    /// The outlook by which to cut. A round's first forecasts lack some members, and so are late.
    pub fn outlook(&self, now: Time, forecast: Outlook) -> Outlook {
        let foreseen = self.foreseen.filter(|_| now - self.entered_at < SILENCE).map(|at| at - now);
        let sooner = foreseen.filter(|&foreseen| forecast.within().is_none_or(|within| foreseen < within));
        sooner.map_or(forecast, |within| Outlook::Due { within: within.into(), top_up: None })
    }

    /// How long before the close to begin an upload. An owner's sums need the same uplink, and a quick upload must be
    /// well under way when the sets are named.
    pub fn time_for(&self, churn: Churn, uplink: &Uplink, bytes: u64) -> Duration {
        self.sending(churn, uplink, bytes).max(self.head_start(churn).mul_f64(QUICK_UPLOADS_LEAD))
    }

    /// The same in the next epoch. A forecast for that which went by this one's head start would have all cut too soon.
    pub fn next_time_for(&self, churn: Churn, uplink: &Uplink, bytes: u64) -> Duration {
        Self { head_start: self.next_head_start.unwrap_or(self.head_start), ..*self }.time_for(churn, uplink, bytes)
    }

    /// For how long that takes the uplink.
    pub fn sending(&self, churn: Churn, uplink: &Uplink, bytes: u64) -> Duration {
        uplink.time_for(bytes) + uplink.speed().time_for(self.sum_bytes).min(self.head_start(churn))
    }
}

#[cfg(test)]
mod tests {
    use swarmstep_tensor::{Hash, Model};

    use super::*;
    use crate::fixtures::{CHARTER, info};
    use crate::types::ids::Epoch;
    use crate::types::roster::Roster;

    /// For sixteen peers with this uplink, whose contributions and sums are 4 MB.
    fn timetable(uplink: u32) -> Timetable {
        let charter = Charter { model: Model::flat(1_000_000, 1.0), ..Charter::clone(&CHARTER) };
        let roster = Roster::default().succeed((0..16).map(|index| info(index, true, uplink)), Epoch(0));
        Timetable::new(Time::default(), &charter, &Plan::new(Hash::default(), 0, roster), None)
    }

    fn due(within_ms: u64) -> Outlook {
        Outlook::Due { within: ms(within_ms).into(), top_up: None }
    }

    #[test]
    fn only_long_uploads_on_measured_links_in_a_steady_swarm_give_a_head_start() {
        let seconds = |uplink, churn| timetable(uplink).head_start(churn).as_secs();
        assert_eq!([0, 500_000, 50_000_000].map(|uplink| seconds(uplink, Churn::Low)), [0, 2, 0]);
        assert_eq!(seconds(500_000, Churn::High), 0);
    }

    #[test]
    fn the_last_rounds_forecast_counts_until_a_sooner_one_comes_or_all_have_checked_in() {
        let mut timetable = timetable(500_000);
        timetable.follow(due(12_000), 0);
        let at = |now_ms, forecast| timetable.outlook(Time(ms(now_ms)), forecast);
        assert_eq!([Outlook::Unknown, due(30_000)].map(|forecast| at(1000, forecast)), [due(11_000); 2]);
        assert_eq!([at(1000, due(10_000)), at(1000, Outlook::Closing)], [due(10_000), Outlook::Closing]);
        assert_eq!(at(3000, due(30_000)), due(30_000));
    }

    #[test]
    fn a_shorter_window_begins_when_the_plan_is_revised_and_a_longer_one_began_with_the_epoch() {
        let plan = Plan::new(Hash::default(), 0, crate::fixtures::roster(3));
        let schedule = |window_s: u64| {
            let [window, epoch, computing, tail, arithmetic, least_epoch] = [ms(1000 * window_s).into(); 6];
            Schedule { window, epoch, computing, tail, turn: None, arithmetic, least_epoch }
        };
        let mut timetable = Timetable::new(Time::default(), &CHARTER, &plan, Some(schedule(30)));
        let ends = [(4, 30), (5, 10), (6, 10), (8, 40), (35, 10), (38, 40)].map(|(at_s, window_s)| {
            timetable.revise(Time(ms(1000 * at_s)), &CHARTER, &plan, schedule(window_s));
            (timetable.window_end().unwrap() - Time::default()).as_secs()
        });
        assert_eq!(ends, [30, 15, 15, 40, 40, 40]);
    }

    #[test]
    fn a_late_seal_leaves_a_typical_link_its_whole_upload() {
        let mut timetable = timetable(500_000);
        timetable.follow(due(0), 0);
        assert!(timetable.outlook(Time::default(), Outlook::Unknown).within() >= Some(ms(8000)));
    }
}
