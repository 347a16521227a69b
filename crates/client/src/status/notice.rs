//! What a user is told, in a form that the page can put into any language.

use std::{collections::BTreeMap, fmt};

use serde::Serialize;
use shelf_net::obstacle::Obstacle;

/// The commands print `text`. The page shows the message `code` of its catalogue, with `args`.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize)]
pub struct Notice {
    /// None if the catalogue has no message for it. The page then shows the text.
    pub code: Option<&'static str>,
    pub args: BTreeMap<&'static str, Argument>,
    /// In English, to follow "error: " or "warning: ".
    pub text: String,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
#[serde(untagged)]
pub enum Argument {
    Count(usize),
    Text(String),
    Notice(Notice),
}

impl Notice {
    pub fn new(code: &'static str, text: impl Into<String>) -> Self {
        Self { code: Some(code), ..Self::uncoded(text) }
    }

    pub fn uncoded(text: impl Into<String>) -> Self {
        Self { text: text.into(), ..Self::default() }
    }

    pub fn with(mut self, name: &'static str, value: impl Into<Argument>) -> Self {
        self.args.insert(name, value.into());
        self
    }

    /// With `second` on the next line.
    pub fn above(self, second: Self) -> Self {
        let both = Self::new("warning-both", format!("{self}\n{second}"));
        both.with("first", self).with("second", second)
    }
}

impl From<&Obstacle> for Notice {
    fn from(Obstacle { text, code, args, .. }: &Obstacle) -> Self {
        let args = args.iter().map(|(name, value)| (*name, value.clone().into())).collect();
        Self { code: *code, args, text: text.clone() }
    }
}

impl fmt::Display for Notice {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str(&self.text)
    }
}

impl From<usize> for Argument {
    fn from(count: usize) -> Self {
        Self::Count(count)
    }
}

impl From<String> for Argument {
    fn from(text: String) -> Self {
        Self::Text(text)
    }
}

impl From<Notice> for Argument {
    fn from(notice: Notice) -> Self {
        Self::Notice(notice)
    }
}
