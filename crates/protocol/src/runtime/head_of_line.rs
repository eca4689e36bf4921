//! How long the messages on one connection may be waiting behind its chunks.
//!
//! A connection delivers in order. On a thin link one chunk takes seconds, and so does every heartbeat, order and report
//! that is sent after it. Whoever waits for a message from a peer that is still sending bytes allows for that.

use std::time::Duration;

use crate::types::time::{Time, ms};
use crate::types::timing::HEARTBEAT;

/// With fewer chunks on its way, a connection would idle while each is acknowledged.
const LEAST_DEPTH: usize = 2;
/// So many chunks may be ahead of a message on a slow connection.
const CHUNKS_AHEAD: u32 = 3;
/// A delay is allowed for in the period in which it was seen, and in the next.
const PERIOD: Duration = ms(20_000);
/// A peer can feign a slow link, so no more than this is allowed for.
const MOST: Duration = ms(30_000);

#[derive(Clone, Copy, Default)]
pub(crate) struct HeadOfLine {
    /// Since when a message has been arriving that is not yet whole, and when its sender was last told so.
    arriving: Option<(Time, Time)>,
    /// Of the messages that come in.
    pub inbound: Delay,
    /// Of the acknowledgements for the chunks that go out.
    pub round_trip: Delay,
    /// How many chunks it carries in about a heartbeat, once that is known. The uplink's window is no such bound: a fast
    /// peer could fill all of it for one thin downlink.
    pub depth: Option<usize>,
}

/// The longest recent delay of one kind.
#[derive(Clone, Copy, Default)]
pub(crate) struct Delay {
    period: u64,
    /// In that period, and in the one before.
    longest: (Duration, Duration),
}

impl HeadOfLine {
    /// Bytes of an unfinished message have come. True if it is time to give their sender a sign of life. Its own questions
    /// are behind that message, so it would get none otherwise.
    pub fn on_bytes(&mut self, now: Time) -> bool {
        let (since, told_at) = *self.arriving.get_or_insert((now, now));
        self.inbound.note(now, CHUNKS_AHEAD * (now - since));
        let is_due = now - told_at >= HEARTBEAT;
        if is_due {
            self.arriving = Some((since, now));
        }
        is_due
    }

    /// A chunk that made `load` of them has been acknowledged after `took`. None to anybody was quicker than `quickest`.
    pub fn on_ack(&mut self, now: Time, took: Duration, load: usize, quickest: Duration) {
        self.round_trip.note(now, took);
        let time = HEARTBEAT + quickest.min(HEARTBEAT) + self.inbound.get(now).min(2 * HEARTBEAT);
        let depth = ((load as f64 * time.div_duration_f64(took.max(ms(1)))) as usize).max(LEAST_DEPTH);
        self.depth = Some(if took <= time { depth.max(self.depth.unwrap_or(0)) } else { depth });
    }

    /// The message is whole, or will never be.
    pub fn on_end(&mut self) {
        self.arriving = None;
    }
}

impl Delay {
    pub fn note(&mut self, now: Time, delay: Duration) {
        let (this, before) = self.at(now);
        *self = Self { period: period(now), longest: (this.max(delay), before) };
    }

    /// What to add to a patience. Each has a heartbeat to spare, so on a quick link this is zero.
    pub fn get(self, now: Time) -> Duration {
        let (this, before) = self.at(now);
        this.max(before).saturating_sub(HEARTBEAT).min(MOST)
    }

    fn at(self, now: Time) -> (Duration, Duration) {
        match period(now).saturating_sub(self.period) {
            0 => self.longest,
            1 => (Duration::ZERO, self.longest.0),
            _ => Default::default(),
        }
    }
}

fn period(now: Time) -> u64 {
    now.0.as_secs() / PERIOD.as_secs()
}

#[cfg(test)]
mod tests {
    use crate::fixtures::{context, peer};
    use crate::runtime::context::Context;
    use crate::types::time::{Time, ms};
    use crate::wire::action::Action;
    use crate::wire::message::Message;

    /// The second in which a peer is taken for gone. It says nothing but for chunks that take `chunk_s` each, and
    /// those only until `dies_at_s`.
    fn gone_at_s(cx: &mut Context, chunk_s: u64, dies_at_s: u64) -> u64 {
        let is_gone = |&tick: &u64| {
            cx.set_time(Time(ms(250 * tick)));
            match tick {
                _ if tick > 4 * dies_at_s => {}
                _ if tick % (4 * chunk_s) == 0 => cx.heard(peer(1)),
                _ => cx.heard_bytes(peer(1)),
            }
            !cx.is_present(peer(1), Time::default())
        };
        (0..1000).find(is_gone).unwrap() / 4
    }

    #[test]
    fn a_peer_is_present_while_its_word_may_be_behind_its_chunks_and_no_longer() {
        let gone_at_s = |chunk_s| gone_at_s(&mut context(peer(0)), chunk_s, 1000);
        assert_eq!([gone_at_s(1), gone_at_s(6), gone_at_s(1000)], [10, 25, 40]);
    }

    #[test]
    fn one_that_dies_in_the_middle_of_a_slow_chunk_is_gone_after_three_seconds() {
        assert_eq!(gone_at_s(&mut context(peer(0)), 6, 15), 18);
    }

    #[test]
    fn the_sender_of_a_slow_chunk_is_given_a_sign_of_life_each_second() {
        let signs = |chunk_s| {
            let mut cx = context(peer(0));
            gone_at_s(&mut cx, chunk_s, 6);
            cx.actions.iter().filter(|action| matches!(action, Action::Send { message: Message::Knock, .. })).count()
        };
        assert_eq!([signs(1), signs(6)], [0, 5]);
    }

    #[test]
    fn a_connection_is_given_the_chunks_that_it_carries_in_a_second_and_never_fewer_than_two() {
        let mut cx = context(peer(0));
        let depths = [(250, 1), (500, 1), (4000, 16), (9000, 4)].map(|(took_ms, load)| {
            cx.acknowledged(peer(1), ms(took_ms), load, ms(0));
            cx.depth(peer(1))
        });
        assert_eq!(depths, [4, 4, 4, 2]);
    }
}
