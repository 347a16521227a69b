//! The shapes of PowerPoint 97 to 2003 that have no words, which the library leaves out.

use std::collections::HashMap;

use super::{
    grids97,
    records::{Record, children, number},
};

/// Kinds of records.
const DOCUMENT: usize = 0x3e8;
const SLIDE_ENTRY: usize = 0x3f3;
const PLACEHOLDER: usize = 0xbc3;
const TEXT_IN_OUTLINE: usize = 0xf9e;
const SLIDE_LIST: usize = 0xff0;
const DIRECTORY: usize = 0x1772;
const GROUP: usize = 0xf003;
const SHAPE: usize = 0xf004;
const SHAPE_HEAD: usize = 0xf00a;
/// A kind of shape.
const PICTURE: usize = 75;
/// The flags of a group's own frame, a deleted shape, an object and the background.
const NOT_DRAWN: usize = 0x1 | 0x8 | 0x10 | 0x400;
const DEPTH_MAX: usize = 16;

/// How many each slide has, in the order of the slides.
pub fn counts(records: &[u8]) -> Vec<usize> {
    let offsets = offsets(records);
    let document = children(records).filter(|it| it.kind == DOCUMENT).last();
    let is_of_slides = |it: &Record| it.kind == SLIDE_LIST && it.instance == 0;
    let list = document.and_then(|it| children(it.body).find(is_of_slides));
    let entries = children(list.map_or(&[], |it| it.body)).filter(|it| it.kind == SLIDE_ENTRY);
    let count_on = |entry: Record| {
        let offset = offsets.get(&number(entry.body, 0, 4)?)?;
        Some(count(children(records.get(*offset..)?).next()?.body, 0))
    };
    entries.map(|entry| count_on(entry).unwrap_or(0)).collect()
}

/// Where each slide starts, by its id. Each save adds a directory of those that it changed.
fn offsets(records: &[u8]) -> HashMap<usize, usize> {
    let mut offsets = HashMap::new();
    for directory in children(records).filter(|it| it.kind == DIRECTORY) {
        let mut numbers = directory.body.chunks(4).filter_map(|it| number(it, 0, 4));
        // The first id of a row, with the row's length in its top 12 bits.
        while let Some(head) = numbers.next() {
            offsets.extend((head & 0xf_ffff..).zip(numbers.by_ref().take(head >> 20)));
        }
    }
    offsets
}

fn count(records: &[u8], depth: usize) -> usize {
    let containers = children(records).filter(|it| it.is_container && depth < DEPTH_MAX);
    let counts = containers.map(|record| match record.kind {
        SHAPE => usize::from(is_bare(record.body)),
        GROUP if grids97::table(record.body).is_some() => 0,
        _ => count(record.body, depth + 1),
    });
    counts.sum()
}

fn is_bare(shape: &[u8]) -> bool {
    let is_drawn = children(shape).find(|it| it.kind == SHAPE_HEAD).is_some_and(|head| {
        head.instance != PICTURE && number(head.body, 4, 4).is_some_and(|it| it & NOT_DRAWN == 0)
    });
    let mut inner = children(shape).filter(|it| it.is_container).flat_map(|it| children(it.body));
    let speaks = |it: Record| {
        matches!(it.kind, PLACEHOLDER | TEXT_IN_OUTLINE)
            || it.text().is_some_and(|text| !text.trim().is_empty())
    };
    is_drawn && !inner.any(speaks)
}
