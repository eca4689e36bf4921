//! The bytes on a stream: frames.
//!
//! A frame is a kind (one byte, which also says in what format its chunk is), the length of its body in bytes and of its
//! chunk in values (32 bits each, little endian), the body, and the chunk. If the chunk has gains, its kind says so, and
//! their length in bytes (32 bits) comes before it.

use std::io;
use std::net::SocketAddr;

use futures::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use serde::{Deserialize, Serialize};
use swarmstep_protocol::{MAX_MESSAGE_BYTES, PeerKey, Rank, Signature};
use swarmstep_tensor::{Coded, CodedBuffer, Format, Hash, WrongLength};
use swarmstep_trust::{Pass, Revocation, door};

/// The versions that this program speaks, as it says so at admission. The protocol's number covers the frames, the signals
/// and the streams too.
pub(crate) const VERSION: u32 = door::versions(swarmstep_protocol::OLDEST_VERSION, swarmstep_protocol::VERSION);

const HEADER_BYTES: usize = 9;
const MAX_SIGNAL_BYTES: usize = 2048;
/// A body's buffer grows by this much at a time, so that claiming a length costs the reader nothing.
const BODY_STEP_BYTES: usize = 64 << 10;

const SIGNAL: u8 = 0;
const MESSAGE: u8 = 1;
/// The kinds from this one on carry a chunk, in the format whose [tag](Format::tag) is added to it.
const MESSAGE_WITH_CHUNK: u8 = 2;
/// Added to such a kind if the chunk has gains.
const HAS_GAINS: u8 = 64;

#[derive(Clone, Debug, PartialEq)]
pub(super) enum Frame {
    Signal(Signal),
    /// One of the protocol's messages, encoded.
    Message {
        body: Vec<u8>,
        chunk: Option<Coded>,
    },
}

/// What the two ends of a connection tell each other without troubling the protocol.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(super) enum Signal {
    /// The first frame in each direction, and only the first.
    Hello(Hello),
    /// The sender will send its messages over this connection.
    Keep,
    /// As `Keep`, and asks for a `Welcome`.
    Greet,
    Welcome,
    /// One that the receiver may not know.
    Revocation(Revocation),
    /// Asks for the `Pass` of each of these that the receiver knows.
    WhoIs(Vec<PeerKey>),
    Pass(Box<Pass>),
    Whereabouts(Whereabouts),
    /// A life with the incarnation `other` has shown the receiver's key. Asks for an `Alive`.
    Probe {
        other: u64,
    },
    /// A life's signed word to the `other` of its key that it has been running for so long.
    Alive {
        other: u64,
        up_ms: u64,
        signature: Signature,
    },
    Rows(RowSignal),
    Evaluation(Box<SignedEvaluation>),
    /// It needs version 3003.
    Shortage(Box<SignedShortage>),
}

/// The signals by which trainers learn of each other's data sets.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(super) enum RowSignal {
    /// The sender's own digest, or that it has withdrawn it.
    Show(Option<Box<SignedDigest>>),
    /// Asks for some `Relay`s, and then `Answered`.
    Ask,
    Relay(Box<SignedDigest>),
    Answered,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(super) struct SignedDigest {
    pub pass: Pass,
    pub digest: String,
    pub signature: Signature,
}

/// The held-out loss of one seal's state.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Evaluation {
    pub rank: Rank,
    pub loss: f32,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(super) struct SignedEvaluation {
    pub pass: Pass,
    pub evaluation: Evaluation,
    pub signature: Signature,
}

/// A trainer cannot fetch shards of a job's data. The worse is the greater.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Shortage {
    /// Whether it gets none, and waits. Otherwise it leaves out the rows of those that it lacks.
    pub waits: bool,
    /// 0 is the charter's own.
    pub data_set: u8,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(super) struct SignedShortage {
    pub pass: Pass,
    /// `None` once it is over.
    pub shortage: Option<Shortage>,
    /// Higher in each report of one peer.
    pub serial: u64,
    pub signature: Signature,
}

/// The signals by which peers find out where they can be dialled.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(super) enum Whereabouts {
    /// Where the sender can be dialled from now on.
    Address(Option<SocketAddr>),
    /// Asks the receiver to dial this port. The IP address counts only if a relay hides the sender's from the receiver.
    CallBack(SocketAddr),
    CallBackFailed,
    /// Another peer calls from the receiver's IP address. Asks for an `Inside`.
    HasHousemate,
    /// Where the sender listens behind its router, to be passed on to its housemates alone.
    Inside(SocketAddr),
    /// An `Inside`, passed on.
    Housemate {
        outside: SocketAddr,
        inside: SocketAddr,
    },
    /// The sender sees this peer's datagrams come from this address, and has just told it the same of the receiver.
    Introduction {
        key: PeerKey,
        address: SocketAddr,
    },
    /// Asks the receiver to dial the address that the sender's user has given. It needs version 3001.
    CallAt(SocketAddr),
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(super) struct Hello {
    /// The summary of those that the sender knows.
    pub revocations: Hash,
    pub incarnation: u64,
    /// For how long that life has been running.
    pub up_ms: u64,
    /// Where the sender can be dialled, if it knows that it can.
    pub address: Option<SocketAddr>,
    /// The port at which the sender hopes to be dialled, until a call back has come or failed.
    pub untested_port: Option<u16>,
    /// The receiver's end of this connection, as the sender sees it.
    pub seen: SocketAddr,
}

#[derive(Debug, thiserror::Error)]
pub(super) enum FrameError {
    #[error("it sent a frame of the unknown kind {0}")]
    Kind(u8),
    #[error("it sent a frame that is too long: {body_bytes} bytes and {chunk_values} values")]
    TooLong { body_bytes: usize, chunk_values: usize },
    #[error("it sent a signal that cannot be decoded")]
    Signal,
    #[error("it sent a chunk that is too long: {0}")]
    Gains(#[from] WrongLength),
    #[error(transparent)]
    Io(#[from] io::Error),
}

impl Frame {
    /// Roughly the memory that it holds on to.
    pub(super) fn weight_bytes(&self) -> u64 {
        let contents = match self {
            Self::Signal(Signal::WhoIs(peers)) => size_of_val(&peers[..]),
            Self::Signal(Signal::Pass(_)) => size_of::<Pass>(),
            Self::Signal(Signal::Rows(RowSignal::Show(_) | RowSignal::Relay(_))) => MAX_SIGNAL_BYTES,
            Self::Signal(Signal::Evaluation(_)) => size_of::<SignedEvaluation>(),
            Self::Signal(Signal::Shortage(_)) => size_of::<SignedShortage>(),
            Self::Signal(_) => 0,
            Self::Message { body, .. } => body.len(),
        };
        (size_of::<Self>() + contents) as u64 + self.chunk_bytes()
    }

    /// The part of that which is its chunk.
    pub(super) fn chunk_bytes(&self) -> u64 {
        let Self::Message { chunk: Some(chunk), .. } = self else { return 0 };
        (chunk.format().bytes(chunk.value_count()) + chunk.gain_bytes()) as u64
    }

    /// Writes the frame without flushing, and gives its length in bytes.
    pub(super) async fn write(&self, stream: &mut (impl AsyncWrite + Unpin)) -> io::Result<u64> {
        let encoded;
        let (kind, body, chunk) = match self {
            Self::Signal(signal) => {
                encoded = postcard::to_stdvec(signal).expect("plain data always encodes");
                (SIGNAL, &encoded, None)
            }
            Self::Message { body, chunk: None } => (MESSAGE, body, None),
            Self::Message { body, chunk: Some(chunk) } => {
                (MESSAGE_WITH_CHUNK + chunk.format().tag(), body, Some(chunk))
            }
        };
        // One write, so that a small message is one packet.
        let lengths = [body.len(), chunk.map_or(0, Coded::value_count)].map(|len| (len as u32).to_le_bytes());
        let mut head = [&[kind], lengths.as_flattened(), body].concat();
        if let Some(gain_bytes @ 1..) = chunk.map(Coded::gain_bytes) {
            head[0] += HAS_GAINS;
            head.extend((gain_bytes as u32).to_le_bytes());
        }
        stream.write_all(&head).await?;
        let values = chunk.map(Coded::bytes).unwrap_or_default();
        stream.write_all(&values).await?;
        Ok((head.len() + values.len()) as u64)
    }
}

/// How a frame begins. Its lengths are within their limits.
pub(super) struct Header {
    kind: u8,
    format: Option<Format>,
    pub body_bytes: usize,
    chunk_values: usize,
}

/// Reads frames from a stream that may say anything.
pub(super) struct Reader<S, F> {
    pub stream: S,
    pub max_chunk_values: usize,
    /// Called when bytes have arrived that do not yet make a frame.
    pub on_progress: F,
}

impl<S: AsyncRead + Unpin, F: FnMut()> Reader<S, F> {
    pub(super) async fn header(&mut self) -> Result<Header, FrameError> {
        let mut header = [0; HEADER_BYTES];
        self.stream.read_exact(&mut header).await?;
        let [kind, lengths @ ..] = header;
        let [body_bytes, chunk_values] = [0, 1].map(|field| u32::from_le_bytes(lengths.as_chunks().0[field]) as usize);
        let format = (kind & !HAS_GAINS).checked_sub(MESSAGE_WITH_CHUNK).and_then(Format::from_tag);
        let (max_body_bytes, max_chunk_values) = match kind {
            SIGNAL => (MAX_SIGNAL_BYTES, 0),
            MESSAGE => (MAX_MESSAGE_BYTES, 0),
            _ if format.is_some() => (MAX_MESSAGE_BYTES, self.max_chunk_values),
            _ => return Err(FrameError::Kind(kind)),
        };
        if body_bytes > max_body_bytes || chunk_values > max_chunk_values {
            return Err(FrameError::TooLong { body_bytes, chunk_values });
        }
        Ok(Header { kind, format, body_bytes, chunk_values })
    }

    /// The frame that begins with `header`.
    pub(super) async fn rest(&mut self, header: Header) -> Result<Frame, FrameError> {
        let Header { kind, format, body_bytes, chunk_values } = header;
        let mut body = Vec::new();
        while body.len() < body_bytes {
            let start = body.len();
            body.resize(body_bytes.min(start + BODY_STEP_BYTES), 0);
            self.fill(&mut body[start..]).await?;
        }
        match format {
            None if kind == SIGNAL => postcard::from_bytes(&body).map(Frame::Signal).map_err(|_| FrameError::Signal),
            None => Ok(Frame::Message { body, chunk: None }),
            Some(format) => {
                let mut gain_bytes = [0; size_of::<u32>()];
                if kind & HAS_GAINS != 0 {
                    self.fill(&mut gain_bytes).await?;
                }
                let mut buffer = CodedBuffer::new(format, chunk_values, u32::from_le_bytes(gain_bytes) as usize)?;
                self.fill(buffer.bytes_mut()).await?;
                Ok(Frame::Message { body, chunk: Some(buffer.finish()) })
            }
        }
    }

    async fn fill(&mut self, mut buffer: &mut [u8]) -> io::Result<()> {
        while !buffer.is_empty() {
            match self.stream.read(buffer).await? {
                0 => return Err(io::ErrorKind::UnexpectedEof.into()),
                count => buffer = &mut buffer[count..],
            }
            if !buffer.is_empty() {
                (self.on_progress)();
            }
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use futures::executor::block_on;
    use proptest::collection::vec;
    use proptest::prelude::*;
    use swarmstep_tensor::Chunk;

    use super::*;

    const MAX_VALUES: usize = 64;

    fn encode(frames: &[Frame]) -> Vec<u8> {
        let mut bytes = Vec::new();
        for frame in frames {
            block_on(frame.write(&mut bytes)).unwrap();
        }
        bytes
    }

    fn decode(bytes: &[u8]) -> (Vec<Frame>, FrameError) {
        let mut reader = Reader { stream: bytes, max_chunk_values: MAX_VALUES, on_progress: || () };
        let mut frames = Vec::new();
        loop {
            match block_on(reader.header()).and_then(|header| block_on(reader.rest(header))) {
                Ok(frame) => frames.push(frame),
                Err(error) => return (frames, error),
            }
        }
    }

    fn frames() -> impl Strategy<Value = Vec<Frame>> {
        let chunk = (prop::sample::select(Format::ALL.to_vec()), 0..=MAX_VALUES).prop_flat_map(|(format, values)| {
            vec(any::<u8>(), format.bytes(values)..=format.bytes(values) + format.max_gain_bytes(values).min(3))
                .prop_map(move |bytes| Coded::from_bytes(format, values, &bytes).unwrap())
        });
        let message = (vec(any::<u8>(), 0..100), proptest::option::of(chunk));
        let address = any::<Option<(std::net::IpAddr, u16)>>().prop_map(|parts| parts.map(SocketAddr::from));
        let frame = prop_oneof![
            message.prop_map(|(body, chunk)| Frame::Message { body, chunk }),
            address.prop_map(|address| Frame::Signal(Signal::Whereabouts(Whereabouts::Address(address)))),
        ];
        vec(frame, 1..6)
    }

    proptest! {
        #[test]
        fn frames_are_read_as_they_were_written(frames in frames()) {
            prop_assert_eq!(decode(&encode(&frames)).0, frames);
        }

        #[test]
        fn a_cut_stream_gives_only_whole_frames(frames in frames(), cut: prop::sample::Index) {
            let bytes = encode(&frames);
            let (read, _) = decode(&bytes[..cut.index(bytes.len())]);
            prop_assert!(read.len() < frames.len() && frames.starts_with(&read));
        }

        #[test]
        fn a_mangled_stream_never_breaks_a_bound(frames in frames(), blows in vec(any::<(prop::sample::Index, u8)>(), 1..8)) {
            let mut bytes = encode(&frames);
            for (place, byte) in blows {
                *place.get_mut(&mut bytes) = byte;
            }
            for frame in decode(&bytes).0 {
                if let Frame::Message { chunk: Some(chunk), .. } = frame {
                    prop_assert!(chunk.value_count() <= MAX_VALUES);
                }
            }
        }
    }

    #[test]
    fn an_oversized_frame_is_refused_on_its_header_alone() {
        for (body_bytes, values) in [(MAX_MESSAGE_BYTES + 1, 0), (0, MAX_VALUES + 1)] {
            let chunk = Some(Chunk::from_values(vec![0.0; values]).into());
            let bytes = encode(&[Frame::Message { body: vec![0; body_bytes], chunk }]);
            assert!(matches!(decode(&bytes[..HEADER_BYTES]).1, FrameError::TooLong { .. }));
        }
    }
}
