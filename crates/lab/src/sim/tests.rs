//! The audit against planted faults.

use swarmstep_protocol::{AccumulatorId, Charter, Contribution, Epoch, Payload, PeerKey, Samples, Span};
use swarmstep_tensor::{Format, Hash};

use super::symbol::{self, Lineage, Makeup};
use super::trainer::Trainer;
use super::*;
use crate::fuzz::tests::small_case;

fn charter() -> Charter {
    let mut scenario = small_case().scenario;
    scenario.run.padding_mb = 1.0;
    world::charter(&scenario, swarmstep_protocol::PeerKey([0; 32])).0
}

/// Four samples.
fn contribution(number: u8) -> Contribution {
    let first = 100 * u64::from(number);
    let spans = vec![Span { samples: first..first + 4, state: Hash::default() }];
    Contribution { contributor: PeerKey([number; 32]), epoch: Epoch(1), spans, loss: None, weight: None, format: None }
}

/// An update in which each chunk is summed over the groups that `groups_of` gives for its index.
fn update(groups_of: impl Fn(usize) -> &'static [&'static [u8]], divisor: u64) -> Vec<Payload> {
    let charter = charter();
    let chunk = |index: usize| {
        let part =
            |&number: &u8| symbol::gradient(&charter, Makeup::of(&contribution(number)), None, None)[index].clone();
        let sum = |group: &&[u8]| symbol::sum(&group.iter().map(part).collect::<Vec<_>>(), None, Format::F32).unwrap();
        symbol::sum(&groups_of(index).iter().map(sum).collect::<Vec<_>>(), Some(Samples(divisor).into()), Format::F32)
            .unwrap()
    };
    (0..charter.model.gradient_chunks() as usize).map(chunk).collect()
}

fn step(update: &[Payload]) -> Result<Lineage, Breach> {
    let charter = charter();
    audit::step(&charter, &symbol::state(&charter.model, Lineage::default()), update, 1)
}

const SEALED: &[&[u8]] = &[&[1, 2], &[3]];

fn as_sealed() -> Result<Lineage, Breach> {
    let groups: Vec<Vec<_>> = SEALED.iter().map(|group| group.iter().copied().map(contribution).collect()).collect();
    Ok(Lineage::default().after(Makeup::of_update(&groups).unwrap()))
}

#[test]
fn the_mean_of_the_sealed_contributions_leads_to_the_sealed_state() {
    assert_eq!(step(&update(|_| SEALED, 12)), as_sealed());
}

#[test]
fn a_chunk_summed_over_another_set_is_caught() {
    assert_eq!(step(&update(|index| if index == 5 { &[&[1, 4], &[3]] } else { SEALED }, 12)), Err(Breach::Mixed(5)));
}

#[test]
fn a_contribution_counted_twice_is_caught_in_one_chunk_or_in_all() {
    const DOUBLED: &[&[u8]] = &[&[1, 2], &[3, 2]];
    assert_eq!(step(&update(|index| if index == 2 { DOUBLED } else { SEALED }, 12)), Err(Breach::Mixed(2)));
    assert_eq!(step(&update(|_| DOUBLED, 12)), Err(Breach::WrongDivisor { samples: 16, divisor: 12 }));
    for groups in [DOUBLED, &[&[1, 1], &[3]], &[&[1], &[2, 3]]] {
        let charter = charter();
        let samples = 4 * groups.concat().len() as u64;
        let state = symbol::state(&charter.model, step(&update(|_| groups, samples)).unwrap());
        assert_ne!(audit::whole_state(&charter, &state), as_sealed());
    }
}

#[test]
fn a_state_is_not_taken_for_a_seal_that_leads_to_another() {
    let (charter, genesis) = (charter(), Hash::of(b"genesis"));
    let taken = |lineage| audit::Audit::new(genesis).taken(&charter, genesis, &symbol::state(&charter.model, lineage));
    assert_eq!(taken(Lineage::default()), Ok(()));
    assert_eq!(taken(as_sealed().unwrap()), Err(Breach::NotAsSealed(genesis)));
}

#[test]
fn an_optimizer_state_that_no_seal_has_left_is_caught() {
    let (genesis, mean) = (Hash::of(b"genesis"), update(|_| SEALED, 12));
    let unsealed = symbol::optimized(&mean[..1], [0.0].into_iter(), None).pop().unwrap();
    assert_eq!(audit::Audit::new(genesis).resumed(genesis, 0, &unsealed), Err(Breach::ForeignOptimizerState(0)));
}

#[test]
fn swapped_damaged_and_poisoned_chunks_are_caught() {
    let mut swapped = update(|_| SEALED, 12);
    swapped.swap(3, 4);
    assert_eq!(step(&swapped), Err(Breach::Misplaced(3)));
    let mut damaged = update(|_| SEALED, 12);
    damaged[1] = symbol::damaged(&damaged[1], 0);
    assert_eq!(step(&damaged), Err(Breach::Damaged(1)));
    let poisoned = symbol::gradient(&charter(), Makeup::of(&contribution(1)), None, Some(1e30));
    let mean: Vec<_> =
        poisoned.into_iter().map(|part| symbol::sum(&[part], Some(Samples(4).into()), Format::F32).unwrap()).collect();
    assert!(matches!(step(&mean), Err(Breach::Unsound(_))));
}

#[test]
fn a_contribution_that_retags_or_misnames_its_batch_is_caught() {
    let gather = |epoch, first_sample, state| {
        let mut trainer = Trainer::new(4, 1.0, false);
        trainer.begin(Duration::ZERO, Epoch(epoch), first_sample, state)?;
        trainer.finish(Duration::from_secs(4));
        trainer.accumulate(AccumulatorId(0))?;
        trainer.gather(&charter(), AccumulatorId(0), &contribution(1)).map(drop)
    };
    assert_eq!(gather(1, 100, Hash::default()), Ok(()));
    for wrong in [gather(0, 100, Hash::default()), gather(1, 101, Hash::default()), gather(1, 100, Hash::of(b"old"))] {
        assert_eq!(wrong, Err(Breach::MisdescribedPile));
    }
}

#[test]
fn a_panic_is_a_halt_that_says_where() {
    let Err(Cause::Panic(what)) = halt::catching_panics::<()>(false, || panic!("planted")) else { panic!("no halt") };
    assert!(what.contains("planted") && what.contains("tests.rs"), "{what}");
}
