//! Markdown as HTML, which is then trusted no more than any other. None of its words may vanish.

use std::{collections::BTreeSet, ops::Range};

use pulldown_cmark::{Event, Options, Tag, TagEnd, html::push_html};

use crate::{allowed::is_among, definitions, front_matter::FrontMatter};

const EXTENSIONS: Options = Options::ENABLE_TABLES
    .union(Options::ENABLE_FOOTNOTES)
    .union(Options::ENABLE_STRIKETHROUGH)
    .union(Options::ENABLE_TASKLISTS);
/// Tags that need no end.
const OPEN_ENDED: &str =
    "br hr img wbr source input embed col p li dt dd tr td th thead tbody tfoot";
/// Tags that count if the file also has their end. What they hold is shown, or said to be left out.
const PAIRED: &str = "a abbr address article aside audio b bdi big blockquote button canvas caption center cite code \
    colgroup del details dfn div dl em figcaption figure font footer form h1 h2 h3 h4 h5 h6 header i iframe ins kbd \
    main mark math nav object ol picture pre q rp rt ruby s samp script section select small span strike strong style \
    sub summary sup svg table textarea tt u ul var video \
    annotation mfrac mi mn mo mroot mrow mspace msqrt mstyle msub msubsup msup mtext semantics";
/// Attributes that need no value.
const FLAGS: &str = "/ open controls reversed hidden nowrap border compact noshade checked disabled selected \
    readonly required multiple autoplay loop muted playsinline download itemscope allowfullscreen async defer";

/// The HTML, and whether some of the front matter is left out of it.
pub fn to_html(text: &str) -> (String, bool) {
    let (matter, body) = FrontMatter::split(text).unwrap_or((FrontMatter::default(), text));
    let mut html = String::new();
    let is_word = |value: &String| value.chars().all(|it| it.is_ascii_alphanumeric() || it == '-');
    for name in ["lang", "dir"] {
        html.extend(matter.get(name).filter(is_word).map(|it| format!("<html {name}='{it}'>")));
    }
    let byline =
        Vec::from_iter(["author", "date"].iter().filter_map(|it| matter.get(it))).join(" · ");
    let mut events = Vec::new();
    if let Some(title) = matter.get("title") {
        events.extend([Event::Html("<h1>".into()), Event::Text(title.into())]);
        events.push(Event::Html("</h1>".into()));
    }
    if !byline.is_empty() {
        events.extend([Event::Start(Tag::Paragraph), Event::InlineHtml("<small>".into())]);
        events.extend([Event::Text(byline.into()), Event::InlineHtml("</small>".into())]);
        events.push(Event::End(TagEnd::Paragraph));
    }
    events.extend(Body::events(body));
    push_html(&mut html, events.into_iter());
    // As styles, these would make the article count as styled.
    for side in ["left", "center", "right"] {
        for cell in ["<td", "<th"] {
            let styled = format!("{cell} style=\"text-align: {side}\">");
            html = html.replace(&styled, &format!("{cell} align={side}>"));
        }
    }
    (html, matter.has_more)
}

/// Puts back what CommonMark would drop or renumber.
#[derive(Default)]
struct Body<'a> {
    source: &'a str,
    events: Vec<Event<'a>>,
    /// The names of the end tags anywhere in the source.
    ended: BTreeSet<String>,
    /// For each open list, the number that its last item was written with.
    numbers: Vec<Option<&'a str>>,
    block: String,
    cell_end: usize,
}

impl<'a> Body<'a> {
    fn events(source: &'a str) -> Vec<Event<'a>> {
        let ended = source.split("</").skip(1).map(tag_name).collect();
        let mut body = Self { source, ended, ..Self::default() };
        for (event, range) in definitions::kept_in_place(source, EXTENSIONS) {
            body.take(event, range);
        }
        body.events
    }

    fn take(&mut self, event: Event<'a>, range: Range<usize>) {
        let event = match event {
            Event::TaskListMarker(is_done) => Event::Text(if is_done { "☑ " } else { "☐ " }.into()),
            Event::Html(line) => return self.block.push_str(&line),
            Event::End(TagEnd::HtmlBlock) => {
                let block = std::mem::take(&mut self.block);
                Event::Html(self.without_stray_tags(&block, false).into())
            }
            Event::InlineHtml(tag) => Event::InlineHtml(self.without_stray_tags(&tag, true).into()),
            Event::Start(Tag::List(_)) => {
                self.numbers.push(None);
                event
            }
            Event::End(TagEnd::List(_)) => {
                self.numbers.pop();
                event
            }
            Event::Start(Tag::Item) => self.item(self.source[range].trim_start()),
            Event::End(TagEnd::TableCell) => {
                self.cell_end = range.end;
                event
            }
            Event::End(TagEnd::TableRow) => {
                // A row may have more cells than the heading.
                let rest = self.source.get(self.cell_end..range.end).unwrap_or_default();
                let rest = rest.trim_matches(|it: char| it == '|' || it.is_whitespace());
                if !rest.is_empty() {
                    let (start, end) = (Event::Html("<td>".into()), Event::Html("</td>".into()));
                    self.events.extend([start, Event::Text(rest.into()), end]);
                }
                event
            }
            other => other,
        };
        self.events.push(event);
    }

    /// An item keeps its number, unless that only repeats the last, as in a list of all ones.
    fn item(&mut self, written: &'a str) -> Event<'a> {
        let number = &written[..written.bytes().take_while(u8::is_ascii_digit).count()];
        let last = self.numbers.last_mut().and_then(|last| last.replace(number));
        if number.is_empty() || last.is_none_or(|last| last == number) {
            return Event::Start(Tag::Item);
        }
        Event::Html(format!("<li value={number}>").into())
    }

    /// `html`, with whatever only looks like a tag turned into text.
    fn without_stray_tags(&self, html: &str, is_inline: bool) -> String {
        let mut pieces = html.split('<');
        let mut kept = String::from(pieces.next().unwrap_or_default());
        for piece in pieces {
            kept.extend([if self.is_markup(piece, html, is_inline) { "<" } else { "&lt;" }, piece]);
        }
        kept
    }

    /// Whether `piece`, which follows a `<` in `html`, starts a comment or a real tag.
    fn is_markup(&self, piece: &str, html: &str, is_inline: bool) -> bool {
        if piece.starts_with("!--") {
            let start = piece.as_ptr().addr() - html.as_ptr().addr();
            return html.rfind("-->").is_some_and(|end| end > start);
        }
        let Some((tag, _)) = piece.strip_prefix('/').unwrap_or(piece).split_once('>') else {
            return false;
        };
        let name = tag_name(tag);
        let attributes = &tag[name.len()..];
        let is_prose = !attributes.contains('=')
            && attributes
                .split_whitespace()
                .any(|it| !FLAGS.split_whitespace().any(|flag| flag.eq_ignore_ascii_case(it)));
        let is_whole = attributes.matches('"').count().is_multiple_of(2);
        let is_known =
            is_among(OPEN_ENDED, &name) || is_among(PAIRED, &name) && self.ended.contains(&name);
        is_known && is_whole && !is_prose && !(is_inline && name == "style")
    }
}

fn tag_name(text: &str) -> String {
    text.chars().take_while(char::is_ascii_alphanumeric).map(|it| it.to_ascii_lowercase()).collect()
}
