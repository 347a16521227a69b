//! What a peer controls: link frames, cells, handshakes, replies and the roster.

use std::{sync::LazyLock, time::Duration};

use serde::{Serialize, de::DeserializeOwned};
use shelf_circuit::{
    message::{DownNote, UpNote},
    mux::{self, Sender},
    onion::{self, Handshake},
};
use shelf_format::{Block, Pass, Stripe, StripeName};
use shelf_net::{
    errand::Refusal,
    identity::{Contact, Identity, ServerId},
    lane::Lane,
    link::frame::{self, Deframer, Kind},
    receipt::{Receipt, Stage, StripeReceipts},
    roster::{self, House, Member, Network, NetworkFile, Update, Versions},
    wire,
};

use super::{MIB, Target};

/// The first byte sets how the rest is cut into reads, which must not change what is found.
pub const FRAMES: Target = Target {
    name: "frames",
    corpus: || {
        let frame = |kind, len| [&frame::header(kind, 7, len)[..], &vec![9; len], &[0; 3]].concat();
        vec![[vec![5], frame(Kind::Cell, 900), frame(Kind::Close, 1), frame(Kind::Run, 0)].concat()]
    },
    run: |input| {
        let Some((&step, stream)) = input.split_first() else { return false };
        let whole = frames(stream, stream.len() + 1);
        assert_eq!(frames(stream, usize::from(step) + 1), whole);
        whole.is_some_and(|frames| !frames.is_empty())
    },
    fixed_bytes: 16 * 1024,
    quick_rounds: 30_000,
};

/// A cell's payload, once decrypted: fragments, or a note.
pub const CELLS: Target = Target {
    name: "cells",
    corpus: || {
        let (mut sender, mut cell) = (Sender::default(), Vec::new());
        (1..4).for_each(|id| sender.push(id as u8, id, vec![9; 30].into()));
        sender.fill(&mut cell, 90);
        vec![cell, UpNote::Drop(1).encode()]
    },
    run: |input| {
        if let Ok(Some(note)) = UpNote::decode(input) {
            assert_eq!(note.encode(), input);
            return true;
        }
        if let Ok(Some(note)) = DownNote::decode(input) {
            assert_eq!(note.encode()[..2], input[..2]);
        }
        let (mut rest, mut found) = (input, 0);
        loop {
            match mux::next_fragment(&mut rest) {
                Ok(Some(fragment)) => found += mux::HEADER_BYTES + fragment.bytes.len(),
                outcome => return outcome.is_ok(),
            }
            assert!(found <= input.len());
        }
    },
    fixed_bytes: 4096,
    quick_rounds: 50_000,
};

/// Both halves of a hop's handshake.
pub const HANDSHAKE: Target = Target {
    name: "handshake",
    corpus: || {
        let share = Handshake::start(id(1).0, Lane::Reader as u8).share().to_vec();
        let (_, reply) =
            onion::answer(&identity(1), Lane::Reader as u8, &share).expect("a sound share");
        vec![share, reply]
    },
    run: |input| {
        let forged = Handshake::start(id(1).0, Lane::Reader as u8).finish(input);
        assert!(forged.is_err(), "no input answers a share that was drawn after it");
        onion::answer(&identity(1), Lane::Reader as u8, input).is_ok()
    },
    fixed_bytes: 64 * 1024,
    quick_rounds: 2_000,
};

/// What holders tell couriers, and couriers tell clients.
pub const REPLIES: Target = Target {
    name: "replies",
    corpus: || {
        let stripe = Stripe::padded(&[], &[1; 32]);
        let block = stripe.block(3, Pass::from_seed([1; 32]).stamp(&stripe.name())).into_inner();
        let receipt = Receipt::sign(
            &identity(1),
            &block.address,
            &[0; 16],
            shelf_net::receipt::Stage::Sealed,
        );
        let mut receipts = StripeReceipts::default();
        (0..4).for_each(|column| receipts.add(column, receipt));
        vec![
            wire::encode(&Some(block)),
            wire::encode(&Ok::<_, Refusal>(receipt)),
            wire::encode(&receipts),
            wire::encode(&vec![(stripe.name(), true); 3]),
        ]
    },
    run: |input| {
        let roster = NETWORK.directory().current();
        let name = StripeName([1; 32]);
        let block = round_trip::<Option<Block>>(input).flatten();
        let receipts = round_trip::<StripeReceipts>(input).inspect(|receipts| {
            assert!(receipts.check(&name, &[1; 16], &roster, Stage::Staged).is_err());
        });
        block.is_some_and(|block| block.check().is_ok())
            | receipts.is_some()
            | round_trip::<Result<Receipt, Refusal>>(input).is_some()
            | round_trip::<Vec<(StripeName, bool)>>(input).is_some()
            | round_trip::<Vec<StripeName>>(input).is_some()
            | round_trip::<Refusal>(input).is_some()
    },
    // Serde sets aside up to 1 MiB on the word of a length.
    fixed_bytes: 2 * MIB,
    quick_rounds: 5_000,
};

/// Nothing but the steward's own next list or table may come of an update.
pub const ROSTER_UPDATE: Target = Target {
    name: "roster_update",
    corpus: || {
        let asked = [Versions::default(), NETWORK.directory().versions()];
        let updates = asked.iter().flat_map(|versions| LATER.directory().updates_since(versions));
        updates.map(|update| wire::encode(&update)).chain([wire::encode(&asked[1])]).collect()
    },
    run: |input| {
        let directory = NETWORK.directory();
        if let Some(versions) = round_trip::<Versions>(input) {
            assert!(directory.updates_since(&versions).len() <= 2);
        }
        let news = round_trip::<Update>(input).is_some_and(|it| directory.apply(it) == Ok(true));
        let [ours, first, later] = [&directory, &NETWORK.directory(), &LATER.directory()]
            .map(|it| (it.table(), it.list_of(&id(0))));
        assert!(
            [&first, &later].iter().any(|it| it.0 == ours.0)
                && [&first, &later].iter().any(|it| it.1 == ours.1)
        );
        assert_eq!(ours != first, news);
        news
    },
    fixed_bytes: 2 * MIB,
    quick_rounds: 5_000,
};

pub const NETWORK_FILE: Target = Target {
    name: "network_file",
    corpus: || {
        let bare = NetworkFile::bare(NETWORK.network.clone());
        vec![NETWORK.to_toml().into(), bare.to_toml().into()]
    },
    run: |input| {
        let Ok(file) = NetworkFile::parse(&String::from_utf8_lossy(input)) else { return false };
        assert_eq!(NetworkFile::parse(&file.to_toml()).ok().as_ref(), Some(&file));
        assert!(file.directory().current().len() <= SERVERS.into());
        true
    },
    fixed_bytes: 2 * MIB,
    quick_rounds: 10_000,
};

const SERVERS: u8 = 6;

static NETWORK: LazyLock<NetworkFile> = LazyLock::new(|| {
    let contact = |n| Contact { id: id(n), address: ([127, 0, 0, n], 7000).into() };
    let member = |n| Member::new(contact(n), House::ALL[usize::from(n % 3)], [n; 8]);
    let members: Vec<_> = (1..=SERVERS).map(member).collect();
    let network = Network::new(vec![contact(0)], Duration::from_secs(20), true);
    let pass = Pass::from_seed([1; 32]).key();
    roster::found(network, [&identity(0)], &members, pass, Duration::ZERO).expect("a sound plan")
});

/// [`NETWORK`] after its steward dropped one server and revoked another.
static LATER: LazyLock<NetworkFile> = LazyLock::new(|| {
    let directory = NETWORK.directory();
    directory.set_silent(&identity(0), [id(2)], Duration::from_secs(9)).expect("it is the steward");
    directory.decide([&identity(0)], [roster::Fact::Revoked(id(3))]).expect("it is the steward");
    directory.to_file()
});

fn identity(number: u8) -> Identity {
    Identity::from_seed([number; 32])
}

fn id(number: u8) -> ServerId {
    ServerId::of(&identity(number))
}

fn round_trip<T: Serialize + DeserializeOwned + PartialEq>(input: &[u8]) -> Option<T> {
    let message = wire::decode::<T>(input).ok()?;
    assert!(wire::decode(&wire::encode(&message)).is_ok_and(|again: T| again == message));
    Some(message)
}

fn frames(stream: &[u8], step: usize) -> Option<Vec<(Kind, u16, Vec<u8>)>> {
    let (mut deframer, mut found) = (Deframer::new(2000), Vec::new());
    for read in stream.chunks(step) {
        deframer.extend(read);
        while let Some(frame) = deframer.next_frame().ok()? {
            found.push((frame.kind, frame.circuit, frame.body.to_vec()));
        }
    }
    Some(found)
}
