//! A peer's folder.
//!
//! | file | holds |
//! | --- | --- |
//! | `lock` | nothing; locked while a peer runs here |
//! | `identity.key` | the secret key |
//! | `charter` | the format of the folder's files, and the run that it belongs to, signed by its organiser |
//! | `invitation` | the volunteer's invitation, which is a secret |
//! | `revocations`, `passes` | who has been expelled, and whose peers are whose |
//! | `mark.0`, `mark.1` | two copies of the highest epoch that the peer has announced |
//! | `seals.log`, `older-seals.log` | the newest 256 to 512 MB of the chain of seals |
//! | `keep-all-seals` | nothing; if it is there, `seals.log` keeps the whole chain |
//! | `addresses`, `port` | where the swarm was last seen, and where this peer last listened |
//! | `norms` | how large this peer's gradients and the swarm's have been |
//! | `state.download` | what has come of a long download, until the peer has caught up |
//! | `optimizer.shards` | the optimizer states that it kept when it left, until the next update is sealed |
//! | `last-epoch` | the epoch at which it left, until it starts again |
//! | `history` | the epochs that the peer has seen, and who contributed to them |
//! | `traffic`, `traffic.1` | two copies of the count of bytes that it has moved this month |
//! | `first-weights.safetensors` | the weights at epoch 0, if the peer was there then |
//! | `states/<epoch>-<seal>.safetensors` | checkpoints, and the state at which the peer left off |
//! | `updates/<epoch>-<seal>.update` | while the peer is a holder, the updates since its newest state |
//! | `votes`, `handovers.log` | the newest anchor with the peer's votes on the next and the number of its [token], and each anchor that changed the voters |
//! | `votes.place` | where the newest vote file was written, which shows an older one that is moved back |
//! | `claimed.now` | nothing; from a `claim` of a running peer until that has seen it. A peer that starts makes it `void` |
//! | `witness` | while the peer is the only voter, a file whose time of access shows whether the folder has been copied |

mod addresses;
pub(crate) mod closing;
mod deletions;
mod dossier;
mod download;
mod error;
pub mod file;
mod first_weights;
mod folder;
pub mod format;
mod home;
mod jotting;
pub(crate) mod last_epoch;
mod lock;
mod mark;
mod norms;
mod old_folder;
mod organisers;
mod original;
mod outer_mark;
mod page;
pub(crate) mod permit;
mod place;
mod room;
mod seal_index;
mod seal_log;
mod shards;
mod states;
#[cfg(test)]
mod tests;
mod token;
mod traffic;
mod unreadable;
mod updates;
mod votes;

pub(crate) use addresses::Addresses;
pub use closing::is_run_closed;
pub(crate) use deletions::Deletions;
pub(crate) use dossier::Dossier;
pub(crate) use download::{delete_download, download_seal, load_download, store_download};
pub use error::FolderError;
pub use file::{UNFINISHED, create_synced_folder, sync_name, write_secret};
pub(crate) use first_weights::read_first_weights;
pub use first_weights::write_first_weights;
pub(crate) use folder::{Folder, Survey, charter_of, read_invitation, refuse_anothers};
pub use folder::{
    IDENTITY_FILE, INVITATION_FILE, claim, identity, identity_from, keep_charter, public_key, read_charter,
    read_signed_charter, vouch, vouch_for_running, while_idle,
};
pub use home::{HomeError, default_folder};
pub(crate) use jotting::Jotting;
pub(crate) use lock::Lock;
pub use lock::is_idle;
pub use mark::MARK_FILES;
pub(crate) use mark::mark_of;
pub(crate) use norms::norms;
pub use old_folder::{OldFolderError, OldState, read_old_folder};
pub use organisers::{FIRST_PEER_FOLDER, KEY_FILE, known_addresses, known_revocations, prepare_peer};
pub use original::{Certainty, ORIGINAL_FILE};
pub use outer_mark::usual_mark_places;
pub(crate) use page::{Page, Shelf, WeakPage};
pub(crate) use room::Room;
pub(crate) use seal_index::SealIndex;
pub use seal_log::{SEALS_FILE, keep_all_seals, read_seals};
pub(crate) use shards::{load_shards, store_shards};
pub use states::state_files;
pub(crate) use states::{last_stored_epoch, read_state, stored_seals, write_spare_state};
pub(crate) use traffic::TrafficFile;
pub use updates::{UPDATES_FOLDER, update_files};
pub use votes::{VOTES_FILE, make_founder, make_portable_founder, read_votes, withdraw_claim};
