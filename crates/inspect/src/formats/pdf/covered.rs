//! Words and pictures that a PDF holds, and that none of its pages shows.

use std::{collections::HashSet, sync::LazyLock};

use regex::Regex;
use shelf_pdf::{
    Aside, Examiner, Gallery, ShownWords, Transcriber,
    syntax::{Pdf, object::Dict},
    texts_beside_pages,
};

use super::unshown::Unshown;
use crate::{
    Kind::{self, CoveredText, UnshownText},
    Reason::{NotDrawn, TooLarge},
    scan::Scan,
};

/// What is paid for drawing a page, so that a small file cannot have thousands drawn.
const DRAWING_COST: u64 = 64 << 10;

/// A picture in any revision of the file.
pub struct Stored {
    pub object: u64,
    pub fingerprint: u64,
    /// Its width and height in pixels, if it gives them itself.
    pub size: Option<(u64, u64)>,
}

/// Examines each page of the last revision. `left_over` has the text of pages that it lacks.
pub fn scan(pdf: &Pdf, mut left_over: Unshown, pictures: &[Stored], scan: &mut Scan) {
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
    let mut pages = Pages::default();
    for (index, page) in pdf.pages().iter().enumerate() {
        let name = page_name(index);
        scan.part(&name, |scan| {
            scan.spend(page.page_stream().map_or(0, |content| content.len() as u64))?;
            let covered = examiner.page(index, page);
            pages.read += usize::from(covered.is_read);
            pages.are_redacted |= covered.has_bar || !covered.passages.is_empty();
            pages.covered_scans.extend(covered.has_covered_scan.then_some(index));
            covered.passages.iter().for_each(|passage| scan.add(CoveredText, passage));
            left_over.add(format!("{name} > link"), covered.lost_links.join("\n"))?;
            left_over.add(format!("{name} > cropped away"), covered.cropped.join("\n"))?;
            left_over.add(format!("{name} > invisible"), covered.invisible.join("\n"))?;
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
    left_over.report(&examiner.words, scan);
    report_pictures(&examiner.gallery, pictures, &pages, scan);
    report_texts_beside(pdf, &examiner.words, &pages, scan);
}

fn page_name(index: usize) -> String {
    format!("page {}", index + 1)
}

fn report(kind: Kind, place: &str, text: &str, scan: &mut Scan) {
    scan.part(place, |scan| {
        scan.add(kind, text);
        Ok(())
    });
}

fn report_pictures(gallery: &Gallery, pictures: &[Stored], pages: &Pages, scan: &mut Scan) {
    // A box on a recognised scan has been reported with its words.
    let is_new = |(index, is_cropped): &_| *is_cropped || !pages.covered_scans.contains(index);
    for (index, is_cropped) in gallery.hidden_parts().filter(is_new) {
        let (page, how) = (page_name(index), if is_cropped { "cropped away" } else { "covered" });
        report(CoveredText, &page, &format!("what is {how} of a picture on {page}"), scan);
    }
    for picture in pictures.iter().filter(|it| !gallery.has(it.fingerprint)) {
        let size = picture.size.map(|(width, height)| format!(" of {width} by {height} pixels"));
        let text = format!("a picture{} that no page shows", size.unwrap_or_default());
        report(CoveredText, &format!("object {}", picture.object), &text, scan);
    }
}

/// What the pages have turned out to be like.
#[derive(Default)]
struct Pages {
    /// How many have a text that is known.
    read: usize,
    /// Whether one has a black bar or covered text.
    are_redacted: bool,
    /// Those on which recognised words are covered, from 0.
    covered_scans: HashSet<usize>,
}

/// Reports each text that the index reads beside the pages, if it has a word that they do not show.
///
/// Many an ordinary file has a title such as "Untitled", or a bookmark "Slide 3". Those are
/// findings too, but raise the warning only in a file from which something was taken out.
fn report_texts_beside(pdf: &Pdf, shown: &ShownWords, pages: &Pages, scan: &mut Scan) {
    static NUMBERING: LazyLock<Regex> =
        LazyLock::new(|| Regex::new(r"^\w+ ?\d+(:|$)").expect("it is tested"));
    let (texts, are_all) = texts_beside_pages(pdf);
    if !are_all {
        scan.unread("bookmarks, comments and fields", TooLarge);
    }
    // A scan's heading may well be the same as its bookmark.
    let are_words_known = 2 * pages.read > pdf.pages().len();
    for (aside, text) in texts.iter().filter(|(_, text)| shown.lack_a_word_of(text)) {
        let is_telling = || are_words_known && shown.lack_a_word_of(&NUMBERING.replace(text, ""));
        let (place, is_warned_of) = match aside {
            // A detail of its own kind.
            Aside::Author => continue,
            Aside::Title => ("title", pages.are_redacted),
            Aside::Hint => ("hint", false),
            Aside::Bookmark => ("bookmark", pages.are_redacted || is_telling()),
            Aside::Comment => ("comment", true),
            Aside::Value => ("form field", true),
        };
        report(if is_warned_of { CoveredText } else { UnshownText }, place, text, scan);
    }
}
