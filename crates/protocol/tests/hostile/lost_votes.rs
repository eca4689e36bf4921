//! The only dialable voters restart while slow voters sleep through some epochs. The others are no quorum without those.

use std::ops::Range;
use std::time::Duration;

use crate::RECOVERY;
use crate::histories::Paced;
use crate::known_issues::wait;
use crate::swarm::{Disk, Swarm, charter};

const CROWD: usize = 13;
const SERVERS: Range<usize> = 0..3;
const SLOW: Range<usize> = 7..CROWD;
const MINUTE: Duration = Duration::from_secs(60);

fn restart_servers(swarm: &mut Swarm) {
    SERVERS.for_each(|server| swarm.reboot(server));
    SERVERS.for_each(|server| (SERVERS.end..CROWD).for_each(|other| swarm.reset([server, other])));
}

/// The swarm as the slow voters wake. The servers have restarted, with this `harm` to their disks.
fn woken(seed: u64, harm: fn(&mut Disk)) -> Swarm {
    let mut swarm = Swarm::of(seed, charter(), CROWD, |_| Box::new(Paced(Duration::from_millis(500))));
    assert!(swarm.closes(8, RECOVERY));
    wait(&mut swarm, Duration::from_secs(20));
    (SERVERS.end..CROWD).for_each(|index| swarm.hide(index));
    assert!(swarm.closes(8, RECOVERY));
    assert_eq!(swarm.peer(0).anchors().voters().list().len(), CROWD);
    swarm.tamper = Box::new(|sent| (SERVERS.contains(&sent.from) || SERVERS.contains(&sent.to)).then_some(sent));
    SLOW.for_each(|index| swarm.set_trainer(index, Paced(Duration::from_secs(5))));
    assert!(swarm.closes(4, RECOVERY));

    SLOW.for_each(|index| swarm.freeze(index, Duration::from_secs(12)));
    wait(&mut swarm, Duration::from_secs(9));
    SERVERS.for_each(|server| harm(swarm.disk(server)));
    restart_servers(&mut swarm);
    wait(&mut swarm, Duration::from_secs(3));
    swarm
}

/// Whether everybody has two more epochs within a minute, and backed.
fn goes_on(swarm: &mut Swarm) -> bool {
    let newest = swarm.history.values().map(|seal| seal.closed).max().expect("epochs have closed");
    let has_gone_on = |swarm: &Swarm| swarm.closed() > newest + 1 && swarm.peers().all(|it| it.snapshot().is_backed());
    swarm.run(MINUTE, has_gone_on, |_, _| {})
}

#[test]
fn a_swarm_goes_on_after_its_dialable_voters_restart_while_others_lag() {
    assert!((0..3).all(|seed| goes_on(&mut woken(seed, |_| {}))));
}

#[test]
fn and_if_they_have_lost_only_their_vote_files() {
    let goes_on = |seed| goes_on(&mut woken(seed, |disk| disk.votes = None));
    assert!((0..3).all(goes_on), "everybody is back, and for a minute no epoch is backed");
}

#[test]
fn or_else_once_they_have_been_stopped_for_half_a_minute() {
    for seed in 0..3 {
        let mut swarm = woken(seed, |disk| disk.votes = None);
        wait(&mut swarm, MINUTE);
        SERVERS.for_each(|server| swarm.freeze(server, MINUTE / 2));
        wait(&mut swarm, MINUTE / 2);
        restart_servers(&mut swarm);
        assert!(goes_on(&mut swarm), "seed {seed}");
    }
}
