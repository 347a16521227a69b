//! How a client's link begins: it names its lane, and the guard lets it in, sets it a puzzle first,
//! or turns it away.

use std::{io, time::Duration};

use shelf_format::signing::PublicKey;
use tokio::io::{AsyncReadExt, AsyncWriteExt};

use crate::{
    host::{Host, Stream, is_other_version},
    identity::ServerId,
    lane::Lane,
    link::LinkError,
    visit::MARK,
};

/// The hardest puzzle that a guard sets and a client solves: about half a second of one core.
pub const PUZZLE_BITS_MAX: u8 = 22;
/// The guard's first byte when it has no room. Any other is a puzzle's bits, and 0 is no puzzle.
const FULL: u8 = 0xfd;
/// Set in a visit's age to ask for a brief opening, and in the crowd to grant one.
pub const BRIEF: u8 = 0x80;
/// The unit of [`Welcome::since_mark`] on the wire.
const MARK_UNIT: Duration = Duration::from_millis(100);

/// A request has room for this many ushers, so that its length shows nothing.
const USHERS_NAMED: usize = 3;

/// What a client says as it asks for a visit's link, beside the lane.
#[derive(Debug, PartialEq, Eq)]
pub struct Request {
    /// The visit's, in whole marks. The timetable would show that guard as much anyway.
    pub age: u8,
    pub wants_brief: bool,
    /// Those that its first legs will ask for. The guard dials them while its welcome is on the way.
    pub ushers: Vec<ServerId>,
}

/// What a guard grants a visit.
#[derive(Clone, Copy)]
pub struct Welcome {
    /// The lane that was asked for, or a step below it.
    pub lane: Lane,
    /// By the guard's clock, so that a wrong one at the client does not make it stand out.
    pub since_mark: Duration,
    /// About how many clients the network has online. It is sent as a power of two.
    pub crowd: u64,
    /// Whether the link opens without room for headlines. A guard on 0.6 never grants that.
    pub is_brief: bool,
}

/// Asks for a number whose hash under `challenge` starts with `bits` zero bits.
#[derive(Clone, Copy)]
struct Puzzle {
    bits: u8,
    challenge: [u8; 32],
}

/// The client's side. It returns once the link may start.
pub async fn enter(host: &Host, stream: &mut dyn Stream, lane: Lane) -> Result<(), LinkError> {
    send(stream, &[lane as u8]).await?;
    // A server that is no guard now hangs up.
    let no_guard = || io::Error::from(io::ErrorKind::InvalidData);
    let bits = match stream.read_u8().await.map_err(|_| no_guard())? {
        0 => return Ok(()),
        FULL => return Err(LinkError::Refused),
        byte if is_other_version(&[byte]) => Err(io::Error::from(io::ErrorKind::Unsupported))?,
        bits if bits > PUZZLE_BITS_MAX => return Err(no_guard().into()),
        bits => bits,
    };
    let mut puzzle = Puzzle { bits, challenge: [0; 32] };
    stream.read_exact(&mut puzzle.challenge).await?;
    let solve = move || (0..u64::MAX).find(|answer| puzzle.is_solved_by(*answer));
    send(stream, &host.blocking(solve).await.unwrap_or_default().to_le_bytes()).await?;
    if stream.read_u8().await? == 0 { Ok(()) } else { Err(LinkError::Refused) }
}

/// The client's side of a visit's link.
pub async fn visit(
    stream: &mut dyn Stream,
    asked: Lane,
    request: &Request,
) -> Result<Welcome, LinkError> {
    let flag = BRIEF * u8::from(request.wants_brief);
    send(stream, &[&[asked as u8][..], &request.encode()].concat()).await?;
    let answer = stream.read_u8().await.ok();
    let lane = asked.and_below().find(|it| Some(*it as u8) == answer).ok_or(LinkError::Refused)?;
    let since_mark = MARK.min(MARK_UNIT * stream.read_u8().await?.into());
    let last = stream.read_u8().await?;
    Ok(Welcome { lane, since_mark, crowd: 1 << (last & !flag).min(63), is_brief: last & flag != 0 })
}

/// Reads what follows the lane's byte in a request for a visit.
pub async fn request(stream: &mut dyn Stream) -> io::Result<Request> {
    let mut bytes = [0; Request::BYTES];
    stream.read_exact(&mut bytes).await?;
    Ok(Request::decode(&bytes))
}

/// The guard's only word before a visit's link starts.
pub async fn welcome(stream: &mut dyn Stream, welcome: Welcome) -> io::Result<()> {
    let since_mark = welcome.since_mark.div_duration_f32(MARK_UNIT) as u8;
    let last = welcome.crowd.max(1).ilog2() as u8 | (BRIEF * u8::from(welcome.is_brief));
    send(stream, &[welcome.lane as u8, since_mark, last]).await
}

/// Sets the client a puzzle, and fails unless it sends the answer.
pub async fn demand_work(host: &Host, stream: &mut dyn Stream, bits: u8) -> io::Result<()> {
    let puzzle = Puzzle { bits, challenge: host.random() };
    send(stream, &[&[bits][..], &puzzle.challenge].concat()).await?;
    let is_solved = puzzle.is_solved_by(stream.read_u64_le().await?);
    is_solved.then_some(()).ok_or(io::ErrorKind::InvalidData.into())
}

/// The guard's last word before the link starts.
pub async fn decide(stream: &mut dyn Stream, is_admitted: bool) -> io::Result<()> {
    send(stream, &[if is_admitted { 0 } else { FULL }]).await
}

async fn send(stream: &mut dyn Stream, bytes: &[u8]) -> io::Result<()> {
    stream.write_all(bytes).await?;
    stream.flush().await
}

impl Request {
    /// Its length on the wire.
    pub const BYTES: usize = 1 + 32 * USHERS_NAMED;

    fn encode(&self) -> Vec<u8> {
        let mut bytes = vec![self.age | (BRIEF * u8::from(self.wants_brief))];
        bytes.extend(self.ushers.iter().flat_map(ServerId::as_bytes));
        bytes.resize(Self::BYTES, 0);
        bytes
    }

    fn decode([first, ids @ ..]: &[u8; Self::BYTES]) -> Self {
        let ids = ids.as_chunks().0.iter().filter(|id| **id != [0; 32]);
        let ushers = ids.map(|id| ServerId(PublicKey(*id))).collect();
        Self { age: first & !BRIEF, wants_brief: first & BRIEF != 0, ushers }
    }
}

impl Puzzle {
    fn is_solved_by(&self, answer: u64) -> bool {
        let hash = blake3::keyed_hash(&self.challenge, &answer.to_le_bytes());
        let start = hash.as_bytes().first_chunk().expect("a hash has 32 bytes");
        u32::from_be_bytes(*start).leading_zeros() >= self.bits.into()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_request_has_one_length_and_names_three_ushers_at_most() {
        let request = |count| Request {
            age: 5,
            wants_brief: true,
            ushers: (1..=count).map(|it| ServerId(PublicKey([it; 32]))).collect(),
        };
        assert_eq!(request(1).encode(), [&[0x85][..], &[1; 32], &[0; 64]].concat());
        for count in 0..5 {
            let bytes = request(count).encode().try_into().unwrap();
            assert_eq!(Request::decode(&bytes), request(count.min(3)));
        }
    }
}
