//! Rich Text: groups in braces, with named groups for properties and embedded files.

use encoding_rs::{Encoding, WINDOWS_1252};

use crate::{
    Kind::{self, *},
    Reason::{Damaged, TooDeep, TooLarge},
    blacked::rtf::Shading,
    boxes::office_art,
    input::{Input, Result},
    metadata::hex,
    scan::Scan,
    sweep,
};

const FILE_BYTES_MAX: u64 = 16 << 20;
const DEPTH_MAX: usize = 1000;

/// A group takes as long as this many bytes of plain reading.
const GROUP_COST: u64 = 32;

/// What a group's text is.
#[derive(Clone, Copy, PartialEq)]
enum Holds {
    Content,
    Detail(Kind),
    Property,
    /// A number for [`packed_time`].
    PackedTime,
    /// A file, in hexadecimal.
    Hex,
    /// A wrapper around a file, in hexadecimal.
    Object,
}

struct Group {
    holds: Holds,
    bytes: Vec<u8>,
    /// What is already decoded of it. Unicode characters come by number, between the bytes.
    text: String,
    /// Whether it is marked as no part of the running text, as a bookmark's name is.
    is_aside: bool,
    /// Whether it lies in such a group, or in a table of styles or fonts.
    is_unprinted: bool,
}

impl Group {
    fn is_printed(&self) -> bool {
        self.holds == Holds::Content && !self.is_unprinted
    }

    fn push(
        &mut self,
        byte: u8,
        shading: &mut Shading,
        encoding: &'static Encoding,
        scan: &mut Scan,
    ) {
        self.bytes.push(byte);
        if self.is_printed() {
            shading.byte(byte, encoding, scan);
        }
    }
}

/// Checks a document.
pub fn scan(input: Input, scan: &mut Scan) -> Result {
    if input.len() > FILE_BYTES_MAX {
        // The properties are at the start. That the rest is cut off is no damage.
        let _ = self::scan(input.up_to(FILE_BYTES_MAX), scan);
        return Err(TooLarge);
    }
    let bytes = input.bytes()?;
    office_art::scan_rtf(&bytes, scan);
    let (mut rest, mut groups, mut encoding) = (&bytes[..], Vec::<Group>::new(), WINDOWS_1252);
    let mut shading = Shading::default();
    while let [byte, after @ ..] = rest {
        rest = after;
        if *byte == b'{' {
            scan.spend(GROUP_COST)?;
            shading.open();
            // A list's entries are groups of their own, but a picture's inner groups are settings.
            let holds = groups.last().map(|outer| outer.holds);
            let holds = holds.filter(|holds| !matches!(holds, Holds::Hex | Holds::Object));
            let (bytes, text, is_aside) = Default::default();
            let is_unprinted = groups.last().is_some_and(|outer| outer.is_unprinted);
            groups.push(Group {
                holds: holds.unwrap_or(Holds::Content),
                bytes,
                text,
                is_aside,
                is_unprinted,
            });
            if groups.len() > DEPTH_MAX {
                return Err(TooDeep);
            }
            continue;
        }
        let group = groups.last_mut().ok_or(Damaged)?;
        match byte {
            b'\\' => control(&mut rest, group, &mut encoding, &mut shading, scan)?,
            b'\r' | b'\n' => {}
            b'}' => {
                let inner = groups.pop().ok_or(Damaged)?;
                shading.close();
                // Each change of style starts a group, even inside an address.
                if let Some(outer) = groups.last_mut().filter(|outer| outer.holds == Holds::Content)
                    && inner.holds == Holds::Content
                    && !inner.is_aside
                {
                    scan.spend((inner.text.len() + inner.bytes.len()) as u64)?;
                    outer.text += &encoding.decode(&std::mem::take(&mut outer.bytes)).0;
                    outer.text += &inner.text;
                    outer.text += &encoding.decode(&inner.bytes).0;
                }
                finish(inner, encoding, scan);
                if groups.is_empty() {
                    shading.end(encoding, scan);
                    scan.file("data after the end", scan.input(rest));
                    return Ok(());
                }
            }
            _ => group.push(*byte, &mut shading, encoding, scan),
        }
    }
    groups.into_iter().for_each(|group| finish(group, encoding, scan));
    Err(Damaged)
}

/// Reads what follows a backslash.
fn control(
    rest: &mut &[u8],
    group: &mut Group,
    encoding: &mut &'static Encoding,
    shading: &mut Shading,
    scan: &mut Scan,
) -> Result {
    let word = take_while(rest, u8::is_ascii_alphabetic);
    if word.is_empty() {
        match *rest.split_off_first().ok_or(Damaged)? {
            b'\'' => {
                for byte in hex(rest.split_off(..2).ok_or(Damaged)?) {
                    group.push(byte, shading, encoding, scan);
                }
            }
            byte @ (b'\\' | b'{' | b'}') => group.push(byte, shading, encoding, scan),
            b'*' => {
                group.is_aside = true;
                group.is_unprinted = true;
            }
            _ => {}
        }
        return Ok(());
    }
    let digits = take_while(rest, |byte| byte.is_ascii_digit() || *byte == b'-');
    let number = str::from_utf8(digits).ok().and_then(|digits| digits.parse::<i32>().ok());
    let number = number.unwrap_or(0);
    *rest = rest.strip_prefix(b" ").unwrap_or(rest);
    shading.control(word, number, encoding, scan);
    match word {
        b"stylesheet" | b"fonttbl" => group.is_unprinted = true,
        b"ansicpg" => *encoding = codepage::to_encoding(number as u16).unwrap_or(WINDOWS_1252),
        b"u" => {
            group.text += &encoding.decode(&std::mem::take(&mut group.bytes)).0;
            if let Some(character) = char::from_u32((number as u16).into()) {
                group.text.push(character);
                if group.is_printed() {
                    shading.character(character, encoding, scan);
                }
            }
            // Skips the stand-in for readers without Unicode.
            *rest = match *rest {
                [b'\\', b'\'', _, _, after @ ..] | [b'?', after @ ..] => after,
                other => other,
            };
        }
        b"bin" => {
            let raw = rest.split_off(..number.max(0) as usize).ok_or(Damaged)?;
            group.bytes.extend(data_encoding::HEXLOWER.encode(raw).bytes());
            if group.holds != Holds::Hex {
                group.holds = Holds::Object;
            }
        }
        b"par" | b"line" | b"tab" | b"cell" if group.holds == Holds::Content => {
            group.bytes.push(b'\n');
        }
        b"revdttm" | b"revdttmdel" | b"crdate" | b"prdate" | b"srdate" | b"trdate" | b"mvdate" => {
            packed_time(number.into(), scan)
        }
        b"yr" if number == 0 => group.holds = Holds::Content,
        b"yr" | b"mo" | b"dy" | b"hr" | b"min" | b"sec" if group.holds == Holds::Detail(Time) => {
            let before = match word {
                b"yr" => "",
                b"mo" | b"dy" => "-",
                b"hr" => " ",
                _ => ":",
            };
            group.text += &format!("{before}{number:02}");
        }
        _ => group.holds = holds(word).unwrap_or(group.holds),
    }
    Ok(())
}

fn holds(word: &[u8]) -> Option<Holds> {
    Some(match word {
        b"author" => Holds::Detail(Author),
        b"operator" => Holds::Detail(Editor),
        b"manager" => Holds::Detail(Person),
        b"company" => Holds::Detail(Organisation),
        b"atnauthor" | b"atnid" | b"revtbl" | b"protusertbl" => Holds::Detail(Commenter),
        b"creatim" | b"revtim" | b"printim" | b"buptim" => Holds::Detail(Time),
        b"atndate" => Holds::PackedTime,
        b"info" | b"userprops" | b"docvar" | b"template" => Holds::Property,
        b"pict" | b"themedata" | b"colorschememapping" | b"svb" => Holds::Hex,
        b"objdata" | b"datastore" => Holds::Object,
        _ => return None,
    })
}

fn finish(group: Group, encoding: &'static Encoding, scan: &mut Scan) {
    let text = || group.text.clone() + &encoding.decode(&group.bytes).0;
    match group.holds {
        Holds::Content => sweep::text(text().as_bytes(), scan),
        Holds::Detail(kind) => scan.add(kind, text().trim_end_matches(';')),
        Holds::Property => scan.field("property", &text()),
        Holds::PackedTime => match text().trim().parse() {
            Ok(number) => packed_time(number, scan),
            Err(_) => scan.add(Time, &text()),
        },
        Holds::Hex => scan.part("embedded file", |scan| {
            scan.unpack(&hex(&group.bytes)[..], super::document_part)
        }),
        Holds::Object => {
            scan.part("embedded object", |scan| scan.unpack(&hex(&group.bytes)[..], object))
        }
    }
}

/// Reports the time of a comment or a change, which is packed into bits. One with no day is blank.
fn packed_time(number: i64, scan: &mut Scan) {
    let [minute, hour, day, month, year] = [(0, 6), (6, 5), (11, 5), (16, 4), (20, 9)]
        .map(|(at, bits)| number >> at & ((1 << bits) - 1));
    if day != 0 {
        scan.add(Time, &format!("{}-{month:02}-{day:02} {hour:02}:{minute:02}", 1900 + year));
    }
}

/// An object: a version, a format, three names, its own data, then a picture of it.
fn object(mut input: Input, scan: &mut Scan) -> Result {
    let whole = input;
    let mut own_data = || {
        input.split(8)?;
        for _ in 0..3 {
            sweep::strings(input.counted(4)?, scan)?;
        }
        input.counted(4)
    };
    match own_data() {
        Ok(data) => scan.file("", data),
        Err(_) => scan.unknown("", whole),
    }
    sweep::bytes(input, scan)
}

fn take_while<'a>(rest: &mut &'a [u8], keep: impl Fn(&u8) -> bool) -> &'a [u8] {
    let (front, after) = rest.split_at(rest.iter().take_while(|byte| keep(byte)).count());
    *rest = after;
    front
}
