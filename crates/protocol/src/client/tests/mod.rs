//! Which state a visitor takes, what it does about peers that lie, die or stall, and what a peer will lend.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use super::*;
use crate::fixtures::*;
use crate::membership::lobby::Lobby;
use crate::peer::lender::{Lender, Sources};
use crate::replica::Replica;
use crate::replica::high_water_mark::Mark;
use crate::runtime::context::Context;
use crate::storage::Checkpoints;
use crate::transfer::Uplink;
use crate::wire::message::{Borrow, Catalogue, Holdings, Label, Ticket, Visit};
use crate::*;

mod in_time;
mod recoveries;
mod witnesses;

#[derive(Clone, Copy, PartialEq)]
enum Conduct {
    Honest,
    SendsWrongChunks,
    LendsAnotherState,
    CallsItsLastSaved,
    /// It goes on talking, but sends no chunk.
    Stalls,
    DiesAfterOneChunk,
    Dead,
    /// Only a wide search is told of it.
    Remote,
}

/// A peer that is at the last of its `seals`, and holds these checkpoints.
#[derive(Clone)]
struct Script {
    seals: Vec<Seal>,
    stored: Vec<Seal>,
    anchors: Vec<Anchor>,
    is_fresh: bool,
    has_open_vote: bool,
    reporters: Vec<PeerKey>,
    /// The orders of other logs that it has met.
    rivals: Vec<Anchor>,
    conduct: Conduct,
}

/// Epochs 0 to 4. The state of each is `chunks(epoch)`.
fn history() -> Vec<Seal> {
    let mut seals = vec![Seal::genesis(&CHARTER)];
    for epoch in 1..=4 {
        seals.push(sealed(closing(&seals[epoch - 1], u32::from(epoch == 1), &chunks(epoch as f32))));
    }
    seals
}

fn voter(index: u32) -> Voter {
    Voter { peer: peer(index).key, file: FileId(0), invitation: FakePasses.invitation(&peer(index).key, &[]).unwrap() }
}

fn certified(body: AnchorBody, voters: &Voters) -> Anchor {
    let cast = |it: &Voter| Cast::sign(&FakeSigner(it.peer), Phase::Precommit, Ballot(1), body.hash(), false, true);
    let votes = voters.list().iter().map(|voter| Some(cast(voter).vote)).collect();
    Anchor { body: body.into(), proof: Proof::Votes(Certificate { ballot: Ballot(1), votes }) }
}

/// The founder hands over to three voters, who save these epochs in turn. Each is its anchor's head too.
fn anchors(saved: &[usize]) -> Vec<Anchor> {
    let (seals, genesis, voters) = (history(), AnchorBody::genesis(&CHARTER), Voters::new((0..3).map(voter)));
    let id = |number| AnchorId { era: 0, number };
    let handover = AnchorBody { id: id(1), handover: genesis.hash(), voters: Some(voters.clone()), ..genesis.clone() };
    let saving = saved.iter().enumerate().map(|(at, &epoch)| {
        let past = saved[..at].iter().rev().map(|&past| seals[past].rank());
        let past = past.map(|Rank { epoch, closed, seal, .. }| PastFloor { epoch, closed, seal }).collect();
        let (id, head, floor) = (id(at as u64 + 2), seals[epoch].rank(), seals[epoch].checkpoint());
        certified(
            AnchorBody { id, handover: handover.hash(), head, floor, past, voters: None, ..genesis.clone() },
            &voters,
        )
    });
    [certified(handover.clone(), genesis.voters.as_ref().unwrap())].into_iter().chain(saving).collect()
}

/// A peer with no quorum that knows epoch 1 to be saved, unless it is at epoch 0.
fn script(tip: usize, stored: &[usize], conduct: Conduct) -> Script {
    let (seals, anchors) = (history(), anchors(&[1][..tip.min(1)]));
    let stored = stored.iter().map(|&epoch| seals[epoch].clone()).collect();
    Script {
        seals: seals[..=tip].into(),
        stored,
        anchors,
        is_fresh: false,
        has_open_vote: false,
        reporters: Vec::new(),
        rivals: Vec::new(),
        conduct,
    }
}

fn honest(tip: usize, stored: &[usize]) -> Script {
    script(tip, stored, Conduct::Honest)
}

fn saving(saved: &[usize], script: Script) -> Script {
    Script { anchors: anchors(saved), ..script }
}

/// A member that has trained alone from epoch 2, as far as epoch 9, and calls that saved.
fn loner() -> Script {
    let mut seals = history()[..=2].to_vec();
    for epoch in 3..=9 {
        seals.push(sealed(closing(&seals[epoch - 1], if epoch == 3 { 7 } else { 0 }, &chunks(epoch as f32))));
    }
    Script { stored: seals[9..].into(), seals, ..honest(2, &[]) }
}

impl Script {
    fn answer(&mut self, visit: Visit, index: u32, peers: &[Conduct]) -> Vec<(Message, Option<Payload>)> {
        let say = |visit| vec![(Message::Visit(Box::new(visit)), None)];
        let lend =
            |seals: &[Seal]| say(Visit::Loan(seals.iter().filter(|it| it.epoch.0 > 0).map(Seal::unchecked).collect()));
        let (tip, newest) = (&self.seals[self.seals.len() - 1], &self.anchors[self.anchors.len() - 1].body);
        let mut states = self.stored.iter().chain([tip]);
        match (visit, self.conduct) {
            (_, Conduct::Dead) | (Visit::Order(..), Conduct::Stalls) => Vec::new(),
            (Visit::Inquire { anchor, widely, .. }, _) => {
                let told = (0..).zip(peers).filter(|(_, conduct)| widely || **conduct != Conduct::Remote);
                say(Visit::Catalogue(Box::new(Catalogue {
                    anchors: self.anchors.iter().filter(|it| it.body.id > anchor).take(64).cloned().collect(),
                    orders: self
                        .anchors
                        .iter()
                        .filter(|it| it.signed_id().is_some())
                        .chain(&self.rivals)
                        .cloned()
                        .collect(),
                    warrants: Vec::new(),
                    holdings: Holdings {
                        anchor: newest.id,
                        is_fresh: self.is_fresh,
                        saved: self
                            .stored
                            .last()
                            .map(|seal| seal.checkpoint())
                            .filter(|_| tip.epoch.0 == 9 || self.conduct == Conduct::CallsItsLastSaved),
                        age: None,
                        has_open_vote: self.has_open_vote,
                        held: Some(newest.merit(tip)),
                        stored: self.stored.iter().map(|seal| seal.rank()).collect(),
                        mark: tip.epoch,
                        peers: peers.len() as u32,
                        voter: Some((voter(index), Vec::new())),
                        is_reading: false,
                        reporters: self.reporters.clone(),
                        ..Holdings::default()
                    },
                    addresses: told.filter_map(|(index, _)| info(index, true, 0).contact.address).collect(),
                })))
            }
            (Visit::Borrow(_), Conduct::LendsAnotherState) | (Visit::Borrow(Borrow::Newest), _) => {
                lend(std::slice::from_ref(tip))
            }
            (Visit::Borrow(Borrow::NewestFrom(head)), _) => {
                lend(self.seals.get(head.epoch.0 as usize..).unwrap_or_default())
            }
            (Visit::Borrow(Borrow::Exactly(rank)), _) => {
                states.find(|seal| seal.rank() == rank).map(|seal| lend(std::slice::from_ref(seal))).unwrap_or_default()
            }
            (Visit::Order(root, mut indices), conduct) => {
                let epoch = states.find(|seal| seal.state_root() == root).expect("only what was lent is ordered").epoch;
                let state = chunks(if conduct == Conduct::SendsWrongChunks { -1.0 } else { epoch.0 as f32 });
                if conduct == Conduct::DiesAfterOneChunk {
                    indices.truncate(1);
                    self.conduct = Conduct::Dead;
                }
                let label = |index| Label::Piece { root, index, catching_up: true };
                let piece = |index| (Message::Chunk(Ticket(0), label(index)), Some(state[index as usize].clone()));
                indices.into_iter().map(piece).collect()
            }
            (other, _) => panic!("a visitor does not say {other:?}"),
        }
    }
}

/// Drives a visitor that knows the first of these peers until it has an answer. Gives those whom it called liars too.
fn drive<T>(
    mut peers: Vec<Script>,
    send: impl FnOnce(&mut Visitor),
    mut answer: impl FnMut(&mut Visitor) -> Option<T>,
) -> (T, BTreeSet<u64>) {
    let (mut now, mut liars) = (Time::default(), BTreeSet::new());
    let conducts = Vec::from_iter(peers.iter().map(|peer| peer.conduct));
    let arrival = Arrival {
        charter: CHARTER.clone(),
        organiser: ORGANISER,
        verifier: Arc::new(FakeSigner(peer(99).key)),
        passes: Arc::new(FakePasses),
        addresses: Vec::from_iter(info(0, true, 0).contact.address),
        disk: OwnDisk::default(),
    };
    let mut visitor = Visitor::new(arrival, now);
    send(&mut visitor);
    while now.0 < Duration::from_secs(600) {
        now = now + Duration::from_millis(100);
        visitor.tick(now);
        if let Some(answer) = answer(&mut visitor) {
            return (answer, liars);
        }
        while let Some(action) = visitor.poll() {
            match action {
                Action::Greet(address) if peers[address.port() as usize].conduct != Conduct::Dead => {
                    visitor.handle(now, Event::Met(info(address.port().into(), true, 0).contact));
                }
                Action::Send { to, message: Message::Visit(visit), .. } => {
                    let index = to.id.incarnation as u32;
                    for (message, payload) in peers[index as usize].answer(*visit, index, &conducts) {
                        visitor.handle(now, Event::Received { from: to.id, message, payload });
                    }
                }
                Action::Note(Note::Refused { from: Some(from), .. }) => _ = liars.insert(from.incarnation),
                Action::Greet(_) | Action::Hangup(_) | Action::Send { message: Message::Ack(..), .. } => {}
                Action::Send { message: Message::Anchoring(_), .. } | Action::Note(Note::Conflict(_)) => {}
                other => panic!("a visitor takes no part in the run, but this one did {other:?}"),
            }
        }
    }
    panic!("the visit never ended");
}

/// Gives the epoch whose state was taken and whether that is called saved, and the liars.
fn visit(wish: Wish, peers: Vec<Script>) -> (Result<(u64, bool), VisitError>, BTreeSet<u64>) {
    let (outcome, liars) = drive(peers, |visitor| visitor.fetch(wish, (0..CHUNKS).collect()), Visitor::outcome);
    let taken = outcome.map(|StateCopy { seal, chunks: copied, is_saved, .. }| {
        let copied = Vec::from_iter(copied.unwrap().into_values());
        assert_eq!(Manifest::of(&copied), Manifest::of(&chunks(seal.epoch.0 as f32)));
        (seal.epoch.0, is_saved)
    });
    (taken, liars)
}

fn draft(wish: Wish, peers: Vec<Script>) -> Result<AnchorBody, VisitError> {
    let answer = |visitor: &mut Visitor| Some(visitor.outcome()?.map(|_| visitor.draft().unwrap().order));
    drive(peers, |visitor| visitor.verify(wish), answer).0
}

fn no_lender(epoch: u64, in_reach: &[u64]) -> VisitError {
    VisitError::NoLender { epoch: Epoch(epoch), in_reach: in_reach.iter().copied().map(Epoch).collect() }
}

#[test]
fn the_saved_checkpoint_is_the_one_that_the_newest_anchor_names_however_many_peers_hold_another() {
    assert_eq!(visit(Wish::Saved, vec![honest(4, &[3, 1]); 5]).0, Ok((1, true)));
    assert_eq!(visit(Wish::Saved, vec![honest(4, &[1]), saving(&[1, 3], honest(4, &[3]))]).0, Ok((3, true)));
    assert_eq!(visit(Wish::Saved, vec![honest(4, &[1]), saving(&[1, 3], honest(4, &[]))]).0, Err(no_lender(3, &[1])));
}

#[test]
fn a_floor_without_receipts_is_not_called_saved_on_one_peers_word() {
    let mut unsigned = saving(&[1, 3], honest(4, &[3]));
    let Anchor { body, proof: Proof::Votes(certificate) } = &mut unsigned.anchors[2] else { unreachable!() };
    for (vote, voter) in Arc::make_mut(&mut certificate.votes).iter_mut().zip(Voters::new((0..3).map(voter)).list()) {
        *vote = Some(Cast::sign(&FakeSigner(voter.peer), Phase::Precommit, Ballot(1), body.hash(), false, false).vote);
    }
    let claiming = Script { conduct: Conduct::CallsItsLastSaved, ..unsigned.clone() };
    assert_eq!(visit(Wish::Saved, vec![claiming.clone(), unsigned.clone(), unsigned.clone()]).0, Ok((3, false)));
    assert_eq!(visit(Wish::Saved, vec![claiming.clone(), claiming, unsigned]).0, Ok((3, true)));
}

#[test]
fn a_history_of_a_members_own_is_not_taken_for_saved_even_with_anchors_of_its_own() {
    assert_eq!(visit(Wish::Saved, vec![loner(), loner(), loner(), honest(3, &[1])]).0, Ok((1, true)));
    let mut forger = saving(&[1, 2], loner());
    let forged = AnchorBody { floor: forger.stored[0].checkpoint(), ..AnchorBody::clone(&forger.anchors[2].body) };
    forger.anchors[2].body = forged.into();
    assert_eq!(visit(Wish::Saved, vec![forger, honest(3, &[1])]), (Ok((1, true)), [0].into()));
}

/// Whether a visitor finds two logs, whichever of these peers it meets first.
fn finds_two_logs(one: Script, other: Script) -> [bool; 2] {
    [vec![one.clone(), other.clone()], vec![other, one]].map(|peers| {
        let (copy, _) = drive(peers, |visitor| visitor.fetch(Wish::Newest, vec![0]), Visitor::outcome);
        copy.unwrap().has_conflict
    })
}

#[test]
fn two_logs_are_found_whichever_is_met_first_and_a_log_that_is_only_behind_is_not_a_second() {
    let peer = |saved| saving(saved, honest(4, &[]));
    assert_eq!(finds_two_logs(peer(&[1, 2]), peer(&[1, 2, 4])), [false; 2]);
    assert_eq!(finds_two_logs(peer(&[1, 2]), peer(&[1, 3])), [true; 2]);
    assert_eq!(finds_two_logs(peer(&[1, 4]), peer(&[1, 2, 3])), [true; 2]);
}

#[test]
fn two_logs_are_found_that_parted_more_handovers_ago_than_go_in_a_message() {
    let peer = |handovers, parting| {
        let mut anchors = anchors(&[]);
        for number in 2..handovers {
            let last = &anchors[anchors.len() - 1].body;
            let (id, reached) = (AnchorId { era: 0, number }, Epoch(u64::from(number >= parting)));
            let body = AnchorBody { id, handover: last.hash(), reached, ..AnchorBody::clone(last) };
            anchors.push(certified(body, last.voters.as_ref().unwrap()));
        }
        Script { anchors, ..honest(4, &[]) }
    };
    assert_eq!(finds_two_logs(peer(200, 300), peer(180, 10)), [true; 2]);
    assert_eq!(finds_two_logs(peer(200, 300), peer(20, 300)), [false; 2]);
}

#[test]
fn two_logs_are_found_that_begin_with_two_orders_of_one_era() {
    // Two copies of the organiser's folder know nothing of each other's orders.
    let peer = |reached, anchors_since| {
        let (floor, voters) = (history()[1].checkpoint(), Voters::new((0..3).map(voter)));
        let order =
            crate::types::anchor::Order { era: 1, floor, head: Some(floor.rank), reached, voters: voters.clone() };
        let order = AnchorBody::genesis(&CHARTER).overruled(&CHARTER, order);
        let id = AnchorId { era: 1, number: anchors_since };
        let newest = certified(AnchorBody { id, handover: order.hash(), voters: None, ..order.clone() }, &voters);
        let proof = Proof::Organiser(FakeSigner(ORGANISER).sign(&order.hash()));
        let anchors = [Anchor { body: order.into(), proof }].into_iter().chain((anchors_since > 0).then_some(newest));
        Script { anchors: anchors.collect(), ..honest(4, &[]) }
    };
    for (one, other) in [(3, 5), (0, 5), (0, 0)] {
        assert_eq!(finds_two_logs(peer(Epoch(1), one), peer(Epoch(1), other)), [false; 2]);
        assert_eq!(finds_two_logs(peer(Epoch(1), one), peer(Epoch(2), other)), [true; 2]);
    }
}

#[test]
fn anchors_that_no_quorum_has_signed_are_not_a_second_log() {
    for handover in [None, Some(swarmstep_tensor::Hash::of(b"unknown"))] {
        let mut liar = saving(&[1, 2], honest(4, &[]));
        let body = AnchorBody::clone(&liar.anchors[2].body);
        let (floor, handover) = (history()[3].checkpoint(), handover.unwrap_or(body.handover));
        liar.anchors[2].body = AnchorBody { floor, handover, ..body }.into();
        let peers = vec![saving(&[1, 2], honest(4, &[])), liar];
        let (copy, _) = drive(peers, |visitor| visitor.fetch(Wish::Newest, vec![0]), Visitor::outcome);
        assert!(!copy.unwrap().has_conflict);
    }
}

#[test]
fn while_an_anchor_is_fresh_the_newest_state_is_on_its_voters_branch_and_not_on_a_longer_one() {
    let backed = Script { is_fresh: true, ..saving(&[1, 2], honest(4, &[])) };
    assert_eq!(visit(Wish::Newest, vec![loner(), backed]).0, Ok((4, false)));
    assert_eq!(visit(Wish::Newest, vec![loner(), honest(4, &[])]).0, Ok((9, false)));
}

#[test]
fn the_newest_state_descends_from_the_saved_checkpoint() {
    assert_eq!(visit(Wish::Newest, vec![loner(), saving(&[1, 3], honest(3, &[]))]).0, Ok((3, true)));
    assert_eq!(visit(Wish::Newest, vec![loner(), saving(&[1, 3], honest(2, &[]))]).0, Err(VisitError::NoState));
}

#[test]
fn the_newest_state_is_taken_from_whoever_is_furthest_even_at_epoch_0() {
    assert_eq!(visit(Wish::Newest, vec![honest(1, &[]), honest(1, &[]), honest(3, &[])]).0, Ok((3, false)));
    assert_eq!(visit(Wish::Newest, vec![honest(0, &[])]).0, Ok((0, false)));
}

#[test]
fn an_older_checkpoint_is_taken_only_if_it_is_anchored_and_otherwise_those_in_reach_are_listed() {
    let peers = vec![saving(&[1, 2, 4], honest(4, &[4, 3, 1])); 3];
    let epoch = |epoch| visit(Wish::Epoch(Epoch(epoch)), peers.clone()).0;
    assert_eq!((epoch(1), epoch(4)), (Ok((1, true)), Ok((4, true))));
    assert_eq!(epoch(2), Err(no_lender(2, &[1, 4])));
    assert_eq!(epoch(3), Err(VisitError::NotKept { epoch: Epoch(3), in_reach: vec![Epoch(1), Epoch(4)] }));
    assert_eq!(visit(Wish::Epoch(Epoch(3)), peers[..1].into()).0, Err(no_lender(3, &[1, 4])), "one voter cannot know");
}

#[test]
fn if_the_floor_is_gone_the_seals_of_the_other_states_in_reach_are_named() {
    let answer = |visitor: &mut Visitor| Some((visitor.outcome()?.is_err(), visitor.unanchored().to_string()));
    let peers = vec![saving(&[1, 2], honest(4, &[4, 1])); 3];
    let ((has_failed, named), _) = drive(peers, |visitor| visitor.fetch(Wish::Saved, vec![0]), answer);
    let expected = format!(": epoch 4 with --seal {}.", SealName::of(history()[4].hash()));
    assert!(has_failed && named.ends_with(&expected), "{named}");
}

#[test]
fn a_checkpoint_outside_the_anchored_history_is_had_by_its_seal_and_can_be_rolled_back_to() {
    let (peers, seal) = (vec![saving(&[1, 3], honest(4, &[3, 1])), loner()], loner().stored.remove(0));
    let wish = Wish::Seal(SealName::of(seal.hash()).to_string().parse().unwrap());
    assert_eq!(visit(wish, peers.clone()).0, Ok((9, false)));
    let order = draft(wish, peers.clone()).unwrap();
    assert!(order.is_rollback() && order.floor == seal.checkpoint());
    assert!(order.past.iter().all(|past| past.epoch < Epoch(3)), "it does not descend from epoch 3");
    assert!(order.past.iter().any(|past| past.epoch == Epoch(1)), "the two histories share epoch 1");
    assert!(matches!(visit(wish, peers[..1].into()).0, Err(VisitError::NoSuchSeal(_))));
}

#[test]
fn a_holder_that_the_first_peers_do_not_name_as_one_is_found() {
    let peers = vec![honest(3, &[]), honest(3, &[]), script(3, &[1], Conduct::Remote)];
    assert_eq!(visit(Wish::Saved, peers.clone()).0, Ok((1, true)));
    assert_eq!(visit(Wish::Epoch(Epoch(1)), peers).0, Ok((1, true)));
}

#[test]
fn with_nothing_saved_the_visitor_says_why() {
    let (epoch, unsaved) = (Epoch(1), saving(&[], honest(1, &[1])));
    assert_eq!(visit(Wish::Saved, vec![unsaved.clone(); 2]).0, Err(VisitError::NoneKnown), "two of three cannot know");
    assert_eq!(visit(Wish::Saved, vec![unsaved; 3]).0, Err(VisitError::NoneSavedYet { epoch, every: 10 }));
    assert_eq!(visit(Wish::Saved, vec![script(3, &[1], Conduct::Dead)]).0, Err(VisitError::NoAnswer));
}

#[test]
fn one_honest_holder_is_enough_and_without_one_the_visit_fails() {
    use Conduct::*;
    for conduct in [SendsWrongChunks, LendsAnotherState, Stalls, DiesAfterOneChunk] {
        let alone = visit(Wish::Saved, vec![script(3, &[1], conduct)]);
        let liars = BTreeSet::from_iter((conduct == SendsWrongChunks).then_some(0));
        assert_eq!(alone, (Err(no_lender(1, &[])), liars.clone()));
        assert_eq!(visit(Wish::Saved, vec![script(3, &[1], conduct), script(3, &[1], Honest)]).0, Ok((1, true)));
        assert_eq!(visit(Wish::Saved, vec![script(3, &[1], Honest), script(3, &[1], conduct)]).0, Ok((1, true)));
    }
}

#[test]
fn when_the_only_lender_of_the_newest_state_dies_the_next_best_is_taken() {
    let peers = vec![script(3, &[], Conduct::DiesAfterOneChunk), script(2, &[], Conduct::Honest)];
    assert_eq!(visit(Wish::Newest, peers).0, Ok((2, false)));
}

#[test]
fn a_recovery_gives_up_the_floor_only_if_no_peer_in_reach_says_that_it_has_what_follows_from_it() {
    let (seals, at) = (history(), |tip, conduct| saving(&[1, 3], script(tip, &[], conduct)));
    let recovery = |holder| draft(Wish::Best, vec![at(2, Conduct::Honest), at(4, holder)]);
    let order = recovery(Conduct::Remote).unwrap();
    assert_eq!((order.floor, order.head, order.reached), (seals[3].checkpoint(), seals[4].rank(), Epoch(4)));
    assert!(order.voters == Some(Voters::new([voter(0), voter(1)])) && !order.is_rollback());
    assert_eq!(recovery(Conduct::Stalls), Err(VisitError::NoState));
    let order = recovery(Conduct::Dead).unwrap();
    assert_eq!((order.floor, order.voters), (seals[2].checkpoint(), Some(Voters::new([voter(0)]))));
}

#[test]
fn a_branch_that_has_stopped_at_its_limit_is_exported_and_recovered_from_its_last_epoch() {
    let mut peer = honest(4, &[1]);
    let anchor = peer.anchors[1].body.clone();
    // As far as marks and updates together can take it.
    let (closed, epoch) = (anchor.head.closed + 65_535, Epoch(anchor.reached.0 + 2 * 65_536 - 1));
    let before = sealed(Body { closed, ..skipping(&peer.seals[4], 0, epoch) });
    let last = sealed(closing(&before, 0, &chunks(epoch.next().0 as f32)));
    assert!(!anchor.is_at_limit(&before) && anchor.is_at_limit(&last));
    peer.seals.push(last.clone());

    let peers = vec![honest(4, &[1]), peer];
    assert_eq!(visit(Wish::Newest, peers.clone()).0, Ok((last.epoch.0, false)));
    let order = draft(Wish::Best, peers).unwrap();
    assert_eq!((order.floor, order.head), (anchor.floor, last.rank()));
    assert!(!order.is_at_limit(&last));
}

#[test]
fn no_rollback_is_drafted_to_a_checkpoint_that_a_peer_only_says_that_it_holds() {
    let rollback = |conduct| draft(Wish::Epoch(Epoch(1)), vec![saving(&[1, 3], script(4, &[1], conduct))]);
    assert!(
        rollback(Conduct::Honest).is_ok_and(|order| order.is_rollback() && order.floor == history()[1].checkpoint())
    );
    assert_eq!(rollback(Conduct::SendsWrongChunks), Err(no_lender(1, &[])));
    assert_eq!(rollback(Conduct::Stalls), Err(no_lender(1, &[])));
}

/// A peer with the state of epoch 0 that has yet to say so.
struct Holder(Context, Replica, Lender);

impl Holder {
    fn new() -> Self {
        let (mut cx, genesis) = (context(peer(0)), Seal::genesis(&CHARTER));
        let mut replica = Replica::new(genesis.clone(), Mark::new(Epoch(0)));
        replica.resume(&mut cx, genesis, chunks(0.0).into());
        Self(cx, replica, Lender::default())
    }

    fn wait(&mut self, seconds: u64) {
        self.0.set_time(self.0.now + Duration::from_secs(seconds));
        self.2.advance(&mut self.0);
    }

    fn ask(&mut self, visit: Visit) -> Option<Visit> {
        let Self(cx, replica, lender) = self;
        let (checkpoints, lobby) = (&Checkpoints::default(), &Lobby::new(cx, &[]));
        lender.on_visit(
            cx,
            &Sources {
                replica,
                checkpoints,
                lobby,
                rounds: &Default::default(),
                plan: replica.tip().plan(),
                voter: None,
                has_open_vote: false,
                awaits_claim: false,
                reporters: Vec::new(),
            },
            peer(1),
            visit,
        );
        lender.advance(cx);
        cx.actions.drain(..).find_map(|action| match action {
            Action::Send { message: Message::Visit(visit), .. } => Some(*visit),
            _ => None,
        })
    }
}

#[test]
fn a_peer_that_has_announced_nothing_lends_what_it_has_and_does_not_call_its_anchor_fresh() {
    let mut holder = Holder::new();
    let answer = holder.ask(Visit::Inquire { anchor: AnchorId::default(), widely: true, orders: true });
    assert!(matches!(answer, Some(Visit::Catalogue(it)) if it.holdings.held.is_some() && !it.holdings.is_fresh));
    assert!(matches!(holder.ask(Visit::Borrow(Borrow::Newest)), Some(Visit::Loan(seals)) if seals.is_empty()));
}

#[test]
fn a_loan_outlasts_a_full_uplink_and_ends_when_it_is_not_used() {
    let (mut holder, order) = (Holder::new(), Visit::Order(CHARTER.initial_state.root(), vec![0]));
    holder.ask(Visit::Borrow(Borrow::Newest));
    assert!(holder.ask(order.clone()).is_none() && !holder.2.is_starved(&holder.0));
    holder.wait(60);
    assert!(holder.2.is_starved(&holder.0) && holder.2.serve(&mut holder.0, &mut Uplink::default()));
    assert!(matches!(holder.0.actions.pop_back(), Some(Action::Send { payload: Some(_), .. })));
    holder.wait(60);
    assert!(matches!(holder.ask(order), Some(Visit::Recalled(_))));
}
