//! The head: what a file is, and the way to verify and decrypt the rest of it.

use std::{fmt, ops::Range};

use serde::{Deserialize, Serialize};
use zeroize::Zeroizing;

use super::{
    Fields, NAME_BYTES_MAX, OpenError, Part, SIZE_MAX, coding,
    node::{Node, Piece},
    piece::{self, Salt},
    v1,
};
use crate::{
    hashing::{Hash, Label},
    key::FileKey,
    stack::Span,
};

/// More than the longest paths need in the longest list.
const LEVEL_MAX: u8 = 7;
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
    /// Pieces differ in length, and one that is stored shorter than its content is a Brotli stream.
    Brotli = 2,
    /// The same, for a folder in [`Part`]s, whose pieces each have their own salt.
    Tree = 3,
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
    /// None in the layout of [`v1`], and one for a file.
    parts: Vec<Range<u64>>,
    stored_bytes: Option<u64>,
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
        let codings = [Coding::Plain, Coding::Deflate, Coding::Brotli, Coding::Tree];
        let coding = *codings.get(usize::from(coding)).ok_or(OpenError::Newer)?;
        let size = u64::from_be_bytes(fields.array()?);
        let name_bytes = usize::from(u16::from_be_bytes(fields.array()?));
        if size > SIZE_MAX
            || name_bytes > NAME_BYTES_MAX
            || (kind, coding) == (Kind::File, Coding::Tree)
        {
            return Err(OpenError::Malformed);
        }
        let name = str::from_utf8(fields.slice(name_bytes)?).map_err(|_| OpenError::Malformed)?;
        let about = About { name: name.to_owned(), kind, size };
        let (root, top, parts) = (key.root_span(), Node(Vec::new()), Vec::new());
        let mut head = Self { salt, about, coding, root, top, parts, stored_bytes: Some(size) };
        match coding {
            Coding::Plain | Coding::Deflate => head.read_top(fields)?,
            Coding::Brotli => head.read_parts(fields, &[None])?,
            Coding::Tree => head.read_parts(fields, &Part::ALL.map(Some))?,
        }
        Ok(head)
    }

    fn read_top(&mut self, fields: Fields) -> Result<(), OpenError> {
        let size = self.about.size;
        self.top = v1::decode_node(fields, (v1::top_level(size), 0), size, &self.root)?;
        if self.coding == Coding::Deflate {
            self.stored_bytes = v1::stored_bytes(&self.top, &self.root);
        }
        Ok(())
    }

    fn read_parts(&mut self, mut fields: Fields, parts: &[Option<Part>]) -> Result<(), OpenError> {
        self.stored_bytes = Some(fields.varying::<u64>()?.saturating_add(fields.0.len() as u64));
        let mut end = 0_u64;
        for part in parts {
            let (content_bytes, level, node): (u64, u8, &[u8]) = fields.varying()?;
            let content = end..end.saturating_add(content_bytes);
            end = content.end;
            if level > LEVEL_MAX || end > self.about.size {
                return Err(OpenError::Malformed);
            }
            self.top.0.extend(Node::decode(node, (*part, level), content.clone(), &self.root)?.0);
            self.parts.push(content);
        }
        if end == self.about.size && fields.0.is_empty() {
            Ok(())
        } else {
            Err(OpenError::Malformed)
        }
    }

    /// Where a part lies, if this is a tree.
    pub fn part(&self, part: Part) -> Option<Range<u64>> {
        (self.coding == Coding::Tree).then(|| self.parts[part as usize].clone())
    }

    /// The part that one of its pieces belongs to, if this is a tree.
    pub fn part_of(&self, piece: &Piece) -> Option<Part> {
        Part::ALL.into_iter().find(|part| self.part(*part).is_some_and(|it| piece.overlaps(&it)))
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

    /// How many bytes a fetch of all the content brings, by the publisher's word.
    pub fn stored_bytes(&self) -> Option<u64> {
        self.stored_bytes.map(|bytes| bytes.min(self.about.size))
    }

    /// The verified content of a piece of level 0, from the bytes at its span.
    pub fn open_piece(&self, piece: &Piece, stored: &[u8]) -> Result<Vec<u8>, OpenError> {
        let content_bytes = piece.content_bytes();
        let packed = piece.level == 0 && piece.span.bytes.len() as u64 != content_bytes;
        if packed && (self.coding == Coding::Plain || piece.span.bytes.len() as u64 > content_bytes)
        {
            return Err(OpenError::Malformed);
        }
        if stored.len() != piece.span.bytes.len() {
            return Err(OpenError::Wrong);
        }
        let mut plain = stored.to_vec();
        match piece.own {
            Some(own) => own.cipher(&piece.hash, &mut plain),
            None => self.salt.cipher(&piece.hash, &mut plain),
        }
        if packed {
            let unpack = if self.coding == Coding::Deflate { v1::inflate } else { coding::unpack };
            plain = unpack(&plain, content_bytes as usize)?;
        }
        if self.matches(piece, &plain) { Ok(plain) } else { Err(OpenError::Wrong) }
    }

    /// The verified node in a piece above level 0, from the bytes at its span.
    pub fn open_node(&self, piece: &Piece, stored: &[u8]) -> Result<Node, OpenError> {
        let level = piece.level.checked_sub(1).ok_or(OpenError::Malformed)?;
        let plain = self.open_piece(piece, stored)?;
        if self.parts.is_empty() {
            let size = self.about.size;
            return v1::decode_node(Fields(&plain), (level, piece.number), size, &self.root);
        }
        Node::decode(&plain, (self.part_of(piece), level), piece.content.clone(), &self.root)
    }

    /// Whether `plain` is this piece's content, as when it is left from an earlier fetch.
    pub fn matches(&self, piece: &Piece, plain: &[u8]) -> bool {
        let salted = || self.salt.hash(piece.level, piece.number, plain);
        piece.own.map_or_else(salted, |own| own.hash(piece.level, plain)) == piece.hash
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
