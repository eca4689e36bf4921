//! What an uploading peer gets of its line, and what it leaves to its household.

mod epochs;
mod line;
mod overflows;

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use futures::FutureExt;
use noq::Connection;
use tokio::task::JoinSet;
use tokio::time::sleep;

use self::line::{Line, World};

const CABLE: Line = Line { up_mbit: 35.0, down_mbit: 500.0, queue_ms: 120, round_trip_ms: 50, loss: 0.0, jitter_ms: 0 };
const SHORT_QUEUE: Line = Line { queue_ms: 15, ..CABLE };
/// 1% on the sender's line, and 1% on the receiver's.
const LOSSY: Line = Line { loss: 0.02, ..CABLE };

/// What was seen while the peer was uploading.
#[derive(Debug)]
struct Seen {
    /// Of the uplink.
    peers_share: f64,
    housemates_share: f64,
    /// In the home's router: the median, the 99th percentile and the longest.
    queue_ms: [u128; 3],
}

async fn flood(connection: Connection) {
    /// What has been written and not sent is dropped with it.
    struct Abrupt(noq::SendStream);
    impl Drop for Abrupt {
        fn drop(&mut self) {
            let _ = self.0.reset(0u8.into());
        }
    }
    let mut stream = Abrupt(connection.open_bi().await.unwrap().0);
    while stream.0.write_all(&[0; 1 << 16]).await.is_ok() {}
}

/// A minute, in which the peer uploads three times for 15 s and rests between. `midway` is done in the first.
async fn minute(line: Line, receivers: usize, has_housemate: bool, midway: fn(&World)) -> Seen {
    minute_in(World::new(line), line, receivers, has_housemate, midway).await
}

async fn minute_in(world: World, line: Line, receivers: usize, has_housemate: bool, midway: fn(&World)) -> Seen {
    let [ours, theirs] = [(); 2].map(|()| Arc::new(AtomicU64::new(0)));
    let (peer, mut connections, mut others) = (world.peer(), Vec::new(), JoinSet::new());
    if has_housemate {
        others.spawn(flood(world.connect(&world.housemate(), &theirs).await));
    }
    for _ in 0..receivers {
        connections.push(world.connect(&peer, &ours).await);
    }
    let (mut bytes, mut queues) = ([0; 2], Vec::new());
    for _ in 0..3 {
        let floods: JoinSet<_> = connections.iter().cloned().map(flood).collect();
        [&ours, &theirs].iter().for_each(|counter| counter.store(0, Relaxed));
        for _ in 0..5000 {
            sleep(Duration::from_millis(3)).await;
            queues.push(world.queue().as_millis());
            if queues.len() == 1000 {
                midway(&world);
            }
        }
        bytes = [bytes[0] + ours.load(Relaxed), bytes[1] + theirs.load(Relaxed)];
        drop(floods);
        sleep(Duration::from_secs(5)).await;
    }
    queues.sort_unstable();
    let [peers_share, housemates_share] = bytes.map(|bytes| bytes as f64 * 8e-6 / 45.0 / line.up_mbit);
    let queue_ms = [50, 99, 100].map(|percent| queues[(queues.len() - 1) * percent / 100]);
    Seen { peers_share, housemates_share, queue_ms }
}

#[tokio::test(start_paused = true)]
async fn an_upload_fills_the_line_and_not_its_queue_even_if_packets_are_lost() {
    for (line, receivers) in [(CABLE, 30), (SHORT_QUEUE, 1), (LOSSY, 1), (LOSSY, 30)] {
        let seen = minute(line, receivers, false, |_| ()).await;
        assert!(seen.peers_share > 0.9 && seen.queue_ms[1] < 50, "{line:?} to {receivers}: {seen:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_housemate_keeps_a_third_of_the_line_and_the_peer_is_not_starved() {
    for (line, receivers) in [(CABLE, 1), (CABLE, 30), (SHORT_QUEUE, 1), (SHORT_QUEUE, 30)] {
        let seen = minute(line, receivers, true, |_| ()).await;
        assert!(seen.housemates_share > 1.0 / 3.0 && seen.peers_share > 0.05, "{line:?} to {receivers}: {seen:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_full_downlink_is_not_taken_for_a_full_uplink() {
    for receivers in [1, 12] {
        let world = World::new(CABLE);
        world.limit_downlink(40.0);
        let server = world.server().await;
        tokio::spawn(sleep(Duration::from_secs(3)).then(|()| flood(server)));
        let seen = minute_in(world, CABLE, receivers, false, |_| ()).await;
        assert!(seen.peers_share > 0.85 && seen.queue_ms[0] < 20, "to {receivers}: {seen:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn an_upload_to_peers_that_write_no_stamps_fills_the_line_too() {
    for (line, receivers) in [(CABLE, 30), (SHORT_QUEUE, 1), (LOSSY, 1), (LOSSY, 30)] {
        let world = World::new(line);
        world.use_old_receivers();
        let seen = minute_in(world, line, receivers, false, |_| ()).await;
        assert!(seen.peers_share > 0.9 && seen.queue_ms[1] < 50, "{line:?} to {receivers}: {seen:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_line_that_collapses_is_soon_as_free_of_queues_as_before() {
    let seen = minute(CABLE, 3, false, |world| world.set_up_mbit(3.5)).await;
    assert!(seen.peers_share > 0.1 && seen.queue_ms[0] < 50, "{seen:?}");
}

/// noq 1.7.0 has panicked here, when it sent the packets of a handshake in batches.
#[tokio::test(start_paused = true)]
async fn handshakes_get_through_a_line_that_loses_a_third_of_its_packets() {
    let (world, bytes) = (World::new(Line { loss: 0.3, ..CABLE }), Arc::default());
    let peer = world.peer();
    for _ in 0..200 {
        let (mut stream, _) = world.connect(&peer, &bytes).await.open_bi().await.unwrap();
        stream.write_all(&[0; 100]).await.unwrap();
        stream.finish().unwrap();
        stream.stopped().await.unwrap();
    }
    sleep(Duration::from_secs(1)).await;
    assert_eq!(bytes.load(Relaxed), 200 * 100);
}

/// For journal/quic.md: `cargo test -p swarmstep-node many_lines -- --ignored --nocapture`.
#[test]
#[ignore = "a measurement"]
fn many_lines() {
    let lines = [
        CABLE,
        SHORT_QUEUE,
        Line { queue_ms: 5, ..CABLE },
        Line { queue_ms: 50, ..CABLE },
        LOSSY,
        Line { loss: 0.06, ..CABLE },
        Line { round_trip_ms: 150, ..CABLE },
        Line { round_trip_ms: 150, ..SHORT_QUEUE },
        Line { round_trip_ms: 150, ..LOSSY },
        Line { round_trip_ms: 4, ..CABLE },
        Line { jitter_ms: 30, ..LOSSY },
        Line { down_mbit: 10.0, ..CABLE },
        Line { up_mbit: 1.0, ..CABLE },
        Line { up_mbit: 10.0, ..CABLE },
        Line { up_mbit: 10.0, ..SHORT_QUEUE },
        Line { up_mbit: 150.0, ..SHORT_QUEUE },
        Line { up_mbit: 150.0, ..LOSSY },
    ];
    let play = |line, (receivers, has_housemate)| {
        let runtime = tokio::runtime::Builder::new_current_thread().enable_time().start_paused(true).build().unwrap();
        let seen = runtime.block_on(minute(line, receivers, has_housemate, |_| ()));
        format!("{:.2} {:.2} {:3?}", seen.peers_share, seen.housemates_share, seen.queue_ms)
    };
    for line in lines {
        let cases = [(1, false), (30, false), (1, true), (30, true)];
        let row = std::thread::scope(|scope| {
            cases.map(|case| scope.spawn(move || play(line, case))).map(|thread| thread.join().unwrap())
        });
        println!("{} | {line:?}", row.join(" | "));
    }
}
