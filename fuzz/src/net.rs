//! The bytes on a stream.

#[allow(dead_code)]
#[path = "../../crates/node/src/net/frame.rs"]
mod frame;

use futures::executor::block_on;

use self::frame::{Frame, Hello, Reader, Signal};
use crate::Seeds;
use crate::protocol::real_letters;
use crate::swarm::{CHUNK_LEN, charter};

/// Reads a hello and whatever frames follow.
pub fn frames(bytes: &[u8]) {
    let mut reader = Reader { stream: bytes, max_chunk_values: CHUNK_LEN, on_progress: || () };
    while let Ok(frame) = block_on(reader.header()).and_then(|header| block_on(reader.rest(header))) {
        assert!(frame.weight_bytes() <= (size_of::<Frame>() + bytes.len()) as u64);
    }
}

pub fn seeds() -> Seeds {
    let seen = ([127, 0, 0, 1], 4000).into();
    let hello =
        Hello { revocations: charter().id(), incarnation: 1, up_ms: 1, address: Some(seen), untested_port: None, seen };
    let stream = |message: Frame| {
        let mut bytes = Vec::new();
        for frame in [Frame::Signal(Signal::Hello(hello)), Frame::Signal(Signal::Keep), message] {
            block_on(frame.write(&mut bytes)).expect("memory takes anything");
        }
        ("frames", bytes)
    };
    let messages = real_letters().into_iter().step_by(10).map(|letter| Frame::Message {
        body: letter.message.encode(),
        chunk: letter.payload.map(|payload| payload.coded()),
    });
    messages.map(stream).collect()
}
