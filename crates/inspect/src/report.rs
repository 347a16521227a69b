//! What the check says about one file.

use std::fmt;

use serde::{Deserialize, Serialize, Serializer, ser::SerializeStruct};

/// The details found in one file, and the parts of it that were not read.
#[derive(Clone, Debug, Default)]
pub struct Report {
    /// The format's name, or `None` if the check does not know it.
    pub format: Option<&'static str>,
    /// Each distinct detail once, the most telling kinds first.
    pub details: Vec<Detail>,
    /// Empty only if nothing was skipped.
    pub unread: Vec<Unread>,
    /// If the file is an MP4 or QuickTime video that says how long it plays: its bytes a second.
    pub video_rate: Option<u64>,
}

impl Report {
    /// How much of the file was searched.
    pub fn coverage(&self) -> Coverage {
        match self.format {
            None => Coverage::NotChecked,
            Some(_) if self.unread.is_empty() => Coverage::Checked,
            Some(_) => Coverage::Partial,
        }
    }
}

/// How much of a file was searched.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Coverage {
    /// Every part was searched, or is content.
    Checked,
    /// Some parts are [`Unread`].
    Partial,
    /// The format is unknown.
    NotChecked,
    /// Opening or reading the file failed, so there is no [`Report`].
    Unreadable,
}

/// One thing that could identify somebody.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Detail {
    /// What it is.
    pub kind: Kind,
    /// Whole, on one line, and safe for a terminal.
    pub value: String,
    /// Where in the file it was first seen, safe for a terminal. Empty for the file itself.
    pub part: String,
}

impl Serialize for Detail {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let mut fields = serializer.serialize_struct("Detail", 4)?;
        fields.serialize_field("topic", &self.kind.topic())?;
        fields.serialize_field("kind", self.kind.label())?;
        fields.serialize_field("value", &self.value)?;
        fields.serialize_field("part", &self.part)?;
        fields.end()
    }
}

/// What a detail is about.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Topic {
    /// Text, picture or sound that somebody meant to remove, and only hid.
    Covered,
    /// Where somebody was.
    Location,
    /// Who made or handled the file.
    Person,
    /// What it was made with.
    Device,
    /// Times, ids and free text.
    Other,
}

/// Defines [`Kind`] from one line for each kind.
macro_rules! kinds {
    ($($name:ident: $topic:ident, $label:literal;)*) => {
        /// The kinds of detail, in the order in which a summary lists them.
        #[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
        pub enum Kind {
            $(#[doc = $label] $name,)*
        }

        impl Kind {
            /// The name that users see.
            pub fn label(self) -> &'static str {
                match self { $(Self::$name => $label,)* }
            }

            /// What details of this kind are about.
            pub fn topic(self) -> Topic {
                match self { $(Self::$name => Topic::$topic,)* }
            }
        }
    };
}

kinds! {
    CoveredText: Covered, "covered text";
    HiddenMedia: Covered, "hidden picture or sound";
    Position: Location, "GPS position";
    Place: Location, "place";
    NetworkAddress: Location, "network address";
    Author: Person, "author";
    Editor: Person, "last handled by";
    Commenter: Person, "comment or change by";
    Owner: Person, "owner";
    Correspondent: Person, "sender or recipient";
    Person: Person, "person named";
    MailAddress: Person, "mail address";
    Account: Person, "account";
    Folder: Person, "folder path";
    Organisation: Person, "organisation";
    Copyright: Person, "copyright";
    UnshownText: Other, "words that no page shows";
    Serial: Device, "serial number";
    Computer: Device, "computer or printer";
    Model: Device, "make or model";
    Software: Device, "software";
    TimeZone: Location, "time zone";
    Time: Other, "time";
    Id: Other, "document id";
    Text: Other, "other text";
}

/// A part of a file that was not fully searched.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Unread {
    /// Where in the file it is, safe for a terminal. Empty for the file itself.
    pub part: String,
    /// Why.
    pub reason: Reason,
}

/// Why a part was not fully searched.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Reason {
    /// The check does not know its format.
    UnknownFormat,
    /// A track of timed data or text beside a video's picture and sound.
    DataTrack,
    /// It does not follow its format.
    Damaged,
    /// It needs a password.
    Encrypted,
    /// It is past the limit on memory or work.
    TooLarge,
    /// It is past the limit on files within files.
    TooDeep,
    /// It holds more details or unread parts than a report lists.
    TooMany,
    /// The check crashed on it, or ran out of time or memory.
    BrokeOff,
    /// A page could not be drawn in full, or something may or may not cover its text.
    NotDrawn,
}

impl fmt::Display for Reason {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        out.write_str(match self {
            Self::UnknownFormat => "in a format that is not checked",
            Self::DataTrack => "may hold a GPS trail",
            Self::Damaged => "damaged",
            Self::Encrypted => "encrypted",
            Self::TooLarge => "too large",
            Self::TooDeep => "nested too deeply",
            Self::TooMany => "more than can be listed",
            Self::BrokeOff => "the check broke off",
            Self::NotDrawn => "could not be examined for covered text",
        })
    }
}

/// A parser's error. Failures of the disk itself are kept apart, by `input::Disk`.
impl From<std::io::Error> for Reason {
    fn from(_: std::io::Error) -> Self {
        Self::Damaged
    }
}
