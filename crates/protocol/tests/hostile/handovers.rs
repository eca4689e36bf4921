//! One voter gathers the others into rounds whose rosters lack most of them, and there leads handovers that drop those.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use serde_json::{Value, json};
use swarmstep_protocol::{
    Anchor, AnchorBody, AnchorId, Ballot, Cast, Certificate, FakeSigner, Message, Peer, Phase, Proof, Roster, RoundId,
    Voters,
};
use swarmstep_tensor::Hash;

use crate::swarm::{Letter, Steady, Swarm, charter, id};
use crate::{RECOVERY, letter};

const PEERS: usize = 12;
const MEMBER: usize = 5;
const BALLOT: Ballot = Ballot(1000);

pub struct Attack {
    pub swarm: Swarm,
    pub victims: Vec<usize>,
}

impl Attack {
    /// Everybody is a voter, and then those that are `gone` stop for good.
    fn new(gone: &[usize]) -> Self {
        let mut swarm = Swarm::of(0, charter(), PEERS, |_| Box::new(Steady));
        let is_settled =
            |peer: &Peer| peer.anchors().voters().list().len() == PEERS && peer.anchors().saved().is_some();
        assert!(swarm.run(RECOVERY, |swarm| swarm.peers().all(is_settled), |_, _| {}) && swarm.closes(2, RECOVERY));
        // Just after an anchor nobody is locked on the next.
        let is_anchored = |peer: &Peer| {
            let (anchor, snapshot) = (peer.anchors().newest(), peer.snapshot());
            anchor.head == snapshot.tip.rank() && snapshot.held.is_some_and(|held| held.rank() == anchor.floor.rank)
        };
        assert!(swarm.run(RECOVERY, |swarm| swarm.peers().all(is_anchored), |_, _| {}));
        gone.iter().chain([&MEMBER]).for_each(|&index| swarm.freeze(index, Duration::from_secs(100_000)));
        Self { swarm, victims: (0..PEERS).filter(|index| *index != MEMBER && !gone.contains(index)).collect() }
    }

    fn tell(&mut self, message: &Value) {
        self.victims.iter().for_each(|&to| self.swarm.inject(letter(MEMBER, to, message.clone())));
    }

    pub fn voters(&self) -> &Voters {
        self.swarm.peer(0).anchors().voters()
    }

    /// Claims to be everybody's leader, and starts a round of the `kept` in which only itself can be dialled.
    fn change_view(&mut self, term: u32, kept: &[usize]) -> RoundId {
        let tip = self.swarm.peer(0).snapshot().tip;
        let mut members = tip.roster.0.to_vec();
        members.retain(|member| kept.iter().any(|&index| id(index) == member.info.contact.id));
        for contact in members.iter_mut().map(|member| &mut member.info.contact) {
            contact.address.take_if(|_| contact.id != id(MEMBER));
        }
        let roster = Roster(members.into());
        let inherited = RoundId(Hash::of_value("round", &(tip.hash(), 0_u32, None::<Roster>)));
        let round = json!([{ "Mustered": { "term": term, "roster": roster } }, 0]);
        for view in 100..100 + PEERS {
            self.tell(&json!({ "Round": [inherited, { "Redirect": [{ "Group": 0 }, view] }] }));
            self.tell(
                &json!({ "Papers": { "seals": [], "tip": tip.hash(), "round": round, "addresses": [], "pass_to": [] } }),
            );
        }
        self.swarm.run(Duration::from_millis(100), |_| false, |_, _| {});
        RoundId(Hash::of_value("round", &(tip.hash(), term, Some(&roster))))
    }

    fn gather(&mut self, call: Value, value: Hash, phase: Phase, field: &str) -> Certificate {
        let own = Cast::sign(&FakeSigner(id(MEMBER).key), phase, BALLOT, value, false, false);
        let mut votes = BTreeMap::from([(id(MEMBER).key, own.vote)]);
        self.tell(&json!({ "Anchoring": { "Call": call } }));
        let listen = |_: &mut Swarm, sent: &Letter| {
            let cast = serde_json::from_value::<Cast>(json!(sent.message)["Anchoring"]["Report"][field].clone());
            votes.extend(cast.ok().filter(|it| it.value == value).map(|it| (id(sent.from).key, it.vote)));
        };
        // Long enough for the voters to call those whom it drops.
        self.swarm.run(Duration::from_millis(if phase == Phase::Prevote { 2500 } else { 300 }), |_| false, listen);
        Certificate {
            ballot: BALLOT,
            votes: self.voters().list().iter().map(|it| votes.get(&it.peer).copied()).collect(),
        }
    }

    /// Tries to leave only the `kept` as voters.
    pub fn hand_over(&mut self, term: u32, kept: &[usize]) {
        let round = self.change_view(term, kept);
        self.hand_over_in(round, kept);
    }

    fn hand_over_in(&mut self, round: RoundId, kept: &[usize]) {
        let (newest, tip) = (self.swarm.peer(0).anchors().newest().clone(), self.swarm.peer(0).snapshot().tip);
        let next = self.voters().list().iter().filter(|voter| kept.iter().any(|&index| id(index).key == voter.peer));
        let body = AnchorBody {
            id: AnchorId { number: newest.id.number + 1, ..newest.id },
            handover: if newest.voters.is_some() { newest.hash() } else { newest.handover },
            head: tip.rank(),
            stem: tip.lineage.branch(),
            backed: newest.head,
            lasting: newest.head,
            round,
            reached: newest.reached.max(tip.epoch),
            voters: Some(Voters::new(next.copied())),
            ..newest.clone()
        };
        let call = json!({ "newest": newest.id, "is_slow": false, "willing": [], "proposal": { "ballot": BALLOT, "body": body, "consents": [] } });
        let prevotes = self.gather(call, body.hash(), Phase::Prevote, "prevote");
        let call = json!({ "newest": newest.id, "is_slow": false, "willing": [], "lock": { "body": body, "certificate": prevotes } });
        let precommits = self.gather(call, body.hash(), Phase::Precommit, "precommit");
        self.tell(&json!(Message::order(Anchor { body: Arc::new(body), proof: Proof::Votes(precommits) })));
    }
}

#[test]
fn voters_do_not_sign_away_their_own_places_to_leave_voters_that_are_gone() {
    let (mut attack, kept) = (Attack::new(&[10, 11]), [MEMBER, 10, 11, 0, 1, 2, 3, 4]);
    for (term, size) in [(10, 8), (20, 5), (30, 4)] {
        attack.hand_over(term, &kept[..size]);
    }
    let honest = attack.victims.iter().filter(|&&index| attack.voters().get(&id(index).key).is_some()).count();
    assert!(honest >= attack.voters().quorum(), "{honest} of {} are honest and there", attack.voters().list().len());
}

#[test]
fn a_voter_cannot_drop_others_that_are_in_touch() {
    let mut attack = Attack::new(&[]);
    attack.hand_over(10, &[MEMBER, 0, 1, 2, 3, 4, 6, 7, 8]);
    assert!(attack.voters().list().len() == PEERS, "three voters that are in touch were dropped");
}

#[test]
fn a_voter_cannot_make_itself_needed_by_keeping_voters_that_are_gone_and_dropping_the_others_one_by_one() {
    let (mut attack, kept) = (Attack::new(&[10, 11]), [MEMBER, 10, 11, 0, 1, 2, 3, 4, 6, 7]);
    for (term, size) in [(10, 10), (20, 9), (30, 8), (40, 7)] {
        attack.hand_over(term, &kept[..size]);
    }
    let honest = attack.victims.iter().filter(|&&index| attack.voters().get(&id(index).key).is_some()).count();
    let all = attack.voters().list().len();
    assert!(honest >= attack.voters().quorum(), "only {honest} of {all} are honest and there");
}

#[test]
fn the_same_leader_can_drop_voters_that_are_gone() {
    let mut attack = Attack::new(&[10, 11]);
    attack.hand_over(10, &Vec::from_iter(0..10));
    assert_eq!(attack.voters().list().len(), 10);
}

#[test]
#[should_panic(expected = "known issue HOLE 4")]
fn a_voter_cannot_drop_others_that_are_in_touch_and_cannot_be_dialled() {
    let mut attack = Attack::new(&[]);
    // Only the connection to their leader, which they have opened, reaches them.
    attack.swarm.tamper = Box::new(|sent| Some(sent).filter(|it| it.to < 9 || it.from == MEMBER));
    attack.hand_over(10, &Vec::from_iter(0..9));
    assert!(attack.voters().list().len() == PEERS, "known issue HOLE 4: three voters that are in touch were dropped");
}

#[test]
#[should_panic(expected = "known issue HANG 4")]
fn a_leader_cannot_hand_the_votes_of_a_swarm_that_is_being_switched_off_to_the_dead() {
    let (mut attack, mut resignations) = (Attack::new(&[9, 10, 11]), Vec::new());
    let round = attack.change_view(10, &Vec::from_iter(0..PEERS));
    attack.victims.iter().for_each(|&index| attack.swarm.ask_to_leave(index));
    let listen = |_: &mut Swarm, sent: &Letter| {
        let told = &json!(sent.message)["Anchoring"]["Resigned"]["resignations"];
        resignations.extend(told.as_array().into_iter().flatten().cloned());
    };
    attack.swarm.run(Duration::from_millis(100), |_| false, listen);
    resignations.sort_by_key(Value::to_string);
    resignations.dedup();
    assert_eq!(resignations.len(), attack.victims.len());
    attack.tell(&json!({ "Anchoring": { "Resigned": { "resignations": resignations, "may_leave": false } } }));
    attack.hand_over_in(round, &[MEMBER, 9, 10, 11]);
    assert!(attack.voters().list().len() == PEERS, "known issue HANG 4: three of the four voters are dead");
}
