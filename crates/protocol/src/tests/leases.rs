//! The leases in seals: they follow from the parent's, are not sent, and are as small for any data set.

use std::collections::BTreeSet;
use std::ops::Range;

use proptest::prelude::*;

use crate::fixtures::{CHARTER, ORGANISER, VERIFIER, chunks, closing, contribution, info, peer, update, voted};
use crate::types::seal::{LeaseTerms, SetLeases, seats_by_key};
use crate::*;

fn run_of(rows: u64) -> Charter {
    Charter { rows: Some(rows), ..Charter::clone(&CHARTER) }
}

fn roster_of(members: impl IntoIterator<Item = u32>) -> Roster {
    Roster::default().succeed(members.into_iter().map(|index| info(index, true, 1000)), Epoch(0))
}

fn check(charter: &Charter, body: Body) -> Result<Seal, SealError> {
    voted(body).check(charter, &ORGANISER, VERIFIER)
}

/// The update in which these peers have used these ids.
fn using(parent: &Seal, used: &[(u32, Range<u64>)]) -> Update {
    let made = |(index, ids): &(u32, Range<u64>)| Contribution {
        contributor: peer(*index).key,
        ..contribution(ids.clone(), parent.epoch.next(), parent.state_root())
    };
    update(vec![used.iter().map(made).collect()])
}

fn child(charter: &Charter, parent: &Seal, used: &[(u32, Range<u64>)], roster: Roster) -> Body {
    let (update, terms) = (using(parent, used), LeaseTerms::of(charter.rows, charter.target, VERSION, None).unwrap());
    let eras = Eras { leases: Some(parent.next_leases(terms, Some(&update), &roster)), ..Eras::default() };
    Body { update: Some(update), roster, eras, ..closing(parent, 1, &chunks(1.0)) }
}

fn next(charter: &Charter, parent: &Seal, used: &[(u32, Range<u64>)], members: &[u32]) -> Seal {
    check(charter, child(charter, parent, used, roster_of(members.iter().copied()))).unwrap()
}

fn leases(seal: &Seal) -> &SetLeases {
    seal.eras.leases.as_ref().unwrap().of(0).unwrap()
}

fn held_by(seal: &Seal, index: u32) -> Vec<Range<u64>> {
    let seat = seats_by_key(&seal.roster).remove(&peer(index).key);
    leases(seal).unused().filter(|(_, holder, _)| *holder == seat).map(|(.., ids)| ids).collect()
}

#[test]
fn a_member_keeps_its_rows_and_a_newcomer_gets_those_of_one_that_has_left() {
    let charter = run_of(10_000);
    let first = next(&charter, &Seal::genesis(&charter), &[(0, 0..2), (1, 5000..5002)], &[0, 1]);
    assert_eq!([0, 1].map(|index| held_by(&first, index)).concat(), [2..5000, 5002..10_000]);
    let second = next(&charter, &first, &[(0, 2..6)], &[1, 7]);
    assert_eq!([7, 1].map(|index| held_by(&second, index)).concat(), [6..5000, 5002..10_000]);
}

#[test]
fn a_peer_that_restarts_draws_on_past_what_it_may_have_offered_and_goes_back_with_a_rollback() {
    let charter = run_of(10_000);
    let first = next(&charter, &Seal::genesis(&charter), &[(0, 0..2), (1, 5000..5002)], &[0, 1]);
    let second = next(&charter, &first, &[(0, 2..6)], &[0, 1]);
    let mut undone =
        Body { epoch: Epoch(9), closed: 1, update: None, ..child(&charter, &first, &[], roster_of([0, 1])) };
    undone.eras.leases = Some(first.next_leases(first.eras.leases.as_ref().unwrap().terms(), None, &undone.roster));
    undone.state = first.state.clone();
    let mut rows = Rows::new(&charter, 10_000, 0).unwrap();
    for (parent, drawn) in [(second, 10..18), (check(&charter, undone).unwrap(), 2..10)] {
        let (tag, roster) = (parent.epoch.next(), parent.roster.clone());
        rows.begin(
            tag,
            &Seating {
                parent,
                own: roster.0[0].info.contact.id.key,
                roster,
                seat: Some(0),
                target: charter.target,
                version: VERSION,
            },
        );
        assert_eq!(rows.draw(8).unwrap(), [drawn]);
    }
}

#[test]
fn a_seal_is_refused_unless_it_has_the_leases_that_follow_from_its_parent() {
    let (charter, used) = (run_of(10_000), [(0, 0..4)]);
    let (genesis, roster) = (Seal::genesis(&charter), roster_of(0..3));
    let body = child(&charter, &genesis, &used, roster.clone());
    let judge = |eras| check(&charter, Body { eras, ..body.clone() })?.check_follows(&genesis, Staleness::Zero);
    assert_eq!(judge(body.eras.clone()), Ok(()));
    assert_eq!(judge(child(&charter, &genesis, &[(0, 0..5)], roster.clone()).eras), Err(SealError::BrokenChain));
    assert_eq!(judge(Eras::default()), Err(SealError::Malformed));
    assert_eq!(judge(child(&run_of(20_000), &genesis, &used, roster).eras), Err(SealError::Malformed));
    assert_eq!(judge(child(&charter, &genesis, &used, roster_of(0..9)).eras), Err(SealError::Malformed));
}

#[test]
fn a_run_of_an_earlier_version_has_none() {
    let mut charter = run_of(10_000);
    charter.clauses.version = 3002;
    let body = child(&charter, &Seal::genesis(&charter), &[(0, 0..4)], roster_of(0..3));
    assert_eq!(UncheckedProposal::new(body.clone()).folder_format(), 8);
    assert_eq!(check(&charter, body.clone()).err(), Some(SealError::Malformed));
    assert!(check(&charter, Body { eras: Eras::default(), ..body }).is_ok());
}

#[test]
fn they_are_not_sent_to_a_peer_that_has_the_parent() {
    let (charter, members) = (run_of(1 << 40), Vec::from_iter(0..1000));
    let first = next(&charter, &Seal::genesis(&charter), &[(0, 0..4)], &members);
    let second = next(&charter, &first, &[(0, 4..8)], &members);
    assert!(postcard::to_stdvec(leases(&second)).unwrap().len() < 20 * members.len());
    for (known, most_bytes) in [(Some(&first), 2000), (None, usize::MAX)] {
        let sent = postcard::to_stdvec(&second.packed(known)).unwrap();
        let arrived = postcard::from_bytes::<PackedSeal>(&sent).unwrap().unpack(known).unwrap();
        assert_eq!(arrived.proposal.hash(), second.hash());
        assert!(sent.len() < most_bytes, "{} bytes", sent.len());
    }
}

#[test]
fn gaps_do_not_make_them_grow_with_the_data_set() {
    let charter = run_of(1 << 40);
    let mut seal = Seal::genesis(&charter);
    for epoch in 0..20 {
        let used = Vec::from_iter((100 * epoch..100 * (epoch + 1)).map(|at| (0, 2 * at..2 * at + 1)));
        seal = next(&charter, &seal, &used, &[0, 1, 2]);
        assert!(leases(&seal).unused().count() <= 152);
    }
    let unused: u64 = leases(&seal).unused().map(|(.., ids)| ids.end - ids.start).sum();
    assert!(unused >= (1 << 40) - 4000, "more than the gaps were given up");
}

proptest! {
    #[test]
    fn each_id_of_the_first_pass_is_used_or_in_one_lease(
        epochs in prop::collection::vec((0..6_u32, 0..996_u64, prop::collection::btree_set(0..6_u32, 1..6)), 1..30),
    ) {
        let charter = run_of(1000);
        let (mut seal, mut unused) = (Seal::genesis(&charter), BTreeSet::from_iter(0..1000));
        for (user, first, members) in epochs {
            seal = next(&charter, &seal, &[(user, first..first + 4)], &Vec::from_iter(members));
            unused.retain(|id| !(first..first + 4).contains(id));
            let mut leased = Vec::from_iter(leases(&seal).unused().flat_map(|(.., ids)| ids));
            leased.sort();
            prop_assert_eq!((leases(&seal).pass(), leased), (1, Vec::from_iter(unused.iter().copied())));
        }
    }
}
