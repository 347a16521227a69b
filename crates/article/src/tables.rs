//! Bounds the grids that a browser must lay out. One long row above many short ones stalls it.

use std::collections::BTreeMap;

use crate::{CELLS_MAX, Error, GRID_MAX, tree::Node};

pub fn check(nodes: &[Node]) -> Result<(), Error> {
    let (mut covered, mut grids) = (0_u64, 0_u64);
    for table in nodes.iter().filter(|it| it.tag() == "table") {
        let (mut rows, mut widest) = (0, 0);
        for section in children(nodes, table, &["thead", "tbody", "tfoot"]) {
            // The columns that are taken in this row, and how many of them each later row gets back.
            let (mut taken, mut freed) = (0, BTreeMap::new());
            for row in children(nodes, section, &["tr"]) {
                taken -= freed.remove(&rows).unwrap_or(0);
                for cell in children(nodes, row, &["td", "th"]) {
                    // HTML's own limits. A height of 0 reaches to the section's end.
                    let width = span(cell, "colspan").clamp(1, 1000);
                    let height = span(cell, "rowspan").min(65_534);
                    *freed.entry(rows + height).or_default() += width;
                    (taken, covered) = (taken + width, covered + width * height.max(1));
                }
                (rows, widest) = (rows + 1, widest.max(taken));
            }
        }
        grids += rows * widest;
    }
    (covered <= CELLS_MAX as u64 && grids <= GRID_MAX).then_some(()).ok_or(Error::TooManyCells)
}

fn children<'a>(
    nodes: &'a [Node],
    parent: &'a Node,
    tags: &'a [&str],
) -> impl Iterator<Item = &'a Node> {
    parent.children.iter().map(|it| &nodes[*it]).filter(|it| tags.contains(&it.tag()))
}

/// A browser reads the digits that the value starts with.
fn span(cell: &Node, name: &str) -> u64 {
    let value = cell.attribute(name).unwrap_or_default().trim_start().trim_start_matches('+');
    match value.split(|it: char| !it.is_ascii_digit()).next().unwrap_or_default() {
        "" => 1,
        digits => digits.parse().unwrap_or(u64::MAX),
    }
}
