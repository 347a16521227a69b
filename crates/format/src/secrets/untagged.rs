//! Leaves out the tags of HTML and XML, which may cut a long word anywhere.

use zeroize::Zeroizing;

#[derive(Default)]
pub struct Untagged {
    is_in_tag: bool,
}

impl Untagged {
    /// What the next piece has outside tags.
    pub fn push(&mut self, mut piece: &[u8]) -> Zeroizing<Vec<u8>> {
        let mut text = Zeroizing::new(Vec::with_capacity(piece.len()));
        while !piece.is_empty() {
            let end = memchr::memchr(if self.is_in_tag { b'>' } else { b'<' }, piece);
            let (run, rest) = piece.split_at(end.unwrap_or(piece.len()));
            if !self.is_in_tag {
                text.extend_from_slice(run);
            }
            self.is_in_tag ^= end.is_some();
            piece = rest;
        }
        text
    }
}
