//! The names of attachments and messages in paths.
//!
//! Indexes and links from 0.6 and 0.7 have names as the library alone reads them, with some letters lost.
//! Such a name goes on meaning the same file.

use std::collections::HashSet;

use mail_parser::{GetHeader, HeaderName, MimeHeaders};
use shelf_format::printable::is_unprintable;

use super::{charset_of, parameters, parts::Part, text::Text, transfer::End};

const NAME_BYTES_MAX: usize = 200;
const SUBJECT_CHARS_MAX: usize = 45;

pub struct Name {
    pub listed: String,
    older: String,
}

impl Name {
    pub fn is(&self, wanted: &str) -> bool {
        self.listed == wanted || self.older == wanted
    }

    /// For these attachments of one mail, names that no two of them share.
    pub fn of_each(parts: &[&Part], charset: &str) -> Vec<Self> {
        let mut taken = HashSet::new();
        let mut free = |mut name: String, number| {
            while !taken.insert(name.clone()) {
                name = format!("{number} {name}");
            }
            name
        };
        let numbered = || parts.iter().zip(1..);
        let older = Vec::from_iter(numbered().map(|(part, number)| {
            free(name_of(part, part.older.attachment_name(), number), number)
        }));
        let names = numbered().zip(older).map(|((part, number), older)| {
            let mended = mended_name(part, charset);
            let given = mended.as_deref().or(part.parsed.attachment_name());
            let name = name_of(part, given, number);
            let is_new = name != name_of(part, part.older.attachment_name(), number);
            let listed = match given {
                Some(_) if is_new => free(name, number),
                None if part.kind() == ("text", "html") => {
                    free(format!("attachment {number}.html"), number)
                }
                _ => older.clone(),
            };
            Self { listed, older }
        });
        names.collect()
    }

    /// By its number and subject.
    pub fn of_message(mail: &[u8], number: u64) -> Self {
        let named = |subject: &str| {
            let subject = String::from_iter(subject.chars().take(SUBJECT_CHARS_MAX));
            format!("{number} {}.eml", file_name(&subject))
        };
        let top = Part::of(mail, End::Mail);
        let subject = top.parsed.headers.header_value(&HeaderName::Subject);
        let subject = subject.and_then(|it| it.as_text()).unwrap_or("message");
        let written = top.values(HeaderName::Subject).last().filter(|_| is_garbled(subject));
        let mended = written.map(|it| Text::of_header(it, &charset_of(mail)).text);
        Self { listed: named(mended.as_deref().unwrap_or(subject)), older: named(subject) }
    }
}

pub fn is_garbled(name: &str) -> bool {
    name.contains(['\u{fffd}', '\x1b'])
}

/// The name that a part gives, if it is written in the `charset` of its mail with no label.
fn mended_name(part: &Part, charset: &str) -> Option<String> {
    part.parsed.attachment_name().filter(|name| is_garbled(name))?;
    let given = |header, attribute| {
        let written = Text::unlabelled(part.values(header).last()?, charset).text;
        let found =
            parameters::parse(written.as_bytes()).into_iter().find(|it| it.name == attribute);
        Some(found?.value.into_owned())
    };
    given(HeaderName::ContentDisposition, "filename")
        .into_iter()
        .chain(given(HeaderName::ContentType, "name"))
        .find(|name| !is_garbled(name))
}

fn name_of(part: &Part, given: Option<&str>, number: u64) -> String {
    let given = given.map(file_name).filter(|name| !name.trim_matches('.').is_empty());
    match (given, part.kind()) {
        (Some(name), ("message", "rfc822" | "global")) if !name.ends_with(".eml") => name + ".eml",
        (Some(name), _) => name,
        (None, ("message", "rfc822" | "global")) => {
            Name::of_message(&part.decoded().0, number).older
        }
        (None, ("text" | "multipart", _)) => format!("attachment {number}.txt"),
        (None, (_, ending)) => {
            let is_plain =
                (1..6).contains(&ending.len()) && ending.chars().all(char::is_alphanumeric);
            format!("attachment {number}.{}", if is_plain { ending } else { "bin" })
        }
    }
}

/// It keeps the end of a long name, which tells the kind.
fn file_name(given: &str) -> String {
    let name = given.replace(|it| is_unprintable(it) || matches!(it, '/' | '\\'), "_");
    name[name.ceil_char_boundary(name.len().saturating_sub(NAME_BYTES_MAX))..].trim().into()
}

/// Whether [`file_name`] leaves some of it out.
pub fn is_long(given: &str) -> bool {
    given.len() > NAME_BYTES_MAX
}
