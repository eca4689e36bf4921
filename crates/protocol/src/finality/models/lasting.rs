//! However far the disks lag, they have had all but one of the lasting seal's updates, from which the limit on setbacks counts.
//!
//! The anchors and the tiers are the real ones. The holders sync when they please, and the heads are any that cuts allow.
//! After the blackout the voters may lack the newest anchor, and a sleeper may offer any branch, as the longest.

use std::sync::LazyLock;

use stateright::{Model, Property};

use super::{decide, refute};
use crate::fixtures::{CHARTER, ORGANISER, chunks, closing, explore, sealed};
use crate::types::anchor::{AnchorBody, AnchorLog, Tier};
use crate::types::branch::Rank;
use crate::types::ids::RoundId;
use crate::types::seal::Seal;

const ON_DISK: &str = "a disk has had all but one of the backed updates";
const WINS: &str = "what was synced outranks every branch that lacks two backed updates";
const WAITED_FOR: &str = "voters know every branch that lacks two backed updates, and what was synced is none";
const STAYS: &str = "what is backed does not go back";

/// An index into [`SEALS`].
type Name = usize;

/// The run's start, five epochs in a row, a rival of the second, and one of the fourth with a child.
const PARENTS: [Option<Name>; 9] = [None, Some(0), Some(1), Some(2), Some(3), Some(4), Some(1), Some(3), Some(7)];
static SEALS: LazyLock<Vec<Seal>> = LazyLock::new(|| {
    let mut seals = vec![Seal::genesis(&CHARTER)];
    for (term, parent) in (1..).zip(PARENTS.into_iter().flatten()) {
        seals.push(sealed(closing(&seals[parent], term, &chunks(term as f32))));
    }
    seals
});

fn history(seal: Name) -> impl Iterator<Item = Name> {
    std::iter::successors(Some(seal), |&seal| PARENTS[seal])
}

/// How many of the updates that lead to `told` a branch lacks.
fn lacks(branch: Name, told: Name) -> usize {
    history(told).take_while(|&seal| history(branch).all(|it| it != seal)).count()
}

fn name(rank: Rank) -> Name {
    SEALS.iter().position(|seal| seal.rank() == rank).expect("it is one of them")
}

#[derive(Clone, Debug, PartialEq, Hash)]
struct State {
    before: AnchorBody,
    newest: AnchorBody,
    /// Each anchor's head, and what was reported to its leader.
    made: Vec<(Name, Name)>,
}

#[derive(Clone, Copy, PartialEq)]
enum Rules {
    Real,
    NoDiskIsWaitedFor,
    TiersIgnoreTheDisks,
}

struct Disks {
    rules: Rules,
    anchors: usize,
}

impl Disks {
    fn told(&self, anchor: &AnchorBody) -> Name {
        name(if self.rules == Rules::NoDiskIsWaitedFor { anchor.backed } else { anchor.lasting })
    }

    fn tier(&self, anchor: &AnchorBody, seal: Name) -> Tier {
        let synced = if self.rules == Rules::TiersIgnoreTheDisks { anchor.floor.rank } else { anchor.synced };
        AnchorBody { synced, ..anchor.clone() }.tier(&SEALS[seal])
    }
}

impl Model for Disks {
    type State = State;
    type Action = (Name, Name);

    fn init_states(&self) -> Vec<State> {
        let first = AnchorBody::genesis(&CHARTER);
        vec![State { before: first.clone(), newest: first, made: Vec::new() }]
    }

    fn actions(&self, state: &State, steps: &mut Vec<(Name, Name)>) {
        let has_backed = |&head: &Name| lacks(head, name(state.newest.backed)) == 0;
        for head in (0..SEALS.len()).filter(has_backed).filter(|_| state.made.len() < self.anchors) {
            steps.extend((0..SEALS.len()).map(|synced| (head, synced)));
        }
    }

    fn next_state(&self, state: &State, step: (Name, Name)) -> Option<State> {
        let (mut log, made) = (AnchorLog::new(&CHARTER, ORGANISER), [&state.made[..], &[step]].concat());
        for &(head, synced) in &made {
            let body = log.next(&SEALS[head], RoundId::default(), log.newest().floor, None);
            decide(&mut log, body.with_synced(&SEALS[head], [SEALS[synced].rank()]), false);
        }
        Some(State { before: state.newest.clone(), newest: log.newest().clone(), made })
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(ON_DISK, |model: &Self, State { newest, made, .. }| {
                let mut disks = made.iter().map(|&(_, synced)| synced).chain([0]);
                disks.any(|disk| lacks(disk, model.told(newest)) <= 1)
            }),
            Property::always(WINS, |model: &Self, State { before, newest, .. }| {
                let mut losers = (0..SEALS.len()).filter(|&seal| lacks(seal, model.told(newest)) > 1);
                losers.all(|loser| {
                    [before, newest]
                        .iter()
                        .all(|known| model.tier(known, name(known.synced)) > model.tier(known, loser))
                })
            }),
            Property::always(WAITED_FOR, |_, State { newest, .. }| {
                let is_loser = |&seal: &Name| lacks(seal, name(newest.lasting)) > 1;
                (0..SEALS.len()).filter(is_loser).all(|seal| newest.lacks_lasting(&SEALS[seal]))
                    && !newest.lacks_lasting(&SEALS[name(newest.synced)])
            }),
            Property::always(STAYS, |model: &Self, State { before, newest, .. }| {
                lacks(model.told(newest), model.told(before)) == 0
            }),
            Property::sometimes("slow disks back some epochs", |_, State { newest, .. }| {
                (2..newest.backed.closed).contains(&newest.lasting.closed)
            }),
        ]
    }
}

#[test]
fn a_blackout_loses_one_backed_update_at_most_however_the_disks_lag() {
    explore(Disks { rules: Rules::Real, anchors: 3 });
}

#[test]
#[ignore = "takes minutes"]
fn a_blackout_loses_one_backed_update_at_most_with_more_anchors() {
    explore(Disks { rules: Rules::Real, anchors: 4 });
}

#[test]
fn backing_must_wait_for_a_disk_and_the_tiers_must_go_by_it() {
    refute(Disks { rules: Rules::NoDiskIsWaitedFor, anchors: 2 }, ON_DISK);
    refute(Disks { rules: Rules::TiersIgnoreTheDisks, anchors: 2 }, WINS);
}
