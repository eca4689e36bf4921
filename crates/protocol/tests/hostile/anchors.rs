//! One member forges anchors, orders and receipts, or abuses its turn as the leader.

use std::cell::RefCell;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use serde_json::{Value, json};
use swarmstep_protocol::{
    Anchor, AnchorBody, AnchorError, AnchorId, Ballot, Cast, Certificate, Computed, Epoch, FakeSigner, Message, Note,
    Order, Peer, PeerKey, Phase, Proof, Refusal, Signer, Vote, Voters,
};
use swarmstep_tensor::Hash;

use crate::forger::kind;
use crate::swarm::{Letter, ORGANISER, PEERS, Swarm, Trainer, charter, id};
use crate::{FREEZE, RECOVERY, edited, leader, letter, others, settled, strike};

const MEMBER: usize = 1;
const VICTIM: usize = 2;

/// The anchor that could come next, if it handed over to `MEMBER` alone.
fn takeover(swarm: &Swarm) -> AnchorBody {
    let (log, voters) = (swarm.peer(VICTIM).anchors(), Some(Voters::new(swarm.peer(MEMBER).voter())));
    let id = AnchorId { number: log.id().number + 1, ..log.id() };
    let handover = if log.newest().voters.is_some() { log.newest().hash() } else { log.newest().handover };
    AnchorBody { id, handover, voters, ..log.newest().clone() }
}

/// `body` with the vote that `vote` gives for each voter.
fn certified(swarm: &Swarm, body: &AnchorBody, vote: impl Fn(PeerKey) -> Option<Vote>) -> Anchor {
    let votes = swarm.peer(VICTIM).anchors().voters().list().iter().map(|voter| vote(voter.peer)).collect();
    Anchor { body: Arc::new(body.clone()), proof: Proof::Votes(Certificate { ballot: Ballot(1), votes }) }
}

fn vote(key: PeerKey, phase: Phase, ballot: u64, body: &AnchorBody, forgot: bool) -> Vote {
    Cast::sign(&FakeSigner(key), phase, Ballot(ballot), body.hash(), forgot, false).vote
}

fn is_accepted(swarm: &mut Swarm, anchor: &Anchor) -> bool {
    swarm.inject(Letter { from: MEMBER, to: VICTIM, message: Message::order(anchor.clone()), payload: None });
    swarm.peer(VICTIM).anchors().anchor() == anchor
}

#[test]
fn an_anchor_needs_a_quorum_of_precommits_for_itself_in_one_ballot_with_their_flags_as_signed() {
    let mut swarm = settled(0);
    let (body, other, own) = (takeover(&swarm), swarm.peer(VICTIM).anchors().newest().clone(), id(MEMBER).key);
    let real = |key| vote(key, Phase::Precommit, 1, &body, false);
    type VoteOf<'a> = &'a dyn Fn(PeerKey) -> Option<Vote>;
    let forgeries: [(&str, VoteOf); 8] = [
        ("half of the votes", &|key| [own, id(0).key].contains(&key).then(|| real(key))),
        ("one voter's signature for all", &|_| Some(real(own))),
        ("prevotes", &|key| Some(vote(key, Phase::Prevote, 1, &body, false))),
        ("another ballot's votes", &|key| Some(vote(key, Phase::Precommit, 2, &body, false))),
        ("another anchor's votes", &|key| Some(vote(key, Phase::Precommit, 1, &other, false))),
        ("a quorum that has forgotten", &|key| Some(vote(key, Phase::Precommit, 1, &body, key != own))),
        ("marks taken off", &|key| Some(Vote { forgot: false, ..vote(key, Phase::Precommit, 1, &body, true) })),
        ("receipts added", &|key| Some(Vote { holds: true, ..real(key) })),
    ];
    for (what, forged) in forgeries {
        let anchor = certified(&swarm, &body, forged);
        assert!(!is_accepted(&mut swarm, &anchor), "an anchor was accepted with {what}");
    }
    assert!(swarm.refusals.contains(&(Some(id(MEMBER)), Refusal::Anchor(AnchorError::Unsigned))));
    for proof in [Proof::Charter, Proof::Organiser(FakeSigner(ORGANISER).sign(&body.hash()))] {
        assert!(!is_accepted(&mut swarm, &Anchor { body: Arc::new(body.clone()), proof }));
    }
    let genuine = certified(&swarm, &body, |key| Some(real(key)));
    assert!(is_accepted(&mut swarm, &genuine));
}

#[test]
fn an_order_needs_the_organisers_signature_on_itself_and_for_this_run() {
    let mut swarm = settled(1);
    let newest = swarm.peer(VICTIM).anchors().newest().clone();
    let voters = Voters::new(swarm.peer(MEMBER).voter());
    let order = Order { era: 1, floor: newest.floor, head: None, reached: Epoch(0), voters };
    let body = newest.overruled(&charter(), order);
    let signed = |body: &AnchorBody, key, digest: Hash| Anchor {
        body: Arc::new(body.clone()),
        proof: Proof::Organiser(FakeSigner(key).sign(&digest)),
    };
    let foreign = AnchorBody { handover: Hash::of(b"another run"), ..body.clone() };
    let forgeries = [
        signed(&body, id(MEMBER).key, body.hash()),
        signed(&body, ORGANISER, foreign.hash()),
        signed(&foreign, ORGANISER, foreign.hash()),
        certified(&swarm, &body, |key| Some(vote(key, Phase::Precommit, 1, &body, false))),
        Anchor { body: Arc::new(body.clone()), proof: Proof::Charter },
    ];
    for (place, forgery) in forgeries.iter().enumerate() {
        assert!(!is_accepted(&mut swarm, forgery), "forgery {place} was accepted");
    }
    assert!(is_accepted(&mut swarm, &signed(&body, ORGANISER, body.hash())));
}

#[test]
fn nothing_is_called_saved_that_only_two_hold_when_a_third_passes_off_their_receipts_as_its_own() {
    let mut swarm = settled(3);
    let [liar, full] = [1, 2].map(|place| (leader(&swarm) + place) % PEERS);
    [liar, full].into_iter().for_each(|index| swarm.disk(index).is_full = true);
    let stored = swarm.history.values().map(|seal| seal.epoch).max().expect("there are seals");
    swarm.tamper =
        Box::new(move |letter| Some(letter).filter(|it| it.from != liar || kind(&it.message) != "Anchoring.Report"));
    let mut lies = 0;
    swarm.run(
        Duration::from_secs(60),
        |_| false,
        |swarm, sent| {
            let report = json!(sent.message)["Anchoring"]["Report"].clone();
            if sent.from == liar || report["holds"].as_array().is_none_or(Vec::is_empty) {
                return;
            }
            // It passes a holder's report off as its own, and as that of strangers, who have signed nothing.
            for from in [liar, PEERS, PEERS + 1] {
                swarm.inject(Letter { from, ..sent.clone() });
            }
            let mut anchor = json!(swarm.peer(liar).anchors().anchor());
            let votes = anchor.pointer_mut("/proof/Votes/votes").and_then(Value::as_array_mut).into_iter().flatten();
            votes.filter(|vote| !vote.is_null()).for_each(|vote| vote["holds"] = json!(true));
            let news = json!({ "Anchoring": { "News": { "anchors": [anchor], "after": AnchorId::default() } } });
            others(liar).for_each(|to| swarm.inject(letter(liar, to, news.clone())));
            lies += 1;
        },
    );
    assert!(lies > 10 && swarm.closed() > 10, "{lies} lies in {} epochs", swarm.closed());
    assert!(swarm.peer(full).anchors().newest().head.closed > 10, "the lies have held up the anchors");
    assert!(!swarm.notes.iter().any(|(_, note)| matches!(note, Note::Saved { epoch, .. } if *epoch > stored)));
    assert!((0..PEERS).all(|index| swarm.peer(index).anchors().saved().is_some_and(|it| it.rank.epoch <= stored)));
}

/// Whether any honest voter prevotes what the leader makes of its proposals with `spoil`, which is given the proposal and
/// the last anchor, and may leave it as it is.
pub fn is_prevoted(mut swarm: Swarm, spoil: impl Fn(&AnchorBody, &AnchorBody) -> Option<AnchorBody> + 'static) -> bool {
    let (member, spoiled) = (leader(&swarm), Rc::new(RefCell::new(Vec::new())));
    let (sent, last) = (spoiled.clone(), Rc::new(RefCell::new(swarm.peer(member).anchors().newest().clone())));
    let known = last.clone();
    swarm.tamper = Box::new(move |letter| {
        let edit = |body: &mut Value| {
            let Some(new) = spoil(&serde_json::from_value(body.clone()).expect("a body"), &known.borrow()) else {
                return;
            };
            sent.borrow_mut().push(json!(new.hash()));
            *body = json!(new);
        };
        let forged = (letter.from == member).then(|| edited(&letter, "/Anchoring/Call/proposal/body", edit));
        Some(forged.flatten().unwrap_or(letter))
    });
    let mut is_prevoted = false;
    swarm.run(
        Duration::from_secs(20),
        |_| false,
        |swarm, letter| {
            *last.borrow_mut() = swarm.peer(member).anchors().newest().clone();
            let value = &json!(letter.message)["Anchoring"]["Report"]["prevote"]["value"];
            is_prevoted |= spoiled.borrow().contains(value);
        },
    );
    assert!(!spoiled.borrow().is_empty(), "the chance never came");
    is_prevoted
}

#[test]
fn voters_refuse_a_floor_that_claims_more_updates_at_an_earlier_epoch() {
    let moved_to = |epoch: Option<Epoch>| {
        move |body: &AnchorBody, last: &AnchorBody| {
            let mut body = Some(body.clone()).filter(|body| body.floor != last.floor)?;
            body.floor.rank.epoch = epoch.unwrap_or(body.floor.rank.epoch);
            Some(body)
        }
    };
    assert!(is_prevoted(settled(4), moved_to(None)), "a true floor is prevoted");
    assert!(!is_prevoted(settled(4), moved_to(Some(Epoch(1)))));
}

#[test]
fn voters_refuse_a_head_from_before_the_last_anchors() {
    let mut swarm = settled(5);
    let old = swarm.peer(VICTIM).anchors().newest().clone();
    assert!(swarm.run(RECOVERY, |swarm| swarm.peer(VICTIM).anchors().newest().head > old.head, |_, _| {}));
    let gone_back = move |body: &AnchorBody, last: &AnchorBody| {
        Some(AnchorBody { id: body.id, handover: body.handover, head: old.head, round: old.round, ..last.clone() })
    };
    assert!(!is_prevoted(swarm, gone_back));
}

/// Whether checkpoints are still saved while `member` edits what it sends at this JSON pointer.
fn goes_on_saving(mut swarm: Swarm, member: usize, pointer: &'static str, value: Value) -> bool {
    swarm.tamper = Box::new(move |letter| {
        let forged = edited(&letter, pointer, |field| *field = value.clone());
        Some(forged.filter(|_| letter.from == member).unwrap_or(letter))
    });
    let (honest, goal) = ((member + 1) % PEERS, swarm.closed() + 10);
    let has_saved = |swarm: &Swarm| swarm.peer(honest).anchors().saved().is_some_and(|it| it.rank.closed >= goal);
    swarm.run(RECOVERY, has_saved, |_, _| {})
}

#[test]
fn a_leader_that_proposes_the_highest_ballot_or_nothing_is_replaced() {
    for (pointer, value) in
        [("/Anchoring/Call/proposal/ballot", json!(u64::MAX)), ("/Anchoring/Call/proposal", Value::Null)]
    {
        let swarm = settled(6);
        let member = leader(&swarm);
        assert!(goes_on_saving(swarm, member, pointer, value), "{pointer}");
    }
}

#[test]
fn a_voter_that_reports_a_high_ballot_holds_up_no_anchor() {
    for ballot in [1 << 20, u64::MAX - 1, u64::MAX] {
        let swarm = settled(7);
        let member = (leader(&swarm) + 1) % PEERS;
        assert!(goes_on_saving(swarm, member, "/Anchoring/Report/ballot", json!(ballot)), "ballot {ballot}");
    }
}

#[test]
fn a_leader_that_wakes_still_has_the_lock_that_its_voters_will_not_send_it_again() {
    let mut swarm = settled(8);
    let mut locked = Value::Null;
    strike(&mut swarm, |swarm, letter| {
        locked = json!(letter.message).pointer("/Anchoring/Report/precommit/ballot")?.clone();
        // Everybody sleeps, so that nobody turns to another leader.
        (0..PEERS).for_each(|index| swarm.freeze(index, FREEZE));
        Some(())
    });
    let before = swarm.peer(VICTIM).anchors().id();
    assert!(swarm.run(RECOVERY, |swarm| swarm.peer(VICTIM).anchors().id() > before, |_, _| {}));
    assert_eq!(json!(swarm.peer(VICTIM).anchors().anchor().proof)["Votes"]["ballot"], locked);
}

/// Never finishes a batch, so the round stays open.
struct Stuck;

impl Trainer for Stuck {
    fn compute(&mut self, _: &Peer, _: Epoch, first_sample: u64) -> (Duration, Computed) {
        (Duration::from_secs(3600), Computed::consecutive(first_sample, 4))
    }
}

#[test]
fn an_anchor_that_arrives_a_minute_late_backs_nobody_though_its_round_is_still_open() {
    let mut swarm = settled(0);
    let run = |swarm: &mut Swarm, seconds| swarm.run(Duration::from_secs(seconds), |_| false, |_, _| {});
    // Peers that hear nothing of each other's votes try a detour, which would carry the anchors too.
    let is_anchoring =
        |letter: &Letter| ["Anchoring", "Envelope"].iter().any(|it| kind(&letter.message).starts_with(it));
    (0..PEERS).for_each(|index| swarm.set_trainer(index, Stuck));
    run(&mut swarm, 10);
    assert!(swarm.peer(VICTIM).snapshot().assurance.has_quorum);
    swarm.tamper = Box::new(move |letter| Some(letter).filter(|it| !is_anchoring(it) || it.to != VICTIM));
    run(&mut swarm, 20);
    swarm.tamper = Box::new(move |letter| Some(letter).filter(|it| !is_anchoring(it)));
    run(&mut swarm, 60);

    let missed = swarm.peer(MEMBER).anchors().anchor().clone();
    assert!(missed.body.id > swarm.peer(VICTIM).anchors().id());
    let news = json!({ "Anchoring": { "News": { "anchors": [missed], "after": AnchorId::default() } } });
    swarm.inject(letter(MEMBER, VICTIM, news));
    run(&mut swarm, 1);
    assert_eq!(swarm.peer(VICTIM).anchors().anchor(), &missed);
    assert!(!swarm.peer(VICTIM).snapshot().assurance.has_quorum);
}

#[test]
fn a_voter_that_missed_the_lock_is_sent_it_again_with_the_next_ballot() {
    let mut swarm = settled(0);
    let part = |letter: &Letter, name: &str| json!(letter.message)["Anchoring"]["Call"][name].clone();
    let is_lost = move |letter: &Letter| !part(letter, "lock").is_null() && part(letter, "proposal").is_null();
    swarm.tamper = Box::new(move |letter| Some(letter).filter(|it| !is_lost(it)));
    let (mut missed, mut resent) = (None, None);
    swarm.run(
        Duration::from_secs(20),
        |_| false,
        |_, letter| {
            if is_lost(letter) {
                missed.get_or_insert(part(letter, "lock"));
            } else if missed.is_some() && !part(letter, "proposal").is_null() {
                resent.get_or_insert(part(letter, "lock"));
            }
        },
    );
    assert_eq!(resent.expect("another ballot is begun"), missed.expect("there is a lock"));
}
