//! The little of CSS that changes what a text says. Of a sheet, only rules for one tag, class or id count.

use std::{collections::HashMap, sync::LazyLock};

use html5ever::tokenizer::Tag;
use regex::Regex;

use super::attribute;
use crate::{escapes::pattern, flow::Gap, level::Level};

const RULES_MAX: usize = 50_000;

/// What is said of an element.
#[derive(Clone, Copy, Default, PartialEq)]
pub struct Style {
    pub level: Option<Level>,
    pub is_struck: Option<bool>,
    pub is_hidden: Option<bool>,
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
        Self {
            level: match get("vertical-align") {
                Some("super") => Some(Level::Raised),
                Some("top" | "text-top") if is_small => Some(Level::Raised),
                Some("sub") => Some(Level::Lowered),
                other => other.and_then(points).or(offset).or(other.map(|_| 0.0)).map(Level::moved),
            },
            is_struck: get("text-decoration-line")
                .or(get("text-decoration"))
                .map(|it| it.contains("line-through")),
            is_hidden: get("visibility")
                .filter(|it| *it == "hidden")
                .or(display)
                .map(|it| matches!(it, "none" | "hidden")),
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
            gap: later.gap.or(self.gap),
            holds_boxes: later.holds_boxes.or(self.holds_boxes),
        }
    }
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
