//! Where the titles and bodies of a `.pptx` lie. A slide leaves that to its layout, which may leave
//! it to its master.

use std::collections::HashMap;

use crate::{
    blacked::tags::{Step, Tag, walk},
    input::Result,
    scan::Scan,
};

/// Of one layout or master.
const PLACES_MAX: usize = 100;

/// What a shape says in the place of its own corner and size.
#[derive(Clone)]
pub struct Placeholder {
    kind: String,
    index: Option<usize>,
}

impl Placeholder {
    pub fn of(tag: &Tag) -> Self {
        // A master has only one of each.
        let kind = match tag.get("type") {
            Some(kind) if kind == "ctrTitle" => "title".into(),
            Some(kind) if ["title", "dt", "ftr", "sldNum"].contains(&&*kind) => kind,
            _ => "body".into(),
        };
        Self { kind, index: tag.number("idx") }
    }
}

/// A corner and a size, in points.
pub type Place = ([f64; 2], [f64; 2]);

/// Parts go by their file's name, in lower case.
#[derive(Default)]
pub struct Placeholders {
    places: HashMap<String, Vec<(Placeholder, Place)>>,
    /// Each slide's layout, and each layout's master.
    templates: HashMap<String, String>,
}

impl Placeholders {
    /// `xml` lists what `part` refers to.
    pub fn read_links(&mut self, part: &str, xml: &str, scan: &mut Scan) -> Result {
        let wanted = if part.starts_with("slidelayout") { "/slideMaster" } else { "/slideLayout" };
        walk(xml, scan, |step, _, _| {
            if let Step::Open(tag) = step
                && tag.get("Type").is_some_and(|it| it.ends_with(wanted))
                && let Some(target) = tag.get("Target")
            {
                self.templates.insert(part.into(), file_name(&target).to_lowercase());
            }
        })
    }

    pub fn add(&mut self, part: &str, placeholder: Placeholder, place: Place) {
        let places = self.places.entry(part.into()).or_default();
        places.extend((places.len() < PLACES_MAX).then_some((placeholder, place)));
    }

    pub fn find(&self, slide: &str, wanted: &Placeholder) -> Option<Place> {
        let find = |part: &str, is_it: &dyn Fn(&Placeholder) -> bool| {
            self.places.get(part)?.iter().find(|it| is_it(&it.0)).map(|it| it.1)
        };
        let layout = self.templates.get(slide)?;
        let in_layout = find(layout, &|it| it.index == wanted.index && it.kind == wanted.kind);
        in_layout.or_else(|| find(self.templates.get(layout)?, &|it| it.kind == wanted.kind))
    }
}

pub fn file_name(path: &str) -> &str {
    path.rsplit('/').next().unwrap_or(path)
}
