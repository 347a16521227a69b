//! Forms, numbers and layers on which the renderer alone would show something false.

use shelf_pdf::Page;

use super::{File, saying};

/// The first page with these entries and this content, in a file with these entries in its catalog.
fn draw(catalog: &str, page: &str, content: &str, objects: impl FnOnce(&mut File)) -> Page {
    let mut file = File::sample();
    file.end_with_table().object(1, &format!("<</Type/Catalog/Pages 2 0 R{catalog}>>"));
    file.object(10, &format!("<</Type/Page/Contents 20 0 R{page}>>"));
    file.stream(20, "", content);
    objects(&mut file);
    file.end_with_table().draw(0).0.unwrap()
}

/// A field whose picture says 40,000.
fn form(wants_redrawing: bool, field: &str) -> Page {
    let widget = format!("/Annots[<</Subtype/Widget/Rect[0 0 100 100]{field}>>]");
    draw("/AcroForm 31 0 R", &widget, "0 0 200 9 re f", |file| {
        file.stream(30, "/Subtype/Form/BBox[0 0 100 100]", &saying("40,000"));
        file.object(31, &format!("<</NeedAppearances {wants_redrawing}/Fields[5 0 R]>>"));
    })
}

#[test]
fn a_field_shows_its_value_and_never_an_old_picture() {
    let (text, tick) = ("/FT/Tx/AP<</N 30 0 R>>", "/FT/Btn/AP<</N<</Yes 30 0 R>>>>");
    let bare = form(true, "/FT/Tx").png;
    for (wants_redrawing, kind, rest, shown, incomplete) in [
        (true, text, "/V(95,000)", "95,000", false),
        (true, text, "/V 95000", "95000", false),
        (true, text, "/V<feff674e>", "李", false),
        (true, text, "", "", false),
        (true, text, "/V(40,000)", "40,000", false),
        (true, text, "/V(.95)/AA<</F<<>>>>", ".95", true),
        (true, "/FT/Ch/AP<</N 30 0 R>>", "/Ff 131072/V(b)/Opt[[(b)(Two)]]", "Two", false),
        (false, text, "/V(95,000)", "95,000", true),
        (false, text, "/V(40,000)", "40,000", false),
        (false, text, "/V(40000)/AA<</F<<>>>>", "40,000", false),
        (true, tick, "/V/Off/AS/Yes", "☐", false),
        (false, tick, "/V/Off/AS/Yes", "☐", true),
        (false, tick, "/V/Yes/AS/Yes", "40,000", false),
    ] {
        let page = form(wants_redrawing, &format!("{kind}{rest}"));
        assert_eq!((&*page.text(), page.incomplete), (shown, incomplete), "{kind}{rest}");
        let is_replaced = shown != "40,000";
        assert_eq!(page.png == bare, is_replaced, "{kind}{rest}");
        assert!(page.words.iter().all(|word| word.undrawn == is_replaced));
    }
    assert_eq!(form(true, &format!("{tick}/V/Yes/AS/Off")).text(), "☑");
}

#[test]
fn what_is_written_over_a_field_stays_or_is_admitted() {
    let with = |field: &str| {
        let typed = "<</Subtype/FreeText/Rect[0 0 100 100]/AP<</N 32 0 R>>>>";
        let all = format!("/Annots[<</Subtype/Widget/Rect[0 0 100 100]/FT/Tx{field}>>{typed}]");
        draw("/AcroForm<</NeedAppearances true/Fields[5 0 R]>>", &all, "", |file| {
            for (number, content) in
                [(30, saying("40,000")), (31, "/Tx BMC EMC".into()), (32, saying("7,500"))]
            {
                let entries = "/Subtype/Form/BBox[0 0 100 100]/Resources<</Font<</F 4 0 R>>>>";
                file.stream(number, entries, &content);
            }
        })
    };
    let typed = with("/F 2").png;
    for field in ["", "/AP<</N 31 0 R>>", "/V(95,000)", "/V(95,000)/AP<</N 31 0 R>>"] {
        let page = with(field);
        assert!(page.png == typed && page.text().contains("7,500"), "{field}");
        assert_eq!(page.text().contains("95,000"), field.contains("/V"), "{field}");
    }
    let right = with("/V(40,000)/AP<</N 30 0 R>>");
    assert!(!right.incomplete && right.words.iter().all(|word| !word.undrawn));
    let old = with("/V(95,000)/AP<</N 30 0 R>>");
    assert!(old.incomplete && old.text() == "95,000");
}

#[test]
fn a_value_runs_along_its_field_on_a_turned_page() {
    for (page, field, area, degrees) in [
        (90, 0, "10 10 110 30", 90.0),
        (180, 0, "10 10 110 30", 180.0),
        (90, 90, "10 0 30 100", 0.0),
        (0, 90, "10 0 30 100", 270.0),
    ] {
        let widget = format!("/Subtype/Widget/Rect[{area}]/FT/Tx/V(95 000)/MK<</R {field}>>");
        let drawn = draw("", &format!("/Rotate {page}/Annots[<<{widget}>>]"), "", |_| {});
        let [word] = &drawn.words[..] else { panic!("{}", drawn.text()) };
        assert_eq!(word.angle.to_degrees().round().rem_euclid(360.0), degrees);
        assert!(word.width > 8.0 * word.size, "{page} {field}");
        let end = (word.x + word.width * word.angle.cos(), word.y + word.width * word.angle.sin());
        assert!([word.x, word.y, end.0, end.1].iter().all(|it| (0.0..=1.1).contains(it)));
    }
}

#[test]
fn a_long_value_stays_whole_and_inside_its_field() {
    let page = form(true, &format!("/FT/Tx/V({}\\nend)", "word ".repeat(300)));
    assert_eq!(page.text().split_whitespace().count(), 301);
    assert!(page.words.iter().all(|it| it.x + it.width <= 0.5 && it.size <= it.y && it.y <= 0.5));
}

#[test]
fn a_page_goes_on_after_a_malformed_number_and_admits_it() {
    let page = |content: &str| draw("", "", &format!("{content} {}", saying("more")), |_| {});
    for (written, meant) in [
        ("0 0 m 90 --5 l S", "0 0 m 90 -5 l S"),
        ("1 0 0 1 --20 2e1 cm", "1 0 0 1 -20 20 cm"),
        ("1 0 0 1 9 20cm", "1 0 0 1 9 20 cm"),
        ("0.5.5 g", "0.5 g"),
        ("BT /F 9 Tf 9 9 Td [(1)--900(2)]TJ ET", "BT /F 9 Tf 9 9 Td [(1)-900(2)]TJ ET"),
    ] {
        let (written, meant) = (page(written), page(meant));
        assert!(written.png == meant.png && written.text() == meant.text(), "{}", meant.text());
        assert!(written.incomplete && !meant.incomplete);
    }
    assert!(page("1 0 0 1 (9) 9 cm").incomplete);
    let picture = "BI /W 4 /H 1 /BPC 8 /CS /G ID --5x EI";
    for sound in [&saying("--5 \\) 1.2.3"), "% --5\n", "/1-2 <</K <2d>>> DP", "+.5 g 4. w", picture]
    {
        assert!(!page(sound).incomplete, "{sound}");
    }
}

#[test]
fn content_on_a_layer_follows_its_expression_or_is_admitted() {
    let settings = "/OCProperties<</OCGs[30 0 R 31 0 R 34 0 R]/D<</OFF[30 0 R]>>>>";
    let by = |list, expression| format!("<</Type/OCMD/OCGs[{list} 0 R]/VE {expression}>>");
    // Whether it is drawn, or `None` if the page admits a doubt.
    let outcome = |layer: &str, named: &str, is_form: bool| {
        let lists = format!("/Font<</F 4 0 R>>/Properties<</L {named}>>/XObject<</X 35 0 R>>");
        let marked = format!("/OC /L BDC {} EMC", saying("layered"));
        let content = if is_form { "/X Do" } else { &marked };
        let page = draw(settings, &format!("/Resources<<{lists}>>"), content, |file| {
            (30..32).for_each(|number| file.object(number, "<</Type/OCG>>"));
            file.object(32, layer);
            file.object(33, "[/And 33 0 R 33 0 R]");
            file.object(34, "<</Type/OCG/Usage<</View<</ViewState/OFF>>>>>>");
            let form = format!("/Subtype/Form/BBox[0 0 200 100]/OC {named}");
            file.stream(35, &form, &saying("layered"));
        });
        (!page.incomplete).then(|| page.text() == "layered")
    };
    for is_form in [false, true] {
        for (layer, expected) in [
            (by(30, "[/Not 30 0 R]"), Some(true)),
            (by(31, "[/And 30 0 R 31 0 R]"), Some(false)),
            (by(31, "[/Or 30 0 R[/Not 31 0 R]]"), Some(false)),
            (by(31, "33 0 R"), None),
            (by(31, "[/Not 34 0 R]"), None),
        ] {
            assert_eq!(outcome(&layer, "32 0 R", is_form), expected, "{layer}");
        }
        assert_eq!(outcome("null", &by(30, "[/Not 30 0 R]"), is_form), None);
        assert_eq!(outcome("null", "34 0 R", is_form), None);
        assert_eq!(outcome("null", "30 0 R", is_form), Some(false));
    }
}
