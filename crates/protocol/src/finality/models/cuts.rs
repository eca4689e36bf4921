//! However often the voters are cut off from each other, every later anchor has what an earlier one made backed.
//!
//! The anchors and the tiers are the real ones. Each voter hears of anchors when it pleases, and takes any branch
//! whose tier is no lower than its own, since any may be the longer. Nobody restarts. A majority makes an anchor,
//! so two quorums share as few voters as they can.

use std::collections::BTreeMap;
use std::hash::{Hash, Hasher};
use std::sync::LazyLock;

use stateright::{Model, Property};

use super::{decide, hash_in_any_order, refute};
use crate::fixtures::{CHARTER, ORGANISER, chunks, closing, explore, sealed};
use crate::types::anchor::{AnchorBody, AnchorLog, Tier};
use crate::types::ids::RoundId;
use crate::types::seal::Seal;

const KEPT: &str = "the newest head descends from all that has been backed";

/// An index into [`SEALS`].
type Name = usize;

/// The run's start, three epochs in a row, and a rival of each of the first two.
const PARENTS: [Option<Name>; 6] = [None, Some(0), Some(1), Some(2), Some(0), Some(1)];
static SEALS: LazyLock<Vec<Seal>> = LazyLock::new(|| {
    let mut seals = vec![Seal::genesis(&CHARTER)];
    for (term, parent) in (1..).zip(PARENTS.into_iter().flatten()) {
        seals.push(sealed(closing(&seals[parent], term, &chunks(term as f32))));
    }
    seals
});

fn has(seal: Name, earlier: Name) -> bool {
    seal == earlier || PARENTS[seal].is_some_and(|parent| has(parent, earlier))
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Voter {
    /// How many anchors it knows.
    knows: usize,
    seal: Name,
    has_prevoted: bool,
}

#[derive(Clone, Debug, Default, PartialEq)]
struct State {
    heads: Vec<Name>,
    proposed: Option<Name>,
    voters: Vec<Voter>,
}

impl Hash for State {
    fn hash<H: Hasher>(&self, hasher: &mut H) {
        (&self.heads, self.proposed).hash(hasher);
        hash_in_any_order(self.voters.iter(), hasher);
    }
}

#[derive(Clone, Debug, PartialEq)]
enum Step {
    Hear(usize, usize),
    Take(usize, Name),
    Propose(Name),
    Prevote(usize),
    /// However long after the prevotes, and wherever their voters are by now.
    Decide,
}

#[derive(Clone, Copy, PartialEq)]
enum Rules {
    Real,
    OneAnchorWillDo,
    TiersGoByTheHeadAlone,
}

/// What the last of some anchors says.
struct Says {
    backed: Name,
    tiers: Vec<Tier>,
}

struct Cuts {
    voters: usize,
    anchors: usize,
    /// By the anchors' heads.
    logs: BTreeMap<Vec<Name>, Says>,
}

impl Cuts {
    fn new(rules: Rules, voters: usize, anchors: usize) -> Self {
        let (mut logs, mut open) = (BTreeMap::new(), vec![(Vec::new(), AnchorLog::new(&CHARTER, ORGANISER))]);
        while let Some((heads, log)) = open.pop() {
            let body = log.newest().clone();
            for name in (0..SEALS.len()).filter(|_| heads.len() < anchors) {
                let mut longer = log.clone();
                decide(&mut longer, log.next(&SEALS[name], RoundId::default(), body.floor, None), false);
                open.push(([&heads[..], &[name]].concat(), longer));
            }
            let told = if rules == Rules::OneAnchorWillDo { body.head } else { body.backed };
            let backed = if rules == Rules::TiersGoByTheHeadAlone { body.floor.rank } else { body.backed };
            let body = AnchorBody { backed, ..body };
            let backed = SEALS.iter().position(|seal| seal.rank() == told).expect("it is one of them");
            logs.insert(heads, Says { backed, tiers: SEALS.iter().map(|seal| body.tier(seal)).collect() });
        }
        Self { voters, anchors, logs }
    }
}

impl Model for Cuts {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        vec![State { voters: vec![Voter::default(); self.voters], ..State::default() }]
    }

    fn actions(&self, state: &State, steps: &mut Vec<Step>) {
        let made = state.heads.len();
        if made == self.anchors {
            return;
        }
        for (index, voter) in state.voters.iter().enumerate() {
            let tiers = &self.logs[&state.heads[..voter.knows]].tiers;
            let will_do = |name: &Name| tiers[*name] >= tiers[voter.seal];
            steps.extend((voter.knows + 1..=made).map(|knows| Step::Hear(index, knows)));
            steps.extend((0..SEALS.len()).filter(will_do).map(|name| Step::Take(index, name)));
            let is_valid = |head: Name| voter.knows == made && has(voter.seal, head) && will_do(&head);
            steps.extend(state.proposed.is_some_and(is_valid).then_some(Step::Prevote(index)));
        }
        steps.extend((0..SEALS.len()).filter(|_| state.proposed.is_none()).map(Step::Propose));
        steps.extend(
            (state.voters.iter().filter(|voter| voter.has_prevoted).count() > self.voters / 2).then_some(Step::Decide),
        );
    }

    fn next_state(&self, state: &State, step: Step) -> Option<State> {
        let mut state = state.clone();
        match step {
            Step::Hear(index, knows) => state.voters[index].knows = knows,
            Step::Take(index, name) => state.voters[index].seal = name,
            Step::Propose(head) => state.proposed = Some(head),
            Step::Prevote(index) => state.voters[index].has_prevoted = true,
            Step::Decide => {
                state.heads.extend(state.proposed.take());
                state.voters.iter_mut().for_each(|voter| voter.has_prevoted = false);
            }
        }
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(KEPT, |model: &Self, State { heads, .. }| {
                (1..=heads.len()).all(|count| has(heads[heads.len() - 1], model.logs[&heads[..count]].backed))
            }),
            Property::sometimes("a head is left, after another was backed", |model: &Self, State { heads, .. }| {
                matches!(heads[..], [.., before, last] if !has(last, before)) && model.logs[heads].backed > 0
            }),
        ]
    }
}

#[test]
fn no_series_of_cuts_loses_a_backed_epoch() {
    explore(Cuts::new(Rules::Real, 3, 3));
}

#[test]
#[ignore = "takes minutes"]
fn no_series_of_cuts_loses_a_backed_epoch_with_more_voters_or_anchors() {
    explore(Cuts::new(Rules::Real, 4, 3));
    explore(Cuts::new(Rules::Real, 3, 4));
}

#[test]
fn it_takes_a_second_anchor_and_tiers_that_go_by_it() {
    refute(Cuts::new(Rules::OneAnchorWillDo, 3, 2), KEPT);
    refute(Cuts::new(Rules::TiersGoByTheHeadAlone, 3, 3), KEPT);
}
