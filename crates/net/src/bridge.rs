//! What a guard signs for a bridge: the line that readers are given, and the bridge's own ticket.

use std::{fmt, io, pin::pin, time::Duration};

use data_encoding::BASE32_NOPAD_NOCASE as LETTERS;
use futures::{FutureExt, future::select_ok};
use serde::{Deserialize, Serialize};
use shelf_format::signing::Signature;
use tokio::io::{AsyncReadExt, AsyncWriteExt};

use crate::{
    host::Stream,
    identity::{Identity, ServerId},
    obstacle::{Obstacle, Obstacles},
    roster::{Directory, House, WebAddress},
    source::{Bridge, Source},
    time::{sleep, timeout},
    wire,
};

/// More than anyone is handed.
pub const LINES_MAX: usize = 64;
pub const URL_BYTES_MAX: usize = 400;
const PREFIX: &str = "lanternshelf-bridge-";
const VERSION: &str = "1:";
const LINE_LABEL: &str = "lanternshelf 6 bridge line";
const TICKET_LABEL: &str = "lanternshelf 6 bridge ticket";
/// Each further bridge of a guard is tried this much later.
const NEXT_AFTER: Duration = Duration::from_secs(1);
/// A bridge or proxy that has not answered by then is named, while its dial goes on.
pub const SILENT_AFTER: Duration = Duration::from_secs(7);
/// Five bytes make eight letters.
const GROUP: (usize, usize) = (5, 8);

/// A guard's word that this web address leads to it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Line {
    guard: ServerId,
    signature: Signature,
    url: String,
}

/// Why some text gives no bridges.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum LineError {
    #[error("it has no bridge's line. One begins with {PREFIX}{VERSION}")]
    None,
    #[error("its bridge line number {0} is cut short or altered. Copy it again")]
    Damaged(usize),
    #[error("its bridge line number {0} is for another version of Lanternshelf")]
    Version(usize),
    #[error("it has over {LINES_MAX} bridge lines. Three are enough")]
    TooMany,
    #[error(
        "none of these bridges leads to a guard in your network file. Get other bridges, or a \
         newer network file"
    )]
    NoGuard,
}

impl Line {
    pub fn new(guard: &Identity, url: String) -> Self {
        Self { guard: ServerId::of(guard), signature: guard.sign(LINE_LABEL, url.as_bytes()), url }
    }

    pub fn guard(&self) -> ServerId {
        self.guard
    }

    /// The WebSocket's address. Its path is the bridge's secret.
    pub fn url(&self) -> &str {
        &self.url
    }

    /// Every line in `text`, which mail may have wrapped, quoted or put words around.
    pub fn find_all(text: &str) -> Result<Vec<Self>, LineError> {
        let is_kept = |it: &char| it.is_ascii_alphanumeric() || "-:".contains(*it);
        let text = String::from_iter(text.chars().filter(is_kept)).to_ascii_lowercase();
        let mut lines = Vec::new();
        for (number, rest) in text.split(PREFIX).enumerate().skip(1) {
            if number > LINES_MAX {
                return Err(LineError::TooMany);
            }
            let rest = rest.strip_prefix(VERSION).ok_or(LineError::Version(number))?;
            let line = Self::at_start_of(rest).ok_or(LineError::Damaged(number))?;
            if !lines.contains(&line) {
                lines.push(line);
            }
        }
        if lines.is_empty() { Err(LineError::None) } else { Ok(lines) }
    }

    /// Fails if there are lines, and none leads to a guard of this network.
    pub fn ensure_usable(lines: &[Self], directory: &Directory) -> Result<(), LineError> {
        let roster = directory.current();
        let house = |line: &Self| roster.admitted(&line.guard).map(|it| it.house);
        let has_guard = lines.iter().any(|line| house(line) == Some(House::Guard));
        if has_guard || lines.is_empty() { Ok(()) } else { Err(LineError::NoGuard) }
    }

    /// A line says how long it is, so whatever follows it is ignored.
    fn at_start_of(text: &str) -> Option<Self> {
        let letters = text.bytes().take_while(|it| matches!(it, b'a'..=b'z' | b'2'..=b'7')).count();
        let bytes = LETTERS.decode(&text.as_bytes()[..letters - letters % GROUP.1]).ok()?;
        let (line, _) = postcard::take_from_bytes::<Self>(&bytes).ok()?;
        let is_signed = line.guard.signed(LINE_LABEL, line.url.as_bytes(), &line.signature);
        (is_signed && line.url.len() <= URL_BYTES_MAX).then_some(line)
    }
}

impl fmt::Display for Line {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let mut bytes = wire::encode(self);
        bytes.resize(bytes.len().next_multiple_of(GROUP.0), 0);
        write!(f, "{PREFIX}{VERSION}{}", LETTERS.encode(&bytes).to_ascii_lowercase())
    }
}

/// Tries `through` on the address of each of `lines` that leads to `guard`.
/// Silence is noted in `obstacles`, since the caller gives up before any error comes.
pub async fn dial<'a, T, F: Future<Output = io::Result<T>>>(
    lines: &'a [Line],
    guard: ServerId,
    obstacles: &Obstacles,
    through: impl Fn(&'a str) -> F,
) -> io::Result<T> {
    let urls = || lines.iter().filter(|line| line.guard == guard).map(|line| &*line.url);
    let sites = urls().filter_map(|url| Some(url.parse::<WebAddress>().ok()?.host().to_string()));
    let sites = Vec::from_iter(sites);
    let tries = urls().map(through).collect();
    let mut dial = pin!(first_to_succeed(tries, NEXT_AFTER));
    if let Ok(outcome) = timeout(SILENT_AFTER, &mut dial).await {
        return outcome;
    }
    let text = format!("the bridge at {} does not answer", sites.join(" or "));
    let silence = Obstacle::coded("warning-bridge-silent", &[("site", &sites.join(" / "))], &text);
    obstacles.note::<()>(guard, &Err(silence), false);
    dial.await
}

/// Starts the tries `gap` apart, and gives the last error if all fail.
pub async fn first_to_succeed<T>(
    tries: Vec<impl Future<Output = io::Result<T>>>,
    gap: Duration,
) -> io::Result<T> {
    if tries.is_empty() {
        return Err(io::ErrorKind::NotFound.into());
    }
    let spaced = (0..).zip(tries).map(|(turn, it)| Box::pin(sleep(gap * turn).then(|()| it)));
    Ok(select_ok(Vec::from_iter(spaced)).await?.0)
}

/// A secret by which a guard knows its own bridge, and the share that it gave it. The guard keeps
/// no list, so its disk shows no bridge.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Ticket {
    pub bridge: Bridge,
    proof: [u8; 32],
}

/// What a bridge says before each reader's connection: its ticket, and a stand-in for the address.
type Introduction = (Ticket, [u8; 16]);
const INTRODUCTION_BYTES: usize = 8 + 1 + 32 + 16;

impl Ticket {
    pub fn new(guard: &Identity, bridge: Bridge) -> Self {
        let key = blake3::derive_key(TICKET_LABEL, guard.expose_seed());
        Self { bridge, proof: blake3::keyed_hash(&key, &wire::encode(&bridge)).into() }
    }

    /// Tells the guard that what follows is from `reader`. `mask` keeps the address from it.
    pub async fn introduce(
        &self,
        reader: Source,
        mask: &[u8; 32],
        guard: &mut dyn Stream,
    ) -> io::Result<()> {
        let introduction: Introduction = (*self, reader.masked(mask));
        guard.write_all(&wire::encode(&introduction)).await?;
        guard.flush().await
    }

    /// Reads an introduction, and fails unless `guard` made its ticket.
    pub async fn check(guard: &Identity, bridge: &mut dyn Stream) -> io::Result<Source> {
        let mut bytes = [0; INTRODUCTION_BYTES];
        bridge.read_exact(&mut bytes).await?;
        let (ticket, reader): Introduction = wire::decode(&bytes).map_err(io::Error::other)?;
        // Hashes are compared in constant time.
        match blake3::Hash::from(Self::new(guard, ticket.bridge).proof) == ticket.proof {
            true => Ok(Source::behind(ticket.bridge, reader)),
            false => Err(io::ErrorKind::PermissionDenied.into()),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn line(number: u8) -> Line {
        let url = format!("wss://example.org/{}", "x".repeat(number.into()));
        Line::new(&Identity::from_seed([number; 32]), url)
    }

    #[tokio::test(start_paused = true)]
    async fn b1112_a_silent_bridge_is_named_though_its_dial_is_given_up() {
        let (lines, obstacles) = ([line(3)], Obstacles::default());
        let silent =
            dial(&lines, lines[0].guard, &obstacles, |_| std::future::pending::<io::Result<()>>());
        assert!(timeout(2 * SILENT_AFTER, silent).await.is_err());
        assert_eq!(obstacles.list()[0].text, "the bridge at example.org does not answer");
    }

    #[test]
    fn lines_are_found_as_mail_delivers_them() {
        let lines = [1, 2, 3, 4, 5].map(line);
        let wrap = |line: &Line| {
            let text = line.to_string();
            let rows = text.as_bytes().chunks(60).map(|it| str::from_utf8(it).unwrap());
            Vec::from_iter(rows).join("\r\n> ")
        };
        let mail =
            format!("Try these:\n> {} and then me.", lines.each_ref().map(wrap).join(" or "));
        assert_eq!(Line::find_all(&mail).unwrap(), lines);
        assert_eq!(Line::find_all(&mail.to_uppercase().repeat(2)).unwrap(), lines);
    }

    #[test]
    fn no_altered_or_shortened_line_is_taken_or_passed_over() {
        let (sound, text) = (line(1), line(2).to_string());
        // The last group may be padding.
        for at in PREFIX.len() + VERSION.len()..text.len() - GROUP.1 {
            let other = if &text[at..=at] == "a" { "b" } else { "a" };
            for bad in [[&text[..at], other, &text[at + 1..]].concat(), text[..at].to_owned()] {
                assert_eq!(Line::find_all(&format!("{sound}\n{bad}")), Err(LineError::Damaged(2)));
            }
        }
        assert_eq!(Line::find_all("obfs4 192.0.2.1:443"), Err(LineError::None));
        assert_eq!(Line::find_all(&text.replace("-1:", "-2:")), Err(LineError::Version(1)));
        assert_eq!(Line::find_all(&text.repeat(LINES_MAX + 1)), Err(LineError::TooMany));
    }
}
