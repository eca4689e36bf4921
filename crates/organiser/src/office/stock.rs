//! Numbered invitations for strangers, which a form or a bot hands out while the organiser is away.

use swarmstep_node::trust::{Invitation, Name, Place};
use swarmstep_protocol::Epoch;

use super::{Deed, Office, OfficeError};

const PREFIX: &str = "stranger-";

/// A name's place in the stock, if it is of the stock.
pub(super) fn number_of(name: &Name) -> Option<u32> {
    name.as_str().strip_prefix(PREFIX)?.parse().ok()
}

impl Office {
    /// Signs one more for each of `epochs`, from which it counts. Their numbers go on from the last in the list.
    pub fn stock(&self, epochs: &[Epoch], peers: &[Place]) -> Result<Vec<Invitation>, OfficeError> {
        self.charter().charter().is_open().then_some(()).ok_or(OfficeError::NotOpen)?;
        self.knows_all_volunteers()?.then_some(()).ok_or(OfficeError::SecretsUnknown)?;
        let (peers, last) = (self.peers_or(peers)?, self.standings()?.keys().filter_map(number_of).max().unwrap_or(0));
        let name = |number| format!("{PREFIX}{number:05}").parse().expect("it is a plain word");
        let names: Vec<Name> = (u64::from(last) + 1..).take(epochs.len()).map(name).collect();
        self.note(Deed::InvitedWithoutVote, &Vec::from_iter(&names))?;
        let sign = |(name, &epoch)| self.organiser.invite_stranger(name, 0, epoch).with_peers(peers.clone());
        Ok(names.iter().zip(epochs).map(sign).collect())
    }

    /// Revokes `name`'s invitation if it is a stranger's, so that a trusted one can follow. That has a new secret, since
    /// nobody has guarded the old one as such. Says whether it has.
    pub fn revoke_to_trust(&self, name: &Name, peers: &[Place]) -> Result<bool, OfficeError> {
        if number_of(name).is_some() {
            return Err(OfficeError::StockName(name.clone()));
        }
        let is_stranger = self.standing(name)?.invited == Some(Deed::InvitedWithoutVote);
        (!is_stranger || self.knows_all_volunteers()?).then_some(()).ok_or(OfficeError::SecretsUnknown)?;
        Ok(is_stranger.then(|| self.revoke(name, peers)).transpose()?.is_some())
    }
}
