//! Opens base 64 that no mark announces, or that the decoder after a mark could not follow.
//!
//! Nothing tells which digit starts a group of four, so a run is decoded in all four ways.

use std::io;

use crate::{
    base64,
    parts::{MARKS, Pieces, Visit, is_zlib, pass},
    runs::{LONG_WORD_DIGITS, RUN_DIGITS_MIN, Run, find_long_word},
    window::Window,
};

const GROUP_DIGITS: usize = 4;
/// A longer run is taken in sections, unless it holds something packed.
const SECTION_DIGITS: usize = 64 << 10;
/// Sections overlap by more than a secret or a mark takes.
const OVERLAP_DIGITS: usize = 2 << 10;
/// How far before its first long word a run may start.
const LEAD_BYTES: u64 = 512;
/// A run of this size may be a file, whose format shows only if it is a part by itself.
const FILE_BYTES_MIN: usize = 256;
/// All other readings share parts of this size, since each part costs time.
const SHARED_BYTES: usize = 256 << 10;
/// A decoder that went this far after a mark has understood how the lines are written.
const UNDERSTOOD_BYTES: u64 = 4 << 10;

#[derive(Default)]
pub struct Unannounced {
    /// Where the last run ended.
    run_end: u64,
    shared: Vec<u8>,
}

impl Unannounced {
    /// Opens the runs that start between the window's position and `until`. The last may go further.
    pub fn open_before(&mut self, window: &mut Window, until: u64, visit: Visit) {
        let decoded = window.decoded.clone();
        if decoded.end - decoded.start > UNDERSTOOD_BYTES && window.position() < decoded.end {
            self.open_runs(window, until.min(decoded.start), visit);
            let is_whole = decoded.end == until && window.is_end(until);
            // It may have stopped in the middle of a secret.
            let again = if is_whole { 0 } else { LEAD_BYTES };
            self.run_end = self.run_end.max(decoded.end - again);
        }
        self.open_runs(window, until, visit);
    }

    /// Visits what has waited for a shared part.
    pub fn flush(&mut self, visit: Visit) {
        if !self.shared.is_empty() {
            visit(b"", &mut &self.shared[..]);
            self.shared.clear();
        }
    }

    fn open_runs(&mut self, window: &mut Window, until: u64, visit: Visit) {
        while self.run_end.max(window.position()) < until {
            window.go_to(self.run_end.max(window.position()));
            let length = (until - window.position()) as usize + LONG_WORD_DIGITS - 1;
            let ahead = window.peek(length);
            let Some(offset) = find_long_word(&ahead[..ahead.len().min(length)]) else { return };
            let word = window.position() + offset as u64;
            window.go_to(word);
            window.go_to(word.saturating_sub(LEAD_BYTES).max(self.run_end));
            let (run, likely_start) = Run::around(window, word);
            self.open(run, likely_start, window, visit);
            self.run_end = window.position().max(word + 1);
        }
    }

    fn open(&mut self, mut run: Run, mut likely_start: usize, window: &mut Window, visit: Visit) {
        loop {
            run.fill(window, SECTION_DIGITS);
            if run.digits.len() < RUN_DIGITS_MIN {
                return;
            }
            let others = (0..GROUP_DIGITS).filter(|it| *it != likely_start);
            for start in [likely_start].into_iter().chain(others) {
                let bytes = base64::decoded(&run.digits[start..]);
                let is_likely = start == likely_start;
                if !run.has_ended && (holds_packed(&bytes) || is_likely && is_zlib(&bytes)) {
                    run.digits.drain(..start);
                    let _ = pass(Pieces::new(|| next_piece(&mut run, window)), visit);
                    return;
                }
                if is_likely && may_be_file(&bytes) {
                    visit(b"", &mut &bytes[..]);
                } else {
                    self.shared.extend(bytes);
                }
            }
            if self.shared.len() >= SHARED_BYTES {
                self.flush(visit);
            }
            if run.has_ended {
                return;
            }
            run.digits.drain(..SECTION_DIGITS - OVERLAP_DIGITS);
            likely_start %= GROUP_DIGITS;
        }
    }
}

fn next_piece(run: &mut Run, window: &mut Window) -> io::Result<Option<Vec<u8>>> {
    run.fill(window, SECTION_DIGITS);
    let digits = std::mem::take(&mut run.digits);
    Ok(Some(base64::decoded(&digits)).filter(|bytes| !bytes.is_empty()))
}

/// Whether these bytes have a mark that is not there by chance, as gzip's short one often is.
fn holds_packed(bytes: &[u8]) -> bool {
    const GZIP: u8 = 0x1f;
    const NEAR_START_BYTES: usize = 512;
    MARKS.find_iter(bytes).any(|it| it.start() < NEAR_START_BYTES || it.as_bytes()[0] != GZIP)
}

fn may_be_file(bytes: &[u8]) -> bool {
    let starts_as_text = bytes.iter().take(LONG_WORD_DIGITS).all(u8::is_ascii);
    bytes.len() >= FILE_BYTES_MIN || starts_as_text || is_zlib(bytes)
}
