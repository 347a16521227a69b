//! The cells of an `.xlsx`. Unlike Word, Excel leaves text black on a black ground.

use super::{
    Paint, doubt_white_text,
    tags::{Step, Tag, walk},
};
use crate::{Kind::CoveredText, input::Result, scan::Scan};

#[derive(Default)]
pub struct Workbook {
    /// For each format of a cell, whether its font has the colour of its fill.
    hiding: Vec<bool>,
    /// For each, whether its font is white and it has no fill.
    white: Vec<bool>,
    /// The shared strings, if any format hides. `None` for one that has colours of its own.
    strings: Vec<Option<String>>,
}

impl Workbook {
    pub fn styles(&mut self, xml: &str, scan: &mut Scan) -> Result {
        let mut inks = Vec::new();
        let mut fills = Vec::new();
        let mut is_solid = false;
        walk(xml, scan, |step, path, _| {
            let Step::Open(tag) = step else { return };
            match tag.name {
                "font" if path.ends_with(&["fonts"]) => inks.push(Paint::BLACK),
                "color" if path.ends_with(&["fonts", "font"]) => {
                    set_last(&mut inks, paint_of(&tag))
                }
                "fill" if path.ends_with(&["fills"]) => fills.push(Paint::Automatic),
                "patternFill" if path.ends_with(&["fills", "fill"]) => {
                    is_solid = tag.get("patternType").is_some_and(|it| it == "solid");
                    // It is black unless a colour follows.
                    set_last(&mut fills, if is_solid { Paint::BLACK } else { Paint::Automatic });
                }
                "fgColor" if is_solid && path.ends_with(&["fills", "fill", "patternFill"]) => {
                    set_last(&mut fills, paint_of(&tag));
                }
                "xf" if path.ends_with(&["cellXfs"]) => {
                    let ink = inks.get(tag.number("fontId").unwrap_or(0));
                    let fill = fills.get(tag.number("fillId").unwrap_or(0));
                    self.hiding.push(ink.zip(fill).is_some_and(|(ink, fill)| ink.is_like(*fill)));
                    let is_bare = fill.is_none_or(|it| *it == Paint::Automatic);
                    self.white.push(is_bare && ink.is_some_and(|it| it.is_like(Paint::WHITE)));
                }
                _ => {}
            }
        })
    }

    pub fn strings(&mut self, xml: &str, scan: &mut Scan) -> Result {
        if !self.hiding.contains(&true) {
            return Ok(());
        }
        walk(xml, scan, |step, path, _| match step {
            Step::Open(tag) if tag.name == "si" => self.strings.push(Some(String::new())),
            Step::Open(tag) if tag.name == "color" && !paint_of(&tag).is_dark() => {
                set_last(&mut self.strings, None);
            }
            Step::Text(text) if path.ends_with(&["si", "t"]) || path.ends_with(&["r", "t"]) => {
                self.strings.last_mut().into_iter().flatten().for_each(|it| it.push_str(text));
            }
            _ => {}
        })
    }

    pub fn sheet(&self, xml: &str, scan: &mut Scan) -> Result {
        if !self.hiding.contains(&true) && !self.white.contains(&true) {
            return Ok(());
        }
        let (mut is_hidden, mut is_white) = (false, false);
        let mut is_shared = false;
        let mut value = String::new();
        walk(xml, scan, |step, path, scan| match step {
            Step::Open(tag) if tag.name == "c" => {
                is_hidden = self.hiding.get(tag.number("s").unwrap_or(0)) == Some(&true);
                is_white = self.white.get(tag.number("s").unwrap_or(0)) == Some(&true);
                is_shared = tag.get("t").is_some_and(|it| it == "s");
                value.clear();
            }
            Step::Open(tag) if is_white && matches!(tag.name, "v" | "is") => doubt_white_text(scan),
            Step::Text(text) if is_hidden && (path.ends_with(&["v"]) || path.ends_with(&["t"])) => {
                value.push_str(text);
            }
            Step::Close("c") if is_hidden => {
                let shared = || self.strings.get(value.parse::<usize>().ok()?)?.as_ref();
                let text = if is_shared { shared() } else { Some(&value) };
                if let Some(text) = text.filter(|it| scan.spend(it.len() as u64).is_ok()) {
                    scan.add(CoveredText, text);
                }
            }
            _ => {}
        })
    }
}

fn set_last<T>(list: &mut [T], value: T) {
    if let Some(last) = list.last_mut() {
        *last = value;
    }
}

fn paint_of(tag: &Tag) -> Paint {
    Paint::of_sheet(|name| tag.get(name))
}
