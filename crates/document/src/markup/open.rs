//! The elements that are open at a place in HTML, and the look that they give its text.

use std::collections::VecDeque;

use html5ever::{LocalName, tokenizer::Tag};

use super::{
    attribute,
    css::{Sheet, Style, first_font, paint},
    lists::List,
    marks::is_quotation,
};
use crate::{colours::Paint, flow::Gap, level::Level, office::draft::Look};

/// Elements further out are forgotten.
const DEPTH_MAX: usize = 128;
const EMPTY: [&str; 13] = [
    "area", "base", "br", "col", "embed", "hr", "img", "input", "link", "meta", "source", "track",
    "wbr",
];

/// What a tag does to the words on either side.
#[derive(Clone, Copy)]
pub struct Edge {
    pub gap: Gap,
    /// Whether a style may join them, or set them apart.
    pub is_doubtful: bool,
}

struct Element {
    name: LocalName,
    look: Look,
    edge: Edge,
    holds_boxes: bool,
    is_sizeless: bool,
    /// How many quotations it lies in or is.
    quotes: usize,
    list: Option<List>,
}

#[derive(Default)]
pub struct Open {
    elements: VecDeque<Element>,
    pub sheet: Sheet,
}

impl Open {
    pub fn look(&self) -> Look {
        let look = self.inherited_look();
        Look { is_hidden: look.is_hidden || self.is_sizeless(), ..look.without_plain_colours() }
    }

    fn inherited_look(&self) -> Look {
        self.elements.back().map(|it| it.look).unwrap_or_default()
    }

    fn is_sizeless(&self) -> bool {
        self.elements.back().is_some_and(|it| it.is_sizeless)
    }

    pub fn quotes(&self) -> usize {
        self.elements.back().map_or(0, |it| it.quotes)
    }

    /// The number or bullet of the `item` that has just started. A hidden one is not counted.
    pub fn label(&mut self, item: &Tag, style: Style) -> Option<String> {
        if style.is_hidden.unwrap_or(attribute(item, "hidden").is_some()) {
            return None;
        }
        self.elements.iter_mut().rev().find_map(|it| it.list.as_mut())?.label(item, style.marker)
    }

    pub fn start(&mut self, tag: &Tag, style: Style) -> Edge {
        let name = &*tag.name;
        // These need no tag to end them.
        match name {
            "td" | "th" => self.close(&["td", "th"], &["table"]),
            "tr" => self.close(&["tr"], &["table"]),
            "li" | "dt" | "dd" => self.close(&["li", "dt", "dd"], &["ul", "ol", "dl", "table"]),
            "p" | "div" | "table" | "ul" | "ol" | "blockquote" | "pre" | "h1" | "h2" | "h3" => {
                self.close(&["p"], &["table"])
            }
            _ => None,
        };
        let (usual, is_empty) = (gap_at(name), tag.self_closing || EMPTY.contains(&name));
        let is_box = self.elements.back().is_some_and(|it| it.holds_boxes);
        let gap = style
            .gap
            .filter(|_| !is_empty && !matches!(name, "table" | "tr" | "td" | "th"))
            .unwrap_or(usual);
        // What was a block has margins, even within a line.
        let gap = gap.max(if is_box || usual != Gap::None { Gap::Apart } else { Gap::None });
        let mut look = self.inherited_look();
        look.is_struck |= style.is_struck == Some(true) || matches!(name, "del" | "s" | "strike");
        look.is_hidden |= style.is_hidden.unwrap_or(attribute(tag, "hidden").is_some());
        look.fonts = style.fonts.or(attribute(tag, "face").map(first_font)).unwrap_or(look.fonts);
        look.is_hidden |= name == "template";
        let of_attribute = |name| attribute(tag, name).and_then(paint);
        // A link has a colour of its own.
        let outer_ink = look.colours.ink.filter(|_| name != "a");
        look.colours.ink = style.ink.or(of_attribute("color")).or(outer_ink);
        let has_picture = style.has_picture == Some(true) || attribute(tag, "background").is_some();
        let ground =
            has_picture.then_some(Paint::UNKNOWN).or(style.ground).or(of_attribute("bgcolor"));
        look.colours.cell = ground.or(look.colours.cell);
        let resets_size = name == "table" || name == "font" && attribute(tag, "size").is_some();
        let is_sizeless = style.is_sizeless.unwrap_or(self.is_sizeless() && !resets_size);
        look.level = match name {
            "sup" => Level::Raised,
            "sub" => Level::Lowered,
            _ if gap.max(usual) >= Gap::Tab => Level::Line,
            _ => style.level.unwrap_or_default().or(look.level),
        };
        let is_styled = self.sheet.may_style(tag) || look.remark() != self.look().remark();
        let edge = Edge { gap, is_doubtful: is_styled && (usual == Gap::None || gap < Gap::Tab) };
        if !is_empty {
            self.elements.drain(..self.elements.len().saturating_sub(DEPTH_MAX));
            let holds_boxes = style.holds_boxes == Some(true);
            self.elements.push_back(Element {
                name: tag.name.clone(),
                look,
                edge,
                holds_boxes,
                is_sizeless,
                quotes: self.quotes() + usize::from(is_quotation(tag, style)),
                list: List::of(tag, style.marker),
            });
        }
        edge
    }

    pub fn end(&mut self, name: &str) -> Edge {
        self.close(&[name], &["table"]).unwrap_or(Edge { gap: gap_at(name), is_doubtful: false })
    }

    /// Ends the innermost of `names` and all in it, unless it lies outside one of `walls`.
    fn close(&mut self, names: &[&str], walls: &[&str]) -> Option<Edge> {
        let is_in = |it: &Element, names: &[&str]| names.contains(&&*it.name);
        let at = self.elements.iter().rposition(|it| is_in(it, names) || is_in(it, walls))?;
        let edge = is_in(&self.elements[at], names).then_some(self.elements[at].edge)?;
        let ends_cell = is_in(&self.elements[at], &["td", "th", "tr", "tbody", "table"]);
        // Browsers carry these on to their own end.
        let strike = self.elements.drain(at..).skip(1).find(|it| is_in(it, &["s", "strike"]));
        let look = Look { is_struck: true, ..self.inherited_look() };
        let quotes = self.quotes();
        let is_sizeless = self.is_sizeless();
        self.elements.extend(strike.filter(|_| !ends_cell).map(|it| Element {
            look,
            quotes,
            is_sizeless,
            ..it
        }));
        Some(edge)
    }
}

/// A word may run on through the tags that only change its look.
fn gap_at(name: &str) -> Gap {
    match name {
        "a" | "abbr" | "acronym" | "b" | "bdi" | "bdo" | "big" | "cite" | "code" | "data"
        | "dfn" | "em" | "font" | "i" | "kbd" | "mark" | "nobr" | "s" | "samp" | "small"
        | "span" | "strike" | "strong" | "sub" | "time" | "tt" | "u" | "var" | "wbr" | "rb"
        | "rp" | "rt" | "rtc" | "ruby" | "sup" => Gap::None,
        "del" | "img" | "input" | "ins" | "label" | "q" => Gap::Apart,
        "td" | "th" => Gap::Tab,
        _ => Gap::Line,
    }
}
