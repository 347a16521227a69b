//! The tables of PowerPoint 97 to 2003, which are groups of shapes. The library knows only those
//! with no merged cell, and gives the others' texts one after another.

use std::collections::{BTreeMap, BTreeSet};

use office_oxide::ppt::TextRun;

use super::records::{children, number};

const GROUP: usize = 0xf003;
/// From a slide to a table in a group.
const DEPTH_MAX: usize = 8;

#[derive(PartialEq)]
pub struct Cell {
    pub columns: usize,
    pub rows: usize,
    pub has_text: bool,
}

pub type Grid = Vec<Vec<Cell>>;

/// By their cells' texts, row by row. `None` where two tables with those texts differ in shape.
#[derive(Default)]
pub struct Grids(BTreeMap<Vec<String>, Option<Grid>>);

struct Shape {
    /// Left, top, right and bottom.
    edges: [i32; 4],
    text: String,
}

impl Grids {
    pub fn of(records: &[u8]) -> Self {
        let mut grids = Self::default();
        grids.find(records, 0);
        grids
    }

    fn find(&mut self, records: &[u8], depth: usize) {
        for record in children(records).filter(|it| it.is_container && depth < DEPTH_MAX) {
            match (record.kind == GROUP).then(|| table(record.body)).flatten() {
                Some((texts, grid)) => {
                    let is_sure = self.0.get(&texts).is_none_or(|it| it.as_ref() == Some(&grid));
                    self.0.insert(texts, is_sure.then_some(grid));
                }
                None => self.find(record.body, depth + 1),
            }
        }
    }

    /// The largest table whose texts `runs` start with.
    pub fn at(&self, runs: &[&TextRun]) -> Option<&Grid> {
        let (mut texts, mut found) = (Vec::new(), None);
        for run in runs {
            texts.push(letters(&run.text));
            match self.0.range::<Vec<_>, _>(&texts..).next() {
                Some((known, grid)) if *known == texts => found = grid.as_ref(),
                Some((known, _)) if known.starts_with(&texts) => {}
                _ => break,
            }
        }
        found
    }
}

fn letters(text: &str) -> String {
    text.split_whitespace().collect()
}

pub fn table(group: &[u8]) -> Option<(Vec<String>, Grid)> {
    const MORE_SETTINGS: usize = 0xf122;
    const IS_TABLE: usize = 0x39f;
    let mut members = children(group);
    let settings = children(members.next()?.body).find(|it| it.kind == MORE_SETTINGS)?;
    let mut settings = settings.body.chunks(6).take(settings.instance);
    settings.find(|it| number(it, 0, 2) == Some(IS_TABLE))?;

    let mut shapes = Vec::from_iter(members.filter_map(|it| shape(it.body)));
    let lines =
        |side: usize| Vec::from_iter(BTreeSet::from_iter(shapes.iter().map(|it| it.edges[side])));
    let (lefts, tops) = (lines(0), lines(1));
    let place = |it: &Shape| (it.edges[1], it.edges[0]);
    let with_text = || shapes.iter().filter(|it| !it.text.is_empty());
    let texts = Vec::from_iter(with_text().map(|it| it.text.clone()));
    with_text().is_sorted_by_key(place).then_some(())?;
    shapes.sort_by_key(place);

    let count = |lines: &[i32], from, to| {
        lines.partition_point(|it| *it < to) - lines.partition_point(|it| *it < from)
    };
    let cell = |Shape { edges: [left, top, right, bottom], text }: &Shape| Cell {
        columns: count(&lefts, *left, *right),
        rows: count(&tops, *top, *bottom),
        has_text: !text.is_empty(),
    };
    let rows = shapes.chunk_by(|a, b| a.edges[1] == b.edges[1]);
    let grid = Grid::from_iter(rows.map(|row| row.iter().map(cell).collect()));
    // With a hole or an overlap, a figure could slip into another column.
    let area: u64 = grid.iter().flatten().map(|it| it.columns as u64 * it.rows as u64).sum();
    (area == lefts.len() as u64 * tops.len() as u64).then_some((texts, grid))
}

/// `None` for a border.
fn shape(records: &[u8]) -> Option<Shape> {
    const ANCHOR: usize = 0xf00f;
    const TEXT_BOX: usize = 0xf00d;
    let part = |kind| children(records).find(|it| it.kind == kind).map(|it| it.body);
    let edges = part(ANCHOR)?.as_chunks().0.first_chunk()?.map(i32::from_le_bytes);
    let text = children(part(TEXT_BOX).unwrap_or_default()).find_map(|it| it.text());
    let [left, top, right, bottom] = edges;
    (left < right && top < bottom)
        .then(|| Shape { edges, text: letters(&text.unwrap_or_default()) })
}
