//! Finds a document's styles. Nothing here reads them: the browser does.

use serde::{Deserialize, Serialize};

use crate::{Target, allowed::is_among, tree::Node};

/// A style sheet.
#[derive(Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Sheet {
    /// The screens that it is for, as a media query.
    pub media: String,
    /// Its rules, or where they are.
    pub source: SheetSource,
}

/// Where a style sheet's rules are.
#[derive(Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum SheetSource {
    /// Here.
    Text(String),
    /// At the target with this index.
    Link(usize),
}

/// The sheets that a browser would use, in order. Linked ones are added to `targets`.
pub fn sheets(nodes: &[Node], targets: &mut Vec<Target>) -> Vec<Sheet> {
    let (mut sheets, mut pending) = (Vec::new(), vec![&nodes[0]]);
    while let Some(node) = pending.pop() {
        let word = |name| node.attribute(name).unwrap_or_default().trim().to_ascii_lowercase();
        let children = node.children.iter().map(|child| &nodes[*child]);
        let source = match node.tag() {
            "template" => continue,
            "style" if matches!(&*word("type"), "" | "text/css") => {
                SheetSource::Text(children.map(|it| &*it.text).collect())
            }
            "link"
                if is_among(&word("rel"), "stylesheet")
                    && !is_among(&word("rel"), "alternate")
                    && node.attribute("disabled").is_none() =>
            {
                targets.push(Target::of_link(node.attribute("href").unwrap_or_default()));
                SheetSource::Link(targets.len() - 1)
            }
            _ => {
                pending.extend(children.rev());
                continue;
            }
        };
        sheets.push(Sheet { media: word("media"), source });
    }
    sheets
}

/// Whether an attribute of `node` colours, places or hides it.
pub fn is_styled(node: &Node) -> bool {
    let names = ["style", "hidden", "popover", "color", "bgcolor", "text", "mathcolor"];
    names.iter().any(|name| node.attribute(name).is_some())
}
