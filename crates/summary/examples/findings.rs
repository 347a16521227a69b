//! Prints the covered text in a file or folder, as an app should before it publishes that.

use shelf_sdk::source::Source;
use shelf_summary::{Coverage, Kind};

fn main() -> Result<(), Box<dyn std::error::Error>> {
    shelf_summary::serve_if_worker();
    let path = std::env::args().nth(1).ok_or("name a file or a folder")?;
    let source = Source::survey(path.as_ref(), false)?;
    shelf_summary::with_reports(&source, |reports| {
        for (name, report) in reports {
            let report = report?;
            for detail in report.details.iter().filter(|it| it.kind == Kind::CoveredText) {
                println!("{name}, {}: {}", detail.part, detail.value);
            }
            if report.coverage() != Coverage::Checked {
                println!("{name} was not checked in full");
            }
        }
        Ok(())
    })
}
