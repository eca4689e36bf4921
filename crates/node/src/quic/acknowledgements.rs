//! Asks the other end for fewer acknowledgements. Each then releases several packets, which cost less together.

use std::any::Any;
use std::time::Duration;

use noq::AckFrequencyConfig;
use noq_proto::coding::Decodable;
use noq_proto::crypto::{
    ClientConfig, ExportKeyingMaterialError, HeaderKey, KeyPair, Keys, PacketKey, ServerConfig, Session,
    UnsupportedVersion,
};
use noq_proto::transport_parameters::TransportParameters;
use noq_proto::{ConnectError, ConnectionId, Side, TransportError, TransportErrorCode, VarInt};

const PACKETS_PER_ACK: u32 = 8;
/// From an end that writes no [stamps](super::stamps), a longer wait would look like a queue.
const LONGEST_WAIT: Duration = Duration::from_millis(10);
/// The id of `max_ack_delay` (RFC 9000), which is left out if it has its usual 25 ms.
const MAX_ACK_DELAY: u64 = 0x0b;

pub(super) fn frequency() -> AckFrequencyConfig {
    let mut config = AckFrequencyConfig::default();
    config.ack_eliciting_threshold((PACKETS_PER_ACK - 1).into()).max_ack_delay(Some(LONGEST_WAIT));
    config
}

/// TLS that refuses an end with an unusual `max_ack_delay`, which no peer has. Its `min_ack_delay` could be over 25 ms,
/// and noq 1.7.0 panics when it asks such an end for a [`frequency`].
pub(super) struct Guarded<T>(pub T);

fn has_usual_delay(parameters: &TransportParameters) -> bool {
    let mut bytes = Vec::new();
    parameters.write(&mut bytes);
    let mut rest = &bytes[..];
    while let (Ok(id), Ok(len)) = (VarInt::decode(&mut rest), VarInt::decode(&mut rest)) {
        if id.into_inner() == MAX_ACK_DELAY {
            return false;
        }
        rest = rest.get(len.into_inner() as usize..).unwrap_or_default();
    }
    true
}

impl<T: ClientConfig> ClientConfig for Guarded<T> {
    fn start_session(
        &self,
        version: u32,
        name: &str,
        own: &TransportParameters,
    ) -> Result<Box<dyn Session>, ConnectError> {
        Ok(Box::new(Guarded(self.0.start_session(version, name, own)?)))
    }
}

impl<T: ServerConfig> ServerConfig for Guarded<T> {
    fn start_session(&self, version: u32, own: &TransportParameters) -> Box<dyn Session> {
        Box::new(Guarded(self.0.start_session(version, own)))
    }
    fn initial_keys(&self, version: u32, id: ConnectionId) -> Result<Keys, UnsupportedVersion> {
        self.0.initial_keys(version, id)
    }
    fn retry_tag(&self, version: u32, id: ConnectionId, packet: &[u8]) -> [u8; 16] {
        self.0.retry_tag(version, id, packet)
    }
}

impl Session for Guarded<Box<dyn Session>> {
    fn transport_parameters(&self) -> Result<Option<TransportParameters>, TransportError> {
        let refusal = || TransportError::new(TransportErrorCode::TRANSPORT_PARAMETER_ERROR, "max_ack_delay".into());
        let theirs = self.0.transport_parameters()?;
        theirs.as_ref().is_none_or(has_usual_delay).then_some(theirs).ok_or_else(refusal)
    }
    fn initial_keys(&self, id: ConnectionId, side: Side) -> Keys {
        self.0.initial_keys(id, side)
    }
    fn handshake_data(&self) -> Option<Box<dyn Any>> {
        self.0.handshake_data()
    }
    fn peer_identity(&self) -> Option<Box<dyn Any>> {
        self.0.peer_identity()
    }
    fn early_crypto(&self) -> Option<(Box<dyn HeaderKey>, Box<dyn PacketKey>)> {
        self.0.early_crypto()
    }
    fn early_data_accepted(&self) -> Option<bool> {
        self.0.early_data_accepted()
    }
    fn is_handshaking(&self) -> bool {
        self.0.is_handshaking()
    }
    fn read_handshake(&mut self, bytes: &[u8]) -> Result<bool, TransportError> {
        self.0.read_handshake(bytes)
    }
    fn write_handshake(&mut self, bytes: &mut Vec<u8>) -> Option<Keys> {
        self.0.write_handshake(bytes)
    }
    fn next_1rtt_keys(&mut self) -> Option<KeyPair<Box<dyn PacketKey>>> {
        self.0.next_1rtt_keys()
    }
    fn is_valid_retry(&self, id: ConnectionId, header: &[u8], payload: &[u8]) -> bool {
        self.0.is_valid_retry(id, header, payload)
    }
    fn export_keying_material(
        &self,
        out: &mut [u8],
        label: &[u8],
        context: &[u8],
    ) -> Result<(), ExportKeyingMaterialError> {
        self.0.export_keying_material(out, label, context)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::keys::Identity;

    #[test]
    fn a_caller_whose_least_delay_would_make_noq_panic_is_refused() {
        let is_taken = |mut bytes: &[u8]| {
            let parameters = TransportParameters::read(Side::Server, &mut bytes).unwrap();
            let ((client, server), mut hello) =
                (crate::quic::tls::configs(&Identity::from_secret([1; 32])), Vec::new());
            client.start_session(1, "peer", &parameters).unwrap().write_handshake(&mut hello);
            let mut session = server.start_session(1, &parameters);
            session.read_handshake(&hello).unwrap();
            session.transport_parameters().is_ok_and(|theirs| theirs.is_some())
        };
        let min_ack_delay =
            |micros: u32| [&[0xc0, 0, 0, 0, 0xff, 4, 0xde, 0x1b, 4][..], &(micros | 1 << 31).to_be_bytes()].concat();
        assert!(is_taken(&min_ack_delay(25_000)));
        assert!(!is_taken(&[vec![MAX_ACK_DELAY as u8, 1, 60], min_ack_delay(60_000)].concat()));
    }
}
