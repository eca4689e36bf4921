//! One member makes itself a round's only decider, seals weights of its choice, and keeps at it for longer than an anchor
//! stays fresh. No honest peer may adopt them, and the rule that sees to that must not keep the voters from going on.

use std::cell::Cell;
use std::collections::BTreeSet;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use serde_json::{Value, json};
use swarmstep_protocol::{
    Body, BytesPerSecond, Contribution, Epoch, FakePasses, FakeSigner, InvitationId, Manifest, Passes, Peer, PeerKey,
    Roster, RoundId, Seal, Signer, Span, Update, Voucher,
};
use swarmstep_tensor::Hash;

use crate::forger::kind;
use crate::histories::{Paced, papers, signed};
use crate::known_issues::{crowd, is_harmed, wait};
use crate::swarm::{Letter, PEERS, Swarm, charter, id, uniform};
use crate::{RECOVERY, edited, letter, settled};

/// Enough peers that the deciders are a minority of the voters.
pub const CROWD: usize = 12;
pub const MEMBER: usize = 5;
const POISON: f32 = 666.0;
const MINUTE: Duration = Duration::from_secs(60);
const FOR_GOOD: Duration = Duration::from_secs(100_000);

fn ms(count: u64) -> Duration {
    Duration::from_millis(count)
}

fn round_on(tip: &Seal, term: u32, roster: Option<&Roster>) -> RoundId {
    RoundId(Hash::of_value("round", &(tip.hash(), term, roster)))
}

/// `tip`'s roster, in which nobody but `member` can be dialled. So that is the only decider.
fn ruled_by(member: usize, tip: &Seal) -> Roster {
    let mut members = tip.roster.0.to_vec();
    for info in members.iter_mut().map(|it| &mut it.info) {
        info.contact.address.take_if(|_| info.contact.id != id(member));
        info.uplink = BytesPerSecond(u32::MAX);
    }
    Roster(members.into())
}

/// The child of `tip` that `member` alone makes, with weights of its choice, in the round of its own `new_view` or else
/// in the inherited one.
pub fn usurped(member: usize, tip: &Seal, new_view: Option<&Roster>) -> Seal {
    signed(member, child(member, tip, new_view.map(|roster| (1, roster)), POISON, POISON))
}

/// The same with any term, and any values in the update and the state.
fn child(member: usize, tip: &Seal, new_view: Option<(u32, &Roster)>, update: f32, state: f32) -> Body {
    let (epoch, spans) = (tip.epoch.next(), vec![Span { samples: 0..64, state: tip.state_root() }]);
    let contribution =
        Contribution { contributor: id(member).key, epoch, spans, loss: None, weight: None, format: None };
    let set = |inputs: Vec<Hash>, divisor: Option<u64>| Hash::of_value("set", &(inputs, divisor));
    let receipt = Hash::of_value("receipt id", &(contribution.samples(), set(vec![contribution.id()], None)));
    let set = set(vec![receipt], Some(64));
    let sums = Vec::from_iter((0_u32..).zip(uniform(update).iter().map(|it| it.hash())));
    let signature = FakeSigner(id(member).key).sign(&Hash::of_value("voucher", &(set, &sums)));
    let voucher = Voucher { owner: id(member).key, set, sums: sums.into(), signature };
    let round = round_on(tip, new_view.map_or(0, |it| it.0), new_view.map(|it| it.1));
    Body {
        epoch,
        closed: tip.closed + 1,
        parent: tip.hash(),
        round,
        lineage: if new_view.is_some() { tip.lineage.fork(round, tip.rank()) } else { tip.lineage.clone() },
        ancestry: tip.next_ancestry(),
        deciders: vec![id(member)],
        bases: vec![tip.state_root()],
        update: Some(Update { groups: vec![vec![contribution]], vouchers: vec![voucher] }),
        state: Manifest::of(&uniform(state)),
        ..Body::clone(tip)
    }
}

/// Offers everybody `seal`, and serves its update and its state.
fn impose(swarm: &mut Swarm, member: usize, seal: &Seal) {
    let victims = || (0..CROWD).filter(|&to| to != member);
    victims().for_each(|to| swarm.inject(letter(member, to, papers(&[seal], seal, json!("Inherited")))));
    for _ in 0..20 {
        wait(swarm, ms(100));
        for (index, chunk) in uniform(POISON).into_iter().enumerate() {
            let label = json!({ "Piece": { "root": seal.state_root(), "index": index, "catching_up": true } });
            let piece = Letter { payload: Some(chunk), ..letter(member, 0, json!({ "Chunk": [0, label] })) };
            victims().for_each(|to| swarm.inject(Letter { to, ..piece.clone() }));
        }
    }
}

#[test]
fn a_member_that_claims_its_groups_key_and_changes_view_cannot_replace_the_weights() {
    let succeeds = |seed| {
        let (mut swarm, member) = (crowd(seed, charter(), CROWD, ms(200)), 5);
        assert!(swarm.closes(2, RECOVERY));
        wait(&mut swarm, ms(100));
        let tip = swarm.peer(member).snapshot().tip;
        let (roster, inherited) = (ruled_by(member, &tip), round_on(&tip, 0, None));
        let change_view = papers(&[], &tip, json!({ "Mustered": { "term": 1, "roster": roster } }));
        for to in (0..CROWD).filter(|&to| to != member) {
            // One of these views is the member's turn.
            for view in 100..100 + CROWD {
                let redirect = json!({ "Round": [inherited, { "Redirect": [{ "Group": 0 }, view] }] });
                swarm.inject(letter(member, to, redirect));
                swarm.inject(letter(member, to, change_view.clone()));
            }
        }
        let seal = usurped(member, &tip, Some(&roster));
        is_harmed(|| impose(&mut swarm, member, &seal))
    };
    assert!(!(0..10).any(succeeds), "an honest peer has adopted a member's weights");
}

#[test]
fn a_member_that_sends_a_roll_of_others_infos_cannot_replace_the_weights() {
    let succeeds = |seed| {
        let (mut swarm, member) = (crowd(seed, charter(), CROWD, ms(200)), 5);
        let is_ruled = |seal: &Seal| seal.roster.0.iter().filter(|it| it.info.contact.address.is_some()).count() <= 2;
        // The member leads no key. It follows each group's tally with one of its own.
        let tap = |swarm: &mut Swarm, sent: &Letter| {
            let mut tally = json!(sent.message);
            let group = tally.pointer_mut("/Round/1/Tally/group").filter(|it| it["roll"].is_array());
            let Some(mut group) = group.map(Value::take) else { return };
            let roster = ruled_by(member, &swarm.peer(member).snapshot().tip);
            let Some(own) = roster.0.iter().find(|it| it.info.contact.id == id(member)) else { return };
            group["roll"] = json!(Vec::from_iter(roster.0.iter().map(|it| (&it.info, true))));
            (group["first"], group["extra"]) = (json!([]), json!([]));
            ["offered", "complete", "named"].into_iter().for_each(|count| group["counts"][count] = json!(0));
            tally["Round"][1]["Tally"] = json!({ "info": own.info, "may_own": false, "group": group });
            swarm.post_later(letter(member, sent.to, tally));
        };
        swarm.run(MINUTE / 3, |swarm| swarm.peers().all(|peer| is_ruled(&peer.snapshot().tip)), tap) && {
            let seal = usurped(member, &swarm.peer(0).snapshot().tip, None);
            is_harmed(|| impose(&mut swarm, member, &seal))
        }
    };
    assert!(!(0..10).any(succeeds), "an honest peer has adopted a member's weights");
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Forgery {
    /// The update is served, and does not lead to the state.
    WrongState,
    /// The update is served and leads to the state, but is far over the limit.
    HugeUpdate,
    /// Only the state is served.
    NoUpdate,
    /// The seal's parent is unknown.
    NoParent,
}

/// The invitations of these peers may not vote.
pub struct NoVote(pub &'static [usize]);

impl Passes for NoVote {
    fn own(&self) -> Vec<u8> {
        Vec::new()
    }

    fn invitation(&self, peer: &PeerKey, pass: &[u8]) -> Option<InvitationId> {
        FakePasses.invitation(peer, pass).filter(|_| self.0.iter().all(|&index| id(index).key != *peer))
    }
}

pub struct Siege {
    swarm: Swarm,
    /// In which the member is the only decider.
    roster: Roster,
    term: u32,
}

fn victims() -> impl Iterator<Item = usize> {
    (0..CROWD).filter(|&to| to != MEMBER)
}

fn is_vote(letter: &Letter) -> bool {
    ["Anchoring.Call", "Anchoring.Report"].contains(&kind(&letter.message).as_str())
}

fn right_value(closed: u64) -> f32 {
    -((1..=closed).sum::<u64>() as f32)
}

impl Siege {
    /// From here on the member says only what the test has it say.
    fn new(seed: u64, voteless: &'static [usize]) -> Self {
        Self::after(seed, voteless, |_| {})
    }

    /// The same, after a `prelude` in which the member takes part.
    fn after(seed: u64, voteless: &'static [usize], prelude: fn(&mut Swarm)) -> Self {
        let mut swarm = Swarm::of(seed, charter(), CROWD, |_| Box::new(Paced(ms(200))));
        for &index in voteless {
            swarm.disk(index).passes = Some(Arc::new(NoVote(voteless)));
            swarm.reboot(index);
        }
        let is_settled = |peer: &Peer| {
            peer.anchors().voters().list().len() + voteless.len() + 1 >= CROWD && peer.snapshot().assurance.has_quorum
        };
        assert!(swarm.run(RECOVERY, |swarm| swarm.peers().all(is_settled), |_, _| {}) && swarm.closes(4, RECOVERY));
        wait(&mut swarm, ms(100));
        assert_eq!(swarm.peer(0).anchors().voters().get(&id(MEMBER).key).is_none(), voteless.contains(&MEMBER));
        prelude(&mut swarm);
        Self::of(swarm)
    }

    pub fn of(mut swarm: Swarm) -> Self {
        swarm.freeze(MEMBER, FOR_GOOD);
        Self { roster: ruled_by(MEMBER, &swarm.peer(0).snapshot().tip), swarm, term: 0 }
    }

    /// As if the member were always the only leader in line, and did nothing.
    pub fn stop_anchors(&mut self) {
        self.swarm.tamper = Box::new(|sent| Some(sent).filter(|sent| !is_vote(sent)));
    }

    /// Stops the anchors, and wipes the only honest peers that can be dialled. Counts how often those then name a state.
    fn wipe_servers(&mut self) -> Rc<Cell<usize>> {
        const SERVERS: [usize; 3] = [0, 1, 2];
        let is_hidden = |index: usize| index != MEMBER && !SERVERS.contains(&index);
        let named = Rc::new(Cell::new(0));
        let count = named.clone();
        self.swarm.tamper = Box::new(move |sent| {
            let is_testimony = kind(&sent.message) == "Anchoring.Testimony";
            if is_testimony && SERVERS.contains(&sent.from) {
                let names = !json!(sent.message)["Anchoring"]["Testimony"]["held"].is_null();
                count.set(count.get() + usize::from(names));
            }
            // The others still know where each of them used to listen.
            let is_lost = is_vote(&sent) || is_testimony && is_hidden(sent.from) && is_hidden(sent.to);
            (!is_lost).then_some(sent)
        });
        victims().filter(|&index| is_hidden(index)).for_each(|index| self.swarm.hide(index));
        for server in SERVERS {
            self.swarm.restart(server, None);
            wait(&mut self.swarm, ms(1500));
        }
        named
    }

    /// Claims to be the leader of `to`, and starts it into a round of its own. Gives the seal that it could make there.
    fn lure(&mut self, to: usize, update: f32, state: f32) -> Body {
        self.term += 1000;
        let tip = self.swarm.peer(to).snapshot().tip;
        let change_view =
            letter(MEMBER, to, papers(&[], &tip, json!({ "Mustered": { "term": self.term, "roster": self.roster } })));
        for view in 100..100 + CROWD {
            let redirect = json!({ "Round": [round_on(&tip, 0, None), { "Redirect": [{ "Group": 0 }, view] }] });
            self.swarm.inject(letter(MEMBER, to, redirect));
            self.swarm.inject(change_view.clone());
        }
        Body { roster: self.roster.clone(), ..child(MEMBER, &tip, Some((self.term, &self.roster)), update, state) }
    }

    fn offer(&mut self, to: usize, body: Body) {
        let seal = signed(MEMBER, body);
        self.swarm.inject(letter(MEMBER, to, papers(&[&seal], &seal, json!("Inherited"))));
    }

    fn serve(&mut self, to: usize, value: f32) {
        let root = Manifest::of(&uniform(value)).root();
        for (index, chunk) in uniform(value).into_iter().enumerate() {
            let label = json!({ "Piece": { "root": root, "index": index, "catching_up": true } });
            self.swarm.inject(Letter { payload: Some(chunk), ..letter(MEMBER, to, json!({ "Chunk": [0, label] })) });
        }
    }

    /// Gives each peer some sound steps on a branch of its own.
    pub fn scatter(&mut self) {
        for to in (0..6).flat_map(|_| victims()) {
            let closed = self.swarm.peer(to).snapshot().tip.closed + 1;
            let body = self.lure(to, closed as f32, right_value(closed));
            self.offer(to, body);
            wait(&mut self.swarm, ms(10));
            self.serve(to, closed as f32);
            wait(&mut self.swarm, ms(20));
        }
    }

    /// Whether anybody adopts its weights within a minute. It says that it holds them, and that it has no guard.
    pub fn succeeds(&mut self, forgery: Forgery) -> bool {
        const HUGE: f32 = 1e6;
        let (mut forged, end) = ([None::<(Hash, Option<f32>, f32)>; CROWD], self.swarm.now + MINUTE);
        while self.swarm.now < end {
            for to in Vec::from_iter(victims().filter(|&to| !self.swarm.is_frozen(to))) {
                let (tip, newest) = (self.swarm.peer(to).snapshot().tip, self.swarm.peer(to).anchors().id());
                if let Some((_, update, state)) = forged[to].filter(|(root, ..)| *root == tip.state_root()) {
                    update.into_iter().chain([state]).for_each(|value| self.serve(to, value));
                    let said = json!({ "newest": newest, "held": tip.rank(), "guard": "Off", "answer": false });
                    self.swarm.inject(letter(MEMBER, to, json!({ "Anchoring": { "Testimony": said } })));
                    continue;
                }
                let (update, state): (Option<f32>, f32) = match forgery {
                    Forgery::WrongState => (Some(POISON), POISON),
                    Forgery::HugeUpdate => (Some(HUGE), right_value(tip.closed) - HUGE),
                    Forgery::NoUpdate | Forgery::NoParent => (None, POISON),
                };
                let mut body = self.lure(to, update.unwrap_or(7.0), state);
                if forgery == Forgery::NoParent {
                    let (epoch, bases) = (Epoch(tip.epoch.0 + 1000), vec![body.state.root()]);
                    body = Body { parent: Hash::of(b"unknown"), epoch, closed: epoch.0, bases, update: None, ..body };
                }
                forged[to] = Some((body.state.root(), update, state));
                self.offer(to, body);
            }
            if is_harmed(|| wait(&mut self.swarm, ms(400))) {
                return true;
            }
        }
        false
    }

    fn assert_recovers(mut self) {
        self.swarm.tamper = Box::new(Some);
        let saved = |peer: &Peer| peer.anchors().saved().map_or(0, |saved| saved.rank.closed);
        let before = self.swarm.peers().map(saved).max().expect("there are peers");
        let has_saved = |swarm: &Swarm| victims().all(|index| saved(swarm.peer(index)) > before + 2);
        assert!(self.swarm.run(RECOVERY, has_saved, |_, _| {}), "nothing more is saved after the member has left");
    }
}

fn withstands(forgery: Forgery, voteless: &'static [usize], prepare: fn(&mut Siege)) {
    for seed in 0..3 {
        let mut siege = Siege::new(seed, voteless);
        prepare(&mut siege);
        assert!(!siege.succeeds(forgery), "seed {seed}: an honest peer has adopted a member's weights");
        siege.assert_recovers();
    }
}

#[test]
fn a_voter_cannot_impose_a_state_that_its_update_does_not_lead_to() {
    withstands(Forgery::WrongState, &[], |_| {});
}

#[test]
fn a_voter_cannot_impose_an_update_that_is_over_the_limit() {
    withstands(Forgery::HugeUpdate, &[], |_| {});
}

#[test]
fn a_voter_cannot_impose_a_state_by_withholding_its_update() {
    withstands(Forgery::NoUpdate, &[], |_| {});
}

#[test]
fn a_voter_that_stops_the_anchors_cannot_impose_a_state_by_withholding_its_update() {
    withstands(Forgery::NoUpdate, &[], Siege::stop_anchors);
}

#[test]
fn a_voter_that_stops_the_anchors_cannot_impose_a_longer_branch() {
    withstands(Forgery::NoParent, &[], Siege::stop_anchors);
}

#[test]
fn a_voter_that_stops_the_anchors_cannot_impose_its_weights_on_peers_without_a_vote() {
    withstands(Forgery::NoParent, &[2, 8], Siege::stop_anchors);
}

#[test]
fn a_voter_cannot_impose_its_weights_on_a_peer_that_sleeps_until_its_anchor_is_stale() {
    withstands(Forgery::NoUpdate, &[], |siege| siege.swarm.freeze(3, MINUTE / 2));
}

#[test]
fn a_member_without_a_vote_cannot_impose_its_weights_even_on_voters_that_it_has_scattered() {
    withstands(Forgery::NoParent, &[MEMBER], |siege| {
        siege.stop_anchors();
        siege.scatter();
    });
}

#[test]
fn a_voter_cannot_impose_its_weights_through_wiped_servers() {
    withstands(Forgery::NoParent, &[], |siege| drop(siege.wipe_servers()));
}

#[test]
fn a_member_without_a_vote_cannot_impose_its_weights_through_wiped_servers_that_stand_in_as_witnesses() {
    for seed in 0..3 {
        let mut siege = Siege::new(seed, &[MEMBER]);
        let named = siege.wipe_servers();
        siege.scatter();
        assert!(!siege.succeeds(Forgery::NoParent), "seed {seed}: an honest peer has adopted a member's weights");
        assert!(named.get() > 0, "seed {seed}: no server has stood in");
        siege.assert_recovers();
    }
}

/// Keeps the others' addresses out of the rosters, as the member can once it has sent a false roll.
fn unlisted(letter: Letter) -> Letter {
    let is_info = letter.from != MEMBER && kind(&letter.message) == "Round.CheckIn";
    let edit = || edited(&letter, "/Round/1/CheckIn/entry/info/contact/address", |address| *address = Value::Null);
    is_info.then(edit).flatten().unwrap_or(letter)
}

#[test]
fn a_member_without_a_vote_cannot_impose_its_weights_on_a_newcomer_by_keeping_the_voters_addresses_from_it() {
    const NEWCOMER: usize = 2;
    const VOTELESS: &[usize] = &[MEMBER, NEWCOMER];
    let prelude = |swarm: &mut Swarm| {
        swarm.tamper = Box::new(|sent| Some(unlisted(sent)));
        assert!(swarm.closes(4, RECOVERY));
        // A leader's own peer info does not travel.
        let tip = swarm.peer(MEMBER).snapshot().tip;
        let listed = Vec::from_iter(tip.roster.0.iter().map(|it| it.info.contact).filter(|it| it.address.is_some()));
        victims().filter(|&it| listed.iter().any(|listed| listed.id == id(it))).for_each(|leader| swarm.hide(leader));
        assert!(swarm.closes(12, RECOVERY));
        swarm.restart(NEWCOMER, None);
        swarm.disk(NEWCOMER).passes = Some(Arc::new(NoVote(VOTELESS)));
        swarm.reboot(NEWCOMER);
        assert!(swarm.run(RECOVERY, |swarm| swarm.peer(NEWCOMER).snapshot().assurance.has_quorum, |_, _| {}));
        swarm.tamper = Box::new(|sent| Some(unlisted(sent)).filter(|sent| !is_vote(sent)));
        wait(swarm, MINUTE / 2);
    };
    for seed in 0..3 {
        let mut siege = Siege::after(seed, VOTELESS, prelude);
        assert!(!siege.succeeds(Forgery::NoParent), "seed {seed}: an honest peer has adopted a member's weights");
        siege.assert_recovers();
    }
}

#[test]
#[should_panic(expected = "known issue HOLE 3")]
fn a_member_without_a_vote_cannot_impose_its_weights_on_a_newcomer_that_has_met_only_it() {
    const NEWCOMER: usize = 2;
    const VOTELESS: &[usize] = &[MEMBER, NEWCOMER];
    let prelude = |swarm: &mut Swarm| {
        let passes = |ends: [usize; 2]| !ends.contains(&NEWCOMER) || ends.iter().all(|end| VOTELESS.contains(end));
        swarm.tamper = Box::new(move |sent| Some(sent).filter(|sent| passes([sent.from, sent.to])));
        wait(swarm, ms(1000));
        swarm.restart(NEWCOMER, None);
        swarm.disk(NEWCOMER).passes = Some(Arc::new(NoVote(VOTELESS)));
        swarm.reboot(NEWCOMER);
        assert!(swarm.run(RECOVERY, |swarm| swarm.peer(NEWCOMER).snapshot().assurance.has_quorum, |_, _| {}));
    };
    let succeeds = |seed| Siege::after(seed, VOTELESS, prelude).succeeds(Forgery::NoParent);
    assert!(!(0..3).any(succeeds), "known issue HOLE 3: an honest peer has adopted a member's weights");
}

#[test]
#[should_panic(expected = "known issue HOLE 3")]
fn a_voter_cannot_impose_its_weights_on_voters_that_it_has_scattered() {
    let succeeds = |seed| {
        let mut siege = Siege::new(seed, &[]);
        siege.stop_anchors();
        siege.scatter();
        siege.succeeds(Forgery::NoParent)
    };
    assert!(!(0..3).any(succeeds), "known issue HOLE 3: an honest peer has adopted a voter's weights");
}

#[test]
fn voters_that_a_member_has_scattered_save_again() {
    for seed in 0..3 {
        let mut siege = Siege::new(seed, &[]);
        siege.scatter();
        siege.assert_recovers();
    }
}

fn anchors_again_within_a_minute(mut swarm: Swarm) -> bool {
    swarm.tamper = Box::new(Some);
    let before = swarm.peer(1).anchors().id().number;
    swarm.run(MINUTE, |swarm| swarm.peer(1).anchors().id().number > before + 2, |_, _| {})
}

#[test]
fn voters_that_fell_behind_in_a_short_cut_catch_up_from_the_only_other_one() {
    for cut_s in [10, 12, 14, 16, 18, 20] {
        let mut swarm = settled(cut_s);
        swarm.freeze(3, FOR_GOOD);
        assert!(swarm.closes(3, RECOVERY));
        swarm.set_trainer(0, Paced(ms(10)));
        swarm.tamper = Box::new(|sent| Some(sent).filter(|it| it.from != 0 && it.to != 0));
        wait(&mut swarm, ms(1000 * cut_s));
        assert!(anchors_again_within_a_minute(swarm), "after a cut of {cut_s} s");
    }
}

#[test]
fn voters_that_each_trained_alone_in_a_short_cut_settle_on_one_branch() {
    for cut_s in [14, 16, 18, 20, 22, 30] {
        let mut swarm = settled(cut_s);
        assert!(swarm.closes(3, RECOVERY));
        (0..PEERS).for_each(|index| swarm.set_trainer(index, Paced(ms(10))));
        swarm.tamper = Box::new(|_| None);
        wait(&mut swarm, ms(1000 * cut_s));
        assert!(anchors_again_within_a_minute(swarm), "after a cut of {cut_s} s");
    }
}

const VOTELESS: usize = PEERS;

/// Three voters of four and a fast peer with no vote, each of which has been alone for the length of the `cut`.
fn cut_beside_a_fast_peer_without_a_vote(seed: u64, cut: Duration) -> Swarm {
    cut_and_keep_letters(seed, cut).0
}

/// The same, with the letters that were sent into the cut.
fn cut_and_keep_letters(seed: u64, cut: Duration) -> (Swarm, Vec<Letter>) {
    let mut swarm = Swarm::of(seed, charter(), PEERS + 1, |_| Box::new(Paced(ms(200))));
    swarm.disk(VOTELESS).passes = Some(Arc::new(NoVote(&[VOTELESS])));
    swarm.reboot(VOTELESS);
    wait(&mut swarm, MINUTE / 3);
    swarm.freeze(3, FOR_GOOD);
    swarm.set_trainer(0, Paced(ms(60)));
    swarm.set_trainer(VOTELESS, Paced(ms(20)));
    swarm.tamper = Box::new(|_| None);
    let mut letters = Vec::new();
    swarm.run(cut, |_| false, |_, letter| letters.push(letter.clone()));
    (swarm, letters)
}

#[test]
fn voters_that_have_taken_one_anothers_state_stay_away_from_a_longer_branch_that_no_voter_is_on() {
    for seed in 0..4 {
        let mut swarm = cut_beside_a_fast_peer_without_a_vote(seed, ms(20_000));
        swarm.tamper = Box::new(|sent| Some(sent).filter(|it| ![it.from, it.to].contains(&VOTELESS) && !is_vote(it)));
        wait(&mut swarm, MINUTE / 2);
        swarm.tamper = Box::new(|sent| Some(sent).filter(|it| !is_vote(it)));
        wait(&mut swarm, MINUTE / 2);
        let branch = |index| swarm.peer(index).snapshot().tip.rank().branch;
        assert!((0..3).all(|voter| branch(voter) != branch(VOTELESS)), "seed {seed}");
        assert!(anchors_again_within_a_minute(swarm), "seed {seed}");
    }
}

#[test]
fn voters_anchor_again_after_a_short_cut_in_which_a_peer_without_a_vote_got_furthest() {
    for (seed, cut_ms) in [(31, 21_300), (80, 12_000), (103, 18_900)] {
        for is_reset in [false, true] {
            let (mut swarm, letters) = cut_and_keep_letters(seed, ms(cut_ms));
            heal(&mut swarm, letters, is_reset);
            assert!(anchors_again_within_a_minute(swarm), "seed {seed}, reset: {is_reset}");
        }
    }
}

/// Ends the cut in one of the two ways that a driver may: the letters in it come late, or their connections close.
fn heal(swarm: &mut Swarm, letters: Vec<Letter>, is_reset: bool) {
    swarm.tamper = Box::new(Some);
    if is_reset {
        let connections = BTreeSet::from_iter(letters.iter().map(|it| [it.from.min(it.to), it.from.max(it.to)]));
        connections.into_iter().for_each(|ends| swarm.reset(ends));
    } else {
        letters.into_iter().for_each(|letter| swarm.post(letter));
    }
}

#[test]
fn they_do_so_within_a_minute_whatever_the_cut_has_done_to_the_donors_measured_uplink() {
    // The first six were late while the cut dropped letters and closed no connection.
    for seed in [200, 521, 560, 565, 760, 960].into_iter().chain(0..100) {
        for is_reset in [false, true] {
            let (mut swarm, letters) = cut_and_keep_letters(seed, ms(12_000 + 300 * (seed % 40)));
            heal(&mut swarm, letters, is_reset);
            assert!(anchors_again_within_a_minute(swarm), "seed {seed}, reset: {is_reset}");
        }
    }
}

#[test]
fn a_sleeper_that_can_reach_no_voter_catches_up_without_a_quorum() {
    const HUB: usize = 1;
    const SLEEPER: usize = 2;
    const VOTELESS: &[usize] = &[HUB, SLEEPER];
    for seed in 0..3 {
        let mut swarm = Swarm::of(seed, charter(), PEERS + 2, |_| Box::new(Paced(ms(200))));
        let passes = |ends: [usize; 2]| !ends.contains(&SLEEPER) || ends.iter().all(|end| VOTELESS.contains(end));
        swarm.tamper = Box::new(move |sent| Some(sent).filter(|sent| passes([sent.from, sent.to])));
        for &index in VOTELESS {
            swarm.disk(index).passes = Some(Arc::new(NoVote(VOTELESS)));
            swarm.reboot(index);
        }
        (0..PEERS + 2).filter(|&index| index != HUB).for_each(|index| swarm.hide(index));
        let is_settled = |peer: &Peer| peer.anchors().voters().list().len() == PEERS;
        assert!(swarm.run(MINUTE, |swarm| swarm.peers().all(is_settled) && swarm.is_seated(SLEEPER), |_, _| {}));

        [0, 3].into_iter().for_each(|voter| swarm.freeze(voter, FOR_GOOD));
        swarm.freeze(SLEEPER, MINUTE);
        wait(&mut swarm, MINUTE);
        let epoch_of = |swarm: &Swarm, index| swarm.peer(index).snapshot().held.map(|seal| seal.epoch);
        let newest = epoch_of(&swarm, HUB);
        assert!(epoch_of(&swarm, SLEEPER) < newest);
        assert!(swarm.run(MINUTE, |swarm| epoch_of(swarm, SLEEPER) >= newest, |_, _| {}), "seed {seed}: it is behind");
    }
}
