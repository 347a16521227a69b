//! Packs messages into cells, taking turns between flows so that none waits behind another.

use std::{
    collections::{BTreeMap, VecDeque},
    ops::Bound,
};

use bytes::{Buf, Bytes};

use crate::Broken;

/// Message id (2), then length with [`LAST`] (2), little-endian. Id 0 starts the cell's padding.
pub const HEADER_BYTES: usize = 4;
/// Set in the id of an answer that is a refusal.
pub const REFUSED: MessageId = 1 << 15;
/// The flow that is served only when no other has anything to send.
pub const IDLE_FLOW: FlowTag = 0;

const LAST: u16 = 1 << 15;
const FRAGMENT_BYTES_MAX: usize = LAST as usize - 1;

/// Pairs an answer with its errand: 1 to `REFUSED - 1`.
pub type MessageId = u16;
/// The first byte of an errand. Its answer takes turns under the same tag.
pub type FlowTag = u8;

#[derive(Default)]
pub struct Sender {
    flows: BTreeMap<FlowTag, VecDeque<(MessageId, Bytes)>>,
    last_served: FlowTag,
    queued_bytes: usize,
}

pub struct Fragment<'a> {
    pub id: MessageId,
    pub last: bool,
    pub bytes: &'a [u8],
}

impl Sender {
    pub fn push(&mut self, flow: FlowTag, id: MessageId, message: Bytes) {
        self.queued_bytes += message.len();
        self.flows.entry(flow).or_default().push_back((id, message));
    }

    /// Queues an answer ahead of those to its flow's later errands, which were only ready sooner.
    /// A fetch asks first for what it needs first, such as the head that names the rest.
    pub fn push_answer(&mut self, flow: FlowTag, id: MessageId, answer: Bytes) {
        self.queued_bytes += answer.len();
        let answers = self.flows.entry(flow).or_default();
        // Ids count up, and wrap.
        let is_earlier =
            |(other, _): &(MessageId, _)| id.wrapping_sub(*other) % REFUSED < REFUSED / 2;
        answers.insert(answers.iter().rposition(is_earlier).map_or(0, |it| it + 1), (id, answer));
    }

    pub fn queued_bytes(&self) -> usize {
        self.queued_bytes
    }

    /// The part of [`Self::queued_bytes`] that is in [`IDLE_FLOW`].
    pub fn idle_bytes(&self) -> usize {
        self.flows.get(&IDLE_FLOW).into_iter().flatten().map(|(_, message)| message.len()).sum()
    }

    pub fn queued_messages(&self) -> usize {
        self.flows.values().map(VecDeque::len).sum()
    }

    /// Appends fragments to `cell`, until it is `size` bytes long or nothing is left.
    pub fn fill(&mut self, cell: &mut Vec<u8>, size: usize) {
        while cell.len() + HEADER_BYTES < size {
            let Some(flow) = self.next_flow() else { return };
            self.last_served = flow;
            let messages = self.flows.get_mut(&flow).expect("next_flow names a flow");
            let (id, message) = messages.front_mut().expect("empty flows are removed");
            let count = message.len().min(size - cell.len() - HEADER_BYTES).min(FRAGMENT_BYTES_MAX);
            let last = count == message.len();
            cell.extend(id.to_le_bytes());
            cell.extend((count as u16 | if last { LAST } else { 0 }).to_le_bytes());
            cell.extend_from_slice(&message[..count]);
            message.advance(count);
            self.queued_bytes -= count;
            if last {
                messages.pop_front();
                if messages.is_empty() {
                    self.flows.remove(&flow);
                }
            }
        }
    }

    fn next_flow(&self) -> Option<FlowTag> {
        let after = |flow| self.flows.range((Bound::Excluded(flow), Bound::Unbounded)).next();
        let next = after(self.last_served).or_else(|| after(IDLE_FLOW));
        next.or_else(|| self.flows.first_key_value()).map(|(flow, _)| *flow)
    }
}

/// Takes the next fragment off the front of `rest`, which is left at the padding after the last.
pub fn next_fragment<'a>(rest: &mut &'a [u8]) -> Result<Option<Fragment<'a>>, Broken> {
    let Some((&[i0, i1, l0, l1], body)) = rest.split_first_chunk() else { return Ok(None) };
    let (id, length) = (u16::from_le_bytes([i0, i1]), u16::from_le_bytes([l0, l1]));
    if id == 0 {
        return Ok(None);
    }
    let (bytes, after) = body.split_at_checked(usize::from(length & !LAST)).ok_or(Broken)?;
    *rest = after;
    Ok(Some(Fragment { id, last: length & LAST != 0, bytes }))
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The messages in the order that they finish.
    fn drain(sender: &mut Sender, size: usize) -> Vec<(MessageId, Vec<u8>)> {
        let (mut partial, mut done) = (BTreeMap::<_, Vec<u8>>::new(), Vec::new());
        while !sender.flows.is_empty() {
            let mut cell = Vec::new();
            sender.fill(&mut cell, size);
            assert!(cell.len() <= size);
            cell.resize(size, 0);
            let mut rest = &cell[..];
            while let Some(fragment) = next_fragment(&mut rest).unwrap() {
                partial.entry(fragment.id).or_default().extend(fragment.bytes);
                if fragment.last {
                    done.push(partial.remove_entry(&fragment.id).unwrap());
                }
            }
        }
        assert_eq!(sender.queued_bytes(), 0);
        done
    }

    #[test]
    fn a_small_flow_overtakes_a_large_one_and_the_idle_flow_goes_last() {
        for size in [5, 110, 1644, 100_000] {
            let large: Vec<u8> = (0..70_000u32).map(|n| n as u8).collect();
            let mut sender = Sender::default();
            sender.push(IDLE_FLOW, 1, Bytes::from_static(b"idle"));
            sender.push(1, 2, large.clone().into());
            sender.push(2, 3, Bytes::from_static(b"memo"));
            sender.push(2, 4, Bytes::new());
            let expected = [(3, b"memo".to_vec()), (4, vec![]), (2, large), (1, b"idle".to_vec())];
            assert_eq!(drain(&mut sender, size), expected);
        }
    }

    #[test]
    fn an_answer_overtakes_those_to_later_errands_even_where_ids_wrap() {
        let (mut sender, asked) = (Sender::default(), [REFUSED - 2, REFUSED - 1, 1 | REFUSED, 2]);
        for ready in [3, 1, 2, 0] {
            sender.push_answer(1, asked[ready], Bytes::from_static(b"block"));
        }
        assert!(drain(&mut sender, 7).into_iter().map(|(id, _)| id).eq(asked));
    }

    #[test]
    fn the_layout_of_fragments_is_pinned() {
        let (mut sender, mut cell) = (Sender::default(), Vec::new());
        sender.push(1, 0x0102 | REFUSED, Bytes::from_static(b"a"));
        sender.push(1, 3, Bytes::from_static(b"bcd"));
        sender.fill(&mut cell, 11);
        assert_eq!(cell, [2, 0x81, 1, 0x80, b'a', 3, 0, 2, 0, b'b', b'c']);
    }

    #[test]
    fn a_fragment_longer_than_its_cell_is_malformed() {
        assert!(next_fragment(&mut &[1, 0, 9, 0, 7][..]).is_err());
    }
}
