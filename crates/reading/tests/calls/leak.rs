//! A made-up leak: files of words that are as unevenly common as a language's, with their index.

use std::{
    io::{self, Write},
    ops::Range,
};

use parking_lot::Mutex;
use rand::{Rng, rngs::StdRng};
use shelf_format::folder::{Manifest, Units};
use shelf_index::{Builder, Numbers, Scratch};

const WORDS: f64 = 100_000.0;
const FILES_PER_FOLDER: usize = 50;

#[derive(Default)]
pub struct Memory(Mutex<Vec<u8>>);

impl Scratch for Memory {
    fn put(&self, bytes: &[u8]) -> io::Result<Range<u64>> {
        let start = self.0.lock().len() as u64;
        self.0.lock().write_all(bytes).map(|()| start..start + bytes.len() as u64)
    }

    fn get(&self, place: Range<u64>) -> io::Result<Vec<u8>> {
        Ok(self.0.lock()[place.start as usize..place.end as usize].into())
    }
}

/// The word of this rank. The first is the most common.
pub fn word(rank: u32) -> String {
    let hash = blake3::hash(&rank.to_le_bytes());
    let letters = &hash.as_bytes()[..3 + rank.ilog10() as usize];
    letters.iter().map(|byte| char::from(b'a' + byte % 26)).collect()
}

pub fn path(file: usize) -> String {
    format!("{}/{}", folder_name(file / FILES_PER_FOLDER), file_name(file))
}

fn file_name(number: usize) -> String {
    format!("memo {number:06}.txt")
}

fn folder_name(number: usize) -> String {
    format!("box {number:04}")
}

/// The stream that publishes so many `files`, of 1 to 40 KB.
pub fn stream(files: usize, random: &mut StdRng) -> Vec<u8> {
    let scratch = Memory::default();
    let builder = Builder::new(&scratch, 64 << 20);
    let mut manifest = Manifest::default();
    for folder in 0..files.div_ceil(FILES_PER_FOLDER) {
        manifest.push_in(None, folder_name(folder).as_bytes(), None).unwrap();
    }
    let mut stream = Vec::new();
    let mut units = Units::new(|part| stream.write_all(part)).unwrap();
    for file in 0..files {
        let text = text((1000.0 * 40f64.powf(random.random())) as usize, random);
        let folder = file / FILES_PER_FOLDER;
        let name = file_name(file);
        let path = path(file);
        manifest.push_in(Some(folder), name.as_bytes(), Some(text.len() as u64)).unwrap();
        units.begin_file(path.as_bytes(), text.len() as u64).unwrap();
        units.content(text.as_bytes()).unwrap();
        let mut indexed = builder.file(path.into());
        indexed.push(&text).unwrap();
        indexed.finish().unwrap();
    }
    builder.finish(&Numbers::default(), &mut |block: &[u8]| units.search_block(block)).unwrap();
    units.finish(&manifest).unwrap();
    stream
}

/// The stream of a folder that is nearly all list: its names are random, and 64 letters long.
pub fn list_of_empty_files(files: usize, random: &mut StdRng) -> Vec<u8> {
    let folders = files / FILES_PER_FOLDER;
    let mut manifest = Manifest::default();
    for folder in 0..folders {
        manifest.push_in(None, folder_name(folder).as_bytes(), None).unwrap();
    }
    let mut stream = Vec::new();
    let mut units = Units::new(|part| stream.write_all(part)).unwrap();
    for file in 0..files {
        let folder = file / FILES_PER_FOLDER;
        let name = format!("{file:06} {}", blake3::Hash::from(random.random::<[u8; 32]>()));
        manifest.push_in(Some(folder), name.as_bytes(), Some(0)).unwrap();
        units.begin_file(format!("{}/{name}", folder_name(folder)).as_bytes(), 0).unwrap();
    }
    units.finish(&manifest).unwrap();
    stream
}

fn text(bytes: usize, random: &mut StdRng) -> String {
    let mut text = String::new();
    while text.len() < bytes {
        text += &word(WORDS.powf(random.random()) as u32);
        text.push(' ');
    }
    text
}
