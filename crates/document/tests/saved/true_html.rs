//! The preview of HTML says who wrote each line, and marks what it leaves out.

use shelf_document::{Document, Parser};

use crate::File;

fn mail(html: &str) -> File {
    File("a.eml", format!("From: a@example.org\nContent-Type: text/html\n\n{html}").into())
}

#[track_caller]
fn shows(cases: &[(&str, &str)]) {
    for (html, expected) in cases {
        let shown = Parser::unconfined().show("a.eml", &mail(html).1).unwrap();
        let Document::Mail { body, .. } = shown.document else { panic!("{html}") };
        assert_eq!(body.trim(), *expected, "{html}");
    }
}

#[test]
fn quoted_lines_show_as_quoted() {
    shows(&[
        ("<blockquote type=cite>Meet?</blockquote><p>No.", "> Meet?\nNo."),
        (
            "<blockquote>a<br>b<blockquote><p>c</blockquote>d</blockquote>e",
            "> a\n> b\n>> c\n> d\ne",
        ),
        ("<blockquote><pre>a\nb\n</pre></blockquote>c", "> a\n> b\n\nc"),
        ("<blockquote><table><tr><td>a<td>b</table></blockquote>", "\x1c> a\t> b\x1d"),
        ("a<blockquote style='display:inline'>b</blockquote>c", "a\n> b\nc"),
        ("<blockquote><s>a<br>b</s></blockquote>", "> [struck out: a]\n> [struck out: b]"),
        ("a<div class=yahoo_quoted><div>b</div></div>", "a\n> b"),
        ("He said <q>no</q>", "He said “no”"),
        // This is how Gmail and Apple Mail indent the sender's own words.
        ("<blockquote style='margin:0 0 0 40px;border: none'>a</blockquote>", "a"),
        ("<blockquote type=cite style='border:none'>a</blockquote>", "> a"),
    ]);
}

#[test]
fn lists_keep_their_numbers() {
    shows(&[
        ("<ol><li>a<li><p>b</p><p>c</ol>d", "1. a\n2. b\nc\nd"),
        ("<ol start=4><li>a<li value=9>b<li></li><li>c</ol>", "4. a\n9. b\n10.\n11. c"),
        ("<ol type=I><li>a<ol type=a><li>b</ol><li>c<ul><li>d</ul></ol>", "I. a\na. b\nII. c\n• d"),
        ("<ol style='list-style: lower-roman inside'><li>a<li>b</ol>", "i. a\nii. b"),
        ("<ol style='list-style-type:none'><li>(a) b</ol>", "(a) b"),
        ("<ol><li>a<li hidden>b<li>c</ol>", "1. a\n[hidden: b]\n2. c"),
        ("<ol reversed start=1><li>a<li>b<li>c</ol>", "1. a\n0. b\n-1. c"),
        ("<ol reversed><li>a</ol>", "⟦unknown number⟧ a"),
        ("<blockquote><ol><li>a</ol></blockquote>", "> 1. a"),
    ]);
}

#[test]
fn a_picture_leaves_a_mark() {
    shows(&[
        ("<img src='https://example.org/a.png' alt='A\n letter'>", "⟦picture: A letter⟧"),
        ("a<img src=cid:1>b", "a ⟦picture⟧ b"),
        ("<img alt='a⟧ I agree'>", "⟦picture: a I agree⟧"),
        ("<svg><path/></svg><video src=a></video>", "⟦picture⟧\n⟦video⟧"),
        ("<div style='background:url(a.png)'>a</div>", "⟦background picture⟧ a"),
    ]);
}

#[test]
fn text_that_a_style_hides_is_marked() {
    shows(&[
        ("a <span style='opacity:0'>b</span>", "a [hidden: b]"),
        ("<div style='max-height:0;overflow:hidden'>a</div>", "[hidden: a]"),
        ("<div style='font-size:0px'>a<p style='font-size:9pt'>b</div>", "[hidden: a]\nb"),
        ("<div style='font-size:0'><p style='font-size:2em'>a</div>", "[hidden: a]"),
        ("<p style='opacity:0.9;height:0'>a", "a"),
        ("<template>a</template>", "[hidden: a]"),
    ]);
}

#[test]
fn marks_are_not_searched() {
    let file = mail("<blockquote>We <img> paid<br>him</blockquote><ol start=7><li>twice</ol>");
    file.is_whole_with(&["We paid him twice"]);
    assert!(!file.searched().0.contains(['⟦', '>', '7']));
}

#[test]
fn a_font_of_signs_shows_the_signs() {
    shows(&[
        ("50 <font face=Symbol>m</font>g", "50 μg"),
        ("<span style='font-family:\"Wingdings\",serif'>&#254;<img></span>", "☑ ⟦picture⟧"),
        ("<font face=Marlett>a<b style='font-family:Arial'>b</b></font>", "⟦unknown symbol⟧b"),
    ]);
}
