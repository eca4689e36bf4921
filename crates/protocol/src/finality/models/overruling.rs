//! No peer leaves its log for an order whose signer had not seen what that log rests on.
//!
//! Two copies of the organiser's folder sign orders and warrants, each after a survey of any peers, and with an id that
//! is a little or far above all that it knows. Orders reach the peers at any time. The logs are the real ones.

use std::collections::BTreeSet;

use stateright::{Model, Property};

use super::{refute, voter};
use crate::fixtures::{CHARTER, ORGANISER, VERIFIER, explore};
use crate::types::anchor::{
    Anchor, AnchorBody, AnchorError, AnchorId, AnchorLog, Cast, Certificate, Order, Phase, Proof, Voters,
};
use crate::types::ids::{Epoch, RoundId};
use crate::types::keys::{FakeSigner, Signer};
use crate::types::seal::{Ballot, Seal};

const SEEN: &str = "a peer takes an order only if its signer had seen the peer's last order or warrant";
const TAKEN: &str = "it takes every such order";
const WARNED: &str = "of two peers, one follows the other or both report a conflict";
const PEERS: usize = 2;
const SIGNATURES: usize = 3;

/// An index into [`State::signed`].
type Name = usize;

/// An order, or a warrant that voters have used.
#[derive(Clone, Debug, PartialEq, Hash)]
struct Signed {
    id: u64,
    folder: usize,
    /// For a warrant, the log that it continues.
    continues: Option<Option<Name>>,
    /// What an order lists.
    supersedes: BTreeSet<u64>,
    /// What its signer had seen, and what the signers of those had. The peers know nothing of this.
    seen: BTreeSet<Name>,
}

#[derive(Clone, Debug, Default, PartialEq, Hash)]
struct State {
    signed: Vec<Signed>,
    /// What each peer's log last rests on.
    peers: [Option<Name>; PEERS],
}

#[derive(Clone, Debug, PartialEq)]
enum Step {
    Order { folder: usize, surveyed: Vec<usize>, lead: u64 },
    Warrant { folder: usize, peer: usize, lead: u64 },
    Deliver(Name, usize),
}

#[derive(Clone, Copy, PartialEq)]
enum Rules {
    Real,
    TheHigherEraWins,
    PeersIgnoreWarrants,
    ListsAreNotPassedOn,
}

impl Rules {
    fn order(self, signed: &Signed) -> Anchor {
        let (log, voters) = (AnchorLog::new(&CHARTER, ORGANISER), Voters::new((0..3).map(voter)));
        let (floor, head) = (log.newest().floor, Some(log.newest().head));
        let body = log.newest().overruled(&CHARTER, Order { era: signed.id, floor, head, reached: Epoch(0), voters });
        let key = FakeSigner(ORGANISER);
        match self {
            Self::TheHigherEraWins => Anchor { proof: Proof::Organiser(key.sign(&body.hash())), body: body.into() },
            _ => Anchor::order(body, &signed.supersedes, |digest| key.sign(digest)),
        }
    }

    fn log(self, state: &State, last: Option<Name>) -> AnchorLog {
        let Some(signed) = last.map(|name| &state.signed[name]) else { return AnchorLog::new(&CHARTER, ORGANISER) };
        let mut log = self.log(state, signed.continues.flatten());
        match signed.continues {
            None => assert_eq!(log.accept(self.order(signed), VERIFIER), Ok(true)),
            Some(_) if self == Self::PeersIgnoreWarrants => {}
            Some(_) => assert_eq!(log.accept(warranted(&log, signed.id), VERIFIER), Ok(true)),
        }
        log
    }

    fn takes(self, state: &State, last: Option<Name>, order: Name) -> bool {
        self.log(state, last).accept(self.order(&state.signed[order]), VERIFIER) == Ok(true)
    }

    /// What a folder lists, and what the surveyed peers show it.
    fn sign(self, state: &State, folder: usize, surveyed: &[usize], lead: u64) -> Signed {
        let own = state.signed.iter().enumerate().filter(|(_, it)| it.folder == folder);
        let shown = surveyed.iter().filter_map(|&peer| state.peers[peer]);
        let mut supersedes = BTreeSet::from_iter(own.clone().map(|(_, it)| it.id));
        let mut seen = BTreeSet::from_iter(own.map(|(name, _)| name));
        for name in shown {
            seen.extend(state.history(name));
            match self {
                Self::ListsAreNotPassedOn => supersedes.extend([state.signed[name].id]),
                _ => supersedes.extend(self.log(state, Some(name)).signed_ids()),
            }
        }
        // The last term stands for the random draw, which never gives two the same id.
        let highest = seen.iter().map(|&name| state.signed[name].id).max().unwrap_or(0);
        Signed { id: highest + lead + (1 << state.signed.len()), folder, continues: None, supersedes, seen }
    }
}

impl State {
    /// All that a log which rests on `name` has come through, or has superseded.
    fn history(&self, name: Name) -> BTreeSet<Name> {
        let earlier = match self.signed[name].continues {
            Some(before) => before.map(|before| self.history(before)).unwrap_or_default(),
            None => self.signed[name].seen.clone(),
        };
        earlier.into_iter().chain([name]).collect()
    }

    fn orders(&self) -> impl Iterator<Item = Name> + Clone {
        (0..self.signed.len()).filter(|&name| self.signed[name].continues.is_none())
    }

    /// For each order and each peer that rests on anything, whether its signer had seen that, and whether the peer takes it.
    fn offers(&self, rules: Rules) -> impl Iterator<Item = (bool, bool)> {
        let pairs = self.orders().flat_map(|order| self.peers.iter().flatten().map(move |&last| (order, last)));
        pairs.map(move |(order, last)| (self.signed[order].seen.contains(&last), rules.takes(self, Some(last), order)))
    }
}

/// The handover that the first of a log's voters makes alone, under a warrant.
fn warranted(log: &AnchorLog, id: u64) -> Anchor {
    let (signer, next) = (log.voters().list()[0].peer, Voters::new((0..3).map(voter)));
    let mut warrant = log.draft_warrant(id, [signer], next.clone());
    warrant.signature = FakeSigner(ORGANISER).sign(&warrant.digest());
    let body = log.next(&Seal::genesis(&CHARTER), RoundId::default(), log.newest().floor, Some(next));
    let vote = Cast::sign(&FakeSigner(signer), Phase::Precommit, Ballot(1), body.hash(), false, false).vote;
    let votes = log.voters().list().iter().map(|voter| (voter.peer == signer).then_some(vote)).collect();
    Anchor { body: body.into(), proof: Proof::Warranted(Certificate { ballot: Ballot(1), votes }, warrant.into()) }
}

/// What a log makes of the anchors of another, or else of the one that the other sends back when it refuses the first's.
fn meet(lower: &mut AnchorLog, higher: &mut AnchorLog) -> [Result<bool, AnchorError>; 2] {
    let taken = lower.accept(higher.first_anchor().clone(), VERIFIER);
    [taken, higher.accept(lower.rival_of(higher.first()).clone(), VERIFIER)]
}

impl Model for Rules {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        vec![State::default()]
    }

    fn actions(&self, state: &State, steps: &mut Vec<Step>) {
        steps.extend(state.orders().flat_map(|order| (0..PEERS).map(move |peer| Step::Deliver(order, peer))));
        for (folder, lead) in [(0, 0), (1, 0), (1, 1024)].into_iter().filter(|_| state.signed.len() < SIGNATURES) {
            steps.extend([vec![0], vec![1], vec![0, 1]].map(|surveyed| Step::Order { folder, surveyed, lead }));
            steps.extend((0..PEERS).map(|peer| Step::Warrant { folder, peer, lead }));
        }
    }

    fn next_state(&self, before: &State, step: Step) -> Option<State> {
        let mut state = before.clone();
        match step {
            Step::Order { folder, surveyed, lead } => state.signed.push(self.sign(before, folder, &surveyed, lead)),
            Step::Warrant { folder, peer, lead } => {
                let continues = Some(state.peers[peer].replace(before.signed.len()));
                state.signed.push(Signed { continues, ..self.sign(before, folder, &[peer], lead) });
            }
            Step::Deliver(order, peer) => {
                state.peers[peer] = Some(self.takes(before, before.peers[peer], order).then_some(order)?);
            }
        }
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        fn outcome(rules: &Rules, state: &State) -> Option<[Result<bool, AnchorError>; 2]> {
            let [mut one, mut other] = state.peers.map(|last| rules.log(state, last));
            (one.id().era < other.id().era).then(|| meet(&mut one, &mut other))
        }
        const SPLIT: [Result<bool, AnchorError>; 2] = [Err(AnchorError::Conflicting); 2];
        vec![
            Property::always(SEEN, |rules: &Self, state: &State| {
                state.offers(*rules).all(|(seen, takes)| seen || !takes)
            }),
            Property::always(TAKEN, |rules: &Self, state: &State| {
                state.offers(*rules).all(|(seen, takes)| !seen || takes)
            }),
            Property::always(WARNED, |rules, state| {
                outcome(rules, state).is_none_or(|it| it[0] == Ok(true) || it == SPLIT)
            }),
            Property::sometimes("the run splits", |rules, state| outcome(rules, state) == Some(SPLIT)),
        ]
    }
}

#[test]
fn a_peer_takes_just_those_orders_whose_signers_had_seen_what_its_log_rests_on() {
    explore(Rules::Real);
}

#[test]
fn the_higher_era_must_not_win_by_itself_and_warrants_must_count() {
    [Rules::TheHigherEraWins, Rules::PeersIgnoreWarrants].into_iter().for_each(|rules| refute(rules, SEEN));
}

#[test]
fn an_order_must_list_what_the_orders_that_it_supersedes_have_listed() {
    refute(Rules::ListsAreNotPassedOn, TAKEN);
}

#[test]
fn a_logs_own_warrant_in_an_anchor_of_an_earlier_era_is_no_conflict() {
    let order = Rules::Real.sign(&State::default(), 0, &[], 0);
    let mut log = Rules::Real.log(&State { signed: vec![order], ..State::default() }, Some(0));
    let genuine = warranted(&log, 7);
    assert_eq!(log.accept(genuine.clone(), VERIFIER), Ok(true));
    let body = AnchorBody { id: AnchorId { era: 0, number: 1 }, ..AnchorBody::clone(&genuine.body) };
    assert_eq!(log.accept(Anchor { body: body.into(), ..genuine }, VERIFIER), Ok(false));
}
