//! The tracing options that `lab sim` and `lab fuzz` share.

use clap::Args;
use swarmstep_lab::sim::Trace;

#[derive(Args)]
#[command(next_help_heading = "Tracing")]
pub struct Tracing {
    /// Print the events, actions and log of these peers or classes, or of "all"
    #[arg(long, value_name = "PEER", value_delimiter = ',')]
    trace: Vec<String>,
    /// From this many seconds after the launch
    #[arg(long, value_name = "SECONDS", default_value_t = 0.0)]
    trace_from: f64,
    /// Until this many seconds after the launch
    #[arg(long, value_name = "SECONDS", default_value_t = f64::INFINITY)]
    trace_to: f64,
    /// Also chunks, what is said about each, pings and batches
    #[arg(long)]
    trace_chatter: bool,
    /// Only notes, the log and what the lab does
    #[arg(long, conflicts_with = "trace_chatter")]
    trace_notes: bool,
    /// Cut each line after this many bytes
    #[arg(long, value_name = "BYTES", default_value_t = 200)]
    trace_width: usize,
}

impl Tracing {
    pub fn trace(&self) -> Option<Trace> {
        (!self.trace.is_empty()).then(|| Trace {
            peers: self.trace.clone(),
            during_s: self.trace_from..self.trace_to,
            chatter: self.trace_chatter,
            messages: !self.trace_notes,
            width: self.trace_width,
        })
    }
}
