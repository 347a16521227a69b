//! OpenDocument's spreadsheets, which store each cell's text as it was shown.

use std::{collections::HashMap, ops::Range};

use super::{
    Cell, Hidden, MARGIN, Sink,
    conditions::{Area, Conditions, area},
    numbers::{apart, looks_positive, plain_date, stored},
};
use crate::{
    Coverage, Error, Result, links,
    office::{
        OdfStyles,
        draft::{Draft, Look},
        odf::{Walk, shared_styles},
        package::Package,
        xml::{Element, Xml},
    },
};

const CONDITIONS: &str = "conditional-format";
const CELL_STYLE: &str = "default-cell-style-name";

pub fn read(package: &mut Package, sink: &mut dyn Sink) -> Result {
    let (styles, shared) = shared_styles(package);
    let pages = shared.all("master-styles").flat_map(Element::children);
    let pages = pages.filter_map(|it| Some((it.get("name")?, it))).collect();
    let mut book = Book {
        styles,
        sheet_styles: HashMap::new(),
        pages,
        columns: Vec::new(),
        row: None,
        merged: Vec::new(),
        conditions: None,
        sink,
    };
    package.stream("content.xml", |package, xml, _| {
        book.conditions = xml.has_ahead(CONDITIONS).then(Conditions::default);
        book.content(package, xml);
    });
    let rest = book.draft_of(package, [&shared]);
    book.sink.spare(&rest.searched());
    book.row.map(drop).ok_or(Error::Damaged)
}

struct Book<'a> {
    styles: OdfStyles,
    /// By name, whether each hides its sheet, and the name of its page.
    sheet_styles: HashMap<String, (bool, String)>,
    pages: HashMap<&'a str, &'a Element>,
    /// Where each run of this sheet's columns ends, and the style of its cells.
    columns: Vec<(usize, Option<String>)>,
    /// The next, once a sheet has begun.
    row: Option<usize>,
    /// This sheet's areas that are drawn as one cell.
    merged: Vec<Area>,
    /// This sheet's, by their formats' names, if the file has any.
    conditions: Option<Conditions<String>>,
    sink: &'a mut dyn Sink,
}

impl Book<'_> {
    fn content(&mut self, package: &mut Package, xml: &mut Xml) {
        while let Some(child) = xml.enter() {
            match &*child.name {
                "table" => {
                    self.sheet(package, &child);
                    if let Some(it) = &mut self.conditions {
                        *it = conditions(xml, &self.styles);
                    }
                    self.row = Some(0);
                    self.columns.clear();
                    self.content(package, xml);
                    self.sink.merge(&std::mem::take(&mut self.merged));
                }
                "body"
                | "spreadsheet"
                | "table-rows"
                | "table-header-rows"
                | "table-row-group"
                | "table-columns"
                | "table-header-columns"
                | "table-column-group" => self.content(package, xml),
                "table-column" => {
                    let (column, start) =
                        (xml.fill(child), self.columns.last().map_or(0, |it| it.0));
                    let end =
                        start.saturating_add(column.number("number-columns-repeated").unwrap_or(1));
                    if is_hidden(&column) {
                        self.sink.hide(Hidden::Columns(start..end));
                    }
                    self.columns.push((end, column.get(CELL_STYLE).map(String::from)));
                    self.sink.spare(&column.text());
                }
                "table-row" => self.row(package, &xml.fill(child)),
                "shapes" => self.drawing(package, None, &xml.fill(child)),
                _ => {
                    let child = xml.fill(child);
                    self.sheet_styles.extend(child.children().filter_map(|style| {
                        let is_hidden =
                            style.at("table-properties")?.get("display") == Some("false");
                        Some((
                            style.get("name")?.into(),
                            (is_hidden, style.get("master-page-name").unwrap_or_default().into()),
                        ))
                    }));
                    self.styles.learn(&child);
                    self.styles.learn_forms(&child);
                    let draft = self.draft_of(package, [&child]);
                    self.sink.spare(&draft.searched());
                }
            }
        }
    }

    fn sheet(&mut self, package: &mut Package, sheet: &Element) {
        let style = sheet.get("style-name").and_then(|it| self.sheet_styles.get(it));
        self.sink.sheet(sheet.get("name").unwrap_or_default(), style.is_some_and(|it| it.0));
        let margins =
            style.and_then(|it| self.pages.get(&*it.1)).into_iter().flat_map(|it| it.children());
        let draft = self.draft_of(package, margins.filter(|it| it.get("display") != Some("false")));
        self.sink.note(MARGIN, &draft.into());
    }

    fn row(&mut self, package: &mut Package, row: &Element) {
        let span = |start: usize, count: Option<usize>| {
            start..start.saturating_add(count.unwrap_or(1).max(1))
        };
        let rows = span(self.row.unwrap_or(0), row.number("number-rows-repeated"));
        if is_hidden(row) {
            self.sink.hide(Hidden::Rows(rows.clone()));
        }
        let (mut columns, mut others) = (0..0, Vec::new());
        for cell in row.children() {
            columns = span(columns.end, cell.number("number-columns-repeated"));
            let is_text = |it: &&Element| matches!(&*it.name, "p" | "h" | "list");
            let column = self.columns.get(self.columns.partition_point(|it| it.0 <= columns.start));
            let style = cell.get("style-name").or(row.get(CELL_STYLE));
            let style = style.or_else(|| column?.1.as_deref());
            let look = self.styles.look_of_cell(style);
            let mut draft = Draft::default();
            let mut walk = Walk::new(package, &mut draft, &self.styles);
            cell.children().filter(is_text).for_each(|it| walk.element(it, look));
            let mut text = Cell::from(draft);
            // The page has no colours, which may be all that tells a debt.
            if cell.number("value").is_some_and(|it: f64| it < 0.0) && looks_positive(&text.shown) {
                text = text.negated();
            }
            let value = value(cell, text.shown.is_empty());
            let is_blanked = text.preview().trim().is_empty()
                && cell.at("p").is_some()
                && value.as_ref().is_some_and(|it| !matches!(it.trim(), "" | "0"));
            let parted = cell.get("value").map(|_| apart(&text.shown));
            // The stored text takes no heed of conditions.
            if let Some(value) = value.as_ref().filter(|_| cell.get("string-value").is_none())
                && self.may_change(style, &rows, &columns)
            {
                package.note(Coverage::Partial);
                text = Cell::of(value).or(text.shown).in_fonts(look, &[]);
            }
            // No formula is run, so one with no stored result shows as itself.
            let formula = cell.get("formula").filter(|_| value.is_none() && cell.at("p").is_none());
            package.note(Coverage::whole_if(formula.is_none()));
            let text = text
                .or(value.unwrap_or(formula.unwrap_or_default().trim_start_matches("of:").into()))
                .or(parted.unwrap_or_default());
            let text = if is_blanked { text.blanked() } else { text };
            if !text.preview().is_empty() {
                self.sink.cells(rows.clone(), columns.clone(), &text);
            }
            if let Some(address) = cell.get("formula").and_then(links::in_formula) {
                self.sink.link([rows.start, rows.end - 1, columns.start, columns.end - 1], address);
            }
            let tall = span(rows.start, cell.number("number-rows-spanned"));
            let wide = span(columns.start, cell.number("number-columns-spanned"));
            if tall.len() > 1 || wide.len() > 1 {
                self.merged.push([tall.start, tall.end - 1, wide.start, wide.end - 1]);
            }
            others.extend(cell.children().filter(|it| !is_text(it)).map(|it| (columns.start, it)));
        }
        for (column, other) in others {
            if other.name == "annotation" {
                let draft = self.draft_of(package, other.children());
                self.sink.comment(rows.start, column, &draft.into());
            } else {
                self.drawing(package, Some((rows.start, column)), other);
            }
        }
        self.row = Some(rows.end);
    }

    /// Whether a condition may give these cells another format than their style's.
    fn may_change(&self, style: Option<&str>, rows: &Range<usize>, columns: &Range<usize>) -> bool {
        let is_other = |format: &str| Some(format) != self.styles.format_of_cell(style);
        let mut formats = self.conditions.iter().flat_map(|it| it.within(rows, columns));
        formats.any(|it| it.as_deref().is_none_or(is_other))
            || self.styles.other_formats(style).any(is_other)
    }

    fn drawing(&mut self, package: &mut Package, place: Option<(usize, usize)>, drawing: &Element) {
        let draft = self.draft_of(package, [drawing]);
        self.sink.drawing(place, draft);
    }

    fn draft_of<'e>(
        &'e self,
        package: &mut Package,
        elements: impl IntoIterator<Item = &'e Element>,
    ) -> Draft {
        let mut draft = Draft::default();
        let mut walk = Walk::new(package, &mut draft, &self.styles);
        elements.into_iter().for_each(|it| walk.element(it, Look::default()));
        draft
    }
}

/// Of a row or a column, by hand or by a filter.
fn is_hidden(line: &Element) -> bool {
    matches!(line.get("visibility"), Some("collapse" | "filter"))
}

/// LibreOffice lists them after a sheet's cells.
fn conditions(sheet: &Xml, styles: &OdfStyles) -> Conditions<String> {
    let mut conditions = Conditions::default();
    sheet.look_ahead(CONDITIONS, |rules| {
        let applied = rules.children().map(|it| it.get("apply-style-name").or(it.get("style")));
        let formats = applied.filter_map(|it| styles.format_of_cell(it)).map(|it| Some(it.into()));
        // A sheet's name is in quotes if it has a space.
        let names = rules.get("target-range-address").unwrap_or_default();
        let names = String::from_iter(names.split('\'').step_by(2));
        conditions.add(&Vec::from_iter(names.split(' ').map(area)), &Vec::from_iter(formats));
    });
    conditions
}

fn value(cell: &Element, is_blank: bool) -> Option<String> {
    let time = |span: &str| span.replace("PT", "").replace(['H', 'M'], ":").replace('S', "");
    let number = cell
        .get("value")
        .map(|it| it.parse().ok().filter(|_| it.contains('.')).map_or(it.into(), stored));
    let plain = cell
        .get("string-value")
        .or(cell.get("boolean-value").filter(|_| is_blank))
        .map(String::from);
    number.or(cell.get("date-value").map(plain_date)).or(cell.get("time-value").map(time)).or(plain)
}
