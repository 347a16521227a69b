//! What to call a fetched file, and how to show it. The publisher's name for it is hostile input.

use std::path::{Path, PathBuf};

use serde::Serialize;
use shelf_article::Format;
use shelf_document::Kind;
use shelf_format::{printable::is_unprintable, windows_names::legal_on_windows};

const NAME_BYTES_MAX: usize = 255;
const ENDING_BYTES_MAX: usize = 16;

/// How the page may show a file. None of these can run a script.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "lowercase")]
pub enum Viewer {
    Video,
    Audio,
    Image,
    /// As pictures of its pages, which the client draws.
    Pdf,
    /// Rebuilt from its Markdown or HTML, in a sandbox.
    Article,
    /// As characters, markup included, or as a mail or tables.
    Text,
    /// As a folder.
    Zip,
}

/// A plain, visible name that is safe in any folder, on a memory stick too.
pub fn save_name(published: &[u8]) -> String {
    let published = String::from_utf8_lossy(published);
    let name = published.replace(is_unprintable, "_");
    let name = name.trim_start_matches(|c: char| c.is_whitespace() || ".-".contains(c));
    let name = legal_on_windows(name.trim_end_matches(|c: char| c.is_whitespace() || c == '.'));
    match split(&name) {
        ("", _) => "untitled".into(),
        (stem, ending) => fitted(stem, ending),
    }
}

/// `name` in `folder`, then `name (2)` and so on.
pub fn numbered(folder: &Path, name: &str) -> impl Iterator<Item = PathBuf> {
    let (stem, ending) = split(name);
    let later =
        (2..10_000).map(move |number| folder.join(fitted(stem, &format!(" ({number}){ending}"))));
    std::iter::once(folder.join(name)).chain(later)
}

/// The viewer for a name, and the only content type that the file is ever served as.
pub fn presentation(name: &str) -> (Option<Viewer>, &'static str) {
    let (viewer, content_type) = match split(name).1.to_ascii_lowercase().as_str() {
        ".mp4" | ".m4v" | ".mov" => (Viewer::Video, "video/mp4"),
        ".webm" | ".mkv" => (Viewer::Video, "video/webm"),
        ".mp3" => (Viewer::Audio, "audio/mpeg"),
        ".m4a" => (Viewer::Audio, "audio/mp4"),
        ".ogg" | ".opus" => (Viewer::Audio, "audio/ogg"),
        ".flac" => (Viewer::Audio, "audio/flac"),
        ".wav" => (Viewer::Audio, "audio/wav"),
        ".jpg" | ".jpeg" => (Viewer::Image, "image/jpeg"),
        ".png" => (Viewer::Image, "image/png"),
        ".gif" => (Viewer::Image, "image/gif"),
        ".webp" => (Viewer::Image, "image/webp"),
        ".zip" => (Viewer::Zip, "application/octet-stream"),
        ".pdf" => (Viewer::Pdf, "application/octet-stream"),
        ".svg" => (Viewer::Text, "application/octet-stream"),
        _ if article_format(name).is_some() => (Viewer::Article, "application/octet-stream"),
        _ if Kind::of(name).is_some() => (Viewer::Text, "application/octet-stream"),
        _ => return (None, "application/octet-stream"),
    };
    (Some(viewer), content_type)
}

/// What a file of this name is written in, if it is an article.
pub fn article_format(name: &str) -> Option<Format> {
    match split(name).1.to_ascii_lowercase().as_str() {
        ".md" | ".markdown" => Some(Format::Markdown),
        ".html" | ".htm" => Some(Format::Html),
        _ => None,
    }
}

/// Shortens the stem only if a disk would refuse the whole.
fn fitted(stem: &str, ending: &str) -> String {
    format!("{}{ending}", start_of(stem, NAME_BYTES_MAX.saturating_sub(ending.len())))
}

pub(crate) fn start_of(text: &str, bytes_max: usize) -> &str {
    text.get(..text.floor_char_boundary(bytes_max)).unwrap_or_default()
}

pub(crate) fn split(name: &str) -> (&str, &str) {
    let dot = name.rfind('.').filter(|dot| name.len().saturating_sub(*dot) <= ENDING_BYTES_MAX);
    name.split_at(dot.unwrap_or(name.len()))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn hostile_names_become_plain_ones_and_honest_ones_stay() {
        for (published, saved) in [
            ("گزارش\u{200c}ها 報告.pdf", "گزارش\u{200c}ها 報告.pdf"),
            ("../../.bashrc", "_.._.bashrc"),
            (".bashrc", "bashrc"),
            (" -rf", "rf"),
            ("..", "untitled"),
            ("", "untitled"),
            ("con.tar.gz", "_con.tar.gz"),
            ("COM².txt", "_COM².txt"),
            ("conin$", "_conin$"),
            ("memo\u{202e}fdp.exe", "memo_fdp.exe"),
            ("a\r\nb\0\"c\". ", "a__b__c_"),
        ] {
            assert_eq!(save_name(published.as_bytes()), saved);
        }
        let long = save_name(format!("{}.pdf", "報".repeat(300)).as_bytes());
        assert!(long.len() <= 255 && long.ends_with("報.pdf"));
        let legal = format!("{}.pdf", "a".repeat(251));
        assert_eq!(save_name(legal.as_bytes()), legal);
        assert!(numbered(Path::new(""), &legal).all(|path| path.as_os_str().len() == 255));
    }

    #[test]
    fn numbers_go_before_the_ending() {
        let second = numbered(Path::new("/d"), "memo.pdf").nth(1);
        assert_eq!(second, Some("/d/memo (2).pdf".into()));
    }
}
