//! Questions and QR codes on the terminal.

use std::io::{self, IsTerminal, Write};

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

/// Asks on the terminal itself, since standard input may be the thing to publish.
pub fn confirm(question: &str) -> Result<bool> {
    eprint!("{question} [y/N] ");
    let mut answer = String::new();
    if io::stdin().is_terminal() {
        io::stdin().read_line(&mut answer)?;
    } else {
        let terminal = std::fs::File::open("/dev/tty").context("cannot ask here. Add --yes")?;
        io::BufRead::read_line(&mut io::BufReader::new(terminal), &mut answer)?;
    }
    Ok(matches!(answer.trim().to_lowercase().as_str(), "y" | "yes"))
}
