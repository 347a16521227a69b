//! An article says what its source says, or says that something is left out.

use rand::{Rng, SeedableRng, rngs::StdRng, seq::IndexedRandom};
use shelf_article::{Article, Format, Format::*, Part, Tag, parse};

/// The text, with marks for the elements that change its meaning.
fn read(format: Format, source: &str) -> (String, Article) {
    let article = parse(format, source.as_bytes()).unwrap();
    let part = |part: &Part| match part {
        Part::Text(text) => text.replace('\n', ""),
        Part::Start(Tag::Math(name), _) if name != "math" && name != "mn" => format!("<{name}>"),
        Part::Start(_, attributes) => {
            let get = |name| attributes.get(name);
            let mut marks = get("value").map(|it| format!("#{it} ")).unwrap_or_default();
            marks.extend(get("type").map(|it| format!("({it})")));
            marks + get("reversed").map_or("", |_| "↓")
        }
        Part::Omission(what) => format!("[{what:?}]"),
        _ => String::new(),
    };
    (article.parts.iter().map(part).collect(), article)
}

#[test]
fn lists_and_formulas_keep_their_meaning() {
    for (source, shown) in [
        ("<ol type=a reversed><li value=12>x", "(a)↓#12 x"),
        ("<math><mfrac><mn>1</mn><mn>2</mn></mfrac></math> mg", "<mfrac>12 mg"),
        ("<math><mroot><mn>8</mn><mn>3</mn></mroot></math>", "<mroot>83"),
        ("<math><mn>2</mn><mfenced><mn>3</mn></mfenced></math>", "[Formula]"),
        ("<math><mi mathvariant=double-struck>R</mi></math>", "[Formula]"),
        ("a<input value=25><svg><text>5</text></svg>b", "a[Control][Embedded]b"),
        ("<p>-<template shadowrootmode=open>5</template>", "-[Embedded]"),
    ] {
        assert_eq!(read(Html, source).0, shown, "{source}");
    }
    assert_eq!(read(Markdown, "3. a\n7. b\n\nand\n\n1. c\n1. d").0, "a#7 bandcd");
    assert_eq!(read(Markdown, "A?\n\n[W]: No.\n\nB?\n\n[W]: Yes.").0, "A?[W]: No.B?[W]: Yes.");
    assert_eq!(read(Markdown, "[a]\n\n[a]: b.md\n\n```\n[W]: No.\n```").0, "a[W]: No.");
    assert_eq!(read(Markdown, "<table><tr><td nowrap>a<td>b</table>").0, "ab");
    let folded = "---\ntitle: >\n  A long\n  one\nauthor:\n  - Ann\n  - Bo\n---\n";
    assert_eq!(read(Markdown, folded).0, "A long oneAnn, Bo");
    assert!(read(Markdown, "---\ntitle: A\nupdate: none\n---\n").1.left_out);
}

#[test]
fn what_is_hidden_until_found_is_shown() {
    for (value, is_hidden) in [("", true), ("until-found", false)] {
        let (_, article) = read(Html, &format!("<p hidden='{value}'>a"));
        let Part::Start(_, attributes) = &article.parts[0] else { panic!("{:?}", article.parts) };
        assert_eq!(attributes.contains_key("hidden"), is_hidden);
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
    let Part::Start(_, cell) = &article.parts[3] else { panic!("{:?}", article.parts) };
    assert_eq!([&cell["colspan"], &cell["rowspan"]], ["300"; 2]);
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
    for around in ["<figure>", "<table><tr><td>", "<ol><li>", "<dl><dd>", "<del>", "<s>", struck] {
        let source = format!("<p>Forged:</p>{around}<h1>Resigns</h1>");
        assert_eq!(read(Html, &source).0, "Forged:Resigns", "{around}");
    }
}

#[test]
fn one_wide_cell_does_not_refuse_a_long_table() {
    let source = format!("<table><tr><td colspan=999>Payments{}", "<tr><td>a<td>1".repeat(1200));
    assert_eq!(read(Html, &source).0, format!("Payments{}", "a1".repeat(1200)));
}
