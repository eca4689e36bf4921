//! One network namespace, which a process that does nothing holds open.

use std::ffi::OsStr;
use std::io::{self, Read};
use std::net::Ipv4Addr;
use std::os::unix::process::CommandExt;
use std::process::{Child, Command, Stdio};

use nix::unistd::geteuid;

/// A machine with one cable, which is its interface `wan`.
#[derive(Debug)]
pub struct Host {
    /// Its address on that cable.
    pub ip: Ipv4Addr,
    pub(super) namespace: Namespace,
}

impl Host {
    /// A command that will run on this machine, in a process with the id that `spawn` reports.
    pub fn command(&self, program: impl AsRef<OsStr>) -> Command {
        self.namespace.command(program)
    }

    /// The bytes that have left by its cable, headers and acknowledgements included.
    pub fn sent_bytes(&self) -> Option<u64> {
        let table = std::fs::read_to_string(format!("/proc/{}/net/dev", self.namespace.pid())).ok()?;
        table.lines().find_map(|line| line.trim().strip_prefix("wan:"))?.split_whitespace().nth(8)?.parse().ok()
    }

    /// Lets its programs choose TCP's congestion control. Those that do not still get Cubic.
    pub fn unlock_congestion_control(&self) -> io::Result<()> {
        self.run(&format!("ip route replace default via {} congctl cubic", gateway_of(self.ip))).map(drop)
    }

    /// Runs a shell script on this machine, and gives what it printed.
    pub fn run(&self, script: &str) -> io::Result<String> {
        self.namespace.run(script)
    }
}

#[derive(Debug)]
pub(super) struct Namespace {
    /// It ends when its input does.
    holder: Child,
}

impl Namespace {
    /// Anybody but root needs a user namespace too, in which all the others are then made.
    pub(super) fn first() -> io::Result<Self> {
        let mut unshare = Command::new("unshare");
        unshare.args((!geteuid().is_root()).then_some("--map-root-user"));
        Self::hold(unshare)
    }

    fn hold(mut unshare: Command) -> io::Result<Self> {
        unshare.args(["--net", "sh", "-c", "echo; exec cat"]).process_group(0);
        let mut holder = unshare.stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(Stdio::piped()).spawn()?;
        // Until it has spoken it may still be in this machine's own namespace, where nothing must be run.
        if holder.stdout.take().expect("it is piped").read_exact(&mut [0]).is_err() {
            return Err(failure("unshare", &holder.wait_with_output()?.stderr));
        }
        let namespace = Self { holder };
        namespace.run("ip link set lo up")?;
        Ok(namespace)
    }

    /// A new machine at `ip`, on a cable whose other end is this namespace's new interface `port`.
    pub(super) fn plug(&self, port: &str, ip: Ipv4Addr) -> io::Result<Host> {
        let namespace = Self::hold(self.command("unshare"))?;
        self.run(&format!("ip link add {port} up type veth peer name wan netns {}", namespace.pid()))?;
        // Cubic is what Windows, macOS and most of Linux use, whatever this machine's default is. Few users may choose
        // another, so programs here may not either, though they run as root.
        namespace.run(&format!(
            "ip address add {ip}/24 dev wan
             ip link set wan up
             ip route add default via {} congctl lock cubic",
            gateway_of(ip)
        ))?;
        Ok(Host { ip, namespace })
    }

    pub(super) fn pid(&self) -> u32 {
        self.holder.id()
    }

    pub(super) fn command(&self, program: impl AsRef<OsStr>) -> Command {
        let mut command = Command::new("nsenter");
        command.args(["--target", &self.pid().to_string(), "--net"]);
        if !geteuid().is_root() {
            command.args(["--user", "--preserve-credentials"]);
        }
        command.env("PATH", format!("{}:/usr/sbin:/sbin", std::env::var("PATH").unwrap_or_default())).arg(program);
        command
    }

    pub(super) fn run(&self, script: &str) -> io::Result<String> {
        let output = self.command("sh").args(["-ec", script]).output()?;
        if !output.status.success() {
            return Err(failure(script, &output.stderr));
        }
        Ok(String::from_utf8_lossy(&output.stdout).into())
    }
}

impl Drop for Namespace {
    fn drop(&mut self) {
        // Waiting closes its input first.
        let _ = self.holder.wait();
    }
}

/// Every network here is a /24 whose router is its first address.
pub(super) fn gateway_of(ip: Ipv4Addr) -> Ipv4Addr {
    let [a, b, c, _] = ip.octets();
    Ipv4Addr::new(a, b, c, 1)
}

fn failure(what: &str, stderr: &[u8]) -> io::Error {
    io::Error::other(format!("{}, from `{what}`", String::from_utf8_lossy(stderr).trim()))
}
