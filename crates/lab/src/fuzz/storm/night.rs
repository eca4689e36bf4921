//! Draws the sequences of faults that can cost a swarm its history: those of scenarios/dark-night.toml, and those that
//! broke drafts of the rules for anchors.

use rand::RngExt;

use super::{Drawing, Founders};
use crate::fuzz::{rounded, spread, weighted};
use crate::scenario::{Deed, Event, Pick};
use crate::sim::Intervention;

/// The time between two faults that are to strike different peers at almost the same moment.
pub(super) const AT_ONCE_S: f64 = 0.2;

impl Drawing<'_> {
    /// Adds up to three such sequences, one after another, and makes the storm last until they have struck.
    pub(super) fn night(&mut self) {
        let forgets = u32::from(self.founders != Founders::AllGone);
        let kinds = [
            (3, Self::halves_in_turn as fn(&mut Self, f64) -> f64),
            (3, Self::holders_back_last),
            (3 * forgets, Self::old_disks_first),
            (2 * forgets, Self::holders_wiped_in_turn),
            (forgets, Self::empty_disks_first),
            (3, Self::fast_minority),
            (3, Self::rollback),
        ];
        let mut at_s = self.moment();
        for _ in 0..weighted(self.rng, &[(6, 0), (4, 1), (1, 2), (1, 3)]) {
            let over_s = weighted(self.rng, &kinds)(self, at_s);
            at_s = rounded(over_s + spread(self.rng, 1.0..60.0));
        }
        self.lasts_s = self.events.iter().map(|event| event.until_s.unwrap_or(event.at_s)).fold(self.lasts_s, f64::max);
    }

    /// Takes a share of those who are online. Gives the time when they are back.
    fn take(&mut self, at_s: f64, deed: Deed, share: f64, for_s: f64) -> f64 {
        self.events.push(Event { share: Some(share), for_s: Some(for_s), ..Event::new(rounded(at_s), deed) });
        at_s + for_s
    }

    fn halves_in_turn(&mut self, at_s: f64) -> f64 {
        let deed = weighted(self.rng, &[(3, Deed::Sleep), (1, Deed::Kill)]);
        let share = weighted(self.rng, &[(1, 0.3), (2, 0.45), (1, 0.7)]);
        let (first_s, second_s) = (spread(self.rng, 20.0..120.0), spread(self.rng, 20.0..150.0));
        let swap_s = self.take(at_s, deed, share, first_s);
        self.take(swap_s - AT_ONCE_S, deed, 1.0, second_s)
    }

    fn holders_back_last(&mut self, at_s: f64) -> f64 {
        let (holders_s, others_s) = (spread(self.rng, 20.0..200.0), spread(self.rng, 1.0..15.0));
        let holders = Event { share: Some(1.0), pick: Pick::Holder, ..Event::new(at_s, Deed::Kill) };
        self.events.push(Event { for_s: Some(holders_s), ..holders });
        self.take(at_s + AT_ONCE_S, Deed::Kill, 1.0, others_s);
        at_s + holders_s
    }

    fn old_disks_first(&mut self, at_s: f64) -> f64 {
        let age_s = Some(spread(self.rng, 2.0..at_s + 5.0));
        self.harm_before_blackout(Event { age_s, ..Event::new(at_s, Deed::Restore) })
    }

    fn empty_disks_first(&mut self, at_s: f64) -> f64 {
        self.harm_before_blackout(Event::new(at_s, Deed::Wipe))
    }

    fn harm_before_blackout(&mut self, harm: Event) -> f64 {
        let (at_s, share) = (harm.at_s, weighted(self.rng, &[(3, 0.15), (2, 0.35), (1, 0.7)]));
        let (harmed_s, others_s) = (spread(self.rng, 1.0..10.0), spread(self.rng, 10.0..150.0));
        self.events.push(Event { share: Some(share), for_s: Some(harmed_s), ..harm });
        self.take(at_s + AT_ONCE_S, Deed::Kill, 1.0, others_s)
    }

    fn holders_wiped_in_turn(&mut self, at_s: f64) -> f64 {
        let (every_s, for_s) = (spread(self.rng, 0.5..10.0), Some(spread(self.rng, 0.3..10.0)));
        let until_s = rounded(at_s + 5.0 * every_s);
        let wipe = Event { pick: Pick::Holder, for_s, ..Event::new(at_s, Deed::Wipe) };
        self.events.push(Event { every_s: Some(every_s), until_s: Some(until_s), ..wipe });
        match self.rng.random_bool(0.5) {
            true => self.take(until_s + AT_ONCE_S, Deed::Kill, 1.0, every_s),
            false => until_s,
        }
    }

    /// The organiser orders a rollback. Some may sleep through it, and everybody may be restarted soon after.
    fn rollback(&mut self, at_s: f64) -> f64 {
        self.interventions.push((rounded(at_s + 1.0), Intervention::Rollback { back: self.rng.random_range(0..3) }));
        let (asleep_s, off_s) = (spread(self.rng, 5.0..100.0), spread(self.rng, 1.0..20.0));
        if self.rng.random_bool(0.4) {
            self.take(at_s, Deed::Sleep, 0.4, asleep_s);
        }
        let restart_s = at_s + spread(self.rng, 1.0..40.0);
        self.lasts_s = self.lasts_s.max(rounded(restart_s));
        if self.rng.random_bool(0.6) { self.take(restart_s, Deed::Kill, 1.0, off_s) } else { restart_s }
    }

    /// The smallest class is cut off and outruns the rest. Then everybody is killed, or that class is, or some of it
    /// leaves just after the cut has healed.
    fn fast_minority(&mut self, at_s: f64) -> f64 {
        let classes = self.scenario.classes.iter().filter(|class| class.count > 0);
        let few = classes.clone().min_by_key(|class| class.count).map(|class| class.name.clone());
        let (cut_s, away_s) = (spread(self.rng, 30.0..200.0), spread(self.rng, 1.0..20.0));
        let all = |deed| Event { share: Some(1.0), for_s: Some(cut_s), ..Event::new(at_s, deed) };
        let share = Some(if classes.clone().count() == 1 { 0.3 } else { 1.0 });
        self.events.push(Event { class: few.clone(), share, ..all(Deed::Partition) });
        for class in classes.map(|class| Some(class.name.clone())).filter(|name| *name != few) {
            self.events.push(Event { class, factor: Some(50.0), ..all(Deed::Slow) });
        }
        let (before_s, after_s) = (at_s + cut_s - AT_ONCE_S, at_s + cut_s + spread(self.rng, 1.0..40.0));
        let (class, share, kill_s) = weighted(
            self.rng,
            &[(1, (None, 1.0, before_s)), (1, (few.clone(), 1.0, before_s)), (1, (few, 0.4, after_s))],
        );
        let for_s = (kill_s == before_s || !self.may_thin(0.7)).then_some(away_s);
        self.events.push(Event { class, share: Some(share), for_s, ..Event::new(rounded(kill_s), Deed::Kill) });
        kill_s + away_s
    }
}
