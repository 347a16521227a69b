//! What comes out of honest and hostile sources.

use shelf_article::{
    Article, DEPTH_MAX, Error, Format, Format::*, Part, SOURCE_BYTES_MAX, Sheet, SheetSource,
    TARGETS_MAX, Tag, Target, parse,
};

fn article(format: Format, source: &str) -> Article {
    parse(format, source.as_bytes()).unwrap()
}

/// As `P(text)`, with `link(…)` and `[picture]`.
fn outline(format: Format, source: &str) -> String {
    let part = |part: &Part| match part {
        Part::Start(Tag::Html(name) | Tag::Math(name) | Tag::Unknown(name), _) => {
            format!("{}{}(", name[..1].to_uppercase(), &name[1..])
        }
        Part::Link(..) => "link(".into(),
        Part::End => ")".into(),
        Part::Text(text) => text.trim().into(),
        Part::Picture(_, attributes) => format!("[{}]", attributes["alt"]),
        Part::Omission(_) => String::new(),
    };
    article(format, source).parts.iter().map(part).collect()
}

/// The first word of a file of test vectors that starts with `prefix`.
fn vector(vectors: &'static str, prefix: &str) -> &'static str {
    vectors.split_whitespace().find(|word| word.starts_with(prefix)).unwrap()
}

#[test]
fn the_title_comes_first() {
    let late = format!("<title>T</title><p>{}<h1>S</h1>", "a".repeat(201));
    assert!(outline(Html, &late).starts_with("H1(T)P(aaa"));
    assert_eq!(outline(Html, "<title>Site</title><nav>Home</nav><h1>T</h1>"), "H1(T)Nav(Home)");
    let matter = "---\r\ntitle: '<T>'\r\ntags:\r\n  - a\r\nauthor: A\r\n---\r\n# S";
    assert_eq!(outline(Markdown, matter), "H1(<T>)P(Small(A))H1(S)");
    assert_eq!(outline(Markdown, "---\nNo fields\n\n---\nb"), "Hr()P(No fields)Hr()P(b)");
}

#[test]
fn only_text_and_plain_elements_are_left() {
    for (source, shown) in [
        ("<script>a</script><style>a</style><p onclick=a style=a class=a>b", "P(b)"),
        ("<form><input value=a><button>a</button><textarea>a</textarea>b</form>", "Div(b)"),
        ("<svg><a href=a><text>a</text></a></svg><iframe>a</iframe><template>a</template>", ""),
        ("<meta http-equiv=refresh content=0><base href=a><link rel=prefetch href=a>", ""),
        ("<math><a href=a>b</a></math><math><mi><img src=a>", ""),
        ("<x-button>&lt;b&gt;\u{202e}\u{1b}</x-button><!-- a -->", "X-button(<b>)"),
        ("<b>1<p>2</b>3", "B(1)P(B(2)3)"),
        ("<table>1<tr><td>2</table>", "1Table(Tbody(Tr(Td(2))))"),
    ] {
        assert_eq!(outline(Html, source), shown, "{source}");
    }
    assert!(article(Markdown, "a <script>b</script>").left_out);
    assert!(!article(Html, "<style>a</style>b").left_out);
}

#[test]
fn styles_are_passed_on_with_all_that_they_select_by() {
    let styled = article(
        Html,
        "<link rel='alternate stylesheet' href=a><style media=print>a{}</style><link rel=Stylesheet href=b.css>\
         <template><style>b{}</style></template><title>T</title>\
         <body class=c><script></script><a class=d style=e data-f=g href=h ping=i onclick=j name=k shelf=l>",
    );
    let sheet = |media: &str, source| Sheet { media: media.into(), source };
    let first = sheet("print", SheetSource::Text("a{}".into()));
    assert_eq!(styled.sheets, [first, sheet("", SheetSource::Link(0))]);
    assert!(styled.is_styled && styled.has_quirks && styled.body["class"] == "c");
    let [Part::Start(..), Part::End, Part::Link(1, link), Part::End] = &styled.parts[..] else {
        panic!("{:?}", styled.parts)
    };
    assert!(link.keys().eq(["class", "data-f", "data-name", "style"]));
    assert!(!article(Markdown, "| a |\n|--:|\n| 1 |").is_styled);
    for source in ["<b style=a>", "<p hidden>", "<font color=red>"] {
        assert!(article(Html, source).is_styled, "{source}");
    }
}

#[test]
fn each_link_is_sorted_by_where_it_leads() {
    let key = vector(include_str!("../../format/tests/vectors.txt"), "shelf1");
    let feed = vector(include_str!("../../format/tests/feed-vectors.txt"), "shelffeed1");
    let (cut, loud) = (&key[..99], key.to_uppercase());
    let source = format!(
        "«{loud}», {cut} [a]({feed}) [b](//a.example) [c](JavaScript:a) [d](#%C3%A9) \
         ![e](a%20b.png?c#d) ![f](data:image/png;base64,AA) ![g](data:image/svg+xml;base64,AA)"
    );
    let expected = [
        Target::Key(key.into()),
        Target::Feed(feed.into()),
        Target::Outside("//a.example".into()),
        Target::Outside("JavaScript:a".into()),
        Target::Anchor("é".into()),
        Target::Path("a b.png".into()),
        Target::Embedded("AA".into()),
        Target::Outside("data:image/svg+xml;base64,AA".into()),
    ];
    assert_eq!(article(Markdown, &source).targets, expected);
    assert!(outline(Markdown, &source).starts_with(&format!("P(«link()», {cut}link(a)")));
}

#[test]
fn text_runs_as_its_author_says_or_as_most_of_it_does() {
    let direction = |format, source| article(format, source).html["dir"].clone();
    assert_eq!(direction(Markdown, "BBC نقلت الخبر"), "rtl");
    assert_eq!(direction(Markdown, "שלום is a greeting"), "ltr");
    assert_eq!(direction(Markdown, "---\ndir: rtl\n---\nwords"), "rtl");
    assert_eq!(direction(Html, "<html dir=rtl><body>words"), "rtl");
}

#[test]
fn a_wrong_encoding_is_reported() {
    assert!(parse(Html, b"caf\xe9").unwrap().garbled);
    let declared = parse(Html, b"<meta charset=windows-1251>\xdf").unwrap();
    assert!(!declared.garbled && declared.parts == [Part::Text("Я".into())]);
    assert_eq!(parse(Html, b"\xff\xfe\xe9\0").unwrap().parts, [Part::Text("é".into())]);
}

/// Parsed to their ends, the deep ones would take minutes.
#[test]
fn limits_hold_to_the_element() {
    let refusal = |format, unit: &str, count| parse(format, unit.repeat(count).as_bytes()).err();
    assert_eq!(refusal(Html, "<div>a", DEPTH_MAX), None);
    assert_eq!(refusal(Html, "<div>a", DEPTH_MAX + 1), Some(Error::TooDeep));
    for unit in ["<div>", "<template>", "<b>", "<svg>", "<table><td>"] {
        assert_eq!(refusal(Html, unit, 300_000), Some(Error::TooDeep), "{unit}");
    }
    assert_eq!(refusal(Markdown, ">", 300_000), Some(Error::TooDeep));
    assert_eq!(refusal(Html, "<br>", 300_000), Some(Error::TooManyNodes));
    assert_eq!(refusal(Html, "<img>", TARGETS_MAX), None);
    assert_eq!(refusal(Html, "<img>", TARGETS_MAX + 1), Some(Error::TooManyTargets));
    assert_eq!(refusal(Html, "a", SOURCE_BYTES_MAX as usize + 1), Some(Error::TooLong));
}

#[test]
fn nothing_small_makes_a_browser_lay_out_something_huge() {
    let refusal = |rows: String| parse(Html, format!("<table>{rows}").as_bytes()).err();
    assert_eq!(refusal("<tr><td rowspan=2>a<td>b<tr><td>c".repeat(500)), None);
    assert_eq!(refusal("<tr><td colspan=255 rowspan=255>".repeat(99)), Some(Error::TooManyCells));
    assert_eq!(refusal("<tr><td colspan=1000>".repeat(1001)), Some(Error::TooManyCells));
    for wide in ["<td>".repeat(2001), "<td colspan=1000px>".repeat(3)] {
        assert_eq!(refusal(wide + &"<tr><td>".repeat(2000)), Some(Error::TooManyCells));
    }
    let steps = "<tr><td colspan=1000 rowspan=9>".repeat(9) + &"<tr>".repeat(500);
    assert_eq!(refusal(steps), Some(Error::TooManyCells));
    assert_eq!(refusal("<tr><td rowspan=2>a<td>b<tr><td>c".repeat(5000)), None);
    let stacked = |count| format!("a{}b", "\u{301}".repeat(count));
    assert_eq!(outline(Html, &stacked(9999)), stacked(30));
}

#[cfg(unix)]
#[tokio::test(start_paused = true)]
async fn a_worker_that_hangs_dies_or_babbles_is_given_up() {
    for script in ["exec sleep 60", "exit 1", "exec yes"] {
        let mut command = std::process::Command::new("sh");
        command.args(["-c", script]);
        let parsed = shelf_article::parse_confined(command, Html, "a".into()).await;
        assert_eq!(parsed.err(), Some(Error::TooComplex));
    }
}

#[cfg(unix)]
#[tokio::test]
async fn a_worker_cannot_pass_on_what_the_lists_do_not_allow() {
    let start = |tag, name: &str| Part::Start(tag, [(name.into(), "a".into())].into());
    for (part, is_allowed) in [
        (start(Tag::Html("p".into()), "class"), true),
        (start(Tag::Html("link".into()), "class"), false),
        (start(Tag::Html("table".into()), "background"), false),
        (start(Tag::Math("mi".into()), "href"), false),
        (start(Tag::Unknown("a b".into()), "class"), false),
        (Part::Picture(0, [("srcset".into(), "a".into())].into()), false),
    ] {
        let reply = Ok::<_, Error>(Article { parts: vec![part.clone()], ..Article::default() });
        let bytes = shelf_confine::frame(&reply).into_iter().map(|byte| format!("\\{byte:03o}"));
        let mut command = std::process::Command::new("sh");
        command.args(["-c", &format!("cat >/dev/null; printf '{}'", String::from_iter(bytes))]);
        let parsed = shelf_article::parse_confined(command, Html, "a".into()).await;
        assert_eq!(parsed.is_ok(), is_allowed, "{part:?}");
    }
}
