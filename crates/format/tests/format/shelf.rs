//! A store in memory that keeps each stack's XOR, with the simplest writer and reader for it.

use std::{collections::BTreeMap, ops::Range};

use bytes::Bytes;
use shelf_format::{
    FileKey, Span, Stack, StripeName,
    layout::{Head, Kind, Node, OpenError, PIECE_BYTES, Writer, v1},
};

#[derive(Default)]
pub struct Shelf {
    pub loads: BTreeMap<[u8; Stack::BYTES], Bytes>,
}

/// The extended BLAKE3 hash of `seed`.
pub fn noise(seed: &str, len: usize) -> Vec<u8> {
    let mut bytes = vec![0; len];
    blake3::Hasher::new().update(seed.as_bytes()).finalize_xof().fill(&mut bytes);
    bytes
}

/// Rows of a ledger, which compress about as well as prose.
pub fn text(len: usize) -> Vec<u8> {
    let rows = (0_u64..).map(|row| format!("{row},paid to account {},EUR\n", row * row % 999_983));
    rows.flat_map(String::into_bytes).take(len).collect()
}

impl Shelf {
    pub fn publish(&mut self, salt: u8, name: &str, content: &[u8]) -> FileKey {
        self.publish_chunks(salt, name, content.chunks(5 * PIECE_BYTES))
    }

    pub fn publish_chunks<'a>(
        &mut self,
        salt: u8,
        name: &str,
        chunks: impl Iterator<Item = &'a [u8]>,
    ) -> FileKey {
        self.write(Writer::new([salt; 32], name.to_owned(), Kind::File), chunks)
    }

    pub fn write<'a>(
        &mut self,
        mut writer: Writer,
        chunks: impl Iterator<Item = &'a [u8]>,
    ) -> FileKey {
        for chunk in chunks {
            let stacks =
                Vec::from_iter(writer.push(chunk).into_iter().map(|load| self.place(load)));
            writer.placed(&stacks);
        }
        loop {
            let stacks =
                Vec::from_iter(writer.end_level().into_iter().map(|load| self.place(load)));
            assert!(!writer.is_bad());
            if let Some(root) = writer.climb(&stacks) {
                let stack = self.place(root.load.clone());
                return root.into_key(stack);
            }
        }
    }

    pub fn write_v1<'a>(
        &mut self,
        mut writer: v1::Writer,
        chunks: impl Iterator<Item = &'a [u8]>,
    ) -> FileKey {
        let mut stacks = Vec::from_iter(
            chunks.flat_map(|chunk| writer.push(chunk)).map(|load| self.place(load)),
        );
        loop {
            stacks.extend(writer.end_level().into_iter().map(|load| self.place(load)));
            if let Some(root) = writer.climb(&std::mem::take(&mut stacks)) {
                let stack = self.place(root.load.clone());
                return root.into_key(stack);
            }
        }
    }

    pub fn head(&self, key: &FileKey) -> Result<Head, OpenError> {
        Head::open(key, self.read(&key.head_span()))
    }

    /// The whole pieces that `wanted` touches.
    pub fn fetch(&self, key: &FileKey, wanted: Range<u64>) -> Result<Vec<u8>, OpenError> {
        let head = self.head(key)?;
        self.fetch_under(&head, head.top(), &wanted)
    }

    fn fetch_under(
        &self,
        head: &Head,
        node: &Node,
        wanted: &Range<u64>,
    ) -> Result<Vec<u8>, OpenError> {
        let mut content = Vec::new();
        for piece in node.pieces(wanted) {
            let stored = self.read(&piece.span);
            content.extend(match piece.level {
                0 => head.open_piece(&piece, stored)?,
                _ => self.fetch_under(head, &head.open_node(&piece, stored)?, wanted)?,
            });
        }
        Ok(content)
    }

    pub fn read(&self, span: &Span) -> &[u8] {
        &self.loads[&span.stack.to_bytes()][span.bytes.start as usize..span.bytes.end as usize]
    }

    fn place(&mut self, load: Bytes) -> Stack {
        assert!(load.len() <= shelf_format::STRIPE_DATA_BYTES);
        let name = |which| {
            StripeName(blake3::hash(format!("{} {which}", self.loads.len()).as_bytes()).into())
        };
        let stack = Stack::new([0, 1, 2].map(name)).unwrap();
        self.loads.insert(stack.to_bytes(), load);
        stack
    }
}
