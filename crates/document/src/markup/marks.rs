//! What a preview of HTML adds, since it has neither pictures nor margins. None of it is searched.

use html5ever::tokenizer::Tag;

use super::{attribute, css::Style};
use crate::flow::{Flow, Gap};

/// Deeper quotations show as this deep, so that the signs cannot swell a text without end.
const QUOTE_SIGNS_MAX: usize = 16;

/// Whether an element holds someone else's words.
pub fn is_quotation(tag: &Tag, style: Style) -> bool {
    let mut classes = attribute(tag, "class").unwrap_or_default().split_ascii_whitespace();
    let is_cited = attribute(tag, "type").is_some_and(|it| it.eq_ignore_ascii_case("cite"));
    if &*tag.name != "blockquote" {
        return is_cited || classes.any(|it| it.ends_with("yahoo_quoted"));
    }
    // Mail programs indent the sender's own words with a quotation that has no border.
    is_cited || classes.any(|it| it.contains("_quote")) || style.has_border != Some(false)
}

/// What stands in the place of an element that cannot be shown as text.
pub fn stand_in(tag: &Tag, style: Style) -> Option<String> {
    let has_background = style.has_picture.unwrap_or(attribute(tag, "background").is_some());
    let kind = match &*tag.name {
        "img" | "svg" | "canvas" | "v:imagedata" => "picture",
        "input" if attribute(tag, "type") == Some("image") => "picture",
        "video" => "video",
        "audio" => "sound",
        "meter" | "progress" => "control",
        "object" | "applet" | "embed" | "iframe" | "frame" => "object",
        _ if has_background => "background picture",
        _ => return None,
    };
    // A description cannot end its own mark.
    let description = attribute(tag, "alt").unwrap_or_default().replace(['⟦', '⟧'], " ");
    Some(match Vec::from_iter(description.split_whitespace()).join(" ") {
        words if words.is_empty() => format!("⟦{kind}⟧"),
        words => format!("⟦{kind}: {words}⟧"),
    })
}

/// What goes before a line's first word.
#[derive(Default)]
pub struct Margin {
    /// In how many quotations this line lies, once it has a word.
    pub quotes: Option<usize>,
    /// The number or bullet of an item that has no word yet.
    pub label: Option<String>,
}

impl Margin {
    /// Writes what is due before a word that lies in so many `quotes`.
    pub fn write(&mut self, quotes: usize, flow: &mut Flow) {
        let before = self.quotes.replace(quotes);
        if before != Some(quotes) {
            flow.gap(if before.is_some() { Gap::Line } else { Gap::None });
            if quotes > 0 {
                flow.write(&(">".repeat(quotes.min(QUOTE_SIGNS_MAX)) + " "));
            }
        }
        if let Some(label) = self.label.take() {
            flow.write(&label);
            flow.gap(Gap::Space);
        }
    }
}
