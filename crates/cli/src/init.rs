//! `swarmstep init`: makes a run, and tells its organiser what it will cost and what to do next.

use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::process::ExitCode;

use bytesize::ByteSize;
use clap::Args;
use swarmstep_node::trust::Place;
use swarmstep_organiser::{Founded, init};
use swarmstep_protocol::Charter;
use swarmstep_tensor::Stage;

use crate::Failure;

/// The port in the advice, if the organiser has named no peer.
const EXAMPLE_PORT: &str = "4001";
/// A modest home uplink, for the estimate of the most that a run can cost.
const UPLINK_BITS_PER_S: u64 = 20_000_000;
const MONTH_S: u64 = 30 * 24 * 3600;

#[derive(Args)]
pub struct Command {
    /// The TOML file that describes the run (see docs/organiser.md)
    file: PathBuf,
    /// Where to put the organiser's key, the charter and the first peer's folder
    #[arg(long, value_name = "DIR")]
    dir: PathBuf,
    /// Where the first peer will be reached, and then any others that invitations should name
    #[arg(long = "peer", value_name = "HOST:PORT")]
    peers: Vec<Place>,
}

impl Command {
    pub fn execute(self) -> Result<ExitCode, Failure> {
        let founded = init(&self.file, &self.dir, &self.peers)?;
        let mut out = io::stdout().lock();
        describe(&mut out, &founded.charter)?;
        estimate_traffic(&mut out, &founded.charter)?;
        advise(&mut out, &founded, &self.dir, self.peers.first())?;
        Ok(ExitCode::SUCCESS)
    }
}

fn describe(out: &mut impl Write, charter: &Charter) -> io::Result<()> {
    let model = &charter.model;
    writeln!(out, "Made the run {:?} ({:.8}).", charter.name, charter.id())?;
    writeln!(out, "  trained   {} parameters in {} tensors", model.parameters(), model.tensors().len())?;
    writeln!(out, "  fixed     {} values in {} tensors", model.fixed_values(), model.fixed().len())?;
    for (alias, name) in model.aliases() {
        writeln!(out, "  tied      {alias} is {name}")?;
    }
    writeln!(out, "  an epoch  {} samples, for one optimizer step", charter.target.0)?;
    writeln!(out, "  warm-up   {} epochs", model.schedule().warmup_steps)?;
    match charter.staleness.epochs() {
        0 => writeln!(out, "  staleness 0: every gradient is of the newest weights, as on one machine")?,
        epochs => writeln!(out, "  staleness {epochs}: gradients may be a step old, so that machines do not idle")?,
    }
    if let Some(fixed) = model.fixed().iter().find(|fixed| fixed.name.ends_with("running_mean")) {
        writeln!(out, "Note: buffers never change, so recompute statistics such as {} after the export.", fixed.name)?;
    }
    Ok(())
}

/// Every peer sends its contribution and receives the update. Between them, peers receive those contributions and
/// send those updates too, which makes two payloads each way on average.
fn estimate_traffic(out: &mut impl Write, charter: &Charter) -> io::Result<()> {
    let size = |bytes| ByteSize(bytes).display().si();
    let payload = (charter.bytes(Stage::Contribution) + charter.bytes(Stage::Update)) / 2;
    let epoch_s = (2 * payload * 8) as f64 / UPLINK_BITS_PER_S as f64;
    let (megabits, monthly) = (UPLINK_BITS_PER_S / 1_000_000, size(2 * UPLINK_BITS_PER_S / 8 * MONTH_S));
    writeln!(out, "\nTell your volunteers to expect, roughly:")?;
    writeln!(out, "  {} to download on joining", size(charter.model.state_values() * size_of::<f32>() as u64))?;
    writeln!(
        out,
        "  {} up and as much down in each epoch; several times that on the fastest links",
        size(2 * payload)
    )?;
    writeln!(out, "  {} a month for each epoch an hour, if they are always on", size(4 * payload * MONTH_S / 3600))?;
    if epoch_s >= 1.0 {
        writeln!(
            out,
            "  {monthly} a month if epochs fill a {megabits} Mbit/s uplink, as one every {epoch_s:.0} s would"
        )?;
    } else {
        writeln!(
            out,
            "  {} a month for each epoch a second, which a model this small can reach",
            size(4 * payload * MONTH_S)
        )?;
    }
    writeln!(out, "They can set caps with --max-upload and --max-monthly.")
}

fn advise(out: &mut impl Write, founded: &Founded, dir: &Path, first: Option<&Place>) -> io::Result<()> {
    let (key, first_peer, dir) = (founded.key_file.display(), founded.first_peer.display(), dir.display());
    let port = first.and_then(|place| place.as_str().rsplit(':').next()).unwrap_or(EXAMPLE_PORT);
    let (place, peer_option) = match first {
        Some(place) => (place.to_string(), String::new()),
        None => (format!("HOST:{port}"), format!(" --peer HOST:{port}")),
    };
    writeln!(
        out,
        "
Next:
  1. Back up {dir}, and keep {key} off the machines that run peers.
  2. Move {first_peer} to the machine that volunteers will reach at {place}, and start it:
       swarmstep join --dir {first_peer} --listen 0.0.0.0:{port}
  3. Invite each volunteer:
       swarmstep invite NAME --dir {dir}{peer_option}
  4. Take out the newest model, or without --newest the newest checkpoint that three peers have saved:
       swarmstep export model.safetensors --dir {first_peer} --newest"
    )
}
