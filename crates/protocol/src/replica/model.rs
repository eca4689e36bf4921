//! The branch rules, checked exhaustively on real replicas, chains, marks and seals.
//!
//! Any peer may close an epoch on its own state, in the inherited round or in one from its own view change, so histories fork as
//! they do in partitions. Peers meet in any order, restart with nothing on the disk but their mark, and skip. They follow
//! the higher rank, and now and then yield to a lower one on another branch, as they do to a quorum's.

use std::collections::BTreeMap;
use std::sync::Arc;

use stateright::{Model, Property};
use swarmstep_tensor::Hash;

use super::Replica;
use super::high_water_mark::Mark;
use crate::fixtures::{CHARTER, chunks, closing, context, explore, peer, sealed, skipping};
use crate::runtime::context::Context;
use crate::transfer::Exchange;
use crate::types::timing::work_patience;
use crate::*;

#[derive(Clone)]
struct Machine {
    replica: Replica,
    on_disk: Epoch,
    writing: Option<(JobId, Epoch)>,
    /// The highest epoch that it has announced, in any life.
    announced: Epoch,
}

/// What has happened on the way to a state, as far as the properties care.
#[derive(Clone, Copy, Debug, Default, PartialEq, Hash)]
struct Seen {
    epoch_fell: bool,
    announced_before_the_disk: bool,
    closed_fell: bool,
    miscounted: bool,
    /// What the last step discarded.
    discarded: u64,
}

#[derive(Clone)]
struct State {
    machines: Vec<Arc<Machine>>,
    /// Every seal there has been, with its state.
    seals: Arc<BTreeMap<Hash, (Seal, Vec<Payload>)>>,
    left: Budget,
    seen: Seen,
}

#[derive(Clone, Copy, Debug, PartialEq, Hash)]
struct Budget {
    closes: u8,
    restarts: u8,
    yields: u8,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Step {
    Close { who: usize, new_view: bool },
    Restart { who: usize, write_lands: bool },
    Skip { who: usize },
    Hear { who: usize, from: usize },
    Yield { who: usize, to: usize },
    Follow { who: usize, mark_hangs: bool },
    Sync { who: usize },
}

struct Branches {
    peers: usize,
    budget: Budget,
    /// Whether a write of the mark may take so long that its peer goes on in private.
    marks_hang: bool,
}

impl Machine {
    fn start(on_disk: Epoch, announced: Epoch) -> Self {
        let genesis = Seal::genesis(&CHARTER);
        let mut replica = Replica::new(genesis.clone(), Mark::new(on_disk));
        replica.resume(&mut context(peer(0)), genesis, chunks(0.0).into());
        Self { replica, on_disk, writing: None, announced }
    }

    fn held(&self) -> &Seal {
        &self.replica.held().expect("every machine has the first state").seal
    }

    fn view(&self) -> impl std::hash::Hash + PartialEq + std::fmt::Debug + use<> {
        let Self { replica, on_disk, writing, announced } = self;
        let chain: Vec<Hash> = replica.chain.newest(usize::MAX).iter().map(|seal| seal.hash()).collect();
        let marks = (replica.mark.epoch(), *on_disk, writing.map(|(_, epoch)| epoch), *announced);
        (chain, self.held().hash(), replica.shown().is_some(), replica.target.as_ref().map(|seal| seal.hash()), marks)
    }
}

impl State {
    fn view(&self) -> impl std::hash::Hash + PartialEq + std::fmt::Debug + use<> {
        let machines: Vec<_> = self.machines.iter().map(|machine| machine.view()).collect();
        (machines, self.seals.keys().copied().collect::<Vec<_>>(), self.left, self.seen)
    }

    fn ancestry<'a>(&'a self, seal: &'a Seal) -> impl Iterator<Item = &'a Seal> {
        std::iter::successors(Some(seal), |seal| self.seals.get(&seal.parent).map(|(parent, _)| parent))
    }

    /// The term of the next round on `parent`. An inherited round seals once at most, as the seal's own model shows.
    fn term(&self, parent: &Seal, new_view: bool) -> u32 {
        let children = || self.seals.values().map(|(seal, _)| seal).filter(|seal| seal.parent == parent.hash());
        let spent = parent.epoch == Epoch(0) || children().any(|child| child.round == parent.plan().id);
        if new_view || spent { children().count() as u32 + 1 } else { 0 }
    }

    fn publish(&mut self, who: usize, body: Body, state: Vec<Payload>) {
        let seal = sealed(body);
        Arc::make_mut(&mut self.seals).insert(seal.hash(), (seal.clone(), state));
        let chain = &mut Arc::make_mut(&mut self.machines[who]).replica.chain;
        chain.extend(vec![seal], Staleness::Zero).expect("it follows from the tip");
    }

    /// Gives a replica all that it asks for, and lets it move one seal toward its tip.
    fn follow(&mut self, who: usize, mark_hangs: bool) {
        let (mut cx, mut exchange) = (context(peer(0)), Exchange::default());
        let (mut machine, update) = (Machine::clone(&self.machines[who]), chunks(1.0));
        if let Some((job, _)) = machine.writing.filter(|_| mark_hangs) {
            cx.now = cx.now + 2 * work_patience(0);
            // This context is new, and must not give the write's id to a step.
            while cx.run(Work::List) != job {}
        }
        let before = machine.held().clone();
        machine.replica.fetch(&mut cx, &mut exchange, &[], false, false);
        exchange.seed(&cx, Manifest::of(&update).root(), (0..).zip(&update));
        if let Some(target) = &machine.replica.target {
            exchange.seed(&cx, target.state_root(), (0..).zip(&self.seals[&target.hash()].1));
        }
        machine.replica.advance(&mut cx, &mut exchange, None);
        while let Some(action) = cx.actions.pop_front() {
            self.act(&mut machine, &mut cx, &mut exchange, action);
        }
        let after = machine.held();
        let shared =
            self.ancestry(&before).find(|ours| self.ancestry(after).any(|theirs| theirs.hash() == ours.hash()));
        let lost = before.closed - shared.expect("all histories begin alike").closed;
        self.seen.miscounted |= self.seen.discarded != lost;
        self.seen.closed_fell |= after.closed < before.closed;
        self.machines[who] = Arc::new(machine);
    }

    fn act(&mut self, machine: &mut Machine, cx: &mut Context, exchange: &mut Exchange, action: Action) {
        match action {
            Action::Run(job, Work::Mark(epoch)) => machine.writing = Some((job, epoch)),
            Action::Run(job, Work::Step { .. }) => {
                let next = machine.replica.chain.after(machine.held().hash()).expect("it steps on its chain")[0].hash();
                machine.replica.on_finished(cx, job, Some(&self.seals[&next].1));
                machine.replica.advance(cx, exchange, None);
            }
            Action::Adopt { seal, .. } => {
                self.seen.epoch_fell |= seal.epoch < machine.announced;
                self.seen.announced_before_the_disk |= seal.epoch > machine.on_disk;
                machine.announced = seal.epoch;
            }
            Action::Note(Note::Discarded { epochs }) => self.seen.discarded += epochs,
            _ => {}
        }
    }
}

impl std::hash::Hash for State {
    fn hash<H: std::hash::Hasher>(&self, hasher: &mut H) {
        self.view().hash(hasher);
    }
}

impl PartialEq for State {
    fn eq(&self, other: &Self) -> bool {
        self.view() == other.view()
    }
}

impl std::fmt::Debug for State {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        self.view().fmt(f)
    }
}

impl Branches {
    /// What goes on in a calm, when nobody computes or restarts.
    fn calm_steps(&self) -> impl Iterator<Item = Step> {
        (0..self.peers).flat_map(|who| {
            let news = (0..self.peers).filter(move |&from| from != who).map(move |from| Step::Hear { who, from });
            [Step::Sync { who }]
                .into_iter()
                .chain(news)
                .chain([Step::Follow { who, mark_hangs: false }, Step::Skip { who }])
        })
    }

    fn is_at_rest(&self, state: &State) -> bool {
        self.calm_steps().all(|step| self.next_state(state, step).is_none())
    }
}

impl Model for Branches {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        let genesis = Seal::genesis(&CHARTER);
        let mut state = State {
            machines: (0..self.peers).map(|_| Arc::new(Machine::start(Epoch(0), Epoch(0)))).collect(),
            seals: Arc::new([(genesis.hash(), (genesis, chunks(0.0)))].into()),
            left: self.budget,
            seen: Seen::default(),
        };
        (0..self.peers).for_each(|who| state.follow(who, false));
        vec![state]
    }

    fn actions(&self, state: &State, steps: &mut Vec<Step>) {
        steps.extend(self.calm_steps());
        let writers = (0..self.peers).filter(|&who| self.marks_hang && state.machines[who].writing.is_some());
        steps.extend(writers.map(|who| Step::Follow { who, mark_hangs: true }));
        for (who, either) in (0..self.peers).flat_map(|who| [(who, false), (who, true)]) {
            steps.extend((state.left.closes > 0).then_some(Step::Close { who, new_view: either }));
            steps.extend((state.left.restarts > 0).then_some(Step::Restart { who, write_lands: either }));
        }
        for (who, to) in (0..self.peers).flat_map(|who| (0..self.peers).map(move |to| (who, to))) {
            steps.extend((state.left.yields > 0).then_some(Step::Yield { who, to }));
        }
    }

    fn next_state(&self, before: &State, step: Step) -> Option<State> {
        let mut state = State { seen: Seen { discarded: 0, ..before.seen }, ..before.clone() };
        let at_tip =
            |who: usize| Some(before.machines[who].held()).filter(|_| before.machines[who].replica.lag() == Some(0));
        match step {
            Step::Close { who, new_view } => {
                let parent = at_tip(who).filter(|_| before.machines[who].replica.shown().is_some())?;
                let (term, next) = (state.term(parent, new_view), chunks(before.seals.len() as f32));
                state.left.closes -= 1;
                state.publish(who, closing(parent, term, &next), next);
            }
            Step::Skip { who } => {
                // A peer skips for the marks of those who are in its round: all who are on its tip.
                let parent = at_tip(who)?;
                let present = before.machines.iter().filter(|other| other.replica.tip().hash() == parent.hash());
                let mark = present.map(|other| other.replica.mark.epoch()).max().filter(|&mark| mark > parent.epoch)?;
                let body = skipping(parent, state.term(parent, false), mark);
                state.publish(who, body, before.seals[&parent.hash()].1.clone());
            }
            Step::Restart { who, write_lands } => {
                let Machine { on_disk, writing, announced, .. } = *before.machines[who];
                state.left.restarts -= 1;
                state.machines[who] =
                    Arc::new(Machine::start(if write_lands { writing?.1 } else { on_disk }, announced));
            }
            Step::Hear { who, from } | Step::Yield { who, to: from } => {
                let (ours, theirs) = (&before.machines[who].replica, &before.machines[from].replica);
                let (is_higher, yields) = (theirs.tip().rank() > ours.tip().rank(), matches!(step, Step::Yield { .. }));
                let is_rival = || before.ancestry(ours.tip()).all(|seal| seal.hash() != theirs.tip().hash());
                (if yields { !is_higher && is_rival() } else { is_higher }).then_some(())?;
                state.left.yields -= u8::from(yields);
                let news = theirs.chain.news_for(ours.tip().rank(), Rank::default()).to_vec();
                let chain = &mut Arc::make_mut(&mut state.machines[who]).replica.chain;
                chain.extend(news, Staleness::Zero).expect("true seals are believed");
            }
            Step::Follow { who, mark_hangs } => {
                state.follow(who, mark_hangs);
                (state.machines[who].view() != before.machines[who].view()).then_some(())?;
            }
            Step::Sync { who } => {
                let (job, epoch) = before.machines[who].writing?;
                let machine = Arc::make_mut(&mut state.machines[who]);
                machine.replica.mark.on_finished(Time::default(), job, true);
                (machine.on_disk, machine.writing) = (epoch, None);
            }
        }
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always("announced epochs never decrease", |_, state: &State| !state.seen.epoch_fell),
            Property::always("the disk knows first", |_, state: &State| !state.seen.announced_before_the_disk),
            Property::always("only one that yields leaves for fewer closed epochs", |it: &Self, state: &State| {
                !state.seen.closed_fell || state.left.yields < it.budget.yields
            }),
            Property::always("the user is told what was discarded", |_, state: &State| !state.seen.miscounted),
            Property::always("a lineage knows its ancestors", |_, state: &State| {
                state.machines.iter().map(|machine| machine.replica.tip()).all(|tip| {
                    let mut others = state.seals.values().map(|(seal, _)| seal).filter(|seal| seal.epoch > Epoch(0));
                    others.all(|seal| {
                        tip.descends_from(seal.rank()) == state.ancestry(tip).any(|a| a.hash() == seal.hash())
                    })
                })
            }),
            Property::always("a calm ends with everyone announcing one seal", |branches: &Self, state: &State| {
                let tip = state.machines[0].replica.tip().hash();
                let shows_tip =
                    |machine: &Arc<Machine>| machine.replica.shown().is_some_and(|held| held.seal.hash() == tip);
                state.machines.iter().all(shows_tip) || !branches.is_at_rest(state)
            }),
            Property::sometimes("closed epochs are discarded", |_, state: &State| state.seen.discarded > 0),
            Property::sometimes("a yield, if there is one, is to fewer closed epochs", |it: &Self, state: &State| {
                state.seen.closed_fell || it.budget.yields == 0
            }),
            Property::sometimes("a peer waits below its mark", |_, state: &State| {
                state.machines.iter().any(|machine| machine.held().epoch < machine.announced)
            }),
            Property::sometimes("a peer goes past its mark, if that can hang", |it: &Self, state: &State| {
                let is_past = |one: &Arc<Machine>| one.writing.is_some_and(|(_, epoch)| epoch < one.held().epoch);
                state.machines.iter().any(is_past) || !it.marks_hang
            }),
            Property::sometimes("a skip is announced", |_, state: &State| {
                let mut shown = state.machines.iter().filter_map(|machine| machine.replica.shown());
                shown.any(|held| held.seal.epoch.0 > held.seal.closed)
            }),
        ]
    }
}

#[test]
fn two_peers_that_fork_restart_and_skip_end_on_one_history() {
    explore(Branches { peers: 2, budget: Budget { closes: 3, restarts: 2, yields: 0 }, marks_hang: false });
}

#[test]
fn three_peers_that_fork_restart_and_skip_end_on_one_history() {
    explore(Branches { peers: 3, budget: Budget { closes: 2, restarts: 1, yields: 0 }, marks_hang: false });
}

#[test]
fn a_peer_that_yields_to_a_shorter_branch_tells_no_lower_epoch() {
    explore(Branches { peers: 2, budget: Budget { closes: 3, restarts: 1, yields: 1 }, marks_hang: true });
}
