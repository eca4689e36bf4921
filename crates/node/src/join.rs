//! From an invitation and a folder to the run's charter: off the disk if it is there, and otherwise from the swarm.

use std::collections::HashSet;
use std::io::Read;
use std::net::SocketAddr;
use std::path::Path;
use std::time::Duration;

use futures::future::{OptionFuture, join_all};
use swarmstep_protocol::rendezvous::{ASK_AFTER, ASK_EVERY};
use swarmstep_trust::door::{Pace, Rebuff};
use swarmstep_trust::{Invitation, Place, SignedCharter, TextError};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, timeout_at};
use tracing::{debug, warn};

use crate::admission::callers;
use crate::admission::errand::{self, ErrandError};
use crate::keys::Identity;
use crate::net::{PortMapping, VERSION};
use crate::rendezvous::Rendezvous;
use crate::transport::RawTransport;
use crate::{Config, JoinError, StartError, disk, places};

/// The environment variable that may hold an invitation, or the path of a file with one.
const INVITATION_VARIABLE: &str = "SWARMSTEP_INVITATION";

/// A search that takes longer than this is explained to the user.
const PROMPT: Duration = Duration::from_secs(5);
const RETRY_AFTER: Duration = Duration::from_millis(500);
const MAX_FILE_BYTES: u64 = 256 << 10;

/// The invitation that a user means by `given`, which is the text itself or the path of a file that holds it.
/// Without that, `SWARMSTEP_INVITATION` is read in the same way. `None` leaves it to the peer's folder.
pub fn find_invitation(given: Option<&str>) -> Result<Option<Invitation>, JoinError> {
    let variable = std::env::var(INVITATION_VARIABLE).ok().filter(|text| !text.is_empty());
    Ok(given.or(variable.as_deref()).map(text_or_file).transpose()?)
}

/// Parses `given`, or else the file that it names. No error repeats it: it may be a secret with a letter missing.
pub fn text_or_file<T: std::str::FromStr<Err = TextError>>(given: &str) -> Result<T, TextError> {
    given.parse().or_else(|error| {
        let mut bytes = Vec::new();
        let read = std::fs::File::open(given).and_then(|file| file.take(MAX_FILE_BYTES).read_to_end(&mut bytes));
        read.map_err(|_| match error {
            TextError::NotOne(kind) => TextError::NoFile(kind),
            other => other,
        })?;
        // Windows shells write UTF-16, and its editors a byte order mark. The text itself is all ASCII.
        bytes.retain(|&byte| byte != 0);
        String::from_utf8_lossy(&bytes).parse()
    })
}

/// The invitation and the charter that a peer with these settings runs on. Nothing is written. If a member who called has
/// brought the charter, the addresses that it knows are added to the settings.
pub(crate) async fn papers(config: &mut Config) -> Result<(Invitation, SignedCharter), StartError> {
    let invitation = match &config.invitation {
        Some(invitation) => invitation.clone(),
        None => disk::read_invitation(&config.folder)?.ok_or_else(|| uninvited(&config.folder))?,
    };
    let charter = match (disk::charter_of(&config.folder, invitation.run())?, &config.charter) {
        (_, Some(given)) if given.run() != invitation.run() => return Err(JoinError::AnotherCharter.into()),
        (Some(kept), _) => kept,
        (None, Some(given)) => given.clone(),
        (None, None) => search(config, &invitation).await?,
    };
    Ok((invitation, charter))
}

/// Asks the swarm for the charter, and meanwhile listens for a member who brings it.
async fn search(config: &mut Config, invitation: &Invitation) -> Result<SignedCharter, StartError> {
    let places = places_of(invitation, &config.bootstrap);
    let rendezvous = Rendezvous::start(invitation, &config.dht).map_err(StartError::Threads)?;
    let (listen, may_map, mut mapping) = (config.listen, config.upnp && config.listen.port() != 0, None);
    let outside_port = config.public_address.map(|it| it.port()).filter(|&port| port != 0).unwrap_or(listen.port());
    // If nobody answers, this may be the peer that invitations name, and the members' calls must pass its router.
    let open_port = async {
        sleep(PROMPT).await;
        mapping = may_map.then(|| PortMapping::start(listen, Some(outside_port), Identity::generate().key())).flatten();
        std::future::pending().await
    };
    let found = tokio::select! {
        fetched = fetch((config.transport)(), invitation, &places, rendezvous, config.search_patience) => fetched,
        (charter, addresses) = callers::await_charter((config.transport)(), listen, VERSION, invitation) => {
            config.bootstrap.extend(addresses);
            Ok(charter)
        }
        never = open_port => never,
    };
    OptionFuture::from(mapping.map(PortMapping::close)).await;
    Ok(found?)
}

fn uninvited(folder: &Path) -> JoinError {
    JoinError::if_organisers(folder).unwrap_or_else(|| JoinError::NoInvitation(folder.into()))
}

impl JoinError {
    /// What to say of a `folder` that has turned out to be no peer's, if it is the organiser's.
    pub fn if_organisers(folder: &Path) -> Option<Self> {
        folder.join(disk::KEY_FILE).exists().then(|| Self::OrganisersFolder(folder.into()))
    }
}

/// Where to look for the swarm, before any remembered address.
pub(crate) fn places_of(invitation: &Invitation, bootstrap: &[SocketAddr]) -> Vec<Place> {
    bootstrap.iter().map(|address| Place::from(*address)).chain(invitation.peers().iter().cloned()).collect()
}

/// Asks all places at once. Any member may be among them, so only the organiser's signature ends the search while
/// somebody is still silent, and one that is slow does not keep the others from being asked again.
pub(crate) async fn fetch(
    mut transport: RawTransport,
    invitation: &Invitation,
    places: &[Place],
    mut rendezvous: Rendezvous,
    patience: Duration,
) -> Result<SignedCharter, JoinError> {
    let (began, mut has_warned) = (Instant::now(), false);
    let (mut errands, mut busy, mut other_version) = (JoinSet::new(), HashSet::new(), None);
    let mut early = None::<Pace>;
    let mut ask_at = began + ASK_AFTER;
    loop {
        if Instant::now() >= ask_at {
            ask_at = Instant::now() + ASK_EVERY;
            rendezvous.ask();
        }
        let lookups = join_all(places.chunks(1).map(places::resolve)).await;
        // A name that cannot be looked up just now may yet lead to a member, and so may the DHT.
        let mut silent = lookups.iter().any(Vec::is_empty) || rendezvous.is_on();
        let addresses = lookups.into_iter().flatten().chain(rendezvous.take_listed());
        for address in addresses.filter(|address| busy.insert(*address)) {
            let (dialling, invitation) = (errand::dial(&mut transport, address), invitation.clone());
            errands.spawn(async move { (address, errand::fetch_charter(dialling, VERSION, &invitation).await) });
        }
        let (mut refused, again_at) = (false, Instant::now() + errand::ANSWER_LIMIT + RETRY_AFTER);
        // The last time round, every errand has its whole time.
        let is_last = again_at.duration_since(began) >= patience;
        while let Some(Ok((address, outcome))) = match is_last {
            true => errands.join_next().await,
            false => timeout_at(again_at, errands.join_next()).await.ok().flatten(),
        } {
            busy.remove(&address);
            match outcome.inspect_err(|error| debug!(%error, "no charter")) {
                Ok(charter) => return Ok(charter),
                Err(ErrandError::Rebuff(Rebuff::Expelled(_))) => {
                    return Err(JoinError::Revoked(invitation.volunteer().name));
                }
                Err(ErrandError::Rebuff(Rebuff::Version(theirs))) => other_version = Some(theirs),
                Err(ErrandError::Rebuff(Rebuff::Early(pace))) => {
                    early = early.into_iter().chain([pace]).max_by_key(|it| it.epoch);
                }
                Err(ErrandError::Rebuff(Rebuff::Stranger)) => refused = true,
                Err(ErrandError::Silence(_)) => silent = true,
            }
        }
        let enough = places.is_empty() && !rendezvous.is_on() || began.elapsed() >= patience;
        let is_settled = errands.is_empty() && (enough || !silent);
        // Everybody who answers has had the time to, and a trusted peer's word is enough.
        if let Some(pace) = early {
            return Err(JoinError::Early { from: invitation.volunteer().first_epoch(), pace });
        }
        match other_version {
            Some(theirs) if is_settled => return Err(JoinError::Version { ours: swarmstep_protocol::VERSION, theirs }),
            None if refused && is_settled => return Err(JoinError::WrongInvitation),
            None if enough && is_settled => return Err(JoinError::NoRoute(places.into())),
            _ => sleep(RETRY_AFTER).await,
        }
        if began.elapsed() >= PROMPT && !std::mem::replace(&mut has_warned, true) {
            warn!("no peer of the swarm answers yet: this one goes on trying, for {} s in all", patience.as_secs());
        }
    }
}
