//! B3003: text that an office file highlights or shades in its own colour, or draws a box over.

use crate::{build::*, covered::covered};

fn saved(ending: &str) -> Vec<u8> {
    sample(&format!("blacked.{ending}"))
}

/// Each also has white text on black, yellow shading, and a dark cell with no colour for its text.
#[test]
fn black_text_on_black_is_found_in_each_format() {
    for ending in ["docx", "odt", "doc", "rtf"] {
        assert_eq!(
            covered(&saved(ending)),
            ["Cell", "Paragraph", "Viktor Orlov", "Берг"],
            "{ending}"
        );
    }
    for ending in ["xlsx", "ods"] {
        assert_eq!(covered(&saved(ending)), ["Orlov"], "{ending}");
    }
    assert_eq!(covered(&saved("xls")), ["the cell in row 1, column 2 of sheet 1"]);
}

#[test]
fn words_highlights_shading_and_styles_count_only_where_they_apply() {
    let styles = "<w:styles><w:style w:styleId='Base'><w:rPr><w:highlight w:val='black'/></w:rPr>\
        </w:style><w:style w:styleId='Gone'><w:basedOn w:val='Base'/></w:style></w:styles>";
    let black = "<w:highlight w:val='black'/>";
    for (paragraph, run, is_covered) in [
        ("", black, true),
        ("", "<w:shd w:val='clear' w:fill='0D0D0D'/>", true),
        ("", "<w:shd w:val='solid' w:color='auto' w:fill='auto'/>", true),
        ("", "<w:color w:val='FF0000'/><w:highlight w:val='red'/>", true),
        ("", "<w:rStyle w:val='Gone'/>", true),
        ("<w:pStyle w:val='Gone'/>", "", true),
        ("", "<w:rStyle w:val='Gone'/><w:highlight w:val='none'/>", false),
        ("", "<w:highlight w:val='yellow'/>", false),
        ("", &format!("<w:color w:val='FFFFFF'/>{black}"), false),
        ("", &format!("<w:rPrChange><w:rPr>{black}</w:rPr></w:rPrChange>"), false),
        (&format!("<w:rPr>{black}</w:rPr>"), "", false),
        ("<w:shd w:val='clear' w:fill='000000'/>", "", false),
    ] {
        let piece = |text| format!("<w:r><w:rPr>{run}</w:rPr><w:t>{text}</w:t></w:r>");
        let body = format!("<w:p><w:pPr>{paragraph}</w:pPr>{}{}</w:p>", piece("Or"), piece("lov"));
        let file = zip(&[
            ("[Content_Types].xml", b"<Types/>"),
            ("word/document.xml", body.as_bytes()),
            ("word/styles.xml", styles.as_bytes()),
        ]);
        assert_eq!(covered(&file), Vec::from_iter(is_covered.then_some("Orlov")), "{body}");
    }
}

#[test]
fn a_slides_highlights_and_fills_are_found() {
    let colour = |name| format!("<a:solidFill><a:schemeClr val='{name}'/></a:solidFill>");
    let highlight = "<a:highlight><a:srgbClr val='000000'/></a:highlight>";
    for (shape, run, is_covered) in [
        (String::new(), highlight.into(), true),
        (colour("tx1"), colour("tx1"), true),
        (colour("accent1"), colour("accent1"), true),
        (String::new(), colour("bg1") + highlight, false),
        (colour("tx1"), String::new(), false),
        (format!("<a:ln>{}</a:ln>", colour("tx1")), colour("tx1"), false),
    ] {
        let slide = format!(
            "<p:sp><p:spPr>{shape}</p:spPr><a:p><a:r><a:rPr>{run}</a:rPr><a:t>Orlov</a:t></a:r></a:p></p:sp>"
        );
        let file = docx("ppt/slides/slide1.xml", slide.as_bytes());
        assert_eq!(covered(&file), Vec::from_iter(is_covered.then_some("Orlov")), "{slide}");
    }
}

#[test]
fn b5033_black_text_in_a_black_cell_of_a_slide_is_found() {
    let black = "<a:solidFill><a:srgbClr val='000000'/></a:solidFill>";
    let slide = format!(
        "<a:tbl><a:tr><a:tc><a:txBody><a:p><a:r><a:rPr>{black}</a:rPr><a:t>Orlov</a:t></a:r></a:p>\
         </a:txBody><a:tcPr>{black}</a:tcPr></a:tc></a:tr></a:tbl>"
    );
    assert_eq!(covered(&docx("ppt/slides/slide1.xml", slide.as_bytes())), ["Orlov"]);
}

fn sample(name: &str) -> Vec<u8> {
    let folder = env!("CARGO_MANIFEST_DIR");
    std::fs::read(format!("{folder}/tests/check/saved/{name}")).unwrap()
}

/// Each text also has a rule, a box that is see-through, and a blue one over the word "Ornament".
/// The slide has two that miss. `blue` lacks the black box, and `unboxed` the blue one too.
#[test]
fn a_box_that_is_drawn_over_text_is_found_in_each_format() {
    let (blue, paid) = (" near \"Ornament\"", " near \"Paid Orlov today\"");
    for (kind, endings, places) in [
        ("boxed", &["docx", "odt"][..], &[blue, paid][..]),
        ("boxed", &["pptx", "odp", "ppt.gz"], &[paid]),
        ("boxed", &["doc", "rtf"], &[""]),
        ("blue", &["doc", "rtf"], &[""]),
        ("boxed", &["xlsx", "xls"], &[" at row 2, column 2"]),
        ("boxed", &["ods"], &[" near \"Orlov\""]),
        ("blue", &["docx", "odt"], &[blue]),
    ] {
        let wanted = Vec::from_iter(places.iter().map(|it| format!("whatever is under a box{it}")));
        for ending in endings {
            assert_eq!(covered(&sample(&format!("{kind}.{ending}"))), wanted, "{ending}");
        }
    }
    for ending in ["docx", "odt", "doc", "rtf"] {
        assert_eq!(covered(&sample(&format!("unboxed.{ending}"))), [""; 0], "{ending}");
    }
}

/// As Word itself writes them: with a fill from the shape's style, or in VML.
#[test]
fn a_box_counts_only_if_it_is_solid_and_in_front() {
    let drawn = |behind: u8, wrap: &str, fill: &str| {
        format!(
            "<w:drawing><wp:anchor behindDoc='{behind}'><wp:{wrap}/><wps:spPr><a:xfrm>\
             <a:ext cx='900000' cy='180000'/></a:xfrm><a:prstGeom prst='rect'/>{fill}</wps:spPr>\
             <wps:style><a:fillRef idx='1'><a:schemeClr val='dk1'/></a:fillRef></wps:style>\
             </wp:anchor></w:drawing>"
        )
    };
    let old = |style: &str, more: &str| {
        format!("<w:pict><v:rect style='position:absolute;width:70pt;{style}' {more}/></w:pict>")
    };
    for (shape, is_covered) in [
        (drawn(0, "wrapNone", ""), true),
        (drawn(0, "wrapNone", "<a:solidFill><a:schemeClr val='bg1'/></a:solidFill>"), true),
        (drawn(0, "wrapNone", "<a:ln><a:noFill/></a:ln>"), true),
        (drawn(0, "wrapNone", "<a:noFill/>"), false),
        (drawn(1, "wrapNone", ""), false),
        (drawn(0, "wrapSquare", ""), false),
        (old("height:14pt", "fillcolor='black [3213]'"), true),
        (old("height:14pt", "filled='f'"), false),
        (old("height:14pt;z-index:-2", ""), false),
        (old("height:1pt", ""), false),
    ] {
        let body = format!("<w:p><w:r>{shape}<w:t>Orlov</w:t></w:r></w:p>");
        let found = covered(&docx("word/document.xml", body.as_bytes()));
        assert_eq!(found.len(), usize::from(is_covered), "{shape}");
    }
}
