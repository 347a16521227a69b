//! The few styles that change what a text says: struck, raised, lowered, set apart and hidden.

use simplecss::{
    AttributeOperator, Declaration, DeclarationTokenizer, Element, PseudoClass, StyleSheet,
};

use crate::{Tag, tree::Node};

/// Each is tried on every element.
const RULES_MAX: usize = 200;
const PROPERTIES: [&str; 5] =
    ["text-decoration", "text-decoration-line", "vertical-align", "display", "visibility"];
/// Elements that share a line with their neighbours, unless a style sets them apart.
const INLINE: &str = "a abbr b bdi big cite code data del dfn em font i ins kbd label mark output q s samp small \
    span strike strong sub sup time tt u var";
/// Text that is moved less is only nudged.
const SHIFT_PIXELS_MIN: f32 = 2.5;
/// The values of `display` that start a new line.
const BLOCKS: [&str; 7] = ["block", "flex", "grid", "flow-root", "list-item", "table", "table-row"];

/// A document's own style sheets.
pub struct Styles<'a> {
    nodes: &'a [Node],
    sheet: StyleSheet<'a>,
}

/// How an element's text is set.
#[derive(Clone, Copy, Default)]
pub struct Look {
    pub is_struck: bool,
    /// `Sup` or `Sub`.
    pub shift: Option<Tag>,
    /// It is not shown, and takes no place.
    pub is_gone: bool,
    /// It keeps its place, but its text is hidden. If not set, it is as its parent.
    pub is_unseen: Option<bool>,
    /// It stands on lines of its own, though its kind does not.
    pub is_block: bool,
    /// Whether its own `style` says more than that.
    pub has_more: bool,
}

impl<'a> Styles<'a> {
    pub fn of(nodes: &'a [Node]) -> Self {
        let mut sheet = StyleSheet::new();
        let for_screens =
            |it: &&Node| it.tag() == "style" && it.attribute("media") != Some("print");
        let texts = nodes.iter().filter(for_screens).flat_map(|style| &style.children);
        // Each call sorts all rules, so a flood of sheets is cut short too.
        texts.take(RULES_MAX).for_each(|text| sheet.parse_more(&nodes[*text].text));
        for rule in &mut sheet.rules {
            rule.declarations.retain(|it| PROPERTIES.contains(&it.name));
        }
        // Without all the rules that show text, none may hide any.
        let count = sheet.rules.iter().filter(|rule| !rule.declarations.is_empty()).count();
        for rule in sheet.rules.iter_mut().filter(|_| count > RULES_MAX) {
            rule.declarations.retain(|it| !matches!(it.name, "display" | "visibility"));
        }
        sheet.rules.retain(|rule| !rule.declarations.is_empty());
        sheet.rules.truncate(RULES_MAX);
        Self { nodes, sheet }
    }

    pub fn look(&self, node: &Node) -> Look {
        let element = Styled { nodes: self.nodes, node };
        let rules = self.sheet.rules.iter().filter(|rule| rule.selector.matches(&element));
        let of_sheets = rules.flat_map(|rule| rule.declarations.iter().copied());
        // One at a time, since the library stops at the first that it does not understand.
        let own = node
            .attribute("style")
            .unwrap_or_default()
            .split(';')
            .filter(|it| !it.trim().is_empty());
        let own = Vec::from_iter(own.map(|it| DeclarationTokenizer::from(it).next()));
        let has_more = !own.iter().all(|it| it.is_some_and(is_obeyed));
        let mut look = Look { has_more, ..Look::default() };
        let is_inline = INLINE.split_whitespace().any(|it| it == node.tag());
        let mut declarations = Vec::from_iter(of_sheets.chain(own.into_iter().flatten()));
        declarations.sort_by_key(|it| it.important);
        for Declaration { name, value, .. } in declarations {
            let value = value.to_ascii_lowercase();
            match (&*name.to_ascii_lowercase(), &*value) {
                ("text-decoration" | "text-decoration-line", _) => {
                    look.is_struck = value.contains("line-through");
                }
                ("vertical-align", value) => look.shift = shift(value, is_inline),
                ("display", value) => {
                    look.is_gone = value == "none";
                    look.is_block = is_inline && BLOCKS.contains(&value);
                }
                ("visibility", "hidden" | "collapse") => look.is_unseen = Some(true),
                ("visibility", "visible") => look.is_unseen = Some(false),
                ("visibility", _) => look.is_unseen = None,
                _ => {}
            }
        }
        look
    }
}

/// Whether an article shows all that `declaration` does to a text's meaning.
fn is_obeyed(declaration: Declaration) -> bool {
    let Declaration { name, value, .. } = declaration;
    matches!(
        (&*name.to_ascii_lowercase(), &*value.to_ascii_lowercase()),
        ("text-align", _)
            | ("text-decoration" | "text-decoration-line", "line-through" | "none")
            | ("vertical-align", "super" | "sub" | "baseline")
            | ("display", "none")
            | ("visibility", "hidden" | "visible")
    )
}

/// Which way a value of `vertical-align` moves text.
fn shift(value: &str, is_inline: bool) -> Option<Tag> {
    let number = value.trim_end_matches(|it: char| it.is_ascii_alphabetic() || it == '%');
    let unit_pixels = match &value[number.len()..] {
        "em" | "rem" => 16.0,
        "ex" => 8.0,
        "pt" => 4.0 / 3.0,
        "%" => 0.2,
        _ => 1.0,
    };
    match (value, number.parse::<f32>().unwrap_or_default() * unit_pixels) {
        ("super", _) => Some(Tag::Sup),
        ("sub", _) => Some(Tag::Sub),
        (_, pixels) if !is_inline || pixels.abs() < SHIFT_PIXELS_MIN => None,
        (_, pixels) => Some(if pixels > 0.0 { Tag::Sup } else { Tag::Sub }),
    }
}

/// A node as selectors see it. Those that need its siblings or its state match nothing.
#[derive(Clone, Copy)]
struct Styled<'a> {
    nodes: &'a [Node],
    node: &'a Node,
}

impl Element for Styled<'_> {
    fn parent_element(&self) -> Option<Self> {
        let parent = &self.nodes[self.node.parent?];
        parent.name.as_ref().map(|_| Self { node: parent, ..*self })
    }

    fn prev_sibling_element(&self) -> Option<Self> {
        None
    }

    fn has_local_name(&self, name: &str) -> bool {
        self.node.tag().eq_ignore_ascii_case(name)
    }

    fn attribute_matches(&self, name: &str, operator: AttributeOperator<'_>) -> bool {
        self.node.attribute(name).is_some_and(|value| operator.matches(value))
    }

    fn pseudo_class_matches(&self, _: PseudoClass<'_>) -> bool {
        false
    }
}
