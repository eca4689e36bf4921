//! The one string that a volunteer needs.

use std::fmt;
use std::str::FromStr;

use serde::{Deserialize, Deserializer, Serialize};
use swarmstep_protocol::{PeerKey, Signature, Signer};

use crate::charter::Run;
use crate::key::{Secret, VolunteerKey, signed};
use crate::name::Name;
use crate::pass::{Pass, Rights, Volunteer};
use crate::place::{MAX_PLACES, Place};
use crate::rendezvous::RecordKeys;
use crate::text::{self, TextError};

const KIND: &str = "invitation";

/// Lets any number of one volunteer's machines into one run. Its signature has been checked.
///
/// It is a secret. `Display` gives all of it, for the volunteer; `Debug` leaves the secret out, for logs.
#[derive(Clone, PartialEq)]
pub struct Invitation(Contents);

#[derive(Clone, PartialEq, Serialize, Deserialize)]
struct Contents {
    run: Run,
    secret: Secret,
    name: Name,
    rights: Rights,
    signature: Signature,
    /// Not signed: a wrong place can only waste a dial.
    peers: Vec<Place>,
    /// Only in a run that uses the public DHT, so that other invitations read as they always have. Not signed either.
    #[serde(skip_serializing_if = "Option::is_none", deserialize_with = "if_present")]
    record_keys: Option<Box<RecordKeys>>,
}

fn if_present<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Option<Box<RecordKeys>>, D::Error> {
    Ok(Option::deserialize(deserializer).unwrap_or_default())
}

impl Invitation {
    pub(crate) fn issue(run: Run, organiser: &Secret, secret: Secret, name: Name, rights: Rights) -> Self {
        let volunteer = Volunteer { key: VolunteerKey(secret.public()), name, rights };
        let signature = organiser.sign(&volunteer.digest(&run));
        Self(Contents { run, secret, name: volunteer.name, rights, signature, peers: Vec::new(), record_keys: None })
    }

    pub(crate) fn with_record_keys(self, keys: Option<RecordKeys>) -> Self {
        Self(Contents { record_keys: keys.map(Box::new), ..self.0 })
    }

    /// The keys of the run's records in the public DHT, if it has any.
    pub fn record_keys(&self) -> Option<&RecordKeys> {
        self.0.record_keys.as_deref()
    }

    /// The same invitation, naming the first [`MAX_PLACES`] of these peers instead.
    pub fn with_peers(self, peers: impl IntoIterator<Item = Place>) -> Self {
        Self(Contents { peers: peers.into_iter().take(MAX_PLACES).collect(), ..self.0 })
    }

    /// The run that it is for.
    pub fn run(&self) -> Run {
        self.0.run
    }

    /// Whom it is for.
    pub fn volunteer(&self) -> Volunteer {
        Volunteer { key: VolunteerKey(self.0.secret.public()), name: self.0.name.clone(), rights: self.0.rights }
    }

    /// Where to look for the swarm.
    pub fn peers(&self) -> &[Place] {
        &self.0.peers
    }

    /// The pass of the peer whose key is `peer`, and who signs with `signer`.
    pub fn pass(&self, peer: PeerKey, signer: &dyn Signer) -> Pass {
        let volunteer = self.volunteer();
        let digest = Pass::digest(&self.0.run, &volunteer.key, &peer);
        let (by_volunteer, by_peer) = (self.0.secret.sign(&digest), signer.sign(&digest));
        Pass { peer, volunteer, by_organiser: self.0.signature, by_volunteer, by_peer }
    }
}

impl FromStr for Invitation {
    type Err = TextError;

    fn from_str(text: &str) -> Result<Self, TextError> {
        let invitation = Self(text::read(KIND, text)?);
        let Contents { run, signature, peers, .. } = &invitation.0;
        if peers.len() > MAX_PLACES || !signed(&run.organiser.0, &invitation.volunteer().digest(run), signature) {
            return Err(TextError::Forged(KIND));
        }
        Ok(invitation)
    }
}

impl fmt::Display for Invitation {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&text::write(KIND, &self.0))
    }
}

impl fmt::Debug for Invitation {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Contents { run, name, peers, .. } = &self.0;
        f.debug_struct("Invitation").field("run", run).field("name", name).field("peers", peers).finish_non_exhaustive()
    }
}
