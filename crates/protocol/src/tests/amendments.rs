//! Which amendments a seal may carry, and which settings follow from it.

use swarmstep_tensor::{Codec, Decay, Hash};

use crate::fixtures::{CHARTER, ORGANISER, TARGET, VERIFIER, chunks, closing, peer, sealed, skipping, voted};
use crate::{
    Amendment, AmendmentError, Amendments, Body, Change, Epoch, Eras, FakeSigner, Halt, PeerKey, Samples, Seal,
    SealError, Signer, UncheckedSeal,
};

fn signed_by(key: PeerKey, run: Hash, changes: &[(u64, Change)]) -> Amendments {
    let list = Vec::from_iter(changes.iter().map(|&(from, change)| Amendment { from: Epoch(from), change }));
    Amendments::new(&list, FakeSigner(key).sign(&Amendments::digest(run, &list)))
}

fn signed(changes: &[(u64, Change)]) -> Amendments {
    signed_by(ORGANISER, CHARTER.id(), changes)
}

fn knowing(known: &Amendments, parent: &Seal, body: Body) -> Body {
    let course = parent.course().next(&CHARTER, known, body.epoch, body.closed);
    Body { eras: Eras { course, ..Eras::default() }, ..body }
}

fn step(parent: &Seal, known: &Amendments) -> Body {
    knowing(known, parent, closing(parent, 1, &chunks(parent.closed as f32 + 1.0)))
}

fn check(parent: &Seal, body: Body) -> Result<(), SealError> {
    voted(body).check(&CHARTER, &ORGANISER, VERIFIER)?.check_follows(parent, CHARTER.staleness)
}

/// Epoch 0, and so many steps whose proposers all had `known`.
fn history(steps: usize, known: &Amendments) -> Vec<Seal> {
    let mut seals = vec![Seal::genesis(&CHARTER)];
    for at in 0..steps {
        assert_eq!(check(&seals[at], step(&seals[at], known)), Ok(()));
        seals.push(sealed(step(&seals[at], known)));
    }
    seals
}

#[test]
fn a_change_begins_at_its_epoch_and_a_seal_alone_gives_its_rate_and_the_one_before() {
    let rates = |seal: &Seal| {
        let alone: UncheckedSeal = postcard::from_bytes(&postcard::to_stdvec(&seal.unchecked()).unwrap()).unwrap();
        let charter = alone.check(&CHARTER, &ORGANISER, VERIFIER).unwrap().charter(&CHARTER);
        assert_eq!(charter.id(), CHARTER.id());
        (charter.model.rate(seal.closed - 1), charter.model.rate(seal.closed))
    };
    let seals = history(5, &signed(&[(4, Change::PeakRate(1.0)), (2, Change::PeakRate(0.5))]));
    let expected = [(1.0, 1.0), (1.0, 0.5), (0.5, 0.5), (0.5, 1.0), (1.0, 1.0)];
    assert_eq!(Vec::from_iter(seals[1..].iter().map(rates)), expected);
}

#[test]
fn a_change_that_comes_late_begins_after_the_seal_that_first_has_it() {
    let (seals, known) = (history(3, &Amendments::default()), signed(&[(1, Change::Target(Samples(TARGET + 1)))]));
    let first = sealed(step(&seals[3], &known));
    assert_eq!((first.charter(&CHARTER).target.0, first.next_charter(&CHARTER).target.0), (TARGET, TARGET + 1));
    assert_eq!(check(&first, step(&first, &known)), Err(SealError::BelowTarget(Samples(TARGET))));
}

#[test]
fn a_seal_with_forged_foreign_or_impossible_amendments_is_refused() {
    let (genesis, pause) = (Seal::genesis(&CHARTER), [(1, Change::Halt(Some(Halt::Paused)))]);
    for (known, error) in [
        (signed_by(peer(0).key, CHARTER.id(), &pause), AmendmentError::Unsigned),
        (signed_by(ORGANISER, Hash::of(b"another run"), &pause), AmendmentError::Unsigned),
        (signed(&[(1, Change::PeakRate(f64::NAN))]), AmendmentError::Rate),
        (signed(&[(1, Change::CheckpointEvery(0))]), AmendmentError::CheckpointEvery),
        (signed(&[(1, Change::Codec(Codec::FITTED))]), AmendmentError::Codec),
    ] {
        assert_eq!(check(&genesis, step(&genesis, &known)), Err(error.into()));
    }
}

#[test]
fn a_seal_may_neither_drop_nor_replace_nor_put_off_an_amendment_of_its_parent() {
    let known = signed(&[(1, Change::PeakRate(0.5))]);
    let seals = history(2, &known);
    for theirs in [Amendments::default(), signed(&[(1, Change::PeakRate(0.25))]), known] {
        let body = knowing(&theirs, &seals[0], closing(&seals[2], 1, &chunks(3.0)));
        assert_eq!(check(&seals[2], body), Err(SealError::BrokenChain));
    }
}

#[test]
fn a_halt_makes_one_checkpoint_and_no_update_follows_until_it_is_lifted() {
    let (pause, resume) = ((2, Change::Halt(Some(Halt::Paused))), (4, Change::Halt(None)));
    let skip = |parent: &Seal, known: &_| sealed(knowing(known, parent, skipping(parent, 1, parent.epoch.next())));
    let paused = skip(&history(1, &Amendments::default())[1], &signed(&[pause]));
    let still = skip(&paused, &signed(&[pause]));
    assert!(paused.is_checkpoint() && !still.is_checkpoint() && still.may_be_saved(&paused.checkpoint()));
    assert_eq!(check(&still, step(&still, &signed(&[pause, resume]))), Err(SealError::BrokenChain));
    let resumed = skip(&still, &signed(&[pause, resume]));
    assert_eq!(check(&resumed, step(&resumed, &Amendments::default())), Ok(()));
}

#[test]
fn a_run_ends_at_the_step_whose_rate_is_zero() {
    let seals = history(5, &signed(&[(1, Change::Curve { warmup_steps: 1, decay: Decay::linear(2, 2, 0.0) })]));
    let told = seals[2..].iter().map(|it| (it.charter(&CHARTER).model.rate(it.closed), it.halt(), it.is_checkpoint()));
    let expected = [(1.0, None, false), (1.0, None, false), (0.5, None, false), (0.0, Some(Halt::Ended), true)];
    assert_eq!(Vec::from_iter(told), expected);
}

#[test]
fn a_halted_run_skips_to_a_resume_but_not_to_one_that_took_a_later_halt_back() {
    let (end, resume) = (Change::Halt(Some(Halt::Ended)), Change::Halt(None));
    let of_3000 = crate::Charter { clauses: Default::default(), ..(**CHARTER).clone() };
    let resumes_at =
        |list: &[_]| crate::Course::default().next(&of_3000, &signed(list), Epoch(4), 4).resumes_at(&of_3000);
    assert_eq!(resumes_at(&[(5000, end), (5, end), (5000, resume)]), None);
    assert_eq!(resumes_at(&[(5000, end), (5, end), (9, resume), (5000, resume)]), Some(Epoch(9)));
    assert_eq!(resumes_at(&[(9, resume), (5, end)]), None);
}
