//! A member of a run who speaks a protocol version that does not exist yet, for seeing what a volunteer is told.
//!
//! Takes an invitation, prints the address that it listens at, and answers every knock.

use std::error::Error;

use futures::AsyncWriteExt;
use libp2p::core::UpgradeInfo;
use libp2p::core::upgrade::InboundConnectionUpgrade;
use libp2p::identity::ed25519::Keypair;
use libp2p::noise;
use swarmstep_node::trust::door::{self, Answer};
use swarmstep_node::{Ed25519Verifier, Invitation};
use swarmstep_protocol::{PeerKey, Signature, Signer, Verifier};
use swarmstep_tensor::Hash;
use tokio::net::{TcpListener, TcpStream};
use tokio_util::compat::TokioAsyncReadCompatExt;

struct Key(Keypair);

impl Verifier for Key {
    fn verify(&self, key: &PeerKey, digest: &Hash, signature: &Signature) -> bool {
        Ed25519Verifier.verify(key, digest, signature)
    }
}

impl Signer for Key {
    fn sign(&self, digest: &Hash) -> Signature {
        let mut signature = Signature::default();
        signature.0.as_flattened_mut().copy_from_slice(&self.0.sign(&digest.0));
        signature
    }
}

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<(), Box<dyn Error>> {
    let invitation: Invitation = std::env::args().nth(1).ok_or("give an invitation")?.parse()?;
    let key = Key(Keypair::generate());
    let welcome = Answer::Welcome(invitation.pass(PeerKey(key.0.public().to_bytes()), &key));
    let noise = noise::Config::new(&key.0.into())?;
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
    stream.write_all(&door::encode(u32::MAX, welcome)).await?;
    stream.flush().await?;
    futures::io::copy(stream, &mut futures::io::sink()).await?;
    Ok(())
}
