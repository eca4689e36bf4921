//! Invitations, revocations, knocks and their answers.

use swarmstep_protocol::{PeerKey, Signature, Signer, Verifier};
use swarmstep_tensor::Hash;
use swarmstep_trust::door::{self, Answer, Knock, Progress};
use swarmstep_trust::{Gate, Invitation, Notice, Organiser, SignedCharter};

use crate::Seeds;
use crate::swarm::charter;

const PEER: PeerKey = PeerKey([7; 32]);

/// A connection proves its peer's key, so the door does not check that signature.
struct Unsigned;

impl Verifier for Unsigned {
    fn verify(&self, _: &PeerKey, _: &Hash, _: &Signature) -> bool {
        false
    }
}

impl Signer for Unsigned {
    fn sign(&self, _: &Hash) -> Signature {
        Signature::default()
    }
}

fn organiser() -> Organiser {
    Organiser::with_secret([1; 32], charter())
}

fn real_invitation() -> Invitation {
    let peers = ["peer.example.org:4001", "[2001:db8::1]:4001"].map(|place| place.parse().unwrap());
    organiser().invite(&"ada".parse().unwrap(), 0).with_peers(peers)
}

/// Reads the bytes as text, and again behind the checksum that would keep the fuzzer out.
pub fn invitation(bytes: &[u8]) {
    let letters = bs58::encode([bytes, &Hash::of(bytes).0[..4]].concat()).into_string();
    let plain = String::from_utf8_lossy(bytes).into_owned();
    for text in [plain, format!("swarmstep_invitation_{letters}"), format!("swarmstep_revocation_{letters}")] {
        if let Ok(invitation) = text.parse::<Invitation>() {
            assert_eq!(invitation.to_string().parse().as_ref(), Ok(&invitation));
            assert!(
                invitation.run() != real_invitation().run() || invitation.volunteer() == real_invitation().volunteer()
            );
        }
        if let Ok(notice) = text.parse::<Notice>() {
            assert_eq!(notice.to_string().parse(), Ok(notice));
        }
    }
}

/// Whatever is said at the door, nobody but the one volunteer is admitted or expelled, and no other charter believed.
pub fn door(bytes: &[u8]) {
    let (run, ada) = (organiser().charter().run(), real_invitation().volunteer());
    let mut gate = Gate::new(run);
    if let Ok(Progress::Whole(_, answer)) = door::decode::<Answer>(bytes) {
        assert!(answer.accept(&gate, &PEER, &ada.key).ok().is_none_or(|pass| pass.volunteer == ada));
    }
    match door::decode(bytes) {
        Ok(Progress::Whole(_, Knock::Enter(pass) | Knock::Charter(pass) | Knock::Directory(pass))) => {
            assert!(gate.judge(&pass.peer, &pass).is_err() || (pass.peer == PEER && pass.volunteer == ada));
            assert!(!gate.hear_of(pass));
        }
        Ok(Progress::Whole(_, Knock::Deliver(it))) => assert!(gate.revoke(it).is_err() || it.volunteer == ada.key),
        Ok(Progress::Needs(count)) => assert!((1..=512).contains(&count)),
        Ok(Progress::Whole(_, Knock::Ask(_))) | Err(_) => {}
    }
    assert!(
        SignedCharter::decode(bytes).ok().is_none_or(|read| read.run().organiser != run.organiser || read.run() == run)
    );
}

pub fn seeds() -> Seeds {
    let (invitation, pass) = (real_invitation(), real_invitation().pass(PEER, &Unsigned));
    let revocation = organiser().revoke(pass.volunteer.key);
    let notice = Notice { run: invitation.run(), revocation, earlier: Vec::new(), peers: invitation.peers().into() };
    let texts = [invitation.to_string(), notice.to_string()].into_iter().flat_map(|text| {
        let mut inside = bs58::decode(text.rsplit('_').next().unwrap()).into_vec().unwrap();
        inside.truncate(inside.len() - 4);
        [("invitation", inside), ("invitation", text.into_bytes())]
    });
    let said = [
        door::encode(1, &Knock::Enter(pass)),
        door::encode(1, &Knock::Deliver(revocation)),
        organiser().charter().encode(),
    ];
    texts.chain(said.map(|bytes| ("door", bytes))).collect()
}
