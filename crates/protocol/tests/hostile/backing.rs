//! What is told as backed stays in the history, and in a calm swarm each epoch soon is.

use std::collections::BTreeSet;
use std::time::Duration;

use swarmstep_protocol::Peer;

use crate::RECOVERY;
use crate::histories::descends;
use crate::known_issues::{crowd, wait};
use crate::swarm::{Letter, Swarm, charter, id};

fn ms(count: u64) -> Duration {
    Duration::from_millis(count)
}

#[test]
fn an_epoch_that_was_told_as_backed_outlasts_a_cut_that_takes_its_deciders() {
    const PEERS: usize = 20;
    let is_discarded = |seed| {
        let mut swarm = crowd(seed, charter(), PEERS, ms(2000));
        let (known, mut cut) = (swarm.history.len(), BTreeSet::new());
        // The cut comes as a seal is made, before any word of it has left.
        let sever = |swarm: &mut Swarm, _: &Letter| {
            if cut.is_empty() && swarm.history.len() > known {
                let seal = swarm.history.values().max_by_key(|seal| seal.epoch).expect("there is one");
                cut.extend((0..PEERS).filter(|&index| seal.deciders.contains(&id(index))));
                let cut = cut.clone();
                swarm.tamper = Box::new(move |it| (cut.contains(&it.from) == cut.contains(&it.to)).then_some(it));
            }
        };
        assert!(swarm.run(RECOVERY, |swarm| swarm.history.len() > known, sever));
        wait(&mut swarm, ms(500));
        let told =
            Vec::from_iter(swarm.peers().map(Peer::snapshot).filter(|it| it.is_backed()).filter_map(|it| it.held));
        wait(&mut swarm, ms(60_000));
        let outside = (0..PEERS).find(|index| !cut.contains(index)).expect("not everybody decides");
        let saved = &swarm.history[&swarm.peer(outside).anchors().saved().expect("it was before").rank.seal];
        told.iter().any(|seal| seal.epoch <= saved.epoch && !descends(&swarm, saved, seal))
    };
    assert!(!(0..6).any(is_discarded), "what is saved does not descend from a backed epoch");
}

#[test]
fn in_a_calm_swarm_the_backed_epoch_keeps_up_and_never_falls() {
    for batch_ms in [100, 4000] {
        let (mut swarm, mut backed, mut hits) = (crowd(0, charter(), 8, ms(batch_ms)), None, 0);
        for _ in 0..10 {
            let told = swarm.peer(3).snapshot().held.map(|held| held.epoch);
            for _ in 0..100 {
                wait(&mut swarm, ms(20));
                let now = swarm.peer(3).snapshot();
                let before = std::mem::replace(&mut backed, now.assurance.backed.map(|rank| rank.epoch));
                assert!(backed.is_some() && backed >= before, "{before:?}, and then {backed:?}");
                hits += u32::from(now.is_backed());
            }
            assert!(backed >= told, "two seconds later {told:?} is not backed");
        }
        println!("with batches of {batch_ms} ms the newest epoch is backed at {hits} of 1000 looks");
        assert!(batch_ms < 1000 || hits > 500, "{hits}");
    }
}
