//! A member asks a peer to pass papers on. What that costs the peer does not grow with what the member asks for.

use std::net::SocketAddr;

use serde_json::{Value, json};
use swarmstep_protocol::Message;

use crate::swarm::{Letter, PEERS, Swarm, id};
use crate::{RECOVERY, STRANGER, cost_of, edited, letter, settled, strike};

fn strangers(count: usize) -> Value {
    json!((100..100 + count).map(id).collect::<Vec<_>>())
}

/// Papers that tell peer 0 nothing new, and are to go to a thousand others.
fn old_papers(swarm: &Swarm, seals: Value, addresses: usize) -> Letter {
    let (tip, addresses) =
        (swarm.peer(0).snapshot().tip.hash(), vec![SocketAddr::from(([127, 0, 0, 1], 1)); addresses]);
    let papers = json!({ "seals": seals, "tip": tip, "round": null, "addresses": [], "pass_to": strangers(1000) });
    let mut letter = letter(STRANGER, 0, json!({ "Papers": papers }));
    let Message::Papers(papers) = &mut letter.message else { unreachable!() };
    papers.addresses = addresses;
    letter
}

fn assert_cheap(swarm: &mut Swarm, letter: &Letter) {
    let (bytes, (_, peak)) = (letter.message.encoded_len() as u64, cost_of(swarm, letter));
    assert!(peak < 20 * bytes + (4 << 20), "{peak} bytes of memory for one message of {bytes}");
}

#[test]
fn addresses_in_papers_are_not_copied_for_each_receiver() {
    let mut swarm = settled(0);
    let letter = old_papers(&swarm, json!([]), 20_000);
    assert_cheap(&mut swarm, &letter);
}

/// How many messages go to peers that do not exist, because of `letter`.
fn passed_on(swarm: &mut Swarm, letter: Letter) -> usize {
    let before = swarm.sent_to_nobody;
    swarm.inject(letter);
    swarm.sent_to_nobody - before
}

#[test]
fn seals_that_a_peer_has_not_checked_are_not_passed_on() {
    let mut swarm = settled(0);
    let mut packed = json!(swarm.peer(0).snapshot().tip.packed(None));
    packed["proposal"]["changes"]["rest"]["deciders"] = strangers(1000);
    let letter = old_papers(&swarm, json!([packed]), 0);
    assert_eq!(passed_on(&mut swarm, letter), 0);
}

#[test]
fn true_news_is_passed_on_once_to_each_receiver_and_to_no_more_than_the_uplink_bears() {
    const ASKED: usize = 30_000;
    for (receivers, expected) in [(json!(vec![id(100); ASKED]), 1..=1), (strangers(ASKED), PEERS..=ASKED / 2)] {
        let mut swarm = settled(0);
        strike(&mut swarm, |swarm, sent| {
            let Message::Papers(papers) = &sent.message else { return None };
            let is_news = !papers.seals.is_empty() && papers.tip != swarm.peer(sent.to).snapshot().tip.hash();
            let forged = edited(sent, "/Papers/pass_to", |list| *list = receivers.clone()).filter(|_| is_news)?;
            let count = passed_on(swarm, Letter { from: STRANGER, ..forged });
            assert!(expected.contains(&count), "{count} copies");
            Some(())
        });
        assert!(swarm.closes(2, RECOVERY));
    }
}

#[test]
fn a_relay_that_has_the_news_already_still_passes_it_on_for_its_groups_leader_and_only_once() {
    let (mut swarm, mut leaders) = (settled(0), [None; PEERS]);
    strike(&mut swarm, |swarm, sent| {
        if json!(sent.message)["Round"][1]["Notice"].is_object() {
            leaders[sent.to] = Some(sent.from);
        }
        let Message::Papers(papers) = &sent.message else { return None };
        let is_news = !papers.seals.is_empty() && papers.tip != swarm.peer(sent.to).snapshot().tip.hash();
        (is_news && leaders[sent.to] == Some(sent.from)).then_some(())?;
        swarm.inject(Letter { from: STRANGER, ..sent.clone() });
        let asked = edited(sent, "/Papers/pass_to", |list| *list = strangers(3))?;
        let copies = [STRANGER, sent.from, sent.from].map(|from| passed_on(swarm, Letter { from, ..asked.clone() }));
        assert_eq!(copies, [0, 3, 0]);
        Some(())
    });
    assert!(swarm.closes(2, RECOVERY));
}
