//! HTML, and text with marks and escapes.

use crate::{File, has_the_table};

#[test]
fn styles_in_html_do_what_tags_do() {
    for (html, shown, found) in [
        ("Orlov<span style='Vertical-Align: super'>2</span> 5", "Orlov² 5", "Orlov 5"),
        ("10<i style='position:relative;top:-.5em'>6</i>", "10⁶", "10"),
        ("<b style='text-decoration:line-through'>9<b>0</b>0</b>50", "[struck out: 900]50", "50"),
        ("<span style='display:block'>Anna</span>Berg", "Anna\nBerg", "Berg"),
        ("Or<span style='display:none!important'>x</span>lov", "Or[hidden: x]lov", "Orlov"),
        ("<p hidden>Anna<p>Berg", "[hidden: Anna]\nBerg", "Anna"),
        ("<div style='display:flex'><b>Anna</b><b>Berg</b></div>", "Anna Berg", "Berg"),
        ("<style>.a,i.up{vertical-align:super}</style>10<i class='b up'>6</i>", "10⁶", "10"),
        ("<style>@media print{.a{}.b{display:none}}</style><p class=b>Berg", "Berg", "Berg"),
        ("<span class=unknown>Anna</span>Berg", "AnnaBerg", "Anna Berg"),
        ("<p><s>Anna<p>Berg</s> Cy", "[struck out: Anna]\n[struck out: Berg] Cy", "Berg Cy"),
        ("<a style='vertical-align:top;font-size:12px'>106</a>", "106", "106"),
        ("To<input value=Orlov>", "To Orlov", "Orlov"),
        (
            "<table><tr><td rowspan=3>a<td>b<tbody><tr><td>c<td>d</table>",
            "\x1ca\tb\nc\td\x1d",
            "c d",
        ),
    ] {
        let file = File("a.html", html.into());
        assert_eq!(file.text(), shown);
        file.is_whole_with(&[found]);
    }
}

#[test]
fn html_keeps_its_columns_and_marks() {
    let table = "<table><tr><th>Name<th>Paid<th>Owed<tr><td rowspan=2><p>Bob</p></td><td></td><td>200</td></tr>\
        <tr><td>50<td><tr><td colspan=2>Total<td>150</table>10<sup>6</sup> <s>not so</s>";
    let text = File("a.html", table.into()).text();
    assert!(has_the_table(&text) && text.ends_with("\n10⁶ [struck out: not so]"), "{text:?}");
}

#[test]
fn words_are_found_through_readings_marks_tags_and_escapes() {
    for (name, text, phrases) in [
        (
            "a.html",
            "<ruby>山<rp>(</rp><rt>やま</rt><rp>)</rp>田<rt>だ</ruby>さん",
            &["山田さん", "やまだ"][..],
        ),
        ("a.txt", "\x1b$B;3ED\x1b(B", &["山田"]),
        ("a.xhtml", "<pre><![CDATA[zebra & co]]></pre>", &["zebra co"]),
        (
            "a.html",
            "Orlov<sup>12</sup> had H<sub>2</sub>O on the 1<sup>st</sup>",
            &["Orlov had", "H2O on the 1st"],
        ),
        ("a.txt", "We paid Orlov¹ for 5 m²", &["Orlov for", "5 m2"]),
        ("a.json", r#"["Off<b>shore</b>", "Lie\u003ci\u003echten"]"#, &["offshore", "Liechten"]),
        ("a.log", "a\\fOrlov M\\u{fc}ller \x1b[31mVaduz", &["Orlov Müller Vaduz"]),
    ] {
        File(name, text.into()).is_whole_with(phrases);
    }
    for coded in [
        "\x1b$)C\x0e0!",
        "\nbegin 644 a.pdf\n",
        "data:image/png;base64,AA",
        "\n{\\rtf1 M\\'fcller}",
    ] {
        for before in [0, (60 << 10) - 3] {
            assert!(File("a.txt", (" ".repeat(before) + coded).into()).is_counted_and_warned_of());
        }
    }
}
