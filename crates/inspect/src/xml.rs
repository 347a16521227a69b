//! XML: XMP packets, and the properties, comments and tracked changes of Office files.

use quick_xml::{Reader, escape::unescape, events::Event};

use super::{
    Coverage, Report,
    Topic::{self, Author, Device, Location},
};

/// What an element or attribute of this name holds.
fn meaning(local_name: &str) -> Option<(Topic, &'static str)> {
    Some(match local_name {
        "GPSLatitude" | "GpsLatitude" => (Location, "GPS latitude"),
        "GPSLongitude" | "GpsLongitude" => (Location, "GPS longitude"),
        "GPSCoordinates" => (Location, "GPS position"),
        "City" | "State" | "Country" | "Location" | "Sublocation" => (Location, "place"),
        "creator" | "initial-creator" | "Author" | "Artist" | "OwnerName" => (Author, "author"),
        "author" | "displayName" | "userName" => (Author, "comment or change by"),
        "lastModifiedBy" | "printed-by" => (Author, "last handled by"),
        "Company" | "Manager" => (Author, "organisation"),
        "rights" => (Author, "copyright"),
        "Make" => (Device, "make"),
        "Model" => (Device, "model"),
        "SerialNumber" | "BodySerialNumber" | "LensSerialNumber" => (Device, "serial number"),
        "CreatorTool" | "Producer" | "Application" | "generator" => (Device, "software"),
        _ => return None,
    })
}

pub fn scan(bytes: &[u8], report: &mut Report) {
    let Some(start) = memchr::memchr(b'<', bytes) else { return };
    let text = String::from_utf8_lossy(&bytes[start..]);
    let mut reader = Reader::from_str(&text);
    reader.config_mut().check_end_names = false;
    reader.config_mut().allow_unmatched_ends = true;
    // The innermost element of interest. XMP nests the values in lists below it.
    let mut inside = None;
    let mut value = String::new();
    loop {
        let Ok(event) = reader.read_event() else {
            report.coverage = Coverage::Partial;
            return;
        };
        match &event {
            Event::Start(element) | Event::Empty(element) => {
                let is_author_list = element.local_name().as_ref() == "cmAuthor";
                // Checking for repeated attributes can take quadratic time.
                for attribute in element.attributes().with_checks(false).map_while(Result::ok) {
                    let name = attribute.key.local_name();
                    let name = if is_author_list && name.as_ref() == "name" {
                        "author"
                    } else {
                        name.as_ref()
                    };
                    if let Some(meaning) = meaning(name) {
                        add(report, meaning, &attribute.value);
                    }
                }
                if matches!(event, Event::Start(_)) {
                    inside = meaning(element.local_name().as_ref()).or(inside);
                }
            }
            Event::Text(part) if inside.is_some() => value.push_str(&part.xml10_content()),
            Event::CData(part) if inside.is_some() => value.push_str(&part.xml10_content()),
            Event::GeneralRef(name) if inside.is_some() => {
                value.extend(["&", &name.xml10_content(), ";"])
            }
            Event::End(element) => {
                if let Some(meaning) = inside {
                    add(report, meaning, &std::mem::take(&mut value));
                }
                inside = inside.filter(|_| meaning(element.local_name().as_ref()).is_none());
            }
            Event::Eof => return,
            _ => {}
        }
    }
}

fn add(report: &mut Report, (topic, label): (Topic, &str), escaped: &str) {
    report.add(topic, label, &unescape(escaped).unwrap_or(escaped.into()));
}
