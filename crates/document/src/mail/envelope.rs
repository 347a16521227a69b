//! The `From ` line that a mailbox puts before each message. A body may have such lines too.

use std::sync::LazyLock;

use mail_parser::HeaderName;
use regex::bytes::Regex;
use serde::{Deserialize, Serialize};

use super::{parts::Part, pattern, transfer::End};

const DATE: &str = r"(?:Mon|Tue|Wed|Thu|Fri|Sat|Sun),? +\w+ +\w+,? [\d ]*\d:\d\d";
const SECONDS_TO_YEAR: &str = r"[\d:]*(?: +(?:[+-]?\d{4}|[A-Z]{3,4}))*";

/// How a `From ` line goes on. One program writes them all alike.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum Style {
    /// A commit, and a date that never changes.
    Git,
    /// A sender and a date, or Thunderbird's line with neither.
    Usual,
    /// Anything else with a time in it.
    Timed,
    OneWord,
    Prose,
}

impl Style {
    pub fn of(line: &[u8]) -> Self {
        static STYLES: LazyLock<[(Regex, Style); 4]> = LazyLock::new(|| {
            let sender = r"(?:\S*|.*(?:@| at )\S+)";
            let usual = format!(r"{sender} +{DATE}{SECONDS_TO_YEAR}(?: remote from \S+)?|-?");
            [
                (r"[\da-f]{7,} Mon Sep 17 00:00:00 2001", Style::Git),
                (&usual, Style::Usual),
                (r".*\d:\d\d.*", Style::Timed),
                (r"\S+", Style::OneWord),
            ]
            .map(|(rest, style)| (pattern(&format!(r"\AFrom (?:{rest})\s*\z")), style))
        });
        STYLES.iter().find(|it| it.0.is_match(line)).map_or(Self::Prose, |it| it.1)
    }
}

pub fn has_time(line: &[u8]) -> bool {
    static TIME: LazyLock<Regex> = LazyLock::new(|| pattern(r"\d:\d\d"));
    TIME.is_match(line)
}

/// Whether a `From ` line is in a place where every program would have quoted a body's. Some do
/// that only after an empty line. Thunderbird, Eudora and Gmail, known by their senders, always do.
pub fn stands_apart(before: &[u8], line: &[u8]) -> bool {
    static LAST: LazyLock<Regex> = LazyLock::new(|| pattern(r"\A(?:--\S*\w\S*--)?\r?\n"));
    static SENDER: LazyLock<Regex> =
        LazyLock::new(|| pattern(r"\AFrom (?:-\s|\r?\n|\?{3}@|\d+@xxx\s)"));
    LAST.is_match(before) || SENDER.is_match(line)
}

/// Not every program quotes a body's `From `, so a header must follow it: a mail's, or any after a date.
pub fn has_header_after(line: &[u8], next: &[u8]) -> bool {
    static SIGNS: LazyLock<Regex> = LazyLock::new(|| {
        let known = r"from|to|date|subject|received|return-path|delivered-to|message-id|mime-version|x-[\w-]+";
        pattern(&format!(r"\A.*(?: {DATE}.*\n[\w-]+|\n(?i:{known})):"))
    });
    SIGNS.is_match(&[line, next].concat())
}

/// Whether the first line is just what a program puts before a mail, and nobody's words.
pub fn has_envelope(mail: &[u8]) -> bool {
    static SHAPE: LazyLock<Regex> = LazyLock::new(|| {
        // Lists' archives spell out the @, and Thunderbird may write neither sender nor date.
        pattern(&format!(r"\AFrom (?:\S*(?: at \S+\.\S+)? +{DATE}{SECONDS_TO_YEAR}|-?) *\r?\n"))
    });
    let is_address = |it: &[u8]| it.contains(&b'@') || it.windows(4).any(|it| it == b" at ");
    SHAPE.is_match(mail) && Part::of(mail, End::Mail).values(HeaderName::From).any(is_address)
}
