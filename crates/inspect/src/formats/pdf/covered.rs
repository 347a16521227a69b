//! Text that a PDF's pages hold but do not show.

use shelf_pdf::{
    Examiner, Transcriber,
    syntax::{Pdf, object::Dict},
};

use super::unshown::Unshown;
use crate::{Kind::CoveredText, Reason::NotDrawn, scan::Scan};

/// What is paid for drawing a page, so that a small file cannot have thousands drawn.
const DRAWING_COST: u64 = 64 << 10;

/// Examines each page of the last revision. `left_over` has the text of pages that it lacks.
pub fn scan(pdf: &Pdf, mut left_over: Unshown, scan: &mut Scan) {
    if scan.seeks_secrets() {
        return;
    }
    let catalog = pdf.xref().get::<Dict>(pdf.xref().root_id()).unwrap_or_default();
    let count = catalog.get::<Dict>("Pages").and_then(|tree| tree.get::<usize>("Count"));
    if count.is_some_and(|count| count > pdf.pages().len()) {
        scan.unread("missing pages", NotDrawn);
    }
    let mut examiner = Examiner::default();
    let mut transcriber = Transcriber::default();
    let mut cropped = Unshown::default();
    for (index, page) in pdf.pages().iter().enumerate() {
        let name = format!("page {}", index + 1);
        scan.part(&name, |scan| {
            scan.spend(page.page_stream().map_or(0, |content| content.len() as u64))?;
            let covered = examiner.page(page);
            covered.passages.iter().for_each(|passage| scan.add(CoveredText, passage));
            if !covered.cropped.is_empty() {
                cropped.add(format!("{name} > cropped away"), covered.cropped.join("\n"))?;
            }
            if catalog.contains_key("OCProperties") {
                let all = transcriber.all_layers(page).joined();
                if all != transcriber.page(page).joined() {
                    left_over.add(format!("{name} > hidden layer"), all)?;
                }
            }
            scan.spend(if covered.was_drawn { DRAWING_COST } else { 0 })?;
            if covered.is_doubtful { Err(NotDrawn) } else { Ok(()) }
        });
    }
    scan.part("", |scan| cropped.report(pdf, |page| examiner.uncropped(page), scan));
    scan.part("", |scan| left_over.report(pdf, |page| transcriber.page(page).joined(), scan));
}
