//! The run's reference in seals: whose it is, that it never changes, and that it is not sent again.

use crate::fixtures::*;
use crate::wire::message::encoded_len;
use crate::*;

fn reference(parts: [u8; 2]) -> Reference {
    let text = |part: usize| parts.get(part).filter(|&&it| it > 0).map(|&it| ReferenceText([it; 1000].into()));
    Reference(std::array::from_fn(text))
}

fn child(parent: &Seal, reference: Reference) -> Body {
    Body { eras: Eras { reference, ..Eras::default() }, ..closing(parent, 1, &chunks(parent.epoch.0 as f32)) }
}

#[test]
fn a_part_may_be_added_and_neither_changed_nor_dropped() {
    let parent = sealed(child(&Seal::genesis(&CHARTER), reference([1, 0])));
    let follows = |parts| sealed(child(&parent, reference(parts))).check_follows(&parent, CHARTER.staleness).is_ok();
    assert_eq!([[1, 0], [1, 2], [2, 0], [0, 0]].map(follows), [true, true, false, false]);
    assert_eq!(parent.unchecked().proposal.folder_format(), 9);
}

#[test]
fn a_run_of_an_earlier_version_has_none() {
    let mut charter = Charter::clone(&CHARTER);
    charter.clauses.version = 3003;
    let check = |parts| voted(child(&Seal::genesis(&charter), reference(parts))).check(&charter, &ORGANISER, VERIFIER);
    assert_eq!([[0, 0], [1, 0]].map(|it| check(it).err()), [None, Some(SealError::Malformed)]);
}

#[test]
fn it_is_not_sent_to_a_peer_that_has_the_parent() {
    let parent = sealed(child(&Seal::genesis(&CHARTER), reference([1, 2])));
    let seal = sealed(child(&parent, reference([1, 2])));
    assert!(encoded_len(&seal.packed(Some(&parent))) + 1900 < encoded_len(&seal.packed(None)));
    for known in [Some(&parent), None] {
        let sent: PackedSeal = postcard::from_bytes(&postcard::to_stdvec(&seal.packed(known)).unwrap()).unwrap();
        assert_eq!(sent.unpack(known).unwrap().proposal.hash(), seal.hash());
    }
}

#[test]
fn a_choice_stands_while_anybody_offers_it_and_is_sealed_only_with_the_work_of_one_who_does() {
    let genesis = Seal::genesis(&CHARTER);
    let update = closing(&genesis, 1, &chunks(1.0)).update.unwrap();
    let contributor = update.contributions().next().unwrap().contributor;
    let (idle, working) = (Offers::of(peer(77).key, &reference([1, 0])), Offers::of(contributor, &reference([2, 3])));
    let first = Offers::choose(&[&idle], &Offers::default(), &Reference::default());
    let both = Offers::choose(&[&working, &idle], &first, &Reference::default());
    assert_eq!(both.texts(), reference([1, 3]));
    assert_eq!(genesis.next_reference(0, Some(&update), &both), reference([0, 3]));
    assert_eq!(Offers::choose(&[&working], &both, &reference([0, 4])).texts(), reference([2, 0]));
    assert!(genesis.next_reference(1, Some(&update), &both).is_empty());
}
