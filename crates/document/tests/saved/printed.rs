//! Text that a browser or LibreOffice sets out of turn, or in pieces.

use super::saved;

#[test]
fn b2441_words_that_are_drawn_late_are_read_where_they_stand() {
    let page = saved("printed.pdf");
    page.is_whole_with(&["Orlov did not take the money", "Nobody knew where it went"]);
    page.is_whole_with(&["left cell goes on below", "right cell has two lines"]);
    assert!(!page.searched().0.contains("did take"));
    saved("fonts.pdf").is_whole_with(&["to Məmmədov in", "Орлов получил 500 евро от банка"]);
}

#[test]
fn b2442_a_word_that_is_broken_at_a_soft_hyphen_is_found() {
    saved("printed.pdf").is_whole_with(&["den Verfassungsschutzbericht ganz"]);
}

#[test]
fn b2443_a_sign_with_no_width_splits_no_word() {
    let text = saved("fonts.pdf").searched().0;
    assert!(text.contains("कंपनी") && !text.contains(" पनी"), "{text}");
}

#[test]
fn b2444_a_name_with_reading_aids_is_found_and_shown_as_it_is_written() {
    saved("ruby.doc").is_whole_with(&["大臣の山田太郎は", "やまだ"]);
    assert_eq!(saved("ruby.doc").text().trim(), "大臣の山田太郎は知っていた");
}

#[test]
fn b2560_cells_and_columns_that_touch_are_read_one_after_the_other() {
    saved("calc.pdf").is_whole_with(&["company or from its owners", "October which together"]);
    saved("columns.pdf").is_whole_with(&["company"]);
    saved("flex.pdf").is_whole_with(&["wife"]);
}

#[test]
fn b2561_a_late_word_is_read_in_place_beside_a_footnotes_mark() {
    saved("footnote.pdf").is_whole_with(&["Orlov did not take the money"]);
}

#[test]
fn b2621_so_are_cells_that_are_drawn_from_the_right() {
    saved("mirrored.pdf").is_whole_with(&["transfers to his wife between March and October"]);
}

#[test]
fn b2701_a_late_word_that_begins_a_line_is_read_in_place_before_a_comma() {
    saved("comma.pdf").is_whole_with(&["Orlov the court found"]);
}
