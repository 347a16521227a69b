//! The `name: value` lines between two `---` at the very start of a Markdown file.

/// The fields that an article shows or obeys.
const KNOWN: [&str; 5] = ["title", "author", "date", "lang", "dir"];

/// A file's front matter.
#[derive(Default)]
pub struct FrontMatter<'a> {
    fields: Vec<(&'a str, String)>,
    /// Whether it has comments or other fields.
    pub has_more: bool,
}

impl<'a> FrontMatter<'a> {
    /// The front matter, and the text after it. Lines that may be prose between two rules are none.
    ///
    /// The parser's own option would also swallow text between two rules further down.
    pub fn split(text: &'a str) -> Option<(Self, &'a str)> {
        let mut lines = text.split_inclusive('\n');
        let mut used = lines.next().filter(|line| line.trim_end() == "---")?.len();
        let mut this = Self::default();
        for line in lines {
            used += line.len();
            match (line.trim(), this.fields.last_mut()) {
                ("---", _) => {
                    let all = this.fields.len();
                    this.fields.retain(|(name, _)| KNOWN.contains(name));
                    this.has_more |= this.fields.len() < all;
                    return (!this.fields.is_empty()).then(|| (this, &text[used..]));
                }
                ("", _) => {}
                _ if line.starts_with('#') => this.has_more = true,
                // A list's item, or a further line of a value.
                (more, Some((_, value))) if line.starts_with([' ', '\t', '-']) => {
                    let (gap, more) = more.strip_prefix("- ").map_or((" ", more), |it| (", ", it));
                    value.extend([if value.is_empty() { "" } else { gap }, unquoted(more)]);
                }
                (line, _) => {
                    let is_name = |it: char| it.is_ascii_alphanumeric() || "_-".contains(it);
                    let (name, value) = line.split_once(':').filter(|(name, _)| {
                        name.starts_with(char::is_lowercase) && name.chars().all(is_name)
                    })?;
                    let is_block = value.trim().chars().all(|it| ">|+-".contains(it));
                    this.fields
                        .push((name, if is_block { "" } else { unquoted(value.trim()) }.into()));
                }
            }
        }
        None
    }

    /// Every value of a field, joined.
    pub fn get(&self, wanted: &str) -> Option<String> {
        let named = self.fields.iter().filter(|(name, value)| *name == wanted && !value.is_empty());
        Some(Vec::from_iter(named.map(|(_, value)| &**value)).join(", "))
            .filter(|it| !it.is_empty())
    }
}

fn unquoted(value: &str) -> &str {
    let within = |quote| value.strip_prefix(quote)?.strip_suffix(quote);
    within('"').or(within('\'')).unwrap_or(value)
}
