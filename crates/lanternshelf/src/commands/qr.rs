//! `qr`, which draws a key or a link for a phone to scan.

use std::io::{self, IsTerminal, Write};

use anyhow::Result;
use qrcode::{EcLevel, QrCode, render::unicode::Dense1x2};
use shelf_net::roster::WebAddress;
use shelf_sdk::browse::Link;
use zeroize::Zeroizing;

use super::{HomeArg, home::check_site, keys};

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    home: HomeArg,
    // Off, since whoever serves the site can learn what its visitors read. Turn it on for readers
    // who have no program. There is no gain to measure (journal/links-for-chats.md).
    /// Draw a link to the network's site, which has this address. A phone opens it by itself
    #[arg(long, value_name = "URL")]
    link: Option<WebAddress>,
}

pub fn run(args: &Args) -> Result<()> {
    if let Some(site) = &args.link {
        check_site(&args.home.locate()?, site)?;
    }
    draw(&keys::read_link()?, args.link.as_ref(), &mut io::stdout())
}

pub fn draw(
    link: &Link,
    site: Option<&WebAddress>,
    out: &mut (impl Write + IsTerminal),
) -> Result<()> {
    let code = QrCode::with_error_correction_level(text_of(link, site), EcLevel::L)?;
    // Black on white whatever the terminal's theme, since many scanners need that.
    let (colours, reset) = if out.is_terminal() { ("\x1b[30;107m", "\x1b[0m") } else { ("", "") };
    for line in Zeroizing::new(code.render::<Dense1x2>().build()).lines() {
        writeln!(out, "{colours}{line}{reset}")?;
    }
    Ok(())
}

/// Capitals make a smaller code. A key means the same in either case, but a path does not.
fn text_of(link: &Link, site: Option<&WebAddress>) -> Zeroizing<String> {
    let key = link.key.expose_text();
    let capitals = Zeroizing::new(key.to_uppercase());
    Zeroizing::new(link.expose_at(site).replacen(&*key, &capitals, 1))
}
