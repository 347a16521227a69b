//! Frames that wait for a link's next batches.

use std::collections::VecDeque;

use super::{
    buffers,
    frame::{self, CircuitId, HEADER_BYTES, Kind, NO_CIRCUIT},
};

/// A queue shorter than this is no backlog.
const BACKLOG_BYTES_MIN: usize = 4096;

#[derive(Default)]
pub struct Outbox {
    frames: VecDeque<u8>,
    bulk: VecDeque<u8>,
}

impl Outbox {
    /// Queues a frame whose body is `parts`, joined.
    pub fn push(&mut self, kind: Kind, circuit: CircuitId, parts: &[&[u8]]) {
        let bytes = self.frames.len() + HEADER_BYTES + body_bytes(parts);
        if let Some(mut larger) = buffers::larger(self.frames.capacity(), bytes) {
            take(&mut self.frames, bytes, &mut larger);
            self.frames = larger.into();
        }
        append(&mut self.frames, kind, circuit, parts);
    }

    /// Queues a frame that must not hold up cells, however long it is.
    pub fn push_bulk(&mut self, kind: Kind, circuit: CircuitId, parts: &[&[u8]]) {
        append(&mut self.bulk, kind, circuit, parts);
    }

    /// Queues a handshake as bulk, and any other frame in line with the cells.
    pub fn push_by_kind(&mut self, kind: Kind, circuit: CircuitId, parts: &[&[u8]]) {
        match kind {
            Kind::Create | Kind::Note | Kind::Created => self.push_bulk(kind, circuit, parts),
            // Sent twice: the first frees the circuit now, but may overtake its handshake.
            Kind::Close if !self.bulk.is_empty() => {
                self.push(kind, circuit, parts);
                self.push_bulk(kind, circuit, parts);
            }
            _ => self.push(kind, circuit, parts),
        }
    }

    pub fn is_empty(&self) -> bool {
        self.frames.is_empty() && self.bulk.is_empty()
    }

    pub fn queued_bytes(&self) -> usize {
        self.frames.len()
    }

    pub fn bulk_bytes(&self) -> usize {
        self.bulk.len()
    }

    /// Makes `batch` exactly `size` bytes: frames, then bulk, then padding.
    pub fn fill(&mut self, batch: &mut Vec<u8>, size: usize) {
        batch.clear();
        if self.frames.len() <= size && size <= self.frames.capacity() {
            *batch = std::mem::replace(&mut self.frames, std::mem::take(batch).into()).into();
            if !buffers::is_shared(batch) {
                batch.shrink_to(2 * size.max(BACKLOG_BYTES_MIN));
            }
        } else {
            if let Some(larger) = buffers::larger(batch.capacity(), size) {
                *batch = larger;
            }
            take(&mut self.frames, size, batch);
        }
        let bulk = (size - batch.len()).saturating_sub(HEADER_BYTES).min(self.bulk.len());
        let bulk = bulk.min(frame::BULK_PART_BYTES_MAX);
        if bulk > 0 {
            batch.extend(frame::header(Kind::Bulk, NO_CIRCUIT, bulk));
            take(&mut self.bulk, bulk, batch);
        }
        batch.resize(size, 0);
    }
}

fn body_bytes(parts: &[&[u8]]) -> usize {
    parts.iter().map(|part| part.len()).sum()
}

fn append(queue: &mut VecDeque<u8>, kind: Kind, circuit: CircuitId, parts: &[&[u8]]) {
    queue.extend(&frame::header(kind, circuit, body_bytes(parts)));
    for part in parts {
        queue.extend(*part);
    }
}

fn take(queue: &mut VecDeque<u8>, bytes_max: usize, batch: &mut Vec<u8>) {
    let count = bytes_max.min(queue.len());
    let (front, back) = queue.as_slices();
    let from_front = count.min(front.len());
    batch.extend_from_slice(&front[..from_front]);
    batch.extend_from_slice(&back[..count - from_front]);
    queue.drain(..count);
    // The memory of a backlog goes back once it has left.
    if queue.capacity() > 8 * queue.len().max(bytes_max).max(BACKLOG_BYTES_MIN) {
        queue.shrink_to(queue.capacity() / 2);
    }
}

#[cfg(test)]
mod tests {
    use rand::{Rng, SeedableRng, rngs::StdRng};

    use super::*;
    use crate::link::frame::Deframer;

    #[test]
    fn frames_survive_any_batch_size_and_batches_never_vary() {
        let mut rng = StdRng::seed_from_u64(1);
        for size in [7, 64, 320, 5000] {
            let mut outbox = Outbox::default();
            let (mut main, mut side) = (Deframer::new(5000), Deframer::new(5000));
            let (mut sent, mut received) = ([vec![], vec![]], [vec![], vec![]]);
            let mut batch = Vec::new();
            for circuit in 1.. {
                if circuit < 50 {
                    let body: Vec<u8> =
                        (0..rng.random_range(0..900)).map(|_| rng.random_range(0..3)).collect();
                    let bulk = rng.random_bool(0.3);
                    let push = if bulk { Outbox::push_bulk } else { Outbox::push };
                    push(&mut outbox, Kind::Cell, circuit, &[&body]);
                    sent[usize::from(bulk)].push((circuit, body));
                } else if outbox.queued_bytes() + outbox.bulk_bytes() == 0 {
                    break;
                }
                outbox.fill(&mut batch, size);
                assert_eq!(batch.len(), size);
                main.extend(&batch);
                while let Some(frame) = main.next_frame().unwrap() {
                    match frame.kind {
                        Kind::Bulk => side.extend(frame.body),
                        _ => received[0].push((frame.circuit, frame.body.to_vec())),
                    }
                }
                while let Some(frame) = side.next_frame().unwrap() {
                    received[1].push((frame.circuit, frame.body.to_vec()));
                }
            }
            assert_eq!(sent, received);
        }
    }

    #[test]
    fn links_that_share_buffers_send_only_their_own_bytes() {
        let mut rng = StdRng::seed_from_u64(2);
        let mut links = [300, 7000, 30_000, 70_000]
            .map(|size| (size, Outbox::default(), Vec::new(), VecDeque::<u8>::new()));
        let mut shared_batches = 0;
        for _ in 0..400 {
            let circuit = rng.random_range(0..links.len());
            let (size, outbox, batch, queued) = &mut links[circuit];
            for _ in 0..rng.random_range(0..3) {
                let body = vec![rng.random(); rng.random_range(0..*size * 3 / 2)];
                outbox.push(Kind::Cell, circuit as CircuitId, &[&body]);
                queued.extend(frame::header(Kind::Cell, circuit as CircuitId, body.len()));
                queued.extend(body);
            }
            outbox.fill(batch, *size);
            let mut due = Vec::from_iter(queued.drain(..queued.len().min(*size)));
            due.resize(*size, 0);
            assert!(*batch == due);
            shared_batches += usize::from(buffers::is_shared(batch));
            buffers::give_back(batch);
        }
        assert!(shared_batches > 20, "only {shared_batches} batches had a shared buffer");
    }

    #[test]
    fn the_layout_of_a_batch_is_pinned() {
        let (mut outbox, mut batch) = (Outbox::default(), Vec::new());
        outbox.push_by_kind(Kind::Create, 0x0102, &[b"a", b"b"]);
        outbox.push_by_kind(Kind::Stalled, 3, &[&[1]]);
        outbox.fill(&mut batch, 23);
        let stalled = [7, 3, 0, 1, 0, 0, 1];
        let (bulk, create) = ([10, 0, 0, 8, 0, 0], [2, 2, 1, 2, 0, 0, b'a', b'b']);
        assert_eq!(batch, [&stalled[..], &bulk, &create, &[0, 0]].concat());

        use Kind::*;
        let kinds =
            [Cell, Create, Note, Created, Run, Close, Stalled, Mode, Roster, Bulk, Ping, Skip];
        assert!(kinds.into_iter().map(|kind| kind as u8).eq(1..=12));
    }

    #[test]
    fn an_overlong_frame_is_refused_from_its_header() {
        let mut deframer = Deframer::new(100);
        deframer.extend(&frame::header(Kind::Cell, 1, 101));
        assert!(deframer.next_frame().is_err());
    }
}
