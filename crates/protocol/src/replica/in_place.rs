//! How a peer with room for only one state moves it on: each step uses up the state before it.
//!
//! So donors have only the newest state, and a download that outlasts an epoch cannot be finished. Instead the bands
//! that have arrived take the same step as everyone's, and the download goes on with the rest of the next state.
//! Whether it was whole or not, a chunk that comes out of a step is kept only if the seal names it.

use swarmstep_tensor::{Band, Hash};

use super::{Held, Replica};
use crate::runtime::context::Context;
use crate::transfer::Exchange;
use crate::types::payload::{Manifest, Payload};
use crate::types::seal::Seal;
use crate::wire::action::{Action, JobId, Work};
use crate::wire::note::Refusal;

/// A step that has been given all that this peer had of a state.
#[cfg_attr(test, derive(Clone))]
pub(super) struct Carry {
    pub job: JobId,
    /// The seal that it leads to.
    to: Seal,
    /// If the state was the peer's own and not a download, the root of the chunks of the update.
    pub applied: Option<Hash>,
    /// If it was a download, which of its chunks were here.
    had: Vec<bool>,
    pub output: Option<Vec<Payload>>,
}

impl Replica {
    /// Whether its own state is in a step, and so not to be had.
    pub fn is_carrying(&self) -> bool {
        self.carry.as_ref().is_some_and(|carry| carry.applied.is_some())
    }

    /// Whether a step has used up its state, and has not given it another.
    pub fn has_lost_state(&self) -> bool {
        self.spent.is_some()
    }

    /// Whether a wrong step has cost it its state, and it has given up on getting that from others.
    pub fn is_bereft(&self) -> bool {
        self.spent.is_some() && self.carry.is_none() && self.tip().epoch.0 == 0
    }

    /// Gives its own state to the step that leads to `to`.
    pub(super) fn carry_held(&mut self, cx: &mut Context, exchange: &mut Exchange, to: Seal) {
        let Some(update) = to.update_root().and_then(|root| exchange.whole(root)).cloned() else { return };
        // A rehearsal still reads the state.
        let is_read = self.step.iter().any(|it| it.is_running()) || self.foresight.iter().any(|it| it.is_running());
        let Some(Held { seal, state, .. }) = self.held.take_if(|_| !is_read) else { return };
        exchange.withdraw(seal.state_root());
        let applied = Some(Manifest::of(&update).root());
        let [state, update] = [state, update].map(|chunks| chunks.iter().cloned().map(Some).collect());
        let job = cx.run(Work::Carry { state, update, number: to.closed, charter: to.charter(&cx.charter) });
        let carry = Carry { job, to, applied, had: Vec::new(), output: None };
        (self.carry, self.spent, self.step) = (Some(carry), Some(seal), None);
    }

    /// Moves a download on by one seal, once it has what it needs of that seal's update.
    pub(super) fn carry_download(&mut self, cx: &mut Context, exchange: &mut Exchange) {
        let Some(target) = &self.target else { return };
        let Some([to, ..]) = self.chain.after(target.hash()) else { return };
        let Some(root) = to.update_root() else { return self.target = Some(to.clone()) };
        let Some(update) = exchange.sufficient(root).map(<[_]>::to_vec) else { return };
        let state = exchange.withdraw(target.state_root());
        let had = Vec::from_iter(state.iter().map(Option::is_some));
        if had.contains(&true) {
            let job = cx.run(Work::Carry { state, update, number: to.closed, charter: to.charter(&cx.charter) });
            self.carry = Some(Carry { job, to: to.clone(), applied: None, had, output: None });
        }
        self.target = Some(to.clone());
    }

    /// Once a download has been overtaken by a seal, it begins no more bands of that state. Of the update it needs only
    /// the chunks for those that it has begun, unless replicas clip by the whole update's norm. Where owners step, those
    /// are so small that it goes on meanwhile with the other bands of the next state.
    pub(super) fn split_download(&self, cx: &Context, exchange: &mut Exchange) {
        let Some(mut from) = self.target.as_ref().filter(|_| !self.is_carrying()) else { return };
        let since = self.chain.after(from.hash()).unwrap_or_default();
        if self.carry.is_none() && since.iter().all(|seal| seal.update.is_none()) {
            return;
        }
        let (mut begun, mut others) = (Vec::new(), cx.charter.model.bands());
        let go_on_with = |exchange: &mut Exchange, seal: &Seal, begun: &[Band]| {
            if !cx.shards.is_empty() {
                exchange.want_state(cx, seal, true);
                exchange.skip(cx, seal.state_root(), begun.iter().flat_map(Band::state));
            }
        };
        if let Some(carry) = &self.carry {
            let had = |index: u32| carry.had.get(index as usize) == Some(&true);
            begun.extend(others.extract_if(.., |band| band.state().any(had)));
            go_on_with(exchange, from, &begun);
        }
        let is_unclipped = |seal: &Seal| seal.charter(&cx.charter).clauses.clip_norm.is_none();
        let needs_all = !since.iter().all(is_unclipped) && !cx.charter.model.steps_at_owners();
        for (to, update) in since.iter().filter_map(|seal| Some((seal, seal.update_root()?))) {
            let state = from.state_root();
            begun.extend(others.extract_if(.., |band| band.state().any(|index| exchange.expects(state, index))));
            exchange.skip(cx, state, others.iter().flat_map(Band::state));
            if !needs_all {
                exchange.skip(cx, update, others.iter().flat_map(Band::gradient));
            }
            if to.state != from.state {
                go_on_with(exchange, to, &begun);
            }
            from = to;
        }
    }

    /// Takes what a step has given, if it has ended.
    pub fn conclude_carry(&mut self, cx: &mut Context, exchange: &mut Exchange) {
        let Some(Carry { to, applied, output: Some(output), .. }) = self.carry.take_if(|carry| carry.output.is_some())
        else {
            return;
        };
        if applied.is_some() {
            if Manifest::of(&output) == to.state {
                return self.step_to(cx, Held { seal: to, state: output.into(), applied });
            }
            // The deciders got another result, so the fault is here. What is wrong is fetched.
            cx.refuse(None, Refusal::WrongStep);
            self.target = Some(to.clone());
        }
        exchange.want_state(cx, &to, true);
        exchange.seed(cx, to.state_root(), (0..).zip(&output));
        cx.wake_soon();
    }

    /// Moves its own state to the disk once the download that is to replace it begins to need the memory.
    pub(super) fn make_room(&mut self, cx: &mut Context, exchange: &Exchange) {
        let Some((held, target)) = self.held.as_ref().zip(self.target.as_ref()) else { return self.shelved = false };
        let is_under_way = exchange.share_of(target.state_root()) > 1.0 / 64.0;
        if is_under_way && held.seal.state != target.state {
            self.shelve(cx);
        }
    }

    /// Moves its own state to the disk, if there is room for only one in memory.
    pub(super) fn shelve(&mut self, cx: &mut Context) {
        if let Some(held) = self.held.as_ref().filter(|_| cx.one_state && !std::mem::replace(&mut self.shelved, true)) {
            cx.act(Action::Shelve(held.state.to_vec()));
        }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;
    use std::sync::atomic::AtomicBool;
    use std::sync::atomic::Ordering::Relaxed;

    use swarmstep_tensor::{Format, Model};

    use super::*;
    use crate::fixtures::{CHARTER, chunks, closing, context, peer, sealed};
    use crate::replica::high_water_mark::Mark;
    use crate::storage::Checkpoints;
    use crate::transfer::Uplink;
    use crate::types::time::ms;
    use crate::{Contents, Epoch, Note, StoredState, Time};

    /// A peer whose first state is in the step toward a seal that names `chunks(5.0)`.
    fn stepping() -> (Context, Replica, Exchange, Seal, JobId) {
        let (mut cx, mut exchange, genesis) = (context(peer(0)), Exchange::default(), Seal::genesis(&CHARTER));
        let (mut replica, seal) =
            (Replica::new(genesis.clone(), Mark::new(Epoch(0))), sealed(closing(&genesis, 1, &chunks(5.0))));
        cx.one_state = true;
        replica.resume(&mut cx, genesis.clone(), chunks(0.0).into());
        replica.chain.extend(vec![seal.clone()], CHARTER.staleness).unwrap();
        replica.fetch(&mut cx, &mut exchange, &[], false, false);
        exchange.seed(&cx, seal.update_root().unwrap(), (0..).zip(&chunks(1.0)));
        replica.advance(&mut cx, &mut exchange, None);
        assert!(replica.held().is_none() && exchange.whole(genesis.state_root()).is_none() && replica.is_ready());
        let job = replica.carry.as_ref().unwrap().job;
        (cx, replica, exchange, seal, job)
    }

    #[test]
    fn a_state_that_a_step_has_used_up_is_replaced_by_the_one_that_the_seal_names() {
        let (mut cx, mut replica, mut exchange, seal, job) = stepping();
        replica.on_finished(&cx, job, Some(&chunks(5.0)));
        replica.advance(&mut cx, &mut exchange, None);
        assert_eq!(replica.held().unwrap().seal.hash(), seal.hash());
    }

    /// A chunk that is on the disk for as long as the flag is set.
    struct Shelved(Payload, Arc<AtomicBool>);

    impl Contents for Shelved {
        fn value_count(&self) -> usize {
            self.0.value_count()
        }
        fn format(&self) -> Format {
            self.0.format()
        }
        fn hash(&self) -> Hash {
            self.0.hash()
        }
        fn peak(&self) -> f32 {
            self.0.peak()
        }
        fn is_shelved(&self) -> bool {
            self.1.load(Relaxed)
        }
    }

    #[test]
    fn a_shelved_state_is_recalled_once_and_only_then_announced() {
        let (mut cx, mut exchange, genesis) = (context(peer(0)), Exchange::default(), Seal::genesis(&CHARTER));
        let (mut replica, on_disk) =
            (Replica::new(genesis.clone(), Mark::new(Epoch(0))), Arc::new(AtomicBool::new(true)));
        let state = chunks(0.0).into_iter().map(|chunk| Payload::new(Shelved(chunk, on_disk.clone())));
        replica.resume(&mut cx, genesis, state.collect());
        replica.advance(&mut cx, &mut exchange, None);
        let [Action::Run(job, Work::Recall(_))] = *cx.actions.make_contiguous() else { panic!("{:?}", cx.actions) };

        on_disk.store(false, Relaxed);
        replica.on_finished(&cx, job, Some(&[]));
        replica.advance(&mut cx, &mut exchange, None);
        assert!(matches!(cx.actions.back(), Some(Action::Adopt { .. })));
    }

    #[test]
    fn a_download_that_a_seal_overtakes_needs_only_the_part_of_the_update_for_what_it_has() {
        assert_eq!(overtaken(None), ([false, true, true], false));
    }

    #[test]
    fn it_goes_on_with_the_rest_of_the_next_state_before_and_during_its_step() {
        let (mut cx, mut exchange, genesis) = (context(peer(0)), Exchange::default(), Seal::genesis(&CHARTER));
        let (mut replica, seal) =
            (Replica::new(genesis.clone(), Mark::new(Epoch(0))), sealed(closing(&genesis, 1, &chunks(5.0))));
        let model = Model::for_owners([("bias".to_owned(), vec![2])], *CHARTER.model.schedule());
        (cx.one_state, cx.shards) = (true, model.shards().into());
        replica.fetch(&mut cx, &mut exchange, &[], true, false);
        exchange.seed(&cx, genesis.state_root(), [(1, &chunks(0.0)[1])]);
        replica.chain.extend(vec![seal.clone()], CHARTER.staleness).unwrap();
        replica.fetch(&mut cx, &mut exchange, &[], true, false);
        exchange.seed(&cx, seal.state_root(), [(0, &chunks(5.0)[0])]);
        exchange.seed(&cx, seal.update_root().unwrap(), [(1, &chunks(1.0)[1])]);
        replica.advance(&mut cx, &mut exchange, None);
        for _ in 0..2 {
            exchange.sweep(&mut cx, &Uplink::default(), |_| None);
            replica.fetch(&mut cx, &mut exchange, &[], true, false);
        }
        assert!(replica.carry.is_some() && exchange.sufficient(seal.state_root()).is_some());
    }

    #[test]
    fn in_a_run_that_clips_it_needs_the_whole_update() {
        assert_eq!(overtaken(Some(1.0)).0, [false, false, true]);
    }

    /// Whether a download that has only band 1 has begun its step with none of the update, with that band's chunk and
    /// with both chunks, and whether it had the whole update before the other chunk came.
    fn overtaken(clip_norm: Option<f64>) -> ([bool; 3], bool) {
        let (mut cx, mut exchange, genesis) = (context(peer(0)), Exchange::default(), Seal::genesis(&CHARTER));
        let (mut replica, seal) =
            (Replica::new(genesis.clone(), Mark::new(Epoch(0))), sealed(closing(&genesis, 1, &chunks(5.0))));
        cx.one_state = true;
        Arc::make_mut(&mut cx.charter).clauses.clip_norm = clip_norm;
        replica.fetch(&mut cx, &mut exchange, &[], true, false);
        exchange.seed(&cx, genesis.state_root(), [(1, &chunks(0.0)[1])]);
        replica.chain.extend(vec![seal.clone()], CHARTER.staleness).unwrap();
        let update = chunks(1.0);
        let mut was_whole = false;
        let steps_with = [None, Some((1, &update[1])), Some((0, &update[0]))].map(|chunk| {
            was_whole |= exchange.whole(seal.update_root().unwrap()).is_some();
            replica.fetch(&mut cx, &mut exchange, &[], true, false);
            exchange.seed(&cx, seal.update_root().unwrap(), chunk);
            replica.advance(&mut cx, &mut exchange, None);
            replica.carry.is_some()
        });
        (steps_with, was_whole)
    }

    #[test]
    fn after_a_wrong_step_that_nobody_can_put_right_the_peer_goes_back_to_its_disk() {
        let (mut cx, mut replica, mut exchange, seal, job) = stepping();
        let stored = StoredState { seal: seal.unchecked(), checkpoint: true };
        let mut checkpoints = Checkpoints::new(&mut cx, vec![stored], Vec::new(), 0);
        let mut turn = |cx: &mut Context, replica: &mut Replica, exchange: &mut Exchange, resumes: bool| {
            checkpoints.advance(cx, replica, seal.plan(), None, exchange);
            while let Some(action) = cx.actions.pop_front() {
                if let Action::Run(job, Work::Load(_)) = action {
                    let mut other = Replica::new(seal.clone(), Mark::new(Epoch(0)));
                    let replica = if resumes { &mut *replica } else { &mut other };
                    checkpoints.on_finished(cx, replica, exchange, job, Some(&chunks(5.0)));
                }
            }
        };
        // As if it had been read long ago.
        turn(&mut cx, &mut replica, &mut exchange, false);
        replica.on_finished(&cx, job, None);
        for seconds in 0..=11 {
            assert!(replica.held().is_none());
            cx.set_time(Time(ms(1000 * seconds)));
            replica.advance(&mut cx, &mut exchange, None);
            replica.fetch(&mut cx, &mut exchange, &[], false, false);
            turn(&mut cx, &mut replica, &mut exchange, true);
            exchange.sweep(&mut cx, &Uplink::default(), |_| None);
        }
        assert_eq!(replica.held().unwrap().seal.hash(), seal.hash());
    }

    #[test]
    fn after_a_wrong_step_the_peer_has_no_state_until_it_has_fetched_the_chunks_that_were_wrong() {
        let (mut cx, mut replica, mut exchange, seal, job) = stepping();
        let (right, root) = (chunks(5.0), seal.state_root());
        replica.on_finished(&cx, job, Some(&[right[0].clone(), chunks(6.0)[1].clone()]));
        for _ in 0..2 {
            replica.advance(&mut cx, &mut exchange, None);
            replica.fetch(&mut cx, &mut exchange, &[], false, false);
        }
        let refused =
            |action: &Action| matches!(action, Action::Note(Note::Refused { reason: Refusal::WrongStep, .. }));
        assert!(cx.actions.iter().any(refused) && replica.position().is_none() && !replica.is_ready());
        assert_eq!([exchange.has(root, 0), exchange.has(root, 1)], [true, false]);

        exchange.seed(&cx, root, [(1, &right[1])]);
        replica.advance(&mut cx, &mut exchange, None);
        assert_eq!(Manifest::of(&replica.held().unwrap().state), seal.state);
    }
}
