//! The table of a Word 97 file's fonts.

use crate::office::{
    records::{number, wide_text},
    symbols::Font,
};

/// What precedes a font's name.
const HEAD_BYTES: usize = 39;

#[derive(Default)]
pub struct Fonts(Vec<Font>);

impl Fonts {
    pub fn read(table: &[u8]) -> Self {
        let mut rest = table.get(4..).unwrap_or_default();
        let fonts = std::iter::from_fn(|| {
            let length = *rest.split_off_first()?;
            let entry = rest.split_off(..usize::from(length))?;
            let names = wide_text(entry.get(HEAD_BYTES..).unwrap_or_default());
            Some(Font::named(names.split('\0').next()?))
        });
        Self(fonts.take(number(table, 0, 2).unwrap_or(0)).collect())
    }

    /// The font whose number starts the value of a setting.
    pub fn named_by(&self, value: &[u8]) -> Font {
        number(value, 0, 2).and_then(|it| self.0.get(it)).copied().unwrap_or_default()
    }
}
