//! Prints the covered text of each file that is named, for trials on files that you trust.

use std::{fs::File, io};

use shelf_inspect::{Kind, Reason, inspect};

fn main() -> io::Result<()> {
    for path in std::env::args().skip(1) {
        let report = inspect(File::open(&path)?)?;
        let covered =
            Vec::from_iter(report.details.iter().filter(|it| it.kind == Kind::CoveredText));
        let doubts = report.unread.iter().filter(|it| it.reason == Reason::NotDrawn).count();
        let unshown = report.details.iter().filter(|it| it.kind == Kind::UnshownText).count();
        println!("{path}: {} covered, {doubts} not examined, {unshown} unshown", covered.len());
        for detail in covered {
            println!("    {}: {}", detail.part, detail.value);
        }
    }
    Ok(())
}
