//! Plays a scenario on real processes: one for each peer, on emulated links. Linux only.

mod capacity;
mod clock;
mod disks;
mod error;
mod homes;
mod kernel;
mod load;
mod peer;
mod pipe;
mod port;
mod process;
mod progress;
mod share;
mod stage;
mod troupe;
mod usage;

use std::collections::HashSet;
use std::path::{Path, PathBuf};
use std::rc::Rc;
use std::{fs, io};

pub use capacity::Shortage;
use clock::Clock;
pub use error::{LaunchError, ShareError};
use homes::Homes;
pub use homes::KernelLinks;
pub use peer::{PeerError, peer};
use port::Port;
pub use port::PortError;
pub use share::{Share, run_share};
use stage::Played;
use swarmstep_node::disk;
use swarmstep_node::trust::Organiser;
use swarmstep_tensor::Model;
use troupe::Troupe;

use crate::folder::Folder;
use crate::plot;
use crate::record::{self, Entry, History, Line};
use crate::report::Report;
use crate::scenario::{Enrolled, Scenario};
use crate::standin::StandIn;

/// What the peers' processes run.
#[derive(Clone, Copy, Debug)]
pub struct Program<'a> {
    /// A program that calls [`peer()`] when its arguments are `lab peer NAME`.
    pub path: &'a Path,
    /// Whether each writes `usage` lines.
    pub notes_usage: bool,
}

/// Where and how to run.
#[derive(Clone, Copy, Debug)]
pub struct Setting<'a> {
    /// What the peers run.
    pub program: Program<'a>,
    /// The folder to write to.
    pub out: &'a Path,
    /// The port for the peers to listen on, or any free one.
    pub port: Option<u16>,
    /// If given, the links are the kernel's, in network namespaces, and not emulated.
    pub kernel_links: Option<KernelLinks>,
}

/// A run that was played to its end, well or badly.
#[derive(Debug)]
pub struct Finished {
    /// As in report.json.
    pub report: Report,
    /// The epoch and the file of the newest saved checkpoint, if there was one.
    pub checkpoint: Option<(u64, PathBuf)>,
    /// On the kernel's links, how many packets the machine was too busy to carry.
    pub overrun_packets: u64,
}

fn check_deeds(scenario: &Scenario) -> Result<(), LaunchError> {
    if scenario.run.local_steps.is_some() {
        return Err(LaunchError::LocalSteps);
    }
    if let Some(how) = scenario.events.iter().filter_map(|event| event.how).find(|how| how.is_only_simulated()) {
        return Err(LaunchError::AttackNeedsSimulator(how));
    }
    let mut deeds = scenario.events.iter().map(|event| event.deed);
    deeds.find(|deed| deed.is_only_simulated()).map_or(Ok(()), |deed| Err(LaunchError::NeedsSimulator(deed)))
}

/// Plays a scenario, showing its progress on standard output, and writes report.json and record.jsonl.
///
/// The peers die with the thread that calls this, however that ends.
pub fn run(
    scenario: &Scenario,
    Setting { program, out, port, kernel_links }: Setting,
) -> Result<Finished, LaunchError> {
    check_deeds(scenario)?;
    capacity::check(scenario, out, 1)?;
    let port = Port::reserve(port)?;
    let homes = kernel_links.map(|links| Homes::build(scenario, port.number, links)).transpose()?.map(Rc::new);
    let folder = Folder::claim(out, &scenario.to_toml())?;
    folder.make_room_for_peers()?;
    let enrolled = scenario.enrol();
    troupe::enrol(&enrolled, &folder)?;
    let stand_in = StandIn::of(scenario);
    let first_peer = folder.peer(&Enrolled::founder(&enrolled).name);
    disk::make_founder(&first_peer)?;
    let organiser =
        Organiser::new(stand_in.charter(&scenario.run, &stand_in.initial_state(), disk::identity(&first_peer)?));
    fs::write(folder.charter(), organiser.charter().encode())?;
    let start = Entry::start(organiser.charter().charter());

    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let Played { mut merger, outcome, measurements, interrupted } = runtime.block_on(async {
        let clock = Clock::start();
        stage::play(
            scenario,
            &folder,
            clock,
            Troupe::new(scenario, &organiser, program, &folder, port.number, homes.as_ref(), clock)?,
        )
        .await
    })?;
    merger.push(Line { t: 0.0, entry: start, peer: None });
    let lines = merger.finish(outcome.zero());

    let checkpoint = keep_checkpoint(&folder, stand_in.model(), &lines)?;
    enrolled.iter().try_for_each(|peer| disks::delete_states(&folder.peer(&peer.name)))?;
    if interrupted {
        record::write(io::BufWriter::new(fs::File::create(folder.record())?), &lines)?;
        return Err(LaunchError::Interrupted(folder.record()));
    }
    let report = Report::new(scenario, &lines, &outcome, &measurements);
    report.write(out, &lines)?;
    plot::write(out, &lines)?;
    let overrun_packets = homes.map_or(Ok(0), |homes| homes.internet.overruns())?;
    Ok(Finished { report, checkpoint, overrun_packets })
}

/// Takes the newest checkpoint that was saved on the final history from the disk of one of its holders.
fn keep_checkpoint(folder: &Folder, model: &Model, lines: &[Line]) -> io::Result<Option<(u64, PathBuf)>> {
    let history = History::of(lines);
    let states: HashSet<_> = history.last().iter().filter_map(|known| known.sealed.resulting_state()).collect();
    let mut copies = Vec::new();
    for line in lines {
        if let Entry::Saved { epoch, state, holders } = &line.entry
            && states.contains(state)
        {
            copies.extend(holders.iter().map(|holder| (*epoch, *state, holder)));
        }
    }
    copies.sort_unstable();
    copies.dedup();
    for (epoch, state, holder) in copies.into_iter().rev() {
        if let Some(file) = disks::find_state(&folder.peer(holder), model, state) {
            fs::rename(file, folder.checkpoint())?;
            return Ok(Some((epoch, folder.checkpoint())));
        }
    }
    Ok(None)
}
