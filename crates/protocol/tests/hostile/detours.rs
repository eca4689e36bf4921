//! Two peers cannot connect, and talk through a carrier. The carrier may be hostile, and so may those who use it.

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use serde_json::{Value, json};
use swarmstep_protocol::{FakePasses, FakeSigner, InvitationId, Message, Passes, PeerKey, Refusal, Signer, Traffic};

use crate::known_issues::{crowd, wait};
use crate::swarm::{CHUNK_LEN, Letter, Swarm, charter, filled, id};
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

/// An envelope that `from` asks peer 0 to carry to `to`.
fn load(from: usize, to: usize) -> Letter {
    let contents = json!({ "Message": { "number": 0, "traffic": Traffic::Control, "bytes": vec![0; LOAD_BYTES] } });
    let body = json!({ "from": id(from), "to": id(to), "detour": 2, "sent": 0, "after": 0, "contents": contents });
    let signer = FakeSigner(id(from).key);
    let envelope = json!({ "body": body, "signature": signer.sign(&Default::default()), "running_bytes": 0 });
    let mut letter = letter(from, 0, json!({ "Envelope": envelope }));
    let Message::Envelope(envelope) = &mut letter.message else { unreachable!() };
    envelope.signature = signer.sign(&envelope.body.digest(id(0), None));
    letter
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
