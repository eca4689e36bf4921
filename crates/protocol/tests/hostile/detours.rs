//! Two peers cannot connect, and talk through a carrier. The carrier may be hostile, and so may those who use it.

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::rc::Rc;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use serde_json::{Value, json};
use swarmstep_protocol::{
    Charter, FakePasses, FakeSigner, InvitationId, MAX_MESSAGE_BYTES, Message, Passes, PeerId, PeerKey, Refusal,
    Signer, Traffic,
};
use swarmstep_tensor::Model;

use crate::histories::Paced;
use crate::known_issues::{crowd, wait};
use crate::swarm::{CHUNK_LEN, Letter, Steady, Swarm, charter, filled, id};
use crate::{RECOVERY, letter, settled};

const ONE: usize = 2;
const OTHER: usize = 5;
const MINUTE: Duration = Duration::from_secs(60);

fn ms(count: u64) -> Duration {
    Duration::from_millis(count)
}

fn is_direct(letter: &Letter) -> bool {
    [(ONE, OTHER), (OTHER, ONE)].contains(&(letter.from, letter.to))
}

/// Breaks the pair, and has each other letter pass through `tamper`.
fn sever(swarm: &mut Swarm, mut tamper: impl FnMut(Letter) -> Option<Letter> + 'static) {
    swarm.tamper = Box::new(move |letter| if is_direct(&letter) { None } else { tamper(letter) });
}

fn severed(seed: u64) -> Swarm {
    let mut swarm = crowd(seed, charter(), 8, ms(500));
    sever(&mut swarm, Some);
    swarm
}

/// Whether a carrier is delivering this envelope.
fn is_carried(letter: &Letter) -> bool {
    matches!(&letter.message, Message::Envelope(envelope) if envelope.body.from != id(letter.from))
}

/// The message in an envelope.
fn enclosed(letter: &Letter) -> Option<Message> {
    let Message::Envelope(envelope) = &letter.message else { return None };
    let bytes: Vec<u8> = serde_json::from_value(json!(envelope.body.contents)["Message"]["bytes"].clone()).ok()?;
    Message::decode(&bytes).ok()
}

/// The ticket of a chunk that a carrier is delivering, with its receiver.
fn carried_chunk(letter: &Letter) -> Option<(usize, u64)> {
    let Some(Message::Chunk(ticket, _)) = enclosed(letter).filter(|_| is_carried(letter)) else { return None };
    Some((letter.to, ticket.0))
}

/// The same for a chunk that its receiver has taken, and now acknowledges.
fn taken_chunk(letter: &Letter) -> Option<(usize, u64)> {
    let Some(Message::Ack(ticket, _)) = enclosed(letter).filter(|_| !is_carried(letter)) else { return None };
    Some((letter.from, ticket.0))
}

fn envelopes_in(swarm: &mut Swarm, time: Duration) -> usize {
    let mut count = 0;
    swarm.run(time, |_| false, |_, letter| count += usize::from(matches!(letter.message, Message::Envelope(_))));
    count
}

#[test]
fn one_pair_that_cannot_connect_leaves_everybody_backed() {
    let is_unbacked = |seed| {
        let mut swarm = severed(seed);
        wait(&mut swarm, MINUTE);
        (0..480).any(|_| {
            wait(&mut swarm, ms(500));
            !swarm.peers().all(|peer| peer.snapshot().assurance.has_quorum)
        })
    };
    assert!(!(0..6).any(is_unbacked), "over a minute later a peer is not backed");
}

#[test]
fn a_pair_that_cannot_connect_stalls_nobody_starts_no_branch_and_is_counted() {
    for seed in 0..6 {
        let (mut whole, mut swarm) = (crowd(seed, charter(), 8, ms(500)), severed(seed));
        let before = swarm.history.clone();
        wait(&mut whole, MINUTE);
        wait(&mut swarm, MINUTE);
        assert!(10 * swarm.closed() >= 9 * whole.closed(), "{} epochs for {}", swarm.closed(), whole.closed());
        let seals = Vec::from_iter(swarm.history.values().filter(|seal| !before.contains_key(&seal.hash())));
        assert!(seals.iter().all(|seal| seal.lineage == seals[0].lineage && seal.roster.0.len() == 8), "seed {seed}");
        for peer in [ONE, OTHER] {
            let groups = seals.iter().flat_map(|seal| &seal.update).flat_map(|update| &update.groups);
            let counted = groups.flatten().filter(|it| it.contributor == id(peer).key).count();
            assert!(10 * counted >= 9 * seals.len(), "seed {seed}: counted {counted} times in {}", seals.len());
        }
    }
}

#[test]
fn nothing_takes_a_detour_before_a_pair_breaks_or_soon_after_it_mends() {
    let mut swarm = crowd(0, charter(), 8, ms(500));
    assert_eq!(envelopes_in(&mut swarm, MINUTE), 0);
    sever(&mut swarm, Some);
    assert!(envelopes_in(&mut swarm, MINUTE) > 0);
    swarm.tamper = Box::new(Some);
    wait(&mut swarm, ms(16_000));
    assert_eq!(envelopes_in(&mut swarm, MINUTE), 0);
}

#[test]
fn a_carrier_that_opens_detours_and_then_drops_all_is_replaced() {
    let mut swarm = crowd(0, charter(), 8, ms(500));
    // Only the last to be tried is honest.
    let mut hostile = BTreeSet::new();
    sever(&mut swarm, move |letter| {
        let is_message = is_carried(&letter) && enclosed(&letter).is_some();
        if is_message && hostile.len() < 5 {
            hostile.insert(letter.from);
        }
        Some(letter).filter(|letter| !is_message || !hostile.contains(&letter.from))
    });
    wait(&mut swarm, MINUTE);
    let mut taken = 0;
    swarm.run(MINUTE, |_| false, |_, letter| taken += usize::from(taken_chunk(letter).is_some()));
    assert!(taken > 30, "only {taken} chunks got through");
}

#[test]
fn no_envelope_is_read_twice_even_if_its_whole_detour_is_played_again() {
    let (mut swarm, mut carried, mut taken) = (severed(0), Vec::new(), BTreeSet::new());
    // Now and then one is dropped, which ends its detour.
    let mut count = 0;
    sever(&mut swarm, move |letter| {
        count += usize::from(carried_chunk(&letter).is_some());
        Some(letter).filter(|letter| count % 97 != 0 || carried_chunk(letter).is_none())
    });
    for _ in 0..400 {
        swarm.run(
            ms(200),
            |_| false,
            |swarm, letter| {
                if is_carried(letter) {
                    carried.push(letter.clone());
                    swarm.post_later(letter.clone());
                }
                assert!(taken_chunk(letter).is_none_or(|chunk| taken.insert(chunk)), "a chunk was taken twice");
            },
        );
        // What answers the replays is carried too, but is not played again.
        carried.retain(|letter| !json!(letter.message)["Envelope"]["body"]["contents"].is_string());
        carried.drain(..carried.len().saturating_sub(300));
        carried.iter().for_each(|letter| swarm.post_later(letter.clone()));
    }
    assert!(taken.len() > 50, "only {} chunks took the detour", taken.len());
}

/// Whether a chunk is taken that its carrier has held back for so long, while its sender was paused.
fn is_taken_after(time: Duration) -> bool {
    let (mut swarm, held) = (severed(0), Rc::new(RefCell::new(Vec::<Letter>::new())));
    wait(&mut swarm, MINUTE / 6);
    let hoard = held.clone();
    sever(&mut swarm, move |letter| {
        let mut hoard = hoard.borrow_mut();
        if letter.to == OTHER && is_carried(&letter) && (!hoard.is_empty() || carried_chunk(&letter).is_some()) {
            hoard.push(letter);
            return None;
        }
        Some(letter)
    });
    assert!(swarm.run(MINUTE, |_| !held.borrow().is_empty(), |_, _| {}));
    swarm.freeze(ONE, MINUTE);
    wait(&mut swarm, time);
    let (first, mut is_taken) = (held.borrow()[0].clone(), false);
    swarm.post_later(first.clone());
    swarm.run(ms(100), |_| false, |_, letter| is_taken |= taken_chunk(letter) == carried_chunk(&first));
    is_taken
}

#[test]
fn what_a_carrier_holds_back_for_as_long_as_a_silence_is_not_believed() {
    assert!(is_taken_after(ms(1000)));
    assert!(!is_taken_after(ms(3100)));
}

#[test]
fn a_carrier_can_change_neither_a_message_nor_its_chunk_nor_its_age() {
    let forgeries: [fn(&mut Letter); 4] = [
        |letter| letter.payload = Some(filled(0.5, CHUNK_LEN)),
        |letter| edit(letter, "/contents/Message/bytes/1", |ticket| json!(ticket.as_u64().unwrap() ^ 1)),
        |letter| edit(letter, "/after", |stamp| json!(stamp.as_u64().unwrap() + 1)),
        |letter| letter.from = if letter.from == 0 { 1 } else { 0 },
    ];
    for forge in forgeries {
        let (mut swarm, mut count) = (severed(0), 0);
        let forger = |swarm: &mut Swarm, letter: &Letter| {
            if carried_chunk(letter).is_some() {
                let mut forged = letter.clone();
                forge(&mut forged);
                // Just ahead of the true one. The swarm itself checks every state.
                swarm.inject(forged);
                count += 1;
            }
        };
        swarm.run(MINUTE / 4, |_| false, forger);
        assert!(count > 0 && swarm.refusals.iter().any(|(_, reason)| *reason == Refusal::Malformed));
        assert!(swarm.closes(5, ms(10_000)));
    }
}

fn edit(letter: &mut Letter, path: &str, change: impl Fn(&Value) -> Value) {
    let mut message = json!(letter.message);
    let field = message["Envelope"]["body"].pointer_mut(path).expect("there is such a field");
    *field = change(field);
    letter.message = serde_json::from_value(message).expect("it is still a message");
}

/// Knows everybody but `ONE` as a member.
struct WithoutOne;

impl Passes for WithoutOne {
    fn own(&self) -> Vec<u8> {
        Vec::new()
    }

    fn invitation(&self, peer: &PeerKey, pass: &[u8]) -> Option<InvitationId> {
        FakePasses.invitation(peer, pass)
    }

    fn member(&self, peer: &PeerKey, pass: &[u8]) -> Option<InvitationId> {
        self.invitation(peer, pass).filter(|_| *peer != id(ONE).key)
    }
}

#[test]
fn a_peer_whose_pass_is_refused_is_not_heard_through_a_carrier() {
    let mut swarm = severed(0);
    swarm.disk(OTHER).passes = Some(Arc::new(WithoutOne));
    swarm.reboot(OTHER);
    let mut tried = 0;
    swarm.run(
        MINUTE,
        |_| false,
        |_, letter| {
            tried += usize::from(letter.to == OTHER && is_carried(letter));
            assert!(letter.from != OTHER || is_carried(letter) || enclosed(letter).is_none());
        },
    );
    assert!(tried > 0);
}

const LOAD_BYTES: usize = 50_000;

/// An envelope that the life `writer` of peer `from` asks peer 0 to carry to `to`. It is fresh at `after_us`.
fn envelope(from: usize, writer: PeerId, to: usize, after_us: u64, contents: Value) -> Letter {
    let detour = 2 + u64::from(writer < id(to));
    let body =
        json!({ "from": writer, "to": id(to), "detour": detour, "sent": 0, "after": after_us, "contents": contents });
    let signature = FakeSigner(writer.key).sign(&Default::default());
    signed(letter(from, 0, json!({ "Envelope": { "body": body, "signature": signature, "running_bytes": 0 } })))
}

fn signed(mut letter: Letter) -> Letter {
    let Message::Envelope(envelope) = &mut letter.message else { unreachable!() };
    envelope.signature = FakeSigner(envelope.body.from.key).sign(&envelope.body.digest(id(0), None));
    letter
}

fn first_message(bytes: Vec<u8>) -> Value {
    json!({ "Message": { "number": 0, "traffic": Traffic::Control, "bytes": bytes } })
}

/// An envelope that `from` asks peer 0 to carry to `to`.
fn load(from: usize, to: usize) -> Letter {
    envelope(from, id(from), to, 0, first_message(vec![0; LOAD_BYTES]))
}

/// How many bytes peer 0 carries in so many seconds, if it is sent each of `loads` fifty times a second.
fn carried_bytes(swarm: &mut Swarm, loads: &[Letter], seconds: u64) -> u64 {
    let mut bytes = 0;
    for _ in 0..50 * seconds {
        loads.iter().for_each(|load| swarm.post_later(load.clone()));
        let count = |_: &mut Swarm, letter: &Letter| {
            let is_load = letter.from == 0 && is_carried(letter) && letter.message.encoded_len() > LOAD_BYTES;
            bytes += if is_load { LOAD_BYTES as u64 } else { 0 };
        };
        swarm.run(ms(20), |_| false, count);
    }
    bytes
}

#[test]
fn a_carrier_forwards_no_more_than_closed_epochs_have_earned() {
    const EPOCH_BYTES: u64 = 257 << 10;
    for (senders, shares) in [(1, 1), (8, 2)] {
        let (mut swarm, loads) = (settled(0), Vec::from_iter((0..senders).map(|it| load(100 + it, 1))));
        let before = swarm.closed();
        let bytes = carried_bytes(&mut swarm, &loads, 20);
        let most = shares * ((swarm.closed() - before + 5) * EPOCH_BYTES + 20 * (4 << 10));
        assert!((most / 2..=most).contains(&bytes), "{bytes} bytes were carried, and {most} may be");
        assert!(swarm.closes(3, RECOVERY));
    }
}

#[test]
fn one_invitation_cannot_use_up_a_carrier() {
    let mut swarm = settled(0);
    carried_bytes(&mut swarm, &[load(100, 1)], 10);
    let (flood, modest, mut count) = (load(100, 1), load(101, 2), 0);
    (0..100).for_each(|_| swarm.post_later(flood.clone()));
    (0..10).for_each(|_| swarm.post_later(modest.clone()));
    swarm.run(ms(20), |_| false, |_, letter| count += usize::from(letter.to == 2 && is_carried(letter)));
    assert_eq!(count, 10);
}

#[test]
fn a_carrier_queues_little_for_a_receiver_that_does_not_read() {
    let mut swarm = settled(0);
    swarm.tamper = Box::new(|letter| Some(letter).filter(|letter| !matches!(letter.message, Message::Taken(_))));
    let bytes = carried_bytes(&mut swarm, &[load(100, 1)], 40);
    assert!((1 << 20..5 << 20).contains(&bytes), "{bytes} bytes are unread");
}

#[test]
fn a_carrier_forwards_only_its_senders_own_envelopes_and_only_to_peers_that_it_knows() {
    let mut swarm = settled(0);
    let (borrowed, before) = (Letter { from: 101, ..load(100, 1) }, swarm.sent_to_nobody);
    assert_eq!(carried_bytes(&mut swarm, &[borrowed], 1), 0);
    swarm.inject(load(100, 102));
    assert_eq!(swarm.sent_to_nobody, before);
}

#[test]
fn a_carrier_forwards_nothing_that_is_too_long_for_its_receiver() {
    // Only a large model gives a budget for it. This carrier has just started, and so never needs the state.
    let large = Charter { model: Model::flat(1 << 20, 1.0), ..charter() };
    let mut swarm = Swarm::of(0, large, 1, |_| Box::new(Steady));
    swarm.now = swarm.now + ms(1);
    let mut is_carried = |bytes: usize| {
        // From its wire form, since so much JSON is slow.
        let mut letter = envelope(100, id(100), 101, 0, first_message((1..=8).collect()));
        let short = letter.message.encode();
        let at = short.windows(9).position(|it| it == [8, 1, 2, 3, 4, 5, 6, 7, 8]).expect("the contents are there");
        let contents = postcard::to_stdvec(&vec![0u8; bytes - short.len() + 5]).expect("bytes can be encoded");
        letter.message = Message::decode(&[&short[..at], &contents, &short[at + 9..]].concat()).expect("it is whole");
        assert_eq!(letter.message.encoded_len(), bytes);
        swarm.inject(Letter { from: 101, to: 0, message: Message::Knock, payload: None });
        let before = swarm.sent_to_nobody;
        swarm.inject(signed(letter));
        swarm.sent_to_nobody > before
    };
    // The carrier's running count is longer than the sender's.
    assert!(!is_carried(MAX_MESSAGE_BYTES));
    assert!(is_carried(3 << 20));
}

#[test]
fn a_carrier_goes_on_earning_after_its_longer_branch_has_lost() {
    let mut swarm = settled(0);
    swarm.set_trainer(0, Paced(ms(10)));
    swarm.tamper = Box::new(|letter| Some(letter).filter(|letter| letter.from != 0 && letter.to != 0));
    wait(&mut swarm, MINUTE);
    swarm.set_trainer(0, Steady);
    swarm.tamper = Box::new(Some);
    wait(&mut swarm, MINUTE / 3);
    let before = swarm.closed();
    let bytes = carried_bytes(&mut swarm, &[load(100, 1)], 20);
    assert!(swarm.history.values().any(|seal| seal.closed > swarm.closed() + 5), "the lost branch was longer");
    let epochs = swarm.closed() - before;
    assert!(epochs >= 10 && bytes >= epochs * (256 << 10), "{bytes} bytes were carried in {epochs} epochs");
}

#[test]
fn one_key_has_a_detour_for_only_one_life_at_a_time() {
    let mut swarm = settled(0);
    let lives = Vec::from_iter((0..8).map(|incarnation| PeerId { incarnation, ..id(100) }));
    let after_us = swarm.now.0.as_micros() as u64;
    // The carrier is in league with them.
    for contents in [json!({ "Accept": [] }), first_message(Message::Knock.encode())] {
        for &life in &lives {
            swarm.post_later(Letter { from: 0, to: 1, ..envelope(100, life, 1, after_us, contents.clone()) });
        }
    }
    let mut closed = BTreeSet::new();
    let note = |_: &mut Swarm, letter: &Letter| match &letter.message {
        Message::Envelope(it) if json!(it.body.contents) == json!("Close") => _ = closed.insert(it.body.to),
        _ => {}
    };
    swarm.run(ms(100), |_| false, note);
    assert_eq!(Vec::from_iter(closed), lives[..7]);
}

/// Knows that the invitation of `ONE` is revoked, once it is set.
#[derive(Default)]
struct Revoking(AtomicBool);

impl Passes for Revoking {
    fn own(&self) -> Vec<u8> {
        Vec::new()
    }

    fn invitation(&self, peer: &PeerKey, pass: &[u8]) -> Option<InvitationId> {
        FakePasses.invitation(peer, pass).filter(|&it| !self.knows_revoked(it))
    }

    fn knows_revoked(&self, invitation: InvitationId) -> bool {
        self.0.load(Ordering::Relaxed) && Some(invitation) == FakePasses.admitted_with(&id(ONE).key)
    }
}

#[test]
fn a_revocation_ends_the_detour_of_a_peer_that_says_nothing() {
    let (mut swarm, passes) = (severed(0), Arc::new(Revoking::default()));
    swarm.disk(OTHER).passes = Some(passes.clone());
    swarm.reboot(OTHER);
    wait(&mut swarm, MINUTE / 2);
    assert!(envelopes_in(&mut swarm, MINUTE / 6) > 0);
    swarm.freeze(ONE, MINUTE);
    wait(&mut swarm, ms(50));
    passes.0.store(true, Ordering::Relaxed);
    let mut is_closed = false;
    let note = |_: &mut Swarm, letter: &Letter| {
        is_closed |= letter.from == OTHER && json!(letter.message)["Envelope"]["body"]["contents"] == json!("Close");
    };
    swarm.run(ms(500), |_| false, note);
    assert!(is_closed);
}

#[test]
fn one_invitation_cannot_use_up_a_carrier_with_the_answers_that_it_draws() {
    let mut swarm = settled(0);
    // Peer 1 answers each of these, to say that it knows of no such detour.
    let (bait, modest, mut count) = (envelope(100, id(100), 1, 0, first_message(Vec::new())), load(101, 2), 0);
    (0..6000).for_each(|_| swarm.post_later(bait.clone()));
    wait(&mut swarm, ms(40));
    (0..15).for_each(|_| swarm.post_later(modest.clone()));
    swarm.run(ms(20), |_| false, |_, letter| count += usize::from(letter.to == 2 && is_carried(letter)));
    assert!(count == 15, "only {count} envelopes of a third invitation were carried");
}

#[test]
fn one_invitation_that_floods_everybody_leaves_them_a_share_of_a_carrier() {
    let bait = |to| envelope(100, id(100), to, 0, first_message(Vec::new()));
    for (flood, copies) in [([1, 2, 3].map(bait), 2000), ([1, 2, 3].map(|to| load(100, to)), 40)] {
        let (mut swarm, mut count) = (settled(0), 0);
        for _ in 0..2 {
            (0..copies).flat_map(|_| &flood).for_each(|letter| swarm.post_later(letter.clone()));
            wait(&mut swarm, ms(40));
        }
        (0..9).for_each(|_| swarm.post_later(load(1, 2)));
        let is_load = |it: &Letter| it.to == 2 && is_carried(it) && it.message.encoded_len() > LOAD_BYTES;
        swarm.run(ms(20), |_| false, |_, letter| count += usize::from(is_load(letter)));
        assert_eq!(count, 9);
    }
}

#[test]
#[should_panic(expected = "known issue LATE 3")]
fn two_invitations_cannot_use_up_a_carrier() {
    let (mut swarm, mut count) = (settled(0), 0);
    let (flood, modest) = ([load(100, 1), load(101, 1), load(100, 3), load(101, 3)], load(102, 2));
    (0..40).flat_map(|_| &flood).chain([&modest; 5]).for_each(|letter| swarm.post_later(letter.clone()));
    swarm.run(ms(20), |_| false, |_, letter| count += usize::from(letter.to == 2 && is_carried(letter)));
    assert!(count == 5, "known issue LATE 3: only {count} envelopes of a third invitation were carried");
}

/// Takes the strangers from 100 to 107 for machines of one invitation.
struct OneHousehold;

impl Passes for OneHousehold {
    fn own(&self) -> Vec<u8> {
        Vec::new()
    }

    fn invitation(&self, peer: &PeerKey, _: &[u8]) -> Option<InvitationId> {
        self.admitted_with(peer)
    }

    fn admitted_with(&self, peer: &PeerKey) -> Option<InvitationId> {
        FakePasses.admitted_with(&if (100..108).any(|it| id(it).key == *peer) { id(100).key } else { *peer })
    }
}

#[test]
fn one_invitation_cannot_stop_a_carrier_with_keys_that_read_nothing() {
    // Only a large model gives a budget for it at once.
    let large = Charter { model: Model::flat(1 << 20, 1.0).with_chunk_len(1 << 10), ..charter() };
    let mut swarm = Swarm::of(0, large, 1, |_| Box::new(Steady)).with_passes(Arc::new(OneHousehold));
    swarm.now = swarm.now + ms(1);
    let mut carried = |from, to, count| {
        swarm.inject(Letter { from: to, to: 0, message: Message::Knock, payload: None });
        let (load, before) = (load(from, to), swarm.sent_to_nobody);
        (0..count).for_each(|_| swarm.inject(load.clone()));
        swarm.sent_to_nobody - before
    };
    let unread_bytes = (101..108).map(|to| carried(100, to, 100)).sum::<usize>() * LOAD_BYTES;
    assert!((8 << 20..17 << 20).contains(&unread_bytes), "{unread_bytes} bytes are unread");
    assert_eq!(carried(200, 201, 10), 10);
}

#[test]
fn a_path_that_drops_only_large_packets_stalls_nobody() {
    let (mut whole, mut swarm) = (crowd(0, charter(), 8, ms(500)), crowd(0, charter(), 8, ms(500)));
    // All that follows a chunk is stuck behind it, until a knock opens a new connection.
    let mut is_stuck = false;
    swarm.tamper = Box::new(move |letter| {
        if is_direct(&letter) {
            is_stuck = letter.payload.is_some() || is_stuck && !matches!(letter.message, Message::Knock);
        }
        Some(letter).filter(|letter| !is_stuck || !is_direct(letter))
    });
    wait(&mut whole, 2 * MINUTE);
    wait(&mut swarm, 2 * MINUTE);
    let (closed, most) = (swarm.closed(), whole.closed());
    assert!(10 * closed >= 8 * most, "{closed} epochs for {most}");
}

/// Has these directions of the pair drop all that does not fit a small packet, and all that follows it on its connection.
fn narrow(swarm: &mut Swarm, directions: &'static [(usize, usize)]) {
    let mut stuck = BTreeSet::new();
    swarm.tamper = Box::new(move |letter| {
        let direction = (letter.from, letter.to);
        // Each of these may be the first on a new connection.
        if is_direct(&letter) && matches!(letter.message, Message::Knock | Message::Ping(_)) {
            stuck.clear();
        }
        if directions.contains(&direction) && (letter.payload.is_some() || letter.message.encoded_len() > 1400) {
            stuck.insert(direction);
        }
        Some(letter).filter(|_| !stuck.contains(&direction))
    });
}

/// Whether chunks keep off a narrow path after a minute, and the swarm keeps its speed. The path then mends.
fn is_avoided(seed: u64, version: u32, directions: &'static [(usize, usize)]) -> bool {
    let mut charter = charter();
    charter.clauses.version = version;
    let (mut whole, mut swarm) = (crowd(seed, charter.clone(), 8, ms(500)), crowd(seed, charter, 8, ms(500)));
    narrow(&mut swarm, directions);
    wait(&mut whole, 2 * MINUTE);
    wait(&mut swarm, MINUTE);
    let mut is_used = false;
    swarm.run(MINUTE, |_| false, |_, letter| is_used |= is_direct(letter) && letter.payload.is_some());
    let is_quick = 10 * swarm.closed() >= 8 * whole.closed();
    swarm.tamper = Box::new(Some);
    wait(&mut swarm, ms(16_000));
    assert_eq!(envelopes_in(&mut swarm, MINUTE / 6), 0);
    is_quick && !is_used
}

#[test]
fn a_detour_lasts_until_large_packets_pass() {
    for seed in 0..3 {
        assert!(is_avoided(seed, swarmstep_protocol::VERSION, &[(ONE, OTHER), (OTHER, ONE)]), "seed {seed}");
    }
}

#[test]
#[should_panic(expected = "known issue LATE 3")]
fn a_path_that_drops_large_packets_one_way_gets_a_detour_soon() {
    // Roles follow the charter's hash, and so its version.
    let is_soon = |seed| {
        (3000..=swarmstep_protocol::VERSION)
            .all(|it| is_avoided(seed, it, &[(OTHER, ONE)]) && is_avoided(seed, it, &[(ONE, OTHER)]))
    };
    assert!((0..3).all(is_soon), "known issue LATE 3: over a minute later chunks still take the narrow path");
}
