//! The colours of an office file's text and of what lies behind it, and whether they hide it.
//!
//! Previews mark such text, and the check before a publish warns of it.

use std::hash::{DefaultHasher, Hash, Hasher};

use shelf_pdf::colour::{self, Colour};

/// How far apart two colours may be, and still not be told apart.
const DISTANCE_UNSEEN: u8 = 12;
/// Word's sixteen colours, which `.doc` numbers from 1.
const WORD_PALETTE: [(&str, &str); 16] = [
    ("black", "000000"),
    ("blue", "0000ff"),
    ("cyan", "00ffff"),
    ("green", "00ff00"),
    ("magenta", "ff00ff"),
    ("red", "ff0000"),
    ("yellow", "ffff00"),
    ("white", "ffffff"),
    ("darkBlue", "000080"),
    ("darkCyan", "008080"),
    ("darkGreen", "008000"),
    ("darkMagenta", "800080"),
    ("darkRed", "800000"),
    ("darkYellow", "808000"),
    ("darkGray", "808080"),
    ("lightGray", "c0c0c0"),
];

/// The colour of text, or of what lies behind it.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub enum Paint {
    /// For text, whichever the program picks. Behind text, none.
    #[default]
    Automatic,
    /// Red, green and blue.
    Plain(Colour),
    /// One of a theme's or a palette's, of which only a hash of the name is known.
    Named([u8; 4]),
}

impl Paint {
    /// Pure black.
    pub const BLACK: Self = Self::Plain([0; 3]);
    /// Pure white.
    pub const WHITE: Self = Self::Plain(colour::WHITE);

    /// A ground that is not read, such as a picture or a table's style. No text is hidden on it.
    pub const UNKNOWN: Self = Self::Named([0; 4]);

    /// One that equals only those of the same name.
    pub fn named(name: impl Hash) -> Self {
        let mut hasher = DefaultHasher::new();
        name.hash(&mut hasher);
        Self::Named((hasher.finish() as u32).to_le_bytes())
    }

    /// From six hexadecimal digits, after a `#` or an opacity.
    pub fn of_hex(text: &str) -> Self {
        let digits = text.len().checked_sub(6).and_then(|start| text.get(start..));
        let number = digits.and_then(|digits| u32::from_str_radix(digits, 16).ok());
        number.map_or(Self::Automatic, |number| {
            let [_, red, green, blue] = number.to_be_bytes();
            Self::Plain([red, green, blue])
        })
    }

    /// By Word's name for it.
    pub fn of_highlight(name: &str) -> Self {
        let known = WORD_PALETTE.iter().find(|(known, _)| *known == name);
        known.map_or(Self::Automatic, |(_, hex)| Self::of_hex(hex))
    }

    /// From the attributes of Word's `shd`. A pattern in one colour lies on a fill in another.
    pub fn of_shading<S: AsRef<str>>(get: impl Fn(&str) -> Option<S>) -> Self {
        let paint = |name| get(name).map_or(Self::Automatic, |it| Self::of_hex(it.as_ref()));
        match get("val").as_ref().map(S::as_ref) {
            Some("nil") => Self::Automatic,
            Some("solid" | "pct95" | "pct90") => paint("color").or(Self::BLACK),
            _ => paint("fill"),
        }
    }

    /// What an element of a drawing's colour, with this name and `val`, makes of it. The outermost
    /// names a colour, and those inside change it. A theme's first two are taken for black and
    /// white, as nearly all are.
    pub fn after_drawing_element(self, name: &str, value: &str) -> Self {
        match (name, value) {
            ("srgbClr", _) => Self::of_hex(value),
            ("schemeClr" | "prstClr" | "sysClr", _) => match value {
                "tx1" | "dk1" | "black" | "windowText" => Self::BLACK,
                "bg1" | "lt1" | "white" | "window" => Self::WHITE,
                _ => Self::named(value),
            },
            ("lumMod" | "tint" | "shade" | "alpha", "100000") => self,
            // A palette's "Black, lighter 5%" and the other greys.
            ("lumMod" | "lumOff", _)
                if let Self::Plain([red, green, blue]) = self
                    && (red, green) == (green, blue)
                    && let Ok(parts) = value.parse::<f64>() =>
            {
                let (grey, share) = (f64::from(red), parts / 100_000.0);
                let grey = if name == "lumMod" { grey * share } else { grey + 255.0 * share };
                Self::Plain([grey.round() as u8; 3])
            }
            ("lumMod" | "lumOff" | "tint" | "shade" | "alpha", _) => {
                Self::named((format!("{self:?}"), name, value))
            }
            _ => self,
        }
    }

    /// From the attributes of a colour in an `.xlsx`. Here a theme starts with white and black.
    pub fn of_sheet<S: AsRef<str>>(get: impl Fn(&str) -> Option<S>) -> Self {
        let tint = get("tint").and_then(|it| it.as_ref().parse::<f64>().ok()).unwrap_or(0.0);
        let number = |name| get(name)?.as_ref().parse::<usize>().ok();
        let grey = |lightness: f64| Self::Plain([(255.0 * lightness).round() as u8; 3]);
        match (get("rgb"), number("theme"), number("indexed")) {
            (Some(hex), ..) => Self::of_hex(hex.as_ref()),
            (_, Some(0), _) => grey(1.0 + tint.min(0.0)),
            (_, Some(1), _) => grey(tint.max(0.0)),
            (_, Some(theme), _) => Self::named((theme, tint.to_bits())),
            (_, _, Some(index)) => Self::of_excel_palette(index, &[]),
            _ => Self::BLACK,
        }
    }

    /// By its number in Excel's palette, of which a workbook may have its `own` from the ninth on.
    pub fn of_excel_palette(index: usize, own: &[Self]) -> Self {
        const AUTOMATIC_TEXT: usize = 0x7fff;
        let own = index.checked_sub(8).and_then(|at| own.get(at));
        own.copied().unwrap_or_else(|| match index {
            0 | 8 | 64 | AUTOMATIC_TEXT => Self::BLACK,
            1 | 9 | 65 => Self::WHITE,
            _ => Self::named(index),
        })
    }

    fn of_word_palette(number: u8) -> Self {
        let known = usize::from(number).checked_sub(1).and_then(|at| WORD_PALETTE.get(at));
        known.map_or(Self::Automatic, |(_, hex)| Self::of_hex(hex))
    }

    /// Red, green, blue, and whether it is automatic.
    fn of_word97(value: &[u8]) -> Self {
        match *value {
            [red, green, blue, 0] => Self::Plain([red, green, blue]),
            _ => Self::Automatic,
        }
    }

    /// Two colours and then the pattern, in the old form of two bytes or the new one of ten.
    pub fn of_word97_shading(value: &[u8]) -> Self {
        const SOLID: u16 = 1;
        match *value {
            [low, high] => {
                let bits = u16::from_le_bytes([low, high]);
                let paint = |bits: u16| Self::of_word_palette(bits as u8 & 31);
                if bits >> 10 == SOLID { paint(bits).or(Self::BLACK) } else { paint(bits >> 5) }
            }
            [_, _, _, _, _, _, _, _, low, high] => match u16::from_le_bytes([low, high]) {
                SOLID => Self::of_word97(&value[..4]).or(Self::BLACK),
                _ => Self::of_word97(&value[4..8]),
            },
            _ => Self::Automatic,
        }
    }

    fn or(self, other: Self) -> Self {
        if self == Self::Automatic { other } else { self }
    }

    /// Whether it passes for black.
    pub fn is_dark(self) -> bool {
        matches!(self, Self::Plain(colour) if colour::is_dark(colour))
    }

    /// Whether no eye would tell the two apart.
    pub fn is_like(self, other: Self) -> bool {
        match (self, other) {
            _ if self.is_dark() && other.is_dark() => true,
            (Self::Plain(one), Self::Plain(other)) => {
                colour::distance(one, other) <= DISTANCE_UNSEEN
            }
            (Self::Named(one), Self::Named(other)) => one == other,
            _ => false,
        }
    }
}

/// A text's colour, and its grounds from the top down. What is `None` is left to the text around it.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Colours {
    /// Of the letters.
    pub ink: Option<Paint>,
    /// Behind the letters.
    pub highlight: Option<Paint>,
    /// Behind the highlight.
    pub shading: Option<Paint>,
    /// Behind the whole paragraph.
    pub paragraph: Option<Paint>,
    /// Behind a table's cell, or a shape's text.
    pub cell: Option<Paint>,
}

impl Colours {
    /// These, with `outer` for what they leave open.
    pub fn within(&self, outer: &Self) -> Self {
        Self {
            ink: self.ink.or(outer.ink),
            highlight: self.highlight.or(outer.highlight),
            shading: self.shading.or(outer.shading),
            paragraph: self.paragraph.or(outer.paragraph),
            cell: self.cell.or(outer.cell),
        }
    }

    /// Applies a property of a `.doc`'s run or paragraph, if it is a colour.
    pub fn set_word97(&mut self, code: usize, value: &[u8]) {
        match (code, value) {
            // sprmCHighlight, sprmCIco and sprmCCv.
            (0x2a0c, [number]) => self.highlight = Some(Paint::of_word_palette(*number)),
            (0x2a42, [number]) => self.ink = Some(Paint::of_word_palette(*number)),
            (0x6870, _) => self.ink = Some(Paint::of_word97(value)),
            // sprmCShd80, sprmCShd, sprmPShd80 and sprmPShd.
            (0x4866 | 0xca71, _) => self.shading = Some(Paint::of_word97_shading(value)),
            (0x442d | 0xc64d, _) => self.paragraph = Some(Paint::of_word97_shading(value)),
            _ => {}
        }
    }

    /// Applies one element of an OpenDocument style, by its name and attributes.
    pub fn set_open_document<S: AsRef<str>>(
        &mut self,
        name: &str,
        get: impl Fn(&str) -> Option<S>,
    ) {
        let paint = |name| get(name).map(|value| Paint::of_hex(value.as_ref()));
        match name {
            "text-properties" => {
                let is_automatic =
                    get("use-window-font-color").is_some_and(|it| it.as_ref() == "true");
                self.ink = if is_automatic { Some(Paint::Automatic) } else { paint("color") };
                self.shading = paint("background-color");
            }
            "paragraph-properties" => self.paragraph = paint("background-color"),
            "table-cell-properties" => self.cell = paint("background-color"),
            _ => {}
        }
    }

    /// Those of text that starts afresh on this ground.
    pub fn on(ground: Paint) -> Self {
        Self { cell: Some(ground), ..Self::default() }
    }

    /// Whether the text has the colour of its ground.
    pub fn hides(&self) -> bool {
        match chosen(self.ink) {
            Some(ink) => self.ground().is_some_and(|ground| ink.is_like(ground)),
            // On a dark paragraph or cell such text turns white, as in a table's heading.
            None => self.behind_letters().is_some_and(Paint::is_dark),
        }
    }

    /// Whether the text is white, and has no ground that is known. Bare paper would hide it.
    pub fn is_white_on_nothing(&self) -> bool {
        self.ground().is_none() && self.ink.is_some_and(|ink| ink.is_like(Paint::WHITE))
    }

    fn behind_letters(&self) -> Option<Paint> {
        chosen(self.highlight).or(chosen(self.shading))
    }

    fn ground(&self) -> Option<Paint> {
        self.behind_letters().or(chosen(self.paragraph)).or(chosen(self.cell))
    }
}

fn chosen(paint: Option<Paint>) -> Option<Paint> {
    paint.filter(|paint| *paint != Paint::Automatic)
}
