//! The last list of amendments that the key has signed. The next one must include it, or the run could take either.

use serde::de::DeserializeOwned;
use swarmstep_node::Ed25519Verifier;
use swarmstep_node::disk::{FolderError, file, format};
use swarmstep_node::trust::{AmendmentRecord, Approval, Request};
use swarmstep_protocol::{Amendment, Amendments, Epoch, PeerKey};

use super::{Office, OfficeError};

const AMENDMENTS_FILE: &str = "amendments";
const CONFIRMED_FILE: &str = "amendments-confirmed";
const CARRIED_FILE: &str = "amendments-carried";

impl Office {
    /// The last that were signed here, whether or not they were ever delivered.
    pub fn amendments(&self) -> Result<Amendments, OfficeError> {
        self.read_or_default(AMENDMENTS_FILE)
    }

    /// The last that a command here has seen in an anchored seal, and that seal's epoch.
    pub fn confirmed_amendments(&self) -> Result<(Amendments, Epoch), OfficeError> {
        self.read_or_default(CONFIRMED_FILE)
    }

    /// Takes note of such a seal.
    pub fn note_confirmed(&self, amendments: &Amendments, epoch: Epoch) -> Result<(), OfficeError> {
        Ok(file::write(&self.folder.join(CONFIRMED_FILE), &file::checksummed(&(amendments, epoch)))?)
    }

    /// Takes note that the signature of the last list has been printed, so that the organiser may choose not to deliver it.
    /// The swarm had shown the `earlier` ones.
    pub fn note_carried(&self, earlier: &Amendments) -> Result<(), OfficeError> {
        let (confirmed, epoch) = self.confirmed_amendments()?;
        if earlier.includes(&confirmed) {
            self.note_confirmed(earlier, epoch)?;
        }
        Ok(file::write(&self.folder.join(CARRIED_FILE), &file::checksummed(&self.amendments()?))?)
    }

    /// Whether that is so of the last list.
    pub fn was_carried(&self) -> Result<bool, OfficeError> {
        Ok(self.read_or_default::<Amendments>(CARRIED_FILE)? == self.amendments()?)
    }

    /// What an order or a warrant can bring to peers that have missed it.
    pub fn amendment_record(&self) -> Result<AmendmentRecord, OfficeError> {
        let (signed, (confirmed, _)) = (self.amendments()?, self.confirmed_amendments()?);
        let (sent, carried) = match signed.includes(&confirmed) && signed != confirmed {
            true if self.was_carried()? => (confirmed, Some(signed)),
            true => (signed, None),
            false => (confirmed, None),
        };
        Ok(AmendmentRecord { sent, carried, is_copy: !self.knows_all_volunteers()?, are_peers_overruled: false })
    }

    fn read_or_default<T: Default + DeserializeOwned>(&self, name: &str) -> Result<T, OfficeError> {
        let path = self.folder.join(name);
        let Some(bytes) = file::read(&path)? else { return Ok(T::default()) };
        Ok(file::verified(&bytes).ok_or(FolderError::Damaged(path))?)
    }

    /// The signature will cover the `earlier` ones too, which are not shown again. So they must bear it already.
    pub(super) fn check_amendments(&self, earlier: &Amendments, added: &[Amendment]) -> Result<(), OfficeError> {
        let (charter, key) = (self.charter().charter(), PeerKey(self.charter().run().organiser.0));
        earlier.check(charter, &key, &Ed25519Verifier)?;
        Ok(charter.admits(&[earlier.list(), added].concat())?)
    }

    /// Whether such a list leaves out some that were signed here.
    pub(super) fn has_missed_amendments(&self, earlier: &Amendments, added: &[Amendment]) -> Result<bool, OfficeError> {
        Ok(![earlier.list(), added].concat().starts_with(self.amendments()?.list()))
    }

    /// They are on the disk before their signature leaves.
    pub(super) fn approve_amendments(&self, request: &Request) -> Result<Approval, OfficeError> {
        let approval = self.organiser.approve(request, 0, &Default::default());
        let signed = request.signed_amendments(&self.charter().run(), &approval).expect("they have just been signed");
        format::raise(&self.folder, signed.folder_format())?;
        file::write(&self.folder.join(AMENDMENTS_FILE), &file::checksummed(&signed))?;
        // So that a backup from before them is noticed, even if it is put back over this very folder.
        self.certainty()?.write(&self.folder)?;
        Ok(approval)
    }
}
