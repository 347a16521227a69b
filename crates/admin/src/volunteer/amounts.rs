//! Sizes and rates, as people type them.

use bytesize::ByteSize;
use serde::{Deserialize, Deserializer, de::Error};

const MBIT: u64 = 125_000;
/// 800 Gbit/s, the fastest port that is sold.
const RATE_MAX: u64 = 800_000 * MBIT;
const PLAN_HINT: &str = "As a bandwidth, write a plan's traffic like \"2TB/month\"";

/// A number of bytes, such as `500 GB` or `64MiB`.
pub fn parse_size(text: &str) -> Result<u64, String> {
    let size = text.replace(char::is_whitespace, " ").parse::<ByteSize>().map(|size| size.0);
    size.map_err(|_| format!("{text:?} is not a size. Write it like \"500 GB\" or \"64 MiB\""))
}

/// Bytes a second, from `100 Mbit/s`, `100 Mbps`, `12 MB/s` or a bare number of bytes.
///
/// It refuses what looks like a hosting plan's traffic for a month.
pub fn parse_rate(text: &str) -> Result<u64, String> {
    let rate = parse_any_rate(text);
    if rate.as_ref().is_ok_and(|rate| is_size(text) || *rate > RATE_MAX) {
        return Err(format!(
            "{text:?} is not a line's speed. Write a speed like \"100Mbit/s\" or \"12MB/s\". \
             {PLAN_HINT}"
        ));
    }
    rate
}

/// As [`parse_rate`], but settings may have any speed, or a size that a line can send in a second.
pub fn parse_stored_rate(text: &str) -> Result<u64, String> {
    let rate = parse_any_rate(text)?;
    if is_size(text) && rate >= RATE_MAX { parse_rate(text) } else { Ok(rate) }
}

fn is_size(text: &str) -> bool {
    text.trim_end().ends_with('B')
}

fn parse_any_rate(text: &str) -> Result<u64, String> {
    let unclear = || {
        format!("{text:?} is not a clear rate. Write \"100 Mbit/s\" or \"12 MB/s\". {PLAN_HINT}")
    };
    let text = text.trim();
    let amount = text.strip_suffix("/s").unwrap_or(text);
    let lower = amount.to_ascii_lowercase();
    let bits =
        amount.strip_suffix("bps").or(lower.strip_suffix("bit")).or(lower.strip_suffix("bits"));
    match bits {
        Some(bits) => parse_size(bits).map(|bits| bits / 8).map_err(|_| unclear()),
        // "Mb" may mean bits or bytes, and the wrong guess would send eight times the limit.
        None if amount.ends_with('B') || amount.parse::<u64>().is_ok() => {
            parse_size(amount).map_err(|_| unclear())
        }
        None => Err(unclear()),
    }
}

/// Text that [`parse_size`] reads back exactly.
pub fn exact_size(bytes: u64) -> String {
    let units = [
        ("TB", 1_000_000_000_000),
        ("GiB", 1 << 30),
        ("GB", 1_000_000_000),
        ("MiB", 1 << 20),
        ("MB", 1_000_000),
    ];
    let (name, unit) =
        units.into_iter().find(|(_, unit)| bytes.is_multiple_of(*unit)).unwrap_or(("B", 1));
    format!("{} {name}", bytes / unit)
}

/// Text that [`parse_rate`] reads back exactly.
pub fn exact_rate(bytes_per_second: u64) -> String {
    if bytes_per_second.is_multiple_of(MBIT) {
        format!("{} Mbit/s", bytes_per_second / MBIT)
    } else {
        format!("{}/s", exact_size(bytes_per_second))
    }
}

/// A rate for people to read, in bits as ports are sold.
pub fn rough_rate(bytes_per_second: u64) -> String {
    match bytes_per_second as f64 / 125_000.0 {
        megabits if megabits >= 1000.0 => format!("{:.1} Gbit/s", megabits / 1000.0),
        megabits => format!("{megabits:.1} Mbit/s"),
    }
}

#[derive(Deserialize)]
#[serde(untagged, expecting = "an amount in quotes, such as \"500 GB\" or \"100 Mbit/s\"")]
enum Written {
    Number(u64),
    Text(String),
}

pub fn read<'de, D: Deserializer<'de>, T>(
    from: D,
    parse: fn(&str) -> Result<T, String>,
) -> Result<T, D::Error> {
    let text = match Written::deserialize(from)? {
        Written::Number(number) => number.to_string(),
        Written::Text(text) => text,
    };
    parse(&text).map_err(D::Error::custom)
}

pub fn size<'de, D: Deserializer<'de>, T: TryFrom<u64>>(from: D) -> Result<T, D::Error> {
    read(from, parse_size)?.try_into().map_err(|_| D::Error::custom("the size is too large"))
}

pub fn some_size<'de, D: Deserializer<'de>>(from: D) -> Result<Option<u64>, D::Error> {
    read(from, parse_size).map(Some)
}

pub fn rate<'de, D: Deserializer<'de>>(from: D) -> Result<Option<u64>, D::Error> {
    read(from, parse_stored_rate).map(Some)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn bits_are_never_taken_for_bytes() {
        for text in ["80 Mbit/s", "80mbit", " 80 Mbps ", "0.08 Gbit/s", "10 MB/s", "10000000"] {
            assert_eq!(parse_rate(text), Ok(10_000_000), "{text}");
        }
        for text in ["80 Mb/s", "80mb", "80M", "fast", "", "-1 MB/s"] {
            assert!(parse_rate(text).is_err(), "{text}");
        }
    }

    #[test]
    fn a_months_traffic_is_no_rate() {
        for text in ["2TB", " 2 TB ", "2000GB", "2TB/s", "2000000000000"] {
            assert!(parse_rate(text).is_err_and(|it| it.contains("\"2TB/month\"")), "{text}");
        }
        for text in ["12MB", "1 GiB", "16 Tbit/s"] {
            assert!(parse_rate(text).is_err_and(|it| it.contains("Mbit/s")), "{text}");
        }
        assert_eq!(parse_stored_rate("12 MB"), Ok(12_000_000));
        assert_eq!(parse_stored_rate("16000000 Mbit/s"), Ok(2_000_000_000_000));
    }

    #[test]
    fn any_kind_of_space_may_stand_before_a_unit() {
        for space in ['\u{a0}', '\u{202f}', '\u{2009}', '\u{3000}'] {
            assert_eq!(parse_size(&format!("64{space}MiB{space}")), Ok(64 << 20));
            assert_eq!(parse_rate(&format!("8{space}Mbit/s")), Ok(1_000_000));
            assert!(parse_size(&format!("1{space}500{space}GB")).is_err());
        }
    }

    #[test]
    fn written_amounts_read_back_exactly() {
        for amount in [1, 125_000, 1_234_567, 64 << 20, 270_000_000_000, (4 << 40) + 1] {
            assert_eq!(parse_size(&exact_size(amount)), Ok(amount));
            assert_eq!(parse_stored_rate(&exact_rate(amount)), Ok(amount));
        }
    }
}
