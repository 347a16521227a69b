//! Excel's workbooks in XML. Only one row is held at a time.

use std::{
    collections::{BTreeMap, HashMap},
    sync::LazyLock,
};

use office_oxide::xlsx::CellRef;
use regex::{Captures, Regex};

use super::{
    Cell, Hidden, MARGIN, Sink,
    codes::built_in,
    conditions::{Area, Conditions, area, areas},
    fonts::Run,
    margin,
    numbers::{Formats, plain_date},
};
use crate::{
    Coverage, Error, Result,
    colours::{Colours, Paint},
    level::Level,
    links,
    office::{
        draft::{Draft, Look},
        ooxml::Walk,
        package::Package,
        symbols::SymbolFonts,
        xml::{ADDRESS, Element, Xml},
    },
};

pub fn read(package: &mut Package, main: &str, sink: &mut dyn Sink) -> Result {
    let (root, relations) = (package.tree(main), package.relations(main));
    let sheets = root.at("sheets").ok_or(Error::Damaged)?;
    let part = |kind: &str| {
        let linked = relations.iter().find(|it| it.kind == kind).map(|it| it.path.clone());
        Some(linked.unwrap_or(format!("xl/{}.xml", kind.to_lowercase())))
            .filter(|it| package.has(it))
    };
    let (styles, shared) = (part("styles"), part("sharedStrings"));
    let styles = styles.map(|it| package.tree(&it)).unwrap_or_default();
    let mut strings = Vec::new();
    if let Some(path) = shared {
        package.stream(&path, |_, xml, _| {
            while let Some(item) = xml.enter() {
                strings.push((string(&xml.fill(item)), false));
            }
        });
    }
    let list = |name| styles.all(name).flat_map(Element::children);
    let fonts = Vec::from_iter(list("fonts").map(look_of));
    let fills = Vec::from_iter(list("fills").map(paint_of_fill));
    let look = |style: &Element| {
        let place = |name| style.number(name).unwrap_or(0_usize);
        let mut look = fonts.get(place("fontId")).copied().unwrap_or_default();
        look.colours.cell = fills.get(place("fillId")).copied();
        look
    };
    let looks = list("cellXfs").map(look).collect();
    let mut formats = formats(&root, &styles);
    let changes = list("dxfs").map(|it| changed_style(it, &mut formats)).collect();
    let is_uncomputed =
        root.all("calcPr").any(|it| matches!(it.get("fullCalcOnLoad"), Some("1" | "true")));
    let mut book =
        Book { strings, looks, formats, changes, is_uncomputed, arrays: BTreeMap::new(), sink };
    let by_id = HashMap::<_, _>::from_iter(relations.iter().map(|it| (Some(&*it.id), &it.path)));
    for sheet in sheets.children() {
        let is_hidden = sheet.get("state").is_some_and(|it| it != "visible");
        book.sink.sheet(&unescaped(sheet.get("name").unwrap_or_default()), is_hidden);
        match by_id.get(&sheet.get("id")) {
            Some(path) if package.is_unread(path) => book.sheet(package, path),
            _ => package.note(Coverage::Partial),
        }
    }
    book.strings.iter().filter(|it| !it.1).for_each(|it| book.sink.spare(&it.0.0.shown));
    book.spare(package, &root);
    package.note(book.formats.coverage);
    Ok(())
}

fn formats(book: &Element, styles: &Element) -> Formats {
    let list = |name| styles.all(name).flat_map(Element::children);
    let codes = list("numFmts")
        .filter_map(|it| Some((it.number("numFmtId")?, it.get("formatCode")?.into())));
    let used = list("cellXfs").map(|it| it.number("numFmtId").unwrap_or(0));
    let is_from_1904 =
        book.all("workbookPr").any(|it| matches!(it.get("date1904"), Some("1" | "true")));
    Formats::new(used.collect(), &codes.collect(), is_from_1904)
}

/// The style for a condition's `change`, if that sets a number's format.
fn changed_style(change: &Element, formats: &mut Formats) -> Option<usize> {
    let format = change.at("numFmt")?;
    Some(formats.add(format.get("formatCode").or_else(|| built_in(format.number("numFmtId")?))?))
}

struct Book<'a> {
    /// Each with whether a cell has used it.
    strings: Vec<((Cell, Vec<Run>), bool)>,
    /// By style.
    looks: Vec<Look>,
    formats: Formats,
    /// What conditions refer to.
    changes: Vec<Option<usize>>,
    /// Its writer ran no formula, and may have stored 0 for each.
    is_uncomputed: bool,
    /// The latest areas that one formula fills, by their first columns.
    arrays: BTreeMap<usize, Area>,
    sink: &'a mut dyn Sink,
}

impl Book<'_> {
    /// They follow the cells.
    fn conditions(&mut self, sheet: &Xml) -> Conditions<usize> {
        let mut conditions = Conditions::default();
        if sheet.has_ahead(if self.changes.iter().any(Option::is_some) {
            "cfRule"
        } else {
            "numFmt"
        }) {
            sheet.look_ahead("conditionalFormatting", |rules| {
                let styles = rules.all("cfRule").filter_map(|rule| match rule.at("dxf") {
                    Some(change) => changed_style(change, &mut self.formats),
                    None => *self.changes.get(rule.number::<usize>("dxfId")?)?,
                });
                let names = rules.at("sqref").map(Element::text).unwrap_or_default();
                let areas = rules.get("sqref").unwrap_or(&names).split_whitespace().map(area);
                conditions.add(&Vec::from_iter(areas), &Vec::from_iter(styles.map(Some)));
            });
        }
        conditions
    }

    fn sheet(&mut self, package: &mut Package, path: &str) {
        package.stream(path, |package, xml, _| {
            self.formats.conditions = self.conditions(xml);
            self.arrays.clear();
            while let Some(child) = xml.enter() {
                match &*child.name {
                    "sheetData" => {
                        let mut next = 0_usize;
                        while let Some(row) = xml.enter() {
                            let number =
                                row.number::<usize>("r").map_or(next, |it| it.saturating_sub(1));
                            self.row(package, number, &xml.fill(row));
                            next = number.saturating_add(1);
                        }
                    }
                    "cols" => {
                        let columns = xml.fill(child);
                        for span in columns.children().filter(|it| is_hidden(it, "width")) {
                            let edge =
                                |name| span.number(name).unwrap_or(1_usize).saturating_sub(1);
                            self.sink.hide(Hidden::columns(edge("min"), edge("max")));
                        }
                        self.spare(package, &columns);
                    }
                    "mergeCells" => {
                        let merged = xml.fill(child);
                        self.sink.merge(&areas(merged.children().filter_map(|it| it.get("ref"))));
                    }
                    "hyperlinks" => {
                        let list = xml.fill(child);
                        for link in list.children() {
                            if let Some(address) = link.get(ADDRESS)
                                && let [area] = areas(link.get("ref"))[..]
                            {
                                self.sink.link(area, address);
                            }
                        }
                        self.spare(package, &list);
                    }
                    "headerFooter" => {
                        for it in xml.fill(child).children() {
                            self.sink.note(MARGIN, &margin(&unescaped(&it.text())));
                        }
                    }
                    _ => self.spare(package, &xml.fill(child)),
                }
            }
        });
        for relation in package.relations(path) {
            if relation.kind == "drawing" {
                drawings(package, &relation.path, self.sink);
            } else if relation.kind == "comments" {
                let part = package.tree(&relation.path);
                for child in part.children().flat_map(Element::children) {
                    match child.get("ref").and_then(address).zip(child.at("text")) {
                        Some(((row, column), text)) => {
                            let (cell, runs) = string(text);
                            self.sink.comment(
                                row,
                                column,
                                &Cell::of(cell.shown).in_fonts(Look::default(), &runs),
                            )
                        }
                        None => self.spare(package, child),
                    }
                }
            }
        }
    }

    fn row(&mut self, package: &mut Package, number: usize, row: &Element) {
        if is_hidden(row, "ht") {
            self.sink.hide(Hidden::row(number));
        }
        let mut next = 0;
        for child in row.children() {
            if child.name != "c" {
                self.spare(package, child);
                continue;
            }
            let (row, column) = child.get("r").and_then(address).unwrap_or((number, next));
            match self.cell(child, (row, column)) {
                Some(cell) => self.sink.cell(row, column, &cell),
                None => package.note(Coverage::Partial),
            }
            if let Some(address) =
                child.at("f").map(Element::text).as_deref().and_then(links::in_formula)
            {
                self.sink.link([row, row, column, column], address);
            }
            let is_known = |it: &Element| matches!(&*it.name, "v" | "f" | "is");
            child.children().filter(|it| !is_known(it)).for_each(|it| self.spare(package, it));
            next = column + 1;
        }
    }

    /// Of an array's cells only the first has the formula, so the others get an empty one.
    fn formula(&mut self, cell: &Element, (row, column): (usize, usize)) -> Option<String> {
        let Some(formula) = cell.at("f") else {
            let (_, &[top, bottom, _, right]) = self.arrays.range(..=column).next_back()?;
            return ((top..=bottom).contains(&row) && column <= right).then(String::new);
        };
        if let (Some("array"), Some(filled)) = (formula.get("t"), formula.get("ref").map(area)) {
            self.arrays.extract_if(column..=filled[3].max(column), |_, _| true).for_each(drop);
            self.arrays.insert(column, filled);
        }
        Some(formula.text())
    }

    fn cell(&mut self, cell: &Element, place: (usize, usize)) -> Option<Cell> {
        let formula = self.formula(cell, place);
        let style = cell.number("s").unwrap_or(0_usize);
        let look = self.looks.get(style).copied().unwrap_or_default();
        let text = |(cell, runs): (Cell, Vec<Run>)| {
            Some(self.formats.text(cell.in_fonts(look, &runs), style))
        };
        if let Some(inline) = cell.at("is") {
            return text(string(inline));
        }
        let is_stand_in = |it: &String| self.is_uncomputed && it == "0" && formula.is_some();
        let stored = cell.at("v").map(Element::text).filter(|it| !is_stand_in(it));
        let value =
            match (cell.get("t").unwrap_or("n"), stored.as_deref().unwrap_or_default().trim()) {
                ("str", words) if stored.is_some() => {
                    return text((Cell::of(unescaped(words)), Vec::new()));
                }
                // No formula is run, so one with no stored result shows as itself.
                (_, "") => match formula {
                    Some(formula) => {
                        self.formats.coverage = Coverage::Partial;
                        let formula = if formula.is_empty() {
                            "…"
                        } else {
                            formula.trim_start_matches('=')
                        };
                        Cell::of(format!("={formula}"))
                    }
                    None => Cell::default(),
                },
                ("s", index) => {
                    let (string, is_used) = self.strings.get_mut(index.parse::<usize>().ok()?)?;
                    *is_used = true;
                    return text(string.clone());
                }
                ("b", value) => Cell::of_truth(!matches!(value, "0" | "false")),
                ("d", date) => Cell::of(plain_date(date)),
                (kind, value) => match value.parse() {
                    // A long number of an account may have more digits than a spreadsheet keeps.
                    Ok(number) if kind == "n" && value.len() > 15 && !value.contains('.') => {
                        self.formats.number(number, style, place).or(value.into())
                    }
                    Ok(number) if kind == "n" => self.formats.number(number, style, place),
                    _ => Cell::of(value),
                },
            };
        Some(value.in_fonts(look, &[]))
    }

    fn spare(&mut self, package: &mut Package, element: &Element) {
        self.sink.spare(&draft_of(package, element).searched());
    }
}

/// Of a row or of columns, whose height or width is the attribute `size`.
fn is_hidden(line: &Element, size: &str) -> bool {
    matches!(line.get("hidden"), Some("1" | "true")) || line.number(size) == Some(0.0)
}

/// Tells the pictures, charts and text boxes in the part at `path`.
pub fn drawings(package: &mut Package, path: &str, sink: &mut dyn Sink) {
    for anchor in package.tree(path).children() {
        let corner = |name| anchor.at("from")?.at(name)?.text().trim().parse().ok();
        sink.drawing(corner("row").zip(corner("col")), draft_of(package, anchor));
    }
}

fn draft_of(package: &mut Package, element: &Element) -> Draft {
    let mut draft = Draft::default();
    Walk::new(package, &mut draft).element(element, Look::default());
    draft
}

fn address(name: &str) -> Option<(usize, usize)> {
    CellRef::parse(name).map(|it| (it.row as usize, it.col as usize))
}

/// Its other spelling is the reading of Japanese.
fn string(item: &Element) -> (Cell, Vec<Run>) {
    let (mut text, mut reading) = (String::new(), String::new());
    let (mut runs, mut units) = (Vec::new(), 0);
    for child in item.children() {
        let words = unescaped(&child.at("t").unwrap_or(child).text());
        if child.name == "rPh" {
            reading += &words;
            continue;
        }
        runs.extend((child.name == "r").then(|| (units, child.at("rPr").map(look_of))));
        units += words.encode_utf16().count();
        text += &words;
    }
    (Cell::of(if text.is_empty() { item.text() } else { text }).or(reading), runs)
}

fn paint_of_fill(fill: &Element) -> Paint {
    let Some(pattern) = fill.at("patternFill") else { return Paint::UNKNOWN };
    match pattern.get("patternType") {
        None | Some("none") => Paint::Automatic,
        Some("solid") => Paint::of_sheet(|name| pattern.at("fgColor")?.get(name)),
        Some(_) => Paint::UNKNOWN,
    }
}

fn look_of(font: &Element) -> Look {
    let ink = Some(Paint::of_sheet(|name| font.at("color")?.get(name)));
    Look {
        colours: Colours { ink, ..Colours::default() },
        level: Level::named(font.value("vertAlign").unwrap_or_default()),
        fonts: SymbolFonts::named(font.value("name").or(font.value("rFont")).unwrap_or_default()),
        is_struck: font
            .at("strike")
            .is_some_and(|it| !matches!(it.get("val"), Some("0" | "false"))),
        ..Look::default()
    }
}

/// Excel writes a control character as `_x000D_`.
fn unescaped(text: &str) -> String {
    static ESCAPES: LazyLock<Regex> =
        LazyLock::new(|| crate::escapes::pattern("(?:_x[[:xdigit:]]{4}_)+"));
    let decode = |found: &Captures| {
        let units = found[0].split(['_', 'x']).filter_map(|it| u16::from_str_radix(it, 16).ok());
        String::from_utf16_lossy(&Vec::from_iter(units))
    };
    ESCAPES.replace_all(text, decode).into()
}
