//! Which writer lays out a publish.

use std::sync::Arc;

use bytes::Bytes;
use shelf_format::{
    Stack, StripeName,
    layout::{Base, Kind, Root, Writer, v1},
};

pub(super) enum Layout {
    Current(Box<Writer>),
    /// Only the same loads are paid for, so what 0.5 or older began goes on as it began (R24).
    V1(Box<v1::Writer>, Vec<Stack>),
}

impl Layout {
    pub(super) fn new(salt: [u8; 32], name: String, kind: Kind, base: Option<Arc<Base>>) -> Self {
        Self::Current(Box::new(Writer::new(salt, name, kind).with_base(base.unwrap_or_default())))
    }

    pub(super) fn v1(writer: v1::Writer) -> Self {
        Self::V1(Box::new(writer), Vec::new())
    }

    pub(super) fn push(&mut self, content: &[u8], is_last: bool) -> Vec<Bytes> {
        match self {
            Self::Current(writer) if is_last => [writer.push(content), writer.flush()].concat(),
            Self::Current(writer) => writer.push(content),
            Self::V1(writer, _) => writer.push(content),
        }
    }

    pub(super) fn is_bad(&self) -> bool {
        matches!(self, Self::Current(writer) if writer.is_bad())
    }

    pub(super) fn end_level(&mut self) -> Vec<Bytes> {
        match self {
            Self::Current(writer) => writer.end_level(),
            Self::V1(writer, _) => writer.end_level(),
        }
    }

    pub(super) fn loads_of_files_alone(&self) -> usize {
        match self {
            Self::Current(writer) => writer.loads_of_files_alone(),
            // Its list comes first.
            Self::V1(..) => 0,
        }
    }

    pub(super) fn placed(&mut self, stacks: &[Stack]) {
        match self {
            Self::Current(writer) => writer.placed(stacks),
            Self::V1(_, placed) => placed.extend(stacks),
        }
    }

    pub(super) fn climb(&mut self) -> Option<Root> {
        match self {
            Self::Current(writer) => writer.climb(&[]),
            Self::V1(writer, placed) => writer.climb(&std::mem::take(placed)),
        }
    }

    pub(super) fn reused(&self) -> Vec<StripeName> {
        match self {
            Self::Current(writer) => writer.reused().collect(),
            Self::V1(..) => Vec::new(),
        }
    }
}
