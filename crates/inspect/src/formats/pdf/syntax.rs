//! PDF's values, read one after another from any point in a file.

use std::borrow::Cow;

use crate::{
    Reason::{Damaged, TooDeep, TooLarge},
    input::{Input, Result},
    metadata::hex,
};

const DEPTH_MAX: usize = 40;
const WINDOW_BYTES: u64 = 2 << 10;
/// The most that one top-level value may take in memory.
const VALUE_BYTES_MAX: usize = 8 << 20;

/// A value, with no more detail than the check needs.
pub enum Value {
    /// A number, a keyword or a stray delimiter.
    Word(Vec<u8>),
    /// A name, without its slash.
    Name(Vec<u8>),
    /// A string's bytes.
    String(Vec<u8>),
    /// The number of another object.
    Reference(u64),
    /// An array.
    Array(Vec<Value>),
    /// A dictionary.
    Dictionary(Dictionary),
}

impl Value {
    /// The value as a whole number.
    pub fn number(&self) -> Option<u64> {
        let Self::Word(word) = self else { return None };
        str::from_utf8(word).ok()?.parse().ok()
    }

    fn is_word(&self, expected: &[u8]) -> bool {
        matches!(self, Self::Word(word) if word == expected)
    }
}

/// Keys and their values, in the file's order.
#[derive(Default)]
pub struct Dictionary(pub Vec<(Vec<u8>, Value)>);

impl Dictionary {
    /// The value under `key`.
    pub fn get(&self, key: &str) -> Option<&Value> {
        self.0.iter().find(|(name, _)| name == key.as_bytes()).map(|(_, value)| value)
    }

    /// The name under `key`, or nothing.
    pub fn name(&self, key: &str) -> &[u8] {
        if let Some(Value::Name(name)) = self.get(key) { name } else { b"" }
    }
}

/// Reads values from the front of an input.
pub struct Parser<'a> {
    /// Everything from the start of `window` on.
    input: Input<'a>,
    window: Cow<'a, [u8]>,
    at: usize,
    room: usize,
}

impl<'a> Parser<'a> {
    /// A parser at the start of `input`.
    pub fn new(input: Input<'a>) -> Self {
        Self { input, window: Cow::default(), at: 0, room: 0 }
    }

    /// What has not been read yet.
    pub fn rest(&self) -> Result<Input<'a>> {
        self.input.after(self.at as u64)
    }

    /// The next value, or `None` at the end. A comment is a word that starts with `%`.
    pub fn next(&mut self) -> Result<Option<Value>> {
        self.room = VALUE_BYTES_MAX;
        let value = self.value(0);
        // Values take longer to build than their bytes suggest.
        self.input.spend((VALUE_BYTES_MAX - self.room) as u64)?;
        value
    }

    fn peek(&mut self) -> Result<Option<u8>> {
        if self.at == self.window.len() {
            self.input = self.rest()?;
            (self.window, self.at) = (self.input.up_to(WINDOW_BYTES).bytes()?, 0);
        }
        Ok(self.window.get(self.at).copied())
    }

    /// The next byte, if it is wanted.
    fn next_if(&mut self, wanted: impl Fn(u8) -> bool) -> Result<Option<u8>> {
        let byte = self.peek()?.filter(|&byte| wanted(byte));
        self.at += usize::from(byte.is_some());
        Ok(byte)
    }

    fn take_while(&mut self, wanted: impl Fn(u8) -> bool) -> Result<Vec<u8>> {
        let mut bytes = Vec::new();
        while let Some(byte) = self.next_if(&wanted)? {
            self.hold(1)?;
            bytes.push(byte);
        }
        Ok(bytes)
    }

    fn hold(&mut self, bytes: usize) -> Result {
        self.room = self.room.checked_sub(bytes).ok_or(TooLarge)?;
        Ok(())
    }

    fn value(&mut self, depth: usize) -> Result<Option<Value>> {
        if depth > DEPTH_MAX {
            return Err(TooDeep);
        }
        self.hold(size_of::<Value>())?;
        while self.next_if(is_space)?.is_some() {}
        if self.peek()? == Some(b'%') {
            return Ok(Some(Value::Word(self.take_while(|byte| !b"\r\n".contains(&byte))?)));
        }
        let Some(first) = self.next_if(|byte| !is_regular(byte))? else {
            let word = self.take_while(is_regular)?;
            return Ok((!word.is_empty()).then_some(Value::Word(word)));
        };
        Ok(Some(match first {
            b'/' => Value::Name(unescape_name(&self.take_while(is_regular)?)),
            b'(' => Value::String(self.literal()?),
            b'[' => Value::Array(self.list(b"]", depth)?),
            b'<' if self.next_if(|byte| byte == b'<')?.is_some() => {
                let mut values = self.list(b">>", depth)?.into_iter();
                let mut entries = Vec::new();
                while let Some(key) = values.next() {
                    let Value::Name(key) = key else { return Err(Damaged) };
                    entries.extend(values.next().map(|value| (key, value)));
                }
                Value::Dictionary(Dictionary(entries))
            }
            b'<' => {
                let digits = self.take_while(|byte| byte != b'>')?;
                self.next_if(|_| true)?;
                Value::String(hex(&digits))
            }
            b'>' if self.next_if(|byte| byte == b'>')?.is_some() => Value::Word(b">>".into()),
            other => Value::Word(vec![other]),
        }))
    }

    fn list(&mut self, end: &[u8], depth: usize) -> Result<Vec<Value>> {
        let mut values = Vec::new();
        loop {
            match self.value(depth + 1)?.ok_or(Damaged)? {
                value if value.is_word(end) => return Ok(values),
                value if value.is_word(b"endobj") => return Err(Damaged),
                value if value.is_word(b"R") => {
                    values.pop();
                    let object = values.pop().as_ref().and_then(Value::number).ok_or(Damaged)?;
                    values.push(Value::Reference(object));
                }
                Value::Word(comment) if comment.starts_with(b"%") => {}
                value => values.push(value),
            }
        }
    }

    fn literal(&mut self) -> Result<Vec<u8>> {
        let (mut text, mut depth) = (Vec::new(), 0);
        loop {
            self.hold(1)?;
            match self.next_if(|_| true)?.ok_or(Damaged)? {
                b')' if depth == 0 => return Ok(text),
                b'\\' => text.extend(self.escape()?),
                byte => {
                    depth += i32::from(byte == b'(') - i32::from(byte == b')');
                    text.push(byte);
                }
            }
        }
    }

    fn escape(&mut self) -> Result<Option<u8>> {
        let mut octal = None;
        for _ in 0..3 {
            let Some(digit) = self.next_if(|byte| matches!(byte, b'0'..=b'7'))? else { break };
            octal = Some(octal.unwrap_or(0) << 3 | (digit - b'0'));
        }
        if octal.is_some() {
            return Ok(octal);
        }
        Ok(match self.next_if(|_| true)? {
            Some(b'\r') => self.next_if(|byte| byte == b'\n').map(|_| None)?,
            Some(b'\n') | None => None,
            Some(byte) => {
                Some(memchr::memchr(byte, b"nrtbf").map_or(byte, |at| b"\n\r\t\x08\x0c"[at]))
            }
        })
    }
}

fn is_space(byte: u8) -> bool {
    byte == 0 || byte.is_ascii_whitespace()
}

fn is_regular(byte: u8) -> bool {
    !is_space(byte) && !matches!(byte, b'(' | b')' | b'<' | b'>' | b'[' | b']' | b'/' | b'%')
}

/// Any character of a name may be written as `#` and two hexadecimal digits.
fn unescape_name(name: &[u8]) -> Vec<u8> {
    let mut pieces = name.split(|&byte| byte == b'#');
    let mut plain = pieces.next().unwrap_or_default().to_vec();
    for (digits, rest) in pieces.map(|piece| piece.split_at(piece.len().min(2))) {
        plain.extend(hex(digits));
        plain.extend(rest);
    }
    plain
}
