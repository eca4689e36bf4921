//! Each rule that a seal must keep, broken by itself.

use std::sync::Arc;

use swarmstep_tensor::Hash;

use crate::fixtures::{CHARTER, ORGANISER, VERIFIER, chunks, closing, peer, sealed, skipping, update, voted};
use crate::types::chain::Chain;
use crate::*;

const OTHER: Hash = Hash([9; 32]);

fn parent() -> Seal {
    sealed(closing(&Seal::genesis(&CHARTER), 1, &chunks(1.0)))
}

fn body(spoil: impl FnOnce(&mut Body)) -> Body {
    let mut body = closing(&parent(), 0, &chunks(2.0));
    spoil(&mut body);
    body
}

fn check(seal: UncheckedSeal) -> Result<(), SealError> {
    seal.check(&CHARTER, &ORGANISER, VERIFIER)?.check_follows(&parent(), Staleness::Zero)
}

/// What is wrong with a seal whose deciders all voted for a spoilt body.
fn fault(spoil: impl FnOnce(&mut Body)) -> SealError {
    check(voted(body(spoil))).expect_err("it is spoilt")
}

fn fault_in_update(spoil: impl FnOnce(&mut Update)) -> SealError {
    fault(|body| spoil(body.update.as_mut().expect("it closes an epoch")))
}

/// The same for a spoilt contribution that the owners did sum and vouch for.
fn fault_in_contribution(spoil: impl FnOnce(&mut Contribution)) -> SealError {
    fault_in_update(|spoilt| {
        spoil(&mut spoilt.groups[1][0]);
        *spoilt = update(spoilt.groups.clone());
    })
}

fn because(error: impl Into<ReceiptError>) -> SealError {
    SealError::Update(error.into())
}

#[test]
fn an_update_or_a_skip_from_either_kind_of_round_is_believed() {
    for term in [0, 1] {
        assert_eq!(check(voted(closing(&parent(), term, &chunks(2.0)))), Ok(()));
        assert_eq!(check(voted(skipping(&parent(), term, Epoch(7)))), Ok(()));
    }
}

#[test]
fn a_gradient_from_another_epoch_or_state_is_refused() {
    assert_eq!(fault_in_contribution(|it| it.epoch = Epoch(1)), because(ContributionError::WrongTag(Epoch(1))));
    assert_eq!(fault_in_contribution(|it| it.spans[0].state = OTHER), because(ContributionError::WrongState(OTHER)));
}

#[test]
fn a_sample_in_two_groups_is_refused() {
    assert_eq!(fault_in_contribution(|it| it.spans[0].samples = 1..9), because(ContributionError::CountedTwice(1)));
}

#[test]
fn an_update_one_sample_short_is_refused() {
    assert_eq!(fault_in_contribution(|it| it.spans[0].samples.end -= 1), SealError::BelowTarget(Samples(3)));
}

#[test]
fn a_chunk_that_was_summed_over_another_set_or_order_is_refused() {
    let partial = |all: &mut Update| all.vouchers[1] = update(all.groups[..1].to_vec()).vouchers[1].clone();
    assert_eq!(fault_in_update(partial), because(ReceiptError::MixedSets));
    assert_eq!(fault_in_update(|update| update.groups.reverse()), because(ReceiptError::MixedSets));
}

#[test]
fn a_chunk_with_no_sum_or_two_or_beyond_the_model_is_refused() {
    assert_eq!(fault_in_update(|update| update.vouchers.truncate(1)), because(ReceiptError::Incomplete));
    for extra in [0, 2] {
        let vouch = |update: &mut Update| {
            let Voucher { owner, set, sums, .. } = update.vouchers[1].clone();
            update.vouchers[1] = Voucher::sign(owner, set, [sums[0], (extra, OTHER)].into(), &FakeSigner(owner));
        };
        assert_eq!(fault_in_update(vouch), because(ReceiptError::Incomplete));
    }
}

#[test]
fn a_sum_that_its_owner_did_not_sign_is_refused() {
    assert_eq!(
        fault_in_update(|update| update.vouchers[0].sums = [(0, OTHER)].into()),
        because(ReceiptError::Unsigned)
    );
}

#[test]
fn a_body_with_an_impossible_list_or_count_is_malformed() {
    let spoilers: [fn(&mut Body); 9] = [
        |body| body.state = Manifest::default(),
        |body| body.bases.clear(),
        |body| body.bases.push(OTHER),
        |body| body.deciders.clear(),
        |body| body.deciders[1] = body.deciders[0],
        |body| body.deciders = (0..9).map(peer).collect(),
        |body| body.closed = 3,
        |body| body.lineage = Lineage::default(),
        |body| body.roster = Roster::default(),
    ];
    assert_eq!(spoilers.map(fault), [SealError::Malformed; 9]);
}

#[test]
fn a_skip_cannot_change_the_state_or_count_as_progress() {
    let skip = || skipping(&parent(), 0, Epoch(7));
    assert_eq!(check(voted(Body { state: Manifest::of(&chunks(2.0)), ..skip() })), Err(SealError::Malformed));
    assert_eq!(check(voted(Body { closed: 2, ..skip() })), Err(SealError::BrokenChain));
    assert_eq!(check(voted(Body { epoch: Epoch(1), ..skip() })), Err(SealError::BrokenChain));
}

#[test]
fn a_seal_needs_a_majority_of_its_own_deciders_in_one_ballot() {
    let seal = voted(body(|_| {}));
    let with = |votes: &[Option<Signature>]| check(UncheckedSeal { votes: Arc::from(votes), ..seal.clone() });
    let [a, b, c] = seal.votes[..] else { panic!("there are three deciders") };
    assert_eq!(with(&[a, None, c]), Ok(()));
    for votes in [&[a, None, None][..], &[a, a, a], &[a, b], &[a, b, c, c]] {
        assert_eq!(with(votes), Err(SealError::NoMajority));
    }
    assert_eq!(with(&voted(body(|body| body.state = parent().state.clone())).votes), Err(SealError::NoMajority));
    assert_eq!(check(UncheckedSeal { ballot: Ballot(1), ..seal }), Err(SealError::NoMajority));
}

#[test]
fn a_seal_that_does_not_follow_from_its_parent_is_refused() {
    let spoilers: [fn(&mut Body); 5] = [
        |body| body.parent = OTHER,
        |body| body.closed = 1,
        |body| body.deciders[0] = peer(9),
        |body| body.round = RoundId(OTHER),
        |body| body.lineage = body.lineage.fork(body.round, parent().rank()),
    ];
    assert_eq!(spoilers.map(fault), [SealError::BrokenChain; 5]);
}

#[test]
fn gradients_may_be_one_state_old_only_at_staleness_one() {
    let (newest, before) = (parent().state_root(), CHARTER.initial_state.root());
    assert_eq!(parent().next_bases(Staleness::Zero), [newest]);
    assert_eq!(parent().next_bases(Staleness::One), [newest, before]);
    assert_eq!(sealed(skipping(&parent(), 0, Epoch(7))).next_bases(Staleness::One), [newest]);
    let stale = |body: &mut Body| {
        let mut groups = body.update.take().expect("it closes an epoch").groups;
        groups.iter_mut().flatten().for_each(|contribution| contribution.spans[0].state = before);
        (body.bases, body.update) = (vec![before], Some(update(groups)));
    };
    assert_eq!(fault(stale), SealError::BrokenChain);
}

#[test]
fn only_the_charters_own_seal_is_believed_at_epoch_zero() {
    let other = Charter { name: "another".into(), ..Charter::clone(&CHARTER) };
    assert!(Seal::genesis(&CHARTER).unchecked().check(&CHARTER, &ORGANISER, VERIFIER).is_ok());
    assert_eq!(
        Seal::genesis(&other).unchecked().check(&CHARTER, &ORGANISER, VERIFIER).err(),
        Some(SealError::Malformed)
    );
}

#[test]
fn a_chain_takes_none_of_a_run_of_seals_with_a_broken_link() {
    let (mut chain, next) = (Chain::new(parent()), sealed(body(|_| {})));
    let stray = sealed(skipping(&parent(), 1, Epoch(7)));
    assert_eq!(chain.extend(vec![next, stray], Staleness::Zero), Err(SealError::BrokenChain));
    assert_eq!(chain.tip().hash(), parent().hash());
}

#[test]
fn an_update_with_two_sums_of_one_chunk_is_refused_even_if_they_agree() {
    let mut body = closing(&Seal::genesis(&CHARTER), 1, &chunks(1.0));
    let voucher = &mut body.update.as_mut().unwrap().vouchers[0];
    *voucher = Voucher::sign(voucher.owner, voucher.set, voucher.sums.repeat(2).into(), &FakeSigner(voucher.owner));
    assert_eq!(voted(body).check(&CHARTER, &ORGANISER, VERIFIER).err(), Some(ReceiptError::Incomplete.into()));
}
