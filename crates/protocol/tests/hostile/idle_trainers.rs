//! A trainer that has stopped is not shown at work, and one that is back from a cut is not left idle.

use std::time::Duration;

use swarmstep_protocol::{Activity, Charter, Computed, Epoch, Peer, Samples, Work};

use crate::RECOVERY;
use crate::swarm::{Mishap, Steady, Swarm, Trainer, charter};

const FOREVER: Duration = Duration::from_secs(36_000);

/// Takes so long for each batch of one sample.
struct Single(Duration);

impl Trainer for Single {
    fn compute(&mut self, _: &Peer, _: Epoch, first_sample: u64) -> (Duration, Computed) {
        (self.0, Computed::consecutive(first_sample, 1))
    }
}

/// Stops for good once it has computed so many samples.
struct Pausing(u32);

impl Trainer for Pausing {
    fn compute(&mut self, _: &Peer, _: Epoch, first_sample: u64) -> (Duration, Computed) {
        let takes = if self.0 == 0 { FOREVER } else { Duration::from_millis(20) };
        self.0 = self.0.saturating_sub(1);
        (takes, Computed::consecutive(first_sample, 1))
    }
}

/// Its batches come sixteen at a time, as from a slow loader with that many workers.
struct Bursts(u32);

impl Trainer for Bursts {
    fn compute(&mut self, _: &Peer, _: Epoch, first_sample: u64) -> (Duration, Computed) {
        self.0 += 1;
        (Duration::from_millis(if self.0 % 16 == 1 { 4000 } else { 2 }), Computed::consecutive(first_sample, 4))
    }
}

#[test]
fn a_lone_trainer_whose_batches_come_in_bursts_closes_its_first_epoch_beside_helpers() {
    for seed in 1..=3 {
        let charter = Charter { target: Samples(1600), ..charter() };
        let trainer = |at| if at == 5 { Box::new(Bursts(0)) as Box<dyn Trainer> } else { Box::new(Pausing(0)) };
        let mut swarm = Swarm::of(seed, charter, 6, trainer);
        // The target takes it 100 s.
        assert!(swarm.closes(1, Duration::from_secs(140)), "seed {seed}");
    }
}

#[test]
#[should_panic(expected = "known issue HANG 2156")]
fn so_does_one_whose_fellows_leave_in_mid_epoch() {
    for seed in 1..=3 {
        let charter = Charter { target: Samples(3200), ..charter() };
        let trainer = |at| if at >= 5 { Box::new(Bursts(0)) as Box<dyn Trainer> } else { Box::new(Pausing(0)) };
        let mut swarm = Swarm::of(seed, charter, 8, trainer);
        pass(&mut swarm, 22);
        swarm.quit_together(&[6, 7]);
        (6..8).for_each(|peer| swarm.freeze(peer, FOREVER));
        // The whole target takes it 200 s.
        assert!(swarm.closes(1, Duration::from_secs(240)), "known issue HANG 2156: seed {seed}");
    }
}

fn pass(swarm: &mut Swarm, seconds: u64) {
    swarm.run(Duration::from_secs(seconds), |_| false, |_, _| {});
}

#[test]
fn nobody_is_averaging_while_a_round_that_has_some_samples_waits_for_more() {
    let mut swarm = Swarm::of(1, charter(), 2, |_| Box::new(Pausing(40)));
    // The second peer's samples are lost.
    swarm.meddle =
        Box::new(|peer, work| (peer == 1 && matches!(work, Work::Gather { .. })).then_some(Mishap::Gives(None)));
    assert!(swarm.run(RECOVERY, |swarm| !swarm.offers.is_empty(), |_, _| {}));
    pass(&mut swarm, 10);
    assert_eq!(swarm.closed(), 0);
    assert!(swarm.peers().all(|peer| !peer.snapshot().doing.contains(&Activity::Averaging)));
}

#[test]
fn a_trainer_that_is_back_from_a_cut_is_seated_again_though_no_quorum_is_online() {
    const ONLINE: usize = 7;
    for quick in 1..4 {
        let mut swarm = Swarm::of(1, charter(), 12, |_| Box::new(Steady));
        assert!(swarm.run(
            RECOVERY,
            |swarm| swarm.peers().all(|it| it.anchors().voters().list().len() == 12),
            |_, _| {}
        ));
        (ONLINE..12).for_each(|peer| swarm.freeze(peer, FOREVER));
        for peer in 0..ONLINE {
            swarm.set_trainer(peer, Single(Duration::from_secs(if peer == quick { 1 } else { 60 })));
        }
        assert!(swarm.closes(5, 4 * RECOVERY));
        pass(&mut swarm, 10);
        swarm.tamper = Box::new(move |letter| (letter.from != quick && letter.to != quick).then_some(letter));
        pass(&mut swarm, 25);
        swarm.tamper = Box::new(Some);
        assert!(swarm.closes(1, Duration::from_secs(90)), "peer {quick}");
    }
}
