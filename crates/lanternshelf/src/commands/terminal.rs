//! Questions on the terminal.

use std::{
    fs::File,
    io::{BufRead, BufReader},
};

use anyhow::{Context, Result};

/// The user's terminal itself. Standard input may be a pipe, and standard error a file.
pub struct Terminal {
    input: File,
    output: File,
}

impl Terminal {
    /// `None` if this process has no terminal.
    pub fn open() -> Option<Self> {
        shelf_runtime::terminal::open().map(|(input, output)| Self { input, output })
    }

    /// Shows `text`, which ends in a question, and waits for a yes or anything else.
    pub fn confirm(mut self, text: &str) -> Result<bool> {
        let mut answer = Vec::new();
        shelf_runtime::terminal::show(&mut self.output, &format!("{text} [y/N] "))
            .and_then(|()| BufReader::new(self.input).read_until(b'\n', &mut answer))
            .context("cannot ask on this terminal. Add --yes")?;
        Ok(matches!(&answer.trim_ascii().to_ascii_lowercase()[..], b"y" | b"yes"))
    }
}
