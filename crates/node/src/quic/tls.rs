//! TLS 1.3 with the peer's own Ed25519 key and no certificate (RFC 7250).
//!
//! It proves only that the other end holds its key. Whether that key belongs to a member is for admission to say.

use std::sync::Arc;

use libp2p::identity::ed25519;
use noq::crypto::rustls::{QuicClientConfig, QuicServerConfig};
use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use rustls::client::{AlwaysResolvesClientRawPublicKeys, Resumption};
use rustls::crypto::{CryptoProvider, ring};
use rustls::pki_types::{CertificateDer, ServerName, UnixTime};
use rustls::server::AlwaysResolvesServerRawPublicKeys;
use rustls::server::danger::{ClientCertVerified, ClientCertVerifier};
use rustls::sign::CertifiedKey;
use rustls::version::TLS13;
use rustls::{CertificateError, DigitallySignedStruct, DistinguishedName, Error, PeerIncompatible, SignatureScheme};

use super::acknowledgements::Guarded;
use crate::keys::Identity;

/// What DER puts before the 32 bytes of an Ed25519 public key, and of a secret one (RFC 8410).
const PUBLIC_KEY_PREFIX: [u8; 12] = [0x30, 0x2a, 0x30, 5, 6, 3, 0x2b, 0x65, 0x70, 3, 0x21, 0];
const SECRET_KEY_PREFIX: [u8; 16] = [0x30, 0x2e, 2, 1, 0, 0x30, 5, 6, 3, 0x2b, 0x65, 0x70, 4, 0x22, 4, 0x20];

/// How to dial, and how to answer.
pub(super) fn configs(identity: &Identity) -> (Guarded<QuicClientConfig>, Guarded<QuicServerConfig>) {
    let secret = [&SECRET_KEY_PREFIX[..], &identity.to_bytes()[..32]].concat();
    let signer = ring::sign::any_eddsa_type(&secret.into()).expect("any 32 bytes are a secret key");
    let public = [&PUBLIC_KEY_PREFIX[..], &identity.key().0].concat();
    let key = Arc::new(CertifiedKey::new(vec![public.into()], signer));
    #[allow(
        deprecated,
        reason = "it has no post-quantum key exchange, and nor has Noise, to which a dial can fall back"
    )]
    let provider = ring::default_provider();
    // As with Noise. A server that is offered P-384 insists on it, which costs many times as much.
    let provider = Arc::new(CryptoProvider { kx_groups: vec![ring::kx_group::X25519], ..provider });
    let mut client = rustls::ClientConfig::builder_with_provider(provider.clone())
        .with_protocol_versions(&[&TLS13])
        .expect("ring has TLS 1.3")
        .dangerous()
        .with_custom_certificate_verifier(Arc::new(AnyKey))
        .with_client_cert_resolver(Arc::new(AlwaysResolvesClientRawPublicKeys::new(key.clone())));
    let mut server = rustls::ServerConfig::builder_with_provider(provider)
        .with_protocol_versions(&[&TLS13])
        .expect("ring has TLS 1.3")
        .with_client_cert_verifier(Arc::new(AnyKey))
        .with_cert_resolver(Arc::new(AlwaysResolvesServerRawPublicKeys::new(key)));
    // Every connection proves both keys afresh.
    (client.resumption, client.enable_sni, server.send_tls13_tickets) = (Resumption::disabled(), false, 0);
    let reason = "ring has QUIC's cipher";
    (Guarded(client.try_into().expect(reason)), Guarded(server.try_into().expect(reason)))
}

/// The key that the other end of a finished handshake has proved.
pub(super) fn key_of(connection: &noq::Connection) -> Option<ed25519::PublicKey> {
    decode(connection.peer_identity()?.downcast::<Vec<CertificateDer>>().ok()?.first()?)
}

fn decode(key: &CertificateDer) -> Option<ed25519::PublicKey> {
    ed25519::PublicKey::try_from_bytes(key.strip_prefix(&PUBLIC_KEY_PREFIX)?).ok()
}

type Verdict = Result<HandshakeSignatureValid, Error>;

fn verify(message: &[u8], key: &CertificateDer, signed: &DigitallySignedStruct) -> Verdict {
    let is_valid = decode(key).is_some_and(|key| key.verify(message, signed.signature()));
    is_valid.then(HandshakeSignatureValid::assertion).ok_or(CertificateError::BadSignature.into())
}

#[derive(Debug)]
struct AnyKey;

impl ServerCertVerifier for AnyKey {
    fn verify_server_cert(
        &self,
        _: &CertificateDer,
        _: &[CertificateDer],
        _: &ServerName,
        _: &[u8],
        _: UnixTime,
    ) -> Result<ServerCertVerified, Error> {
        Ok(ServerCertVerified::assertion())
    }

    fn verify_tls12_signature(&self, _: &[u8], _: &CertificateDer, _: &DigitallySignedStruct) -> Verdict {
        Err(PeerIncompatible::Tls13RequiredForQuic.into())
    }

    fn verify_tls13_signature(&self, message: &[u8], key: &CertificateDer, signed: &DigitallySignedStruct) -> Verdict {
        verify(message, key, signed)
    }

    fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
        vec![SignatureScheme::ED25519]
    }

    fn requires_raw_public_keys(&self) -> bool {
        true
    }
}

impl ClientCertVerifier for AnyKey {
    fn root_hint_subjects(&self) -> &[DistinguishedName] {
        &[]
    }

    fn verify_client_cert(
        &self,
        _: &CertificateDer,
        _: &[CertificateDer],
        _: UnixTime,
    ) -> Result<ClientCertVerified, Error> {
        Ok(ClientCertVerified::assertion())
    }

    fn verify_tls12_signature(&self, _: &[u8], _: &CertificateDer, _: &DigitallySignedStruct) -> Verdict {
        Err(PeerIncompatible::Tls13RequiredForQuic.into())
    }

    fn verify_tls13_signature(&self, message: &[u8], key: &CertificateDer, signed: &DigitallySignedStruct) -> Verdict {
        verify(message, key, signed)
    }

    fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
        vec![SignatureScheme::ED25519]
    }

    fn requires_raw_public_keys(&self) -> bool {
        true
    }
}
