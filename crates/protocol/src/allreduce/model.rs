//! Every chunk of a receipt is the sum of the same whole contributions: the real owners, reducers and check.
//!
//! Two contributors send their parts in any order and may stop at any point. Owners obey either of two proposers,
//! who may take an owner for dead whether or not it is, and who name any set that looks complete, even one with a
//! sample in it twice. Reports are as stale as the schedule makes them. The sums are real, and so is every hash.

use std::collections::BTreeMap;
use std::fmt::Debug;
use std::hash::{DefaultHasher, Hash as _, Hasher};
use std::ops::Deref;
use std::sync::Arc;

use stateright::{Model, Property};
use swarmstep_tensor::{Chunk, Hash, sum};

use super::owner::Owner;
use super::reducer::Reducer;
use crate::fixtures::{CHUNKS, VERIFIER, chunks, context, contribution, explore, peer};
use crate::runtime::context::Context;
use crate::types::ids::Seat;
use crate::types::receipt;
use crate::types::receipt::{Receipt, Set, Terms};
use crate::wire::message::{Holding, Level, Part};
use crate::*;

const OWNERS: usize = 2;
const EPOCH: Epoch = Epoch(1);
const BASE: Hash = Hash([1; 32]);
/// The sets that can be named, as indexes of contributions.
const SETS: [&[usize]; 2] = [&[0], &[0, 1]];

/// A piece of real state, told apart from others by all that it prints.
#[derive(Clone, Debug)]
struct Real<T>(u64, Arc<T>);

impl<T: Clone + Debug> Real<T> {
    fn new(value: T) -> Self {
        let mut hasher = DefaultHasher::new();
        format!("{value:?}").hash(&mut hasher);
        Self(hasher.finish(), Arc::new(value))
    }

    fn edit(&mut self, change: impl FnOnce(&mut T)) {
        let mut value = T::clone(&self.1);
        change(&mut value);
        *self = Self::new(value);
    }
}

impl<T> Deref for Real<T> {
    type Target = T;
    fn deref(&self) -> &T {
        &self.1
    }
}

impl<T> PartialEq for Real<T> {
    fn eq(&self, other: &Self) -> bool {
        self.0 == other.0
    }
}

impl<T> std::hash::Hash for Real<T> {
    fn hash<H: Hasher>(&self, hasher: &mut H) {
        self.0.hash(hasher);
    }
}

/// An owner, and the result of the sum that it is waiting for.
#[derive(Clone, Debug, Default)]
struct Machine {
    owner: Owner,
    job: Option<(JobId, Vec<Payload>)>,
}

#[derive(Clone, Debug, PartialEq, Hash)]
struct State {
    owners: Vec<Real<Machine>>,
    proposers: Vec<Real<Reducer>>,
    /// A report that is held up on the network.
    delayed: Option<(usize, Real<Option<Holding>>)>,
    /// Every voucher that was ever signed.
    signed: BTreeMap<u64, Real<Voucher>>,
    left: Budget,
}

/// How often each kind of trouble may still happen.
#[derive(Clone, Copy, Debug, Default, PartialEq, Hash)]
struct Budget {
    namings: u8,
    burials: u8,
    takeovers: u8,
    delays: u8,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Step {
    Part {
        contribution: usize,
        chunk: u32,
        owner: usize,
    },
    Order {
        proposer: usize,
        owner: usize,
    },
    Finish {
        owner: usize,
    },
    Report {
        owner: usize,
        proposer: usize,
    },
    Delay {
        owner: usize,
    },
    DeliverDelayed {
        proposer: usize,
    },
    Name {
        proposer: usize,
        set: usize,
    },
    /// The proposer takes the last owner for dead.
    Bury {
        proposer: usize,
    },
    /// A second proposer begins, with the first one's layout and without the last owner. The first goes on.
    TakeOver,
}

struct Group {
    contributions: [Contribution; 2],
    ids: [Hash; 2],
    budget: Budget,
    /// Whether sets may be named before their parts have come.
    has_head_start: bool,
}

/// The first contribution's gradient is 1 and the second's 10, so a sum says what is in it.
fn gradient(set: &[usize]) -> Vec<Payload> {
    chunks(set.iter().map(|&index| [1.0, 10.0][index]).sum())
}

fn staff(reducer: &mut Reducer, owners: usize) {
    let candidates = (0..owners as u32).map(|seat| (Seat(seat), BytesPerSecond(1000))).collect();
    reducer.staff(&context(peer(0)), candidates);
}

impl Machine {
    /// Lets `event` happen to the owner, and begins the sum that it then asks for.
    fn drive(&mut self, seat: usize, event: impl FnOnce(&mut Self, &mut Context)) {
        let mut cx = context(peer(seat as u32));
        event(self, &mut cx);
        self.owner.advance(&mut cx);
        for action in cx.actions {
            if let Action::Run(job, Work::Sum { columns, .. }) = action {
                let total = |parts: &Vec<Payload>| {
                    Payload::new(sum(
                        &parts.iter().map(|part| part.contents::<Chunk>().clone()).collect::<Vec<_>>(),
                        None,
                    ))
                };
                self.job = Some((job, columns.iter().map(total).collect()));
            }
        }
    }
}

impl Group {
    fn new(second: std::ops::Range<u64>, budget: Budget) -> Self {
        let contributions = [0..2, second].map(|samples| contribution(samples, EPOCH, BASE));
        Self { ids: contributions.each_ref().map(Contribution::id), contributions, budget, has_head_start: false }
    }

    fn set(&self, set: &[usize]) -> Set {
        Set { inputs: set.iter().map(|&index| self.ids[index]).collect(), divisor: None }
    }

    fn receipt(&self, set: &[usize], vouchers: Vec<Voucher>) -> Receipt {
        Receipt { contributions: set.iter().map(|&index| self.contributions[index].clone()).collect(), vouchers }
    }

    /// Whatever passes the check, out of all that anybody could put together from the vouchers ever signed.
    fn valid_receipts(&self, state: &State) -> Vec<(&'static [usize], Receipt)> {
        let terms = Terms { epoch: EPOCH, bases: &[BASE], chunks: CHUNKS, verifier: VERIFIER };
        let signed: Vec<Voucher> = state.signed.values().map(|voucher| Voucher::clone(voucher)).collect();
        let pairs = (0..signed.len()).flat_map(|second| (0..second).map(move |first| vec![first, second]));
        let choices = (0..signed.len()).map(|only| vec![only]).chain(pairs);
        let vouchers = |choice: &[usize]| choice.iter().map(|&at| signed[at].clone()).collect();
        let receipts = choices.flat_map(|choice| SETS.map(|set| (set, self.receipt(set, vouchers(&choice)))));
        receipts.filter(|(_, receipt)| receipt.check(terms).is_ok()).collect()
    }

    /// Whether these vouchers name the true sum of every chunk of `set`.
    fn is_true_sum(set: &[usize], vouchers: &[Voucher]) -> bool {
        let sums: BTreeMap<u32, Hash> = vouchers.iter().flat_map(|voucher| voucher.sums.iter().copied()).collect();
        sums.into_iter().eq((0..).zip(gradient(set).iter().map(|chunk| chunk.hash())))
    }

    /// What each proposer would hand on as its group's receipt.
    fn gathered(&self, state: &State) -> Vec<(&'static [usize], Vec<Voucher>)> {
        let gathered = |reducer: &Real<Reducer>| {
            let (vouchers, _) = reducer.vouchers(&context(peer(0)))?;
            Some((SETS.into_iter().find(|set| reducer.set() == Some(&self.set(set)))?, vouchers))
        };
        state.proposers.iter().filter_map(gathered).collect()
    }
}

impl State {
    fn report(&mut self, proposer: usize, owner: usize, holding: Option<Holding>) {
        self.proposers[proposer].edit(|reducer| {
            let owners = reducer.owners().len();
            reducer.on_holding(&mut context(peer(0)), peer(owner as u32), Seat(owner as u32), holding);
            staff(reducer, owners);
        });
    }
}

impl Model for Group {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        let mut reducer = Reducer::new(Seat(0), None);
        staff(&mut reducer, OWNERS);
        reducer.fix();
        reducer.await_only(if self.has_head_start { self.ids.to_vec() } else { Vec::new() });
        let (owners, proposers) = (vec![Real::new(Machine::default()); OWNERS], vec![Real::new(reducer)]);
        vec![State { owners, proposers, delayed: None, signed: BTreeMap::new(), left: self.budget }]
    }

    fn actions(&self, state: &State, steps: &mut Vec<Step>) {
        for (owner, machine) in state.owners.iter().enumerate() {
            for &chunk in machine.owner.slice() {
                steps.extend((0..2).map(|contribution| Step::Part { contribution, chunk, owner }));
            }
            steps.extend(machine.job.as_ref().map(|_| Step::Finish { owner }));
            steps.extend((state.left.delays > 0).then_some(Step::Delay { owner }));
        }
        for (proposer, reducer) in state.proposers.iter().enumerate() {
            for owner in reducer.owners().into_iter().map(|seat| seat.0 as usize) {
                steps.extend([Step::Order { proposer, owner }, Step::Report { owner, proposer }]);
            }
            let complete = |&set: &usize| SETS[set].iter().all(|&index| reducer.may_name(self.ids[index]));
            // Two proposers name one set each.
            let may_name = state.left.namings > 0 && (self.budget.takeovers == 0 || reducer.set().is_none());
            let sets = (0..SETS.len()).filter(|_| may_name).filter(complete);
            steps.extend(sets.map(|set| Step::Name { proposer, set }));
            steps.extend((state.left.burials > 0).then_some(Step::Bury { proposer }));
            steps.extend(state.delayed.as_ref().map(|_| Step::DeliverDelayed { proposer }));
        }
        steps.extend((state.left.takeovers > 0).then_some(Step::TakeOver));
    }

    fn next_state(&self, before: &State, step: Step) -> Option<State> {
        let mut state = before.clone();
        match step {
            Step::Part { contribution, chunk: index, owner } => {
                let (input, samples) = (self.contributions[contribution].digest(), Some(Samples(2)));
                let part = Part {
                    round: RoundId::default(),
                    level: Level::Group,
                    input,
                    samples,
                    weight: None,
                    format: None,
                    index,
                };
                let (from, payload) = (peer(0), gradient(&[contribution]).remove(index as usize));
                state.owners[owner].edit(|machine| {
                    machine.drive(owner, |machine, cx| _ = machine.owner.on_part(cx, from, part, payload))
                });
            }
            Step::Order { proposer, owner } => {
                let (seat, orders) = (Some(Seat(owner as u32)), before.proposers[proposer].orders(true)?);
                state.owners[owner]
                    .edit(|machine| machine.drive(owner, |machine, _| machine.owner.obey(seat, &orders)));
            }
            Step::Finish { owner } => state.owners[owner].edit(|machine| {
                machine.drive(owner, |machine, _| {
                    let (job, sums) = machine.job.take().expect("only a running job finishes");
                    machine.owner.on_finished(job, Some(&sums));
                });
            }),
            Step::Report { owner, proposer } => state.report(proposer, owner, before.owners[owner].owner.holding()),
            Step::Delay { owner } => {
                state.left.delays -= 1;
                state.delayed = Some((owner, Real::new(before.owners[owner].owner.holding())));
            }
            Step::DeliverDelayed { proposer } => {
                let (owner, holding) = state.delayed.take()?;
                state.report(proposer, owner, Option::clone(&holding));
            }
            Step::Name { proposer, set } => {
                state.left.namings -= 1;
                state.proposers[proposer].edit(|reducer| reducer.name(Some(self.set(SETS[set]))));
            }
            Step::Bury { proposer } => {
                state.left.burials -= 1;
                state.proposers[proposer].edit(|reducer| staff(reducer, OWNERS - 1));
            }
            Step::TakeOver => {
                state.left.takeovers -= 1;
                let mut reducer = Reducer::new(Seat(0), before.proposers[0].layout());
                staff(&mut reducer, OWNERS - 1);
                state.proposers.push(Real::new(reducer));
            }
        }
        if let Step::Finish { owner } | Step::Order { owner, .. } = step {
            let voucher = state.owners[owner].owner.holding().and_then(|holding| holding.voucher).map(Real::new);
            state.signed.extend(voucher.map(|voucher| (voucher.0, voucher)));
        }
        (state != *before).then_some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        let mut properties = vec![
            Property::always("a valid receipt is a true sum, with no sample twice", |group: &Self, state| {
                group.valid_receipts(state).iter().all(|(set, receipt)| {
                    let samples = |&index: &usize| group.contributions[index].spans[0].samples.clone();
                    let mut samples: Vec<u64> = set.iter().flat_map(samples).collect();
                    samples.sort_unstable();
                    Self::is_true_sum(set, &receipt.vouchers) && samples.is_sorted_by(|a, b| a < b)
                })
            }),
            Property::always("a proposer gathers only true sums", |group: &Self, state| {
                group.gathered(state).iter().all(|(set, vouchers)| Self::is_true_sum(set, vouchers))
            }),
            Property::sometimes("both contributions are summed", |group: &Self, state| {
                group.gathered(state).iter().any(|(set, _)| set.len() == 2)
            }),
        ];
        if self.budget.burials + self.budget.takeovers > 0 {
            properties.push(Property::sometimes("a replacement sums a dead owner's chunk", |group: &Self, state| {
                group.gathered(state).iter().any(|(_, vouchers)| vouchers.len() == 1)
            }));
        }
        if self.budget.namings > 1 {
            properties.push(Property::sometimes("there are vouchers for a mixed sum", |_, state: &State| {
                let signed: Vec<Voucher> = state.signed.values().map(|voucher| Voucher::clone(voucher)).collect();
                let mixed = |set| receipt::assemble(&signed, set, CHUNKS) == Err(ReceiptError::MixedSets);
                matches!(&signed[..], [a, b] if a.owner != b.owner && mixed(a.set))
            }));
        }
        properties
    }
}

#[test]
fn a_set_that_is_named_again_while_an_owner_dies_is_never_mixed() {
    explore(Group::new(2..4, Budget { namings: 2, burials: 1, ..Budget::default() }));
}

#[test]
fn sets_that_are_named_before_their_parts_have_come_are_never_mixed() {
    for (namings, burials) in [(2, 0), (1, 1)] {
        explore(Group { has_head_start: true, ..Group::new(2..4, Budget { namings, burials, ..Budget::default() }) });
    }
}

#[test]
fn two_proposers_at_once_never_get_a_mixed_sum() {
    explore(Group::new(2..4, Budget { namings: 2, takeovers: 1, ..Budget::default() }));
}

#[test]
fn neither_a_late_report_nor_overlapping_samples_make_a_wrong_receipt() {
    explore(Group::new(1..3, Budget { namings: 1, burials: 1, delays: 1, ..Budget::default() }));
}
