//! Marks in the text that a search reads. None is a word, so no index holds them.

/// Starts a passage that does not follow the text before it, such as a line's second reading.
/// No phrase or snippet reaches across.
pub const BREAK: char = '\u{fdd0}';
/// The same, on a line of its own.
pub const BREAK_LINE: &str = "\n\u{fdd0}\n";

// These end no word either. Each of the first four lasts until `END` or `BREAK`.
/// Lines that may or may not follow each other.
pub const GUESSED: char = '\u{e01ea}';
pub const DELETED: char = '\u{e01eb}';
pub const HIDDEN: char = '\u{e01ec}';
pub const STRUCK: char = '\u{e01ed}';
pub const END: char = '\u{e01ee}';
/// Stands for words that this reading leaves out.
pub const OMITTED: char = '\u{e01ef}';

/// How the remark that `mark` starts is shown. A bracket ends it.
pub fn remark(mark: char) -> Option<&'static str> {
    match mark {
        GUESSED => Some("[lines joined by a guess: "),
        DELETED => Some("[deleted: "),
        HIDDEN => Some("[hidden: "),
        STRUCK => Some("[struck out: "),
        _ => None,
    }
}

/// The remark that holds after `next`, if `held` did before it.
pub fn remark_after(held: Option<&'static str>, next: char) -> Option<&'static str> {
    remark(next).or(held).filter(|_| !matches!(next, END | BREAK))
}
