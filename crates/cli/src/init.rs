//! `swarmstep init`: makes a run, and tells its organiser what it will cost and what to do next.

mod costs;
mod group;
mod rendezvous;
mod trusted;

use std::io::{self, BufRead, IsTerminal, Write};
use std::path::{Path, PathBuf};
use std::process::ExitCode;

use clap::Args;
use swarmstep_node::trust::Place;
use swarmstep_organiser::{ADAMW_FINE_TUNING_RATE, Founded, init};
use swarmstep_tensor::{Codec, LocalSteps, Model, Muon, Optimizer, Tensor};

use crate::Failure;

/// The port in the advice, if the organiser has named no peer.
const EXAMPLE_PORT: &str = "4001";

#[derive(Args)]
pub struct Command {
    /// The TOML file that describes the run (see docs/settings.md)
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
        let founded = init(&self.file, &self.dir, &self.peers, || rendezvous::is_wanted(&self.peers), group::describe)?;
        let mut out = Vec::new();
        describe(&mut out, &founded)?;
        costs::describe(&mut out, &founded.charter, &founded.volunteers, founded.is_fine_tuning)?;
        group::advise(&mut out, founded.group)?;
        trusted::advise(&mut out, &founded.charter, &founded.volunteers)?;
        advise(&mut out, &founded, &self.dir, self.peers.first())?;
        crate::print(out)?;
        Ok(ExitCode::SUCCESS)
    }
}

/// The input, if somebody is at a terminal to see a question and answer it.
fn person() -> Option<impl BufRead> {
    (io::stdin().is_terminal() && io::stderr().is_terminal()).then(|| io::stdin().lock())
}

fn describe(out: &mut impl Write, founded: &Founded) -> io::Result<()> {
    let Founded { charter, resumed, schedule_reached, fixed_by_weights, .. } = founded;
    let model = &charter.model;
    writeln!(out, "Made the run {:?} ({:.8}).", charter.name, charter.id())?;
    writeln!(out, "  trained   {} parameters in {} tensors", model.trained_values(), model.trained().len())?;
    if let Some(largest) = model.averaged().max_by_key(|buffer| buffer.parameters()) {
        let values: u64 = model.averaged().map(Tensor::parameters).sum();
        let (count, name) = (model.averaged().count(), &largest.name);
        writeln!(out, "  averaged  {values} values in {count} buffers, which travel as f32; the largest is {name:?}")?;
    }
    writeln!(out, "  fixed     {} values in {} tensors", model.fixed_values(), model.fixed().len())?;
    if let [name, others @ ..] = &fixed_by_weights[..] {
        let others = if others.is_empty() { String::new() } else { format!(" and {} more", others.len()) };
        writeln!(out, "            the weights fix {name:?}{others}, whatever `frozen` says")?;
    }
    for (alias, name) in model.aliases() {
        writeln!(out, "  tied      {alias} is {name}")?;
    }
    if has_muon(model) {
        describe_rules(out, model, founded.guessed_roles)?;
    }
    if charter.clauses.job.is_some() {
        writeln!(out, "  job       signed with the run, so volunteers only type `swarmstep train INVITATION`")?;
    }
    let target = charter.target.0;
    match model.local_steps() {
        None => writeln!(out, "  an epoch  {target} samples, for one optimizer step")?,
        Some(LocalSteps { steps, rate, momentum, .. }) => {
            let each = target / u64::from(steps);
            writeln!(out, "  an epoch  {target} samples, for {steps} local steps: all trainers share {each} for each")?;
            if let Some(trainers) = founded.volunteers.trainers.filter(|&trainers| each < 2 * trainers) {
                writeln!(out, "            that is too few for {trainers} trainers, who would take fewer steps")?;
            }
            writeln!(out, "  outer     step along the trainers' mean at lr {rate}, with momentum {momentum}")?;
        }
    }
    if founded.is_fine_tuning {
        describe_fine_tuning(out, model, schedule_reached.is_some())?;
    }
    writeln!(out, "  warm-up   {} epochs", model.schedule().warmup_steps)?;
    let skipped = model.steps_before().schedule;
    let first_epoch = charter.clauses.first_epoch.0;
    if first_epoch > 0 {
        writeln!(out, "  resumes   at epoch {first_epoch}, where the file's run left off")?;
    }
    match resumed {
        Some(steps) => writeln!(out, "  optimizer goes on with the file's state, after its {} steps", steps.optimizer)?,
        None if first_epoch > 0 && model.steps_at_owners() => writeln!(out, "  optimizer begins afresh")?,
        None if first_epoch > 0 => {
            writeln!(out, "  optimizer begins afresh (a file from `export --optimizer` has the state to go on with)")?
        }
        None => {}
    }
    match schedule_reached.filter(|&reached| reached != skipped) {
        Some(reached) => writeln!(
            out,
            "  schedule  begins at its epoch {}, though the file's run had come to {reached} (`skip_epochs = {reached}` \
             under [schedule] goes on from there, and `resume = true` with its epochs too)",
            skipped + 1
        )?,
        None if skipped > 0 => writeln!(out, "  schedule  begins at its epoch {}", skipped + 1)?,
        None => {}
    }
    founded.differences.iter().try_for_each(|difference| writeln!(out, "  changed   {difference}"))?;
    match charter.staleness.epochs() {
        0 if model.local_steps().is_some() => writeln!(out, "  staleness 0: trainers wait while an epoch closes")?,
        0 => writeln!(out, "  staleness 0: every gradient is of the newest weights, as on one machine")?,
        epochs => writeln!(out, "  staleness {epochs}: gradients may be a step old, so that machines do not idle")?,
    }
    let clipped = if model.local_steps().is_some() { "each batch's gradient" } else { "each epoch's mean gradient" };
    match charter.clauses.clip_norm {
        Some(norm) => writeln!(out, "  clipping  {clipped} is clipped to a norm of {norm}")?,
        None => writeln!(out, "  clipping  none (`clip_norm = 1.0` clips {clipped})")?,
    }
    match charter.codec {
        Codec::F32 => writeln!(out, "  codec     f32: gradients travel exactly")?,
        codec => {
            writeln!(out, "  codec     {codec}: gradients travel rounded, but unbiased (`codec = \"f32\"` is exact)")?
        }
    }
    if charter.clauses.steward.is_some() {
        writeln!(
            out,
            "  steward   the first peer lets whoever comes train while the others are off, so leave it running"
        )?;
        writeln!(out, "            in a small group. After it restarts, it needs two of the last three other voters")?;
    }
    if charter.clauses.rendezvous {
        writeln!(out, "  finding   a peer that knows no live address asks BitTorrent's public DHT")?;
    }
    if charter.go_on_alone {
        writeln!(
            out,
            "  alone     a peer that starts and finds no quorum trains after a minute, on epochs that may be lost"
        )?;
    }
    if charter.rows.is_some() && charter.clauses.fingerprint.is_none() && !charter.clauses.preshuffled {
        writeln!(
            out,
            "Note: with no `fingerprint`, trainers compare only some of their rows, and only with each other's."
        )?;
    }
    Ok(())
}

fn describe_fine_tuning(out: &mut impl Write, model: &Model, is_export: bool) -> io::Result<()> {
    let rate = model.schedule().peak_rate;
    writeln!(out, "  weights   are trained already, and go on at lr {rate}")?;
    let suited = match model.groups()[0].optimizer {
        _ if has_muon(model) => Muon::FINE_TUNING_RATE,
        // An export may be of a run from scratch that is only half done.
        Optimizer::AdamW(_) | Optimizer::Lookahead(_) | Optimizer::Local(..) if !is_export => ADAMW_FINE_TUNING_RATE,
        _ => return Ok(()),
    };
    // An adapter is new, and bears higher rates.
    if rate > 5.0 * suited && model.trained_values() > model.fixed_values() {
        writeln!(
            out,
            "            that is a rate for training from scratch, and can undo what they know: try {suited}"
        )?;
    }
    Ok(())
}

/// Whether its `kind` is "muon". With local steps, owners step AdamW's runs too.
fn has_muon(model: &Model) -> bool {
    let is_muon = model.groups().iter().any(|group| group.optimizer.inner().muon().is_some());
    is_muon || model.steps_at_owners() && model.local_steps().is_none()
}

/// The organiser must be able to check which tensors are Muon's.
fn describe_rules(out: &mut impl Write, model: &Model, guessed: usize) -> io::Result<()> {
    for (index, group) in model.groups().iter().enumerate() {
        let tensors = Vec::from_iter(model.trained().iter().filter(|tensor| tensor.group == index));
        let Some(largest) = tensors.iter().rev().max_by_key(|tensor| tensor.parameters()) else { continue };
        let matrices = |muon: Muon| if muon.transposed { "transposed matrices" } else { "matrices" };
        let (rule, kind) = match group.optimizer.inner() {
            Optimizer::Muon(muon) => ("muon", matrices(muon).into()),
            Optimizer::StackedMuon(muon, [rows, width]) => {
                ("muon", format!("stacks of {rows} x {width} {}", matrices(muon)))
            }
            _ => ("adam", "tensors".into()),
        };
        let (count, rate) = (tensors.len(), (model.schedule().peak_rate * group.rate_scale) as f32);
        writeln!(out, "  {rule}      {count} {kind} at lr {rate}; the largest is {:?}", largest.name)?;
    }
    if guessed > 0 {
        writeln!(
            out,
            "            {guessed} of these rules are guessed from names and shapes, so check them. A file from"
        )?;
        writeln!(out, "            save_weights has them from the model, and `rule` in a [[group]] overrules both")?;
    }
    Ok(())
}

fn advise(out: &mut impl Write, founded: &Founded, dir: &Path, first: Option<&Place>) -> io::Result<()> {
    let (key, first_peer, dir) = (founded.key_file.display(), founded.first_peer.display(), dir.display());
    let port = first.and_then(|place| place.as_str().rsplit(':').next()).unwrap_or(EXAMPLE_PORT);
    let (place, peer_option) = match first {
        Some(place) => (place.to_string(), String::new()),
        None => (format!("HOST:{port}"), format!(" --peer HOST:{port}")),
    };
    let unless_in_place =
        if founded.starts_in_place { "    # not needed if it is neither moved nor copied" } else { "" };
    writeln!(
        out,
        "
Next:
  1. Move {first_peer} to the machine that volunteers will reach at {place}, and there claim it and start it:
       swarmstep claim --dir {first_peer}{unless_in_place}
       swarmstep join --dir {first_peer} --listen 0.0.0.0:{port}
     It is the first voter, so the run cannot begin without it. Claim one copy, once: a second, or a backup, can split
     the run in two. Until three machines have been online together, claim it again after each reboot.
     On Windows, claim it again after each start, while it runs.
  2. Back up what is left of {dir}, and keep {key} off the machines that run peers.
  3. Invite each volunteer:
       swarmstep invite NAME --dir {dir}{peer_option}
  4. Take out the newest model, or without --newest the newest checkpoint that three voters have saved:
       swarmstep export model.safetensors --dir {first_peer} --newest"
    )
}
