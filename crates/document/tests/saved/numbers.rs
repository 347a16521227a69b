//! How a sheet's formats show its numbers.

use crate::{File, SHEET, saved};

#[test]
fn no_format_turns_a_number_into_another() {
    for (stored, format, shown, found) in [
        ("45203", "0.00 USD", "45203.00 USD", "45203"),
        ("1200", "0 kg", "1200 kg", "1200"),
        ("1500.5", "#,##0.00 EUR", "1,500.50 EUR", "1500.50"),
        ("123456789", r"000\-00\-0000", "123-45-6789", "123456789"),
        ("2.175", "0.00", "2.18", "2.175"),
        ("-5", "0;[Red]0", "-5", "5"),
        ("-0.0001", "0.00", "0.00", "0.0001"),
        ("7", ";;;", "⟦hidden by its format⟧ 7", "7"),
        ("12345678901234567891", "General", "12345678901234567000", "12345678901234567891"),
        ("20240301", "yyyy-mm-dd", "20240301", "20240301"),
        ("-241", "yyyy-mm-dd", "1899-05-03", "1899"),
        ("45352.333333", "d mmm yyyy hh:mm:ss", "1 Mar 2024 08:00:00", "2024-03-01 08:00:00"),
        ("45352.4201388889", "hh:mm dd.mm.yyyy", "10:05 01.03.2024", "2024-03-01"),
        ("45352.4201388889", "h:mm AM/PM m/d/yyyy", "10:05 AM 3/1/2024", "2024-03-01"),
        ("45352.4201388889", "hh:mm:ss mmmm d", "10:05:00 March 1", "2024-03-01"),
        ("-1500", "0&quot;,-&quot;;[Red]0&quot;,-&quot;", "-1500,-", "1500"),
        ("-15", r"0 \(EUR\);[Red]0 \(EUR\)", "-15 (EUR)", "15"),
        ("45352.4201388889", "ss:mm", "00:05", "2024-03-01"),
        ("-15", "0;(0)", "(15)", "15"),
        ("-15", "0;0-", "15-", "15"),
        ("4711", "&quot;INV&quot;General", "INV4711", "4711"),
        ("-47.5", r"\$General\ net", "-$47.5 net", "47.5"),
        ("1", "#,##0.-", "1.-", "1"),
        ("1234567890123", "0", "1234567890123", "1234567890123"),
        ("999999999999999", "0.00", "999999999999999.00", "999999999999999"),
        ("1500", "0,", "2", "1500"),
        ("999", "0,", "1", "999"),
        ("2.5", "# ?/?", "2 1/2", "2.5"),
        ("12345", "0.00E+00", "1.23E+04", "12345"),
        ("1.5", "[h]:mm", "36:00", "36:00:00"),
    ] {
        let file = saved("fees.xlsx").with("xl/styles.xml", "0000000000", format).with(
            SHEET,
            "532013000",
            stored,
        );
        assert_eq!(file.tables()[0].rows[3][2], shown);
        file.is_whole_with(&[shown.trim_start_matches("⟦hidden by its format⟧ "), found]);
    }
    let eighths = saved("fees.xlsx").with("xl/styles.xml", "0000000000", "?/8").with(
        SHEET,
        "532013000",
        "5551234567",
    );
    assert!(eighths.tables()[0].rows[3][2] == "5551234567" && eighths.is_counted_and_warned_of());
    let german = saved("fees.xlsx").with("xl/styles.xml", "0000000000", "[$-407]mmmm").with(
        SHEET,
        "532013000",
        "45352",
    );
    assert!(german.tables()[0].rows[3][2] == "2024-03-01" && german.is_counted_and_warned_of());
    let formula = saved("fees.xlsx").with(SHEET, "<v>532013000</v>", "<f>B2*C2</f><v/>");
    assert!(formula.tables()[0].rows[3][2] == "=B2*C2" && formula.is_counted_and_warned_of());
}

fn formatted(stored: f64, format: &str) -> File {
    saved("fees.xlsx").with("xl/styles.xml", "0000000000", &format.replace('"', "&quot;")).with(
        SHEET,
        "532013000",
        &stored.to_string(),
    )
}

#[test]
fn an_amount_and_its_currency_are_each_found() {
    for (format, shown) in [
        (r#"_-"CHF"* #,##0.00_-"#, "CHF 4,711.00"),
        ("[$CHF ]#,##0.00", "CHF 4,711.00"),
        ("#,##0.00[$ CHF-807]", "4,711.00 CHF"),
        (r#"#,##0.00_ "CHF""#, "4,711.00 CHF"),
        (r##""CHF"#,##0.00"##, "CHF4,711.00"),
    ] {
        assert_eq!(formatted(4711.0, format).tables()[0].rows[3][2], shown);
        formatted(4711.0, format).is_whole_with(&[shown, "CHF", "4,711.00", "4711.00"]);
    }
    saved("fees.ods").with("content.xml", "594.70 USD", "594.70USD").is_whole_with(&["USD"]);
}

#[test]
fn a_fraction_of_a_second_carries() {
    for (seconds, format, shown) in [
        (119.97, "mm:ss.0", "02:00.0"),
        (119.5, "mm:ss.0", "01:59.5"),
        (3599.996, "[h]:mm:ss.00", "1:00:00.00"),
        (3599.6, "[h]:mm:ss.0", "0:59:59.6"),
        (59.6, "[m]:ss.0", "0:59.6"),
        (1.6, "[s].00", "1.60"),
        (1.007, "ss.000", "01.007"),
        (45_353.0 * 86_400.0 - 0.02, "yyyy-mm-dd hh:mm:ss.0", "2024-03-02 00:00:00.0"),
    ] {
        assert_eq!(formatted(seconds / 86_400.0, format).tables()[0].rows[3][2], shown);
    }
}

#[test]
fn a_language_is_known_by_its_name_too() {
    assert_eq!(formatted(45352.0, "[$-de-DE]mmmm").tables()[0].rows[3][2], "2024-03-01");
    assert_eq!(formatted(45352.0, "[$-en-US]mmmm").tables()[0].rows[3][2], "March");
}

#[test]
fn a_number_whose_format_hangs_on_a_condition_shows_as_stored() {
    let listed = saved("rates.ods").with("content.xml", "<style:map", "<style:other");
    let styled = saved("rates.ods").with("content.xml", "calcext:apply-style-name", "other");
    // LibreOffice leaves the format out of this rule's record, so `0.00` is put in.
    let mut old = saved("rates.xls");
    let rule = old.1.windows(4).position(|it| it == b"\xb1\x01\x1a\0").unwrap();
    old.1[rule + 6..][..12].copy_from_slice(&[12, 0, 0, 0, 0, 0, 0, 2, 0, 0, 0, 2]);
    saved("rates.xls").is_whole_with(&["USD 471"]);
    for file in [saved("rates.xlsx"), listed, styled, old] {
        assert_eq!(file.tables()[0].rows, [["471", "USD 472", "USD 473", "Paris"]], "{}", file.0);
        assert!(file.is_counted_and_warned_of(), "{}", file.0);
    }
    assert!(saved("rates.xlsx").searched().0.contains("EUR 471"));
    let with_rule = |areas: &str, format: &str| {
        let rule = format!("<cfRule><dxf><numFmt formatCode='{format}'/></dxf></cfRule>");
        let rules =
            format!("<conditionalFormatting>{rule}<sqref>{areas}</sqref></conditionalFormatting>");
        saved("fees.xlsx").with(SHEET, "</worksheet>", &format!("<ext>{rules}</ext></worksheet>"))
    };
    with_rule("C4", "0000000000").is_whole_with(&["0532013000"]);
    for areas in ["C4", "A1:D9", "C:C", &("A1 ".repeat(300) + "C4 A1")] {
        assert_eq!(with_rule(areas, "0.0").tables()[0].rows[3][2], "532013000");
    }
}

#[test]
fn a_second_is_rounded_as_its_own_section_says() {
    assert_eq!(formatted(1.06 / 86_400.0, "mm:ss.0;mm:ss.000").tables()[0].rows[3][2], "00:01.1");
}
