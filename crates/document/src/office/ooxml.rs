//! The XML of Word, PowerPoint and Excel. Text is kept in any element that is not known to hold codes.

use std::collections::BTreeMap;

use super::{
    centimetres,
    draft::{Draft, Look, MARKED_NOTE},
    fields,
    notes::Numbers,
    package::Package,
    slide_templates::{Bullets, Template},
    symbols::{Font, SymbolFonts},
    unknown::may_draw_in_ooxml,
    word_styles::{Styles, paint_in},
    xml::{ADDRESS, Element, Node},
};
use crate::{
    colours::{Colours, Paint},
    flow::{Gap, Step},
    level::Level,
    links,
};

/// Their text is a measure, a formula, an id or a date of saving.
const CODES: [&str; 21] = [
    "posOffset",
    "align",
    "pctWidth",
    "pctHeight",
    "pctPosHOffset",
    "pctPosVOffset",
    "tableStyleId",
    "attrName",
    "formatCode",
    "ClientData",
    "fldData",
    "from",
    "to",
    "sqref",
    "formula",
    "definedName",
    "created",
    "modified",
    "lastPrinted",
    "revision",
    "language",
];
/// A word runs on through these.
const INLINE: [&str; 20] = [
    "r",
    "t",
    "delText",
    "ins",
    "del",
    "moveTo",
    "moveFrom",
    "hyperlink",
    "smartTag",
    "sdt",
    "sdtContent",
    "customXml",
    "fldSimple",
    "fld",
    "ruby",
    "rubyBase",
    "dir",
    "bdo",
    "Choice",
    "Fallback",
];
/// The attributes that hold someone's words, on any element.
const WORDED: [&str; 14] = [
    "descr",
    "title",
    "alt",
    "tooltip",
    "display",
    "displayText",
    "displayName",
    "author",
    "userName",
    "prompt",
    "promptTitle",
    "error",
    "errorTitle",
    "caption",
];
const UNITS_PER_CM: f64 = 360_000.0;

pub struct Walk<'a, 'p> {
    pub package: &'a mut Package<'p>,
    pub draft: &'a mut Draft,
    pub styles: Styles<'a>,
    /// By kind and id, the footnotes, endnotes and comments that nothing has referred to yet.
    pub notes: BTreeMap<(String, String), &'a Element>,
    pub numbers: Numbers,
    /// That of the slide.
    pub template: Option<&'a Template>,
    /// What it gives the text of the current shape.
    inherited: Bullets,
    /// In cm², of the outermost drawing around this place.
    pub area: Option<f64>,
    /// The instruction of the field that is being read.
    instruction: String,
    /// Word keeps a large initial in a paragraph of its own.
    follows_initial: bool,
    /// How many of this row's next cells the last one covers.
    covered: usize,
}

impl<'a, 'p> Walk<'a, 'p> {
    pub fn new(package: &'a mut Package<'p>, draft: &'a mut Draft) -> Self {
        let (styles, notes, numbers, instruction) = Default::default();
        Self {
            package,
            draft,
            styles,
            notes,
            numbers,
            template: None,
            inherited: Bullets::default(),
            area: None,
            instruction,
            follows_initial: false,
            covered: 0,
        }
    }

    /// An element, with the marks for where it leads and for what is not known of it.
    pub fn child(&mut self, parent: &str, element: &Element, look: Look) {
        let (place, address) = (self.draft.place(), address_of(element));
        address.inspect(|it| self.draft.begin_link(it, look));
        self.element(element, look);
        if may_draw_in_ooxml(parent, &element.name) {
            self.draft.mark_unknown(place, look);
        }
        address.inspect(|_| self.draft.end_link(look));
    }

    pub fn element(&mut self, element: &Element, mut look: Look) {
        let (name, place, outer_area) = (&*element.name, self.draft.place(), self.area);
        self.area = self.area.or_else(|| area_of(element));
        self.attributes(element);
        look.colours = colours_in(element, look.colours);
        if let Some(template) = self.template.filter(|_| name == "sp") {
            self.inherited = template.bullets_of(element);
        }
        match name {
            "del" | "moveFrom" => look.is_deleted = true,
            "ins" | "moveTo" => look.is_inserted = true,
            "tr" => look.is_deleted |= element.at("trPr/del").is_some(),
            "p" | "r" | "fld" => look = self.styles.look_of(element, look),
            "sp" | "grpSp" | "graphicFrame" | "pic" | "cxnSp" => {
                // Only on a slide. A sheet also says it of a button that it draws in another way.
                let about = element.children().find(|it| it.at("nvPr").is_some());
                let hidden = about.and_then(|it| it.at("cNvPr")?.get("hidden"));
                look.is_hidden |= matches!(hidden, Some("1" | "true"));
            }
            "sdt" => {
                let prompt = element.at("sdtPr/showingPlcHdr");
                look.is_prompt |=
                    prompt.is_some_and(|it| !matches!(it.get("val"), Some("0" | "false" | "off")));
            }
            "txBody" => self.styles.begin_slide_text(element, std::mem::take(&mut self.inherited)),
            "sup" => look.level = Level::Raised,
            "sub" => look.level = Level::Lowered,
            "chart" if element.get("id").is_some() => self.draft.omit("chart", look),
            "oleObj" | "OLEObject" | "control" | "contentPart" => self.draft.omit("object", look),
            "buBlip" | "numPicBullet" => self.area = Some(0.0),
            "blip" | "imagedata" | "fill" | "picture" => self.picture(element, look),
            "relIds" => self.draft.mark("diagram", look),
            "videoFile" | "audioFile" | "wavAudioFile" => self.draft.mark("recording", look),
            _ => {}
        }
        match name {
            _ if CODES.contains(&name) => {}
            "f" if element.at("num").is_none() => {}
            "p" => self.paragraph(element, look),
            // Tab stops.
            "tabs" | "tabLst" => {}
            "tab" | "ptab" => self.draft.text("\t", look),
            "br" | "cr" => self.draft.text("\n", look),
            "noBreakHyphen" => self.draft.text("-", look),
            // On a slide, this name is that of a setting.
            "sym" if let Some(number) = element.get("char") => {
                let font = Font::named(element.get("font").unwrap_or_default());
                self.draft.symbol(font, u32::from_str_radix(number, 16).ok(), look);
            }
            "instrText" | "delInstrText" => self.instruction += &element.text(),
            "fldChar" => self.field(element, look),
            "tbl" | "tr" | "tc" => self.table_part(element, look),
            "footnoteReference" => self.note("footnote", element, look),
            "endnoteReference" => self.note("endnote", element, look),
            "commentReference" => self.note("comment", element, look),
            "txbxContent" | "textpath" | "rt" | "rPh" => {
                self.draft.text(element.get("string").unwrap_or_default(), look);
                let fonts = SymbolFonts::default();
                self.content(element, Look { level: Level::Line, fonts, ..look });
                self.draft
                    .make_note(place, if name.starts_with('r') { "reading" } else { "text box" });
            }
            "AlternateContent" => {
                for (at, choice) in element.children().enumerate() {
                    let place = self.draft.place();
                    self.element(choice, Look { is_spare: look.is_spare || at > 0, ..look });
                    if at > 0 {
                        self.draft.set_aside(place, "copy");
                    }
                }
            }
            // The parts of a formula.
            "num" if element.attributes.is_empty() => self.between("(", element, ")/", look),
            "den" | "d" if element.children().next().is_some() => {
                self.between("(", element, ")", look)
            }
            "rad" => self.between("√(", element, ")", look),
            "nary" => self.between(element.value("naryPr/chr").unwrap_or("∫"), element, "", look),
            "sSup" | "sSub" | "sSubSup" => element.children().for_each(|it| {
                if it.name == "e" { self.content(it, look) } else { self.element(it, look) }
            }),
            "sup" | "sub" => self.content(element, look),
            _ if INLINE.contains(&name) => self.content(element, look),
            _ => {
                let has_text = |it: &Node| matches!(it, Node::Text(it) if !it.trim().is_empty());
                let is_apart =
                    matches!(name, "e" | "deg" | "oMath" | "fName" | "lim" | "text" | "is")
                        || element.nodes.iter().any(has_text);
                let gap = if is_apart { Gap::Apart } else { Gap::None };
                self.draft.gap(gap);
                self.content(element, look);
                self.draft.gap(gap);
            }
        }
        let is_placeholder = element.at("nvSpPr/nvPr/ph").is_some();
        if matches!(name, "drawing" | "pict" | "sp" | "cxnSp")
            && is_drawn(element)
            && !is_placeholder
        {
            self.draft.mark_shape(place, look);
        }
        if name == "sp" {
            self.inherited = Bullets::default();
        }
        self.area = outer_area;
    }

    fn picture(&mut self, element: &Element, look: Look) {
        let is_inside = element.get("embed").or(element.get("id")).is_some();
        if is_inside {
            self.package.note_picture(self.area);
        }
        let is_bullet = self.area == Some(0.0);
        if (is_inside || element.get("link").is_some()) && !is_bullet {
            self.draft.mark("picture", look);
        }
    }

    fn content(&mut self, element: &Element, look: Look) {
        let keeps_spaces = matches!(&*element.name, "t" | "delText");
        for node in &element.nodes {
            match node {
                Node::Element(child) => self.child(&element.name, child, look),
                Node::Text(text) if keeps_spaces || !text.trim().is_empty() => {
                    self.draft.letters(text, look)
                }
                Node::Text(_) => {}
            }
        }
    }

    fn between(&mut self, before: &str, element: &Element, after: &str, look: Look) {
        self.draft.text(before, look);
        self.content(element, look);
        self.draft.text(after, look);
    }

    fn attributes(&mut self, element: &Element) {
        for (name, value) in element.attributes.iter().filter(|it| !it.1.is_empty()) {
            let is_worded = matches!(
                (&*element.name, &**name),
                ("s" | "n" | "d", "v")
                    | ("listEntry" | "default" | "sheetName" | "inputCells" | "docVar", "val")
                    | ("cacheField" | "cmAuthor" | "author" | "scenario", "name" | "comment")
            );
            if is_worded || WORDED.contains(&&**name) {
                self.draft.spare(value);
            }
        }
    }

    fn paragraph(&mut self, paragraph: &Element, look: Look) {
        self.draft.gap(if self.follows_initial { Gap::None } else { Gap::Line });
        let is_gone = paragraph.at("pPr/rPr/del").or(paragraph.at("pPr/rPr/moveFrom")).is_some();
        if !is_gone
            && !look.is_spare
            && let Some(label) = self.styles.label(paragraph)
        {
            self.draft.text(&label, look);
            self.draft.gap(Gap::Space);
        }
        self.content(paragraph, look);
        if paragraph.at("pPr/sectPr").is_some() {
            self.numbers.end_section();
        }
        let initial = paragraph.at("pPr/framePr").and_then(|it| it.get("dropCap"));
        self.follows_initial = initial.is_some_and(|it| it != "none");
        self.draft.gap(if self.follows_initial { Gap::None } else { Gap::Line });
    }

    /// Most fields store what they show. These keep it in their instruction, or in a list.
    fn field(&mut self, mark: &Element, look: Look) {
        let instruction = std::mem::take(&mut self.instruction);
        fields::note_link(&instruction, mark.get("fldCharType") == Some("end"), self.draft, look);
        let shown = fields::shown(&instruction, self.draft);
        self.draft.text(&shown, look);
        if let Some(list) = mark.at("ffData/ddList") {
            let chosen = list.at("result").or(list.at("default")).and_then(|it| it.number("val"));
            let entry = list.all("listEntry").nth(chosen.unwrap_or(0));
            self.draft.text(entry.and_then(|it| it.get("val")).unwrap_or_default(), look);
        }
        if let Some(it) = mark.at("ffData/checkBox") {
            let state = it.at("checked").or(it.at("default"));
            let is_ticked = state.is_some_and(|it| !matches!(it.get("val"), Some("0" | "false")));
            self.draft.text(if is_ticked { "☒" } else { "☐" }, look);
        }
        self.content(mark, look);
    }

    fn table_part(&mut self, part: &Element, look: Look) {
        // Below a tall cell, and on a slide also beside a wide one, the file has empty cells.
        let cell = |columns| Step::Cell { columns, rows: 1 };
        let count = |path| part.at(path).and_then(|it| it.number("val")).filter(|it| *it > 0);
        let mut steps = match &*part.name {
            "tbl" => [Some(Step::Table), None],
            "tr" => [Some(Step::Row), count("trPr/gridBefore").map(cell)],
            _ if self.covered > 0 && is_merged(part, "hMerge") => [None, None],
            _ => {
                let columns = count("tcPr/gridSpan").or(part.number("gridSpan")).unwrap_or(1);
                [Some(cell(columns)), is_merged(part, "vMerge").then_some(Step::Merged)]
            }
        };
        let is_covered = steps[0].is_none();
        let covered = if is_covered { self.covered } else { part.number("gridSpan").unwrap_or(1) };
        if !is_covered && is_merged(part, "hMerge") && !is_merged(part, "vMerge") {
            steps[1] = Some(Step::Joined);
        }
        steps.into_iter().flatten().for_each(|step| self.draft.step(step, look));
        self.covered = 0;
        self.content(part, Look { is_hidden: look.is_hidden || is_covered, ..look });
        self.covered = covered.saturating_sub(1);
        if part.name == "tbl" {
            self.draft.step(Step::End, look);
        }
    }

    fn note(&mut self, kind: &'static str, reference: &Element, look: Look) {
        let id = reference.get("id").unwrap_or_default();
        let Some(note) = self.notes.remove(&(kind.into(), id.into())) else { return };
        // No note has notes of its own, so a chain of them cannot fill the stack.
        let (place, others) = (self.draft.place(), std::mem::take(&mut self.notes));
        self.content(note, Look { is_deleted: look.is_deleted, ..Look::default() });
        self.notes = others;
        if let Some(author) = note.get("author").filter(|it| !it.is_empty()) {
            self.draft.line(&format!("({author})"), Look::default());
        }
        let is_marked = matches!(reference.get("customMarkFollows"), Some("1" | "true" | "on"));
        let kind = if is_marked { MARKED_NOTE } else { kind };
        self.draft.make_numbered_note(place, kind, self.numbers.next(kind));
    }
}

/// Whether a cell goes on from the one above (`vMerge`) or before it (`hMerge`).
fn is_merged(cell: &Element, way: &str) -> bool {
    let in_word = cell.at("tcPr").and_then(|it| it.at(way));
    in_word.is_some_and(|it| it.get("val") != Some("restart"))
        || matches!(cell.get(way), Some("1" | "true"))
}

/// Where a click on `element` leads, if that is outside the file.
fn address_of(element: &Element) -> Option<&str> {
    let settings = match &*element.name {
        "hyperlink" => return element.get(ADDRESS),
        "fldSimple" => return links::in_field(element.get("instr")?),
        "shape" => return element.get("href"),
        "r" | "fld" => element.at("rPr"),
        "inline" | "anchor" => element.at("docPr"),
        "sp" | "pic" | "cxnSp" => element.children().find_map(|it| it.at("cNvPr")),
        _ => None,
    };
    settings?.at("hlinkClick")?.get(ADDRESS)
}

/// With the ground that a table, a cell or a shape gives its text.
fn colours_in(element: &Element, outer: Colours) -> Colours {
    let shading = |path| Some(Paint::of_shading(|name| element.at(path)?.get(name)));
    let cell = match &*element.name {
        "sp" | "wsp" => {
            return Colours::on(element.at("spPr/solidFill").map_or(Paint::UNKNOWN, paint_in));
        }
        "graphicFrame" | "pict" | "dataModel" => return Colours::on(Paint::UNKNOWN),
        "tbl" if element.at("tblPr/tblStyle").or(element.at("tblPr/shd")).is_some() => {
            Some(Paint::UNKNOWN)
        }
        "tc" => shading("tcPr/shd").filter(|it| *it != Paint::Automatic),
        _ => None,
    };
    Colours { cell: cell.or(outer.cell), ..outer }
}

/// A sheet also has an element `drawing`, which is empty and only names another part.
fn is_drawn(element: &Element) -> bool {
    element.children().next().is_some()
}

/// In cm², if `element` is a drawing that gives its size.
fn area_of(element: &Element) -> Option<f64> {
    let area = if let Some(style) = element.get("style") {
        let side =
            |name| centimetres(style.split(';').find_map(|it| it.trim().strip_prefix(name))?);
        side("width:")? * side("height:")?
    } else {
        let size = ["extent", "ext", "xfrm/ext", "spPr/xfrm/ext", "grpSpPr/xfrm/ext"]
            .iter()
            .find_map(|it| element.at(it));
        let size = size.filter(|_| element.name != "spTree")?;
        size.number::<f64>("cx")? * size.number::<f64>("cy")? / UNITS_PER_CM.powi(2)
    };
    (area > 0.0).then_some(area)
}
