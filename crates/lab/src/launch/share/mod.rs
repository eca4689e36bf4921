//! Plays one host's share of a scenario that runs on many, or resumes it after a power cut.

mod holdings;
mod logbook;
mod stage;

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::net::{Ipv4Addr, SocketAddr, SocketAddrV4, TcpListener, ToSocketAddrs};
use std::path::Path;

use holdings::Holdings;
use logbook::Logbook;
use swarmstep_node::disk;
use swarmstep_node::trust::Organiser;

use super::clock::Clock;
use super::error::{LaunchError, ShareError};
use super::port::PortError;
use super::troupe::Troupe;
use super::{capacity, disks, pipe};
use crate::folder::{Folder, FolderError};
use crate::hosts::Plan;
use crate::hosts::log::{self, Heading, Life, Writer};
use crate::link::Berth;
use crate::standin::StandIn;

/// Where and how one host plays its share.
#[derive(Clone, Copy, Debug)]
pub struct Share<'a> {
    /// What the peers run.
    pub program: super::Program<'a>,
    /// This host's place in the list, from 0.
    pub place: usize,
    /// The folder for this host's log.
    pub out: &'a Path,
    /// The folder for its peers' disks.
    pub disks: &'a Path,
    /// Each peer listens on this port plus its index.
    pub first_port: u16,
    /// The longest real round trip between hosts that must not slow a link.
    pub round_trip_ms: u16,
}

/// Waits for the start time, plays until the scenario's end, and leaves a log for [`crate::hosts::merge`]. If the log
/// of this very run is there already, it goes on with the old disks from wherever the schedule has got to.
///
/// Returns how many peers crashed. The peers die with the thread that calls this, however that ends.
pub fn run_share(plan: &Plan, share: Share) -> Result<usize, LaunchError> {
    let (scenario, place) = (&plan.terms.scenario, share.place);
    let berths = berths(plan, share)?;
    super::check_deeds(scenario)?;
    if scenario.rendezvous {
        return Err(LaunchError::NoRendezvous);
    }
    capacity::check(scenario, share.disks, plan.terms.hosts.len())?;
    let _lock = Folder::lock(share.out)?;
    let mut heading = Heading { terms: plan.terms.clone(), fingerprint: plan.fingerprint(), place, life: 0 };
    let earlier = earlier_lives(share.out, &heading)?;
    heading.life = earlier.len();
    let folder = if earlier.is_empty() {
        plan.share(place).filter_map(|peer| berths[peer.index]).try_for_each(try_port)?;
        let folder = Folder::claim(share.disks, &scenario.to_toml())?;
        log::files_in(share.out)?.into_iter().try_for_each(fs::remove_file)?;
        folder
    } else {
        Folder::resume(share.disks, &scenario.to_toml())?
    };
    let stand_in = StandIn::of(scenario);
    let charter = stand_in.charter(&scenario.run, &stand_in.initial_state(), plan.founder());
    let organiser = Organiser::with_secret(plan.secret("the organiser"), charter);
    enrol(plan, place, &organiser, &folder)?;
    File::open(share.disks)?.sync_all()?;

    let writer = Writer::create(share.out, &heading)?;
    let peers = plan.share(place).count();
    super::progress::print(&format!("host {place} of {} plays {peers} peers\n", plan.terms.hosts.len()));
    let clock = Clock::starting_at(plan.terms.start_at_s);
    let mut logbook = Logbook::new(plan, &folder, clock, writer, Holdings::after(&earlier));
    logbook.verify_holdings(stand_in.model())?;

    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let crashes = runtime.block_on(async {
        let (troupe, news) = Troupe::new(scenario, &organiser, share.program, &folder, share.first_port, None, clock)?;
        for (row, berth) in troupe.links.rows().iter().zip(&berths) {
            berth.iter().for_each(|berth| row.set_berth(*berth));
        }
        stage::play(plan, share, logbook, troupe, news).await
    })?;
    plan.share(place).try_for_each(|peer| disks::delete_states(&folder.peer(&peer.name)))?;
    Ok(crashes)
}

/// By the peers' indices. Ports differ between hosts too, so that several may share one machine.
fn berths(plan: &Plan, share: Share) -> Result<Vec<Option<Berth>>, ShareError> {
    let Share { place, first_port, round_trip_ms, .. } = share;
    if place >= plan.terms.hosts.len() {
        return Err(ShareError::NoSuchPlace(place));
    } else if first_port == 0 || usize::from(first_port) + plan.enrolled.len() > 1 << u16::BITS {
        return Err(ShareError::TooFewPorts(first_port));
    }
    let ips = plan.terms.hosts.iter().map(|host| look_up(host).ok_or_else(|| ShareError::UnknownHost(host.clone())));
    let ips = ips.collect::<Result<Vec<_>, _>>()?;
    let berth = |(peer, place): (usize, &Option<usize>)| {
        Some(Berth { address: SocketAddrV4::new(ips[(*place)?], first_port + peer as u16), round_trip_ms })
    };
    Ok(plan.places.iter().enumerate().map(berth).collect())
}

fn look_up(host: &str) -> Option<Ipv4Addr> {
    (host, 0).to_socket_addrs().ok()?.find_map(|address| match address {
        SocketAddr::V4(address) => Some(*address.ip()),
        SocketAddr::V6(_) => None,
    })
}

fn try_port(Berth { address, .. }: Berth) -> Result<(), PortError> {
    let ip = if address.ip().is_loopback() { *address.ip() } else { Ipv4Addr::UNSPECIFIED };
    TcpListener::bind((ip, address.port())).map(drop).map_err(|error| PortError::Unusable(address.port(), error))
}

/// This host's logs of this run, in order. Those of a run with another start time are there to be replaced.
fn earlier_lives(out: &Path, heading: &Heading) -> Result<Vec<Life>, LaunchError> {
    let mut lives = Vec::new();
    for file in log::files_in(out)? {
        let life = Life::read(&file).map_err(|error| FolderError::Unusable(file.clone(), error))?;
        let Some(life) = life.filter(|life| life.heading.terms.start_at_s == heading.terms.start_at_s) else {
            continue;
        };
        if (Heading { life: heading.life, ..life.heading.clone() }) != *heading {
            return Err(ShareError::OtherTerms(file).into());
        } else if life.has_ended() {
            return Err(ShareError::Played.into());
        }
        lives.push(life);
    }
    lives.sort_by_key(|life| life.heading.life);
    Ok(lives)
}

/// Gives this host's peers their identities, and writes what they need to know of the run and of all the others.
fn enrol(plan: &Plan, place: usize, organiser: &Organiser, folder: &Folder) -> Result<(), LaunchError> {
    folder.make_room_for_peers()?;
    for peer in plan.share(place) {
        let home = folder.peer(&peer.name);
        let is_new = !home.join(disk::IDENTITY_FILE).exists();
        if disk::identity_from(&home, plan.secret(&peer.name))? == plan.founder() && is_new {
            disk::make_founder(&home)?;
        }
    }
    let players = plan.enrolled.iter().filter(|peer| plan.places[peer.index].is_some());
    let names: BTreeMap<_, _> =
        players.map(|peer| (disk::public_key(plan.secret(&peer.name)).to_string(), &peer.name)).collect();
    fs::write(folder.names(), pipe::encode(&names))?;
    Ok(fs::write(folder.charter(), organiser.charter().encode())?)
}
