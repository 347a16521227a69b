//! The state of one file's check: where in the file it is, and what it has found.

use std::{
    collections::{BTreeMap, BTreeSet},
    io::{self, Read},
    net::IpAddr,
    ops::Range,
};

use serde::{Deserialize, Serialize};
use shelf_format::{printable::printable, secrets};
use shelf_unpack::{GAVE_UP, Sought};

use crate::{
    Detail, Kind, Reason, Report, Unread,
    formats::{self, Format},
    input::{Input, Result, WorkLimit},
    names,
    secrets::Searched,
    sweep,
};

/// How many files deep the check goes, the user's own file not counted.
const DEPTH_MAX: usize = 8;
/// The most that the unpacked parts, from the outermost to the current one, may hold together.
const UNPACKED_BYTES_MAX: u64 = 48 << 20;
/// Setting up a decompressor costs about as much as reading this many bytes.
const UNPACK_COST: u64 = 2 << 10;
/// And so does reporting a detail or entering a part.
const REPORT_COST: u64 = 128;
/// The most values of one kind, and the most unread parts, that a report lists.
const LIST_LEN_MAX: usize = 1000;
/// The most that the values of one kind may hold together.
const LIST_BYTES_MAX: usize = 2 << 20;
/// The name of a part or a field is cut past this.
const NAME_CHARS_MAX: usize = 160;

/// What a check says while it runs, so that it is not lost if the check breaks off.
#[derive(Serialize, Deserialize)]
pub enum Finding {
    /// The name of the file's format.
    Format(String),
    /// A kind, a value, and the part that holds it.
    Detail(Kind, String, String),
    /// The file is a video of so many bytes a second.
    VideoRate(u64),
    /// A pass, or another of our own secrets.
    Secret,
}

/// What a format's reader reports to.
pub struct Scan<'a> {
    work_limit: &'a WorkLimit,
    tell: &'a dyn Fn(Finding),
    /// The names of the parts that lead to the current one.
    path: Vec<String>,
    depth: usize,
    unpacked_bytes: u64,
    /// For each kind and value, the part where it was first seen.
    details: BTreeMap<Kind, BTreeMap<String, String>>,
    listed_bytes: BTreeMap<Kind, usize>,
    /// The earliest and the latest time of the members of archives.
    member_times: Option<[String; 2]>,
    unread: BTreeSet<Unread>,
    /// Set if it looks for our own secrets, and not for details.
    sought: Option<Sought>,
    /// Whether damage or a limit has kept a part of the current file from being read.
    has_missed: bool,
    video_rate: Option<u64>,
}

impl<'a> Scan<'a> {
    /// Checks the user's file.
    pub fn run(file: Input, work_limit: &'a WorkLimit, tell: &'a dyn Fn(Finding)) -> Report {
        let Ok(Some(format)) = formats::identify(file) else { return Report::default() };
        tell(Finding::Format(format.name.into()));
        let mut scan = Self::new(work_limit, tell, None);
        scan.part("", |scan| (format.scan)(file, scan));
        scan.member_times.take().iter().flatten().for_each(|time| scan.add(Kind::Time, time));
        // A parser may take a read that failed for a part that is absent.
        if work_limit.is_spent() {
            scan.unread("", Reason::TooLarge);
        }
        let details = scan.details.into_iter().flat_map(|(kind, values)| {
            values.into_iter().map(move |(value, part)| Detail { kind, value, part })
        });
        Report {
            format: Some(format.name),
            details: details.collect(),
            unread: scan.unread.into_iter().collect(),
            video_rate: scan.video_rate,
        }
    }

    /// A check that has not begun.
    pub fn new(
        work_limit: &'a WorkLimit,
        tell: &'a dyn Fn(Finding),
        sought: Option<Sought>,
    ) -> Self {
        let (path, details, listed_bytes, member_times, unread) = Default::default();
        Self {
            work_limit,
            tell,
            path,
            depth: 0,
            unpacked_bytes: 0,
            details,
            listed_bytes,
            member_times,
            unread,
            sought,
            has_missed: false,
            video_rate: None,
        }
    }

    /// Whether it looks for our own secrets, and not for details.
    pub fn seeks_secrets(&self) -> bool {
        self.sought.is_some()
    }

    /// If it looks for secrets, it does so in these decoded bytes, and says that it has.
    pub fn seek_secrets(&self, bytes: &[u8]) -> bool {
        if self.sought.is_some_and(|it| it.search().finds_in(bytes)) {
            (self.tell)(Finding::Secret);
        }
        self.seeks_secrets()
    }

    /// If it looks for secrets, it does so in all that is packed in `stream`, whatever its format.
    pub fn seek_packed(&mut self, stream: &mut dyn Read) {
        let Some(sought) = self.sought else { return };
        let tell = self.tell;
        // A part and its format take a level each. Deeper down only decompressors are run.
        let has_opened_all = if self.depth + 2 > DEPTH_MAX {
            let outcome = shelf_unpack::packs_secret(stream, sought);
            if matches!(outcome, Ok(true)) {
                tell(Finding::Secret);
            }
            !outcome.is_err_and(|error| error.kind() == GAVE_UP)
        } else {
            let stream = &mut sought.watch(stream, || tell(Finding::Secret));
            shelf_unpack::for_each_part(stream, self.depth, &mut |name, part| {
                let name = String::from_utf8_lossy(name);
                self.nested("", |scan| {
                    scan.unpack(part, |file, scan| {
                        scan.file(&name, file);
                        Ok(())
                    })
                });
            })
        };
        if !has_opened_all {
            // The search has given up, as it does when its work is spent.
            let _ = self.spend(u64::MAX);
        }
    }

    /// Reads a file of a known format. Damage or a limit does not end a search for secrets.
    pub fn in_format(&mut self, format: &Format, file: Input) -> Result {
        let outer = std::mem::take(&mut self.has_missed);
        let outcome = (format.scan)(file, self);
        if outcome.is_err() || self.has_missed {
            self.seek_packed(&mut file.reader());
        }
        self.has_missed = outer;
        outcome
    }

    /// Reports a detail. Blank ones are dropped.
    pub fn add(&mut self, kind: Kind, value: &str) {
        if self.seek_secrets(value.as_bytes()) || self.spend(REPORT_COST).is_err() {
            return;
        }
        if !has_writing(value) {
            return;
        }
        let listed_bytes = self.listed_bytes.entry(kind).or_default();
        let value = (value.len() <= LIST_BYTES_MAX).then(|| one_line(value));
        let values = self.details.entry(kind).or_default();
        if value.as_ref().is_some_and(|value| values.contains_key(value)) {
            return;
        }
        if let Some(value) = value
            && values.len() < LIST_LEN_MAX
            && *listed_bytes + value.len() <= LIST_BYTES_MAX
        {
            *listed_bytes += value.len();
            let part = self.path.join(" > ");
            (self.tell)(Finding::Detail(kind, value.clone(), part.clone()));
            values.insert(value, part);
        } else {
            self.unread.insert(Unread { part: kind.label().into(), reason: Reason::TooMany });
        }
    }

    /// Notes a video's bytes a second, if that is the user's own file.
    pub fn video_rate(&mut self, rate: u64) {
        if self.is_outermost() {
            self.video_rate = Some(rate);
            (self.tell)(Finding::VideoRate(rate));
        }
    }

    /// Notes when a member of an archive was changed. Only the earliest and latest are reported.
    pub fn member_time(&mut self, time: String) {
        let [earliest, latest] = self.member_times.take().unwrap_or([time.clone(), time.clone()]);
        self.member_times = Some([earliest.min(time.clone()), latest.max(time)]);
    }

    /// Reports a field of metadata. One of unknown name is shown too, unless it is a mere setting.
    pub fn field(&mut self, name: &str, value: &str) {
        if self.seek_secrets(value.as_bytes()) {
            return;
        }
        sweep::text(value.as_bytes(), self);
        match names::kind_of(name) {
            // A latitude or longitude on its own.
            Some(Kind::Position) if name.ends_with("itude") => {
                self.add(Kind::Position, &format!("{name} {value}"))
            }
            kind if names::is_coordinates(value, kind == Some(Kind::Place)) => {
                self.add(Kind::Position, value)
            }
            Some(kind) => self.add(kind, value),
            None if value.trim().parse::<IpAddr>().is_ok() && !names::is_measure(name) => {
                self.add(Kind::NetworkAddress, value);
            }
            None if !has_writing(value) || names::is_setting(name, value) => {}
            None => {
                self.add(Kind::Text, &format!("{}: {}", cut(name, NAME_CHARS_MAX), value.trim()))
            }
        }
    }

    /// Lists a part of the current one as unread. An empty name means the current one.
    pub fn unread(&mut self, name: &str, reason: Reason) {
        self.has_missed |= !matches!(reason, Reason::UnknownFormat | Reason::Encrypted);
        // Once the work limit is spent every read fails, and `run` says so once.
        let unread = if self.work_limit.is_spent() {
            Unread { part: String::new(), reason: Reason::TooLarge }
        } else if self.unread.len() >= LIST_LEN_MAX {
            Unread { part: "further parts".into(), reason: Reason::TooMany }
        } else {
            let name = Some(shorten(name)).filter(|name| !name.is_empty());
            let path: Vec<_> = self.path.iter().cloned().chain(name).collect();
            Unread { part: path.join(" > "), reason }
        };
        self.unread.insert(unread);
    }

    /// Reads a part. If that fails, the part is listed as unread and the check goes on.
    pub fn part(&mut self, name: &str, read: impl FnOnce(&mut Self) -> Result) {
        if self.spend(REPORT_COST).is_err() {
            return;
        }
        let outer = self.path.len();
        self.path.extend(Some(shorten(name)).filter(|name| !name.is_empty()));
        if let Err(reason) = read(self) {
            self.unread("", reason);
        }
        self.path.truncate(outer);
    }

    /// Reads a part that may contain its like. All recursion across formats goes through here.
    pub fn nested(&mut self, name: &str, read: impl FnOnce(&mut Self) -> Result) {
        if self.depth >= DEPTH_MAX {
            return self.unread(name, Reason::TooDeep);
        }
        self.depth += 1;
        self.part(name, read);
        self.depth -= 1;
    }

    /// Checks a file inside this one. If its format is unknown, it is swept and listed as unread.
    pub fn file(&mut self, name: &str, input: Input) {
        self.part(name, |scan| {
            // Some secrets are known by their file's name or start, which the outer search cannot see.
            if let Some(sought) = scan.sought {
                let name = scan.path.last().map_or("", String::as_str);
                if sought.is(name.as_bytes(), &input.up_to(Sought::BARE_BYTES as u64 + 1).bytes()?)
                {
                    (scan.tell)(Finding::Secret);
                }
                let start = input.up_to(secrets::RECORD_HEAD_BYTES as u64).bytes()?;
                let end = secrets::first_record_end(&start).unwrap_or(0);
                scan.seek_secrets(&input.up_to(end as u64).bytes()?);
            }
            if !scan.known_file(input)? {
                scan.unknown("", input);
            }
            Ok(())
        });
    }

    /// Checks `input` as a file inside this one, if it has a known format.
    pub fn known_file(&mut self, input: Input) -> Result<bool> {
        let Some(format) = formats::identify(input)? else { return Ok(false) };
        self.nested("", |scan| scan.in_format(format, input));
        Ok(true)
    }

    /// Sweeps a part of unknown layout and lists it as unread, unless it is only padding.
    pub fn unknown(&mut self, name: &str, input: Input) {
        self.part(name, |scan| {
            if input.is_padding()? {
                return Ok(());
            }
            sweep::bytes(input, scan)?;
            Err(Reason::UnknownFormat)
        });
    }

    /// Lists whatever none of `ranges` covers, such as data that was deleted but not overwritten.
    /// Gaps of up to `slack` bytes are taken for alignment.
    pub fn leftovers(&mut self, input: Input, mut ranges: Vec<Range<u64>>, slack: u64) {
        ranges.sort_unstable_by_key(|range| range.start);
        let mut covered = 0;
        for range in ranges.into_iter().chain(Some(input.len()..input.len())) {
            let gap = range.start.min(input.len()).saturating_sub(covered);
            if gap > slack
                && let Ok(gap) = input.slice(covered, gap)
            {
                self.file("leftover data", gap);
            }
            covered = covered.max(range.end);
        }
    }

    /// Unpacks `packed` into memory and reads it. If it is cut short, its start is still read.
    pub fn unpack(
        &mut self,
        packed: impl Read,
        read: impl FnOnce(Input, &mut Self) -> Result,
    ) -> Result {
        self.work_limit.spend(UNPACK_COST)?;
        let room = UNPACKED_BYTES_MAX.saturating_sub(self.unpacked_bytes);
        let mut bytes = Vec::new();
        let (sought, tell) = (self.sought.unwrap_or_default(), self.tell);
        let packed = sought.watch(self.metered(packed), move || tell(Finding::Secret));
        let mut packed = Searched::new(packed, self.sought);
        let unpacked = packed.by_ref().take(room + 1).read_to_end(&mut bytes);
        let len = bytes.len() as u64;
        let listed = (len > room).then(|| self.unread.clone());
        self.unpacked_bytes += len;
        let outcome = read(Input::of_memory(&bytes, self.work_limit), self);
        self.unpacked_bytes -= len;
        if len > room {
            self.seek_packed(&mut io::Cursor::new(bytes).chain(&mut packed));
        }
        if packed.holds_secret() {
            (self.tell)(Finding::Secret);
        }
        if let Some(listed) = listed {
            // What looked damaged may only be where the part was cut.
            self.unread = listed;
            return if self.seeks_secrets() { Ok(()) } else { Err(Reason::TooLarge) };
        }
        unpacked?;
        outcome
    }

    /// Pays for work that reads little but takes long.
    pub fn spend(&self, bytes: u64) -> Result {
        self.work_limit.spend(bytes)
    }

    /// A reader whose output is paid for from the work limit.
    pub fn metered<R: Read>(&self, reader: R) -> impl Read + use<'a, R> {
        Metered { reader, work_limit: self.work_limit }
    }

    /// `bytes` as input to a parser. Use [`Self::unpack`] for a copy that may be large.
    pub fn input<'b>(&self, bytes: &'b [u8]) -> Input<'b>
    where
        'a: 'b,
    {
        self.seek_secrets(bytes);
        Input::of_memory(bytes, self.work_limit)
    }

    /// Whether the current part belongs to the user's own file, not to one inside it.
    pub fn is_outermost(&self) -> bool {
        self.depth == 0
    }
}

/// Letters that could not be decoded count, since they may be a name.
fn has_writing(text: &str) -> bool {
    text.contains(|it: char| it.is_alphanumeric() || it == char::REPLACEMENT_CHARACTER)
}

/// `text` on one line that is safe for a terminal.
fn one_line(text: &str) -> String {
    let is_blank = |character: char| character.is_whitespace() || character == '\0';
    let words: Vec<_> = text.split(is_blank).filter(|word| !word.is_empty()).collect();
    // A backslash stays single, since Windows paths are full of them.
    let pieces: Vec<_> = words.join(" ").split('\\').map(printable).collect();
    pieces.join("\\")
}

/// A part's name on one short line.
fn shorten(name: &str) -> String {
    let start = cut(name, NAME_CHARS_MAX);
    one_line(start) + if start.len() < name.len() { "…" } else { "" }
}

fn cut(text: &str, chars: usize) -> &str {
    text.char_indices().nth(chars).map_or(text, |(end, _)| &text[..end])
}

struct Metered<'a, R> {
    reader: R,
    work_limit: &'a WorkLimit,
}

impl<R: Read> Read for Metered<'_, R> {
    fn read(&mut self, buffer: &mut [u8]) -> std::io::Result<usize> {
        let count = self.reader.read(buffer)?;
        self.work_limit.spend(count as u64).map_err(|_| std::io::ErrorKind::FileTooLarge)?;
        Ok(count)
    }
}
