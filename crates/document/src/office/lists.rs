//! The numbers before a list's items, which files leave to the program to count.

pub const LEVELS: usize = 10;

/// How one level of a list is numbered.
#[derive(Clone, Default)]
pub struct Numbering {
    /// By Word's name for it, or OpenDocument's.
    pub digits: String,
    /// Such as `%1.%2)`, with the numbers of the first two levels.
    pub pattern: String,
    pub start: u32,
}

/// Each level's last number.
#[derive(Clone, Copy, Default)]
pub struct Counter([Option<u32>; LEVELS]);

impl Counter {
    /// The label of the next item at `level`, which is below [`LEVELS`].
    pub fn next(
        &mut self,
        list: &[Numbering; LEVELS],
        level: usize,
        restart: Option<u32>,
    ) -> String {
        let next = restart.or(self.0[level].map(|last| last.saturating_add(1)));
        self.0[level..].fill(None);
        self.0[level] = next;
        let mut label = list[level].pattern.clone();
        for (at, numbering) in list.iter().enumerate().take(level + 1).rev() {
            let number = *self.0[at].get_or_insert(numbering.start);
            label = label.replace(&format!("%{}", at + 1), &spelled(number, &numbering.digits));
        }
        label
    }
}

/// On a slide, each item names a scheme such as `alphaLcParenR`, and its list's first number.
#[derive(Default)]
pub struct SlideList {
    /// By level, the scheme and start of the last item, and its number.
    last: [Option<((String, u32), u32)>; LEVELS],
}

impl SlideList {
    /// The label of the next paragraph. One without a `numbering` ends the list at its level.
    pub fn next(&mut self, level: usize, numbering: Option<(&str, u32)>) -> Option<String> {
        let level = level.min(LEVELS - 1);
        let last = self.last[level].take();
        self.last[level..].fill(None);
        let (scheme, start) = numbering?;
        let list = (scheme.to_owned(), start);
        let number = last.filter(|it| it.0 == list).map_or(start, |it| it.1.saturating_add(1));
        self.last[level] = Some((list, number));
        let (digits, signs) = scheme.split_at(scheme.find('P').unwrap_or(0));
        let number = spelled(
            number,
            match digits {
                "arabic" => "1",
                "alphaLc" => "lowerLetter",
                "alphaUc" => "upperLetter",
                "romanLc" => "i",
                "romanUc" => "I",
                _ => "other",
            },
        );
        Some(match signs {
            "ParenBoth" => format!("({number})"),
            "ParenR" => format!("{number})"),
            "Period" => format!("{number}."),
            _ => number,
        })
    }
}

pub fn spelled(number: u32, digits: &str) -> String {
    const ROMAN: [(u32, &str); 13] = [
        (1000, "m"),
        (900, "cm"),
        (500, "d"),
        (400, "cd"),
        (100, "c"),
        (90, "xc"),
        (50, "l"),
        (40, "xl"),
        (10, "x"),
        (9, "ix"),
        (5, "v"),
        (4, "iv"),
        (1, "i"),
    ];
    match (digits, number) {
        ("none" | "bullet" | "", _) => String::new(),
        ("decimal" | "1", _) => number.to_string(),
        ("decimalZero", _) => format!("{number:02}"),
        ("lowerLetter", 1..=260) | ("a", 1..=27) => char::from(b'a' + ((number - 1) % 26) as u8)
            .to_string()
            .repeat(number.div_ceil(26) as usize),
        ("upperLetter", 1..=260) | ("A", 1..=27) => spelled(number, "lowerLetter").to_uppercase(),
        ("lowerRoman" | "i", 0..4000) => match ROMAN.iter().find(|it| it.0 <= number) {
            Some((worth, letters)) => format!("{letters}{}", spelled(number - worth, digits)),
            None => String::new(),
        },
        ("upperRoman" | "I", 0..4000) => spelled(number, "i").to_uppercase(),
        // Its place in the list, where the program would spell that in another way.
        _ => format!("#{number}"),
    }
}
