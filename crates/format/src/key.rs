//! The file key: all that a reader needs to find, decrypt and verify one publication.

use std::fmt;

use bech32::Hrp;
use zeroize::Zeroizing;

use crate::{
    hashing::Hash,
    layout::PIECE_BYTES,
    pasted::{self, Flaw},
    rival,
    stack::{Span, Stack},
    stripe::STRIPE_DATA_BYTES,
};

const PREFIX: Hrp = Hrp::parse_unchecked("shelf");
const VERSION: u8 = 1;
const BODY_BYTES: usize = 32 + Stack::BYTES + 2 + 3;

/// It cannot be printed, and its secret is wiped on drop.
#[derive(Clone, PartialEq, Eq)]
pub struct FileKey {
    /// The hash of the head, which both decrypts and pins it.
    pub(crate) secret: Zeroizing<Hash>,
    pub(crate) root: Stack,
    pub(crate) head_bytes: u16,
    /// How much of the root stack is not filler.
    pub(crate) used_bytes: u32,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum KeyError {
    #[error("no key found: a key starts with \"shelf1\". Paste the whole key")]
    Missing,
    #[error(
        "the key is damaged: a character is wrong, missing or extra. Copy the key again, and paste it alone"
    )]
    Damaged,
    #[error("the key was made by a newer Lanternshelf. Update the program")]
    Newer,
    #[error("the text holds more than one key. Paste one key at a time")]
    Several,
}

impl FileKey {
    pub(crate) const BODY_BYTES: usize = BODY_BYTES;

    /// Finds the one key in `text`, as mail and chat deliver it: in a sentence, wrapped and
    /// quoted, in upper case, percent-encoded, or with invisible characters.
    pub fn find(text: &str) -> Result<Self, KeyError> {
        let text = &*pasted::unquoted::<BODY_BYTES>(text, PREFIX, VERSION);
        let mut best = None;
        for found in Self::search(text) {
            match (&best, found) {
                (Some(Ok(first)), Ok(other)) if *first != other => return Err(KeyError::Several),
                // A message may quote the start of a key beside the whole of it.
                (Some(_), Err(_)) => {}
                (_, found) => best = Some(found),
            }
        }
        // The damaged one may be the one that was meant.
        if let Some(Ok(key)) = &best
            && rival::is_in(text, &format!("{PREFIX}1"), &key.expose_text())
        {
            return Err(KeyError::Damaged);
        }
        best.unwrap_or_else(|| {
            // With its prefix damaged, a key still shows as a word far longer than any real one.
            let mut words = text.split(|c: char| !c.is_ascii_alphanumeric());
            let damaged = words.any(|word| word.len() > BODY_BYTES);
            Err(if damaged { KeyError::Damaged } else { KeyError::Missing })
        })
    }

    /// Every key in `text`, in order, with an error in the place of each damaged one.
    pub fn find_all(text: &str) -> Vec<Result<Self, KeyError>> {
        pasted::list(text, PREFIX, VERSION).into_iter().map(Self::from_found).collect()
    }

    pub fn expose_text(&self) -> Zeroizing<String> {
        pasted::encode(PREFIX, VERSION, &self.body())
    }

    pub(crate) fn body(&self) -> Zeroizing<Vec<u8>> {
        let mut body = Zeroizing::new(Vec::with_capacity(BODY_BYTES));
        body.extend(*self.secret);
        body.extend(self.root.to_bytes());
        body.extend(self.head_bytes.to_be_bytes());
        body.extend(&self.used_bytes.to_be_bytes()[1..]);
        body
    }

    /// Where the encrypted head lies.
    pub fn head_span(&self) -> Span {
        Span { stack: self.root, bytes: 0..self.head_bytes.into() }
    }

    /// The head, and whatever else of the file shares its stack.
    pub fn root_span(&self) -> Span {
        Span { stack: self.root, bytes: 0..self.used_bytes }
    }

    fn search(text: &str) -> impl Iterator<Item = Result<Self, KeyError>> {
        pasted::find(text, PREFIX, VERSION).map(Self::from_found)
    }

    fn from_found(found: Result<Zeroizing<[u8; BODY_BYTES]>, Flaw>) -> Result<Self, KeyError> {
        match found {
            Ok(body) => Self::from_body(&*body).ok_or(KeyError::Damaged),
            Err(Flaw::Damaged) => Err(KeyError::Damaged),
            Err(Flaw::Newer) => Err(KeyError::Newer),
        }
    }

    pub(crate) fn from_body(body: &[u8]) -> Option<Self> {
        let (secret, rest) = body.split_first_chunk()?;
        let (root, &[h1, h0, u2, u1, u0]) = rest.split_first_chunk()? else {
            return None;
        };
        let key = Self {
            secret: Zeroizing::new(*secret),
            root: Stack::from_bytes(root)?,
            head_bytes: u16::from_be_bytes([h1, h0]),
            used_bytes: u32::from_be_bytes([0, u2, u1, u0]),
        };
        let (head, used) = (usize::from(key.head_bytes), key.used_bytes as usize);
        let sound = (1..=PIECE_BYTES).contains(&head) && (head..=STRIPE_DATA_BYTES).contains(&used);
        sound.then_some(key)
    }
}

impl fmt::Debug for FileKey {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("FileKey")
    }
}
