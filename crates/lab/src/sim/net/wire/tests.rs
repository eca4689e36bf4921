//! How links share their bandwidth.

use super::port::flow::QUEUE;
use super::*;

const MB: u64 = 1_000_000;
const ZERO: Duration = Duration::ZERO;

/// Speeds in megabytes a second.
fn wire(speeds: &[(f64, f64)]) -> Wire<&'static str> {
    let link = |&(up, down): &(f64, f64)| Link {
        up_mbit: Some(8.0 * up),
        down_mbit: Some(8.0 * down),
        latency_ms: 10.0,
        loss_percent: 0.0,
    };
    Wire::new(&speeds.iter().map(link).collect::<Vec<_>>())
}

fn send(wire: &mut Wire<&'static str>, from: usize, to: usize, bytes: u64, name: &'static str) -> StreamId {
    let (stream, _) = wire.connect(from, to);
    wire.write(ZERO, stream, bytes, name);
    stream
}

fn assert_arrivals(wire: &mut Wire<&'static str>, expected: &[(&str, f64)]) {
    let mut seen = Vec::new();
    let (ports, mut until) = (0..wire.ports.len(), ZERO);
    loop {
        ports.clone().for_each(|port| wire.carry(until, port, |_, _| {}));
        wire.ports.iter_mut().for_each(Port::read_inbox);
        let Some(first) = wire.ports.iter().map(Port::next_at).min().filter(|at| *at < Duration::MAX) else { break };
        until = first + wire.paths.lookahead;
        for port in &mut wire.ports {
            while let Some(now) = Some(port.next_at()).filter(|at| *at < until) {
                port.step(&wire.paths, now);
                while let Some((_, arrival)) = port.poll() {
                    if let Arrival::Frame(name) = arrival {
                        seen.push((name, now.as_secs_f64()));
                    }
                }
            }
        }
    }
    let near = |(seen, expected): (&(&str, f64), &(&str, f64))| {
        seen.0 == expected.0 && (seen.1 - expected.1).abs() < 0.03 + 0.03 * expected.1
    };
    assert!(seen.len() == expected.len() && seen.iter().zip(expected).all(near), "{seen:?}");
}

#[test]
fn streams_share_an_uplink_fairly() {
    let mut wire = wire(&[(1.0, 100.0), (100.0, 100.0), (100.0, 100.0)]);
    send(&mut wire, 0, 1, 6 * MB, "long");
    send(&mut wire, 0, 2, 2 * MB, "short");
    assert_arrivals(&mut wire, &[("short", 4.1), ("long", 8.0)]);
    assert_eq!(wire.ports[0].sent_bytes, 8 * MB);
}

#[test]
fn streams_share_a_downlink_fairly() {
    let mut wire = wire(&[(100.0, 1.0), (100.0, 100.0), (10.0, 100.0)]);
    send(&mut wire, 1, 0, 6 * MB, "long");
    send(&mut wire, 2, 0, 2 * MB, "short");
    assert_arrivals(&mut wire, &[("short", 4.1), ("long", 8.0)]);
}

#[test]
fn a_slow_receiver_holds_back_only_its_own_stream() {
    let mut wire = wire(&[(10.0, 100.0), (100.0, 1.0), (100.0, 100.0)]);
    send(&mut wire, 0, 1, 10 * MB, "slow");
    send(&mut wire, 0, 2, 18 * MB, "fast");
    assert_arrivals(&mut wire, &[("fast", 2.05), ("slow", 10.0)]);
}

#[test]
fn a_small_frame_waits_for_the_routers_queue_and_for_its_own_stream() {
    let mut wire = wire(&[(1.0, 100.0), (100.0, 100.0), (100.0, 100.0)]);
    let busy = send(&mut wire, 0, 1, 2 * MB, "bulk");
    wire.write(ZERO, busy, 50, "behind");
    send(&mut wire, 0, 2, 50, "beside");
    assert_arrivals(&mut wire, &[("beside", QUEUE.as_secs_f64() + 0.03), ("bulk", 2.0), ("behind", 2.0)]);
}

#[test]
fn bytes_stall_at_a_cut_and_go_on_when_it_heals() {
    let mut wire = wire(&[(1.0, 1.0), (1.0, 1.0)]);
    wire.reroute(ZERO, |paths| paths.partitions.cut(0, 7, 0, true));
    send(&mut wire, 0, 1, MB, "out");
    send(&mut wire, 1, 0, MB, "in");
    assert_arrivals(&mut wire, &[("in", 1.03)]);
    wire.reroute(Duration::from_secs(10), |paths| paths.partitions.heal(0, 7));
    assert_arrivals(&mut wire, &[("out", 11.03)]);
}

#[test]
fn a_sender_gets_no_further_ahead_of_its_receiver_than_the_path_holds() {
    let mut wire = wire(&[(100.0, 100.0), (100.0, 1.0)]);
    let (stream, deaf) = wire.connect(0, 1);
    wire.port(deaf).sever(deaf.slot);
    wire.write(ZERO, stream, 10 * MB, "unread");
    assert_arrivals(&mut wire, &[]);
    // Beyond the router's queue: 20 ms on the way, 20 ms until it hears of progress, and two or three segments of 10 ms.
    let ahead_s = wire.ports[0].sent_bytes as f64 / MB as f64 - QUEUE.as_secs_f64();
    assert!((0.059..0.071).contains(&ahead_s), "{ahead_s}");
}

#[test]
fn what_is_lost_is_sent_again_and_nothing_overtakes_it() {
    let mut wire = Wire::new(&[Link { up_mbit: Some(8.0), down_mbit: None, latency_ms: 10.0, loss_percent: 10.0 }; 2]);
    let stream = send(&mut wire, 0, 1, 8 * MB, "first");
    wire.write(ZERO, stream, 10, "second");
    assert_arrivals(&mut wire, &[("first", 10.0), ("second", 10.0)]);
}

#[test]
fn prompt_frames_overtake_bulk_and_not_each_other() {
    let mut wire = wire(&[(1.0, 100.0), (100.0, 100.0)]);
    let stream = send(&mut wire, 0, 1, 4 * MB, "chunk");
    for (bytes, lane, name) in [(MB, Lane::Prompt, "long"), (MB, Lane::Bulk, "later"), (10, Lane::Prompt, "short")] {
        wire.ports[0].write(&wire.paths, ZERO, stream.slot, (bytes, lane), name);
    }
    assert_arrivals(&mut wire, &[("long", 1.13), ("short", 1.13), ("chunk", 5.0), ("later", 6.0)]);
}
