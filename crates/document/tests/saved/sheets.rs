//! A sheet's cells, notes and formulas.

use crate::{BOOKS, SHEET, saved};

#[test]
fn struck_text_in_a_cell_is_marked_and_joins_no_word() {
    for name in ["struck.xlsx", "struck.xls", "struck.ods"] {
        let cells = ["[struck out: 900]500", "900500", "[struck out: 9000]", "[struck out: Orlov]"];
        assert_eq!(saved(name).tables()[0].rows, [cells], "{name}");
        saved(name).is_whole_with(&["900", "500", "9000 Orlov"]);
        assert!(!saved(name).searched().0.contains("struck"), "{name}");
    }
}

#[test]
fn a_cell_keeps_its_address_and_is_found_as_shown_and_as_stored() {
    let shown = ["0532013000", "100%", "60,594.70 USD", "01.03.2024", "10⁶"];
    for name in BOOKS {
        let [fees, secret] = &saved(name).tables()[..] else { panic!("{name}") };
        assert_eq!(fees.rows[3][2..], shown, "{name}");
        assert!(secret.is_hidden && !fees.is_hidden, "{name}");
        for (label, text) in [
            ("Comment on C5", "A kickback"),
            ("Text box", "Halloran"),
            ("Header or footer", "Bluebird"),
        ] {
            assert!(fees.notes.contains(&(label.into(), text.into())), "{name}: {:?}", fees.notes);
        }
        saved(name).is_whole_with(&shown);
        saved(name).is_whole_with(&[
            "532013000",
            "60594.7",
            "2024-03-01 10:30",
            "kickback",
            "Halloran",
            "Bluebird",
            "Vaduz",
        ]);
    }
}

#[test]
fn a_sum_that_was_never_computed_does_not_show_as_zero() {
    let sum = saved("fees.xlsx").with(SHEET, "<v>532013000</v>", "<f>B2+C2</f><v>0</v>");
    sum.is_whole_with(&["0000000000"]);
    let sum = sum.with("xl/workbook.xml", "<calcPr", "<calcPr fullCalcOnLoad='1'");
    assert!(sum.tables()[0].rows[3][2] == "=B2+C2" && sum.is_counted_and_warned_of());
}

#[test]
fn no_cell_of_an_uncomputed_array_shows_as_zero() {
    let zero = "<c><v>0</v></c>";
    let array = |area: &str| format!("<c><f t='array' ref='{area}'>X</f><v>0</v></c>");
    let rows = [
        [zero, &array("B1:B2"), zero],
        [zero; 3],
        [&array("A3:C4"), zero, zero],
        [zero; 3],
        [zero; 3],
    ]
    .map(|it| format!("<row>{}</row>", it.concat()));
    let sheet = format!("<worksheet><sheetData>{}</sheetData></worksheet>", rows.concat());
    let file = saved("fees.xlsx").with_part(SHEET, sheet.as_bytes());
    assert_eq!(file.tables()[0].rows, [["0"; 3]; 5]);
    let file = file.with("xl/workbook.xml", "<calcPr", "<calcPr fullCalcOnLoad='1'");
    let shown = Vec::from_iter(file.tables()[0].rows.iter().map(|it| it.join(" ")));
    assert_eq!(shown, ["0 =X 0", "0 =… 0", "=X =… =…", "=… =… =…", "0 0 0"]);
}
