//! Text files of cells, such as CSV.

use crate::File;

#[test]
fn short_rows_do_not_make_a_separator_of_a_decimal_comma() {
    for gap in [";", "\t", "|"] {
        for start in ["", "Datum;Text;Betrag\n", "Auszug, Mai\n\nDatum;Text;Betrag\n"] {
            let rows = "1.03.2024;Miete;-801,50\n".repeat(20);
            let text = format!("{start}{rows}Alt;20000,00\nNeu;3780,00\nFrei,fest;1\n");
            let rows = File("a.csv", text.replace(';', gap).into()).tables().remove(0).rows;
            assert_eq!(rows[5], ["1.03.2024", "Miete", "-801,50"]);
        }
    }
    let lists = File("a.csv", format!("id,parts\n{}", "1,2;3\n".repeat(20)).into());
    assert_eq!(lists.tables()[0].rows[1], ["1", "2;3"]);
}

#[test]
fn a_title_or_a_total_does_not_change_the_separator() {
    for (gap, header, pair) in [
        ('|', " name | amount | city\n", " SMITH,JOHN | 2,250 | Bern\n ROE,BO | 1,250 | Zug\n"),
        (';', "Datum; Text; Betrag\n", "1.03.2024; Meier,Hans; -800,50\n2.03.2024; A,B; 1,50\n"),
        (',', "id,amount,invoices\n", "1001,251,70;71\n1002,252,70;71;72\n"),
        (',', "name, amount, tags\n", "Orlov, 251, a|b\nOrlov, 252, a|b|c\n"),
        (';', "Datum;Text;Betrag\n", "1.03.2024;Miete;-801,50\n2.03.2024;Lohn;900,00\n"),
    ] {
        for title in ["", "Konto 1\n", "Auszug, Mai\n", "Meier,Hans\n", "Saldo 200,00\n"] {
            for total in ["", "(12 rows)\n", "Total, 3000\n"] {
                let text = format!("{title}{header}{}{total}", pair.repeat(6));
                let row = Vec::from_iter(text.lines().nth(3).unwrap().split(gap).map(str::trim));
                let shown = File("a.csv", text.clone().into()).tables().remove(0).rows;
                assert_eq!(Vec::from_iter(shown[3].iter().map(|it| it.trim())), row, "{text}");
            }
        }
    }
    for title in ["Auszug, Mai", "Saldo 200,00"] {
        let text = format!("{title}\n{}Ende\n", "Miete;-801,50\n".repeat(12));
        assert_eq!(File("a.csv", text.into()).tables()[0].rows[3], ["Miete", "-801,50"]);
    }
}

#[test]
fn a_text_file_of_cells_keeps_its_rows_and_columns() {
    let rows = |name, text: &str| File(name, text.into()).tables().remove(0).rows;
    for name in ["a.tsv", "a.csv"] {
        assert_eq!(rows(name, "Roe, Bo\t2,500,000\n"), [["Roe, Bo", "2,500,000"]]);
    }
    assert_eq!(rows("a.TSV", "1,5\n2,5"), [["1,5"], ["2,5"]]);
    assert_eq!(rows("a.csv", "1,5;2,5"), [["1,5", "2,5"]]);
    assert_eq!(rows("a.csv", "1,a|b,c"), [["1", "a|b", "c"]]);
    assert_eq!(rows("a.csv", "Ann,paid; late,5"), [["Ann", "paid; late", "5"]]);
    assert_eq!(
        rows("a.csv", "\"a,\n\"\"b\",\"Roe, Bo\" Ltd,"),
        [["a,\n\"b", "\"Roe, Bo\" Ltd", ""]]
    );
    assert_eq!(rows("a.tsv", "a\t\"b\nc\"\t1"), [["a", "b\nc", "1"]]);
    for (name, gap, last) in
        [("a.tsv", "\t", "24\" screen"), ("a.tsv", "\t", "24\""), ("a.csv", ",", "24\" screen")]
    {
        let cells = [["Ann", "\"Big", "100"], ["Cy", last, "300"], ["\"Alfa\" LLC", "\"", "5"]];
        assert_eq!(rows(name, &cells.map(|it| it.join(gap)).join("\n")), cells);
    }
    for text in ["a,b\n\nc,d\n", "a,b\r\n\r\nc,d\r\n"] {
        assert_eq!(rows("a.csv", text), [&["a", "b"][..], &[], &["c", "d"]]);
    }
}
