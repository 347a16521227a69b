//! Which parser a file gets.

use std::sync::LazyLock;

use encoding_rs::Encoding;
use regex::bytes::Regex;

/// How much of a file's start tells its kind and its charset.
pub const START_BYTES: usize = 8192;

#[derive(Clone, Copy, Debug, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
pub enum Kind {
    Text,
    Html,
    Csv,
    Mail,
    Mailbox,
    /// Word, PowerPoint and OpenDocument, which are read as text.
    Word,
    Sheets,
    Pdf,
}

impl Kind {
    /// The kind that a name or path claims. A file that claims none is judged by its first bytes.
    pub fn of(name: impl AsRef<[u8]>) -> Option<Self> {
        let name = name.as_ref();
        let ending = &name[name.iter().rposition(|byte| *byte == b'.')? + 1..];
        Some(match &*str::from_utf8(ending).ok()?.to_ascii_lowercase() {
            "txt" | "text" | "md" | "markdown" | "rst" | "log" | "json" | "xml" => Self::Text,
            "html" | "htm" | "xhtml" => Self::Html,
            "csv" | "tsv" => Self::Csv,
            "eml" | "mht" | "mhtml" => Self::Mail,
            "mbox" | "mbx" => Self::Mailbox,
            "doc" | "docx" | "docm" | "dotx" | "odt" | "ppt" | "pptx" | "odp" => Self::Word,
            "xls" | "xlsx" | "xlsm" | "xlsb" | "ods" => Self::Sheets,
            "pdf" => Self::Pdf,
            _ => return None,
        })
    }

    /// By its name, or else by its first bytes.
    pub fn of_file(name: &str, bytes: &[u8]) -> crate::Result<Self> {
        Self::of(name)
            .or_else(|| Self::of_start(&bytes[..bytes.len().min(START_BYTES)]))
            .ok_or(crate::Error::UnknownKind)
    }

    /// The kind that a file's first bytes show. Mail programs give their files no endings.
    pub fn of_start(start: &[u8]) -> Option<Self> {
        static MAIL: LazyLock<Regex> = LazyLock::new(|| {
            let headers = r"(?:[\w-]+:.*\n(?:[ \t]+\S.*\n)*)*";
            // A typed memo has a sender too, but no address.
            let known = "(?i:(?:received|message-id|mime-version):|from:.*@)";
            Regex::new(&format!(r"(?-u)\A(?:From .*\n)?{headers}{known}.*\n(?:[\w-]+:|[ \t])"))
                .expect("it is tested")
        });
        Some(match start {
            _ if start.starts_with(b"%PDF-") => Self::Pdf,
            // These look like text, but spell their words in codes.
            _ if start.starts_with(br"{\rtf") || start.starts_with(b"%!PS") => return None,
            _ if Encoding::for_bom(start).is_some() => Self::Text,
            _ if start.contains(&0) => return None,
            _ if !MAIL.is_match(start) => Self::Text,
            _ if start.starts_with(b"From ") => Self::Mailbox,
            _ => Self::Mail,
        })
    }
}
