//! Questions and QR codes on the terminal.

use std::{
    fs::File,
    io::{BufRead, BufReader, IsTerminal, Write},
};

use anyhow::{Context, Result};
use qrcode::{EcLevel, QrCode, render::unicode::Dense1x2};
use zeroize::Zeroizing;

/// Capitals make a smaller code, and a key means the same in either case.
pub fn write_qr(key: &str, out: &mut (impl Write + IsTerminal)) -> Result<()> {
    let code = QrCode::with_error_correction_level(Zeroizing::new(key.to_uppercase()), EcLevel::L)?;
    // Black on white whatever the terminal's theme, since many scanners need that.
    let (colours, reset) = if out.is_terminal() { ("\x1b[30;107m", "\x1b[0m") } else { ("", "") };
    for line in Zeroizing::new(code.render::<Dense1x2>().build()).lines() {
        writeln!(out, "{colours}{line}{reset}")?;
    }
    Ok(())
}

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
