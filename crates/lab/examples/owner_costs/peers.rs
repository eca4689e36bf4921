//! The owner and its members.

use std::net::SocketAddr;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use nix::time::{ClockId, clock_gettime};
use swarmstep_lab::link::{LinkTransport, Router, Table, datagrams};
use swarmstep_node::trust::Organiser;
use swarmstep_node::{Bare, transport};
use swarmstep_protocol::{Charter, Contact, Manifest, PeerId, Samples, Staleness};
use swarmstep_tensor::{Codec, Coded, Hash, Model};
use tokio::time::{Instant, interval, sleep, sleep_until};

use crate::home;
use crate::load::{FORMAT, LATENCIES_MS, Load};

/// A message's first byte.
const CHUNK: u8 = 0;
const ACK: u8 = 1;
const HEARTBEAT: u8 = 2;
const ANSWER: u8 = 3;
/// About what a chunk's label takes.
const BODY_BYTES: usize = 48;
const ROUND_TRIP_S: f64 = 2e-3 * (LATENCIES_MS[0] + LATENCIES_MS[1]);
/// The protocol's window holds this much of a link's time.
const WINDOW_S: f64 = 0.35 + ROUND_TRIP_S;
const HEARTBEAT_EVERY: Duration = Duration::from_millis(250);
/// Members begin this long after the owner, and end before it.
const MARGIN: Duration = Duration::from_millis(500);

pub fn owner(load: &Load, table: &Path) {
    let table = Arc::new(Table::open(table).unwrap());
    Bare::run(async {
        let (mut network, chunk) = (start(load, &table, 0).await, chunk(load));
        let (began, mut members, mut kept) = (Instant::now(), Vec::<(PeerId, usize)>::new(), Vec::new());
        let room = window(load, f64::from(load.up_mbit) / f64::from(load.members));
        let chunks_per_s = f64::from(load.up_mbit) / 8e-6 / load.chunk_bytes() as f64;
        let (mut moved, mut marks, mut turn, mut sent) = ([0; 2], Vec::new(), 0, 0.0_f64);
        let mut alarm = std::pin::pin!(sleep(Duration::from_secs(load.warm_up_s)));
        while marks.len() < 2 {
            tokio::select! {
                () = &mut alarm => {
                    marks.push((Instant::now(), cpu_s(), moved));
                    alarm.as_mut().reset(Instant::now() + Duration::from_secs(load.seconds));
                }
                message = network.receive() => {
                    let (from, body, chunk) = message.expect("a member was lost");
                    let place = members.iter().position(|(id, _)| *id == from).unwrap_or_else(|| {
                        members.push((from, room));
                        members.len() - 1
                    });
                    match body[0] {
                        CHUNK => moved[0] += 1,
                        ACK => (moved[1], members[place].1) = (moved[1] + 1, members[place].1 + 1),
                        _ => {}
                    }
                    answer(&mut network, from, body);
                    kept.extend(chunk);
                    if kept.len() * load.chunk_bytes() > load.round_mb << 20 {
                        kept.clear();
                    }
                }
            }
            // The system's own socket has no link to hold it back.
            let due = if load.kernel { began.elapsed().as_secs_f64() * chunks_per_s } else { f64::INFINITY };
            sent = if load.kernel { sent.max(due - WINDOW_S * chunks_per_s) } else { 0.0 };
            while sent < due
                && let Some(next) =
                    (1..=members.len()).map(|step| (turn + step) % members.len()).find(|&it| members[it].1 > 0)
            {
                (turn, sent, members[next].1) = (next, sent + 1.0, members[next].1 - 1);
                network.send(members[next].0.into(), vec![CHUNK; BODY_BYTES], Some(chunk.clone()));
            }
        }
        let [(from, cpu_before, before), (to, cpu_after, after)] = marks[..] else { unreachable!() };
        let (seconds, cpu_s) = ((to - from).as_secs_f64(), cpu_after - cpu_before);
        let [came, went] = [0, 1].map(|way| (after[way] - before[way]) as f64 * load.chunk_bytes() as f64 / 1e9);
        let [down, up] = [came, went].map(|gb| gb * 8e3 / seconds);
        let (cores, cost) = (cpu_s / seconds, cpu_s / (came + went));
        println!(
            "owner: {down:.0} in + {up:.0} out = {:.0} Mbit/s on {cores:.2} cores, {cost:.2} core-s/GB",
            down + up
        );
    })
    .unwrap();
}

pub fn members(load: &Load, table: &Path) {
    let (table, began) = (Arc::new(Table::open(table).unwrap()), Instant::now());
    let from = began + Duration::from_secs(load.warm_up_s);
    let to = from + Duration::from_secs(load.seconds) - MARGIN;
    let (mut waits, mut chunks, mut cpu) = (Vec::new(), 0, 0.0);
    std::thread::scope(|scope| {
        let (table, spawn) = (&table, |play| scope.spawn(play));
        let play = |number| move || Bare::run(member(load, table, number, from, to)).unwrap();
        let threads = Vec::from_iter((1..=load.members).map(play).map(spawn));
        std::thread::sleep(from - Instant::now());
        cpu -= cpu_s();
        std::thread::sleep(to - Instant::now());
        cpu += cpu_s();
        for (its_waits, its_chunks) in threads.into_iter().map(|thread| thread.join().unwrap()) {
            waits.extend(its_waits);
            chunks += its_chunks;
        }
    });
    waits.sort_by(f64::total_cmp);
    let [median, slow, slowest] = [50, 99, 100].map(|percent| waits[(waits.len() - 1) * percent / 100] * 1e3);
    let (cost, cores) = (cpu * 1e9 / (chunks * load.chunk_bytes()) as f64, cpu / (to - from).as_secs_f64());
    println!(
        "members: {cost:.1} s/GB on {cores:.2} cores; heartbeats waited {median:.0} ms, the slowest 1% {slow:.0} to {slowest:.0} ms"
    );
}

/// Gives the seconds by which each heartbeat took longer than a round trip, and the number of chunks moved, in that time.
async fn member(load: &Load, table: &Arc<Table>, number: u8, from: Instant, to: Instant) -> (Vec<f64>, usize) {
    let (mut network, chunk) = (start(load, table, number).await, chunk(load));
    let owner = Contact { id: Bare::id(0), address: Some(address(load, table, 0)) };
    sleep(MARGIN + Duration::from_millis(13) * number.into()).await;
    let (origin, mut beats, mut waits, mut chunks) = (Instant::now(), interval(HEARTBEAT_EVERY), Vec::new(), 0);
    let (mut room, mut end) = (window(load, load.member_mbit()), std::pin::pin!(sleep_until(to + 2 * MARGIN)));
    loop {
        for _ in 0..std::mem::take(&mut room) {
            network.send(owner, vec![CHUNK; BODY_BYTES], Some(chunk.clone()));
        }
        tokio::select! {
            () = &mut end => break,
            _ = beats.tick() => network.send(owner, [&[HEARTBEAT][..], &origin.elapsed().as_secs_f64().to_le_bytes()].concat(), None),
            message = network.receive() => {
                let Ok((_, body, _)) = message else { break };
                let counts = (from..to).contains(&Instant::now());
                room += usize::from(body[0] == ACK);
                chunks += usize::from(counts && body[0] <= ACK);
                if counts && body[0] == ANSWER {
                    let sent_s = f64::from_le_bytes(body[1..].try_into().unwrap());
                    waits.push(origin.elapsed().as_secs_f64() - sent_s - ROUND_TRIP_S);
                }
                answer(&mut network, owner.id, body);
            }
        }
    }
    assert!(Instant::now() > to, "the owner was lost");
    (waits, chunks)
}

fn answer(network: &mut Bare, to: PeerId, mut body: Vec<u8>) {
    body[0] = match body[0] {
        CHUNK => ACK,
        HEARTBEAT => ANSWER,
        _ => return,
    };
    network.send(to.into(), body, None);
}

async fn start(load: &Load, table: &Arc<Table>, number: u8) -> Bare {
    let router = Router::new(table.clone(), number.into());
    let (raw, datagrams) = match (load.kernel, number) {
        (false, _) => (transport::boxed(LinkTransport::new(router.clone())), datagrams(router)),
        (true, 0) => (transport::tcp(), transport::udp()),
        (true, _) => {
            (transport::tcp(), home::datagrams(load.member_mbit(), Duration::from_secs_f64(ROUND_TRIP_S), load.servers))
        }
    };
    let folder = tempfile::tempdir().unwrap();
    Bare::start((&organiser(), number, folder.path()), address(load, table, number), raw, datagrams).await.unwrap()
}

fn address(load: &Load, table: &Table, number: u8) -> SocketAddr {
    (table.ip(number.into()), load.port).into()
}

fn organiser() -> Organiser {
    let charter = Charter {
        name: "costs".into(),
        model: Model::flat(1, 0.1),
        initial_state: Manifest([Hash::default()].into()),
        target: Samples(1),
        staleness: Staleness::Zero,
        checkpoint_every: 1,
        gradient_limit: 1.0,
        codec: Codec::F32,
        founder: Bare::id(0).key,
        go_on_alone: false,
        clauses: Default::default(),
        rows: None,
    };
    Organiser::with_secret([1; 32], charter)
}

fn chunk(load: &Load) -> Coded {
    Coded::from_bytes(FORMAT, load.chunk_values, &vec![7; load.chunk_bytes()]).unwrap()
}

/// In chunks.
fn window(load: &Load, mbit: f64) -> usize {
    (mbit / 8e-6 * WINDOW_S / load.chunk_bytes() as f64).ceil() as usize
}

fn cpu_s() -> f64 {
    Duration::from(clock_gettime(ClockId::CLOCK_PROCESS_CPUTIME_ID).unwrap()).as_secs_f64()
}
