//! What an OpenDocument file's styles say about the look of its text and its lists.

use std::collections::HashMap;

use super::{
    draft::Look,
    lists::{LEVELS, Numbering},
    xml::Element,
};
use crate::level::Level;

/// Stands for the list that numbers the headings. No style's name has a space.
pub const OUTLINE: &str = "the outline";
const PARENTS_MAX: usize = 16;

#[derive(Default)]
pub struct Styles {
    /// Those of paragraphs, and those of the text in them.
    texts: [HashMap<String, Style>; 2],
    lists: HashMap<String, [Numbering; LEVELS]>,
}

struct Style {
    parent: Option<String>,
    level: Option<Level>,
    is_hidden: Option<bool>,
    is_struck: Option<bool>,
}

impl Styles {
    pub fn learn(&mut self, styles: &Element) {
        for style in styles.children() {
            let name = style.get("name").unwrap_or_default().into();
            match (&*style.name, style.get("family")) {
                ("style", Some("paragraph")) => drop(self.texts[0].insert(name, Style::of(style))),
                ("style", Some("text")) => drop(self.texts[1].insert(name, Style::of(style))),
                ("list-style", _) => drop(self.lists.insert(name, levels(style))),
                ("outline-style", _) => drop(self.lists.insert(OUTLINE.into(), levels(style))),
                _ => {}
            }
        }
    }

    pub fn list(&self, name: &str) -> Option<&[Numbering; LEVELS]> {
        self.lists.get(name)
    }

    /// The look of `element`, inside text that has `look`.
    pub fn look_of(&self, element: &Element, mut look: Look) -> Look {
        look.is_hidden |= element.name == "section" && element.get("display") == Some("none");
        let family = match &*element.name {
            "p" | "h" => &self.texts[0],
            "span" | "a" => &self.texts[1],
            _ => return look,
        };
        let own = element.get("style-name").and_then(|name| family.get(name));
        let chain =
            || std::iter::successors(own, |it| family.get(it.parent.as_ref()?)).take(PARENTS_MAX);
        look.level = chain().find_map(|it| it.level).unwrap_or(look.level);
        look.is_hidden = chain().find_map(|it| it.is_hidden).unwrap_or(look.is_hidden);
        look.is_struck = chain().find_map(|it| it.is_struck).unwrap_or(look.is_struck);
        look
    }
}

impl Style {
    fn of(style: &Element) -> Self {
        let setting = |name| style.at("text-properties")?.get(name);
        let level = |position: &str| match position {
            _ if position.starts_with("sub") || position.starts_with('-') => Level::Lowered,
            _ if position.starts_with('0') => Level::Line,
            _ => Level::Raised,
        };
        Self {
            parent: style.get("parent-style-name").map(String::from),
            level: setting("text-position").map(level),
            is_hidden: setting("display").map(|it| it == "none"),
            is_struck: setting("text-line-through-style").map(|it| it != "none"),
        }
    }
}

fn levels(style: &Element) -> [Numbering; LEVELS] {
    std::array::from_fn(|at| {
        let Some(level) = style.children().find(|it| it.number("level") == Some(at + 1)) else {
            return Numbering::default();
        };
        let setting = |name| level.get(name).unwrap_or_default();
        let first = (at + 1).saturating_sub(level.number("display-levels").unwrap_or(1));
        let numbers = Vec::from_iter((first..=at).map(|it| format!("%{}", it + 1))).join(".");
        let pattern = match level.get("num-format") {
            None => "•".into(),
            Some("") => String::new(),
            Some(_) => [setting("num-prefix"), &numbers, setting("num-suffix")].concat(),
        };
        Numbering {
            digits: setting("num-format").into(),
            pattern,
            start: level.number("start-value").unwrap_or(1),
        }
    })
}
