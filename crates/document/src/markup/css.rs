//! The little of CSS that changes what a text says. Of a sheet, only rules for one tag, class or id count.

use std::{collections::HashMap, sync::LazyLock};

use html5ever::tokenizer::Tag;
use regex::Regex;

use super::{attribute, lists::Marker};
use crate::{
    colours::Paint, escapes::pattern, flow::Gap, level::Level, office::symbols::SymbolFonts,
};

const RULES_MAX: usize = 50_000;

/// What is said of an element.
#[derive(Clone, Copy, Default, PartialEq)]
pub struct Style {
    pub level: Option<Level>,
    pub is_struck: Option<bool>,
    pub is_hidden: Option<bool>,
    /// Whether its letters have no size. Unlike hiding, an element inside can undo that.
    pub is_sizeless: Option<bool>,
    pub ink: Option<Paint>,
    pub ground: Option<Paint>,
    pub has_border: Option<bool>,
    pub has_picture: Option<bool>,
    pub fonts: Option<SymbolFonts>,
    pub marker: Option<Marker>,
    pub gap: Option<Gap>,
    /// Whether its children are boxes, as in a grid.
    pub holds_boxes: Option<bool>,
}

impl Style {
    fn of(declarations: &str) -> Self {
        let declarations = declarations.to_ascii_lowercase();
        let all = Vec::from_iter(declarations.rsplit(';').filter_map(|it| it.split_once(':')));
        let get = |name: &str| {
            Some(all.iter().find(|it| it.0.trim() == name)?.1.split('!').next()?.trim())
        };
        let offset =
            || get("top").and_then(points).map(|it| -it).or_else(|| points(get("bottom")?));
        let offset = offset().filter(|_| get("position") == Some("relative"));
        let is_small = get("font-size").is_some_and(|size| {
            let limit = if size.ends_with(['x', 't']) { 7.5 } else { 8.5 };
            size == "smaller" || points(size).is_some_and(|it| (1.0..limit).contains(&it))
        });
        let display = get("display");
        let is_clipped = get("overflow") == Some("hidden")
            && ["height", "max-height", "width", "max-width"]
                .into_iter()
                .filter_map(get)
                .any(is_zero);
        let is_unseen = is_clipped
            || get("opacity").is_some_and(is_zero)
            || matches!(get("visibility"), Some("hidden" | "collapse"));
        let is_relative =
            |size: &str| size.ends_with(['%', 'm']) && !size.ends_with("rem") && size != "medium";
        let size = get("font-size").filter(|it| is_zero(it) || !is_relative(it));
        let list_style = get("list-style-type").or(get("list-style")).unwrap_or_default();
        Self {
            is_sizeless: size.map(is_zero).or(get("font").map(|_| false)),
            ink: get("color").and_then(paint),
            ground: get("background-color").or(get("background")).and_then(paint),
            has_border: get("border-left").or(get("border")).map(|it| !it.contains("none")),
            has_picture: get("background-image")
                .or(get("background"))
                .map(|it| it.contains("url(")),
            fonts: get("font-family").or(get("font")).map(first_font),
            marker: list_style.split_whitespace().find_map(Marker::named),
            level: match get("vertical-align") {
                Some("super") => Some(Level::Raised),
                Some("top" | "text-top") if is_small => Some(Level::Raised),
                Some("sub") => Some(Level::Lowered),
                other => other.and_then(points).or(offset).or(other.map(|_| 0.0)).map(Level::moved),
            },
            is_struck: get("text-decoration-line")
                .or(get("text-decoration"))
                .map(|it| it.contains("line-through")),
            is_hidden: is_unseen.then_some(true).or(display.map(|it| it == "none")),
            gap: match display {
                _ if matches!(get("float"), Some("left" | "right")) => None,
                Some("inline") => Some(Gap::None),
                Some("block" | "flex" | "grid" | "list-item" | "table" | "table-row") => {
                    Some(Gap::Line)
                }
                Some("table-cell") => Some(Gap::Tab),
                Some(other) if other.starts_with("inline-") => Some(Gap::Apart),
                _ => None,
            },
            holds_boxes: display.map(|it| it.ends_with("flex") || it.ends_with("grid")),
        }
    }

    fn then(self, later: Self) -> Self {
        Self {
            level: later.level.or(self.level),
            is_struck: later.is_struck.or(self.is_struck),
            is_hidden: later.is_hidden.or(self.is_hidden),
            is_sizeless: later.is_sizeless.or(self.is_sizeless),
            ink: later.ink.or(self.ink),
            ground: later.ground.or(self.ground),
            has_border: later.has_border.or(self.has_border),
            has_picture: later.has_picture.or(self.has_picture),
            fonts: later.fonts.or(self.fonts),
            marker: later.marker.or(self.marker),
            gap: later.gap.or(self.gap),
            holds_boxes: later.holds_boxes.or(self.holds_boxes),
        }
    }
}

/// The others in the list only stand in for it.
pub fn first_font(names: &str) -> SymbolFonts {
    SymbolFonts::named(names.split(',').next().unwrap_or_default())
}

/// `None` leaves it to the element around.
pub fn paint(colour: &str) -> Option<Paint> {
    let colour = colour.trim().to_ascii_lowercase();
    let of_parts = |list: &str| {
        let parts = list.split(',').map(|it| it.trim().parse().ok());
        Some(Paint::Plain(parts.collect::<Option<Vec<u8>>>()?.try_into().ok()?))
    };
    let list = colour.strip_prefix("rgb(").and_then(|it| it.strip_suffix(')'));
    Some(match &*colour {
        "" | "transparent" | "none" | "inherit" | "initial" | "unset" => return None,
        "white" => Paint::WHITE,
        "black" => Paint::BLACK,
        hex if hex.starts_with('#') && hex.len() == 7 => Paint::of_hex(hex),
        hex if hex.starts_with('#') && hex.len() == 4 => {
            Paint::of_hex(&String::from_iter(hex.chars().flat_map(|digit| [digit; 2])))
        }
        other => list.and_then(of_parts).unwrap_or(Paint::named(other)),
    })
}

/// In any unit.
fn is_zero(amount: &str) -> bool {
    amount.trim_end_matches(|it: char| it.is_ascii_alphabetic() || it == '%').parse() == Ok(0.0)
}

/// A length, in text of 10 points.
fn points(length: &str) -> Option<f64> {
    let units = [("pt", 1.0), ("px", 0.7), ("rem", 10.0), ("em", 10.0), ("ex", 5.0), ("%", 0.1)];
    units
        .iter()
        .find_map(|(unit, worth)| Some(length.strip_suffix(unit)?.parse::<f64>().ok()? * worth))
}

#[derive(Default)]
pub struct Sheet {
    /// By selector, with its place among them.
    rules: HashMap<String, (usize, Style)>,
    count: usize,
}

impl Sheet {
    pub fn learn(&mut self, sheet: &str) {
        static NOISE: LazyLock<Regex> = LazyLock::new(|| pattern(r"(?s)/\*.*?\*/|<!--|-->"));
        let mut depth = 0_usize;
        for block in NOISE.replace_all(sheet, "").split('}') {
            depth += block.matches('{').count();
            // Deeper rules hold only for some screens.
            if let (1, Some((selectors, declarations))) = (depth, block.split_once('{')) {
                let style = Style::of(declarations);
                let selectors = selectors.rsplit(';').take(1).flat_map(|it| it.split(','));
                for selector in
                    selectors.filter(|_| style != Style::default()).take(RULES_MAX - self.count)
                {
                    self.count += 1;
                    let rule = self.rules.entry(selector.trim().to_ascii_lowercase()).or_default();
                    *rule = (self.count, rule.1.then(style));
                }
            }
            depth = depth.saturating_sub(1);
        }
    }

    /// Whether some rule may hold for it, here or in a sheet that is not at hand.
    pub fn may_style(&self, tag: &Tag) -> bool {
        self.count > 0 || ["style", "class", "id"].iter().any(|it| attribute(tag, it).is_some())
    }

    pub fn style_of(&self, tag: &Tag) -> Style {
        let own = attribute(tag, "style").map(Style::of).unwrap_or_default();
        if self.count == 0 {
            return own;
        }
        let classes = attribute(tag, "class").unwrap_or_default().split_ascii_whitespace();
        let names = classes
            .map(|it| (2, format!(".{it}")))
            .chain(attribute(tag, "id").map(|it| (4, format!("#{it}"))));
        let selectors = names
            .chain([(0, String::new())])
            .flat_map(|(weight, it)| [(weight + 1, format!("{}{it}", &*tag.name)), (weight, it)]);
        let mut rules =
            Vec::from_iter(selectors.filter_map(|(weight, it)| {
                Some((weight, self.rules.get(&it.to_ascii_lowercase())?))
            }));
        rules.sort_by_key(|(weight, rule)| (*weight, rule.0));
        rules.iter().fold(Style::default(), |all, (_, rule)| all.then(rule.1)).then(own)
    }
}
