//! OpenDocument's XML. Text is kept in any element that is not known to hold codes.

use std::collections::{BTreeMap, HashMap, HashSet};

use super::{
    centimetres,
    draft::{Draft, Look, MARKED_NOTE},
    lists::{Counter, LEVELS},
    odf_styles::{OUTLINE, Styles},
    package::{Package, ending, holds_no_text},
    symbols::SymbolFonts,
    unknown::may_draw_in_odf,
    xml::{Element, Node},
};
use crate::{
    Coverage, Error, Result,
    flow::{Gap, Step},
    level::Level,
};

/// Outside a paragraph, their text is a program's name, a count or a date of saving.
const CODES: [&str; 7] = [
    "generator",
    "date",
    "editing-cycles",
    "editing-duration",
    "creation-date",
    "print-date",
    "language",
];
/// The attributes that hold someone's words.
const WORDED: [&str; 8] = [
    "string-value",
    "string-value-if-true",
    "string-value-if-false",
    "current-value",
    "value",
    "label",
    "title",
    "author",
];
const TEXT_BOX: &str = "text box";
const SHAPES: [&str; 11] = [
    "circle",
    "connector",
    "custom-shape",
    "ellipse",
    "line",
    "measure",
    "path",
    "polygon",
    "polyline",
    "rect",
    "regular-polygon",
];

pub fn read(package: &mut Package, draft: &mut Draft) -> Result {
    let (mut styles, shared) = shared_styles(package);
    let content = package.tree("content.xml");
    if content.name.is_empty() {
        return Err(Error::Damaged);
    }
    content.children().for_each(|it| styles.learn(it));
    styles.learn_forms(&content);
    let mut walk = Walk::new(package, draft, &styles);
    walk.element(&content, Look::default());
    for deletion in std::mem::take(&mut walk.deletions).into_values() {
        walk.content(deletion, Look { is_deleted: true, ..Look::default() });
    }
    walk.element(&shared, Look::default());
    read_rest(package, draft);
    Ok(())
}

/// Also their part, since headers and footers lie among them.
pub fn shared_styles(package: &mut Package) -> (Styles, Element) {
    let part =
        if package.has("styles.xml") { package.tree("styles.xml") } else { Element::default() };
    let mut styles = Styles::default();
    part.children().for_each(|it| styles.learn(it));
    (styles, part)
}

/// Reads every part that is left, such as charts and formulas.
pub fn read_rest(package: &mut Package, draft: &mut Draft) {
    for path in package.unread() {
        if matches!(ending(&path), "xml" | "rdf" | "svg") {
            let (part, place) = (package.tree(&path), draft.place());
            Walk::new(package, draft, &Styles::default()).element(&part, Look::spare());
            draft.set_aside(place, "note");
        } else {
            super::embedded(package, draft, &path);
        }
    }
}

pub struct Walk<'a, 'p> {
    package: &'a mut Package<'p>,
    draft: &'a mut Draft,
    styles: &'a Styles,
    /// By id, the tracked deletions whose place has not come yet.
    deletions: BTreeMap<&'a str, &'a Element>,
    insertions: HashSet<&'a str>,
    /// The changes whose text is being read, and whether each is a deletion.
    changes: HashMap<&'a str, bool>,
    is_in_paragraph: bool,
    footnotes: usize,
    /// Of the outermost frame around this place, in cm².
    area: Option<f64>,
    /// The style and depth of the list around this place.
    list: Option<(&'a str, usize)>,
    counter: Counter,
    /// Where earlier lists ended, by style and by id.
    counters: HashMap<&'a str, Counter>,
    /// What goes before the next paragraph.
    label: String,
    /// How many of this row's next cells the last one covers.
    covered: usize,
}

impl<'a, 'p> Walk<'a, 'p> {
    pub fn new(package: &'a mut Package<'p>, draft: &'a mut Draft, styles: &'a Styles) -> Self {
        let (deletions, insertions, changes, counter, counters, label) = Default::default();
        let (is_in_paragraph, area, list) = (false, None, None);
        Self {
            footnotes: 0,
            covered: 0,
            package,
            draft,
            styles,
            deletions,
            insertions,
            changes,
            is_in_paragraph,
            area,
            list,
            counter,
            counters,
            label,
        }
    }

    /// An element, with a mark if nothing is known of it.
    fn child(&mut self, parent: &str, element: &'a Element, look: Look) {
        let place = self.draft.place();
        self.element(element, look);
        if may_draw_in_odf(parent, &element.name) {
            self.draft.mark_unknown(place, look);
        }
    }

    pub fn element(&mut self, element: &'a Element, look: Look) {
        let (name, look, outer_area) =
            (&*element.name, self.styles.look_of(element, look), self.area);
        let side = |name| centimetres(element.get(name)?);
        self.area = self.area.or_else(|| Some(side("width")? * side("height")?));
        for (_, words) in element.attributes.iter().filter(|it| WORDED.contains(&&*it.0)) {
            self.draft.spare(words);
        }
        let id = element.get("change-id").or(element.get("id")).unwrap_or_default();
        let address = element.get("href").filter(|_| name == "a");
        address.inspect(|it| self.draft.begin_link(it, look));
        match name {
            _ if CODES.contains(&name) && !self.is_in_paragraph => {}
            "fieldmark" if element.get("type").is_some_and(|it| it.ends_with("DROPDOWN")) => {
                let settings =
                    |name| element.children().filter(move |it| it.get("name") == Some(name));
                let chosen = settings("Dropdown_Selected").find_map(|it| it.number("value"));
                let entry = settings("Dropdown_ListEntry").nth(chosen.unwrap_or(0));
                self.draft.text(entry.and_then(|it| it.get("value")).unwrap_or_default(), look);
                self.content(element, look);
            }
            "fieldmark" if element.get("type").is_some_and(|it| it.ends_with("CHECKBOX")) => {
                let is_ticked = element.children().any(|it| it.get("value") == Some("true"));
                self.draft.text(if is_ticked { "☒" } else { "☐" }, look);
            }
            // A list's number is counted here, and the words of a number's format are in its cell.
            "number" | "note-citation" => self.draft.spare(&element.text()),
            _ if name.ends_with("-style")
                && element.at("text").or(element.at("currency-symbol")).is_some() => {}
            "control" | "object" | "object-ole" | "plugin" | "applet" | "floating-frame" => {
                match element.get("control").and_then(|id| self.styles.field(id)) {
                    Some(shown) => {
                        self.draft.gap(if self.is_in_paragraph { Gap::Space } else { Gap::Line });
                        self.draft.text(shown.trim_end(), look);
                        self.draft.gap(Gap::Apart);
                    }
                    None => self.draft.omit("object", look),
                }
                self.aside(element, Look::spare(), "note");
            }
            "binary-data" => self.package.note(Coverage::Partial),
            "s" => self.draft.text(" ", look),
            "tab" => self.draft.text("\t", look),
            "line-break" => self.draft.text("\n", look),
            "p" | "h" => self.paragraph(element, look),
            "list" => self.list(element, look),
            "numbered-paragraph" => self.numbered_paragraph(element, look),
            "table" | "table-row" | "table-cell" | "covered-table-cell" => {
                self.table_part(element, look)
            }
            "changed-region" => {
                for change in element.children() {
                    match &*change.name {
                        "deletion" if !self.deletions.contains_key(id) => {
                            self.deletions.insert(id, change);
                        }
                        kind => {
                            self.insertions.extend((kind == "insertion").then_some(id));
                            self.aside(change, Look::spare(), "note");
                        }
                    }
                }
            }
            "change" | "change-start" => self.change(id, name == "change-start", look),
            "change-end" => _ = self.changes.remove(id),
            "change-info" | "desc" => self.aside(element, Look::spare(), "note"),
            "title" if !self.is_in_paragraph => self.aside(element, Look::spare(), "note"),
            "note"
                if let Some(mark) = element.at("note-citation").and_then(|it| it.get("label")) =>
            {
                self.aside(element, look, MARKED_NOTE);
                self.draft.text(mark, Look { level: Level::Raised, ..look });
            }
            "note" if element.get("note-class") == Some("endnote") => {
                self.aside(element, look, "endnote")
            }
            "note" => self.aside(element, look, "footnote"),
            "annotation" => self.aside(element, look, "comment"),
            "notes" => self.aside(element, look, "speaker's note"),
            "ruby-text" => self.aside(element, look, "reading"),
            "master-page" => self.master_page(element),
            "handout-master" => self.aside(element, Look::spare(), "note"),
            "page" => {
                self.draft.slide(self.styles.hides_slide(element));
                self.content(element, look);
            }
            // A drawing is no part of the sentence that it is tied to.
            _ if self.is_in_paragraph
                && (name == "frame"
                    || element.get("anchor-type").is_some()
                    || element.at("p").is_some()) =>
            {
                self.aside(element, look, TEXT_BOX);
            }
            _ => {
                let picture = element.get("href").filter(|it| {
                    name.ends_with("image")
                        && !holds_no_text(&it.trim_start_matches("./").to_lowercase())
                });
                if picture.is_some() {
                    self.package.note_picture(if name.starts_with("list-") {
                        Some(0.0)
                    } else {
                        self.area
                    });
                }
                let gap = if self.is_in_paragraph { Gap::None } else { Gap::Line };
                self.draft.gap(gap);
                self.content(element, look);
                self.draft.gap(gap);
            }
        }
        address.inspect(|_| self.draft.end_link(look));
        self.area = outer_area;
    }

    pub fn content(&mut self, element: &'a Element, look: Look) {
        let place = self.draft.place();
        // A picture that follows something else in its frame only stands in for that.
        if element.name == "frame" && element.children().next().is_some_and(|it| it.name == "image")
        {
            self.draft.mark("picture", look);
        }
        for node in &element.nodes {
            match node {
                Node::Element(child) => self.child(&element.name, child, look),
                Node::Text(text) if self.is_in_paragraph || !text.trim().is_empty() => {
                    let is_in = |kind| self.changes.values().take(LEVELS).any(|it| *it == kind);
                    let look = Look {
                        is_deleted: look.is_deleted || is_in(true),
                        is_inserted: is_in(false),
                        ..look
                    };
                    self.draft.letters(&text.replace(['\n', '\t'], " "), look);
                }
                Node::Text(_) => {}
            }
        }
        if SHAPES.contains(&&*element.name) {
            self.draft.mark_shape(place, look);
        }
    }

    fn aside(&mut self, element: &'a Element, look: Look, kind: &'static str) {
        let (place, around) = (self.draft.place(), (self.is_in_paragraph, self.list, self.counter));
        (self.is_in_paragraph, self.list) = (false, None);
        self.content(element, Look { level: Level::Line, fonts: SymbolFonts::default(), ..look });
        (self.is_in_paragraph, self.list, self.counter) = around;
        if kind == TEXT_BOX {
            return self.draft.make_box(place);
        }
        let number = element.at("note-citation").map(|it| it.text().trim().to_owned());
        let mut number = number.filter(|it| !it.is_empty() && kind != MARKED_NOTE);
        // The stored one may be from before the pages were laid out.
        if kind == "footnote" && self.styles.counts_footnotes_by_page {
            self.footnotes += 1;
            number = Some(format!("#{}", self.footnotes));
        }
        self.draft.make_numbered_note(place, kind, number);
    }

    fn master_page(&mut self, page: &'a Element) {
        for part in page.children() {
            let kind = ["header", "footer"].into_iter().find(|it| part.name.starts_with(it));
            let is_spare = kind.is_none() || part.get("display") == Some("false");
            // The pictures of a slide's template are its backgrounds.
            self.area = kind.is_none().then_some(0.0);
            let place = self.draft.place();
            self.element(part, Look { is_spare, ..Look::default() });
            self.draft.set_aside(place, kind.unwrap_or("note"));
        }
    }

    fn paragraph(&mut self, paragraph: &'a Element, look: Look) {
        let is_counted = paragraph.name == "h"
            && self.list.is_none()
            && !look.is_deleted
            && paragraph.get("is-list-header") != Some("true");
        if let Some(outline) = self.styles.list(OUTLINE).filter(|_| is_counted) {
            let level = paragraph.number("outline-level").unwrap_or(1).clamp(1, LEVELS) - 1;
            self.label = self.counters.entry(OUTLINE).or_default().next(
                outline,
                level,
                paragraph.number("start-value"),
            );
        }
        self.draft.gap(Gap::Line);
        self.draft.text(&std::mem::take(&mut self.label), look);
        self.draft.gap(Gap::Space);
        let around = std::mem::replace(&mut self.is_in_paragraph, true);
        self.content(paragraph, look);
        self.is_in_paragraph = around;
        self.draft.gap(Gap::Line);
    }

    /// A deletion's text lies at the document's start, or between two marks as an insertion's does.
    fn change(&mut self, id: &'a str, is_start: bool, look: Look) {
        let deletion = self.deletions.remove(id);
        if is_start && (deletion.is_some() || self.insertions.contains(id)) {
            self.changes.insert(id, deletion.is_some());
        }
        let (look, mut gap) = (Look { is_deleted: true, ..look }, Gap::None);
        // A chain of deletions inside each other must not fill the stack.
        let mut others = std::mem::take(&mut self.deletions);
        for part in deletion.into_iter().flat_map(Element::children) {
            if self.is_in_paragraph && matches!(&*part.name, "p" | "h") {
                self.draft.gap(std::mem::replace(&mut gap, Gap::Line));
                self.content(part, look);
            } else {
                self.element(part, look);
            }
        }
        others.extend(std::mem::take(&mut self.deletions));
        self.deletions = others;
    }

    fn list(&mut self, list: &'a Element, look: Look) {
        let around = self.list;
        let of_paragraph =
            || self.styles.list_of_paragraph(list.at("list-item")?.children().next()?);
        let own = list.get("style-name").or_else(of_paragraph).unwrap_or_default();
        let (style, level) =
            around.map_or((own, 0), |(style, level)| (style, (level + 1).min(LEVELS - 1)));
        if around.is_none() {
            let goes_on = (list.get("continue-numbering") == Some("true")).then_some(style);
            let earlier =
                list.get("continue-list").or(goes_on).and_then(|it| self.counters.get(it));
            self.counter = earlier.copied().unwrap_or_default();
        }
        self.list = Some((style, level));
        for item in list.children() {
            let first = item.children().find(|it| matches!(&*it.name, "p" | "h" | "list"));
            let is_counted = item.name == "list-item"
                && !look.is_deleted
                && first.is_some_and(|it| it.name != "list");
            if let Some(levels) = self.styles.list(style).filter(|_| is_counted) {
                self.label = self.counter.next(levels, level, item.number("start-value"));
            }
            self.element(item, look);
        }
        self.list = around;
        let names = [Some(style), list.get("id"), list.get("continue-list")];
        self.counters.extend(names.into_iter().flatten().map(|it| (it, self.counter)));
    }

    /// An item that stands alone, and names its list and its level.
    fn numbered_paragraph(&mut self, item: &'a Element, look: Look) {
        let of_paragraph = || item.children().find_map(|it| self.styles.list_of_paragraph(it));
        let style = item.get("style-name").or_else(of_paragraph).unwrap_or_default();
        if let Some(levels) = self.styles.list(style).filter(|_| !look.is_deleted) {
            let level = item.number("level").unwrap_or(1).clamp(1, LEVELS) - 1;
            let counter = self.counters.entry(item.get("list-id").unwrap_or(style)).or_default();
            self.label = counter.next(levels, level, item.number("start-value"));
        }
        self.content(item, look);
    }

    fn table_part(&mut self, part: &'a Element, look: Look) {
        let count = |name| part.number(name).unwrap_or(1_usize).max(1);
        let (repeats, width) = (count("number-columns-repeated"), count("number-columns-spanned"));
        let cell = |columns| Step::Cell { columns, rows: 1 };
        // The cells that a wide or tall one covers are in the file.
        let is_covered = part.name == "covered-table-cell";
        let (steps, covered) = match &*part.name {
            "table" => (vec![Step::Table], 0),
            "table-row" => (vec![Step::Row], 0),
            _ if !is_covered => (vec![cell(repeats.max(width))], width - 1),
            _ if repeats <= self.covered => (Vec::new(), self.covered - repeats),
            _ => (vec![cell(repeats - self.covered), Step::Merged], 0),
        };
        let around = std::mem::take(&mut self.is_in_paragraph);
        steps.into_iter().for_each(|step| self.draft.step(step, look));
        self.covered = 0;
        self.content(part, Look { is_hidden: look.is_hidden || is_covered, ..look });
        self.covered = covered;
        self.is_in_paragraph = around;
        if part.name == "table" {
            self.draft.step(Step::End, look);
        }
    }
}
