//! A router that hides a private network behind one address, with nftables.
//!
//! Like many real ones, it does not turn a call from inside to its own outside address back into the house.

use std::io;
use std::net::Ipv4Addr;
use std::path::Path;
use std::process::{Child, Stdio};
use std::time::Duration;

use super::namespace::Host;
use crate::home_router::{BUFFER, PACKET_BYTES};
use crate::scenario::Link;

/// How much a line that has been idle may send at once, as time at its rate. Less would outrun the kernel's timers.
const BURST: Duration = Duration::from_millis(4);

/// How a router chooses the outside port of a connection.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Nat {
    /// The same as inside, if it is free.
    PortPreserving,
    /// At random, for each connection.
    Symmetric,
}

/// A router, whose outside is the interface `wan` and whose inside is the bridge `lan`.
#[derive(Debug)]
pub struct Router {
    /// The machine that it runs on.
    pub outside: Host,
    subnet: [u8; 3],
    hosts: u8,
    upnp: Option<Child>,
}

impl Router {
    /// Makes `outside` a home's router.
    pub fn home(outside: Host, nat: Nat) -> io::Result<Self> {
        Self::new(outside, nat, [192, 168, 1])
    }

    /// Makes `outside` a provider's NAT, for homes to be put behind.
    pub fn carrier(outside: Host, nat: Nat) -> io::Result<Self> {
        Self::new(outside, nat, [100, 64, 0])
    }

    fn new(outside: Host, nat: Nat, subnet @ [a, b, c]: [u8; 3]) -> io::Result<Self> {
        let ports = if nat == Nat::Symmetric { "fully-random" } else { "" };
        outside.run(&format!(
            "echo 1 > /proc/sys/net/ipv4/ip_forward
             ip link add lan up type bridge mcast_snooping 0
             ip address add {a}.{b}.{c}.1/24 dev lan
             nft 'table inet router {{
                 chain upnp_in {{ }}
                 chain upnp_out {{ }}
                 chain upnp_pass {{ }}
                 chain by_hand {{ }}
                 chain arriving {{ type nat hook prerouting priority dstnat; iif wan jump by_hand; iif wan jump upnp_in; }}
                 chain leaving {{ type nat hook postrouting priority srcnat; oif wan masquerade {ports}; }}
                 chain passing {{ type filter hook forward priority filter; ct state invalid drop; }}
                 chain own {{ type filter hook input priority filter; iif wan drop; }}
             }}'"
        ))?;
        Ok(Self { outside, subnet, hosts: 1, upnp: None })
    }

    /// A new machine on the inside.
    pub fn host(&mut self) -> io::Result<Host> {
        self.hosts = self.hosts.checked_add(1).ok_or(io::ErrorKind::AddrNotAvailable)?;
        let ([a, b, c], port) = (self.subnet, format!("room{}", self.hosts));
        let host = self.outside.namespace.plug(&port, Ipv4Addr::new(a, b, c, self.hosts))?;
        self.outside.run(&format!("ip link set {port} master lan"))?;
        Ok(host)
    }

    /// Limits the line's rates. Each direction gets one queue, as long as the lab's emulated routers have.
    pub(super) fn shape(&self, link: Link) -> io::Result<()> {
        for (interface, mbit) in [("wan", link.up_mbit), ("lan", link.down_mbit)] {
            let Some(mbit) = mbit else { continue };
            let bytes = |time: Duration| ((mbit * 1e6 / 8.0 * time.as_secs_f64()) as usize).max(2 * PACKET_BYTES);
            let (burst, limit) = (bytes(BURST), bytes(BUFFER));
            self.outside
                .run(&format!("tc qdisc add dev {interface} root tbf rate {mbit}mbit burst {burst} limit {limit}"))?;
        }
        Ok(())
    }

    /// Forwards a port to the same one of `host`, as its owner might by hand.
    pub fn forward(&self, port: u16, host: &Host) -> io::Result<()> {
        let rule = format!("meta l4proto {{ tcp, udp }} th dport {port} dnat ip to {}", host.ip);
        self.outside.run(&format!("nft 'add rule inet router by_hand {rule}'")).map(drop)
    }

    /// Lets nothing in from these addresses, not even replies. So no hole can be punched to them.
    pub fn shut_out(&self, addresses: impl Iterator<Item = Ipv4Addr>) -> io::Result<()> {
        let list = Vec::from_iter(addresses.map(|address| address.to_string())).join(", ");
        let rule = format!("nft 'add rule inet router passing iif wan ip saddr {{ {list} }} drop'");
        if list.is_empty() { Ok(()) } else { self.outside.run(&rule).map(drop) }
    }

    /// Forgets every connection, and every port that was forwarded by hand.
    pub fn reset(&self) -> io::Result<()> {
        self.outside.run("nft flush chain inet router by_hand; conntrack --flush").map(drop)
    }

    /// Forgets a connection that has been quiet for this long, and never picks one up in the middle.
    pub fn forget_after(&self, quiet: Duration) -> io::Result<()> {
        let script = format!(
            "cd /proc/sys/net/netfilter
             echo {0} > nf_conntrack_tcp_timeout_established
             echo {0} > nf_conntrack_udp_timeout
             echo {0} > nf_conntrack_udp_timeout_stream
             echo 0 > nf_conntrack_tcp_loose",
            quiet.as_secs()
        );
        self.outside.run(&script).map(drop)
    }

    /// Starts miniupnpd, with its files in `folder`. It dies with the router, or with the calling thread.
    pub fn serve_upnp(&mut self, folder: &Path) -> io::Result<()> {
        self.start_miniupnpd(folder, "")
    }

    /// The same with PCP and NAT-PMP, and no UPnP.
    pub fn serve_pcp(&mut self, folder: &Path) -> io::Result<()> {
        self.start_miniupnpd(folder, "enable_natpmp=yes\nenable_upnp=no\n")
    }

    fn start_miniupnpd(&mut self, folder: &Path, protocols: &str) -> io::Result<()> {
        let stem = folder.join(format!("miniupnpd-{}", self.outside.namespace.pid()));
        let settings = "ext_ifname=wan\nlistening_ip=lan\nsecure_mode=yes\nuuid=00000000-0000-4000-8000-000000000001\n\
                        upnp_table_name=router\nupnp_nat_table_name=router\nupnp_forward_chain=upnp_pass\n\
                        upnp_nat_chain=upnp_in\nupnp_nat_postrouting_chain=upnp_out\n";
        std::fs::write(stem.with_extension("conf"), [settings, protocols].concat())?;
        let mut daemon = self.outside.command("setpriv");
        daemon.args(["--pdeathsig", "KILL", "miniupnpd", "-d", "-f"]).arg(stem.with_extension("conf"));
        daemon.arg("-P").arg(stem.with_extension("pid")).stderr(std::fs::File::create(stem.with_extension("log"))?);
        self.upnp = Some(daemon.stdin(Stdio::null()).stdout(Stdio::null()).spawn()?);
        Ok(())
    }

    /// How many ports are forwarded because somebody asked miniupnpd. It is an error if that differs for TCP and UDP.
    pub fn upnp_forwards(&self) -> io::Result<usize> {
        let rules = self.outside.run("nft list chain inet router upnp_in")?;
        let [tcp, udp] = ["0x6 ", "0x11 "].map(|protocol| rules.matches(protocol).count());
        if tcp == udp && tcp + udp == rules.matches("dnat").count() { Ok(tcp) } else { Err(io::Error::other(rules)) }
    }
}

impl Drop for Router {
    fn drop(&mut self) {
        if let Some(mut daemon) = self.upnp.take() {
            let _ = daemon.kill().and_then(|()| daemon.wait());
        }
    }
}
