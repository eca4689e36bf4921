//! What becomes of a trainer's batches when its round ends or begins again, and which of them it counts as dropped.

use std::sync::Arc;
use std::time::Duration;

use crate::fixtures::{CHARTER, TARGET, chunks, closing, context, peer, sealed, update};
use crate::runtime::context::Context;
use crate::training::{Task, Training};
use crate::types::chain::Chain;
use crate::types::progress::Outlook;
use crate::{Action, Body, Charter, Computed, DropReason, Samples, Seal, Staleness, Work};

struct Rig {
    cx: Context,
    training: Training,
    chain: Chain,
    /// What a sum comes to.
    gradient: f32,
}

impl Rig {
    fn new(staleness: Staleness) -> Self {
        let mut cx = context(peer(0));
        cx.charter = Arc::new(Charter { staleness, ..Charter::clone(&CHARTER) });
        let (mut training, chain) = (Training::new(&mut cx, true), Chain::new(Seal::genesis(&CHARTER)));
        training.follow(&mut cx, &chain);
        Self { cx, training, chain, gradient: 1.0 }
    }

    /// Lets the trainer work until it is given nothing more, and counts its batches. Each has a whole target.
    fn train(&mut self, outlook: Outlook, most_batches: usize) -> usize {
        let (state, mut batches) = (chunks(0.0).into(), 0);
        let [upload, backlog, head_start] = [Duration::ZERO; 3];
        loop {
            let state = (batches < most_batches).then_some((self.chain.tip(), &state));
            let task = Task {
                state,
                may_offer: true,
                outlook,
                share: None,
                seats: 1,
                format: None,
                upload,
                least_upload: upload,
                backlog,
                head_start,
                parts: Default::default(),
                window: None,
                next_cut_in: None,
            };
            self.training.advance(&mut self.cx, &task);
            match self.cx.actions.pop_front() {
                Some(Action::Compute { first_sample, .. }) => {
                    batches += 1;
                    self.training.on_computed(&mut self.cx, &Computed::consecutive(first_sample, TARGET as u32));
                }
                Some(Action::Run(job, Work::Gather { .. })) => {
                    self.training.on_finished(&mut self.cx, job, Some(&chunks(self.gradient)));
                }
                Some(_) => {}
                None => return batches,
            }
        }
    }

    /// Extends the chain by a seal that has this peer's offers, or other samples. The trainer has yet to follow.
    fn seal(&mut self, term: u32, has_offers: bool) {
        let tip = self.chain.tip();
        let mut body = closing(tip, term, &chunks(1.0 + tip.closed as f32));
        if has_offers {
            let offers = self.training.offers().iter().map(|offer| offer.contribution.clone());
            body = Body { update: Some(update(vec![offers.collect()])), ..body };
        }
        self.chain.extend(vec![sealed(body)], Staleness::Zero).unwrap();
    }

    /// Gives the number of batches that it has dropped.
    fn follow(&mut self) -> u64 {
        self.training.follow(&mut self.cx, &self.chain);
        self.training.count_lost(&self.cx, self.chain.tip());
        self.training.batches_dropped.total()
    }
}

fn with_one_offer() -> Rig {
    let mut rig = Rig::new(Staleness::Zero);
    assert_eq!((rig.train(Outlook::Unknown, 1), rig.training.offers().len()), (1, 1));
    rig
}

#[test]
fn an_offer_to_an_epoch_that_was_jumped_over_is_dropped_unless_that_seal_has_it() {
    for has_counted in [false, true] {
        let mut rig = with_one_offer();
        rig.seal(1, has_counted);
        rig.seal(1, false);
        assert_eq!(rig.follow(), u64::from(!has_counted));
    }
}

#[test]
fn an_offer_whose_seal_never_comes_is_dropped_unless_its_epoch_was_heard_to_close() {
    for (outlook, dropped) in [(Outlook::Unknown, 1), (Outlook::Closing, 0)] {
        let mut rig = with_one_offer();
        rig.train(outlook, 0);
        rig.seal(1, false);
        let counts = [(); 4].map(|()| {
            rig.seal(1, false);
            rig.chain = Chain::new(rig.chain.tip().clone());
            rig.follow()
        });
        assert_eq!(counts, [0, 0, 0, dropped]);
    }
}

#[test]
fn batches_that_were_sealed_on_an_abandoned_branch_are_dropped() {
    let mut rig = with_one_offer();
    rig.seal(1, true);
    assert_eq!(rig.follow(), 0);
    rig.chain.go_back_to(&Seal::genesis(&CHARTER));
    for _ in 0..2 {
        rig.seal(2, false);
        assert_eq!(rig.follow(), 1);
    }
}

#[test]
fn so_are_those_of_a_branch_that_only_the_seals_in_a_long_gap_show_to_be_abandoned() {
    for is_abandoned in [false, true] {
        let mut rig = with_one_offer();
        rig.seal(1, true);
        rig.follow();
        let rival = sealed(closing(&Seal::genesis(&CHARTER), 2, &chunks(7.0)));
        let mut views = crate::fixtures::views_after(if is_abandoned { &rival } else { rig.chain.tip() });
        rig.chain = Chain::new(views.pop().unwrap());
        assert_eq!(rig.follow(), 0);
        views.iter().rev().for_each(|seal| rig.training.on_earlier_seal(seal));
        assert_eq!(rig.follow(), u64::from(is_abandoned));
    }
}

#[test]
fn sealed_batches_are_not_dropped_for_a_branch_whose_state_never_comes_nor_while_the_state_lags() {
    let (mut rig, genesis) = (with_one_offer(), Seal::genesis(&CHARTER));
    rig.seal(1, true);
    rig.training.follow(&mut rig.cx, &rig.chain);
    rig.training.count_lost(&rig.cx, &genesis);
    let own = rig.chain.tip().clone();
    assert_eq!(rig.follow(), 0);
    rig.chain.go_back_to(&genesis);
    (0..2).for_each(|_| rig.seal(2, false));
    rig.training.follow(&mut rig.cx, &rig.chain);
    rig.training.count_lost(&rig.cx, &own);
    rig.chain.go_back_to(&own);
    assert_eq!(rig.follow(), 0);
}

#[test]
fn the_batches_of_a_sum_that_is_over_the_limit_are_dropped_as_too_large() {
    let mut rig = Rig { gradient: 1e9, ..Rig::new(Staleness::Zero) };
    rig.train(Outlook::Unknown, 1);
    assert_eq!(rig.training.batches_dropped[DropReason::TooLarge], 1);
}

#[test]
fn beside_a_large_state_what_was_computed_ahead_outlasts_an_aborted_round_and_its_top_ups() {
    let top_up = Outlook::Due { within: Duration::ZERO.into(), top_up: Some(Samples(TARGET)) };
    for outlook in [Outlook::Unknown, top_up] {
        let mut rig = Rig::new(Staleness::One);
        rig.cx.one_state = true;
        assert_eq!(rig.train(Outlook::Closing, 1), 1);
        rig.follow();
        let top_ups = rig.train(outlook, 1);
        assert!(top_ups == 1 || outlook != top_up);
        rig.seal(1, top_ups > 0);
        assert_eq!(rig.follow(), 0);
        rig.train(Outlook::Unknown, 0);
        assert_eq!(rig.training.offers().len(), 1, "{outlook:?}");
    }
}

#[test]
fn a_peer_that_has_cut_the_whole_target_tops_up_only_once_the_forecast_can_know_that() {
    let top_up = Outlook::Due { within: Duration::ZERO.into(), top_up: Some(Samples(TARGET)) };
    let mut rig = with_one_offer();
    assert_eq!(rig.train(top_up, 1), 0);
    rig.cx.now = rig.cx.now + Duration::from_secs(1);
    assert_eq!(rig.train(top_up, 1), 1);
}
