//! Noticing that owners keep dropping out, and what the round leader then aims for.
//!
//! A sum needs all its owners at one moment, and it takes seconds to replace one. Where one is lost every few seconds,
//! that moment never comes. So a round with high [`Churn`] has as few owners as its links allow, asks for more samples
//! than it needs, and holds no absence against an owner that is back.

use std::time::Duration;

use swarmstep_tensor::Stage;

use crate::runtime::context::Context;
use crate::types::ids::{BytesPerSecond, PeerKey, Samples};
use crate::types::plan::Plan;
use crate::types::time::{Millis, Time, ms};
use crate::types::timing::HEARTBEAT;
use crate::wire::message::Churn;

/// Owners that go at one moment are missed up to a heartbeat apart. Dropouts within twice that are one setback.
const ONE_SETBACK: Duration = HEARTBEAT.saturating_mul(2);
/// Churn is high once an epoch has had so many setbacks. Until then it is cheaper to redo only what was lost.
const SETBACKS_FOR_HIGH: u32 = 3;
/// Few owners are slow, and keepers that are dismissed lose their states. So that takes this many (journal/uneven-swarms.md).
const SETBACKS_FOR_FEW: u32 = 5;
/// Churn is low again after this long without a dropout.
const CALM_AFTER: Duration = ms(30_000);
/// Few owners will do if their links can carry a sum's bytes in this long.
pub(super) const SENDING_TIME: Duration = ms(8000);
/// They are never fewer than this.
pub(super) const FEWEST_OWNERS: usize = 3;
/// The aim is a quarter over the target, and a quarter more each time that this has passed since the target was offered.
const RAISE_EVERY: Duration = ms(8000);

/// Every peer is told, and keeps it from round to round, since any may be the next leader.
#[derive(Clone, Copy, Default)]
pub(crate) struct Dropouts {
    pub churn: Churn,
    /// Who last dropped out, and when.
    last: Option<(PeerKey, Time)>,
    /// How often some have in this epoch, under whichever leaders.
    setbacks: u32,
}

impl Dropouts {
    /// Takes a leader's word. It counts the setbacks too, since leaders drop out as often as owners do.
    pub fn hear(&mut self, now: Time, churn: Churn, last: Option<(PeerKey, Millis)>) {
        let last = last.map(|(peer, ago)| (peer, now - ago.get()));
        last.into_iter().for_each(|(peer, at)| self.on_dropout(at, peer));
        (self.churn, self.last) = (churn, last);
    }

    pub fn on_new_epoch(&mut self) {
        self.setbacks = 0;
    }

    /// Who last dropped out and how long ago, if that still matters.
    pub fn recent(self, now: Time) -> Option<(PeerKey, Millis)> {
        self.last.filter(|&(_, at)| now - at <= CALM_AFTER).map(|(peer, at)| (peer, (now - at).into()))
    }

    /// The round's leader, or one who could own in the second round, has gone. One that keeps going counts once, since it is only replaced.
    pub fn on_dropout(&mut self, now: Time, peer: PeerKey) {
        if self.last.is_some_and(|(last, at)| last == peer || now - at < ONE_SETBACK) {
            return;
        }
        (self.last, self.setbacks) = (Some((peer, now)), self.setbacks + 1);
        if self.setbacks >= SETBACKS_FOR_HIGH && self.churn == Churn::Low {
            self.churn = Churn::High;
        }
    }

    /// Decides anew, given the `uplinks` of those present who could own.
    pub fn advance(&mut self, cx: &Context, plan: &Plan, uplinks: impl Iterator<Item = BytesPerSecond>) {
        if self.recent(cx.now).is_none() {
            self.churn = Churn::Low;
        } else if self.churn == Churn::High && self.setbacks >= SETBACKS_FOR_FEW {
            let copies = (plan.groups.len() + plan.deciders.len()) as u64;
            if sendable(uplinks, few_owners(plan)) >= copies * cx.charter.bytes(Stage::Update) {
                self.churn = Churn::FewOwners;
            }
        }
    }
}

/// The bytes that the `few` strongest can send in time, without the strongest of all. That one may be the next to go,
/// or may only claim to be strong.
fn sendable(uplinks: impl Iterator<Item = BytesPerSecond>, few: usize) -> u64 {
    let mut bytes: Vec<u64> = uplinks.map(|uplink| uplink.bytes_in(SENDING_TIME)).collect();
    bytes.sort_unstable();
    bytes.iter().rev().skip(1).take(few).sum()
}

/// How many own in the second round under [`Churn::FewOwners`].
pub(super) fn few_owners(plan: &Plan) -> usize {
    (plan.groups.len() / 6).max(FEWEST_OWNERS)
}

/// How many of a group's candidates own under [`Churn::FewOwners`], if its members send them so many bytes.
pub(crate) fn few_in_group(uplinks: impl Iterator<Item = BytesPerSecond>, bytes: u64) -> usize {
    let mut shares: Vec<u64> = uplinks.map(|uplink| uplink.bytes_in(SENDING_TIME)).collect();
    shares.sort_unstable();
    let (mut count, mut left) = (0, bytes);
    while left > 0
        && let Some(share) = shares.pop()
    {
        (count, left) = (count + 1, left.saturating_sub(share));
    }
    count.max(FEWEST_OWNERS)
}

/// How many samples to ask for, up to twice the target, in a round that has been offered the target for so long.
pub(super) fn aim(target: Samples, churn: Churn, offered_for: Duration) -> Samples {
    let quarters = match churn {
        Churn::Low => 0,
        Churn::High | Churn::FewOwners => (1 + offered_for.as_secs() / RAISE_EVERY.as_secs()).min(4),
    };
    target + Samples(target.0 / 4 * quarters)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::fixtures::{context, peer, roster};

    #[test]
    fn churn_is_high_after_three_dropouts_that_are_not_together_and_are_in_one_epoch() {
        let after = |mut dropouts: Dropouts, times: &[u64]| {
            times.iter().zip(0..).for_each(|(&at, nth)| dropouts.on_dropout(Time(ms(at)), PeerKey([nth; 32])));
            dropouts
        };
        let churn = |times| after(Dropouts::default(), times).churn;
        assert_eq!([churn(&[0, 5000, 10_000]), churn(&[0, 1000, 2000, 3000, 4000])], [Churn::High; 2]);
        assert_eq!([churn(&[0, 5000]), churn(&[0, 300, 600, 1200, 1900, 5000])], [Churn::Low; 2]);
        let mut first = after(Dropouts::default(), &[0, 5000]);
        first.on_new_epoch();
        assert_eq!(after(first, &[10_000]).churn, Churn::Low);
    }

    #[test]
    fn the_next_leader_goes_on_counting_and_counts_nothing_twice() {
        let (mut leader, mut heir) = (Dropouts::default(), Dropouts::default());
        for second in 0..9 {
            let now = Time(ms(1000 * second));
            leader.on_dropout(now, PeerKey([(second / 5) as u8; 32]));
            heir.hear(now, leader.churn, leader.recent(now));
        }
        assert_eq!((heir.setbacks, heir.churn), (2, Churn::Low));
        heir.on_dropout(Time(ms(10_000)), PeerKey([9; 32]));
        assert_eq!(heir.churn, Churn::High);
    }

    #[test]
    fn one_peer_neither_makes_churn_high_nor_keeps_it_so() {
        let (mut dropouts, [one, other]) = (Dropouts::default(), [1, 2].map(|nth| PeerKey([nth; 32])));
        let mut on_dropout = |at, peer| {
            let now = Time(ms(at));
            dropouts.on_dropout(now, peer);
            (dropouts.churn, dropouts.recent(now + ms(15_000)).is_some())
        };
        assert_eq!([0, 3000, 6000].map(|at| on_dropout(at, one)), [(Churn::Low, true); 3]);
        on_dropout(7000, other);
        assert_eq!([on_dropout(10_000, one), on_dropout(29_000, one)], [(Churn::High, true), (Churn::High, false)]);
    }

    #[test]
    fn only_a_round_that_keeps_losing_owners_leaves_its_work_to_a_few() {
        let (mut cx, plan, mut dropouts) =
            (context(peer(0)), Plan::new(Default::default(), 0, roster(9)), Dropouts::default());
        let churn = [1, 2, 3, 4, 5].map(|nth| {
            cx.now = cx.now + ms(2000);
            dropouts.on_dropout(cx.now, peer(nth).key);
            dropouts.advance(&cx, &plan, [BytesPerSecond(1000); 9].into_iter());
            dropouts.churn
        });
        assert_eq!(churn, [Churn::Low, Churn::Low, Churn::High, Churn::High, Churn::FewOwners]);
    }

    #[test]
    fn a_group_keeps_as_many_owners_as_its_bytes_need() {
        let owners = |bytes| few_in_group([BytesPerSecond(100); 16].into_iter(), bytes);
        assert_eq!([owners(1), owners(8000), owners(1 << 30)], [3, 10, 16]);
    }

    #[test]
    fn one_strong_uplink_is_no_reason_to_have_few_owners() {
        let with = |strongest| sendable([100, strongest, 100, 100, 100].into_iter().map(BytesPerSecond), 3);
        assert_eq!([with(100), with(u32::MAX)], [2400; 2]);
    }

    #[test]
    fn the_aim_rises_only_under_churn_and_no_further_than_twice_the_target() {
        let aims = |churn| [0, 8000, 600_000].map(|waited| aim(Samples(400), churn, ms(waited)).0);
        assert_eq!([aims(Churn::Low), aims(Churn::High)], [[400; 3], [500, 600, 800]]);
    }
}
