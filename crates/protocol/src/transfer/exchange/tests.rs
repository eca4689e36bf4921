//! A straggler and its donors, joined by links that take no time.

use std::time::Duration;

use swarmstep_tensor::Hash;

use crate::fixtures::{CHUNKS, chunks, context, peer};
use crate::runtime::context::Context;
use crate::transfer::blob::SHUN;
use crate::transfer::catch_up_quota::{Arrears, COPIES, GRACE, RECOVERY, STARVED_AFTER};
use crate::transfer::{Exchange, Uplink};
use crate::types::bitmap::Bitmap;
use crate::types::payload::{Manifest, Payload};
use crate::types::time::{Time, ms};
use crate::wire::action::Action;
use crate::wire::message::{Have, Label, Message, Request};

struct Party {
    cx: Context,
    exchange: Exchange,
    uplink: Uplink,
    given: u32,
    /// Whether it takes orders and never sends anything.
    dawdles: bool,
    /// How many of its next chunks will be wrong.
    garbles: u32,
    /// Whether its next chunk is followed by a `Have` from when it had nothing.
    replays: bool,
}

impl Party {
    fn new(index: u32) -> Self {
        let (exchange, uplink) = Default::default();
        Self { cx: context(peer(index)), exchange, uplink, given: 0, dawdles: false, garbles: 0, replays: false }
    }

    /// Takes in what `other` has sent to it.
    fn hear(&mut self, other: &mut Self) {
        let (from, Self { cx, exchange, uplink, .. }) = (other.cx.me.id, self);
        let ours = |action: &Action| matches!(action, Action::Send { to, .. } if to.id == cx.me.id);
        let (sent, rest): (Vec<_>, Vec<_>) = other.cx.actions.drain(..).partition(ours);
        other.cx.actions.extend(rest);
        for action in sent {
            let Action::Send { message, payload, .. } = action else { continue };
            cx.heard(from);
            match message {
                Message::Have(have) => exchange.on_have(cx, uplink, from, *have),
                Message::Request(request) => exchange.on_request(cx, uplink, from, request, false),
                Message::Decline(request) => exchange.on_decline(cx, uplink, from, request),
                Message::Busy(request) => exchange.on_busy(cx, uplink, from, request),
                Message::Spent(request) => exchange.on_spent(cx, uplink, from, request),
                Message::Chunk(ticket, Label::Piece { root, index, .. }) => {
                    let chunk = if other.garbles > 0 { chunks(7.0).remove(0) } else { payload.unwrap() };
                    other.garbles = other.garbles.saturating_sub(1);
                    exchange.on_piece(cx, uplink, from, root, index, &chunk);
                    other.uplink.acknowledged(&mut other.cx, cx.me.id, ticket);
                    other.given += 1;
                    if std::mem::take(&mut other.replays) {
                        let (chunks, others) = (Bitmap::new(CHUNKS as usize), Vec::new());
                        let old =
                            Have { root, chunks, address: None, uplink: Default::default(), catching_up: true, others };
                        exchange.on_have(cx, uplink, from, old);
                    }
                }
                message => panic!("{message:?}"),
            }
        }
    }
}

/// Lets a new straggler fetch a state from `donors`, and gives how long that took.
fn catch_up(donors: &mut [&mut Party]) -> Duration {
    let (state, began) = (chunks(1.0), donors.iter().map(|donor| donor.cx.now).max().unwrap());
    let (manifest, mut straggler) = (Manifest::of(&state), Party::new(1000 + began.0.as_millis() as u32));
    let root = manifest.root();
    for now in (1..1000).map(|step| began + ms(50) * step) {
        straggler.cx.set_time(now);
        straggler.exchange.want(&straggler.cx, root, &manifest, true);
        straggler.exchange.introduce(&straggler.cx, root, donors.iter().map(|donor| donor.cx.me));
        straggler.exchange.sweep(&mut straggler.cx, &straggler.uplink, |_| None);
        for donor in donors.iter_mut() {
            donor.cx.set_time(now);
            donor.exchange.want(&donor.cx, root, &manifest, false);
            donor.exchange.seed(&donor.cx, root, (0..).zip(&state));
            donor.exchange.sweep(&mut donor.cx, &donor.uplink, |_| None);
            donor.hear(&mut straggler);
            while !donor.dawdles && donor.exchange.serve(&mut donor.cx, &mut donor.uplink, true) {}
            straggler.hear(donor);
        }
        if straggler.exchange.whole(root).is_some() {
            return now - began;
        }
    }
    panic!("the straggler never got the state");
}

fn spent_donor() -> Party {
    let mut donor = Party::new(0);
    (0..=COPIES).for_each(|_| assert!(catch_up(&mut [&mut donor]) < STARVED_AFTER));
    Party { given: 0, ..donor }
}

#[test]
fn a_spent_donor_is_spared_while_another_can_serve() {
    let (mut spent, mut fresh) = (spent_donor(), Party::new(1));
    assert!(catch_up(&mut [&mut spent, &mut fresh]) < STARVED_AFTER);
    assert_eq!((spent.given, fresh.given), (0, CHUNKS));
}

#[test]
fn the_last_holder_serves_everyone_however_spent_it_is() {
    let mut donor = spent_donor();
    (0..20).for_each(|_| assert!((STARVED_AFTER..2 * STARVED_AFTER).contains(&catch_up(&mut [&mut donor]))));
}

#[test]
fn a_spent_donor_serves_when_the_others_have_the_state_and_do_not_send_it() {
    let (mut spent, mut slow) = (spent_donor(), Party { dawdles: true, ..Party::new(1) });
    assert!(catch_up(&mut [&mut spent, &mut slow]) > GRACE);
    assert_eq!(spent.given, CHUNKS);
}

#[test]
fn a_donor_recovers_in_time() {
    let mut donor = spent_donor();
    donor.cx.set_time(Time(donor.cx.now.0 + 2 * RECOVERY));
    assert!(catch_up(&mut [&mut donor]) < STARVED_AFTER);
}

#[test]
fn a_donor_of_wrong_bytes_is_shunned_only_if_there_is_another() {
    let garbling = || Party { garbles: 6, ..Party::new(0) };
    assert!(catch_up(&mut [&mut garbling()]) < SHUN);

    let mut shunned = garbling();
    catch_up(&mut [&mut shunned, &mut Party::new(1)]);
    assert!((1..=CHUNKS).contains(&shunned.given), "{}", shunned.given);
}

#[test]
fn an_old_have_from_the_only_donor_holds_a_download_up_for_only_a_few_seconds() {
    let took = catch_up(&mut [&mut Party { garbles: 1, replays: true, ..Party::new(0) }]);
    assert!((ms(3000)..ms(8000)).contains(&took), "{took:?}");
}

#[test]
fn patience_with_spent_donors_runs_out_over_many_short_downloads_and_returns_after_a_rest() {
    let (mut cx, mut arrears) = (context(peer(0)), Arrears::default());
    let mut behind_at = |second: u64| {
        (cx.now.0.as_secs()..=second).for_each(|second| cx.set_time(Time(ms(1000 * second))));
        arrears.go_on(&cx)
    };
    assert_eq!([0, 6, 12, 18, 24, 30, 60].map(&mut behind_at), [false, false, false, false, true, true, false]);
}

#[test]
fn a_straggler_whose_few_donors_refuse_part_of_a_large_state_looks_for_more_even_while_chunks_arrive() {
    let (state, mut straggler, mut donor) = (chunks(1.0), Party::new(1), Party::new(2));
    let (manifest, mut draws) = (Manifest::of(&state), Vec::new());
    let root = manifest.root();
    straggler.cx.one_state = true;
    donor.exchange.want(&donor.cx, root, &manifest, false);
    donor.exchange.seed(&donor.cx, root, (0..).zip(&state));
    for at_ms in [0, 500, 700] {
        let Party { cx, exchange, uplink, .. } = &mut straggler;
        cx.set_time(Time(ms(at_ms)));
        exchange.want(cx, root, &manifest, true);
        match at_ms {
            500 => exchange.on_piece(cx, uplink, donor.cx.me.id, root, 0, &state[0]),
            700 => {
                let (urgency, worth, chunks) = (Default::default(), 0, (0..CHUNKS).collect());
                let refused = Request { root, chunks, urgency, worth, catching_up: true, insists: false };
                exchange.on_busy(cx, uplink, donor.cx.me.id, refused);
            }
            _ => {}
        }
        exchange.sweep(cx, uplink, |_| {
            draws.push(at_ms);
            Some(donor.cx.me)
        });
        donor.hear(&mut straggler);
        straggler.hear(&mut donor);
    }
    draws.dedup();
    assert_eq!(draws, [0, 700]);
}

/// Lets a peer fetch a preview of these chunks from a keeper, and then gives it the draft of `chunks(1.0)`.
fn draft_after_preview(preview: &[Payload]) -> Vec<Option<Hash>> {
    let (mut keeper, mut member, set) = (Party::new(0), Party::new(1), Hash::of(b"set"));
    let (root, _) = keeper.exchange.want_preview(&keeper.cx, set, false);
    keeper.exchange.seed(&keeper.cx, root, (0..).zip(preview));
    member.exchange.want_preview(&member.cx, set, true);
    member.exchange.introduce(&member.cx, root, [keeper.cx.me]);
    member.exchange.sweep(&mut member.cx, &member.uplink, |_| None);
    for _ in 0..2 {
        keeper.hear(&mut member);
        while keeper.exchange.serve(&mut keeper.cx, &mut keeper.uplink, false) {}
        member.hear(&mut keeper);
    }
    assert_eq!(keeper.given, CHUNKS);
    let manifest = Manifest::of(&chunks(1.0));
    member.exchange.want(&member.cx, manifest.root(), &manifest, false);
    member.exchange.take_from_preview(&member.cx, manifest.root());
    member.exchange.arrived(manifest.root()).iter().map(|chunk| chunk.as_ref().map(|chunk| chunk.hash())).collect()
}

#[test]
fn a_draft_takes_only_those_chunks_of_a_preview_that_it_names() {
    let (right, wrong) = (chunks(1.0), chunks(7.0));
    assert_eq!(draft_after_preview(&right), [Some(right[0].hash()), Some(right[1].hash())]);
    assert_eq!(draft_after_preview(&[wrong[0].clone(), right[1].clone()]), [None, Some(right[1].hash())]);
}

#[test]
fn a_preview_takes_no_chunk_that_was_not_ordered() {
    let Party { mut cx, mut exchange, uplink, .. } = Party::new(0);
    let (root, _) = exchange.want_preview(&cx, Hash::of(b"set"), true);
    for index in [0, CHUNKS] {
        exchange.on_piece(&mut cx, &uplink, peer(1), root, index, &chunks(1.0)[0]);
    }
    assert!(!exchange.is_partial(root));
}
