//! B3003: text that a PDF hides, but still holds.

use shelf_inspect::{Coverage, Kind, Reason};

use crate::{build::*, report};

/// In Courier of 10 points, `Orlov` lies between 130 and 160.
pub const LINE: &str = "BT /F 10 Tf 100 700 Td (Paid Orlov today) Tj ET";
pub const BOX: &str = "129 696 32 13 re";
const CELL: &str = "100 699 96 9 re";
pub const FRAME: &str = "/Rect[129 696 161 709]";
pub const OVER_BOX: &str = "32 0 0 13 129 696 cm";
pub const OVER_PAGE: &str = "400 0 0 800 0 0 cm";

pub fn covered(file: &[u8]) -> Vec<String> {
    let details = report(file).details.into_iter();
    details.filter(|it| it.kind == Kind::CoveredText).map(|it| it.value).collect()
}

/// One page of 400 by 800 points. `more` has object 5, which the page can draw as `/X`.
pub fn page(content: &str, annotations: &str, more: &str) -> Vec<u8> {
    let file = format!(
        "%PDF-1.7\n1 0 obj<</Type/Catalog/Pages 2 0 R>>endobj\n\
         2 0 obj<</Type/Pages/Kids[3 0 R]/Count 1>>endobj\n\
         3 0 obj<</Type/Page/Parent 2 0 R/MediaBox[0 0 400 800]/Contents 4 0 R/Annots[{annotations}]\
         /Resources<</Font<</F<</Type/Font/Subtype/Type1/BaseFont/Courier>>>>/XObject<</X 5 0 R>>\
         /ExtGState<</Half<</ca 0.4>>/Tint<</BM/Multiply>>>>>>>>endobj\n\
         4 0 obj<</Length {}>>stream\n{content}\nendstream endobj\n{more}\n\
         trailer<</Root 1 0 R>>\n%%EOF\n",
        content.len()
    );
    file.into()
}

pub fn drawn(content: &str) -> Vec<u8> {
    page(content, "", "")
}

fn annotated(keys: &str) -> Vec<u8> {
    page(LINE, &format!("<<{keys}{FRAME}>>"), "")
}

/// With an annotation that brings its own picture.
fn stamped(keys: &str, content: &str) -> Vec<u8> {
    let form = format!(
        "5 0 obj<</Subtype/Form/BBox[0 0 1 1]{keys}/Length {}>>stream\n{content}\nendstream endobj",
        content.len()
    );
    page(LINE, &format!("<</Subtype/Stamp{FRAME}/AP<</N 5 0 R>>>>"), &form)
}

pub fn picture(width: usize, height: usize, grey: impl Fn(usize, usize) -> u8) -> String {
    let pixels = Vec::from_iter((0..width * height).map(|at| grey(at % width, at / width)));
    let hex = data_encoding::HEXLOWER.encode(&pixels);
    format!(
        "5 0 obj<</Subtype/Image/Width {width}/Height {height}/ColorSpace/DeviceGray\
         /BitsPerComponent 8/Filter/ASCIIHexDecode/Length {}>>stream\n{hex}>\nendstream endobj",
        hex.len() + 1
    )
}

/// A page with strokes where the line stands, and perhaps a box of one grey over the name.
pub fn scan(burnt: Option<u8>) -> String {
    picture(400, 800, |x, y| match burnt {
        Some(grey) if (128..162).contains(&x) && (89..105).contains(&y) => grey,
        _ if (100..196).contains(&x) && (93..100).contains(&y) && x % 3 == 0 => 30,
        _ => 235 + ((x * 7 + y * 13) % 9) as u8,
    })
}

#[test]
fn whatever_hides_a_name_it_is_found() {
    let name_in = |colour: &str| {
        format!("BT /F 10 Tf 0 g 100 700 Td (Paid ) Tj {colour} (Orlov) Tj 0 g ( today) Tj ET")
    };
    let label = "BT /F 10 Tf 1 g 132 700 Td (b\\(6\\)) Tj ET";
    let pasted = format!("{LINE} {OVER_BOX} /X Do");
    let photo = picture(16, 6, |x, y| (60 + x * 9 + y * 7) as u8);
    let recognised = format!("q {OVER_PAGE} /X Do Q 3 Tr {LINE}");
    let quad = "/QuadPoints[129 709 161 709 129 696 161 696]";
    for (how, file) in [
        ("black box", drawn(&format!("{LINE} {BOX} f"))),
        ("white box", drawn(&format!("{LINE} 1 g {BOX} f"))),
        ("red box", drawn(&format!("{LINE} 1 0 0 rg {BOX} f"))),
        ("box with a label", drawn(&format!("{LINE} {BOX} f {label}"))),
        ("path", drawn(&format!("{LINE} 129 696 m 161 695 l 162 710 l 145 714 129 710 y f"))),
        ("stroke", drawn(&format!("{LINE} 12 w 129 703 m 161 703 l S"))),
        ("box behind", drawn(&format!("{BOX} f {LINE}"))),
        ("own colour", drawn(&format!("0 0 1 rg {BOX} f {}", name_in("0 0 1 rg")))),
        ("white on white", drawn(&name_in("1 g"))),
        ("invisible", drawn(&name_in("3 Tr").replace("0 g ( t", "0 Tr ( t"))),
        ("black picture", page(&pasted, "", &picture(1, 1, |_, _| 0))),
        ("photo", page(&pasted, "", &photo)),
        ("stamp", stamped("", "0 0 1 1 re f")),
        ("square", annotated("/Subtype/Square/IC[0 0 0]")),
        ("highlight", annotated(&format!("/Subtype/Highlight/C[0]{quad}"))),
        ("ink", annotated("/Subtype/Ink/C[0]/BS<</W 9>>/InkList[[133 703 157 703]]")),
        ("redaction", annotated("/Subtype/Redact")),
        ("redaction of a line", annotated(&format!("/Subtype/Redact{quad}"))),
        ("black in a scan", page(&recognised, "", &scan(Some(10)))),
        ("white in a scan", page(&recognised, "", &scan(Some(255)))),
        ("under a scan", page(&format!("{LINE} {OVER_PAGE} /X Do"), "", &scan(Some(10)))),
        ("box on a scan", page(&format!("{recognised} {BOX} f"), "", &scan(None))),
        (
            "labelled box on a scan",
            page(&format!("{recognised} {BOX} f 0 Tr {label}"), "", &scan(None)),
        ),
        ("in a zip", zip(&[("a.pdf", &drawn(&format!("{LINE} {BOX} f")))])),
    ] {
        assert_eq!(covered(&file), ["Orlov"], "{how}");
    }
    assert_eq!(covered(&drawn(&format!("{LINE} 130 696 6 13 re f"))), ["O"]);
    let turned = String::from_utf8(drawn(&format!("{LINE} {BOX} f"))).unwrap();
    assert_eq!(covered(turned.replace("/MediaBox", "/Rotate 90/MediaBox").as_bytes()), ["Orlov"]);
}

#[test]
fn ordinary_pages_raise_nothing() {
    let tint = "/Group<</S/Transparency>>/Resources<</ExtGState<</Tint<</BM/Multiply>>>>>>";
    let watermark = "q 0.95 g BT /F 80 Tf 60 680 Td (DRAFT) Tj ET Q";
    for (how, file) in [
        ("shading", drawn(&format!("0.7 g {BOX} f 0 g {LINE}"))),
        ("white on black", drawn(&format!("90 690 200 30 re f 1 g {LINE}"))),
        ("frame", drawn(&format!("{LINE} 3 w 90 690 200 30 re S"))),
        ("hollow box", drawn(&format!("{LINE} 90 690 200 30 re 92 692 196 26 re f*"))),
        ("struck out", drawn(&format!("{LINE} 100 702.5 96 0.8 re f"))),
        ("see-through", drawn(&format!("{LINE} /Half gs {BOX} f"))),
        ("yellow", drawn(&format!("{LINE} /Tint gs 1 1 0 rg {BOX} f"))),
        ("yellow in a group", stamped(tint, "/Tint gs 1 1 0 rg 0 0 1 1 re f")),
        ("yellow with no picture", annotated("/Subtype/Highlight/C[1 1 0]")),
        ("outline", annotated("/Subtype/Square/C[1 0 0]")),
        ("watermark", drawn(&format!("{watermark} {LINE}"))),
        ("clipped by its cell", drawn(&format!("0.2 g 0 690 400 30 re f 1 g {CELL} W n {LINE}"))),
        ("removed", drawn(&format!("{} {BOX} f", LINE.replace("Orlov", "     ")))),
        ("scan", page(&format!("q {OVER_PAGE} /X Do Q 3 Tr {LINE}"), "", &scan(None))),
        ("text under a scan", page(&format!("{LINE} {OVER_PAGE} /X Do"), "", &scan(None))),
    ] {
        assert_eq!(covered(&file), [""; 0], "{how}");
        assert_eq!(report(&file).coverage(), Coverage::Checked, "{how}");
    }
}

#[test]
fn a_page_that_cannot_be_drawn_is_not_checked() {
    let pasted = format!("{LINE} {OVER_BOX} /X Do");
    let broken = picture(1, 1, |_, _| 0).replace("/ASCIIHexDecode", "/JBIG2Decode");
    for file in [page(&pasted, "", &broken), page(&pasted, "", "")] {
        let unread = report(&file).unread;
        assert!(unread.iter().any(|it| it.part == "page 1" && it.reason == Reason::NotDrawn));
    }
}

pub fn edited(file: Vec<u8>, from: &str, to: &str) -> Vec<u8> {
    String::from_utf8(file).unwrap().replace(from, to).into()
}

/// Adds a revision in which the page has other content.
fn revised(file: Vec<u8>, content: &str) -> Vec<u8> {
    let length = content.len();
    let update = format!(
        "4 0 obj<</Length {length}>>stream\n{content}\nendstream endobj\ntrailer<</Root 1 0 R>>\n%%EOF\n"
    );
    [file, update.into()].concat()
}

/// With a layer `/L`, which is in the list `state`.
fn layered(content: &str, state: &str) -> Vec<u8> {
    let file = page(content, "", "5 0 obj<</Type/OCG/Name(L)>>endobj");
    let layers = format!("/Catalog/OCProperties<</OCGs[5 0 R]/D<</{state}[5 0 R]>>>>");
    edited(edited(file, "/Catalog", &layers), "/XObject<</X", "/Properties<</L")
}

const FOOT: &str = "BT /F 10 Tf 100 50 Td (Printed for Berg) Tj ET";

#[test]
fn text_that_is_on_no_page_is_found_with_its_place() {
    let both = format!("{LINE} {FOOT}");
    let cropped = |frame| edited(drawn(&both), "/MediaBox[0 0 400 800]", frame);
    let length = FOOT.len();
    let orphan = format!(
        "6 0 obj<</Type/Page/Parent 3 0 R/Contents 7 0 R>>endobj\n\
         7 0 obj<</Length {length}>>stream\n{FOOT}\nendstream endobj"
    );
    for (place, file) in [
        ("page 1 > cropped away", cropped("/MediaBox[0 0 400 800]/CropBox[0 100 400 800]")),
        ("page 1 > cropped away", cropped("/MediaBox[0 100 400 800]/Rotate 90")),
        ("page 1 > cropped away", drawn(&format!("0 100 400 700 re W n {both}"))),
        ("page 1 > hidden layer", layered(&format!("{LINE} /OC /L BDC {FOOT} EMC"), "OFF")),
        ("earlier revision > page 1", revised(drawn(&both), LINE)),
        ("removed page", page(LINE, "", &orphan)),
    ] {
        let details = report(&file).details.into_iter().filter(|it| it.kind == Kind::CoveredText);
        let found = Vec::from_iter(details.map(|it| format!("{}: {}", it.part, it.value)));
        assert_eq!(found, [format!("{place}: Printed for Berg")]);
    }
    let narrow = edited(drawn(LINE), "/MediaBox", "/CropBox[0 0 128 800]/MediaBox");
    assert_eq!(covered(&narrow), ["Orlov today"]);
    let shortened = revised(drawn(LINE), &LINE.replace("Orlov ", ""));
    assert_eq!(covered(&shortened), ["Paid Orlov today"]);
}

#[test]
fn text_that_some_page_shows_raises_nothing() {
    let both = format!("{LINE} {FOOT}");
    let halves = "/Kids[3 0 R 6 0 R]/Count 2";
    let lower = "6 0 obj<</Type/Page/Parent 2 0 R/MediaBox[0 0 400 400]/Contents 4 0 R\
        /Resources<</Font<</F<</Type/Font/Subtype/Type1/BaseFont/Courier>>>>>>>>endobj";
    let split = edited(page(&both, "", lower), "/Kids[3 0 R]/Count 1", halves);
    for (how, file) in [
        ("split sheet", edited(split, "[0 0 400 800]", "[0 400 400 800]")),
        ("layer that is on", layered(&format!("{LINE} /OC /L BDC {FOOT} EMC"), "ON")),
        ("copy in a layer", layered(&format!("{both} /OC /L BDC {LINE} EMC"), "OFF")),
        ("stamped later", revised(drawn(LINE), &both)),
    ] {
        assert_eq!(covered(&file), [""; 0], "{how}");
    }
}
