//! B5032: a PDF is checked only if its pages visibly show its words and its pictures.

use shelf_inspect::{Coverage, Kind, Reason};

use crate::{covered::*, report};

const REMOVED: &str = "BT /F 10 Tf 100 700 Td (Paid       today) Tj ET";
const LABEL: &str = "0 g 0 Tr BT /F 6 Tf 130 700 Td (WITHHELD) Tj ET";

fn recognised() -> String {
    format!("q {OVER_PAGE} /X Do Q q 3 Tr {LINE} Q")
}

/// With a Type 3 font `/T`, in which each letter is 0.6 wide and is drawn by `glyph`.
fn in_type_3(content: &str, glyph: &str) -> Vec<u8> {
    let font = format!(
        "/Font<</T<</Type/Font/Subtype/Type3/FontBBox[0 0 600 700]/FontMatrix[.001 0 0 .001 0 0]\
         /FirstChar 65/LastChar 122/Widths[{}]/Encoding<</Differences[65{}]>>/CharProcs<</shape 5 0 R>>>>",
        "600 ".repeat(58),
        "/shape".repeat(58)
    );
    let glyph = format!("600 0 0 0 600 700 d1 {glyph}");
    let glyph = format!("5 0 obj<</Length {}>>stream\n{glyph}\nendstream endobj", glyph.len());
    edited(page(content, "", &glyph), "/Font<<", &font)
}

const RING: &str = "60 0 480 600 re 180 120 240 360 re f*";
const BITMAP_RING: &str = "480 0 0 600 60 0 cm BI/W 4/H 4/IM true/BPC 1/F/AHx ID 00606000> EI";
const NAME_IN_TYPE_3: &str = "BT /T 10 Tf 130 700 Td (Orlov) Tj ET";

fn with_catalogue(file: Vec<u8>, keys: &str) -> Vec<u8> {
    edited(file, "/Catalog", &format!("/Catalog{keys}"))
}

fn with_bookmark(content: &str, title: &str) -> Vec<u8> {
    with_catalogue(drawn(content), &format!("/Outlines<</First<</Title({title})>>>>"))
}

fn with_title(content: &str, title: &str) -> Vec<u8> {
    let file = page(content, "", &format!("5 0 obj<</Title({title})>>endobj"));
    let file = String::from_utf8(file).unwrap();
    // Only a file with a table of its objects has a title for the index.
    let body = &file[..file.find("trailer").unwrap()];
    let place = |it| format!("{:010} 00000 n \n", body.find(&format!("{it} 0 obj")).unwrap());
    let table = format!("xref\n1 5\n{}", String::from_iter((1..=5).map(place)));
    let trailer = format!("trailer<</Size 6/Root 1 0 R/Info 5 0 R>>\nstartxref\n{}", body.len());
    format!("{body}{table}{trailer}\n%%EOF\n").into()
}

fn field(keys: &str) -> String {
    format!("<</Subtype/Widget/FT/Tx/T(name)/V(Orlov){FRAME}{keys}>>")
}

fn link() -> String {
    format!("<</Subtype/Link{FRAME}/A<</S/URI/URI(https://example.org/Orlov)>>>>")
}

fn assert_each_has(wanted: &str, files: &[(&str, Vec<u8>)]) {
    let has_it = |file: &[u8]| covered(file).iter().any(|it| it.contains(wanted));
    let missed = Vec::from_iter(files.iter().filter(|it| !has_it(&it.1)).map(|it| it.0));
    assert_eq!(missed, [""; 0]);
}

#[test]
fn b5032_a_name_under_any_cover_is_found() {
    let on_scan = |cover: &str| page(&format!("{} {cover}", recognised()), "", &scan(None));
    let squares = "BT /Z 24 Tf -4 Tc 128 695 Td (nn) Tj ET";
    let dingbats = "/Font<</Z<</Type/Font/Subtype/Type1/BaseFont/ZapfDingbats>>";
    let hatching = (0..26).map(|it| format!("129 {0} m 161 {0} l S ", 696.0 + f64::from(it) / 2.0));
    let swapped = "BT /F 10 Tf 130 700 Td /Span<</ActualText(Orlov)>>BDC (XXXXX) Tj EMC ET";
    let framed_in_pixels = picture(400, 800, |x, y| match (x, y) {
        (128..162, 92 | 101) => 0,
        (128..162, _) => 255,
        (100..196, 93..=99) if x % 3 == 0 => 30,
        _ => 240,
    });
    assert_each_has(
        "Orlov",
        &[
            ("framed box on a scan", on_scan(&format!("1 g {BOX} B"))),
            ("labelled white box on a scan", on_scan(&format!("1 g {BOX} f {LABEL}"))),
            ("framed box in a scan", page(&recognised(), "", &framed_in_pixels)),
            ("Type 3", in_type_3(&format!("{NAME_IN_TYPE_3} .75 g {BOX} f"), RING)),
            ("Type 3 and a pen", in_type_3(&format!("{NAME_IN_TYPE_3} {PEN}"), RING)),
            ("bitmaps and a pen", in_type_3(&format!("{NAME_IN_TYPE_3} {PEN}"), BITMAP_RING)),
            ("letters that are blocks", in_type_3(NAME_IN_TYPE_3, "0 0 600 700 re f")),
            ("letters that are blank", in_type_3(NAME_IN_TYPE_3, "")),
            ("typed squares", edited(drawn(&format!("{LINE} {squares}")), "/Font<<", dingbats)),
            ("hatching", drawn(&format!("{LINE} {}", String::from_iter(hatching)))),
            ("hole in a clip", drawn(&format!("0 0 400 800 re {BOX} W* n {LINE}"))),
            ("cut off by its cell", drawn(&format!("90 690 38 30 re W n {LINE}"))),
            ("too small", drawn(&LINE.replace("10 Tf", "0.1 Tf"))),
            ("invisible under other text", drawn(&format!("q 3 Tr {LINE} Q {LABEL}"))),
            ("other text for copying", drawn(swapped)),
        ],
    );
}

const PEN: &str = "1 G 12 w 129 703 m 161 703 l S";

#[test]
fn b5032_a_name_that_is_left_beside_the_page_is_found() {
    let barred = format!("{REMOVED} {BOX} f");
    let square = format!("<</Subtype/Square/IC[0 0 0]{FRAME}>>");
    let comment = format!("<</Subtype/Text/Contents(Was Orlov){FRAME}>>");
    let old = "5 0 obj<</Subtype/Form/BBox[0 0 99 9]/Resources<</Font<</F<</Type/Font\
        /Subtype/Type1/BaseFont/Courier>>>>>>/Length 27>>stream\nBT /F 9 Tf (Orlov) Tj ET   \n\
        endstream endobj";
    assert_each_has(
        "Orlov",
        &[
            ("link on a bar", page(&barred, &link(), "")),
            (
                "link on a bar with a label",
                page(&format!("{barred} 1 {}", &LABEL[2..]), &link(), ""),
            ),
            ("link on nothing", page(REMOVED, &link(), "")),
            ("bookmark", with_bookmark(REMOVED, "Paid Orlov today")),
            ("title", with_title(&barred, "Orlov")),
            ("comment", page(REMOVED, &comment, "")),
            ("covered field", page(REMOVED, &(field("") + &square), "")),
            ("field on a bar", page(&barred, &field(""), "")),
            ("hidden field", page(REMOVED, &field("/F 2"), "")),
            (
                "field on no page",
                with_catalogue(drawn(REMOVED), "/AcroForm<</Fields[<</V(Orlov)>>]>>"),
            ),
            ("drawing that is not used", page(REMOVED, "", old)),
        ],
    );
}

#[test]
fn b5032_a_title_that_no_page_shows_is_listed_without_the_warning() {
    for (words, file) in
        [("Untitled", with_title(LINE, "Untitled")), ("Slide 1", with_bookmark(LINE, "Slide 1"))]
    {
        let details = report(&file).details.into_iter().filter(|it| it.kind == Kind::UnshownText);
        assert_eq!(Vec::from_iter(details.map(|it| it.value)), [words]);
        assert_eq!(covered(&file), [""; 0]);
    }
}

/// A page with lines of strokes around the box, which may be painted out in one grey.
fn bare_scan(burnt: Option<u8>) -> String {
    picture(400, 800, |x, y| match burnt {
        Some(grey) if (127..163).contains(&x) && (90..105).contains(&y) => grey,
        _ if (100..196).contains(&x)
            && (60..140).contains(&y)
            && y % 15 >= 2
            && y % 15 < 14
            && x % 3 == 0 =>
        {
            30
        }
        _ => 240,
    })
}

fn scanned(more: &str, annotations: &str, burnt: Option<u8>) -> Vec<u8> {
    page(&format!("q {OVER_PAGE} /X Do Q {more}"), annotations, &bare_scan(burnt))
}

#[test]
fn b5032_a_picture_that_no_page_shows_is_found() {
    let update = format!("{}\ntrailer<</Root 1 0 R>>\n%%EOF\n", bare_scan(Some(0)));
    let cropped = edited(scanned("", "", None), "/MediaBox", "/CropBox[0 0 400 600]/MediaBox");
    assert_each_has(
        "picture",
        &[
            ("replaced", [scanned("", "", None), update.into()].concat()),
            ("never drawn", page(LINE, "", &bare_scan(None))),
            ("black box", scanned(&format!("{BOX} f"), "", None)),
            ("labelled box", scanned(&format!("1 g {BOX} f {LABEL}"), "", None)),
            ("snug bar, B5642", scanned("131 701 17 8 re f", "", None)),
            ("pen", scanned(PEN, "", None)),
            ("redaction", scanned("", &format!("<</Subtype/Redact{FRAME}>>"), None)),
            ("cropped", cropped),
        ],
    );
}

#[test]
fn b5032_what_the_pages_show_raises_nothing() {
    let broken = "BT /F 10 Tf 100 700 Td (Paid Or-) Tj 0 -12 Td (lov today) Tj ET";
    let pattern = "/Pattern<</P 6 0 R>>/Font<<";
    let tile = "6 0 obj<</PatternType 1/PaintType 1/TilingType 1/BBox[0 0 1 1]/XStep 1/YStep 1\
        /Resources<</XObject<</X 5 0 R>>>>/Length 5>>stream\n/X Do\nendstream endobj";
    let tiled = page("/Pattern cs /P scn 0 0 9 9 re f", "", &(bare_scan(None) + "\n" + tile));
    for (how, file) in [
        ("Type 3 in a frame", in_type_3(&format!("{NAME_IN_TYPE_3} 3 w {BOX} S"), RING)),
        ("bitmaps in a frame", in_type_3(&format!("{NAME_IN_TYPE_3} 3 w {BOX} S"), BITMAP_RING)),
        ("drawn again", drawn(&format!("{LINE} 1 g {BOX} f 0 g {LINE}"))),
        ("link", page(LINE, &link(), "")),
        ("bookmark", with_bookmark(LINE, "1. PAID ORLOV")),
        ("hyphenated", with_bookmark(broken, "Orlov")),
        ("title", with_title(LINE, "Orlov")),
        ("field", page(REMOVED, &field(""), "")),
        ("scan", scanned("", "", None)),
        ("pixels taken out", scanned(&format!("{BOX} f"), "", Some(255))),
        ("box a little larger", scanned("127 694 36 17 re f", "", Some(0))),
        ("highlight on a scan", scanned(&format!("/Tint gs 1 1 0 rg {BOX} f"), "", None)),
        ("box in a scan's margin", scanned("300 20 50 20 re f", "", None)),
        ("picture in a pattern", edited(tiled, "/Font<<", pattern)),
    ] {
        let report = report(&file);
        let found = |kind| report.details.iter().any(|it| it.kind == kind);
        assert!(!found(Kind::CoveredText) && !found(Kind::UnshownText), "{how}: {report:?}");
        assert_eq!(report.coverage(), Coverage::Checked, "{how}: {report:?}");
    }
}

#[test]
fn b5032_a_cover_that_cannot_be_judged_makes_the_file_partly_checked() {
    let file = page(&format!("{} {PEN} {LABEL}", recognised()), "", &scan(None));
    let unread = report(&file).unread;
    assert!(unread.iter().any(|it| it.part == "page 1" && it.reason == Reason::NotDrawn));
}

#[test]
#[should_panic(expected = "B5550:")]
fn known_bug_b5550_a_recognised_name_whose_pixels_were_replaced_by_a_label_is_found() {
    let labelled = picture(400, 800, |x, y| match (x, y) {
        (128..162, 94..99) if x % 2 == 0 => 0,
        (128..162, _) => 255,
        (100..196, 93..=99) if x % 3 == 0 => 30,
        _ => 240,
    });
    assert_eq!(covered(&page(&recognised(), "", &labelled)), ["Orlov"], "B5550: missed");
}
