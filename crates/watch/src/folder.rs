//! How another process gets at a peer's status: the peer serves it on loopback, and leaves the port in its folder.

use std::io::Write;
use std::path::{Path, PathBuf};
use std::sync::mpsc::{RecvTimeoutError, Sender, channel};
use std::time::Duration;
use std::{fs, io, thread};

use swarmstep_node::disk::{FolderError, is_idle, read_charter};
use swarmstep_node::status::Phase;
use swarmstep_node::{Handle, JoinError, Status};

use crate::server::Server;
use crate::stderr::AboveBar;

/// Holds the port and the peer's key. A killed peer leaves it behind, and the port may by now be another peer's.
const PORT_FILE: &str = "status.port";
const PATIENCE: Duration = Duration::from_secs(3);
const RETRY_EVERY: Duration = Duration::from_secs(1);
/// The file is left behind if it cannot be removed within this long, so that a disk that hangs keeps no process alive.
const REMOVAL_PATIENCE: Duration = Duration::from_secs(1);

/// A peer's status is served until this is dropped.
pub struct Published {
    server: Server,
    file: PathBuf,
    /// Keeps the thread going that writes the file, if that failed at first.
    _retries: Sender<()>,
}

/// Serves the status of the `peer` that runs in `folder`, at any free port if `port` is 0.
pub fn publish(peer: Handle, folder: &Path, port: u16) -> io::Result<Published> {
    let (key, file) = (peer.status().peer, folder.join(PORT_FILE));
    let server = Server::start(port, move || Some(peer.status()))?;
    let (line, (_retries, end)) = (format!("{} {key}\n", server.address().port()), channel());
    if let Err(error) = fs::write(&file, &line) {
        let warning =
            format!("`swarmstep status` will not find this peer until it can write {}: {error}\n", file.display());
        let _ = AboveBar.write_all(warning.as_bytes());
        let (file, is_due) = (file.clone(), move || end.recv_timeout(RETRY_EVERY) == Err(RecvTimeoutError::Timeout));
        thread::Builder::new().spawn(move || while is_due() && fs::write(&file, &line).is_err() {})?;
    }
    Ok(Published { server, file, _retries })
}

impl Published {
    /// Its port on loopback.
    pub fn port(&self) -> u16 {
        self.server.address().port()
    }

    /// The dashboard's address.
    pub fn url(&self) -> String {
        format!("http://{}/", self.server.address())
    }
}

impl Drop for Published {
    fn drop(&mut self) {
        let (file, ours) = (self.file.clone(), format!("{} ", self.server.address().port()));
        let (done, is_done) = channel();
        let _ = thread::Builder::new().spawn(move || {
            // The folder may have a new peer already.
            if fs::read_to_string(&file).is_ok_and(|line| line.starts_with(&ours)) {
                let _ = fs::remove_file(&file);
            }
            done.send(())
        });
        let _ = is_done.recv_timeout(REMOVAL_PATIENCE);
    }
}

/// A folder with nothing to show.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs)] // The messages say it.
pub enum NoPeer {
    #[error("no peer has run in {0}: start one there, or name its folder with --dir")]
    Empty(PathBuf),
    #[error(transparent)]
    Refused(FolderError),
    #[error(transparent)]
    Misnamed(JoinError),
}

/// The status of the peer in `folder`: its own word if it answers, and otherwise what it last wrote down.
pub fn find(folder: &Path) -> Result<Status, NoPeer> {
    let empty = || JoinError::if_organisers(folder).map_or_else(|| NoPeer::Empty(folder.into()), NoPeer::Misnamed);
    let why = || read_charter(folder).err().map_or_else(empty, NoPeer::Refused);
    // A copy of a running peer's folder has its port and its key, but not its lock.
    ask(folder).filter(|_| !is_idle(folder)).or_else(|| Status::from_folder(folder)).ok_or_else(why)
}

fn ask(folder: &Path) -> Option<Status> {
    let line = fs::read_to_string(folder.join(PORT_FILE)).ok()?;
    let (port, key) = line.trim_end().split_once(' ')?;
    let url = format!("http://127.0.0.1:{}/status.json", port.parse::<u16>().ok()?);
    let agent = ureq::Agent::config_builder().proxy(None).max_redirects(0).timeout_global(Some(PATIENCE)).build();
    match agent.new_agent().get(url).call().and_then(|mut answer| answer.body_mut().read_to_vec()) {
        Ok(body) => serde_json::from_slice(&body).ok().filter(|status: &Status| status.peer == key),
        // A call to a peer that has ended is refused at once.
        Err(ureq::Error::Timeout(_)) => {
            let last = Status::from_folder(folder).unwrap_or_default();
            Some(Status { peer: key.into(), phase: Phase::NotAnswering, stopped_because: None, ..last })
        }
        Err(_) => None,
    }
}
