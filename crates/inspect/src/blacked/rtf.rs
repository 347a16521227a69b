//! The text of an RTF file. The format's reader passes on its groups, control words and text.

use encoding_rs::Encoding;

use super::{Colours, Paint, Passage, doubt_white_text};
use crate::scan::Scan;

/// `\shading` counts in hundredths of a percent.
const SOLID_MIN: i32 = 9000;
/// The format numbers them in 16 bits.
const COLOURS_MAX: usize = 1 << 16;

#[derive(Default)]
pub struct Shading {
    colours: Vec<Paint>,
    /// The colour that is being defined. `None` outside the table of colours.
    defining: Option<Paint>,
    style: Colours,
    outer: Vec<Colours>,
    /// The grounds of the row's cells, that of the one being defined, and which one is being read.
    cells: Vec<Option<Paint>>,
    next_cell: Option<Paint>,
    column: usize,
    /// Hidden text that is not decoded yet, since a letter may take two bytes.
    bytes: Vec<u8>,
    passage: Passage,
}

impl Shading {
    pub fn open(&mut self) {
        self.outer.push(self.style);
    }

    pub fn close(&mut self) {
        self.style = self.outer.pop().unwrap_or_default();
        self.defining = None;
    }

    pub fn control(
        &mut self,
        word: &[u8],
        number: i32,
        encoding: &'static Encoding,
        scan: &mut Scan,
    ) {
        let paint = || self.colours.get(number as usize).copied().or(Some(Paint::Automatic));
        let style = &mut self.style;
        match word {
            b"colortbl" => self.defining = Some(Paint::Automatic),
            b"red" => self.define(0, number),
            b"green" => self.define(1, number),
            b"blue" => self.define(2, number),
            b"cf" => style.ink = paint(),
            b"highlight" => style.highlight = paint().filter(|_| number != 0),
            b"cb" | b"chcbpat" => style.shading = paint(),
            b"chshdng" if number >= SOLID_MIN => style.shading = Some(Paint::BLACK),
            b"cbpat" => style.paragraph = paint(),
            b"plain" => {
                style.ink = None;
                style.highlight = None;
                style.shading = None;
            }
            b"pard" => {
                style.paragraph = None;
                style.cell = None;
            }
            b"trowd" => self.cells.clear(),
            b"clcbpat" => self.next_cell = paint(),
            b"cellx" => self.cells.push(self.next_cell.take()),
            b"intbl" => style.cell = self.cells.get(self.column).copied().flatten(),
            b"cell" => {
                self.column += 1;
                style.cell = self.cells.get(self.column).copied().flatten();
                self.end(encoding, scan);
            }
            b"row" => self.column = 0,
            b"par" => self.end(encoding, scan),
            _ => {}
        }
    }

    fn define(&mut self, part: usize, value: i32) {
        let Some(paint) = &mut self.defining else { return };
        let mut colour = if let Paint::Plain(colour) = *paint { colour } else { [0; 3] };
        colour[part] = value as u8;
        *paint = Paint::Plain(colour);
    }

    /// Takes a byte of the running text, or of the table of colours.
    pub fn byte(&mut self, byte: u8, encoding: &'static Encoding, scan: &mut Scan) {
        if let Some(paint) = &mut self.defining {
            if byte == b';' && self.colours.len() < COLOURS_MAX {
                self.colours.push(std::mem::replace(paint, Paint::Automatic));
            }
        } else if self.style.hides() {
            self.bytes.push(byte);
        } else {
            if self.style.is_white_on_nothing() && !byte.is_ascii_whitespace() {
                doubt_white_text(scan);
            }
            self.end(encoding, scan);
        }
    }

    pub fn character(&mut self, character: char, encoding: &'static Encoding, scan: &mut Scan) {
        self.decode(encoding);
        self.passage.push(character.encode_utf8(&mut [0; 4]), &self.style, scan);
    }

    pub fn end(&mut self, encoding: &'static Encoding, scan: &mut Scan) {
        self.decode(encoding);
        self.passage.end(scan);
    }

    fn decode(&mut self, encoding: &'static Encoding) {
        if !self.bytes.is_empty() {
            self.passage.0 += &encoding.decode(&std::mem::take(&mut self.bytes)).0;
        }
    }
}
