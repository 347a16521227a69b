//! What a reporter sees before a publish.

use std::{
    collections::BTreeMap,
    io::{self, Write},
    os::unix::ffi::OsStrExt,
    path::Path,
    time::Duration,
};

use bytesize::ByteSize;
use shelf_format::{
    STRIPE_DATA_BYTES,
    printable::{printable, printable_path},
};
use shelf_net::lane::Lane;
use shelf_sdk::source::{Source, open_surveyed};

use crate::{Coverage, inspect};

/// How long each list may be.
#[derive(Clone, Copy)]
struct Lines(usize);

impl Lines {
    fn write(
        self,
        out: &mut impl Write,
        lines: impl ExactSizeIterator<Item = String>,
    ) -> io::Result<()> {
        let more = lines.len().saturating_sub(self.0);
        lines.take(self.0).try_for_each(|line| writeln!(out, "  {line}"))?;
        if more > 0 {
            writeln!(out, "  and {more} more")?;
        }
        Ok(())
    }
}

/// What will go, for how long, and what it may reveal. Each list stops at `lines_max`.
pub fn summarise(
    source: &Source,
    lane: Lane,
    lines_max: usize,
    out: &mut impl Write,
) -> io::Result<()> {
    let (name, lines) = (printable(&source.name), Lines(lines_max));
    match (source.folder(), source.size()) {
        (None, None) => writeln!(out, "To publish: a pipe of unknown size, named \"{name}\"")?,
        (None, Some(size)) => writeln!(out, "To publish: \"{name}\", {}", ByteSize(size))?,
        (Some(survey), _) => {
            let manifest = &survey.manifest;
            let files: Vec<_> =
                manifest.entries().iter().filter(|entry| entry.size().is_some()).collect();
            let size = ByteSize(manifest.stream_bytes());
            let (count, noun) = (files.len(), if files.len() == 1 { "file" } else { "files" });
            writeln!(out, "To publish: the folder \"{name}\", {count} {noun}, {size}")?;
            lines.write(out, files.iter().map(|entry| printable(manifest.path(entry))))?;
        }
    }
    list_skipped(source, lines_max, out)?;
    match source.size() {
        Some(size) => {
            let time = humantime::format_duration(publish_time(size, lane));
            writeln!(out, "Time: about {time} on the {lane} lane")?;
            report_details(source, lines, out)?;
        }
        None => {
            writeln!(out, "Speed: about {}/s on the {lane} lane", ByteSize(publish_rate(lane)))?;
            writeln!(out, "Not checked for location, author or device details: a pipe")?;
        }
    }
    writeln!(out, "Publishing cannot be undone. Whoever has the key can read all this, names too.")
}

pub fn list_skipped(source: &Source, lines_max: usize, out: &mut impl Write) -> io::Result<()> {
    let Some(survey) = source.folder().filter(|survey| !survey.skipped.is_empty()) else {
        return Ok(());
    };
    writeln!(out, "Skipped:")?;
    let skipped = survey.skipped.iter();
    Lines(lines_max).write(
        out,
        skipped.map(|entry| format!("{} ({})", printable_path(&entry.path), entry.reason)),
    )
}

fn report_details(source: &Source, lines: Lines, out: &mut impl Write) -> io::Result<()> {
    // Each detail once, with its first file and a count, since a camera repeats itself.
    let mut findings = BTreeMap::<_, (String, u64)>::new();
    let mut unchecked = BTreeMap::<String, u64>::new();
    let mut partial = Vec::new();
    let mut examine = |path: &Path| {
        let name = printable_path(
            path.strip_prefix(source.path().parent().unwrap_or(path)).unwrap_or(path),
        );
        let Ok(report) = open_surveyed(path).map(inspect) else { return partial.push(name) };
        for finding in report.findings {
            findings.entry(finding).or_insert_with(|| (name.clone(), 0)).1 += 1;
        }
        match report.coverage {
            Coverage::Checked => {}
            Coverage::Partial => partial.push(name),
            Coverage::NotChecked => {
                let ending =
                    path.extension().map(|ending| printable(ending.as_bytes()).to_lowercase());
                let format = ending.map_or("no extension".into(), |ending| format!(".{ending}"));
                *unchecked.entry(format).or_default() += 1;
            }
        }
    };
    source.files().for_each(|path| examine(&path));

    if !findings.is_empty() {
        writeln!(
            out,
            "These details could identify you or a source. They will be published as they are:"
        )?;
        lines.write(
            out,
            findings.iter().map(|(finding, (name, count))| {
                let others =
                    if *count > 1 { format!(" and {} more", count - 1) } else { String::new() };
                format!("{:?}, {} (in {name}{others})", finding.topic, finding.detail)
            }),
        )?;
    }
    if !partial.is_empty() {
        writeln!(out, "Only partly checked, being damaged, encrypted or very large:")?;
        lines.write(out, partial.into_iter())?;
    }
    if !unchecked.is_empty() {
        writeln!(out, "Formats not checked:")?;
        lines.write(out, unchecked.iter().map(|(format, count)| format!("{format} ({count})")))?;
    }
    writeln!(
        out,
        "Only JPEG, MP4, PDF and zip-based Office files are checked, and no check finds everything."
    )
}

/// A publish downloads two randomizer bytes for each byte that it uploads.
fn publish_rate(lane: Lane) -> u64 {
    lane.up_rate().min(lane.down_rate() / 2)
}

/// The first stack's randomizers must arrive whole before anything can go up.
pub fn publish_time(size: u64, lane: Lane) -> Duration {
    let first_randomizers = 2 * STRIPE_DATA_BYTES as u64 / lane.down_rate();
    let seconds = size / publish_rate(lane) + first_randomizers + 2;
    Duration::from_secs(if seconds > 600 { seconds.next_multiple_of(60) } else { seconds })
}
