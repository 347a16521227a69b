//! The parts of an office file that is a zip, and the styles that they share.

use std::collections::HashMap;

use super::{Colours, open_document, sheets::Workbook, slides, word};
use crate::{
    boxes::{
        self, ooxml,
        placeholders::{Placeholders, file_name},
    },
    input::{Input, Result},
    metadata::xml,
    scan::Scan,
};

/// How many styles a style may be based on, in a row.
const ANCESTORS_MAX: usize = 20;

/// What a part holds, in the order in which parts must be read.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Role {
    Styles,
    Strings,
    Body,
}

impl Role {
    /// `name` is in lower case.
    pub fn of(name: &str) -> Option<Self> {
        if name.starts_with("ppt/slide") && name.ends_with(".xml.rels") {
            return Some(Self::Styles);
        }
        let (folder, file) = name.strip_suffix(".xml")?.rsplit_once('/').unwrap_or(("", name));
        let file = file.trim_end_matches(".xml").trim_end_matches(|it: char| it.is_ascii_digit());
        match (folder, file) {
            ("" | "word" | "xl", "styles") | ("ppt/slidelayouts" | "ppt/slidemasters", _) => {
                Some(Self::Styles)
            }
            ("xl", "sharedstrings") => Some(Self::Strings),
            ("", "content")
            | ("word", "document" | "header" | "footer" | "footnotes" | "endnotes" | "comments")
            | ("xl/worksheets" | "xl/drawings" | "ppt/slides" | "ppt/notesslides", _) => {
                Some(Self::Body)
            }
            _ => None,
        }
    }
}

/// Styles by name, each with the name of the one that it is based on.
#[derive(Default)]
pub struct Styles(pub HashMap<String, (Colours, Option<String>)>);

impl Styles {
    pub fn get(&self, name: &str) -> Colours {
        let ancestors = std::iter::successors(self.0.get(name), |it| self.0.get(it.1.as_ref()?));
        ancestors.take(ANCESTORS_MAX).fold(Colours::default(), |own, (base, _)| own.within(base))
    }

    /// Whether any of them has a ground, or white text.
    pub fn may_hide(&self) -> bool {
        self.0.values().any(|(it, _)| {
            [&it.highlight, &it.shading, &it.paragraph, &it.cell].iter().any(|it| it.is_some())
                || it.is_white_on_nothing()
        })
    }
}

#[derive(Default)]
pub struct Package {
    styles: Styles,
    shape_styles: boxes::open_document::Styles,
    placeholders: Placeholders,
    workbook: Workbook,
}

impl Package {
    /// Examines one part. `name` is in lower case.
    pub fn part(&mut self, name: &str, body: Input, scan: &mut Scan) -> Result {
        let Some(role) = Role::of(name).filter(|_| !scan.seeks_secrets()) else { return Ok(()) };
        let bytes = body.bytes()?;
        let text = xml::text_of(&bytes)?;
        match (name.split_once('/').map_or("", |(folder, _)| folder), role) {
            ("word", _) => {
                word::scan(&text, &mut self.styles, scan)?;
                let is_margin = name.contains("header") || name.contains("footer");
                ooxml::scan_document(&text, is_margin, scan)
            }
            ("xl", Role::Styles) => self.workbook.styles(&text, scan),
            ("xl", Role::Strings) => self.workbook.strings(&text, scan),
            ("xl", Role::Body) if name.starts_with("xl/drawings/") => {
                ooxml::scan_drawings(&text, scan)
            }
            ("xl", Role::Body) => self.workbook.sheet(&text, scan),
            ("ppt", Role::Styles) => match file_name(name).strip_suffix(".rels") {
                Some(part) => self.placeholders.read_links(part, &text, scan),
                None => ooxml::read_template(file_name(name), &text, &mut self.placeholders, scan),
            },
            ("ppt", _) => {
                slides::scan(&text, scan)?;
                ooxml::scan_slide(file_name(name), &text, &self.placeholders, scan)
            }
            _ => {
                open_document::scan(&text, &mut self.styles, scan)?;
                boxes::open_document::scan(&text, &mut self.shape_styles, scan)
            }
        }
    }
}
