//! The name of servers that could be lost together, such as those of one hosting company.

use std::{fmt, str::FromStr};

use serde::{Deserialize, Serialize};

const LETTERS_MAX: usize = 30;

/// A name in small letters and digits, so that people who type it alike agree.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub struct Zone([u8; LETTERS_MAX]);

/// Why a text names no zone.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum BadZone {
    #[error("a zone needs a name, such as that of the hosting company")]
    Empty,
    #[error("write the zone with the letters a to z, without accents")]
    Letters,
    #[error("a zone has at most {LETTERS_MAX} letters and digits")]
    Long,
}

/// Case, spaces and punctuation do not count.
impl FromStr for Zone {
    type Err = BadZone;

    fn from_str(text: &str) -> Result<Self, BadZone> {
        let mut name = [0; LETTERS_MAX];
        for (place, letter) in text.chars().filter(|it| it.is_alphanumeric()).enumerate() {
            let letter = u8::try_from(letter).ok().filter(u8::is_ascii).ok_or(BadZone::Letters)?;
            *name.get_mut(place).ok_or(BadZone::Long)? = letter.to_ascii_lowercase();
        }
        if name[0] == 0 { Err(BadZone::Empty) } else { Ok(Self(name)) }
    }
}

impl TryFrom<String> for Zone {
    type Error = BadZone;

    fn try_from(text: String) -> Result<Self, BadZone> {
        text.parse()
    }
}

impl From<Zone> for String {
    fn from(zone: Zone) -> Self {
        zone.0.into_iter().take_while(|it| *it != 0).map(char::from).collect()
    }
}

impl fmt::Display for Zone {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(&String::from(*self))
    }
}

impl fmt::Debug for Zone {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(self, f)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_name_is_one_zone_however_it_is_typed_or_the_error_says_why_not() {
        let name = |text: &str| text.parse::<Zone>().map(String::from);
        for typed in ["DigitalOcean", " digital  ocean\r\n", "\u{feff}“Digital\u{a0}Ocean”."] {
            assert_eq!(name(typed).as_deref(), Ok("digitalocean"));
        }
        assert_eq!(name("1&1").as_deref(), Ok("11"));
        assert_eq!(name(" - "), Err(BadZone::Empty));
        assert_eq!(name("H\u{435}tzner"), Err(BadZone::Letters));
        assert_eq!(name(&"a".repeat(31)), Err(BadZone::Long));
    }
}
