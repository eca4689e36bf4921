//! What a peer gets of its line with an epoch's traffic: small chunks under a window, just after a download.

use std::sync::Arc;
use std::time::Duration;

use noq::Connection;
use tokio::sync::Semaphore;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep};

use super::CABLE;
use super::line::{Line, World};

const CHUNKS: usize = 1526;
const UPDATE_CHUNK_BYTES: usize = 12_300;

#[derive(Clone, Copy, Debug)]
struct Home {
    line: Line,
    down_mbit: f64,
    /// Of its contribution.
    chunk_bytes: usize,
    update_chunk_bytes: usize,
    /// See [`push`].
    favour: usize,
}

const DSL_HOME: Home = Home {
    line: Line { up_mbit: 10.0, round_trip_ms: 140, ..CABLE },
    down_mbit: 60.0,
    chunk_bytes: 8200,
    update_chunk_bytes: UPDATE_CHUNK_BYTES,
    favour: 1,
};
const CABLE_HOME: Home =
    Home { line: Line { round_trip_ms: 70, ..CABLE }, down_mbit: 300.0, chunk_bytes: 34_800, ..DSL_HOME };

/// Sends chunks from the first end of each link in turn, as the protocol does: only `window_bytes` go unanswered.
/// The first three links get `favour` times the others' share.
async fn push(links: &[(Connection, Connection)], favour: usize, chunk_bytes: usize, window_bytes: f64) {
    let (chunk, window) = (vec![0; chunk_bytes], window_bytes as usize / chunk_bytes);
    let (room, mut streams, mut tasks) = (Arc::new(Semaphore::new(window)), Vec::new(), JoinSet::new());
    for (sender, receiver) in links {
        let ((stream, mut answers), room, mut chunk) = (sender.open_bi().await.unwrap(), room.clone(), chunk.clone());
        streams.push(stream);
        tasks.spawn(async move {
            while answers.read_exact(&mut [0; 16]).await.is_ok() {
                room.add_permits(1);
            }
        });
        let receiver = receiver.clone();
        tasks.spawn(async move {
            let (mut answers, mut chunks) = receiver.accept_bi().await.unwrap();
            while chunks.read_exact(&mut chunk).await.is_ok() && answers.write_all(&[0; 16]).await.is_ok() {}
        });
    }
    let turns = (0..favour).flat_map(|lap| (0..links.len()).filter(move |&link| link < 3 || link % favour == lap));
    for link in turns.cycle().take(CHUNKS) {
        room.acquire().await.unwrap().forget();
        streams[link].write_all(&chunk).await.unwrap();
    }
    drop(room.acquire_many(window as u32).await);
}

/// Five epochs. Each upload begins `lead_s` before a download of the update should end, and full packets are
/// `bulk_ms` late. Gives the share of the uplink that the last four got, and the 99th percentile of its queue in ms.
async fn epochs(home: Home, owners: usize, lead_s: f64, bulk_ms: u64) -> (f64, u128) {
    let (times, queue_ms) = uploads(home, owners, lead_s, bulk_ms).await;
    let least_s = (CHUNKS * home.chunk_bytes) as f64 * 8e-6 / home.line.up_mbit + home.line.round_trip_ms as f64 / 1e3;
    (4.0 * least_s / times[1..].iter().sum::<f64>(), queue_ms)
}

/// The same, but gives each upload's seconds.
async fn uploads(
    Home { line, down_mbit, chunk_bytes, update_chunk_bytes, favour }: Home,
    owners: usize,
    lead_s: f64,
    bulk_ms: u64,
) -> (Vec<f64>, u128) {
    let (world, mut outwards) = (World::new(line), Vec::new());
    let (peer, round_trip_s) = (world.peer(), line.round_trip_ms as f64 / 1e3);
    world.limit_downlink(down_mbit);
    world.delay_bulk(Duration::from_millis(bulk_ms));
    for _ in 0..owners {
        let (near, far) = world.link(&peer).await;
        [&near, &far].iter().for_each(|end| end.set_receive_window(crate::quic::WINDOW_BYTES.into()));
        // Short messages give the least round trip.
        let (mut messages, _) = near.open_bi().await.unwrap();
        for _ in 0..10 {
            messages.write_all(&[0; 16]).await.unwrap();
            sleep(Duration::from_millis(20)).await;
        }
        drop(far.accept_bi().await);
        outwards.push((near, far));
    }
    let inwards = Vec::from_iter(outwards.iter().take(6).cloned().map(|(near, far)| (far, near)));
    let window = |mbit: f64| mbit / 8e-6 * (0.35 + round_trip_s);
    let seconds = |chunk_bytes: usize, mbit: f64| (CHUNKS * chunk_bytes) as f64 * 8e-6 / mbit + round_trip_s;
    let (mut times, mut queues) = (Vec::new(), Vec::new());
    for _ in 0..5 {
        let upload = async {
            sleep(Duration::from_secs_f64((seconds(update_chunk_bytes, down_mbit) - lead_s).max(0.0))).await;
            let (began, mut pushed) =
                (Instant::now(), std::pin::pin!(push(&outwards, favour, chunk_bytes, window(line.up_mbit))));
            while tokio::time::timeout(Duration::from_millis(3), &mut pushed).await.is_err() {
                queues.push(world.queue().as_millis());
            }
            times.push(began.elapsed().as_secs_f64());
        };
        tokio::join!(push(&inwards, 1, update_chunk_bytes, window(down_mbit)), upload);
        sleep(Duration::from_secs(3)).await;
    }
    queues.sort_unstable();
    (times, queues[queues.len() * 99 / 100])
}

#[tokio::test(start_paused = true)]
async fn a_rest_is_not_taken_for_a_line_that_has_become_slow() {
    let (share, _) = epochs(DSL_HOME, 12, 2.5, 4).await;
    assert!(share > 0.9, "{share}");
}

#[tokio::test(start_paused = true)]
async fn full_packets_that_take_longer_than_short_ones_are_not_taken_for_a_queue() {
    let (share, _) = epochs(DSL_HOME, 12, -1.0, 8).await;
    assert!(share > 0.9, "{share}");
}

#[tokio::test(start_paused = true)]
async fn owners_of_many_chunks_get_the_share_that_owners_of_few_leave_unused() {
    let (share, _) = epochs(Home { favour: 6, ..DSL_HOME }, 12, 0.5, 0).await;
    assert!(share > 0.9, "{share}");
}

/// For journal/real-400m.md: `cargo test -p swarmstep-node many_homes -- --ignored --nocapture`.
#[test]
#[ignore = "a measurement"]
fn many_homes() {
    let play = |home, (owners, bulk_ms), lead_s| {
        let runtime = tokio::runtime::Builder::new_current_thread().enable_time().start_paused(true).build().unwrap();
        let (share, queue_ms) = runtime.block_on(epochs(home, owners, lead_s, bulk_ms));
        format!("{share:.3} {queue_ms:3}")
    };
    for home in [DSL_HOME, CABLE_HOME].map(|home| Home { favour: 6, ..home }) {
        for case in [(12, 0), (24, 4)] {
            let row = std::thread::scope(|scope| {
                [-1.0, 0.5, 2.5]
                    .map(|lead_s| scope.spawn(move || play(home, case, lead_s)))
                    .map(|it| it.join().unwrap())
            });
            println!("{} | {} Mbit/s, {} owners, bulk {} ms late", row.join(" | "), home.line.up_mbit, case.0, case.1);
        }
    }
}

/// For journal/network-costs.md: `cargo test -p swarmstep-node short_uploads -- --ignored --nocapture`. Each figure is an
/// upload's time over the least possible, which is its packets' time on the line and the farthest round trip.
#[test]
#[ignore = "a measurement"]
fn short_uploads() {
    let fibre = Home { line: Line { up_mbit: 300.0, round_trip_ms: 40, ..CABLE }, down_mbit: 500.0, ..CABLE_HOME };
    let play = |home: Home, seconds: f64, (owners, favour, jitter_ms, downloads)| {
        let bytes = |mbit: f64| (mbit / 8e-6 * seconds) as usize / CHUNKS;
        let (update_chunk_bytes, lead_s) =
            if downloads { (bytes(home.down_mbit), 10.0) } else { (UPDATE_CHUNK_BYTES, -0.5) };
        let line = Line { jitter_ms, ..home.line };
        let home = Home { line, chunk_bytes: bytes(line.up_mbit), update_chunk_bytes, favour, ..home };
        let runtime = tokio::runtime::Builder::new_current_thread().enable_time().start_paused(true).build().unwrap();
        let (times, queue_ms) = runtime.block_on(uploads(home, owners, lead_s, 0));
        let least_s = seconds / 0.977 + (line.round_trip_ms + 3 * (owners as u64 - 1)) as f64 / 1e3;
        format!(
            "{:.2} {:.2} {:.2} {queue_ms:3}",
            times[0] / least_s,
            times[1] / least_s,
            times[2..].iter().sum::<f64>() / 3.0 / least_s
        )
    };
    println!(
        "the first, the second, the next three, and the queue: to 10 owners | to 24 | to 60 | to 12 during a download"
    );
    for (home, seconds) in [(DSL_HOME, 2.0), (DSL_HOME, 5.0), (CABLE_HOME, 2.0), (CABLE_HOME, 5.0), (fibre, 2.0)] {
        let cases = [(10, 1, 0, false), (24, 6, 4, false), (60, 1, 4, false), (12, 1, 0, true)];
        let row = std::thread::scope(|scope| {
            cases.map(|case| scope.spawn(move || play(home, seconds, case))).map(|it| it.join().unwrap())
        });
        println!("{} | {} Mbit/s for {seconds} s", row.join(" | "), home.line.up_mbit);
    }
}
