//! What each signature is good for, and what it is not.

use proptest::prelude::*;
use swarmstep_protocol::{Charter, Epoch, Manifest, PeerKey, Samples, Signature, Signer, Staleness, Verifier};
use swarmstep_tensor::{Codec, Hash, Model};

use crate::door::{self, Answer, Knock, Progress, Rebuff};
use crate::key::{Secret, signed};
use crate::*;

impl Verifier for Secret {
    fn verify(&self, key: &PeerKey, digest: &Hash, signature: &Signature) -> bool {
        signed(&key.0, digest, signature)
    }
}

impl Signer for Secret {
    fn sign(&self, digest: &Hash) -> Signature {
        Secret::sign(self, digest)
    }
}

fn organiser(secret: u8, run: &str) -> Organiser {
    let charter = Charter {
        name: run.into(),
        model: Model::flat(1, 0.1),
        initial_state: Manifest([Hash::default()].into_iter().collect()),
        target: Samples(1),
        staleness: Staleness::Zero,
        checkpoint_every: 1,
        gradient_limit: 1.0,
        founder: PeerKey([0; 32]),
        go_on_alone: false,
        clauses: Default::default(),
        codec: Codec::F32,
        rows: None,
    };
    Organiser::with_secret([secret; 32], charter)
}

fn ours() -> Organiser {
    organiser(1, "ours")
}

/// Another key on the same charter, and the same key on another charter.
fn others() -> [Organiser; 2] {
    [organiser(2, "ours"), organiser(1, "theirs")]
}

fn gate() -> Gate {
    Gate::new(ours().charter().run())
}

fn invite(organiser: &Organiser, name: &str) -> Invitation {
    let peers = ["peer.example.org:4001", "192.0.2.1:4001", "[2001:db8::1]:4001"].map(|place| place.parse().unwrap());
    organiser.invite(&name.parse().unwrap(), 0).with_peers(peers)
}

fn pass(invitation: &Invitation, machine: u8) -> Pass {
    let secret = Secret([machine; 32]);
    invitation.pass(PeerKey(secret.public()), &secret)
}

#[test]
fn one_invitation_admits_many_machines_and_one_revocation_expels_them_all() {
    let (ada, ben, mut gate) = (invite(&ours(), "ada"), pass(&invite(&ours(), "ben"), 9), gate());
    let machines = [1, 2, 3].map(|machine| pass(&ada, machine));
    assert!(machines.iter().all(|pass| gate.judge(&pass.peer, pass).is_ok()));
    gate.remember(machines[0].clone());
    let proof = ours().revoke(ada.volunteer().key);
    assert_eq!((gate.revoke(proof), gate.revoke(proof)), (Ok(true), Ok(false)));
    assert!(machines.iter().all(|pass| gate.judge(&pass.peer, pass) == Err(Denial::Revoked(proof))));
    assert_eq!(gate.judge(&ben.peer, &ben), Ok(()));
}

#[test]
fn a_pass_admits_no_other_key_and_no_other_name() {
    let (real, thief, mut gate) = (pass(&invite(&ours(), "ada"), 1), PeerKey(Secret([2; 32]).public()), gate());
    gate.remember(real.clone());
    assert_eq!(gate.judge(&thief, &real), Err(Denial::NotInvited));
    assert_eq!(gate.judge(&thief, &Pass { peer: thief, ..real.clone() }), Err(Denial::NotInvited));
    let volunteer = Volunteer { name: "ben".parse().unwrap(), ..real.volunteer.clone() };
    assert_eq!(gate.judge(&real.peer, &Pass { volunteer, ..real.clone() }), Err(Denial::NotInvited));
}

#[test]
fn a_fingerprint_is_signed_with_the_charter_and_a_charter_without_one_is_encoded_as_ever() {
    let plain = Charter { founder: PeerKey([7; 32]), go_on_alone: true, ..(**ours().charter().charter()).clone() };
    let mut printed = plain.clone();
    printed.clauses.fingerprint = Some("rows".into());
    let [plain, printed] = [plain, printed].map(|charter| Organiser::with_secret([1; 32], charter).charter().clone());
    assert!(plain.encode().ends_with(&[7, 7, 1]));
    assert_eq!(SignedCharter::decode(&plain.encode()), Ok(plain.clone()));
    let bytes = printed.encode();
    assert!(bytes.starts_with(b"swarmstep format 3\n") && bytes.ends_with(b"\x07\x01\x01\x04rows"));
    assert_eq!(SignedCharter::decode(&bytes), Ok(printed));
    for len in plain.encode().len()..bytes.len() {
        assert_eq!(SignedCharter::decode(&bytes[..len]), Err(CharterError::Unsigned));
    }
}

#[test]
fn a_volunteer_cannot_give_themselves_a_vote() {
    let real = pass(&ours().invite_without_vote(&"ada".parse().unwrap(), 0), 1);
    assert!(!real.volunteer.may_vote() && real.is_genuine(gate().run()));
    let volunteer = Volunteer { rights: Rights::Vote, ..real.volunteer.clone() };
    assert!(!Pass { volunteer, ..real }.is_genuine(gate().run()));
}

#[test]
fn a_stranger_can_neither_come_earlier_nor_pass_for_a_member() {
    let real = pass(&ours().invite_stranger(&"ada".parse().unwrap(), 0, Epoch(70)), 1);
    assert!(real.volunteer.first_epoch() == Epoch(70) && real.is_genuine(gate().run()));
    for rights in [Rights::Stranger(Epoch(69)), Rights::NoVote, Rights::Vote] {
        let volunteer = Volunteer { rights, ..real.volunteer.clone() };
        assert!(!Pass { volunteer, ..real.clone() }.admits(gate().run(), &real.peer), "{rights:?}");
    }
}

#[test]
fn the_rights_of_earlier_releases_keep_their_bytes() {
    assert_eq!(postcard::to_stdvec(&(Rights::NoVote, Rights::Vote)), postcard::to_stdvec(&(false, true)));
}

#[test]
fn only_a_trusted_peer_is_believed_that_a_caller_is_early() {
    let (name, pace) = ("ada".parse().unwrap(), door::Pace::default());
    let told_by = |invitation: Invitation| {
        let pass = pass(&invitation, 1);
        Answer::Early(pass.clone(), pace).accept(&gate(), &pass.peer, &pass.volunteer.key)
    };
    assert_eq!(told_by(ours().invite(&name, 0)), Err(Rebuff::Early(pace)));
    assert_eq!(told_by(ours().invite_stranger(&name, 0, Epoch(0))), Err(Rebuff::Stranger));
}

#[test]
fn nothing_that_is_signed_for_another_run_counts() {
    let ada = invite(&ours(), "ada").volunteer().key;
    for other in others() {
        let pass = pass(&invite(&other, "ada"), 1);
        assert_eq!(gate().judge(&pass.peer, &pass), Err(Denial::NotInvited));
        assert_eq!(gate().revoke(other.revoke(ada)), Err(Forged));
        let notice = Notice {
            run: ours().charter().run(),
            revocation: other.revoke(ada),
            earlier: Vec::new(),
            peers: Vec::new(),
        };
        assert_eq!(notice.to_string().parse::<Notice>(), Err(TextError::Forged("revocation")));
    }
}

#[test]
fn a_dialler_believes_itself_expelled_only_on_the_organisers_word_about_itself() {
    let [ada, ben] = ["ada", "ben"].map(|name| invite(&ours(), name).volunteer().key);
    let told = |proof| Answer::Revoked(proof).accept(&gate(), &PeerKey([0; 32]), &ada);
    assert_eq!(told(ours().revoke(ada)), Err(Rebuff::Expelled(ours().revoke(ada))));
    for proof in others().map(|other| other.revoke(ada)).into_iter().chain([ours().revoke(ben)]) {
        assert_eq!(told(proof), Err(Rebuff::Stranger));
    }
}

#[test]
fn a_volunteer_cannot_put_their_name_to_anothers_peer() {
    let (real, mut gate) = (pass(&invite(&ours(), "ada"), 1), gate());
    assert!(!gate.hear_of(invite(&ours(), "ben").pass(real.peer, &Secret([2; 32]))));
    assert!(gate.hear_of(real.clone()));
    assert_eq!(gate.pass_of(&real.peer), Some(&real));
}

#[test]
fn gates_agree_on_their_summary_when_they_know_the_same_revocations() {
    let [ada, ben] = ["ada", "ben"].map(|name| ours().revoke(invite(&ours(), name).volunteer().key));
    let summary = |revocations: &[Revocation]| {
        let mut gate = gate();
        revocations.iter().for_each(|revocation| _ = gate.revoke(*revocation));
        gate.summary()
    };
    assert_eq!(summary(&[ada, ben, ada]), summary(&[ben, ada]));
    assert!(summary(&[ada]) != summary(&[ben]) && summary(&[ada]) != summary(&[ada, ben]));
}

#[test]
fn a_gate_forgets_its_oldest_passes() {
    let (real, mut gate) = (pass(&invite(&ours(), "ada"), 1), gate());
    gate.remember(real.clone());
    for number in 0..MAX_ACQUAINTANCES {
        gate.remember(Pass { peer: PeerKey(Hash::of(&number.to_le_bytes()).0), ..real.clone() });
    }
    assert_eq!((gate.passes().count(), gate.pass_of(&real.peer)), (MAX_ACQUAINTANCES, None));
}

#[test]
fn an_invitation_survives_being_wrapped_by_a_mail_program() {
    let invitation = invite(&ours(), "Ada Lovelace");
    let text = invitation.to_string();
    assert_eq!(format!(" {}\r\n  {}\n", &text[..70], &text[70..]).parse(), Ok(invitation));
}

#[test]
fn the_longest_invitation_and_the_longest_knock_can_be_read() {
    let place: Place = format!("{}:65535", "h".repeat(253)).parse().unwrap();
    let invitation = invite(&ours(), &"n".repeat(64)).with_peers(vec![place; MAX_PLACES + 1]);
    assert_eq!(invitation.to_string().parse().as_ref(), Ok(&invitation));
    let knock = Knock::Enter(pass(&invitation, 1));
    assert_eq!(door::decode(&door::encode(7, &knock)), Ok(Progress::Whole(7, knock)));
}

#[test]
fn debug_output_holds_no_secret() {
    let (organiser, invitation) = (Organiser::new(ours().charter().charter().clone()), invite(&ours(), "ada"));
    let expected = format!("run: {:?}, name: Name(\"ada\"), peers: {:?}", invitation.run(), invitation.peers());
    assert_eq!(format!("{invitation:?}"), format!("Invitation {{ {expected}, .. }}"));
    assert_eq!(format!("{organiser:?}"), format!("Organiser {{ run: {:?}, .. }}", organiser.charter().run()));
}

#[test]
fn names_and_places_that_could_mislead_are_refused() {
    for name in ["", " ada", "<b>", "a\u{1b}[2J", "a\nrevoked b", "a\u{202e}b", &"n".repeat(65)] {
        assert_eq!(name.parse::<Name>(), Err(NameError));
    }
    for place in ["example.org", "example.org:0", "example.org:65536", ":1", "2001:db8::1:4001", "a b:1"] {
        assert_eq!(place.parse::<Place>(), Err(PlaceError::Malformed));
    }
    for place in ["0.0.0.0:4001", "[::]:4001"] {
        assert_eq!(place.parse::<Place>(), Err(PlaceError::Unspecified));
    }
}

proptest! {
    #[test]
    fn an_invitation_that_is_mistyped_or_cut_short_is_refused(place: prop::sample::Index, letter in "[0-9A-Za-z]") {
        let text = invite(&ours(), "ada").to_string();
        let at = place.index(text.len());
        let mistyped = format!("{}{letter}{}", &text[..at], &text[at + 1..]);
        prop_assert!(text[..at].parse::<Invitation>().is_err());
        prop_assert_eq!(mistyped.parse::<Invitation>().is_ok(), mistyped == text);
    }

    #[test]
    fn a_changed_charter_is_refused(place: prop::sample::Index, bit in 0..8) {
        let mut bytes = ours().charter().encode();
        prop_assert_eq!(SignedCharter::decode(&bytes), Ok(ours().charter().clone()));
        *place.get_mut(&mut bytes) ^= 1u8 << bit;
        prop_assert!(SignedCharter::decode(&bytes).ok().is_none_or(|read| read == *ours().charter()));
    }

    #[test]
    fn a_mangled_knock_admits_nobody_else(place: prop::sample::Index, byte: u8) {
        let real = pass(&invite(&ours(), "ada"), 1);
        let mut bytes = door::encode(1, &Knock::Enter(real.clone()));
        *place.get_mut(&mut bytes) = byte;
        if let Ok(Progress::Whole(_, Knock::Enter(pass))) = door::decode(&bytes) && gate().judge(&pass.peer, &pass).is_ok() {
            prop_assert_eq!((pass.peer, pass.volunteer), (real.peer, real.volunteer));
        }
    }
}

#[test]
fn an_invitation_reads_every_record_and_writes_the_same_one_however_often_it_is_renewed() {
    let mut charter = (**ours().charter().charter()).clone();
    charter.clauses.rendezvous = true;
    let organiser = Organiser::with_secret([1; 32], charter);
    let keys = |name: u32, serial| {
        let text = organiser.invite(&format!("v{name}").parse().unwrap(), serial).to_string();
        text.parse::<Invitation>().unwrap().record_keys().unwrap().clone()
    };
    assert!((0..64).all(|name| keys(name, 0) == keys(name, 1) && keys(name, 0).public == keys(0, 0).public));
    let written = std::collections::BTreeSet::from_iter((0..64).map(|name| Secret(keys(name, 0).secret).public()));
    assert_eq!((written.len(), written), (8, keys(0, 0).public.into()));
    assert!(invite(&ours(), "ada").record_keys().is_none());
}
