//! The summary for programs. `docs/reference/identifying-details.md` describes its fields.

use std::{
    cell::{Cell, RefCell},
    io::{self, Write},
};

use serde::{Serialize, Serializer, ser::SerializeMap};
use serde_json::json;
use shelf_format::printable::{printable, printable_path};
use shelf_sdk::{Cost, source::Source};

use super::{Pace, Tally, names_with_keys, tally::next_step, videos, with_reports};
use shelf_inspect::{Coverage, Detail, Report, Unread};

const VERSION: u32 = 1;

/// Writes one JSON object. Each file is written as soon as it is checked.
///
/// Of the files with no detail, gap or error it lists `plain_max`. `unlisted` then counts the rest
/// of them that were not checked.
pub fn write_json(
    source: &Source,
    pace: Pace,
    cost: Option<&Cost>,
    plain_max: usize,
    out: &mut impl Write,
) -> io::Result<()> {
    let mut serializer = serde_json::Serializer::new(&mut *out);
    let mut object = serializer.serialize_map(None)?;
    object.serialize_entry("version", &VERSION)?;
    object.serialize_entry("name", &printable(&source.name))?;
    object.serialize_entry("bytes", &source.size())?;
    object.serialize_entry("seconds", &source.size().map(|size| pace.publish(size).0.as_secs()))?;
    let cost = cost.map(|cost| {
        json!({
            "bytes": cost.due_bytes(), "leaves_bytes": cost.leaves_bytes(), "fits": cost.fits(),
            "text": cost.to_string(),
        })
    });
    object.serialize_entry("cost", &cost)?;
    let index = source
        .indexed()
        .map(|(counts, bytes)| json!({"bytes": bytes, "not_indexed": counts.unread}));
    object.serialize_entry("index", &index)?;
    let skipped = source.folder().into_iter().flat_map(|survey| &survey.skipped);
    let skipped = skipped.map(
        |entry| json!({"name": printable_path(&entry.path), "reason": entry.reason.to_string()}),
    );
    object.serialize_entry("skipped", &skipped.collect::<Vec<_>>())?;
    object.serialize_entry("with_keys", &Vec::from_iter(names_with_keys(source)))?;

    let files =
        Files { source, tally: RefCell::new(Tally::new(0)), plain_max, unlisted: Cell::new(0) };
    object.serialize_entry("files", &files)?;
    if files.unlisted.get() > 0 {
        object.serialize_entry("unlisted", &files.unlisted)?;
    }
    let tally = files.tally.into_inner();
    if tally.fast_videos.count > 0 {
        let videos = json!({
            "files": tally.fast_videos.count, "visit_rate": videos::visit_rate(),
            "warning": videos::warning(), "next_step": videos::next_step(),
        });
        object.serialize_entry("fast_videos", &videos)?;
    }
    let kinds = tally.kinds.into_iter().map(|(kind, tally)| {
        let mut row = json!({"topic": kind.topic(), "kind": kind.label(), "values": tally.values(), "files": tally.files});
        if let Some(step) = next_step(kind) {
            row["next_step"] = step.into();
        }
        row
    });
    object.serialize_entry("kinds", &kinds.collect::<Vec<_>>())?;
    object.end()?;
    writeln!(out)
}

/// Checks the files as it is serialised, and counts their details.
struct Files<'a> {
    source: &'a Source,
    tally: RefCell<Tally>,
    plain_max: usize,
    unlisted: Cell<usize>,
}

impl Serialize for Files<'_> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        // A pipe can be read only once, so it is listed as not checked.
        let pipe = self.source.size().is_none();
        let pipe = pipe.then(|| (printable(&self.source.name), Ok(Report::default())));
        let file = |(name, report): (String, io::Result<Report>)| {
            self.tally.borrow_mut().add(&name, &report);
            let coverage = report.as_ref().map_or(Coverage::Unreadable, Report::coverage);
            let error = report.as_ref().err().map(ToString::to_string);
            let Report { format, details, unread, video_rate } = report.unwrap_or_default();
            File { name, coverage, format, error, details, unread, video_rate }
        };
        let mut plain = 0;
        let is_listed = |file: &File| {
            let is_plain =
                file.details.is_empty() && file.unread.is_empty() && file.error.is_none();
            plain += usize::from(is_plain);
            let is_listed = !is_plain || plain <= self.plain_max;
            self.unlisted
                .update(|it| it + usize::from(!is_listed && file.coverage == Coverage::NotChecked));
            is_listed
        };
        with_reports(self.source, |all| {
            serializer.collect_seq(all.chain(pipe).map(file).filter(is_listed))
        })
    }
}

#[derive(Serialize)]
struct File {
    name: String,
    coverage: Coverage,
    format: Option<&'static str>,
    error: Option<String>,
    details: Vec<Detail>,
    unread: Vec<Unread>,
    #[serde(skip_serializing_if = "Option::is_none")]
    video_rate: Option<u64>,
}
