//! A folder's format is raised before it holds what older programs cannot read, and no sooner.

use swarmstep_protocol::{Body, Contribution, PeerKey, UncheckedProposal, Update, Weight};

use super::*;

fn is_raised(home: &Path) -> bool {
    fs::read(home.join("charter")).unwrap().starts_with(b"swarmstep format 5\n")
}

#[test]
fn a_seal_with_a_weight_raises_the_format_and_one_without_does_not() {
    let (home, genesis) = (tempdir().unwrap(), Seal::genesis(&charter("ours")));
    for weight in [None, Weight::of_batch(0.5).ok()] {
        let contributor = PeerKey([1; 32]);
        let made = Contribution { contributor, epoch: Epoch(1), spans: Vec::new(), loss: None, weight };
        let update = Some(Update { groups: vec![vec![made]], vouchers: Vec::new() });
        let mut seal = genesis.unchecked();
        seal.proposal = UncheckedProposal::new(Body { update, ..Body::clone(&genesis) });
        open(home.path()).unwrap().seals.unwrap().append_all([seal]).unwrap();
        assert_eq!(is_raised(home.path()), weight.is_some());
    }
    assert!(open(home.path()).is_ok());
}
