//! Mends the words that the end of a line has split.

/// Joins two letters for a search, and shows as a space in a snippet.
const JOINER: &str = "\u{200b}";
/// More than any line's indent and quoting.
const GAP_BYTES_MAX: usize = 200;

/// Whether a line may end inside a word of this letter's script: Thai, Lao, Myanmar, Khmer,
/// Japanese, Chinese or Korean.
pub fn runs_on(letter: char) -> bool {
    matches!(
        u32::from(letter),
        0xe00..=0xeff | 0x1000..=0x109f | 0x1780..=0x17ff | 0x3005..=0x3007 | 0x3040..=0xa4cf
            | 0xac00..=0xd7a3 | 0xf900..=0xfaff | 0xff66..=0xff9f | 0x20000..=0x3ffff
    )
}

/// Joins such letters across one line break. It takes text in pieces.
#[derive(Default)]
pub struct Unwrapper {
    /// What has followed such a letter, while it may be a mere break.
    gap: Option<String>,
}

impl Unwrapper {
    /// The text that this piece completes. A gap at the very end is never given.
    pub fn push(&mut self, piece: &str) -> String {
        if self.gap.is_none() && piece.is_ascii() {
            return piece.into();
        }
        let mut text = String::with_capacity(piece.len());
        for next in piece.chars() {
            if let Some(gap) = &mut self.gap {
                let is_quoting = next == '>' && gap.contains('\n');
                if (next.is_whitespace() || is_quoting) && gap.len() < GAP_BYTES_MAX {
                    gap.push(next);
                    continue;
                }
                text += if runs_on(next) && gap.matches('\n').count() == 1 { JOINER } else { gap };
            }
            text.push(next);
            self.gap = runs_on(next).then(String::new);
        }
        text
    }
}

pub fn unwrapped(text: &str) -> String {
    Unwrapper::default().push(text)
}
