//! B5033 and B3003: anything in front of an office file's text is a finding, or a doubt.

use shelf_inspect::Reason;

use crate::{build::*, covered::covered, report};

#[derive(Debug, PartialEq)]
enum Outcome {
    Found,
    Partial,
    Checked,
}
use Outcome::*;

fn outcome(file: &[u8]) -> Outcome {
    let is_doubtful = report(file).unread.iter().any(|it| it.reason == Reason::NotDrawn);
    match covered(file).is_empty() {
        false => Found,
        true if is_doubtful => Partial,
        true => Checked,
    }
}

fn fill(colour: &str) -> String {
    format!("<a:solidFill><a:srgbClr val='{colour}'/></a:solidFill>")
}

/// From points.
fn place([x, y, width, height]: [i64; 4]) -> String {
    let [x, y, width, height] = [x, y, width, height].map(|it| it * 12_700);
    format!("<a:off x='{x}' y='{y}'/><a:ext cx='{width}' cy='{height}'/>")
}

fn settings(at: [i64; 4], more: &str) -> String {
    format!("<p:spPr><a:xfrm>{}</a:xfrm>{more}</p:spPr>", place(at))
}

fn shape(at: [i64; 4], more: &str) -> String {
    format!("<p:sp>{}</p:sp>", settings(at, more))
}

fn picture(at: [i64; 4]) -> String {
    format!("<p:pic>{}</p:pic>", settings(at, ""))
}

fn scribble() -> String {
    format!("<a:custGeom>{}</a:custGeom><a:noFill/>", "<a:lnTo/>".repeat(40))
}

/// The slide's title has its place from the master, and lies between 100 and 200 each way.
fn slide(cover: &str) -> Vec<u8> {
    let link = |kind, to| format!("<Relationship Type='x/{kind}' Target='../{kind}s/{to}.xml'/>");
    let title = |rest: &str| format!("<p:sp><p:ph type='title'/>{rest}</p:sp>");
    let words = title("<p:spPr/><a:p><a:r><a:t>Orlov</a:t></a:r></a:p>") + cover;
    let to_layout = link("slideLayout", "slideLayout1");
    let to_master = link("slideMaster", "slideMaster1");
    zip(&[
        ("[Content_Types].xml", b"<Types/>"),
        ("ppt/slides/slide1.xml", words.as_bytes()),
        ("ppt/slides/_rels/slide1.xml.rels", to_layout.as_bytes()),
        ("ppt/slideLayouts/slideLayout1.xml", title("<p:spPr/>").as_bytes()),
        ("ppt/slideLayouts/_rels/slideLayout1.xml.rels", to_master.as_bytes()),
        ("ppt/slideMasters/slideMaster1.xml", title(&settings([100; 4], "")).as_bytes()),
    ])
}

#[test]
fn b5033_anything_on_a_slides_text_counts() {
    let (over, beside, grazing) = ([120, 120, 60, 60], [300, 120, 60, 60], [180, 180, 90, 90]);
    let moved_by_its_group = format!(
        "<p:grpSp><p:grpSpPr><a:xfrm>{}<a:chOff x='3810000' y='1524000'/>\
         <a:chExt cx='762000' cy='762000'/></a:xfrm></p:grpSpPr>{}</p:grpSp>",
        place(over),
        shape(beside, &fill("FF0000"))
    );
    for (cover, wanted) in [
        (shape(over, &fill("000000")), Found),
        (shape(over, &fill("FFFFFF")), Found),
        (shape(over, &format!("<a:prstGeom prst='ellipse'/>{}", fill("4472C4"))), Found),
        (shape(over, "<a:gradFill/>"), Found),
        (shape(over, &scribble()), Found),
        (shape([120, 150, 60, 0], "<a:ln w='254000'/>"), Found),
        (picture(over), Found),
        (moved_by_its_group, Found),
        (picture(grazing), Partial),
        (picture(beside), Checked),
        (shape(beside, &fill("000000")), Checked),
        (shape(over, "<a:noFill/><a:ln w='76200'/>"), Checked),
    ] {
        assert_eq!(outcome(&slide(&cover)), wanted, "{cover}");
    }
}

#[test]
fn b5033_a_nearly_black_highlight_of_the_palette_hides_black_text() {
    let run = "<a:p><a:r><a:rPr><a:highlight><a:schemeClr val='tx1'><a:lumMod val='95000'/>\
        <a:lumOff val='5000'/></a:schemeClr></a:highlight></a:rPr><a:t>Orlov</a:t></a:r></a:p>";
    assert_eq!(covered(&docx("ppt/slides/slide1.xml", run.as_bytes())), ["Orlov"]);
}

#[test]
fn b5033_anything_in_front_of_a_documents_text_counts() {
    let (low, high) = ([0, 0, 90, 14], [0, 0, 90, 90]);
    let label = "<wps:txbx><w:p><w:r><w:t>Witness A</w:t></w:r></w:p></wps:txbx>";
    let group = format!("<wp:extent cx='900000' cy='900000'/><wpg:wgp>{}</wpg:wgp>", picture(low));
    for (part, behind, inside, words, wanted) in [
        ("document", 0, settings(low, &fill("FFFFFF")) + label, "Orlov", Found),
        ("document", 0, settings(high, &fill("000000")) + label, "", Found),
        ("document", 0, settings(low, &fill("4472C4")), "Orlov", Found),
        ("document", 0, settings(low, &scribble()), "Orlov", Found),
        ("document", 0, picture(high), "Orlov", Found),
        ("document", 0, group, "Orlov", Found),
        ("header1", 0, settings(low, &fill("000000")), "Orlov", Found),
        ("document", 0, picture(high), "", Partial),
        ("document", 1, settings(low, &fill("000000")), "Orlov", Partial),
        ("document", 1, picture(high), "Orlov", Checked),
        ("document", 0, settings(low, "<a:noFill/>") + label, "Orlov", Checked),
        ("header1", 0, picture(low), "", Checked),
    ] {
        let body = format!(
            "<w:p><w:r><w:drawing><wp:anchor behindDoc='{behind}'><wp:wrapNone/>{inside}\
             </wp:anchor></w:drawing><w:t>{words}</w:t></w:r></w:p>"
        );
        assert_eq!(outcome(&docx(&format!("word/{part}.xml"), body.as_bytes())), wanted, "{body}");
    }
}

#[test]
fn b5033_a_filled_frame_of_opendocument_counts() {
    for (look, wanted) in [
        ("draw:fill='solid' draw:fill-color='#000000'", Found),
        ("fo:background-color='#ffffff'", Found),
        ("fo:background-color='transparent'", Checked),
        ("", Checked),
    ] {
        let content = format!(
            "<style:style style:name='a' style:family='graphic'><style:graphic-properties {look} \
             style:wrap='run-through'/></style:style><office:body><text:p><draw:frame \
             draw:style-name='a' svg:width='3cm'><draw:text-box><text:p>Gone</text:p>\
             </draw:text-box></draw:frame>Orlov</text:p></office:body>"
        );
        let file = zip(&[("META-INF/manifest.xml", b"<a/>"), ("content.xml", content.as_bytes())]);
        assert_eq!(outcome(&file), wanted, "{look}");
    }
}

#[test]
fn b5033_anything_on_a_sheet_counts() {
    for (drawing, wanted) in [
        (shape([0, 0, 90, 90], &fill("4472C4")), Found),
        (picture([0, 0, 90, 14]), Found),
        (picture([0, 0, 90, 90]), Partial),
        (shape([0, 0, 90, 90], "<a:noFill/>"), Checked),
    ] {
        assert_eq!(
            outcome(&docx("xl/drawings/drawing1.xml", drawing.as_bytes())),
            wanted,
            "{drawing}"
        );
    }
}

#[test]
fn b5033_white_text_with_no_known_ground_makes_a_file_partly_checked() {
    let run = "<w:p><w:r><w:rPr><w:color w:val='FFFFFF'/></w:rPr><w:t>Orlov</w:t></w:r></w:p>";
    assert_eq!(outcome(&docx("word/document.xml", run.as_bytes())), Partial);
    let rtf = br"{\rtf1{\colortbl;\red255\green255\blue255;}{\cf1 Orlov}\par}";
    assert_eq!(outcome(rtf), Partial);
}
