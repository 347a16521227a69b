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
