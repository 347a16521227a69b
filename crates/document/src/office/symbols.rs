//! Fonts such as Symbol and Wingdings, which draw other signs than the letters that are stored.

use std::{io::Cursor, ops::RangeInclusive, sync::LazyLock};

use office_oxide::{
    core::{
        opc::{OpcWriter, PartName},
        relationships::rel_types::OFFICE_DOCUMENT,
    },
    docx::DocxDocument,
};

/// The fonts whose signs are known, in small letters and without spaces.
const KNOWN: [&str; 5] = ["symbol", "wingdings", "wingdings2", "wingdings3", "webdings"];
/// Other common fonts of signs, named in the same way.
const UNKNOWN: [&str; 9] = [
    "bookshelfsymbol7",
    "dingbats",
    "itczapfdingbats",
    "marlett",
    "monotypesorts",
    "msoutlook",
    "msreferencespecialty",
    "mtextra",
    "zapfdingbats",
];
/// The codes at which such a font has signs.
const CODES: RangeInclusive<u8> = 0x21..=0xff;
/// Office stores a sign as its code, or as its code added to this.
const PRIVATE_BASE: u32 = 0xf000;
/// These characters have no meaning without their font.
const PRIVATE: RangeInclusive<char> = '\u{e000}'..='\u{f8ff}';
/// Signs that few computers can draw or few people type, and the usual one with the same sense.
const USUAL: [(&str, char); 6] =
    [("🗹", '☑'), ("🗵🗷⮽⌧", '☒'), ("◻□⬜🞎🞏🞐", '☐'), ("🗸", '✓'), ("🗴🗶", '✗'), ("−", '-')];
/// The bullets that say something about their item.
const TELLING_BULLETS: &str = "☐☑☒✓✔✅✗✘❌";

#[derive(Clone, Copy, Default, PartialEq)]
pub enum Font {
    /// It draws the letters that are stored.
    #[default]
    Ordinary,
    /// By its place in [`KNOWN`].
    Known(u8),
    Unknown,
}

impl Font {
    pub fn named(name: &str) -> Self {
        let letters = name.chars().filter(|it| it.is_alphanumeric());
        let name = String::from_iter(letters).to_lowercase();
        match KNOWN.iter().position(|it| *it == name) {
            Some(place) => Self::Known(place as u8),
            None if UNKNOWN.contains(&&*name) => Self::Unknown,
            None => Self::Ordinary,
        }
    }

    /// What the font draws for `stored`, if that is known.
    pub fn read(self, stored: char) -> Option<char> {
        static SIGNS: LazyLock<Vec<char>> = LazyLock::new(|| library_signs().unwrap_or_default());
        if self == Self::Ordinary || stored.is_whitespace() {
            return (!PRIVATE.contains(&stored)).then_some(stored);
        }
        match (self, code_of(stored)) {
            (_, Some(b' ')) => Some(' '),
            (Self::Known(font), Some(code)) if CODES.contains(&code) => {
                let place = usize::from(font) * CODES.len() + usize::from(code - CODES.start());
                let sign = *SIGNS.get(place).filter(|it| **it != char::REPLACEMENT_CHARACTER)?;
                let usual = USUAL.iter().find(|(rare, _)| rare.contains(sign));
                Some(usual.map_or(sign, |(_, usual)| *usual))
            }
            (_, Some(_)) => None,
            // The program takes it from another font.
            (_, None) => Self::Ordinary.read(stored),
        }
    }

    /// What stands before an item of a list whose bullet is stored as `stored`.
    pub fn bullet(self, stored: &str) -> String {
        let sign = stored.chars().next().and_then(|it| self.read(it));
        sign.filter(|it| TELLING_BULLETS.contains(*it)).unwrap_or('•').into()
    }
}

/// The fonts of a stretch of text. Office chooses among them for each character.
#[derive(Clone, Copy, Default, PartialEq)]
pub struct SymbolFonts {
    pub ascii: Font,
    pub beyond_ascii: Font,
    /// Slides name one just for the private characters.
    pub private: Font,
}

impl SymbolFonts {
    /// One font for all characters.
    pub fn named(name: &str) -> Self {
        let font = Font::named(name);
        Self { ascii: font, beyond_ascii: font, private: font }
    }

    /// What is drawn for `stored`, if that is known.
    pub fn read(self, stored: char) -> Option<char> {
        let font = if PRIVATE.contains(&stored) {
            let all = [self.private, self.beyond_ascii, self.ascii];
            all.into_iter().find(|it| *it != Font::Ordinary).unwrap_or_default()
        } else if stored.is_ascii() {
            self.ascii
        } else {
            self.beyond_ascii
        };
        font.read(stored)
    }
}

/// The place in a font of signs that `stored` stands for.
fn code_of(stored: char) -> Option<u8> {
    let number = u32::from(stored);
    if let Ok(code) = u8::try_from(number.checked_sub(PRIVATE_BASE).unwrap_or(number)) {
        return Some(code);
    }
    let stored = stored.to_string();
    let (bytes, _, is_lacking) = encoding_rs::WINDOWS_1252.encode(&stored);
    bytes.first().copied().filter(|_| !is_lacking)
}

/// The sign at each of [`CODES`] in each of [`KNOWN`], or U+FFFD where there is none.
///
/// The library has Unicode's and Adobe's tables, but uses them only while it reads a file. So it
/// is given a file that holds every sign once.
fn library_signs() -> Option<Vec<char>> {
    const WORD: &str = "http://schemas.openxmlformats.org/wordprocessingml/2006/main";
    const KIND: &str =
        "application/vnd.openxmlformats-officedocument.wordprocessingml.document.main+xml";
    let mut body = format!("<w:document xmlns:w='{WORD}'><w:body><w:p><w:r>");
    for font in KNOWN {
        for code in CODES {
            let stored = PRIVATE_BASE + u32::from(code);
            body += &format!("<w:sym w:font='{font}' w:char='{stored:X}'/>");
        }
    }
    body += "</w:r></w:p></w:body></w:document>";
    let mut file = OpcWriter::new(Cursor::new(Vec::new())).ok()?;
    file.add_part(&PartName::new("/word/document.xml").ok()?, KIND, body.as_bytes()).ok()?;
    file.add_package_rel(OFFICE_DOCUMENT, "word/document.xml");
    let text = DocxDocument::from_reader(file.finish().ok()?).ok()?.plain_text();
    let signs = Vec::from_iter(text.trim_end_matches('\n').chars());
    (signs.len() == KNOWN.len() * CODES.len()).then_some(signs)
}
