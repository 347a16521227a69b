//! The head: what a file is, and the way to verify and decrypt the rest of it.

use std::fmt;

use serde::{Deserialize, Serialize};
use zeroize::Zeroizing;

use super::{
    Fields, NAME_BYTES_MAX, OpenError, PIECE_BYTES, SIZE_MAX,
    node::{ENTRY_BYTES, Node, Piece, RUN_BYTES_MAX},
    piece::{self, Salt},
    top_level,
};
use crate::{
    hashing::{Hash, Label},
    key::FileKey,
    stack::Span,
    stripe::STRIPE_DATA_BYTES,
};

/// A head's length without its name and its node.
pub(super) const FIXED_BYTES: usize = 32 + 1 + 1 + 8 + 2;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Kind {
    File = 0,
    /// The content has the layout of [`crate::folder`].
    Folder = 1,
}

/// How the pieces of content are stored.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Coding {
    Plain = 0,
    /// A piece that is stored shorter than its content is a raw DEFLATE stream.
    Deflate = 1,
}

/// What the publisher says about a publication. `Debug` leaves out the name (R15).
#[derive(Clone, PartialEq, Eq)]
pub struct About {
    /// Any text at all: it is not yet safe for a path, a page or a terminal.
    pub name: String,
    pub kind: Kind,
    pub size: u64,
}

/// A head that is known to be the one that its key commits to.
pub struct Head {
    salt: Salt,
    about: About,
    coding: Coding,
    root: Span,
    top: Node,
}

impl Head {
    /// Decrypts and checks the bytes at [`FileKey::head_span`].
    pub fn open(key: &FileKey, stored: &[u8]) -> Result<Self, OpenError> {
        let mut plain = Zeroizing::new(stored.to_vec());
        piece::apply_key_stream(Label::HeadKey.hash(&[&*key.secret]), &mut plain);
        if Label::Head.hash(&[&plain]) != *key.secret {
            return Err(OpenError::Wrong);
        }
        let mut fields = Fields(&plain);
        let salt = Salt(Zeroizing::new(fields.array()?));
        let [kind, coding] = fields.array()?;
        let kind = *[Kind::File, Kind::Folder].get(usize::from(kind)).ok_or(OpenError::Newer)?;
        let coding =
            *[Coding::Plain, Coding::Deflate].get(usize::from(coding)).ok_or(OpenError::Newer)?;
        let size = u64::from_be_bytes(fields.array()?);
        let name_bytes = usize::from(u16::from_be_bytes(fields.array()?));
        if size > SIZE_MAX || name_bytes > NAME_BYTES_MAX {
            return Err(OpenError::Malformed);
        }
        let name = str::from_utf8(fields.slice(name_bytes)?).map_err(|_| OpenError::Malformed)?;
        let about = About { name: name.to_owned(), kind, size };
        let root = key.root_span();
        let top = Node::decode(fields, (top_level(size), 0), size, &root)?;
        Ok(Self { salt, about, coding, root, top })
    }

    pub fn about(&self) -> &About {
        &self.about
    }

    /// The used bytes of the stack that the key names.
    pub fn root(&self) -> &Span {
        &self.root
    }

    /// The top of the index.
    pub fn top(&self) -> &Node {
        &self.top
    }

    /// How many bytes a fetch of all the content brings. Past 16 MiB it is an estimate, and past
    /// 8 GiB the head does not tell.
    pub fn stored_bytes(&self) -> Option<u64> {
        let pieces = self.top.pieces(&(0..u64::MAX));
        match self.top.level() {
            0 => Some(pieces.iter().map(|piece| piece.span.bytes.len() as u64).sum()),
            1 if self.coding == Coding::Deflate => {
                // A node's length shows how many stacks it names. It shares one with the next node.
                let further_stacks = |node: &Piece| {
                    let listed =
                        (node.content.end - node.content.start).div_ceil(PIECE_BYTES as u64);
                    let runs = node.span.bytes.len().saturating_sub(listed as usize * ENTRY_BYTES);
                    runs.div_ceil(RUN_BYTES_MAX).saturating_sub(1) as u64
                };
                let stacks: u64 = pieces.iter().map(further_stacks).sum();
                // The stack before the root may have any length.
                let halves = (2 * stacks).saturating_sub(1);
                let bytes = halves * STRIPE_DATA_BYTES as u64 / 2 + u64::from(self.root.bytes.end);
                Some(bytes.min(self.about.size))
            }
            _ => (self.coding == Coding::Plain).then_some(self.about.size),
        }
    }

    /// The verified content of a piece of level 0, from the bytes at its span.
    pub fn open_piece(&self, piece: &Piece, stored: &[u8]) -> Result<Vec<u8>, OpenError> {
        let content_bytes = piece.content.end - piece.content.start;
        let packed = piece.level == 0 && piece.span.bytes.len() as u64 != content_bytes;
        if packed && (self.coding == Coding::Plain || piece.span.bytes.len() as u64 > content_bytes)
        {
            return Err(OpenError::Malformed);
        }
        if stored.len() != piece.span.bytes.len() {
            return Err(OpenError::Wrong);
        }
        let mut plain = stored.to_vec();
        self.salt.cipher(&piece.hash, &mut plain);
        if packed {
            plain = piece::inflate(&plain, content_bytes as usize)?;
        }
        if self.matches(piece, &plain) { Ok(plain) } else { Err(OpenError::Wrong) }
    }

    /// The verified node in a piece above level 0, from the bytes at its span.
    pub fn open_node(&self, piece: &Piece, stored: &[u8]) -> Result<Node, OpenError> {
        let level = piece.level.checked_sub(1).ok_or(OpenError::Malformed)?;
        let plain = self.open_piece(piece, stored)?;
        Node::decode(Fields(&plain), (level, piece.number), self.about.size, &self.root)
    }

    /// Whether `plain` is this piece's content, as when it is left from an earlier fetch.
    pub fn matches(&self, piece: &Piece, plain: &[u8]) -> bool {
        self.salt.hash(piece.level, piece.number, plain) == piece.hash
    }
}

/// The plain head around an encoded `top` node.
pub(super) fn encode(salt: &Salt, about: &About, coding: Coding, top: &[u8]) -> Vec<u8> {
    let (kinds, size) = ([about.kind as u8, coding as u8], about.size.to_be_bytes());
    let name_bytes = (about.name.len() as u16).to_be_bytes();
    [&salt.0[..], &kinds, &size, &name_bytes, about.name.as_bytes(), top].concat()
}

/// Encrypts a plain head in place, and returns the secret for its key.
pub(super) fn seal(head: &mut [u8]) -> Zeroizing<Hash> {
    let secret = Zeroizing::new(Label::Head.hash(&[head]));
    piece::apply_key_stream(Label::HeadKey.hash(&[&*secret]), head);
    secret
}

impl fmt::Debug for About {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_struct("About").field("kind", &self.kind).finish_non_exhaustive()
    }
}
