//! A member of a run who speaks a protocol version that does not exist yet, for seeing what a volunteer is told.
//!
//! Takes an invitation, prints the address that it listens at, and answers every knock.

use std::error::Error;

use futures::AsyncWriteExt;
use libp2p::core::UpgradeInfo;
use libp2p::core::upgrade::InboundConnectionUpgrade;
use libp2p::noise;
use swarmstep_node::trust::door::{self, Answer};
use swarmstep_node::{Identity, Invitation};
use tokio::net::{TcpListener, TcpStream};
use tokio_util::compat::TokioAsyncReadCompatExt;

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<(), Box<dyn Error>> {
    let invitation: Invitation = std::env::args().nth(1).ok_or("give an invitation")?.parse()?;
    let identity = Identity::generate();
    let welcome = Answer::Welcome(invitation.pass(identity.key(), &identity));
    let noise = noise::Config::new(&identity.keypair())?;
    let listener = TcpListener::bind("127.0.0.1:0").await?;
    println!("{}", listener.local_addr()?);
    loop {
        if let Err(error) = answer(listener.accept().await?.0, noise.clone(), &welcome).await {
            eprintln!("{error}");
        }
    }
}

async fn answer(socket: TcpStream, noise: noise::Config, welcome: &Answer) -> Result<(), Box<dyn Error>> {
    let (name, socket) = multistream_select::listener_select_proto(socket.compat(), noise.protocol_info()).await?;
    let (_, mut stream) = noise.upgrade_inbound(socket, name).await?;
    stream.write_all(&door::encode(door::versions(0xffff, 0xffff), welcome)).await?;
    stream.flush().await?;
    futures::io::copy(stream, &mut futures::io::sink()).await?;
    Ok(())
}
