//! An article says what its source says, or says that something is left out.

use rand::{Rng, SeedableRng, rngs::StdRng, seq::IndexedRandom};
use shelf_article::{Article, Format, Format::*, Part, Tag, parse};

/// The text, with marks for the elements that change its meaning.
fn read(format: Format, source: &str) -> (String, Article) {
    let article = parse(format, source.as_bytes()).unwrap();
    let part = |part: &Part| match part {
        Part::Text(text) => text.replace('\n', ""),
        Part::Start(tag @ (Tag::S | Tag::Sup | Tag::Sub), _) => format!("<{tag:?}>"),
        Part::Start(Tag::Ol | Tag::Li, it) => {
            let mut marks = it.value.map(|it| format!("#{it} ")).unwrap_or_default();
            marks.extend(it.numerals.map(|it| format!("({it})")));
            marks + if it.reversed { "↓" } else { "" }
        }
        Part::Omission(what) => format!("[{what:?}]"),
        _ => String::new(),
    };
    (article.parts.iter().map(part).collect(), article)
}

#[test]
fn lists_formulas_and_styles_keep_their_meaning() {
    for (source, shown) in [
        ("<ol type=a reversed><li value=12>x", "(a)↓#12 x"),
        ("<math><mfrac><mn>1</mn> <mn>2</mn></mfrac></math> mg", "(1/2) mg"),
        ("<math><msup><mn>10</mn><mn>6</mn></msup></math>", "10<Sup>6"),
        ("<math><msqrt><mn>49</mn></msqrt></math>", "√(49)"),
        (
            "<math><mfrac><mrow><mi>a</mi><mo>+</mo><mi>b</mi></mrow><mn>2</mn></mfrac></math>",
            "((a+b)/2)",
        ),
        ("<math><mroot><mn>8</mn><mn>3</mn></mroot></math>", "[Formula]"),
        (
            "<style>p .a{text-decoration:line-through}</style><p>is <b class='b a'>not</b>",
            "is <S>not",
        ),
        ("$5<span style='color:red; vertical-align: super'>1</span>", "$5<Sup>1"),
        ("a<span style='display:none'>draft</span><p hidden=until-found>b", "a[Hidden]b"),
        ("<table><tr><td hidden>1<td>2</table>", "2"),
        ("<style>.a{display:none}.a.b{display:block}</style><p class='a b'>c", "c"),
        ("<b style='font:12px/1.5 Arial;text-decoration:line-through'>not", "<S>not"),
        ("a<input value=25><svg><text>5</text></svg>b", "a[Control][Embedded]b"),
    ] {
        assert_eq!(read(Html, source).0, shown, "{source}");
    }
    assert!(read(Html, "<style>li:before{content:'b'}</style>").1.unstyled);
    assert_eq!(read(Markdown, "3. a\n7. b\n\nand\n\n1. c\n1. d").0, "a#7 bandcd");
    assert!(read(Html, "<ol style='list-style-type:lower-alpha'>").1.unstyled);
    assert_eq!(read(Markdown, "A?\n\n[W]: No.\n\nB?\n\n[W]: Yes.").0, "A?[W]: No.B?[W]: Yes.");
    assert_eq!(read(Markdown, "[a]\n\n[a]: b.md\n\n```\n[W]: No.\n```").0, "a[W]: No.");
    assert_eq!(read(Markdown, "<table><tr><td nowrap>a<td>b</table>").0, "ab");
    let folded = "---\ntitle: >\n  A long\n  one\nauthor:\n  - Ann\n  - Bo\n---\n";
    assert_eq!(read(Markdown, folded).0, "A long oneAnn, Bo");
    assert!(read(Markdown, "---\ntitle: A\nupdate: none\n---\n").1.left_out);
}

#[test]
fn styles_shift_no_figure() {
    for (source, shown) in [
        ("10<span style='vertical-align:5pt'>6</span> mg", "10<Sup>6 mg"),
        ("10<b style='vertical-align:1px'>5</b><div style='vertical-align:-9px'>a", "105a"),
        ("H<span style='vertical-align:-.3em'>2</span>", "H<Sub>2"),
        ("<style>.x{display:block !important}</style><p class=x style='display:none'>all", "all"),
        ("<p style='visibility:hidden'>a<b style='visibility:visible'>b</b>", "[Hidden]b"),
    ] {
        assert_eq!(read(Html, source).0, shown, "{source}");
    }
    let count = |source: &str, tag: Tag| {
        let parts = read(Html, source).1.parts;
        parts.iter().filter(|it| matches!(it, Part::Start(found, _) if *found == tag)).count()
    };
    assert_eq!(count("<ol><li>a<li style='visibility:hidden'>b<li>c</ol>", Tag::Li), 3);
    let table = "<table><tr><td rowspan=2>a<td>1<tr style='visibility:hidden'><td>2<tr><td>b<td>3";
    assert_eq!((count(table, Tag::Tr), count(table, Tag::Td)), (3, 5));
    assert_eq!(read(Html, table).0, "a1[Hidden]b3");
    assert_eq!(
        count("<b style='display:block'>10</b><b style='display:block'>20</b>", Tag::Div),
        2
    );
    for style in ["display:inline", "vertical-align:top", "text-decoration:overline"] {
        assert!(read(Html, &format!("<p style='{style}'>a")).1.unstyled, "{style}");
    }
}

#[test]
fn a_transcript_keeps_each_answer_in_its_place() {
    for lead in ["", "> ", "- ", "+ ", "1. ", "> 1. ", "[^1]: "] {
        for (one, two) in [("9:15.", "10:30."), ("N/A", "U.S."), ("a.org", "Not at all, sir.")] {
            let lines = ["A?", &format!("[W]: {one}"), "B?", &format!("[W]: {two}"), "C?"];
            let source = lines.map(|line| format!("{lead}{line}\n\n")).concat();
            let shown = read(Markdown, &source).0;
            let mut rest = &*shown;
            for line in lines {
                rest = rest.split_once(line).unwrap_or_else(|| panic!("{source}\n{shown}")).1;
            }
        }
    }
    assert_eq!(
        read(Markdown, "[W] sighs.\n\n[W]: No.\r[W]:\nYes.").0,
        "[W] sighs.[W]: No.[W]:Yes."
    );
}

#[test]
fn brackets_are_links_or_text_as_they_were_meant() {
    for (source, shown, links) in [
        ("[W]: Never.\n\n[10:02][W]: I said so", "[W]: Never.[10:02][W]: I said so", 0),
        ("[W]: a.xlsx\n\n**[W]**: I said so", "[W]: a.xlsx[W]: I said so", 0),
        ("paid [1][2]\n\n[2]: Interview", "paid [1][2][2]: Interview", 0),
        ("- [x] one\n\n- [ ] two", "☑ one☐ two", 0),
        ("- the [report][] says\n\n[report]: https://example.org", "the report says", 1),
        ("[a] [b] [c]\n\n[a]: #methods\n[b]: docs/memo\n[c]: data.7z", "a b c", 3),
    ] {
        let (text, article) = read(Markdown, source);
        assert_eq!((&*text, article.targets.len()), (shown, links), "{source}");
    }
}

#[test]
fn an_unused_definition_breaks_no_link() {
    let source =
        "[x][a] [y][c]\n\n[a]: LICENSE\n[b]: unused\n[c]: https://example.org\n  'Title'\n";
    let (shown, article) = read(Markdown, source);
    assert_eq!((&*shown, article.targets.len()), ("x y[b]: unused", 2));
}

#[test]
fn every_word_of_a_markdown_file_is_shown() {
    let pieces = [
        "---\nUpdate: @\n---",
        "---\n@: @\n\n# @\n\n---",
        "# @",
        "@ <style> @",
        "<style> @",
        "@ <title> @ </title> @",
        "@ <@> @",
        "<@ @> @",
        "@ a<b @ @>@ </b>",
        "<textarea> @",
        "<!-- @",
        "<plaintext> @",
        "<? @",
        "<div @",
        "<div>@ <@> @</div>",
        "[@]: @",
        "[w]: @:1\n[w]: @",
        "[w]: @ @ @",
        "1. [w]: @\n2. [w]:\n   @",
        "> [w]: @\n> @",
        "| @ |\n|---|\n| @ | @ | @ |",
        "- @\n- @",
        "> @ <xmp> @",
        "```\n<style>@\n```",
        "@ <b>@</b> <iframe> @",
        "@[^1]\n\n[^1]: @",
        "<template>@</template>",
    ];
    let mut rng = StdRng::seed_from_u64(1);
    for _ in 0..2000 {
        let chosen = (0..rng.random_range(1..6)).map(|_| *pieces.choose(&mut rng).unwrap());
        let pattern = Vec::from_iter(chosen).join("\n\n");
        let word = |at: usize| format!("w{at}x");
        let source = pattern
            .split('@')
            .enumerate()
            .map(|(at, it)| if at == 0 { it.into() } else { word(at) + it });
        let source = String::from_iter(source);
        let (shown, article) = read(Markdown, &source);
        let missing = (1..=pattern.matches('@').count()).map(word).find(|it| !shown.contains(it));
        assert_eq!((missing, article.left_out), (None, false), "{source}\n{shown}");
    }
}

#[test]
fn a_tall_cell_keeps_its_rows() {
    let (_, article) = read(Html, "<table><tr><td rowspan=300 colspan=300>a");
    let spans = article.parts.iter().filter_map(|part| match part {
        Part::Start(_, attributes) => attributes.span,
        _ => None,
    });
    assert!(spans.map(|(columns, rows)| [usize::from(columns), rows.into()]).eq([[300, 300]]));
}

#[test]
fn a_heading_that_is_quoted_or_struck_stays_where_it_is() {
    assert_eq!(read(Markdown, "A forgery:\n\n> # Resigns").0, "A forgery:Resigns");
    assert_eq!(read(Html, "Once: <del><h1>Resigns</h1></del>").0, "Once: Resigns");
    assert_eq!(read(Html, "Menu<div><h1>Title</h1></div>").0, "TitleMenu");
}

#[test]
fn a_break_of_line_or_page_does_not_join_two_numbers() {
    assert_eq!(read(Html, "12\x0b34\x0c56\u{85}78").0, "12 34 56 78");
}

#[test]
fn a_heading_in_a_figure_a_table_a_list_or_a_struck_block_stays_where_it_is() {
    let struck = "<div style='text-decoration:line-through'>";
    for around in ["<figure>", "<table><tr><td>", "<ol><li>", "<dl><dd>", struck] {
        let source = format!("<p>Forged:</p>{around}<h1>Resigns</h1>");
        let mark = if around == struck { "<S>" } else { "" };
        assert_eq!(read(Html, &source).0, format!("Forged:{mark}Resigns"), "{around}");
    }
}

#[test]
#[should_panic(expected = "B432:")]
fn known_bug_b432_one_wide_cell_refuses_a_long_table() {
    let source = format!("<table><tr><td colspan=999>Payments{}", "<tr><td>a<td>1".repeat(1200));
    assert!(std::panic::catch_unwind(|| read(Html, &source)).is_ok(), "B432: it is refused");
}
