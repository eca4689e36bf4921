//! The middle of the network: a namespace that routes between public addresses.

use std::io;
use std::net::Ipv4Addr;
use std::time::Duration;

use super::delay::Delay;
use super::namespace::{Host, Namespace, gateway_of};
use super::router::{Nat, Router};
use crate::scenario::Link;

/// The network that all public hosts are on.
#[derive(Debug)]
pub struct Internet {
    namespace: Namespace,
    hosts: u8,
    delays: Vec<Delay>,
}

impl Internet {
    /// Fails where the system lets this user make no namespace.
    pub fn new() -> io::Result<Self> {
        let namespace = Namespace::first()?;
        namespace.run("echo 1 > /proc/sys/net/ipv4/ip_forward")?;
        Ok(Self { namespace, hosts: 0, delays: Vec::new() })
    }

    /// A new machine with a public address.
    pub fn host(&mut self) -> io::Result<Host> {
        self.hosts = self.hosts.checked_add(1).ok_or(io::ErrorKind::AddrNotAvailable)?;
        // No packet can leave these namespaces. The ranges for documentation will not do: miniupnpd refuses them.
        let (port, ip) = (self.last_port(), Ipv4Addr::new(11, 0, self.hosts, 2));
        let host = self.namespace.plug(&port, ip)?;
        self.namespace.run(&format!("ip address add {}/24 dev {port}", gateway_of(ip)))?;
        Ok(host)
    }

    /// A new home's router, with a public address, on a line with this speed, latency and loss. Latency needs root.
    pub fn home(&mut self, nat: Nat, link: Link) -> io::Result<Router> {
        let router = Router::home(self.host()?, nat)?;
        router.shape(link)?;
        if link.loss_percent > 0.0 {
            for (end, interface) in [(&self.namespace, &self.last_port()[..]), (&router.outside.namespace, "wan")] {
                // The kernel would otherwise carry a whole burst as one packet, and lose all of it or none.
                end.run(&format!(
                    "ip link set {interface} gso_max_segs 1
                     nft 'table inet loss {{ chain {interface} {{
                         type filter hook prerouting priority raw;
                         iif {interface} numgen random mod 1000000 < {:.0} drop;
                     }}; }}'",
                    link.loss_percent * 1e4
                ))?;
            }
        }
        if link.latency_ms > 0.0 {
            let (port, queue) = (self.last_port(), self.hosts);
            self.delays.push(Delay::start(
                &self.namespace,
                queue.into(),
                Duration::from_secs_f64(link.latency_ms / 1e3),
            )?);
            self.namespace.run(&format!(
                "iptables -t mangle -A PREROUTING -i {port} -j NFQUEUE --queue-num {queue}
                 iptables -t mangle -A POSTROUTING -o {port} -j NFQUEUE --queue-num {queue}"
            ))?;
        }
        Ok(router)
    }

    /// How many packets were lost because this machine was too busy to delay them. No link would have lost those.
    pub fn overruns(&self) -> io::Result<u64> {
        let table = std::fs::read_to_string(format!("/proc/{}/net/netfilter/nfnetlink_queue", self.namespace.pid()))?;
        let dropped = table.lines().flat_map(|queue| queue.split_whitespace().skip(5).take(2));
        Ok(dropped.filter_map(|count| count.parse::<u64>().ok()).sum())
    }

    fn last_port(&self) -> String {
        format!("line{}", self.hosts)
    }
}
