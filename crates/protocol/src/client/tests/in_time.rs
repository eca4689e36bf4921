//! Visits during which time matters: the links are thin, the log is long, or the swarm changes meanwhile.

use super::*;
use crate::types::anchor::{AnchorLog, Floor};
use crate::types::charter::Halt;
use crate::types::time::ms;
use crate::wire::message::{AnchorMessage, Read};

/// What a handover of 32 voters takes of a 10 Mbit/s uplink.
const CABLE: Duration = Duration::from_micros(3200);
/// Half a year's.
const HANDOVERS: u64 = 17_500;

/// A visitor that knows every peer's address, and peers whose answers queue on their uplinks.
pub(super) struct Scene {
    pub visitor: Visitor,
    pub peers: Vec<Script>,
    now: Time,
    /// When the peers' newest anchor was made.
    anchored_at: Option<Time>,
    /// The floor that the voters name if they are read, if they can be reached.
    read_floor: Option<Floor>,
    halt: Option<Halt>,
    time_per_anchor: Duration,
    /// How long the answers of the three voters take beyond that.
    voters_delay: Duration,
    anchors_sent: u64,
    in_flight: Vec<(Time, PeerId, Message, Option<Payload>)>,
}

impl Scene {
    pub fn new(peers: Vec<Script>) -> Self {
        let arrival = Arrival {
            charter: CHARTER.clone(),
            organiser: ORGANISER,
            verifier: Arc::new(FakeSigner(peer(99).key)),
            passes: Arc::new(FakePasses),
            addresses: (0..peers.len() as u32).filter_map(|index| info(index, true, 0).contact.address).collect(),
            disk: OwnDisk::default(),
        };
        let (visitor, now) = (Visitor::new(arrival, Time::default()), Time::default());
        let (time_per_anchor, voters_delay, in_flight) = (CABLE, Duration::ZERO, Vec::new());
        let (anchored_at, read_floor, halt) = (None, None, None);
        Self {
            anchored_at,
            read_floor,
            halt,
            visitor,
            peers,
            now,
            time_per_anchor,
            voters_delay,
            anchors_sent: 0,
            in_flight,
        }
    }

    fn step(&mut self) {
        self.now = self.now + ms(100);
        let now = self.now;
        self.visitor.tick(now);
        for (at, from, message, payload) in std::mem::take(&mut self.in_flight) {
            self.visitor.handle(now, Event::Heard(from));
            match at <= now {
                true => self.visitor.handle(now, Event::Received { from, message, payload }),
                false => self.in_flight.extend([(at, from, message, payload)]),
            }
        }
        while let Some(action) = self.visitor.poll() {
            match action {
                Action::Greet(address) if self.peers[address.port() as usize].conduct != Conduct::Dead => {
                    self.visitor.handle(now, Event::Met(info(address.port().into(), true, 0).contact));
                }
                Action::Send { to, message: Message::Visit(visit), .. } => self.answer(to.id, *visit),
                Action::Send { to, message: Message::Anchoring(message), .. } => {
                    if let (AnchorMessage::Read(number, Read::Ask(_)), Some(floor)) = (*message, self.read_floor) {
                        let answer = Message::Anchoring(Box::new(AnchorMessage::Read(number, Read::Answer(floor))));
                        self.in_flight.push((now, to.id, answer, None));
                    }
                }
                _ => {}
            }
        }
    }

    fn answer(&mut self, peer: PeerId, visit: Visit) {
        let index = peer.incarnation as u32;
        for (mut message, payload) in self.peers[index as usize].answer(visit, index, &[]) {
            let anchors = match &message {
                Message::Visit(visit) if let Visit::Catalogue(catalogue) = &**visit => catalogue.anchors.len() as u32,
                _ => 0,
            };
            self.anchors_sent += u64::from(anchors);
            let free_at = self.in_flight.iter().filter(|it| it.1 == peer).map(|it| it.0).fold(self.now, Time::max);
            if let Message::Visit(visit) = &mut message
                && let Visit::Catalogue(catalogue) = &mut **visit
            {
                catalogue.holdings.age = self.anchored_at.map(|at| (self.now - at).into());
                catalogue.holdings.halt = self.halt;
                catalogue.holdings.version = if self.anchored_at.is_some() { crate::VERSION } else { 0 };
            }
            let delay = if index < 3 { self.voters_delay } else { Duration::ZERO };
            self.in_flight.push((free_at + self.time_per_anchor * anchors + delay, peer, message, payload));
        }
    }

    pub fn pass(&mut self, seconds: u64) {
        (0..10 * seconds).for_each(|_| self.step());
    }

    pub fn until<T>(&mut self, mut answer: impl FnMut(&mut Visitor) -> Option<T>) -> T {
        while self.now.0 < Duration::from_secs(3600) {
            self.step();
            if let Some(answer) = answer(&mut self.visitor) {
                return answer;
            }
        }
        panic!("the visit never ended");
    }

    pub fn export(&mut self) -> StateCopy {
        self.visitor.fetch(Wish::Saved, (0..CHUNKS).collect());
        self.until(Visitor::outcome).unwrap()
    }

    pub fn draft(&mut self, wish: Wish) -> Draft {
        self.visitor.verify(wish);
        self.until(Visitor::outcome).unwrap();
        self.visitor.draft().unwrap()
    }

    fn still_holds(&mut self, draft: &Draft) -> bool {
        self.visitor.look_again();
        self.until(|visitor| visitor.still_holds(draft))
    }
}

/// The three voters, who are away, and then this peer.
fn bystander(peer: Script) -> Vec<Script> {
    [vec![script(1, &[], Conduct::Dead); 3], vec![peer]].concat()
}

/// A holder whose voters saved epoch 1, handed over to themselves so many times, and then saved epoch 3.
fn aged(handovers: u64) -> Script {
    let mut log = anchors(&[1, 3]);
    let (last, first) = (log.pop().unwrap().body, log.pop().unwrap().body);
    let voters = log[0].body.voters.clone().unwrap();
    for number in 2..=handovers + 2 {
        let (id, handover) = (AnchorId { era: 0, number }, log[log.len() - 1].body.hash());
        let like = AnchorBody::clone(if number == handovers + 2 { &last } else { &first });
        let body = AnchorBody { id, handover, voters: Some(voters.clone()), ..like };
        let hash = body.hash();
        let cast = |it: &Voter| Cast::sign(&FakeSigner(it.peer), Phase::Precommit, Ballot(1), hash, false, true);
        let votes = voters.list().iter().map(|voter| Some(cast(voter).vote)).collect();
        log.push(Anchor { body: body.into(), proof: Proof::Votes(Certificate { ballot: Ballot(1), votes }) });
    }
    Script { anchors: log, ..honest(4, &[3, 1]) }
}

#[test]
fn a_run_that_is_half_a_year_old_is_exported_recovered_and_rolled_back() {
    let peers = vec![aged(HANDOVERS); 3];
    assert_eq!(Scene::new(peers.clone()).export().seal.epoch, Epoch(3));
    assert_eq!(Scene::new(peers.clone()).draft(Wish::Best).order.floor.rank.epoch, Epoch(3));
    assert_eq!(Scene::new(peers).draft(Wish::Epoch(Epoch(1))).overruled.floor.rank.epoch, Epoch(3));
}

#[test]
fn on_thin_links_a_long_log_is_fetched_to_its_end_and_not_from_everybody() {
    let mut scene = Scene { time_per_anchor: 25 * CABLE, ..Scene::new(vec![aged(2000); 8]) };
    assert_eq!(scene.export().seal.epoch, Epoch(3));
    assert!(scene.anchors_sent < 3 * 2000, "{}", scene.anchors_sent);
}

#[test]
fn a_long_log_is_fetched_to_its_end_when_its_sender_dies() {
    let mut scene = Scene::new(vec![aged(2000); 2]);
    scene.visitor.fetch(Wish::Saved, (0..CHUNKS).collect());
    scene.pass(3);
    scene.peers[0].conduct = Conduct::Dead;
    assert_eq!(scene.until(Visitor::outcome).unwrap().seal.epoch, Epoch(3));
}

/// A peer of an [`aged`] run that has taken a shortcut to the last handover but one, and has none before it.
fn newcomer(handovers: u64) -> Script {
    let (aged, founder) = (aged(handovers), FakeSigner(CHARTER.founder));
    let mut log = AnchorLog::new(&CHARTER, ORGANISER);
    aged.anchors[..handovers as usize].iter().for_each(|it| _ = log.accept(it.clone(), &founder));
    assert!(log.sign_shortcut(CHARTER.founder, &founder));
    Script { anchors: log.shortcut().into_iter().chain(&aged.anchors[handovers as usize..]).cloned().collect(), ..aged }
}

#[test]
fn a_run_is_exported_from_peers_that_have_only_a_shortcut() {
    assert_eq!(Scene::new(vec![newcomer(2000); 3]).export().seal.epoch, Epoch(3));
}

#[test]
fn a_visitor_that_is_left_halfway_through_the_log_with_such_peers_chooses_nothing() {
    for wish in [Wish::Best, Wish::Saved, Wish::Epoch(Epoch(1))] {
        let mut scene = Scene::new(vec![aged(2000), Script { conduct: Conduct::Dead, ..newcomer(2000) }]);
        scene.visitor.verify(wish);
        scene.pass(3);
        (scene.peers[0].conduct, scene.peers[1].conduct) = (Conduct::Dead, Conduct::Honest);
        let outcome = scene.until(Visitor::outcome).map(|copy| copy.seal.epoch);
        assert_eq!(outcome, Err(VisitError::LogOutOfReach));
    }
}

#[test]
fn the_time_that_it_takes_to_check_a_folders_own_log_is_not_time_waited_for_an_answer() {
    let mut scene = Scene { now: Time::default() + ms(60_000), ..Scene::new(vec![honest(4, &[1])]) };
    assert_eq!(scene.export().seal.epoch, Epoch(1));
}

#[test]
fn behind_a_cut_a_fresh_anchor_does_not_show_that_nothing_newer_is_saved() {
    let holder = Script { is_fresh: true, ..honest(4, &[1]) };
    assert!(!Scene::new(bystander(holder.clone())).export().is_current);
    assert!(Scene::new(vec![holder; 3]).export().is_current);
}

#[test]
fn a_draft_no_longer_holds_once_a_peer_turns_up_that_knows_of_a_later_floor() {
    for wish in [Wish::Best, Wish::Epoch(Epoch(1))] {
        let mut scene = Scene::new(vec![honest(2, &[1]), saving(&[1, 3], script(2, &[], Conduct::Dead))]);
        let draft = scene.draft(wish);
        assert!(scene.still_holds(&draft));
        (scene.peers[0].anchors, scene.peers[1].conduct) = (anchors(&[1, 3]), Conduct::Honest);
        scene.pass(3);
        assert!(!scene.still_holds(&draft), "{wish:?}");
    }
}

#[test]
fn just_after_a_halt_it_waits_a_while_for_the_last_state_to_be_saved() {
    for (saves, epoch) in [(&[1, 3][..], 3), (&[1], 1)] {
        let holder = Script { is_fresh: true, ..saving(&[1], honest(3, &[3, 1])) };
        let mut scene = Scene { halt: Some(Halt::Ended), ..Scene::new(vec![holder; 3]) };
        scene.visitor.fetch(Wish::Saved, (0..CHUNKS).collect());
        scene.pass(20);
        assert!(scene.visitor.outcome().is_none());
        scene.peers.iter_mut().for_each(|peer| peer.anchors = anchors(saves));
        assert_eq!(scene.until(Visitor::outcome).unwrap().seal.epoch, Epoch(epoch));
    }
}

fn floor_after(saves: &[usize]) -> Floor {
    let mut log = AnchorLog::new(&CHARTER, ORGANISER);
    anchors(saves).into_iter().for_each(|it| _ = log.accept(it, &FakeSigner(CHARTER.founder)));
    log.floor()
}

#[test]
fn where_no_voter_is_in_reach_it_takes_a_read_of_them_however_new_a_peers_anchor_seems() {
    let cases = [(None, false), (Some(floor_after(&[1, 3, 4])), false), (Some(floor_after(&[1, 3])), true)];
    for (made_at_s, (read_floor, is_newest)) in [1, 8].into_iter().flat_map(|at| cases.map(|case| (at, case))) {
        let mut scene = Scene::new(bystander(Script { is_fresh: true, ..saving(&[1], honest(4, &[3, 1])) }));
        scene.visitor.fetch(Wish::Saved, (0..CHUNKS).collect());
        scene.pass(made_at_s);
        (scene.peers[3].anchors, scene.anchored_at, scene.read_floor) = (anchors(&[1, 3]), Some(scene.now), read_floor);
        let copy = scene.until(Visitor::outcome).unwrap();
        assert_eq!((copy.seal.epoch, copy.is_newest, copy.is_current), (Epoch(3), is_newest, is_newest));
    }
}

#[test]
fn a_draft_is_sure_of_what_is_saved_only_if_a_quorum_has_answered_with_no_vote_open() {
    let stakes = |peers| Scene::new(peers).draft(Wish::Best).stakes;
    let of_one_voter = stakes(vec![honest(2, &[1])]);
    assert!(!of_one_voter.is_complete && !of_one_voter.is_loss() && of_one_voter.silent.len() == 2);
    assert!(stakes(vec![honest(2, &[1]); 3]).is_complete);
    assert!(!stakes(vec![Script { has_open_vote: true, ..honest(2, &[1]) }; 3]).is_complete);
    let of_no_voter = stakes(bystander(honest(2, &[1])));
    assert!(!of_no_voter.is_complete && of_no_voter.silent.len() == 3);
}

#[test]
fn a_draft_gives_up_a_checkpoint_that_a_peer_calls_saved_on_another_branch() {
    let mut scene = Scene::new(vec![saving(&[1, 3], honest(4, &[3])), loner()]);
    assert_eq!(scene.draft(Wish::Best).stakes.given_up, Some(Epoch(9)));
}

#[test]
fn a_recovery_from_a_state_that_a_rollback_has_undone_says_so_and_not_that_it_lacks_the_target() {
    let stakes = |target: usize, peer: Script| {
        let (old, floor) = (anchors(&[1, 2, 3]).pop().unwrap().body, history()[target].checkpoint());
        let voters = Voters::new((0..3).map(voter));
        let order = crate::types::anchor::Order { era: 1, floor, head: None, reached: Epoch(4), voters };
        let order = old.overruled(&CHARTER, order);
        let proof = Proof::Organiser(FakeSigner(ORGANISER).sign(&order.hash()));
        let anchors = vec![Anchor { body: order.into(), proof }];
        let stakes = Scene::new(vec![Script { anchors, ..peer }; 3]).draft(Wish::Best).stakes;
        (stakes.undoes_rollback, stakes.given_up, stakes.is_loss())
    };
    assert_eq!(stakes(2, honest(4, &[])), (true, None, true));
    assert_eq!(stakes(2, honest(2, &[])), (false, None, false), "the target itself");
    assert_eq!(stakes(2, honest(1, &[])), (false, Some(Epoch(2)), true), "a state before the target");
    assert_eq!(stakes(3, Script { stored: Vec::new(), ..loner() }), (true, Some(Epoch(3)), true), "another branch");
}

#[test]
fn a_peer_that_has_long_been_off_names_no_loss_though_the_lineage_has_forgotten_its_checkpoint() {
    let (mut seals, sleepers) = (history(), 100);
    for epoch in 5..=200 {
        seals.push(sealed(closing(&seals[epoch - 1], 1, &chunks(epoch as f32))));
    }
    assert!(!seals[200].has_behind_it(seals[sleepers].rank()));
    let at = |epoch: usize| {
        let (mut log, seal) = (anchors(&[1]), &seals[epoch]);
        let (id, last) = (AnchorId { era: 0, number: epoch as u64 }, AnchorBody::clone(&log[1].body));
        let body = AnchorBody { id, head: seal.rank(), floor: seal.checkpoint(), ..last };
        log.push(certified(body, &Voters::new((0..3).map(voter))));
        let peer = script(1, &[], Conduct::CallsItsLastSaved);
        Script { seals: seals[..=epoch].into(), stored: vec![seal.clone()], anchors: log, ..peer }
    };
    let draft = Scene::new(vec![at(200), at(sleepers)]).draft(Wish::Best);
    assert!(draft.state.epoch == Epoch(200) && !draft.stakes.is_loss(), "{:?}", draft.stakes);
}

#[test]
fn a_recovery_says_that_it_gives_up_backed_epochs_though_its_state_has_a_higher_number() {
    let (mut log, head) = (anchors(&[0]), history()[4].rank());
    let (id, last) = (AnchorId { era: 0, number: 9 }, AnchorBody::clone(&log[1].body));
    let body = AnchorBody { id, head, backed: head, synced: head, lasting: head, ..last };
    log.push(certified(body, &Voters::new((0..3).map(voter))));
    let draft = |peer| Scene::new(vec![Script { anchors: log.clone(), ..peer }]).draft(Wish::Best);
    let stale = draft(loner());
    assert!(stale.state.epoch > head.epoch);
    assert_eq!((stale.lacks_backed, draft(honest(4, &[])).lacks_backed), (Some(head.epoch), None));
}

/// A voter of a quorum that is at work, and has saved these epochs.
fn at_work(saved: &[usize], tip: usize) -> Script {
    Script { is_fresh: true, ..saving(saved, honest(tip, &[2])) }
}

#[test]
fn a_recovery_no_longer_holds_once_a_quorum_at_work_has_saved_a_later_checkpoint() {
    let mut scene = Scene::new(vec![at_work(&[1], 2); 3]);
    let draft = scene.draft(Wish::Best);
    assert!(scene.still_holds(&draft));
    scene.peers.fill(at_work(&[1, 3], 4));
    assert!(!scene.still_holds(&draft));
}

#[test]
fn a_recovery_does_not_go_on_from_a_state_that_a_quorum_has_left_behind_during_the_download() {
    let mut scene = Scene::new(vec![loner(), Script { conduct: Conduct::Dead, ..at_work(&[1, 3], 4) }]);
    scene.peers[0].stored.clear();
    scene.visitor.verify(Wish::Best);
    assert_eq!(scene.until(|visitor| visitor.progress()).0, Epoch(9));
    scene.peers[1].conduct = Conduct::Honest;
    scene.pass(3);
    scene.until(Visitor::outcome).unwrap();
    let (order, saved) = (scene.visitor.draft().unwrap().order, history()[3].rank());
    assert_eq!((order.floor.rank, order.head), (saved, saved));
}

/// The recovery that is drafted among `peers`, who were all like `before` while its state was downloaded.
pub(super) fn draft_after(before: Script, peers: Vec<Script>) -> Draft {
    let mut scene = Scene::new(vec![before; peers.len()]);
    scene.draft(Wish::Best);
    scene.peers = peers;
    scene.pass(3);
    scene.visitor.draft().unwrap()
}

/// A peer at epoch `tip` that has a fresh anchor, by which epoch 1 is saved and epoch 4 is backed.
fn told_of_backing(tip: usize) -> Script {
    let (mut log, head) = (anchors(&[1]), history()[4].rank());
    let (id, last) = (AnchorId { era: 0, number: 3 }, AnchorBody::clone(&log[1].body));
    let body = AnchorBody { id, head, backed: head, synced: head, lasting: head, ..last };
    log.push(certified(body, &Voters::new((0..3).map(voter))));
    Script { anchors: log, is_fresh: true, ..honest(tip, &[2]) }
}

#[test]
fn a_recovery_counts_on_no_head_that_nobody_in_reach_has_and_says_what_it_lacks_though_the_anchor_is_fresh() {
    // The second peer has only the head of an older anchor, which may still be fresh too.
    for second in [None, Some(honest(2, &[])), Some(at_work(&[1], 2))] {
        let peers = [told_of_backing(2)].into_iter().chain(second).collect();
        let draft = draft_after(honest(2, &[]), peers);
        assert_eq!((draft.is_head_unverified(), draft.lacks_backed), (true, Some(Epoch(4))));
        assert_eq!(draft.order.head, history()[4].rank(), "its holders may be back in time");
    }
}

#[test]
fn it_keeps_that_anchors_floor_though_the_verified_state_is_before_it() {
    let (order, saved) = (draft_after(honest(2, &[]), vec![at_work(&[1, 3], 2); 3]).order, history()[3].rank());
    assert_eq!((order.floor.rank, order.head), (saved, saved));
}

#[test]
fn a_recovery_takes_no_answer_that_was_on_its_way_for_word_of_a_newer_head() {
    let mut scene = Scene::new(vec![at_work(&[1], 2); 4]);
    scene.draft(Wish::Best);
    (scene.peers[3], scene.voters_delay) = (told_of_backing(2), ms(2800));
    let is_news = |draft: &Draft| draft.order.head == history()[4].rank();
    let draft = scene.until(|visitor| visitor.draft().filter(is_news));
    assert!(draft.is_head_unverified());
}

#[test]
fn a_recovery_no_longer_holds_once_the_voters_are_out_of_reach_though_their_last_anchor_is_fresh() {
    let mut scene = Scene::new(vec![at_work(&[1], 2); 4]);
    let draft = scene.draft(Wish::Best);
    scene.peers.iter_mut().for_each(|peer| peer.has_open_vote = true);
    assert!(scene.still_holds(&draft));
    scene.peers[..3].iter_mut().for_each(|peer| peer.conduct = Conduct::Dead);
    scene.pass(14);
    assert!(!scene.still_holds(&draft));
}

#[test]
fn a_recovery_no_longer_holds_once_a_quorum_has_come_back_though_it_has_saved_nothing() {
    let mut scene = Scene::new(vec![honest(2, &[1]); 3]);
    let draft = scene.draft(Wish::Best);
    assert!(scene.still_holds(&draft));
    let (id, head) = (AnchorId { era: 0, number: 3 }, history()[4].rank());
    let body = AnchorBody { id, head, ..draft.overruled.clone() };
    let mut back = Script { is_fresh: true, ..honest(4, &[2]) };
    back.anchors.push(certified(body, &Voters::new((0..3).map(voter))));
    scene.peers.fill(back);
    assert!(!scene.still_holds(&draft));
}

#[test]
fn nor_once_a_quorum_has_come_back_and_gone_again() {
    let mut scene = Scene::new(vec![honest(2, &[1]); 3]);
    let draft = scene.draft(Wish::Best);
    let (id, head) = (AnchorId { era: 0, number: 3 }, history()[4].rank());
    let body = AnchorBody { id, head, backed: head, synced: head, lasting: head, ..draft.overruled.clone() };
    let mut gone = honest(4, &[2]);
    gone.anchors.push(certified(body, &Voters::new((0..3).map(voter))));
    scene.peers.fill(gone);
    scene.pass(3);
    assert!(!scene.still_holds(&draft));
}

#[test]
fn a_recovery_no_longer_holds_once_the_voters_are_cut_off_however_lately_and_though_its_draft_met_an_open_vote() {
    for (has_open_vote, cut_seconds) in [(true, 14), (false, 0), (true, 0)] {
        let mut scene = Scene::new(vec![Script { has_open_vote, ..at_work(&[1], 2) }; 4]);
        let draft = scene.draft(Wish::Best);
        assert!(scene.still_holds(&draft));
        scene.peers[..3].iter_mut().for_each(|peer| peer.conduct = Conduct::Dead);
        scene.pass(cut_seconds);
        assert!(!scene.still_holds(&draft), "open vote: {has_open_vote}, after {cut_seconds} s");
    }
}

#[test]
fn a_rollback_to_an_epoch_that_the_run_never_reached_is_not_said_to_be_a_repeat() {
    let mut holder = honest(1, &[1]);
    for wish in [Wish::Epoch(Epoch(1)), Wish::Best] {
        let order = Scene::new(vec![holder.clone(); 3]).draft(wish).order;
        let proof = Proof::Organiser(FakeSigner(ORGANISER).sign(&order.hash()));
        holder.anchors.push(Anchor { proof, body: order.into() });
    }
    let mut scene = Scene::new(vec![holder; 3]);
    scene.visitor.verify(Wish::Epoch(Epoch(99_999)));
    assert!(scene.until(Visitor::outcome).is_err());
    assert_eq!(scene.visitor.repeat(), Repeat::No);
}
