//! Measures the emulated links alone: how close their rates come, and what they cost in CPU.
//!
//! `cargo run --release --example link_costs -- PEERS CONNECTIONS UP_MBIT DOWN_MBIT LATENCY_MS`
//!
//! Each peer is a thread with a runtime of its own, and floods so many of the peers after it.

#[cfg(target_os = "linux")]
fn main() {
    linux::main();
}

#[cfg(not(target_os = "linux"))]
fn main() {}

#[cfg(target_os = "linux")]
mod linux {
    use std::future::poll_fn;
    use std::pin::Pin;
    use std::sync::Arc;
    use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
    use std::thread;
    use std::time::{Duration, Instant};

    use futures::{AsyncReadExt, AsyncWriteExt};
    use libp2p::core::transport::{DialOpts, ListenerId, PortUse};
    use libp2p::core::{Endpoint, Transport};
    use nix::sys::resource::{Resource, getrlimit};
    use nix::time::{ClockId, clock_gettime};
    use swarmstep_lab::link::{LinkTransport, Router, Table};
    use swarmstep_lab::scenario::Link;
    use swarmstep_node::transport::multiaddr;

    const PORT: u16 = 20999;
    /// What the multiplexer writes at a time.
    const FRAME_BYTES: usize = 16 << 10;

    pub fn main() {
        let numbers: Vec<f64> = std::env::args().skip(1).map(|word| word.parse().expect("a number")).collect();
        let [peers, connections, up_mbit, down_mbit, latency_ms] = numbers[..] else { panic!("five numbers") };
        let (descriptors, _) = getrlimit(Resource::RLIMIT_NOFILE).unwrap();
        assert!(peers * (2.0 * connections + 5.0) < descriptors as f64, "raise ulimit -n, or ask for less");
        let table = Arc::new(Table::create(peers as usize).unwrap());
        let link = Link { up_mbit: Some(up_mbit), down_mbit: Some(down_mbit), latency_ms, loss_percent: 0.0 };
        table.rows().iter().for_each(|row| row.set_link(link));
        let received: Vec<Arc<AtomicU64>> = table.rows().iter().map(|_| Arc::default()).collect();
        for (peer, received) in received.iter().cloned().enumerate() {
            let table = table.clone();
            let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
            thread::spawn(move || runtime.block_on(flood(table, peer, connections as usize, received)));
        }

        let cpu = || Duration::from(clock_gettime(ClockId::CLOCK_PROCESS_CPUTIME_ID).unwrap());
        thread::sleep(Duration::from_secs(5));
        received.iter().for_each(|bytes| bytes.store(0, Relaxed));
        let (began, cpu_before) = (Instant::now(), cpu());
        thread::sleep(Duration::from_secs(10));
        let (seconds, cpu_s) = (began.elapsed().as_secs_f64(), (cpu() - cpu_before).as_secs_f64());
        let mut mbit: Vec<f64> = received.iter().map(|bytes| bytes.load(Relaxed) as f64 * 8e-6 / seconds).collect();
        mbit.sort_by(f64::total_cmp);
        let gb_per_s = mbit.iter().sum::<f64>() / 8e3;
        let (least, most, cores) = (mbit[0], mbit[mbit.len() - 1], cpu_s / seconds);
        println!("each received {least:.2} to {most:.2} Mbit/s; {gb_per_s:.2} GB/s in all, on {cores:.2} cores");
    }

    async fn flood(table: Arc<Table>, peer: usize, connections: usize, received: Arc<AtomicU64>) {
        let mut transport = LinkTransport::new(Router::new(table.clone(), peer));
        transport.listen_on(ListenerId::next(), multiaddr(([0; 4], PORT).into())).unwrap();
        tokio::time::sleep(Duration::from_secs(1)).await;
        for far in (peer + 1..).take(connections).map(|far| far % table.rows().len()) {
            let options = DialOpts { role: Endpoint::Dialer, port_use: PortUse::New };
            let dial = transport.dial(multiaddr((table.ip(far), PORT).into()), options).unwrap();
            tokio::spawn(async {
                let mut connection = dial.await.unwrap();
                while connection.write_all(&[0; FRAME_BYTES]).await.is_ok() {}
            });
        }
        loop {
            let Some((accepted, _)) = poll_fn(|cx| Pin::new(&mut transport).poll(cx)).await.into_incoming() else {
                continue;
            };
            let (mut connection, received) = (accepted.await.unwrap(), received.clone());
            tokio::spawn(async move {
                let mut frame = vec![0; FRAME_BYTES];
                while let Ok(bytes @ 1..) = connection.read(&mut frame).await {
                    received.fetch_add(bytes as u64, Relaxed);
                }
            });
        }
    }
}
