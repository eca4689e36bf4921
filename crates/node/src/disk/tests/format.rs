//! A folder's format is raised before it holds what older programs cannot read, and no sooner.

use swarmstep_protocol::{Body, Contribution, PeerKey, UncheckedProposal, Update, Weight};
use swarmstep_tensor::Stage;

use super::*;

fn is_raised(home: &Path) -> bool {
    fs::read(home.join("charter")).unwrap().starts_with(b"swarmstep format 5\n")
}

#[test]
fn a_seal_with_a_weight_raises_the_format_and_one_without_does_not() {
    let (home, genesis) = (tempdir().unwrap(), Seal::genesis(&charter("ours")));
    for weight in [None, Weight::of_batch(0.5).ok()] {
        let contributor = PeerKey([1; 32]);
        let made = Contribution { contributor, epoch: Epoch(1), spans: Vec::new(), loss: None, weight, format: None };
        let update = Some(Update { groups: vec![vec![made]], vouchers: Vec::new() });
        let mut seal = genesis.unchecked();
        seal.proposal = UncheckedProposal::new(Body { update, ..Body::clone(&genesis) });
        open(home.path()).unwrap().seals.unwrap().append_all([seal]).unwrap();
        assert_eq!(is_raised(home.path()), weight.is_some());
    }
    assert!(open(home.path()).is_ok());
}

#[test]
fn an_update_with_gains_raises_the_format_and_comes_back_whole_as_does_one_without() {
    let (home, seal) = (tempdir().unwrap(), Seal::genesis(&charter("ours")));
    let coded = Charter { codec: "rot2-4".parse().unwrap(), ..Charter::clone(&charter("ours")) };
    for first in [1.0, 0.0] {
        let mut values = vec![1.0; coded.model.parameters() as usize];
        values[0] = first;
        let encode = |chunk: &Chunk| coded.codec.sum(&[chunk.clone().into()], &[], None, Stage::Update);
        let update = Vec::from_iter(coded.model.cut(&values).iter().map(encode));
        let pages = Vec::from_iter(update.iter().cloned().map(Page::new));
        let shelf = Shelf::new(home.path().into());
        pages.iter().for_each(|page| shelf.put(page).unwrap());
        open(home.path()).unwrap().updates.store(&seal, pages).unwrap();
        assert_eq!(open(home.path()).unwrap().updates.load(&coded, &seal).unwrap(), update);
        assert_eq!(is_raised(home.path()), first == 0.0);
    }
}
