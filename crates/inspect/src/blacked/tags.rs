//! A part's XML as a row of tags and texts, with no prefixes.

use quick_xml::{
    Reader,
    events::{BytesStart, Event},
};

use crate::{
    Reason::{Damaged, TooDeep},
    input::Result,
    metadata::xml::{DEPTH_MAX, EVENT_COST, unescaped},
    scan::Scan,
};

pub enum Step<'a> {
    Open(Tag<'a>),
    Text(&'a str),
    Close(&'a str),
}

pub struct Tag<'a> {
    pub name: &'a str,
    element: &'a BytesStart<'a>,
}

impl Tag<'_> {
    /// The value of an attribute.
    pub fn get(&self, name: &str) -> Option<String> {
        let mut attributes = self.element.attributes();
        let mut attributes = attributes.with_checks(false).map_while(|it| it.ok());
        attributes.find(|it| it.key.local_name().as_ref() == name).map(|it| it.value.into_owned())
    }

    pub fn number(&self, name: &str) -> Option<usize> {
        self.get(name)?.parse().ok()
    }
}

/// The names of the elements around a step, the innermost last. A tag is not around itself.
pub struct Path(Vec<String>);

impl Path {
    pub fn contains(&self, name: &str) -> bool {
        self.0.iter().any(|it| it == name)
    }

    /// Whether it has these names in a row.
    pub fn passes(&self, names: &[&str]) -> bool {
        self.0.windows(names.len()).any(|it| it == names)
    }

    pub fn ends_with(&self, names: &[&str]) -> bool {
        let start = self.0.len().checked_sub(names.len());
        start.is_some_and(|start| self.0[start..] == *names)
    }
}

pub fn walk(xml: &str, scan: &mut Scan, mut visit: impl FnMut(Step, &Path, &mut Scan)) -> Result {
    let mut reader = Reader::from_str(xml);
    reader.config_mut().expand_empty_elements = true;
    reader.config_mut().check_end_names = false;
    reader.config_mut().allow_unmatched_ends = true;
    let mut path = Path(Vec::new());
    loop {
        scan.spend(EVENT_COST)?;
        match reader.read_event().map_err(|_| Damaged)? {
            Event::Start(_) if path.0.len() == DEPTH_MAX => return Err(TooDeep),
            Event::Start(element) => {
                let name = element.local_name();
                let name: &str = name.as_ref();
                visit(Step::Open(Tag { name, element: &element }), &path, scan);
                path.0.push(name.into());
            }
            Event::End(_) => {
                if let Some(name) = path.0.pop() {
                    visit(Step::Close(&name), &path, scan);
                }
            }
            Event::Text(text) => visit(Step::Text(&text.xml10_content()), &path, scan),
            Event::CData(text) => visit(Step::Text(&text.xml10_content()), &path, scan),
            Event::GeneralRef(name) => {
                let reference = format!("&{};", name.xml10_content());
                visit(Step::Text(&unescaped(&reference)), &path, scan);
            }
            Event::Eof => return Ok(()),
            _ => {}
        }
    }
}
