//! The key that signs a run's charter, invitations, revocations, warrants and orders. No peer ever needs it.

use std::collections::BTreeSet;
use std::fmt;
use std::sync::Arc;

use swarmstep_protocol::{Charter, Epoch};
use swarmstep_tensor::Hash;

use crate::charter::SignedCharter;
use crate::invitation::Invitation;
use crate::key::{Secret, VolunteerKey};
use crate::name::Name;
use crate::order::{Approval, Request};
use crate::pass::Rights;
use crate::rendezvous::RecordKeys;
use crate::revocation::Revocation;

/// The organiser of one run.
pub struct Organiser {
    secret: Secret,
    charter: SignedCharter,
}

impl Organiser {
    /// Signs `charter` with a new key.
    pub fn new(charter: impl Into<Arc<Charter>>) -> Self {
        Self::with_secret(rand::random(), charter)
    }

    /// Signs `charter` with the key that [`Self::secret`] gave.
    pub fn with_secret(secret: [u8; 32], charter: impl Into<Arc<Charter>>) -> Self {
        let secret = Secret(secret);
        Self { charter: SignedCharter::sign(charter.into(), &secret), secret }
    }

    /// The secret key, to be stored.
    pub fn secret(&self) -> &[u8; 32] {
        &self.secret.0
    }

    /// The signed charter.
    pub fn charter(&self) -> &SignedCharter {
        &self.charter
    }

    /// An invitation that names no peers yet. `serial` tells apart those given to one name.
    ///
    /// The same name and serial always give the same key. So the organiser stores no volunteer's secret, and can
    /// revoke anybody with a backup made on the first day.
    pub fn invite(&self, name: &Name, serial: u32) -> Invitation {
        self.issue(name, serial, Rights::Vote)
    }

    /// The same, for a volunteer whose machines never become voters. It has the same key, so one revocation ends both.
    /// In an open run it is a stranger's.
    pub fn invite_without_vote(&self, name: &Name, serial: u32) -> Invitation {
        self.issue(
            name,
            serial,
            if self.charter.charter().is_open() { Rights::Stranger(Epoch(0)) } else { Rights::NoVote },
        )
    }

    /// The same, for a stranger who may join once the run has reached an epoch.
    pub fn invite_stranger(&self, name: &Name, serial: u32, from: Epoch) -> Invitation {
        self.issue(name, serial, Rights::Stranger(from))
    }

    fn issue(&self, name: &Name, serial: u32, rights: Rights) -> Invitation {
        let run = self.charter.run();
        let secret = Secret(Hash::of_value("volunteer's secret", &(&self.secret, run, name, serial)).0);
        let keys = self.charter.charter().clauses.rendezvous.then(|| RecordKeys::issue(&run, &self.secret, name));
        Invitation::issue(run, &self.secret, secret, name.clone(), rights).with_record_keys(keys)
    }

    /// Expels a volunteer.
    pub fn revoke(&self, volunteer: VolunteerKey) -> Revocation {
        Revocation::sign(&self.charter.run(), &self.secret, volunteer)
    }

    /// Signs a request under `id`, which nothing else may ever have. An order also supersedes the ids that are `listed`.
    pub fn approve(&self, request: &Request, id: u64, listed: &BTreeSet<u64>) -> Approval {
        request.approve(id, listed, |digest| self.secret.sign(digest))
    }
}

impl fmt::Debug for Organiser {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_struct("Organiser").field("run", &self.charter.run()).finish_non_exhaustive()
    }
}
