//! The styles and the text of an `.odt`, `.ods` or `.odp`.

use super::{
    Colours, Passage,
    package::Styles,
    tags::{Step, Tag, walk},
};
use crate::{input::Result, scan::Scan};

/// So many columns of a sheet may have a style of their own.
const COLUMNS_MAX: usize = 16_384;

pub fn scan(xml: &str, styles: &mut Styles, scan: &mut Scan) -> Result {
    if !styles.may_hide() && !xml.contains("color=") {
        return Ok(());
    }
    // One for each open element.
    let mut open = Vec::<Colours>::new();
    // The style that is being defined: its name, and that of its base.
    let mut defined = None;
    let mut columns = Columns::default();
    let mut passage = Passage::default();
    walk(xml, scan, |step, _, scan| match step {
        Step::Open(tag) => {
            if let Some(style) = open.last_mut().filter(|_| defined.is_some()) {
                style.set_open_document(tag.name, |name| tag.get(name));
            }
            let outer = open.last().copied().unwrap_or_default();
            let of_column = columns.style_for(&tag);
            let own = tag.get("style-name").or(of_column).map(|name| styles.get(&name));
            match tag.name {
                "style" => defined = tag.get("name").map(|it| (it, tag.get("parent-style-name"))),
                "s" | "tab" | "line-break" => passage.push(" ", &outer, scan),
                _ => {}
            }
            // A note or a frame stands elsewhere, on a ground of its own.
            let is_apart = matches!(tag.name, "note-body" | "annotation" | "frame");
            let outer = if is_apart { Colours::default() } else { outer };
            open.push(own.unwrap_or_default().within(&outer));
        }
        Step::Text(text) => open.last().into_iter().for_each(|it| passage.push(text, it, scan)),
        Step::Close(name) => {
            let style = open.pop().unwrap_or_default();
            match name {
                "style" => {
                    styles.0.extend(defined.take().map(|(name, base)| (name, (style, base))))
                }
                "p" | "h" => passage.end(scan),
                _ => {}
            }
        }
    })
}

/// A cell with no style has its column's.
#[derive(Default)]
struct Columns {
    /// For each run of columns, where it ends and its cells' style.
    runs: Vec<(usize, Option<String>)>,
    next: usize,
}

impl Columns {
    /// It must see every tag.
    fn style_for(&mut self, tag: &Tag) -> Option<String> {
        let count = || tag.number("number-columns-repeated").unwrap_or(1);
        match tag.name {
            "table" => self.runs.clear(),
            "table-column" if self.runs.len() < COLUMNS_MAX => {
                let end = self.runs.last().map_or(0, |run| run.0).saturating_add(count());
                self.runs.push((end, tag.get("default-cell-style-name")));
            }
            "table-row" => self.next = 0,
            "table-cell" | "covered-table-cell" => {
                let run = self.runs.partition_point(|(end, _)| *end <= self.next);
                self.next = self.next.saturating_add(count());
                return self.runs.get(run)?.1.clone();
            }
            _ => {}
        }
        None
    }
}
