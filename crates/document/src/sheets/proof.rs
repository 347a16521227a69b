//! Reads a formatted number back, so that no fault of the library shows another.

use ssfmt::{FormatOptions, NumberFormat, Section, ast::FormatPart};

use super::codes::GENERAL;

/// Spreadsheets keep no more.
const DIGITS_MAX: usize = 15;

/// A format without its words, whose digits would be taken for the number's.
pub struct Bare(NumberFormat);

impl Bare {
    pub fn of(format: &NumberFormat) -> Self {
        let mut sections = format.sections().to_vec();
        for part in sections.iter_mut().flat_map(|it| &mut it.parts) {
            if matches!(
                part,
                FormatPart::Literal(_) | FormatPart::EscapedLiteral(_) | FormatPart::Locale(_)
            ) {
                *part = FormatPart::Literal(" ".into());
            }
        }
        Self(NumberFormat::from_sections(sections))
    }

    /// Whether what the library makes of `number` is right to its last digit.
    pub fn spells(&self, number: f64, options: &FormatOptions) -> bool {
        let (Some(section), Ok(shown)) =
            (section(&self.0, number), self.0.try_format(number, options))
        else {
            return false;
        };
        let (parts, mut meant) = (&section.parts, number.abs());
        // A comma with no digit after it stands for thousands.
        let mut is_before_digit = false;
        for part in parts.iter().rev() {
            match part {
                FormatPart::Percent => meant *= 100.0,
                FormatPart::ThousandsSeparator if !is_before_digit => meant /= 1000.0,
                FormatPart::Digit(_) | FormatPart::Fraction { .. } => is_before_digit = true,
                FormatPart::DecimalPoint => is_before_digit = false,
                _ => {}
            }
        }
        let read = if parts.iter().any(|it| matches!(it, FormatPart::Fraction { .. })) {
            fraction(&shown)
        } else if shown.contains(is_digit)
            || parts.iter().any(|it| matches!(it, FormatPart::Digit(_)))
        {
            decimal(&shown)
        } else {
            return true;
        };
        read.is_some_and(|(value, step)| (value - meant).abs() <= 0.5001 * step + meant * 1e-14)
    }
}

/// Whether `shown` has all the letters and currency signs that the format puts around `number`.
pub fn has_words(format: &NumberFormat, number: f64, shown: &str) -> bool {
    let parts = section(format, number).into_iter().flat_map(|it| &it.parts);
    let words = parts.flat_map(|part| match part {
        FormatPart::Literal(words) | FormatPart::EscapedLiteral(words) => words.chars(),
        _ => "".chars(),
    });
    let mut shown = shown.chars();
    words
        .filter(|it| (it.is_alphabetic() || *it == '$' || !it.is_ascii()) && !it.is_whitespace())
        .all(|letter| GENERAL.contains(letter) || shown.any(|it| it == letter))
}

fn section(format: &NumberFormat, number: f64) -> Option<&Section> {
    let all = format.sections();
    if all.iter().any(|it| it.condition.is_some()) {
        return all
            .iter()
            .find(|it| it.condition.is_none_or(|it| it.evaluate(number)))
            .or(all.last());
    }
    all.get(if number == 0.0 { 2 } else { usize::from(number < 0.0) }).or(all.first())
}

/// How many signs of a debt it has. The dash in `15,-` and the brackets in `15 (EUR)` are none.
pub fn signs(shown: &str) -> usize {
    let before = shown.split(is_digit).next().unwrap_or_default();
    let after = shown.rsplit(is_digit).next().unwrap_or_default();
    before.matches(['-', '−']).count()
        + usize::from(
            before.matches('(').count() > before.matches(')').count() && after.contains(')'),
        )
        + usize::from(after.trim_start().starts_with(['-', '−']))
}

fn is_digit(it: char) -> bool {
    it.is_ascii_digit()
}

/// Its size, and the worth of its last digit.
fn decimal(shown: &str) -> Option<(f64, f64)> {
    let shown = shown.replace([' ', ',', '%'], "");
    let (digits, power) = shown.split_once(['E', 'e']).unwrap_or((&shown, "0"));
    let (whole, decimals) = digits.split_once('.').unwrap_or((digits, ""));
    let digits = ["0", whole.trim_start_matches('-'), decimals].concat();
    let step = 10_f64.powf(power.parse::<f64>().ok()? - decimals.len() as f64);
    (digits.trim_matches('0').len() <= DIGITS_MAX)
        .then_some((digits.parse::<f64>().ok()? * step, step))
}

fn fraction(shown: &str) -> Option<(f64, f64)> {
    let numbers = shown.split(|it| !is_digit(it)).filter_map(|it| it.parse::<f64>().ok());
    match Vec::from_iter(numbers)[..] {
        [whole] => Some((whole, 1.0)),
        [above, below @ (1.0..)] => Some((above / below, 1.0 / below)),
        [whole, above, below @ (1.0..)] => Some((whole + above / below, 1.0 / below)),
        _ => None,
    }
}
