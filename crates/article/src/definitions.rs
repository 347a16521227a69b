//! CommonMark takes a line such as `[Witness]: No.` for a link's definition, and shows nothing.
//! Here a definition is left out only if a link uses it. Any other is text where it stands.

use std::{collections::BTreeMap, ops::Range};

use pulldown_cmark::{Event, LinkType, Options, Parser, RefDefs, Tag, TagEnd};

type Placed<'a> = (Event<'a>, Range<usize>);

/// The events of `source`, with a paragraph for each line of a definition that no link uses.
pub fn kept_in_place(source: &str, options: Options) -> Vec<Placed<'_>> {
    let mut parser = Parser::new_ext(source, options).into_offset_iter();
    let events = Vec::from_iter(parser.by_ref());
    let definitions = parser.reference_definitions();
    let used = used_spans(source, &events, definitions);
    let mut kept = Vec::new();
    // The parser reports no definition but a label's first, so they are found between its events.
    let (mut done, mut link_end) = (0, None);
    for (event, range) in events {
        let (next, after) = bounds(source, &event, &range);
        if next > done {
            kept.extend(lines_between(source, done..next, &used));
        }
        done = done.max(after);
        let event = match event {
            Event::Start(Tag::Link { link_type, ref id, .. })
                if definitions.get(id).is_some_and(|it| !used.contains_key(&it.span.start)) =>
            {
                link_end = Some(match link_type {
                    LinkType::Shortcut => "]".into(),
                    LinkType::Collapsed => "][]".into(),
                    _ => format!("][{id}]"),
                });
                Event::Text("[".into())
            }
            Event::End(TagEnd::Link) => {
                link_end.take().map_or(event, |end| Event::Text(end.into()))
            }
            other => other,
        };
        kept.push((event, range));
    }
    kept.extend(lines_between(source, done..source.len(), &used));
    kept
}

/// The start and end of each definition that a link uses.
fn used_spans(source: &str, events: &[Placed], definitions: &RefDefs) -> BTreeMap<usize, usize> {
    let used = events.iter().enumerate().filter_map(|(at, (event, range))| match event {
        Event::Start(Tag::Link { link_type, id, dest_url, .. }) => {
            let follows_text = matches!(events[..at].last(), Some((Event::Text(_), _)));
            let has_colon = source[range.end..].trim_start_matches(['*', '_']).starts_with(':');
            let is_in_prose = follows_text || *link_type != LinkType::Shortcut;
            let is_speaker = has_colon && !(is_in_prose && dest_url.contains("://"));
            definitions.get(id).filter(|_| !is_speaker && is_address(dest_url))
        }
        Event::Start(Tag::Image { id, .. }) => definitions.get(id),
        _ => None,
    });
    used.map(|it| (it.span.start, it.span.end)).collect()
}

/// Whether `word` is more likely a link's target, such as `LICENSE`, than an answer or a source.
fn is_address(word: &str) -> bool {
    let has_ending = word.rsplit_once('.').is_some_and(|(_, it)| it.contains(char::is_alphabetic));
    let is_shouted = word.len() > 5 && word.chars().all(|it| it.is_ascii_uppercase());
    word.contains(['/', '#', ':']) || word.starts_with("shelf") || has_ending || is_shouted
}

/// Where the source of `event` begins, and up to where it accounts for the source.
fn bounds(source: &str, event: &Event, range: &Range<usize>) -> (usize, usize) {
    match event {
        Event::Start(Tag::BlockQuote(_) | Tag::List(_) | Tag::Item) => (range.start, range.start),
        Event::Start(Tag::FootnoteDefinition(_)) => {
            (range.start, range.start + source[range.clone()].find("]:").map_or(0, |at| at + 2))
        }
        Event::End(_) => (range.end, range.end),
        _ => (range.start, range.end),
    }
}

/// A `gap` between events holds the marks of quotes, lists, tasks and links, and then definitions.
fn lines_between<'a>(
    source: &'a str,
    gap: Range<usize>,
    used: &BTreeMap<usize, usize>,
) -> Vec<Placed<'a>> {
    let first = source[gap.clone()].find('[').filter(|_| source[gap.clone()].contains("]:"));
    let mut end = first.map_or(gap.end, |at| gap.start + at);
    let mut events = Vec::new();
    for line in source[end..gap.end].split_inclusive(['\n', '\r']) {
        end += line.len();
        let text = line.trim_start_matches([' ', '\t', '>']);
        let start = end - text.len();
        let is_used = used.range(..=start).next_back().is_some_and(|(_, end)| start < *end);
        if !is_used && !text.trim().is_empty() {
            let text = Event::Text(text.trim_end().into());
            let paragraph = [Event::Start(Tag::Paragraph), text, Event::End(TagEnd::Paragraph)];
            events.extend(paragraph.map(|event| (event, start..end)));
        }
    }
    events
}
