//! A MathML formula on one line. Its tokens alone would read as another number: 12 for a half.

use crate::{
    Attributes, Part, Tag,
    rebuild::shown,
    tree::{LEVELS_MAX, Node},
};

/// `None` if the formula has a layout that a line cannot show.
pub fn parts(nodes: &[Node], math: &Node) -> Option<Vec<Part>> {
    let mut line = Line { nodes, parts: Vec::new() };
    line.node(math, 0)?;
    Some(line.parts)
}

struct Line<'a> {
    nodes: &'a [Node],
    parts: Vec<Part>,
}

impl<'a> Line<'a> {
    fn node(&mut self, node: &'a Node, level: usize) -> Option<()> {
        let level = Some(level + 1).filter(|it| *it < LEVELS_MAX)?;
        let is_plain = ["linethickness", "mathvariant"].iter().all(|name| {
            node.attribute(name).is_none_or(|value| matches!(value, "normal" | "italic"))
        });
        match (node.tag(), &self.children(node)[..]) {
            _ if !is_plain => return None,
            ("", _) => self.text(node.text.trim()),
            ("annotation" | "annotation-xml", _) => {}
            ("mspace", _) => self.text(" "),
            ("mfrac", [above, below]) => {
                self.text("(");
                self.group(above, level)?;
                self.text("/");
                self.group(below, level)?;
                self.text(")");
            }
            ("msqrt", inside) => {
                self.text("√(");
                inside.iter().try_for_each(|it| self.node(it, level))?;
                self.text(")");
            }
            ("msup" | "msub" | "msubsup", [base, scripts @ ..]) => {
                let tags: &[Tag] = match node.tag() {
                    "msup" => &[Tag::Sup],
                    "msub" => &[Tag::Sub],
                    _ => &[Tag::Sub, Tag::Sup],
                };
                (tags.len() == scripts.len()).then_some(())?;
                self.group(base, level)?;
                for (tag, script) in tags.iter().zip(scripts) {
                    self.parts.push(Part::Start(*tag, Attributes::default()));
                    self.node(script, level)?;
                    self.parts.push(Part::End);
                }
            }
            (
                "math" | "semantics" | "mrow" | "mstyle" | "mi" | "mn" | "mo" | "mtext" | "a",
                all,
            ) => {
                all.iter().try_for_each(|it| self.node(it, level))?;
            }
            _ => return None,
        }
        Some(())
    }

    /// In brackets, unless it is one token.
    fn group(&mut self, node: &'a Node, level: usize) -> Option<()> {
        if matches!(node.tag(), "mi" | "mn" | "mo") {
            return self.node(node, level);
        }
        self.text("(");
        self.node(node, level)?;
        self.text(")");
        Some(())
    }

    fn children(&self, node: &Node) -> Vec<&'a Node> {
        let all = node.children.iter().map(|child| &self.nodes[*child]);
        all.filter(|it| it.name.is_some() || !it.text.trim().is_empty()).collect()
    }

    fn text(&mut self, text: &str) {
        self.parts.push(Part::Text(shown(text)));
    }
}
