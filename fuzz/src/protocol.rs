//! Messages and seals.

use std::cell::Cell;
use std::time::Duration;

use swarmstep_protocol::{FakeSigner, Message, Seal, UncheckedSeal};

use crate::Seeds;
use crate::swarm::{CHUNK_LEN, Letter, PEERS, Swarm, charter, filled, id};

const LIMIT: Duration = Duration::from_secs(60);

/// Calls `tap` with each letter of one fixed run, and its number, until it has seen `count`.
fn replay(count: u16, mut tap: impl FnMut(&mut Swarm, u16, &Letter)) -> Swarm {
    let (mut swarm, seen) = (Swarm::new(0), Cell::new(0));
    swarm.run(LIMIT, |_| seen.get() >= count, |swarm, letter| tap(swarm, seen.replace(seen.get() + 1), letter));
    swarm
}

/// How much of that run is used: a muster and the first epochs.
const LETTERS: u16 = 600;

/// Decodes a message, and hands it to a live peer just ahead of a real one. The first bytes say which, who sends it,
/// and what goes with it. The swarm then runs on, and asserts that its model is unharmed.
pub fn message(bytes: &[u8]) {
    let [low, high, sender, value, bytes @ ..] = bytes else { return };
    let Ok(message) = Message::decode(bytes) else { return };
    assert_eq!(message.encode().len(), message.encoded_len());
    let at = u16::from_le_bytes([*low, *high]) % LETTERS;
    let values = [(f32::NAN, CHUNK_LEN), (1e12, CHUNK_LEN), (1.0, 1)];
    let payload = values.get(usize::from(*value)).map(|&(value, len)| filled(value, len));
    let mut swarm = replay(at + 1, |swarm, number, real| {
        if number == at {
            let from = usize::from(*sender) % (PEERS + 1);
            swarm.inject(Letter { from, to: real.to, message: message.clone(), payload: payload.clone() });
        }
    });
    swarm.run(Duration::from_secs(2), |_| false, |_, _| {});
}

/// Decodes and checks a seal, as from a message or a disk.
pub fn seal(bytes: &[u8]) {
    let Ok(seal) = postcard::from_bytes::<UncheckedSeal>(bytes) else { return };
    let (charter, verifier) = (charter(), FakeSigner(id(0).key));
    // The votes would keep the fuzzer from whatever lies behind them.
    if let Ok(proposal) = seal.proposal.clone().check(&charter, &id(0).key, &verifier) {
        let genesis = Seal::genesis(&charter);
        _ = proposal.check_follows(&genesis, charter.staleness);
        assert!(proposal.lineage.discarded_for(proposal.rank(), genesis.rank(), &genesis.lineage) <= proposal.closed);
    }
    _ = seal.check(&charter, &id(0).key, &verifier);
}

pub(crate) fn real_letters() -> Vec<Letter> {
    let mut letters = Vec::new();
    replay(LETTERS, |_, _, letter| letters.push(letter.clone()));
    letters
}

pub(crate) fn real_seals() -> Vec<UncheckedSeal> {
    let seals = |letter: Letter| if let Message::Papers(papers) = letter.message { papers.seals } else { Vec::new() };
    let mut known = vec![Seal::genesis(&charter())];
    for packed in real_letters().into_iter().flat_map(seals) {
        let parent = known.iter().find(|seal| Some(seal.hash()) == packed.proposal.needs());
        let seal = packed.unpack(parent).and_then(|seal| seal.check(&charter(), &id(0).key, &FakeSigner(id(0).key)));
        known.push(seal.expect("its parent went before it"));
    }
    known[1..].iter().map(Seal::unchecked).collect()
}

pub fn seeds() -> Seeds {
    let message = |(number, letter): (u16, Letter)| {
        let value = if letter.payload.is_some() { 0 } else { u8::MAX };
        ("message", [&number.to_le_bytes()[..], &[letter.from as u8, value], &letter.message.encode()].concat())
    };
    let seals = real_seals().into_iter().map(|seal| ("seal", postcard::to_stdvec(&seal).expect("plain data encodes")));
    (0..).zip(real_letters()).map(message).chain(seals).collect()
}
