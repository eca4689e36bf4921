//! What has come of the list of volunteers. A deed is listed before it leaves the folder, so the list alone does not say that
//! a revocation has reached the swarm, or that an invitation was ever written.

use std::collections::BTreeSet;
use std::fmt::Display;
use std::path::Path;

use swarmstep_node::disk::{self, file};
use swarmstep_node::invitation_id;
use swarmstep_node::trust::{Name, Revocation, VolunteerKey};

use super::{Office, OfficeError};

pub(super) const DELIVERED_FILE: &str = "delivered";
pub(super) const UNSENT_FILE: &str = "unsent";

impl Office {
    /// The revocations that no member is known to have, with whose they are.
    pub fn undelivered(&self) -> Result<Vec<(Name, Revocation)>, OfficeError> {
        let delivered = self.delivered()?;
        let keys = self.revoked_keys()?.into_iter().filter(|&(_, key)| !delivered.contains(&invitation_id(key).0));
        Ok(keys.map(|(name, key)| (name, self.revocation_of(key))).collect())
    }

    /// Takes note that a member has these on its disk.
    pub fn note_delivered(&self, revocations: impl IntoIterator<Item = Revocation>) -> Result<(), OfficeError> {
        let new = revocations.into_iter().map(|revocation| invitation_id(revocation.volunteer).0);
        self.write_lines(DELIVERED_FILE, self.delivered()?.into_iter().chain(new).collect())
    }

    /// The names of those undelivered that the peer in this folder lacks too.
    pub fn undelivered_to(&self, peer_folder: &Path) -> Result<BTreeSet<Name>, OfficeError> {
        let theirs = disk::known_revocations(peer_folder);
        Ok(self.undelivered()?.into_iter().filter(|(_, it)| !theirs.contains(it)).map(|(name, _)| name).collect())
    }

    /// The revocation that an invitation would have, by which to know a peer's proof of it. It is not listed, so it must not
    /// leave this process.
    pub fn revocation_of(&self, invitation: VolunteerKey) -> Revocation {
        self.organiser.revoke(invitation)
    }

    /// The names for which a command was interrupted, or failed, before it had written their invitations.
    pub fn unsent(&self) -> Result<BTreeSet<Name>, OfficeError> {
        Ok(self.lines(UNSENT_FILE, |line| line.parse().ok())?.into_iter().collect())
    }

    /// Adds to those. Call it before they are listed as invited.
    pub fn note_unsent(&self, names: impl IntoIterator<Item = Name>) -> Result<(), OfficeError> {
        self.write_lines(UNSENT_FILE, self.unsent()?.into_iter().chain(names).collect())
    }

    /// Takes these from them, once their invitations are written.
    pub fn note_sent(&self, names: &[Name]) -> Result<(), OfficeError> {
        let mut unsent = self.unsent()?;
        let sent = names.iter().filter(|name| unsent.remove(name)).count();
        if sent > 0 { self.write_lines(UNSENT_FILE, unsent) } else { Ok(()) }
    }

    /// A damaged line only has its revocation delivered again.
    fn delivered(&self) -> Result<BTreeSet<u64>, OfficeError> {
        Ok(self.lines(DELIVERED_FILE, |line| Some(line.parse().ok()))?.into_iter().flatten().collect())
    }

    fn write_lines(&self, name: &str, lines: BTreeSet<impl Display>) -> Result<(), OfficeError> {
        let text = String::from_iter(lines.iter().map(|line| format!("{line}\n")));
        Ok(file::write(&self.folder.join(name), text.as_bytes())?)
    }
}
