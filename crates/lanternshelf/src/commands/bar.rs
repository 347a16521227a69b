//! Progress bars. They draw on standard error, and only at a terminal.

use std::{
    io::{self, Write},
    sync::mpsc,
    thread::{self, JoinHandle},
    time::{Duration, Instant},
};

use indicatif::{ProgressBar, ProgressFinish, ProgressStyle};
use shelf_sdk::source::{Step, Steps};

use crate::control::TransferProgress;

const SIZED: &str = "{msg} [{wide_bar}] {bytes}/{total_bytes}, {eta} left";
const UNSIZED: &str = "{msg} {spinner} {bytes}";
const REDRAW_EVERY: Duration = Duration::from_millis(100);
/// Without a terminal, a folder of this many files gets a line after a second, and then every ten.
const LINES_FROM_FILES: u64 = 1000;
const LINE_TIMES: [Duration; 2] = [Duration::from_secs(1), Duration::from_secs(10)];

/// Shows the passes over a source until it is dropped.
pub struct StepsBar(Option<(mpsc::Sender<()>, JoinHandle<()>)>);

impl StepsBar {
    pub fn start(steps: &Steps) -> Self {
        let ((running, ended), steps) = (mpsc::channel(), steps.clone());
        let draw = move || {
            let bar = ProgressBar::new_spinner().with_finish(ProgressFinish::AndClear);
            let mut line_due = Instant::now() + LINE_TIMES[0];
            while ended.recv_timeout(REDRAW_EVERY) == Err(mpsc::RecvTimeoutError::Timeout) {
                let Step { doing, done, total } = steps.now();
                let text = match total {
                    _ if doing.is_empty() => continue,
                    None => format!("{doing}: {done} files"),
                    Some(..=1) => doing.into(),
                    Some(total) => format!("{doing}: {} of {total} files", done.min(total)),
                };
                if !bar.is_hidden() {
                    bar.set_message(text);
                    bar.tick();
                } else if total.unwrap_or(done) >= LINES_FROM_FILES && Instant::now() >= line_due {
                    line_due = Instant::now() + LINE_TIMES[1];
                    let _ = writeln!(io::stderr(), "{text}");
                }
            }
        };
        Self(thread::Builder::new().spawn(draw).ok().map(|drawing| (running, drawing)))
    }

    /// The same output, which takes the bar away before its first bytes.
    pub fn ended_by(self, out: impl Write) -> impl Write {
        struct Output<W>(Option<StepsBar>, W);
        impl<W: Write> Write for Output<W> {
            fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
                self.0 = None;
                self.1.write(bytes)
            }

            fn flush(&mut self) -> io::Result<()> {
                self.1.flush()
            }
        }
        Output(Some(self), out)
    }
}

impl Drop for StepsBar {
    fn drop(&mut self) {
        if let Some((running, drawing)) = self.0.take() {
            drop(running);
            let _ = drawing.join();
        }
    }
}

pub struct Bar(ProgressBar);

impl Bar {
    pub fn new(doing: &'static str, total: Option<u64>) -> Self {
        let bar = Self(
            ProgressBar::no_length().with_message(doing).with_finish(ProgressFinish::AndClear),
        );
        bar.set_total(total);
        bar
    }

    pub fn show(&self, step: TransferProgress) {
        if step.total.is_some() && step.total != self.0.length() {
            self.set_total(step.total);
        }
        if step.sealing {
            self.0.set_message("Collecting receipts");
        }
        self.0.set_position(step.done);
    }

    fn set_total(&self, total: Option<u64>) {
        let style = ProgressStyle::with_template(if total.is_some() { SIZED } else { UNSIZED });
        self.0.set_style(style.expect("the templates are valid").progress_chars("=> "));
        total.inspect(|total| self.0.set_length(*total));
    }
}
