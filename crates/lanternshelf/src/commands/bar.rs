//! The progress bar. It draws on standard error, and only at a terminal.

use indicatif::{ProgressBar, ProgressFinish, ProgressStyle};

use crate::control::TransferProgress;

const SIZED: &str = "{msg} [{wide_bar}] {bytes}/{total_bytes}, {eta} left";
const UNSIZED: &str = "{msg} {spinner} {bytes}";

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
