//! One life of a node: started with all that shows it to its user, and watched until it ends.

use std::net::SocketAddr;
use std::path::PathBuf;
use std::sync::Arc;
use std::{process, thread};

use swarmstep_node::{Config, Handle, Node, StartError};
use swarmstep_protocol::PeerKey;
use swarmstep_watch::{Style, Terminal};

use crate::calls::Calls;
use crate::desk::{Clerk, Desk};

/// A running node, which leaves when this is dropped.
pub struct Life {
    pub desk: Arc<Desk>,
    pub handle: Handle,
    pub key: PeerKey,
    pub address: SocketAddr,
    pub status_port: Option<u16>,
    pub folder: PathBuf,
    pub calls: Calls,
    process: u32,
}

impl Life {
    pub fn start(mut config: Config, keeps_parameters: bool, shows_progress: bool) -> Result<Self, StartError> {
        swarmstep::print_warnings();
        let (calls, folder) = (Calls::default(), config.folder.clone());
        let noted = calls.clone();
        config.transport = Box::new(move || noted.transport());
        if let Some(notice) = swarmstep_node::rendezvous::notice(&config) {
            let _ = std::io::Write::write_all(&mut swarmstep_watch::AboveBar, format!("{notice}\n").as_bytes());
        }
        let desk = Arc::new(Desk::new(Node::charter(&mut config)?, keeps_parameters));
        let node = Node::start(config, Some(Clerk(desk.clone())), Clerk(desk.clone()))?;
        // A peer that cannot be watched can still train.
        let published = swarmstep_watch::publish(node.handle(), &folder, 0).ok();
        let terminal = shows_progress.then(|| Terminal::start(node.handle(), Style::Brief));
        let life = Self {
            desk: desk.clone(),
            handle: node.handle(),
            key: node.id().key,
            address: node.listen_address(),
            status_port: published.as_ref().map(|published| published.port()),
            folder,
            calls,
            process: process::id(),
        };
        let watch = move || {
            let ending = node.wait();
            drop((published, terminal));
            desk.end(ending);
        };
        thread::Builder::new().name("life".into()).spawn(watch).map_err(StartError::Threads)?;
        Ok(life)
    }

    /// False in a forked child, which has none of the node's threads, and must not touch a lock that one of them held.
    pub fn is_here(&self) -> bool {
        self.process == process::id()
    }
}

impl Drop for Life {
    fn drop(&mut self) {
        if self.is_here() {
            self.handle.leave();
        } else {
            std::mem::forget((self.desk.clone(), self.handle.clone(), self.calls.clone()));
        }
    }
}
