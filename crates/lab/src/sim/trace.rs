//! Prints what chosen peers see and do, and what the protocol logs, by virtual time and peer name.

use std::fmt::{self, Write as _};
use std::io::Write as _;
use std::ops::Range;
use std::sync::{Arc, Mutex};

use swarmstep_protocol::{Action, Event, Message, PeerKey};
use tracing::field::{Field, Visit};
use tracing::span;

use crate::record::Line;
use crate::scenario::Enrolled;

/// Messages with one of these words in their name come by the thousand.
const CHATTER: [&str; 7] = ["Ack", "Have", "Want", "Request", "Chunk", "Ping", "Pong"];

/// What to print.
#[derive(Clone, Debug)]
pub struct Trace {
    /// The names of peers or classes, or `all`.
    pub peers: Vec<String>,
    /// Seconds since the launch.
    pub during_s: Range<f64>,
    /// Whether to print chunks, what is said about each, and each batch.
    pub chatter: bool,
    /// Whether to print events and actions at all, beside notes and the protocol's log.
    pub messages: bool,
    /// Lines are cut after this many bytes.
    pub width: usize,
}

/// Carries out a [`Trace`].
pub struct Tracer {
    trace: Trace,
    traced: Vec<bool>,
    names: Vec<Arc<str>>,
    /// By the eight hex digits that stand for a key in the protocol's output.
    names_by_key: rustc_hash::FxHashMap<String, Arc<str>>,
    log: Log,
    _subscription: tracing::subscriber::DefaultGuard,
}

impl Tracer {
    pub fn new(trace: Trace, machines: &[Enrolled], keys: &[PeerKey]) -> Self {
        let is_traced = |machine: &Enrolled| {
            let class = machine.name.rsplit_once('-').map_or("", |(class, _)| class);
            trace.peers.iter().any(|peer| ["all", class, &machine.name].contains(&peer.as_str()))
        };
        let names: Vec<_> = machines.iter().map(|machine| machine.name.clone()).collect();
        let log = Log::default();
        Self {
            traced: machines.iter().map(is_traced).collect(),
            names_by_key: keys.iter().map(|key| format!("{key:.8}")).zip(names.iter().cloned()).collect(),
            _subscription: tracing::subscriber::set_default(log.clone()),
            trace,
            names,
            log,
        }
    }

    pub fn add_key(&mut self, machine: usize, key: PeerKey) {
        self.names_by_key.insert(format!("{key:.8}"), self.names[machine].clone());
    }

    pub fn event(&self, now_s: f64, machine: usize, event: &Event) {
        match event {
            _ if !self.trace.messages || !self.covers(now_s, machine) => {}
            Event::Received { from, message, payload } if self.shows(message, payload.is_some()) => {
                self.print(now_s, machine, format_args!("<- {from:?} {message:?}"));
            }
            Event::Received { .. } => {}
            Event::Heard(_) | Event::Computed(_) if !self.trace.chatter => {}
            Event::Finished { job, output } => {
                self.print(
                    now_s,
                    machine,
                    format_args!("Finished {job:?}, chunks: {:?}", output.as_ref().map(Vec::len)),
                );
            }
            _ => self.print(now_s, machine, format_args!("{event:?}")),
        }
    }

    pub fn action(&self, now_s: f64, machine: usize, action: &Action) {
        match action {
            Action::Note(note) => self.print(now_s, machine, format_args!("!! {note:?}")),
            _ if !self.trace.messages || !self.covers(now_s, machine) => {}
            Action::Send { to, message, payload } if self.shows(message, payload.is_some()) => {
                self.print(now_s, machine, format_args!("-> {:?} {message:?}", to.id));
            }
            Action::Send { .. } => {}
            Action::Compute { .. } | Action::Accumulate(_) if !self.trace.chatter => {}
            _ => self.print(now_s, machine, format_args!("{action:?}")),
        }
    }

    /// Prints what the protocol has logged since the last call, as this machine's.
    pub fn flush_log(&self, now_s: f64, machine: usize) {
        for line in self.log.lines().drain(..) {
            self.print(now_s, machine, format_args!("{line}"));
        }
    }

    /// Prints what the lab does to a peer.
    pub fn lab_line(&self, line: &Line) {
        if let Some(machine) = self.names.iter().position(|name| Some(name) == line.peer.as_ref()) {
            self.print(line.t, machine, format_args!("** {:?}", line.entry));
        }
    }

    fn print(&self, now_s: f64, machine: usize, what: fmt::Arguments) {
        if self.covers(now_s, machine) {
            let text = self.with_names(&clipped(self.trace.width, what));
            say(format_args!("{now_s:9.4} {:<12} {text}", self.names[machine]));
        }
    }

    fn covers(&self, now_s: f64, machine: usize) -> bool {
        self.traced[machine] && self.trace.during_s.contains(&now_s)
    }

    fn shows(&self, message: &Message, has_chunk: bool) -> bool {
        // Its name, and those of the variants that it wraps.
        let opening = clipped(48, format_args!("{message:?}"));
        let mut names = opening.split('{').next().unwrap_or_default().split(|c: char| !c.is_alphabetic());
        self.trace.chatter || !(has_chunk || names.any(|name| CHATTER.contains(&name)))
    }

    fn with_names(&self, text: &str) -> String {
        let mut named = String::with_capacity(text.len());
        for piece in text.split_inclusive(|c: char| !c.is_ascii_alphanumeric()) {
            let word = piece.trim_end_matches(|c: char| !c.is_ascii_alphanumeric());
            named += self.names_by_key.get(word).map_or(word, |name| name);
            named += &piece[word.len()..];
        }
        named
    }
}

/// Prints a line. A reader that has seen enough, such as `head`, is no error.
pub fn say(line: fmt::Arguments) {
    let _ = writeln!(std::io::stdout(), "{line}");
}

/// Formats no more than about `width` bytes, however large the value.
fn clipped(width: usize, what: fmt::Arguments) -> String {
    struct Clip(String, usize);
    impl fmt::Write for Clip {
        fn write_str(&mut self, text: &str) -> fmt::Result {
            self.0 += text;
            if self.0.len() > self.1 { Err(fmt::Error) } else { Ok(()) }
        }
    }
    let mut clip = Clip(String::new(), width);
    if clip.write_fmt(what).is_err() {
        clip.0 += "...";
    }
    clip.0
}

/// Collects the events that this thread logs.
#[derive(Clone, Default)]
struct Log(Arc<Mutex<Vec<String>>>);

impl Log {
    fn lines(&self) -> std::sync::MutexGuard<'_, Vec<String>> {
        self.0.lock().expect("nothing panics while it holds the log")
    }
}

struct LogLine(String);

impl Visit for LogLine {
    fn record_debug(&mut self, field: &Field, value: &dyn fmt::Debug) {
        self.0 += &match field.name() {
            "message" => format!(" {value:?}"),
            name => format!(" {name}={value:?}"),
        };
    }
}

impl tracing::Subscriber for Log {
    fn enabled(&self, metadata: &tracing::Metadata) -> bool {
        metadata.is_event()
    }
    fn event(&self, event: &tracing::Event) {
        let mut line = LogLine(format!("## {}", event.metadata().level()));
        event.record(&mut line);
        self.lines().push(line.0);
    }
    fn new_span(&self, _: &span::Attributes) -> span::Id {
        span::Id::from_u64(1)
    }
    fn record(&self, _: &span::Id, _: &span::Record) {}
    fn record_follows_from(&self, _: &span::Id, _: &span::Id) {}
    fn enter(&self, _: &span::Id) {}
    fn exit(&self, _: &span::Id) {}
}
