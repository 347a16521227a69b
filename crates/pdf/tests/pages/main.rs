//! Draws pages of small made-up PDFs, and checks which of their bytes were fetched.
//!
//! `examples/compare.rs` does the same with real files.

mod doubts;
mod whole;

use std::{fmt::Write, ops::Range};

use bytes::Bytes;
use shelf_pdf::{Error, Page, Request, draw, read_arrived};

const FONT: &str = "<</Type/Font/Subtype/Type1/BaseFont/Helvetica>>";
/// Far more than one page needs.
const BALLAST_BYTES: usize = 100_000;

/// A PDF that is written one update at a time.
struct File {
    text: String,
    /// Each object's number, its kind of entry, and that entry's two fields.
    entries: Vec<(usize, u8, usize, usize)>,
    previous: String,
}

impl File {
    /// Five pages in an uneven tree, each saying its own number. They share a list of resources
    /// with a large picture that none of them draws.
    fn sample() -> Self {
        let mut file = Self { text: "%PDF-1.5\n".into(), entries: vec![], previous: "".into() };
        file.object(1, "<</Type/Catalog/Pages 2 0 R>>");
        let shared = "/MediaBox[0 0 200 100]\
            /Resources<</Font<</F 4 0 R>>/XObject<</Big 5 0 R/Form 6 0 R>>>>";
        file.object(2, &format!("<</Type/Pages/Count 5/Kids[10 0 R 3 0 R 14 0 R]{shared}>>"));
        file.object(3, "<</Type/Pages/Count 3/Kids[11 0 R 12 0 R 13 0 R]>>");
        file.object(4, FONT);
        file.stream(5, "/Subtype/Image", &" ".repeat(BALLAST_BYTES));
        file.stream(6, "/Subtype/Form/BBox[0 0 200 100]", &saying("a form"));
        for page in 0..5 {
            file.object(10 + page, &format!("<</Type/Page/Contents {} 0 R>>", 20 + page));
            file.stream(20 + page, "", &saying(&format!("page {page}")));
        }
        file
    }

    fn object(&mut self, number: usize, body: &str) {
        self.entries.push((number, 1, self.text.len(), 0));
        writeln!(self.text, "{number} 0 obj {body} endobj").unwrap();
    }

    fn stream(&mut self, number: usize, keys: &str, data: &str) {
        self.object(number, &format!("<<{keys}/Length {}>>stream\n{data}\nendstream", data.len()));
    }

    fn end_with_table(&mut self) -> &mut Self {
        let start = self.text.len();
        self.text += "xref\n";
        for (number, _, offset, _) in self.entries.drain(..) {
            write!(self.text, "{number} 1\n{offset:010} 00000 n \n").unwrap();
        }
        writeln!(self.text, "trailer<</Size 99/Root 1 0 R{}>>", self.previous).unwrap();
        self.end(start)
    }

    fn end_with_stream(&mut self) -> &mut Self {
        let (start, mut index, mut rows) = (self.text.len(), String::new(), String::new());
        for (number, kind, first, second) in self.entries.drain(..) {
            write!(index, "{number} 1 ").unwrap();
            write!(rows, "{kind:02x}{first:08x}{second:02x}").unwrap();
        }
        let keys = format!("/Type/XRef/Size 99/W[1 4 1]/Index[{index}]/Root 1 0 R/Filter/AHx");
        self.stream(98, &format!("{keys}{}", self.previous), &rows);
        self.end(start)
    }

    fn end(&mut self, start: usize) -> &mut Self {
        write!(self.text, "startxref\n{start}\n%%EOF\n").unwrap();
        self.previous = format!("/Prev {start}");
        self
    }

    /// The page, and how many bytes were fetched for it.
    fn draw(&self, page: u32) -> (Result<Page, Error>, usize) {
        self.draw_checking(page, false)
    }

    fn draw_checking(&self, page: u32, is_thorough: bool) -> (Result<Page, Error>, usize) {
        let (file, mut fetched) = (Bytes::from(self.text.clone()), 0);
        let mut fetch = |ranges: Vec<Range<u64>>| {
            let chunk = |range: Range<u64>| {
                fetched += (range.end - range.start) as usize;
                (range.start, file.slice(range.start as usize..range.end as usize))
            };
            Ok(ranges.into_iter().map(chunk).collect())
        };
        let request = Request { file_bytes: file.len() as u64, page, width: 200, is_thorough };
        (draw(request, &mut fetch), fetched)
    }

    /// The page's text, which must have come without the ballast.
    fn read(&self, page: u32) -> String {
        let (drawn, fetched) = self.draw(page);
        assert!(fetched < BALLAST_BYTES / 10, "{fetched} bytes were fetched");
        drawn.unwrap().text()
    }
}

fn saying(words: &str) -> String {
    format!("BT /F 12 Tf 10 50 Td ({words}) Tj ET")
}

#[test]
fn each_page_comes_without_the_rest_of_the_file() {
    for end in [File::end_with_table, File::end_with_stream] {
        let mut file = File::sample();
        end(&mut file);
        for page in 0..5 {
            assert_eq!(file.read(page), format!("page {page}"));
        }
        let first = file.draw(0).0.unwrap();
        assert!(first.count == 5 && first.png.starts_with(b"\x89PNG") && !first.incomplete);
        assert_ne!(first.png, file.draw(1).0.unwrap().png);
        assert_eq!(file.draw(5).0.unwrap_err(), Error::NoSuchPage);
    }
}

#[test]
fn the_newest_update_wins_also_from_an_object_stream() {
    let mut file = File::sample();
    file.end_with_table().stream(20, "", &saying("redacted"));
    file.end_with_table().stream(30, "/Type/ObjStm/N 1/First 5", "11 0 <</Contents 24 0 R>>");
    file.entries.push((11, 2, 30, 0));
    file.end_with_stream();
    assert_eq!([0, 1, 2].map(|page| file.read(page)), ["redacted", "page 4", "page 2"]);
}

#[test]
fn forms_and_annotations_are_drawn_and_links_are_not_followed() {
    let mut file = File::sample();
    file.end_with_table().stream(20, "", "/Form Do");
    let stamp = "<</Subtype/Stamp/Rect[0 0 200 100]/AP<</N 6 0 R>>/Dest[5 0 R]>>";
    file.object(11, &format!("<</Type/Page/Annots[{stamp}]>>"));
    file.end_with_table();
    assert_eq!([0, 1].map(|page| file.read(page)), ["a form", "a form"]);
}

#[test]
fn content_that_does_not_unpack_is_not_passed_off_as_a_blank_page() {
    let mut file = File::sample();
    file.end_with_table().stream(20, "/Filter/RunLengthDecode", "");
    file.stream(21, "", "/Absent Do");
    file.end_with_table();
    assert!([0, 1].iter().all(|page| file.draw(*page).0.unwrap().incomplete));
}

/// The first page, with this content. Its font `U` is not in the file, and takes UTF-16.
fn page_with(content: &str, annotations: &str) -> Page {
    let mut file = File::sample();
    let ranges = ["00", "05", "06", "30", "fe"].map(|it| format!("<{it}00> <{it}ff> <{it}00>"));
    let map = format!(
        "begincmap 1 begincodespacerange <0000> <ffff> endcodespacerange 5 beginbfrange {} \
         endbfrange endcmap",
        ranges.join(" ")
    );
    file.end_with_table().stream(30, "", &map);
    let font = "/Type/Font/Subtype/Type0/Encoding/Identity-H\
        /DescendantFonts[<</Subtype/CIDFontType2/DW 500>>]";
    let fonts = format!("/Font<</F 4 0 R/U<<{font}/ToUnicode 30 0 R>>/Bare<<{font}>>>>");
    file.object(
        10,
        &format!("<</Type/Page/Contents 20 0 R/Resources<<{fonts}>>/Annots[{annotations}]>>"),
    );
    file.object(31, "<</T(Salary)/V 32 0 R/Kids[5 0 R]>>");
    file.object(32, "(90 000)");
    file.stream(20, "", &format!("BT /U 10 Tf 100 50 Td {content} ET"));
    let (page, fetched) = file.end_with_table().draw(0);
    assert!(fetched < BALLAST_BYTES / 10);
    page.unwrap()
}

fn show(text: impl Iterator<Item = char>) -> String {
    format!("<{}> Tj ", text.map(|it| format!("{:04x}", u32::from(it))).collect::<String>())
}

#[test]
fn right_to_left_text_is_given_in_the_order_of_reading() {
    let backwards = |text: &str| text.chars().rev().collect::<String>();
    for (from_the_left, read) in [
        (backwards("مرحبا بالعالم"), "مرحبا بالعالم"),
        (format!("{} 2024 {}", backwards("اليوم"), backwards("رقم")), "رقم 2024 اليوم"),
        (format!("He said {} to us", backwards("שלום עולם")), "He said שלום עולם to us"),
        // Joined forms, one of them a ligature of two letters.
        ("\u{fee1}\u{fefc}\u{feb3}".into(), "سلام"),
    ] {
        assert_eq!(page_with(&show(from_the_left.chars()), "").text(), read);
        let leftwards = from_the_left.chars().rev().map(|it| show([it].into_iter()) + "-5 0 Td ");
        assert_eq!(page_with(&leftwards.collect::<String>(), "").text(), read);
    }
}

#[test]
fn characters_without_a_font_are_placed_for_the_browser_and_admitted() {
    let page = page_with(&show("aあい".chars()), "");
    let places: Vec<_> = page.words.iter().map(|it| (it.undrawn, (it.x * 200.0).round())).collect();
    assert_eq!(places, [(false, 100.0), (true, 105.0), (true, 110.0)]);
    assert!(page.incomplete && page.text() == "aあい");
    assert!(page_with("/Bare 10 Tf <0400> Tj", "").incomplete);
    // The text under a scan is not meant to be seen.
    for whole in [show("a b".chars()), format!("3 Tr {}", show("あ".chars()))] {
        assert!(!page_with(&whole, "").incomplete);
    }
}

#[test]
fn entries_and_comments_without_a_picture_are_listed() {
    let drawn = "/Rect[0 0 200 100]/AP<</N 6 0 R>>";
    for (annotation, notes, incomplete) in [
        ("/Subtype/Widget/Parent 31 0 R", "Salary: 90 000", true),
        ("/Subtype/Widget/T(Guilty)/V/Yes", "Guilty: ☑ Yes", true),
        ("/Subtype/FreeText/T(Ann)/Contents<feff674e>", "Ann: 李", true),
        (r"/Subtype/Widget/T(\225ukasz)/V(\200 \212\24090)", "Łukasz: • −€90", true),
        ("/Subtype/FreeText/Contents<efbbbfe282ac>", ": €", true),
        ("/Subtype/Widget/T(Fines)/V(1)/Opt[[(1)(None)][(2)(One)]]", "Fines: None", true),
        ("/Subtype/Highlight", "", true),
        (&format!("/Subtype/Text/Contents(Untrue){drawn}"), ": Untrue", false),
        (&format!("/Subtype/Widget/V(a form){drawn}"), ": a form", false),
        (
            &format!("/Subtype/FileAttachment/FS<</F(a.txt)>>{drawn}"),
            "Attached, and only in the saved file: a.txt",
            false,
        ),
        ("/Subtype/Widget/T(Empty)/V()", "", false),
        ("/Subtype/Widget/V(password)/Ff 8192", "", false),
        ("/Subtype/Text/Contents(hidden)/F 2", "", false),
        ("/Subtype/Link", "", false),
    ] {
        let page = page_with("", &format!("<<{annotation}>>"));
        let listed: String =
            page.notes.iter().map(|it| format!("{}: {}", it.label, it.text)).collect();
        assert_eq!((&*listed, page.incomplete), (notes, incomplete), "{annotation}");
    }
}

#[test]
fn a_search_reads_the_pages_that_have_arrived_and_passes_over_the_rest() {
    let mut file = File::sample();
    file.end_with_table().stream(22, "", &(" ".repeat(BALLAST_BYTES) + &saying("late")));
    let gap = file.text.len() as u64 - 9000..file.text.len() as u64 - 8000;
    let bytes = Bytes::from(file.end_with_table().text.clone());
    let read = |gap: Range<u64>| {
        let mut fetch = |ranges: Vec<Range<u64>>| {
            let is_there = ranges.iter().all(|it| it.end <= gap.start || it.start >= gap.end);
            let chunk =
                |it: Range<u64>| (it.start, bytes.slice(it.start as usize..it.end as usize));
            Ok(ranges.into_iter().filter(|_| is_there).map(chunk).collect())
        };
        let (mut next, mut pages) = (Some(1), Vec::new());
        while let Some(from) = next {
            let texts = read_arrived(bytes.len() as u64, from, &mut fetch);
            next = texts.next;
            // The next call begins with this one's last page, for phrases that span the two.
            let new = texts.pages.iter().filter(|it| Some(it.0) != next);
            pages.extend(new.map(|(index, text)| format!("{index}: {}", text.shown)));
        }
        pages
    };
    assert_eq!(read(gap), ["1: page 1", "3: page 3", "4: page 4"]);
    assert_eq!(read(0..0), ["1: page 1", "2: late", "3: page 3", "4: page 4"]);
    assert!(read(0..u64::MAX).is_empty());
}

#[test]
fn a_scan_says_how_wide_its_page_must_be_and_an_ornament_does_not() {
    for (size, expected) in [("100 0 0 100", Some(80)), ("10 0 0 10", None)] {
        let picture = format!("BI /W 40 /H 20 /BPC 8 /CS /G ID {} EI", "x".repeat(800));
        assert_eq!(page_with(&format!("ET {size} 0 0 cm {picture} BT"), "").scan_width, expected);
    }
}

#[test]
fn a_length_may_be_wrong_or_elsewhere() {
    for length in ["7", "99999999999", "31 0 R", "20 0 R", "-1"] {
        let (mut file, content) = (File::sample(), saying("found"));
        file.end_with_table().object(31, &content.len().to_string());
        file.object(20, &format!("<</Length {length}>>stream\n{content}\nendstream"));
        assert_eq!(file.end_with_table().read(0), "found", "{length}");
    }
}

#[test]
fn a_file_with_a_wrong_index_is_fetched_whole() {
    let mut file = File::sample();
    file.end_with_table().text.insert_str(0, "A mail program's line\n");
    let (page, fetched) = file.draw(3);
    assert!(page.unwrap().text() == "page 3" && fetched > BALLAST_BYTES);
}

#[test]
fn loops_and_other_formats_are_refused() {
    let mut file = File::sample();
    file.end_with_table().object(2, "<</Type/Pages/Count 1/Kids[2 0 R]>>");
    file.previous = format!("/Prev {}", file.text.len());
    assert_eq!(file.end_with_table().draw(0).0.unwrap_err(), Error::Damaged);
    for text in [String::new(), "<html>".repeat(BALLAST_BYTES)] {
        file.text = text;
        let (page, fetched) = file.draw(0);
        assert!(page.unwrap_err() == Error::Damaged && fetched < 10_000);
    }
}

#[cfg(unix)]
#[tokio::test(start_paused = true)]
async fn a_worker_that_hangs_or_dies_is_given_up() {
    for program in ["sleep", "false"] {
        let mut command = std::process::Command::new(program);
        command.arg("1000");
        let request =
            shelf_pdf::Task::Draw(Request { file_bytes: 1, page: 0, width: 1, is_thorough: false });
        assert_eq!(shelf_pdf::Worker::start(command, request).await.err(), Some(Error::TooMuch));
    }
}

#[test]
fn a_note_is_listed_whole_even_if_the_page_has_the_same_letters() {
    let page = page_with(&show("2025".chars()), "<</Subtype/Widget/T(Gifts)/V(25)>>");
    assert_eq!((&*page.notes[0].text, page.incomplete), ("25", true));
    let long = "word ".repeat(1010) + "end";
    assert_eq!(page_with("", &format!("<</Subtype/Text/Contents({long})>>")).notes[0].text, long);
}

#[test]
fn the_first_page_names_the_attachments() {
    let mut file = File::sample();
    file.end_with_table().object(1, "<</Type/Catalog/Pages 2 0 R/Names 30 0 R>>");
    file.object(30, "<</EmbeddedFiles<</Kids[31 0 R]>>>>");
    file.object(31, "<</Names[(a) 32 0 R]>>");
    file.object(32, "<</F(annex.txt)>>");
    let file = file.end_with_table();
    let names =
        |page| Vec::from_iter(file.draw(page).0.unwrap().notes.into_iter().map(|it| it.text));
    assert!(names(0).contains(&"annex.txt".into()) && !names(1).contains(&"annex.txt".into()));
}

#[test]
fn a_font_with_a_huge_character_code_is_drawn_as_if_it_had_none() {
    let draw = |differences: &str| {
        let mut file = File::sample();
        let encoding = format!("/Encoding<</Differences[{differences}]>>");
        file.end_with_table()
            .object(4, &format!("<</Type/Font/Subtype/Type1/BaseFont/Helvetica{encoding}>>"));
        file.end_with_table().draw(0).0.unwrap().png
    };
    assert!(draw(&format!("9223372036854775807{}", "/a".repeat(200))) == draw(""));
}

#[test]
fn a_page_with_no_size_is_not_passed_off_as_whole() {
    let mut file = File::sample();
    file.end_with_table().object(10, "<</Type/Page/Contents 20 0 R/CropBox[500 500 500 500]>>");
    assert!(file.end_with_table().draw(0).0.unwrap().incomplete);
}

#[test]
fn a_highlight_that_hides_its_text_is_admitted() {
    let is_admitted = |group: &str, content: &str, inner: &str| {
        let mut file = File::sample();
        let form = format!("/Subtype/Form/BBox[0 0 99 99]/Group<</S/Transparency{group}>>");
        file.end_with_table().stream(30, &form, &format!("{inner} 1 1 0 rg 0 0 99 99 re f"));
        let resources = "/Resources<</XObject<</X 30 0 R>>/ExtGState<</M<</BM/Multiply>>>>>>";
        file.object(10, &format!("<</Type/Page/Contents 31 0 R{resources}>>"));
        file.stream(31, "", content);
        file.end_with_table().draw(0).0.unwrap().incomplete
    };
    assert!(is_admitted("", "/X Do", "/M gs"));
    assert!(!is_admitted("/I true", "/X Do", "/M gs"));
    assert!(!is_admitted("", "/M gs /X Do", "/M gs") && !is_admitted("", "/X Do", ""));
}

#[test]
fn a_links_border_is_drawn_if_it_has_one() {
    let link = |rest: &str| page_with("", &format!("<</Subtype/Link/Rect[10 10 90 90]{rest}>>"));
    for (border, same) in [
        ("/Border[0 0 4]/C[1 0 0]", "1 0 0 rg 8 8 84 84 re 12 12 76 76 re f*"),
        ("/Border[0 0 9]/BS<</W 4/S/U>>", "8 8 84 4 re f"),
        ("/Border[0 0 0]", ""),
        ("/Border[0 0 4]/C[]", ""),
        ("/Border[0 0 4]/F 2", ""),
        ("", ""),
    ] {
        let (drawn, expected) = (link(border), page_with(same, ""));
        assert!(drawn.png == expected.png && !drawn.incomplete, "{border}");
    }
    link("/Border[0 0 99999999999]");
    let field = page_with("", "<</Subtype/Widget/Rect[10 10 90 90]/BS<</W 4>>/MK<</BC[1 0 0]>>>>");
    assert!(field.png == link("/Border[0 0 4]/C[1 0 0]").png);
}

#[test]
fn a_letter_that_a_substitute_font_replaces_by_another_is_admitted() {
    let is_admitted = |code: &str| page_with(&format!("BT /U 9 Tf <{code}> Tj ET"), "").incomplete;
    assert!(is_admitted("00ad") && !is_admitted("002d") && !is_admitted("00e9"));
}

/// A tree whose root's kids hold so many pages each. 1 is a page itself. Pages lie `gap` bytes apart.
fn tree(counts: &[usize], stated: usize, gap: usize) -> File {
    let (mut file, mut kids, mut pages) = (File::sample(), String::new(), 0);
    file.end_with_table();
    for (index, count) in counts.iter().enumerate() {
        let own: String = (pages..pages + count).map(|it| format!("{} 0 R ", 100 + it)).collect();
        file.object(300 + index, &format!("<</Type/Pages/Count {count}/Kids[{own}]>>"));
        kids += &if *count == 1 { own } else { format!("{} 0 R ", 300 + index) };
        pages += count;
    }
    for page in 0..pages {
        file.object(100 + page, &format!("<</Type/Page/Contents {} 0 R>>", 200 + page));
        file.stream(200 + page, "", &saying(&page.to_string()));
        file.text += &" ".repeat(gap);
    }
    let shared = "/MediaBox[0 0 200 100]/Resources<</Font<</F 4 0 R>>>>";
    file.object(2, &format!("<</Type/Pages/Count {stated}/Kids[{kids}]{shared}>>"));
    file.end_with_table();
    file
}

/// The text of each of its pages.
fn read_tree(counts: &[usize]) -> Vec<String> {
    let pages = counts.iter().sum();
    let file = tree(counts, pages, 0);
    (0..pages as u32).map(|page| file.draw(page).0.unwrap().text()).collect()
}

fn numbers(count: usize) -> Vec<String> {
    (0..count).map(|it| it.to_string()).collect()
}

#[test]
fn nodes_that_deleting_has_emptied_do_not_shift_the_pages() {
    let wide = [&[0, 1][..], &[1; 30], &[2, 1]].concat();
    for counts in [&[0, 2][..], &[2, 0], &[0, 1, 2], &[1, 2, 1, 0, 1], &[1; 40], &wide] {
        assert_eq!(read_tree(counts), numbers(counts.len()), "{counts:?}");
    }
}

#[test]
fn nor_do_those_in_the_middle_of_a_long_list_of_pages() {
    let counts = [&[1; 9][..], &[0, 1, 2], &[1; 20]].concat();
    assert_eq!(read_tree(&counts), numbers(counts.len()));
}

#[test]
fn a_number_that_would_cost_much_of_a_scan_to_check_is_not_passed_off_as_checked() {
    let file = tree(&[&[1; 9][..], &[0, 1, 2], &[1; 20]].concat(), 32, 40_000);
    for index in 0..32 {
        let [quick, thorough] = [false, true].map(|it| file.draw_checking(index, it).0.unwrap());
        assert!(thorough.is_number_checked && thorough.text() == index.to_string());
        assert!(!quick.is_number_checked || quick.text() == index.to_string(), "{index}");
        assert!(quick.is_number_checked || (9..23).contains(&index), "{index}");
    }
}

#[test]
fn a_list_of_pages_with_a_wrong_count_hides_and_repeats_none() {
    for stated in [3, 8] {
        let file = tree(&[1; 5], stated, 0);
        assert_eq!(file.draw(0).0.unwrap().count, 5);
        assert_eq!(file.draw(2).0.unwrap().text(), "2");
    }
}

#[test]
fn a_ticked_box_is_drawn_whatever_its_value_is_called() {
    for state in ["Guardian", "Parent", "Metadata", "Alternates", "Resources"] {
        let tick =
            format!("<</Subtype/Widget/Rect[0 0 200 100]/AS/{state}/AP<</N<</{state} 6 0 R>>>>>>");
        assert_eq!(page_with("", &tick).text(), "a form", "{state}");
    }
}

#[test]
fn content_that_the_renderer_breaks_off_is_admitted() {
    let is_admitted = |content: &str, form: &str| {
        let mut file = File::sample();
        file.end_with_table().stream(20, "", content);
        file.stream(6, "/Subtype/Form/BBox[0 0 200 100]", form);
        file.end_with_table().draw(0).0.unwrap().incomplete
    };
    let line = |number: &str| format!("0 0 m 9 {number} l S {}", saying("more"));
    assert!(is_admitted(&line("--5"), "") && is_admitted("/Form Do", &line("--5")));
    assert!(is_admitted("BT /F 12 Tf (text) --5 Tj ET", ""));
    for sound in [&line("5"), "/Form Do /Form Do", "BX 1 unknown EX % a comment", ""] {
        assert!(!is_admitted(sound, &line("5")), "{sound}");
    }
}

#[test]
fn a_note_on_a_layer_that_is_off_is_not_drawn() {
    let draw = |settings: &str, layer: &str, is_inline: bool| {
        let mut file = File::sample();
        let layers = format!("/OCProperties<</OCGs[30 0 R 31 0 R]/D<<{settings}>>>>");
        file.end_with_table().object(1, &format!("<</Type/Catalog/Pages 2 0 R{layers}>>"));
        (30..32).for_each(|number| file.object(number, "<</Type/OCG/Name(a)>>"));
        let stamp = format!("<</Subtype/Stamp/Rect[0 0 200 100]/AP<</N 6 0 R>>/OC {layer}>>");
        file.object(32, &stamp);
        let listed = if is_inline { &stamp } else { "32 0 R" };
        file.object(10, &format!("<</Type/Page/Annots[{listed}]>>"));
        let page = file.end_with_table().draw(0).0.unwrap();
        (page.text() == "a form", page.incomplete)
    };
    let both = |policy| format!("<</Type/OCMD/OCGs[30 0 R 31 0 R]{policy}>>");
    for (settings, layer, is_drawn) in [
        ("/OFF[30 0 R]", "30 0 R", false),
        ("/OFF[31 0 R]", "30 0 R", true),
        ("/BaseState/OFF", "30 0 R", false),
        ("/BaseState/OFF/ON[30 0 R]", "30 0 R", true),
        ("/OFF[30 0 R]", &both(""), true),
        ("/OFF[30 0 R]", &both("/P/AllOn"), false),
        ("/OFF[30 0 R]", "<</Type/OCMD/OCGs 30 0 R>>", false),
    ] {
        assert_eq!(draw(settings, layer, false), (is_drawn, false), "{settings} {layer}");
    }
    // One that is no object of its own cannot be taken out.
    assert!(draw("/OFF[30 0 R]", "30 0 R", true).1);
}

#[test]
fn a_notes_expression_of_visibility_overrides_its_list_of_layers() {
    for (layers, expression, is_drawn) in [
        ("30 0 R", "[/Not 30 0 R]", true),
        ("31 0 R", "[/And 30 0 R 31 0 R]", false),
        ("30 0 R", "[/Or 30 0 R 31 0 R]", true),
        ("31 0 R", "[/Or 30 0 R[/Not 31 0 R]]", false),
        // One that never ends leaves the choice to the list.
        ("30 0 R", "33 0 R", false),
        ("31 0 R", "33 0 R", true),
    ] {
        let mut file = File::sample();
        let settings = "/OCProperties<</OCGs[30 0 R 31 0 R]/D<</OFF[30 0 R]>>>>";
        file.end_with_table().object(1, &format!("<</Type/Catalog/Pages 2 0 R{settings}>>"));
        (30..32).for_each(|number| file.object(number, "<</Type/OCG/Name(a)>>"));
        let layer = format!("/OC<</Type/OCMD/OCGs[{layers}]/VE {expression}>>");
        file.object(32, &format!("<</Subtype/Stamp/Rect[0 0 200 100]/AP<</N 6 0 R>>{layer}>>"));
        file.object(33, "[/And 33 0 R 33 0 R]");
        file.object(10, "<</Type/Page/Annots[32 0 R]>>");
        let page = file.end_with_table().draw(0).0.unwrap();
        assert_eq!(page.text() == "a form", is_drawn, "{layers} {expression}");
        assert_eq!(page.incomplete, expression == "33 0 R");
    }
}
