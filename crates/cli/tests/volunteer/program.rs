//! A program that runs beside a test, and what it prints.

use std::io::{BufRead, BufReader};
use std::os::fd::OwnedFd;
use std::path::Path;
use std::process::{Child, Command, ExitStatus, Stdio};
use std::sync::mpsc;
use std::time::{Duration, Instant};

use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;

const POLL: Duration = Duration::from_millis(50);
/// Only a failing test waits this long.
pub const PATIENCE: Duration = Duration::from_secs(120);

/// Asks until there is an answer.
pub fn eventually<T>(what: &str, mut answer: impl FnMut() -> Option<T>) -> T {
    let began = Instant::now();
    loop {
        if let Some(answer) = answer() {
            return answer;
        }
        assert!(began.elapsed() < PATIENCE, "waited in vain for {what}");
        std::thread::sleep(POLL);
    }
}

/// The command, with its default folders under `home`.
pub fn swarmstep(home: &Path, arguments: &[&str]) -> Command {
    let mut command = Command::new(env!("CARGO_BIN_EXE_swarmstep"));
    // Several tests may run copies of one stored folder, whose peers must not take up the marks of one another.
    command.env(
        "XDG_STATE_HOME",
        Path::new(env!("CARGO_TARGET_TMPDIR")).join(home.components().skip(2).collect::<std::path::PathBuf>()),
    );
    command.args(arguments).env("SWARMSTEP_UPNP", "0").env("SWARMSTEP_HOME", home).env_remove("SWARMSTEP_INVITATION");
    command
}

/// It is killed when this is dropped.
pub struct Program {
    child: Child,
    lines: mpsc::Receiver<String>,
    said: Vec<String>,
}

impl Program {
    pub fn start(mut command: Command) -> Self {
        let (reader, writer) = std::io::pipe().unwrap();
        let child = command.stdin(Stdio::null()).stdout(writer.try_clone().unwrap()).stderr(writer).spawn();
        let child = child.unwrap_or_else(|error| panic!("cannot start {:?}: {error}", command.get_program()));
        let (tell, lines) = mpsc::channel();
        std::thread::spawn(move || {
            BufReader::new(reader).lines().map_while(Result::ok).try_for_each(|line| tell.send(line))
        });
        Self { child, lines, said: Vec::new() }
    }

    /// One whose standard error goes to `sink`, and so is not heard here.
    #[allow(dead_code)] // The organiser's tests share this file.
    pub fn start_unheard(mut command: Command, sink: OwnedFd) -> Self {
        let child = command.stdin(Stdio::null()).stderr(sink).spawn().unwrap();
        Self { child, lines: mpsc::channel().1, said: Vec::new() }
    }

    /// Waits for a line with `words` in it, and gives what follows them.
    pub fn says(&mut self, words: &str) -> String {
        let began = Instant::now();
        loop {
            if let Some((_, rest)) = self.said.iter().find_map(|line| line.split_once(words)) {
                return rest.into();
            }
            match self.lines.recv_timeout(PATIENCE.saturating_sub(began.elapsed())) {
                Ok(line) => self.said.push(line),
                Err(_) => panic!("it never said {words:?}, but:\n{}", self.said.join("\n")),
            }
        }
    }

    /// Whether it has said these words so far.
    #[allow(dead_code)] // Not every test program that shares this file asks.
    pub fn has_said(&mut self, words: &str) -> bool {
        self.said.extend(self.lines.try_iter());
        self.said.iter().any(|line| line.contains(words))
    }

    pub fn signal(&self, signal: Signal) {
        kill(Pid::from_raw(self.child.id() as i32), signal).unwrap();
    }

    pub fn ends(&mut self) -> ExitStatus {
        eventually("the program's end", || self.child.try_wait().unwrap())
    }
}

impl Drop for Program {
    fn drop(&mut self) {
        let _ = self.child.kill();
        let _ = self.child.wait();
    }
}
