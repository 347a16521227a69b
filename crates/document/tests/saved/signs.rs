//! B3004: fonts of signs keep their sense, and what text cannot show leaves a mark.

use crate::{BODY, File, saved};

const CONTENT: &str = "content.xml";
const SLIDE: &str = "ppt/slides/slide1.xml";

/// A Word file whose first paragraph holds `runs`.
fn docx(runs: &str) -> File {
    saved("report.docx").with(BODY, "<w:body>", &format!("<w:body><w:p>{runs}</w:p>"))
}

fn run(font: &str, text: &str) -> String {
    format!(
        "<w:r><w:rPr><w:rFonts w:ascii='{font}' w:hAnsi='{font}'/></w:rPr><w:t>{text}</w:t></w:r>"
    )
}

fn sign(font: &str, number: &str) -> String {
    format!("<w:r><w:sym w:font='{font}' w:char='{number}'/></w:r>")
}

/// An OpenDocument text with `inline` after "Viktor". The style `S` has the font `family`.
fn odt(family: &str, inline: &str) -> File {
    let font = format!(
        "<office:font-face-decls><style:font-face style:name='F9' svg:font-family=\"{family}\"/>"
    );
    let style = "<office:automatic-styles><style:style style:name='S' style:family='text'>\
        <style:text-properties style:font-name='F9'/></style:style>";
    saved("report.odt")
        .with(CONTENT, "<office:font-face-decls>", &font)
        .with(CONTENT, "<office:automatic-styles>", style)
        .with(CONTENT, "We paid", &format!("We paid {inline}"))
}

fn wide(text: &str) -> Vec<u8> {
    text.encode_utf16().flat_map(u16::to_le_bytes).collect()
}

impl File {
    /// With `new` written over the start of each `old`.
    fn overwritten(mut self, old: &[u8], new: &[u8]) -> Self {
        let places = Vec::from_iter((0..self.1.len()).filter(|at| self.1[*at..].starts_with(old)));
        assert!(!places.is_empty(), "{old:?} is not in {}", self.0);
        for at in places {
            self.1[at..at + new.len()].copy_from_slice(new);
        }
        self
    }

    #[track_caller]
    fn shows(&self, part: &str) {
        let text = self.text();
        assert!(text.contains(part), "{} lacks {part:?}: {text:?}", self.0);
        assert!(!self.searched().0.contains('⟦'), "a mark is searched in {}", self.0);
    }
}

#[test]
fn a_docx_shows_the_signs_that_its_fonts_draw() {
    let boxes = [
        ("Wingdings", "F0FE"),
        ("Wingdings", "F0A8"),
        ("Wingdings", "00FD"),
        ("Wingdings 2", "F052"),
        ("Wingdings 2", "F0A3"),
    ];
    docx(&boxes.map(|(font, number)| sign(font, number)).concat()).shows("☑☐☒☑☐\n");
    docx(&run("Wingdings", "ü û\u{f0fe}")).shows("✓ ✗☑\n");
    let loss = docx(
        &[sign("Symbol", "F02D"), run("Arial", "50 "), run("symbol", "m"), run("Arial", "g")]
            .concat(),
    );
    loss.shows("-50 μg\n");
    loss.is_whole_with(&["50 μg"]);
}

#[test]
fn a_sign_that_nobody_knows_is_marked_and_a_font_hides_no_word() {
    for unknown in [
        sign("Own Signs", "F041"),
        sign("Symbol", "F080"),
        run("Marlett", "a"),
        run("Arial", "\u{f0fe}"),
    ] {
        docx(&[run("Arial", "5"), unknown].concat()).shows("5⟦unknown symbol⟧\n");
    }
    docx(&run("Wingdings", "zebra")).is_whole_with(&["zebra"]);
}

#[test]
fn an_odt_shows_the_signs_that_its_fonts_draw() {
    let span = |text: &str| format!("<text:span text:style-name='S'>{text}</text:span>");
    odt("Symbol", &format!("{}50 {}g", span("\u{f02d}"), span("m"))).shows("We paid -50 μg Viktor");
    odt("'Wingdings 2'", &span("\u{f052}\u{f0a3}")).shows("We paid ☑☐ Viktor");
    odt("Arial", &span("m\u{f052}")).shows("We paid m⟦unknown symbol⟧ Viktor");
}

#[test]
fn a_doc_shows_the_signs_that_its_fonts_draw() {
    saved("report.doc").overwritten(&wide("DejaVu Serif"), &wide("Symbol\0")).shows("Ωε παιδ");
    // The date of the deletion becomes the setting for the sign 0x6d of the second font, Symbol.
    saved("report.doc")
        .overwritten(&wide("The minister"), &wide("("))
        .overwritten(&[0x64, 0x68], &[0x09, 0x6a, 1, 0, 0x6d, 0xf0])
        .shows("[deleted: μhe minister]");
}

#[test]
fn a_slide_shows_the_signs_that_its_fonts_draw_and_no_others() {
    let text = "<p:txBody><a:p><a:pPr><a:buFont typeface='Wingdings'/><a:buChar char='þ'/></a:pPr>\
        <a:r><a:rPr><a:sym typeface='Wingdings'/></a:rPr><a:t>No \u{f0a8} </a:t></a:r>\
        <a:r><a:rPr><a:latin typeface='Symbol'/></a:rPr><a:t>m</a:t></a:r></a:p>";
    saved("talk.pptx").with(SLIDE, "<p:txBody>", text).shows("\n☑ No ☐ μ\n");
}

#[test]
fn a_picture_or_shape_leaves_a_mark_in_its_place() {
    let drawing =
        |inner: &str| format!("{}<w:r><w:drawing>{inner}</w:drawing></w:r>", run("Arial", "Sum "));
    docx(&drawing("<a:blip r:embed='p'/>")).shows("Sum ⟦picture⟧\n");
    docx(&drawing("<a:blip r:link='p'/>")).shows("Sum ⟦picture⟧\n");
    docx(&drawing("<wps:wsp/>")).shows("Sum ⟦shape⟧\n");
    docx(&format!("<w:del>{}</w:del>", drawing("<a:blip r:embed='p'/>")))
        .shows("[deleted: Sum ⟦picture⟧]\n");
    let frame = |inner: &str| odt("Arial", &format!("<draw:frame>{inner}</draw:frame>"));
    frame("<draw:image/><draw:image/>").shows("We paid ⟦picture⟧ Viktor");
    frame("<draw:object/><draw:image/>").shows("We paid [object, not shown] Viktor");
    frame("<draw:image/>").is_whole_with(&["We paid Viktor"]);
    odt("Arial", "<draw:line text:anchor-type='char'/>").shows("We paid ⟦shape⟧ Viktor");
    saved("report.doc")
        .overwritten(&wide("We paid"), &wide("We\u{1}pa\u{8}d"))
        .shows("We⟦picture or object⟧pa⟦drawing⟧d");
    let picture = "<p:pic><p:blipFill><a:blip r:embed='p'/></p:blipFill></p:pic></p:spTree>";
    saved("talk.pptx").with(SLIDE, "</p:spTree>", picture).shows("⟦picture⟧");
    saved("talk.odp")
        .with(CONTENT, "</draw:page>", "<draw:frame><draw:image/></draw:frame></draw:page>")
        .shows("⟦picture⟧");
}

#[test]
fn a_prompt_does_not_read_as_an_answer() {
    let field = |settings: &str| {
        let words = run("Arial", "Yes");
        docx(&format!(
            "<w:sdt><w:sdtPr>{settings}</w:sdtPr><w:sdtContent>{words}</w:sdtContent></w:sdt>"
        ))
    };
    field("<w:showingPlcHdr/>").shows("[not filled in: Yes]\n");
    field("<w:showingPlcHdr/>").is_whole_with(&["Yes"]);
    assert!(field("").text().starts_with("Yes\n"));
    let control =
        "<loext:content-control loext:showing-place-holder='true'>Yes</loext:content-control>";
    odt("Arial", control).shows("We paid [not filled in: Yes] Viktor");
}

#[test]
fn a_lowered_minus_is_no_subtraction() {
    let lowered = "<w:r><w:rPr><w:vertAlign w:val='subscript'/></w:rPr><w:t>n-1</w:t></w:r>";
    docx(&[&run("Arial", "x"), lowered].concat()).shows("xₙ₋₁\n");
}

#[test]
fn the_template_for_handouts_adds_nothing_to_the_last_slide() {
    assert!(!saved("talk.odp").text().contains("<number>"));
}

#[test]
fn a_list_is_numbered_by_the_style_of_its_paragraph_or_box() {
    let style = "<office:automatic-styles><style:style style:name='N' style:family='paragraph' style:list-style-name='N'/>\
        <text:list-style style:name='N'><text:list-level-style-number text:level='1' style:num-format='I'/></text:list-style>";
    let item = "<text:list-item><text:p text:style-name='N'>Go</text:p></text:list-item>";
    let alone = "<text:numbered-paragraph text:list-id='a' text:style-name='N'><text:p>Stay</text:p></text:numbered-paragraph>";
    let body = format!("<text:list>{item}{item}</text:list>{alone}{alone}</office:text>");
    let file = saved("report.odt").with(CONTENT, "<office:automatic-styles>", style);
    file.with(CONTENT, "</office:text>", &body).shows("I Go\nII Go\nI Stay\nII Stay");

    let item =
        |settings: &str| format!("<a:p><a:pPr>{settings}</a:pPr><a:r><a:t>Go</a:t></a:r></a:p>");
    let style =
        "<a:lstStyle><a:lvl1pPr><a:buAutoNum type='arabicPeriod'/></a:lvl1pPr></a:lstStyle>";
    let text = format!(
        "<p:txBody>{style}{}{}</p:txBody><p:txBody>",
        item("").repeat(2),
        item("<a:buNone/>")
    );
    saved("talk.pptx").with(SLIDE, "<p:txBody>", &text).shows("\n1. Go\n2. Go\nGo\nIt cost");
}
