//! Measuring an uplink from its acknowledgements.

use swarmstep_tensor::Stage;

use super::speed::Speedometer;
use super::uplink::Uplink;
use crate::fixtures::{chunks, context, peer};
use crate::runtime::context::Context;
use crate::types::ids::Contact;
use crate::types::payload::Payload;
use crate::types::time::{Time, ms};
use crate::wire::message::{Label, Ticket};

const SPELL_BYTES: u64 = 1 << 20;

/// A speedometer in a busy spell, and its clock.
struct Link(Speedometer, Time);

impl Link {
    fn busy_at(bytes_per_s: u64) -> Self {
        let mut link = Self(Speedometer::default(), Time::default());
        link.0.restart(link.1);
        link.carry(bytes_per_s, false);
        link
    }

    /// Ten seconds of acknowledgements. With `slack`, the sender has no more than this to send.
    fn carry(&mut self, bytes_per_s: u64, slack: bool) {
        for _ in 0..100 {
            self.1 = self.1 + ms(100);
            if slack {
                self.0.had_slack(self.1);
            }
            self.0.delivered(self.1, bytes_per_s / 10, SPELL_BYTES);
        }
    }

    fn reads(&self, bytes_per_s: u32) -> bool {
        self.0.estimate().0.abs_diff(bytes_per_s) <= bytes_per_s / 20
    }
}

#[test]
fn a_full_link_is_read_at_its_speed_as_that_changes() {
    assert_eq!(Speedometer::default().estimate().0, 0);
    let mut link = Link::busy_at(1_000_000);
    for speed in [1_000_000, 200_000, 5_000_000] {
        link.carry(speed.into(), false);
        assert!(link.reads(speed), "{:?}", link.0.estimate());
    }
}

#[test]
fn a_slow_links_burst_after_a_rest_is_not_taken_for_speed_but_its_recovery_is() {
    let mut link = Link::busy_at(375_000);
    let mut speed_after = |chunks| {
        link.1 = link.1 + ms(5000);
        link.0.restart(link.1);
        for _ in 0..chunks {
            link.1 = link.1 + ms(1);
            link.0.delivered(link.1, 64_000, SPELL_BYTES);
        }
        link.0.estimate().0
    };
    assert!(speed_after(2) < 400_000);
    assert!(speed_after(16) > 60_000_000);
}

#[test]
fn a_first_burst_is_believed_only_until_more_bytes_have_been_timed() {
    let mut link = Link(Speedometer::default(), Time(ms(2)));
    link.0.restart(Time::default());
    link.0.delivered(link.1, 64_000, SPELL_BYTES);
    link.carry(1_500_000, true);
    assert!(link.0.estimate().0 < 2_000_000, "{:?}", link.0.estimate());
}

#[test]
fn having_little_to_send_is_not_taken_for_a_slow_link() {
    let mut link = Link::busy_at(1_000_000);
    link.carry(10_000, true);
    assert!(link.reads(1_000_000), "{:?}", link.0.estimate());
}

#[test]
fn the_advertised_speed_ignores_jitter_and_follows_real_change() {
    let mut link = Link::busy_at(1_000_000);
    let before = link.0.advertised();
    link.carry(950_000, false);
    assert_eq!(link.0.advertised(), before);
    link.carry(500_000, false);
    assert!(link.0.advertised().0 < 600_000);
}

#[test]
fn a_stalled_chunk_that_arrives_just_after_a_new_one_leaves_is_not_taken_for_speed() {
    let (mut cx, mut uplink, chunk) = (context(peer(0)), Uplink::default(), chunks(1.0).remove(0));
    uplink.send(&mut cx, peer(1).into(), Label::Filler, chunk.clone());
    for _ in 0..20 {
        cx.set_time(cx.now + ms(250));
    }
    uplink.send(&mut cx, peer(2).into(), Label::Filler, chunk);
    cx.set_time(cx.now + ms(1));
    assert!(uplink.acknowledged(&mut cx, peer(1), Ticket(1)).is_some());
    assert!(uplink.speed().bytes_in(ms(5000)) <= cx.charter.chunk_bytes(Stage::Update), "{:?}", uplink.speed());
}

type Send = fn(&mut Uplink, &mut Context, Contact, Label, Payload);

/// An uplink that has measured itself at a chunk every 10 ms, and has then sent one chunk each to `receivers` peers.
fn sending_to(receivers: u32, send: Send) -> (Context, Uplink, Vec<Ticket>) {
    let (mut cx, mut uplink, chunk) = (context(peer(0)), Uplink::default(), chunks(1.0).remove(0));
    uplink.send(&mut cx, peer(1).into(), Label::Filler, chunk.clone());
    cx.set_time(cx.now + ms(10));
    uplink.acknowledged(&mut cx, peer(1), Ticket(1));
    let piece = Label::Piece { root: chunk.hash(), index: 0, catching_up: false };
    (1..=receivers).for_each(|to| send(&mut uplink, &mut cx, peer(to).into(), piece, chunk.clone()));
    for _ in 0..12 {
        cx.set_time(cx.now + ms(250));
    }
    (cx, uplink, (1..=receivers).map(|to| Ticket(u64::from(to) + 1)).collect())
}

#[test]
fn a_link_that_keeps_many_waiting_promises_less_and_one_slow_receiver_changes_nothing() {
    let (cx, mut uplink, _) = sending_to(1, Uplink::send);
    assert!(uplink.is_sound(&cx) && uplink.promised(&cx) == uplink.advertised());
    assert_eq!(uplink.unclog(&cx), []);

    let (cx, mut uplink, _) = sending_to(4, Uplink::send);
    let before = uplink.advertised();
    assert!(!uplink.is_sound(&cx) && uplink.promised(&cx).0 < before.0 / 10);
    assert_eq!(uplink.unclog(&cx).len(), 4);
    assert!(uplink.speed().0 < before.0 / 10);
}

#[test]
fn frozen_receivers_do_not_make_a_link_seem_choked_once_another_chunk_has_got_through() {
    let (mut cx, mut uplink, _) = sending_to(4, Uplink::send);
    uplink.send(&mut cx, peer(5).into(), Label::Filler, chunks(1.0).remove(0));
    cx.set_time(cx.now + ms(10));
    assert!(uplink.acknowledged(&mut cx, peer(5), Ticket(6)).is_some());
    for _ in 0..20 {
        // A process that never ticks stutters, and promises less for that.
        cx.begin_tick();
        cx.set_time(cx.now + ms(250));
    }
    assert!(uplink.is_sound(&cx) && uplink.promised(&cx) == uplink.advertised());
}

#[test]
fn receivers_that_have_long_been_silent_do_not_make_a_link_seem_choked() {
    let seems_choked = |are_heard: bool| {
        let (mut cx, uplink, _) = sending_to(4, Uplink::send);
        cx.one_state = true;
        for _ in 0..40 {
            (1..=4).filter(|_| are_heard).for_each(|from| cx.heard(peer(from)));
            cx.begin_tick();
            cx.set_time(cx.now + ms(250));
        }
        uplink.promised(&cx) < uplink.advertised()
    };
    assert_eq!([true, false].map(seems_choked), [true, false]);
}

#[test]
fn chunks_that_are_very_late_everywhere_lower_the_speed_at_once() {
    let (mut cx, mut uplink, tickets) = sending_to(4, Uplink::send);
    (1..).zip(tickets).for_each(|(from, ticket)| _ = uplink.acknowledged(&mut cx, peer(from), ticket));
    assert!(uplink.speed().bytes_in(ms(3000)) <= 4 * cx.charter.chunk_bytes(Stage::Update), "{:?}", uplink.speed());
}

#[test]
fn receivers_that_may_have_slow_downlinks_are_no_evidence_against_the_uplink() {
    let (mut cx, mut uplink, tickets) = sending_to(4, Uplink::send_to_anyone);
    let before = uplink.advertised();
    assert_eq!(uplink.promised(&cx), before);
    (1..).zip(tickets).for_each(|(from, ticket)| _ = uplink.acknowledged(&mut cx, peer(from), ticket));
    assert!(uplink.speed().0 > before.0 / 2, "{:?}", uplink.speed());
}

#[test]
fn answers_that_wait_behind_their_senders_chunks_do_not_lower_the_speed() {
    let keeps_speed = |are_sending: bool| {
        let (mut cx, mut uplink, chunk) = (context(peer(0)), Uplink::default(), chunks(1.0).remove(0));
        uplink.send(&mut cx, peer(1).into(), Label::Filler, chunk.clone());
        cx.set_time(cx.now + ms(10));
        uplink.acknowledged(&mut cx, peer(1), Ticket(1));
        let before = uplink.speed();
        (1..=2).for_each(|to| uplink.send(&mut cx, peer(to).into(), Label::Filler, chunk.clone()));
        for _ in 0..16 {
            (1..=2).filter(|_| are_sending).for_each(|from| cx.heard_bytes(peer(from)));
            cx.set_time(cx.now + ms(250));
            uplink.rest(&cx);
        }
        uplink.acknowledged(&mut cx, peer(1), Ticket(2));
        uplink.speed() == before
    };
    assert_eq!([true, false].map(keeps_speed), [true, false]);
}

#[test]
fn a_link_that_has_slowed_is_read_by_all_that_it_has_carried() {
    let (mut cx, mut uplink, tickets) = sending_to(3, Uplink::send);
    let chunk = chunks(1.0).remove(0);
    // These are late, and not very.
    (0..150).for_each(|_| uplink.send(&mut cx, peer(4).into(), Label::Filler, chunk.clone()));
    cx.set_time(cx.now + ms(1000));
    (5..155).for_each(|ticket| _ = uplink.acknowledged(&mut cx, peer(4), Ticket(ticket)));
    (1..).zip(tickets).for_each(|(from, ticket)| _ = uplink.acknowledged(&mut cx, peer(from), ticket));
    assert_eq!(uplink.speed().bytes_in(ms(4000)).div_ceil(chunk.bytes()), 153);
}

#[test]
fn late_chunks_just_after_a_prompt_one_neither_lower_the_speed_nor_raise_it() {
    let (mut cx, mut uplink, tickets) = sending_to(30, Uplink::send);
    let before = uplink.speed();
    uplink.send(&mut cx, peer(31).into(), Label::Filler, chunks(1.0).remove(0));
    cx.set_time(cx.now + ms(10));
    assert!(uplink.acknowledged(&mut cx, peer(31), Ticket(32)).is_some());
    cx.set_time(cx.now + ms(1));
    (1..).zip(tickets).for_each(|(from, ticket)| _ = uplink.acknowledged(&mut cx, peer(from), ticket));
    assert_eq!(uplink.speed(), before);
}

#[test]
fn a_link_whose_chunks_do_not_arrive_is_not_drained_though_they_have_had_the_time() {
    let is_drained = |receivers| {
        let (mut cx, uplink, _) = sending_to(receivers, Uplink::send_to_anyone);
        uplink.is_drained(&mut cx)
    };
    assert_eq!([4, 30].map(is_drained), [true, false]);
}

/// Sends the chunk to a peer that is catching up.
fn send_to_straggler(uplink: &mut Uplink, cx: &mut Context, to: Contact, _: Label, chunk: Payload) {
    uplink.send_to_anyone(cx, to, Label::Piece { root: chunk.hash(), index: 0, catching_up: true }, chunk);
}

#[test]
fn stragglers_that_keep_a_link_waiting_never_have_it_taken_for_clogged() {
    let hung_up = [Uplink::send_to_anyone, send_to_straggler].map(|send: Send| {
        let (cx, mut uplink, _) = sending_to(12, send);
        uplink.unclog(&cx).len()
    });
    assert_eq!(hung_up, [12, 0]);
}
