//! Markdown as HTML, which is then trusted no more than any other.

use pulldown_cmark::{Event, Options, Parser, Tag, TagEnd, html::push_html};

const EXTENSIONS: Options = Options::ENABLE_TABLES
    .union(Options::ENABLE_FOOTNOTES)
    .union(Options::ENABLE_STRIKETHROUGH)
    .union(Options::ENABLE_TASKLISTS);

pub fn to_html(text: &str) -> String {
    let (fields, body) = front_matter(text).unwrap_or((Vec::new(), text));
    let field = |wanted: &str| fields.iter().find(|(name, _)| *name == wanted).map(|it| it.1);
    let mut html = String::new();
    let is_word = |value: &&str| value.chars().all(|it| it.is_ascii_alphanumeric() || it == '-');
    for name in ["lang", "dir"] {
        html.extend(field(name).filter(is_word).map(|value| format!("<html {name}='{value}'>")));
    }
    let byline = ["author", "date"].into_iter().filter_map(field).collect::<Vec<_>>().join(" · ");
    let mut events = Vec::new();
    if let Some(title) = field("title") {
        events.extend([Event::Html("<h1>".into()), Event::Text(title.into())]);
        events.push(Event::Html("</h1>".into()));
    }
    if !byline.is_empty() {
        events.extend([Event::Start(Tag::Paragraph), Event::InlineHtml("<small>".into())]);
        events.extend([Event::Text(byline.into()), Event::InlineHtml("</small>".into())]);
        events.push(Event::End(TagEnd::Paragraph));
    }
    let body = Parser::new_ext(body, EXTENSIONS).map(|event| match event {
        Event::TaskListMarker(is_done) => Event::Text(if is_done { "☑ " } else { "☐ " }.into()),
        other => other,
    });
    push_html(&mut html, events.into_iter().chain(body));
    html
}

/// The `name: value` lines between two `---` at the very start, and the text after them.
///
/// The parser's own option would also swallow text between two rules further down.
fn front_matter(text: &str) -> Option<(Vec<(&str, &str)>, &str)> {
    let mut lines = text.split_inclusive('\n');
    let mut used = lines.next().filter(|line| line.trim_end() == "---")?.len();
    let mut fields = Vec::new();
    for line in lines {
        used += line.len();
        if line.trim_end() == "---" {
            fields.retain(|(_, value): &(&str, &str)| !value.is_empty());
            return Some((fields, &text[used..]));
        }
        // Lists, comments and the further lines of a value.
        if !fields.is_empty() && line.starts_with([' ', '-', '#', '\r', '\n']) {
            continue;
        }
        let (name, value) = line.split_once(':').filter(|(name, _)| !name.contains(' '))?;
        let value = value.trim();
        let unquoted = |quote| value.strip_prefix(quote)?.strip_suffix(quote);
        fields.push((name, unquoted('"').or(unquoted('\'')).unwrap_or(value)));
    }
    None
}
