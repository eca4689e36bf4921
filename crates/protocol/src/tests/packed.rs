//! The short form of seals.

use std::sync::Arc;

use proptest::prelude::*;

use crate::fixtures::*;
use crate::wire::message::encoded_len;
use crate::*;

/// A seal on `parent` with this roster, to which each of `contributors` has given ten samples.
fn seal_on(parent: &Seal, roster: Roster, contributors: impl Iterator<Item = u32>) -> Seal {
    let epoch = parent.epoch.next();
    let made = |index: u32| {
        let first = (u64::from(index) << 40) + 13 * epoch.0;
        let (contributor, loss) = (peer(index).key, Some(Loss::new(index as f32)));
        Contribution { contributor, loss, ..contribution(first..first + 10, epoch, parent.state_root()) }
    };
    let groups = contributors.map(made).collect::<Vec<_>>().chunks(32).map(<[_]>::to_vec).collect();
    sealed(Body { roster, update: Some(update(groups)), ..closing(parent, 1, &chunks(epoch.0 as f32)) })
}

fn over_the_wire(seal: &Seal, known: Option<&Seal>) -> PackedSeal {
    postcard::from_bytes(&postcard::to_stdvec(&seal.packed(known)).unwrap()).unwrap()
}

fn any_roster() -> impl Strategy<Value = Roster> {
    let infos = prop::collection::vec((0..80u32, any::<bool>(), 0..3u32), 1..120);
    let info = |(index, dialable, uplink)| info(index, dialable, uplink);
    infos.prop_map(move |infos| Roster::default().succeed(infos.into_iter().map(info), Epoch(0)))
}

proptest! {
    #[test]
    fn a_seal_unpacks_to_itself_whoever_has_come_gone_or_changed(
        rosters in (any_roster(), any_roster()),
        contributors in prop::collection::btree_set(0..100u32, 1..70),
    ) {
        let parent = seal_on(&Seal::genesis(&CHARTER), rosters.0, 20..60);
        let seal = seal_on(&parent, rosters.1, contributors.into_iter());
        for known in [Some(&parent), None] {
            let unpacked = over_the_wire(&seal, known).unpack(known).unwrap().check(&CHARTER, &ORGANISER, VERIFIER).unwrap();
            prop_assert_eq!(unpacked.hash(), seal.hash());
        }
    }
}

#[test]
fn a_seal_of_a_steady_swarm_takes_an_eighth_of_its_bytes() {
    let parent = seal_on(&Seal::genesis(&CHARTER), roster(1000), 0..1000);
    let seal = seal_on(&parent, Roster(Arc::from(&parent.roster.0[10..])), 0..1000);
    assert!(8 * encoded_len(&seal.packed(Some(&parent))) < encoded_len(&seal.unchecked()));
}

#[test]
fn a_seal_told_as_a_change_is_not_unpacked_without_its_own_parent() {
    let genesis = Seal::genesis(&CHARTER);
    let (parent, other) = (seal_on(&genesis, roster(5), 0..5), seal_on(&genesis, roster(6), 0..5));
    let seal = seal_on(&parent, roster(5), 0..5);
    for known in [None, Some(&other)] {
        assert_eq!(over_the_wire(&seal, Some(&parent)).unpack(known).err(), Some(SealError::BrokenChain));
    }
}
