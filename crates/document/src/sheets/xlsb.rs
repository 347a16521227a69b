//! Excel's binary workbooks ([MS-XLSB]). The library gives the cells, and the records give the rest.

use std::{collections::HashMap, io::Cursor};

use office_oxide::xlsx::{CellValue, SheetState, XlsxDocument};

use super::{
    Cell, Hidden, Sink,
    conditions::{Area, areas},
    fonts::Fonts,
    margin,
    numbers::{Formats, plain_date},
    xlsx::drawings,
};
use crate::{
    Coverage, Error, Result,
    office::{
        package::Package,
        records::{number, wide_text},
    },
};

pub fn read(bytes: &[u8], package: &mut Package, main: &str, sink: &mut dyn Sink) -> Result {
    let book = XlsxDocument::from_reader(Cursor::new(bytes)).map_err(|_| Error::Damaged)?;
    let styles =
        book.styles.iter().flat_map(|it| &it.cell_formats).map(|it| it.number_format_id as usize);
    let codes = book
        .styles
        .iter()
        .flat_map(|it| &it.number_formats)
        .map(|(id, code)| (*id as usize, code.clone()));
    let mut formats = Formats::new(styles.collect(), &codes.collect(), book.workbook.date1904);
    let (mut cells, mut fonts, mut rules) = (0_i64, Fonts::default(), Rules::default());
    const KNOWN: [&str; 7] = [
        "workbook.",
        "styles.",
        "sharedstrings.",
        "worksheets/",
        "comments",
        "tables/",
        "metadata.",
    ];
    let mut layouts = HashMap::<String, Layout>::new();
    for path in package.unread() {
        let name = path.strip_prefix("xl/").filter(|it| it.ends_with(".bin"));
        if name.is_some_and(|name| KNOWN.iter().any(|it| name.starts_with(it))) {
            let layout = layouts.entry(path.clone()).or_default();
            package.read(&path, |_, bytes| {
                Coverage::whole_if(
                    records(bytes, &mut cells, &mut fonts, &mut rules, layout, sink).is_some(),
                )
            });
        }
    }
    // The library does not say which part a sheet came from, so each rule counts for all sheets.
    for (areas, changes) in &rules.groups {
        if changes.iter().any(|it| rules.sets_format.get(*it) == Some(&true)) {
            formats.conditions.add(areas, &[None]);
        }
    }
    let links = layouts.remove(main).unwrap_or_default().links;
    let paths =
        HashMap::<_, _>::from_iter(package.relations(main).into_iter().map(|it| (it.id, it.path)));
    for sheet in &book.worksheets {
        sink.sheet(&sheet.name, sheet.state != SheetState::Visible);
        let path = links.get(&sheet.name).and_then(|id| paths.get(id));
        let layout = path.and_then(|it| layouts.remove(it)).unwrap_or_default();
        layout.hidden.into_iter().for_each(|it| sink.hide(it));
        for it in sheet.rows.iter().flat_map(|it| &it.cells) {
            let style = it.style_index.unwrap_or(0) as usize;
            let place = (it.reference.row as usize, it.reference.col as usize);
            let in_font = |cell| fonts.apply(cell, style, None);
            let cell = match &it.value {
                CellValue::Empty => continue,
                CellValue::Number(number) => in_font(formats.number(*number, style, place)),
                CellValue::String(text) | CellValue::Error(text) => in_font(Cell::of(text)),
                CellValue::SharedString(index) => {
                    let Some(text) = book.shared_strings.get(*index) else { continue };
                    formats.text(fonts.apply(Cell::of(text), style, Some(*index as usize)), style)
                }
                CellValue::Boolean(is_true) => in_font(Cell::of_truth(*is_true)),
                CellValue::Date(date) => in_font(Cell::of(plain_date(&date.to_iso_string()))),
            };
            cells += 1;
            sink.cell(place.0, place.1, &cell);
        }
        sink.merge(&areas(sheet.merged_cells.iter().map(String::as_str)));
        let addresses = path.map(|it| package.addresses(it)).unwrap_or_default();
        for (area, id) in layout.linked_cells {
            sink.link(area, addresses.get(&id).map_or("", String::as_str));
        }
        for relation in path.map(|it| package.relations(it)).unwrap_or_default() {
            if relation.kind == "drawing" {
                drawings(package, &relation.path, sink);
            }
        }
    }
    package.note(formats.coverage & Coverage::whole_if(cells == 0));
    Ok(())
}

/// What one part says of where things are.
#[derive(Default)]
struct Layout {
    /// By a sheet's name, the id of the workbook's link to its part.
    links: HashMap<String, String>,
    hidden: Vec<Hidden>,
    /// The area of each, and the id of its address.
    linked_cells: Vec<(Area, String)>,
}

/// Conditional formats.
#[derive(Default)]
struct Rules {
    /// Each one's areas, and the numbers of the changes that it may make.
    groups: Vec<(Vec<Area>, Vec<usize>)>,
    /// By change.
    sets_format: Vec<bool>,
}

/// Tells a part's comments and margins, notes its fonts and rules, and takes its cells off the count.
fn records(
    mut bytes: &[u8],
    cells: &mut i64,
    fonts: &mut Fonts,
    rules: &mut Rules,
    layout: &mut Layout,
    sink: &mut dyn Sink,
) -> Option<()> {
    let mut string = 0;
    while !bytes.is_empty() {
        let (kind, length) = (short_number(&mut bytes)?, short_number(&mut bytes)?);
        let body = bytes.split_off(..length)?;
        match kind {
            // The settings of a row, and those of some columns.
            0 if body.get(11)? & 0x10 != 0 => layout.hidden.push(Hidden::row(number(body, 0, 4)?)),
            60 if number(body, 8, 4)? == 0 || body.get(16)? & 1 != 0 => {
                layout.hidden.push(Hidden::columns(number(body, 0, 4)?, number(body, 4, 4)?));
            }
            156 => {
                let mut names = strings(body.get(8..)?);
                layout.links.extend(names.next().zip(names.next()).map(|(id, name)| (name, id)));
            }
            2..=11 | 13..=18 | 62 => *cells -= 1,
            19 => {
                if body.first()? & 1 != 0 {
                    let rest = body.get(5..)?.get(number(body, 1, 4)?.checked_mul(2)?..)?;
                    let runs = rest.get(4..)?.chunks(4).take(number(rest, 0, 4)?);
                    let runs = runs.map(|it| number(it, 0, 2).zip(number(it, 2, 2)));
                    fonts.of_strings.insert(string, runs.collect::<Option<_>>()?);
                }
                string += 1;
            }
            43 => {
                let name = body.get(21..).and_then(|it| strings(it).next()).unwrap_or_default();
                fonts.add(number(body, 2, 2)?, number(body, 6, 2)?, &name);
            }
            47 => fonts.of_styles.push(number(body, 4, 2)?),
            // The styles of cells start here, after the named ones.
            617 => fonts.of_styles.clear(),
            461 => {
                rules.groups.push((body.get(12..)?.chunks(16).map(area_in).collect(), Vec::new()));
            }
            463 => rules.groups.last_mut()?.1.push(number(body, 8, 4)?),
            507 => {
                let next = |at: &usize| Some(at + number(body, at + 2, 2)?.max(4));
                let mut settings = std::iter::successors(Some(6), next);
                let is_format = |at| matches!(number(body, at, 2), Some(0x26 | 0x29));
                rules.sets_format.push(settings.any(is_format));
            }
            494 => {
                let id = strings(body.get(16..)?).next()?;
                layout.linked_cells.push((area_in(body), id));
            }
            479 => strings(body.get(2..)?).for_each(|it| sink.spare(&margin(&it).shown)),
            632 => sink.spare(&strings(body).next()?),
            637 => sink.spare(&strings(body.get(1..)?).next()?),
            _ => {}
        }
    }
    Some(())
}

fn area_in(bytes: &[u8]) -> Area {
    [0, 4, 8, 12].map(|at| number(bytes, at, 4).unwrap_or(0))
}

/// Seven bits from each of up to four bytes.
fn short_number(bytes: &mut &[u8]) -> Option<usize> {
    let last = bytes.iter().take(4).position(|byte| *byte < 0x80)?;
    Some(bytes.split_off(..=last)?.iter().rfold(0, |sum, byte| sum << 7 | usize::from(byte & 0x7f)))
}

fn strings(mut bytes: &[u8]) -> impl Iterator<Item = String> {
    std::iter::from_fn(move || {
        let length =
            number(bytes.split_off(..4)?, 0, 4).filter(|it| *it != 0xffff_ffff).unwrap_or(0);
        bytes.split_off(..length.checked_mul(2)?).map(wide_text)
    })
}
