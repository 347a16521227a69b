//! An index against a plain scan of the same text, and against those who forge one.

use std::{
    collections::{BTreeMap, BTreeSet, HashSet},
    io,
    ops::Range,
};

use bytes::Bytes;
use futures::FutureExt;
use parking_lot::Mutex;
use rand::{Rng, SeedableRng, rngs::StdRng, seq::IteratorRandom};
use shelf_format::ranged::Ranged;
use shelf_index::{
    Builder, Counts, Index, IndexError, Matcher, Numbers, Query, QueryError, Scratch,
};

type Files = BTreeMap<String, String>;

#[derive(Default)]
struct Memory(Mutex<Vec<u8>>);

impl Scratch for Memory {
    fn put(&self, bytes: &[u8]) -> io::Result<Range<u64>> {
        let mut all = self.0.lock();
        all.extend(bytes);
        Ok((all.len() - bytes.len()) as u64..all.len() as u64)
    }

    fn get(&self, place: Range<u64>) -> io::Result<Vec<u8>> {
        Ok(self.0.lock()[place.start as usize..place.end as usize].into())
    }
}

fn now<T>(future: impl Future<Output = T> + Send) -> T {
    future.now_or_never().unwrap()
}

fn blocks<'a>(
    files: impl IntoIterator<Item = (&'a String, &'a String)>,
    memory_bytes: usize,
    numbers: Numbers,
) -> Vec<Vec<u8>> {
    let (scratch, mut blocks) = (Memory::default(), Vec::new());
    let builder = Builder::new(&scratch, memory_bytes);
    for (path, text) in files {
        let mut file = builder.file(path.clone().into());
        file.push(text).unwrap();
        if path.ends_with(".pdf") {
            file.lacks_text();
        }
        file.finish().unwrap();
    }
    let mut keep = |block: &[u8]| {
        blocks.push(block.into());
        Ok(())
    };
    builder.finish(&numbers, &mut keep).unwrap();
    blocks
}

fn build(files: &Files) -> Bytes {
    blocks(files, 1 << 24, Numbers::default()).concat().into()
}

fn candidates(index: impl Ranged, query: &str) -> Result<Vec<String>, IndexError> {
    let mut index = now(Index::open(index))?;
    let files = now(index.candidates(&query.parse().unwrap()))?;
    Ok(now(index.paths(&files))?.iter().map(|path| String::from_utf8_lossy(path).into()).collect())
}

/// With the match in brackets.
fn snippet(text: &str, query: &str) -> Option<String> {
    let query = query.parse().unwrap();
    let mut matcher = Matcher::new(&query);
    matcher.push(text);
    let mut snippet = matcher.finish()?;
    snippet.text.insert(snippet.matched.end, ']');
    snippet.text.insert(snippet.matched.start, '[');
    Some(snippet.text)
}

fn named(files: &[(&str, &str)]) -> Files {
    files.iter().map(|(path, text)| (path.to_string(), text.to_string())).collect()
}

/// Words of very uneven frequency, each with a space on either side. The first file is huge.
fn corpus(count: usize) -> Files {
    let mut random = StdRng::seed_from_u64(1);
    let file = |number| {
        let length = if number == 0 { 20 * count } else { random.random_range(1..80) };
        let words = (0..length).map(|_| match 1_000_000_f64.powf(random.random()) as u32 {
            rank if rank % 7 == 0 => {
                let han = |digit: char| char::from_u32(0x4e00 + digit as u32).unwrap();
                rank.to_string().chars().map(han).collect()
            }
            rank if rank % 11 == 0 => format!("{}{rank}", "long".repeat(7)),
            rank => format!("w{rank}"),
        });
        (
            format!("box{}/{number}.txt", number % 9),
            format!(" {} ", Vec::from_iter(words).join(" ")),
        )
    };
    (0..count).map(file).collect()
}

#[test]
fn a_search_finds_just_what_a_scan_finds() {
    let (files, mut random) = (corpus(3000), StdRng::seed_from_u64(2));
    let (index, mut ruled_out, mut read_in_vain) = (build(&files), 0, 0);
    let has = |text: &str, word: &str| match word.is_ascii() {
        true => text.contains(&format!(" {word} ")),
        false => text.contains(word),
    };
    for round in 0..200 {
        let text = files.values().take(if round % 5 == 0 { 1 } else { 3000 }).choose(&mut random);
        let words = Vec::from_iter(text.unwrap().split_whitespace());
        let Some(words) = words.windows(1 + round % 3).choose(&mut random) else { continue };
        let with_all = files.iter().filter(|(_, text)| words.iter().all(|word| has(text, word)));
        let is_phrase = round % 2 == 0 && words.concat().is_ascii();
        let query = if is_phrase { format!("\"{}\"", words.join(" ")) } else { words.join(" ") };
        let expected = with_all.clone().filter(|it| !is_phrase || has(it.1, &words.join(" ")));

        let mut found = candidates(index.clone(), &query).unwrap();
        let offered = found.len();
        if !query.parse::<Query>().unwrap().is_settled_by_index() {
            found.retain(|path| snippet(&files[path], &query).is_some());
        }
        found.sort();
        assert!(found.iter().eq(expected.map(|it| it.0)), "{query}");
        if is_phrase {
            ruled_out += with_all.count() - offered;
            read_in_vain += offered - found.len();
        }
    }
    assert!(ruled_out > 3 * read_in_vain && read_in_vain > 0, "{ruled_out} {read_in_vain}");
}

#[test]
fn no_phrase_is_lost_where_a_long_file_is_counted_in_parts() {
    let text = String::from_iter((0..14_010).map(|number| format!("w{number} ")));
    let index = build(&named(&[("a", &text)]));
    for number in 13_990..14_009 {
        assert_eq!(
            candidates(index.clone(), &format!("w{number}-w{}", number + 1)).unwrap(),
            ["a"]
        );
    }
}

#[test]
fn files_that_dwell_on_the_rarer_word_come_first_and_unread_ones_are_counted() {
    let long = format!("bank bank {}", "x ".repeat(5000));
    let index = build(&named(&[
        ("a", &long),
        ("b", "bank bank bank bank bribe"),
        ("c", "bank bank bribe bribe bribe bribe"),
        ("empty", ""),
        ("scan.pdf", ""),
        ("../out", "bank"),
    ]));
    assert_eq!(candidates(index.clone(), "BANK").unwrap(), ["b", "c", "a"]);
    assert_eq!(candidates(index.clone(), "bank bribe").unwrap(), ["c", "b"]);
    assert!(candidates(index.clone(), "bank ban").unwrap().is_empty());
    assert_eq!(now(Index::open(index)).unwrap().counts(), Counts { indexed: 3, unread: 2 });
    assert!(candidates(build(&Files::new()), "bank").unwrap().is_empty());
}

#[test]
fn a_snippet_is_one_line_of_text_around_the_match() {
    let text = format!("{0}paid\x1b[2J\u{202e} to\n José  Núñez, {0}", "filler ".repeat(3000));
    let shown = snippet(&text, "“jose nunez” paid").unwrap();
    assert!(shown.starts_with("…filler") && shown.ends_with("filler…") && shown.len() < 170);
    assert!(shown.contains("paid [2J to [José Núñez], filler"), "{shown}");
    assert_eq!(snippet(&text, "\"nunez jose\""), None);
    assert_eq!(snippet("a a a b", "\"a a b\"").unwrap(), "a [a a b]");
    assert_eq!(snippet("東京。都、東京都に", "東京都").unwrap(), "東京。都、[東京都]に");
    assert_eq!("\"\" +".parse::<Query>().err(), Some(QueryError::Empty));
    assert_eq!("a ".repeat(65).parse::<Query>().err(), Some(QueryError::TooLong));
    assert!(snippet(&"a ".repeat(64), &"a-".repeat(64)).is_some());
}

#[test]
fn the_bytes_depend_on_neither_order_nor_memory() {
    let files = corpus(2000);
    assert!(blocks(files.iter().rev(), 100_000, Numbers::default()).concat() == build(&files));
}

#[test]
fn the_example_in_the_docs_is_what_is_built() {
    let index = build(&named(&[("a.txt", "Meet at noon, at 東京"), ("b/c.pdf", "NOON")]));
    let hex = String::from_iter(index.iter().map(|byte| format!("{byte:02x}")));
    let page = include_str!("../../../docs/reference/search.md");
    assert!(page.replace([' ', '\n'], "").contains(&format!("```{hex}```")), "{hex}");
}

#[test]
fn an_edition_keeps_most_blocks_and_nothing_of_a_removed_file() {
    let mut files = corpus(30_000);
    files.insert("a/informant.txt".into(), "zzyzx w1 w2 w500".into());
    let old = blocks(&files, 1 << 24, Numbers::default());
    files.remove("a/informant.txt");
    files.extend(named(&[("box3/new.txt", "fresh w1")]));
    let numbers = now(now(Index::open(Bytes::from(old.concat()))).unwrap().numbers()).unwrap();
    let new = blocks(&files, 1 << 24, numbers);

    let kept: HashSet<_> = old.iter().collect();
    let changed = new.iter().filter(|block| !kept.contains(block)).count();
    assert!(changed < 20 && new.len() > 300, "{changed} of {}", new.len());
    let holds = |blocks: &[Vec<u8>], it: &[u8]| blocks.concat().windows(4).any(|part| part == it);
    assert!([b"zyzx", b"mant"].iter().all(|it| holds(&old, *it) && !holds(&new, *it)));
    let (new, fresh) = (Bytes::from(new.concat()), build(&files));
    for query in ["zzyzx", "fresh", "w500", "w1 w300"] {
        let found = |index: &Bytes| BTreeSet::from_iter(candidates(index.clone(), query).unwrap());
        assert_eq!(found(&new), found(&fresh));
    }
}

#[test]
fn a_renamed_folder_changes_only_the_blocks_of_its_paths() {
    let files = corpus(6000);
    let old = blocks(&files, 1 << 24, Numbers::default());
    let files = Files::from_iter(files.into_iter().map(|it| (it.0.replace("box1/", "z/"), it.1)));
    let numbers = now(now(Index::open(Bytes::from(old.concat()))).unwrap().numbers()).unwrap();
    let new = blocks(&files, 1 << 24, numbers);
    let changed = new.iter().filter(|block| !old.contains(block)).count();
    assert!((1..6).contains(&changed) && new.len() > 50, "{changed} of {}", new.len());
    let found = |index: Bytes| BTreeSet::from_iter(candidates(index, "w300").unwrap());
    assert_eq!(found(new.concat().into()), found(build(&files)));
}

#[test]
fn a_renamed_folder_keeps_its_numbers_when_files_also_come_and_go() {
    let mut files = corpus(6000);
    files.insert("box0/gone.txt".into(), "gone".into());
    let old = blocks(&files, 1 << 24, Numbers::default());
    files.remove("box0/gone.txt");
    files.insert("box1/5 new.txt".into(), "fresh".into());
    let files = Files::from_iter(files.into_iter().map(|it| (it.0.replace("box1/", "z/"), it.1)));
    let mut index = now(Index::open(Bytes::from(old.concat()))).unwrap();
    let new = blocks(&files, 1 << 24, now(index.numbers()).unwrap());
    let changed = new.iter().filter(|block| !old.contains(block)).count();
    assert!(changed < 10 && new.len() > 50, "{changed} of {}", new.len());
    assert_eq!(candidates(Bytes::from(new.concat()), "fresh").unwrap(), ["z/5 new.txt"]);
}

#[test]
fn an_index_from_0_6_is_searched_but_its_count_is_not_believed() {
    let hex = "0005566d65657402c1070005646e6f6f6e03027f0200049be4baac01c10003b26174024113\
        0004c9e69db101c10007cbe69db1e4baac01c10004ff000000100005612e7478740007622f632e706466\
        0001564f0201000156044f000701";
    let byte = |at| u8::from_str_radix(&hex[at..at + 2], 16).unwrap();
    let old = Bytes::from_iter((0..hex.len()).step_by(2).map(byte));
    assert_eq!(candidates(old.clone(), "meet").unwrap(), ["a.txt"]);
    let in_doubt = |index: Bytes| now(Index::open(index)).unwrap().unread_at_most();
    assert_eq!(in_doubt(old), 3);
    assert_eq!(in_doubt(build(&named(&[("a.txt", "Meet"), ("b/c.pdf", "NOON")]))), 1);
    // A long one had only zeros before its root.
    let mut long = build(&corpus(500)).to_vec();
    let (proven, [.., high, low, _]) = (in_doubt(long.clone().into()), &long[..]) else { panic!() };
    let mark = long.len() - 4 - usize::from(u16::from_be_bytes([*high, *low]));
    long[mark] = 0;
    assert_eq!(in_doubt(long.clone().into()), proven + 500);
    // B3007: 0.7 made this mark, and counted scans as whole that it had read backwards.
    long[mark] = 1;
    assert_eq!(in_doubt(long.into()), proven + 500);
}

#[test]
fn b3010_or_finds_either_word_or_phrase() {
    let files = named(&[
        ("a", "Orlov took the bribe"),
        ("b", "Berg took the fee"),
        ("c", "a bribe for Berg and Orlov"),
        ("d", "Portland, OR"),
    ]);
    for (query, expected) in [
        ("Orlov OR Berg", "abc"),
        ("Orlov OR nobody", "ac"),
        ("nobody OR nothing", ""),
        ("took Orlov OR Berg", "ab"),
        ("Orlov OR Berg fee OR for", "bc"),
        ("\"the fee\" OR \"a bribe\" | Portland", "bcd"),
        ("Orlov AND Berg", "c"),
        ("Portland OR", "d"),
        ("Orlov \"OR\" Berg", ""),
        ("Orlov or Berg", ""),
    ] {
        let mut listed = candidates(build(&files), query).unwrap();
        listed.sort();
        assert_eq!(listed.concat(), expected, "{query}");
        let matching = files.iter().filter(|(_, text)| snippet(text, query).is_some());
        assert_eq!(String::from_iter(matching.map(|(name, _)| &**name)), expected, "{query}");
    }
    assert_eq!(candidates(build(&files), "Orlov OR Berg").unwrap()[0], "c");
}

#[test]
fn b3010_an_operator_that_is_not_supported_is_refused() {
    for (queries, error) in [
        (&["Orl*", "*lov", "\"Viktor Orl*\"", "Orl?v", "Orlov~"][..], Some(QueryError::Wildcard)),
        (&["a NOT b", "NOT b", "a -b", "a -\"b c\""], Some(QueryError::Exclusion)),
        (&["a NEAR b", "a NEAR/3 b", "a w/5 b", "\"a b\"~3"], Some(QueryError::Nearness)),
        (&["(a b) OR c"], Some(QueryError::Brackets)),
        (&["who paid?", "x.org/a?id=3", "a - b", "a -", "-5 b", "\"DO NOT COPY\"", "(a) b"], None),
    ] {
        for query in queries {
            assert_eq!(query.parse::<Query>().err(), error, "{query}");
        }
    }
}

/// Bytes that end with `tail`. It notes the length of each round of reads.
struct Watched<'a> {
    size: u64,
    tail: Bytes,
    reads: &'a Mutex<Vec<u64>>,
}

impl Ranged for Watched<'_> {
    fn size(&self) -> u64 {
        self.size
    }

    async fn read_at(&self, range: Range<u64>) -> io::Result<Bytes> {
        Ok(self.read_many(&[range]).await?.remove(0))
    }

    async fn read_many(&self, ranges: &[Range<u64>]) -> io::Result<Vec<Bytes>> {
        self.reads.lock().push(ranges.iter().map(|range| range.end - range.start).sum());
        let start = self.size - self.tail.size();
        let ranges = Vec::from_iter(ranges.iter().map(|it| it.start - start..it.end - start));
        self.tail.read_many(&ranges).await
    }
}

#[test]
fn a_search_waits_three_times_and_reads_little() {
    let (tail, reads) = (build(&corpus(10_000)), &Mutex::default());
    assert!(tail.len() > 1_000_000);
    assert!(
        !candidates(Watched { size: tail.size(), tail, reads }, "w1 w3000").unwrap().is_empty()
    );
    let reads = reads.lock();
    assert!(reads.len() == 3 && reads.iter().sum::<u64>() < 150_000, "{reads:?}");
}

/// Notes for each round of reads whether the one before said where it would lie.
struct Foretold<'a> {
    bytes: Bytes,
    next: Mutex<Vec<Range<u64>>>,
    rounds: &'a Mutex<Vec<bool>>,
}

impl Ranged for Foretold<'_> {
    fn size(&self) -> u64 {
        self.bytes.size()
    }

    async fn read_at(&self, range: Range<u64>) -> io::Result<Bytes> {
        Ok(self.read_before(&[range], &[]).await?.remove(0))
    }

    async fn read_before(
        &self,
        ranges: &[Range<u64>],
        next: &[Range<u64>],
    ) -> io::Result<Vec<Bytes>> {
        let told = std::mem::replace(&mut *self.next.lock(), next.into());
        let is_told =
            |it: &Range<u64>| told.iter().any(|told| told.start <= it.start && it.end <= told.end);
        self.rounds.lock().push(ranges.iter().all(is_told));
        self.bytes.read_many(ranges).await
    }
}

#[test]
fn the_round_for_the_lists_says_where_the_paths_lie() {
    let (bytes, rounds) = (build(&corpus(10_000)), &Mutex::default());
    candidates(Foretold { bytes, next: Mutex::default(), rounds }, "w1 w3000").unwrap();
    // The guides of so small an index come with its root, so nothing can foretell the lists.
    assert_eq!(*rounds.lock(), [false, false, true]);
}

#[test]
fn the_first_files_with_very_common_words_need_only_the_starts_of_their_lists() {
    let mut random = StdRng::seed_from_u64(1);
    let mut text = || String::from_iter(["a ", "b ", "c "].into_iter().filter(|_| random.random()));
    let tail = build(&(0..640_000).map(|number| (format!("{number:06}"), text())).collect());
    let (reads, query) = (&Mutex::default(), "a b c".parse().unwrap());
    let mut index = now(Index::open(Watched { size: tail.size(), tail, reads })).unwrap();
    let (first, is_all) = now(index.first_candidates(&query)).unwrap();
    let first_bytes = reads.lock().pop().unwrap();
    let mut all = now(index.candidates(&query)).unwrap();
    let all_bytes = reads.lock().pop().unwrap();
    assert!(
        !is_all && first.len() > 1000 && first_bytes < all_bytes * 2 / 3,
        "{first_bytes} of {all_bytes}"
    );
    let last = *first.iter().max().unwrap();
    all.retain(|file| *file <= last);
    assert!(BTreeSet::from_iter(all) == BTreeSet::from_iter(first));
    // The starts of alternatives' lists would leave gaps, so all of them are read.
    assert!(now(index.first_candidates(&"a OR b c".parse().unwrap())).unwrap().1);
}

fn postcard(value: &impl serde::Serialize) -> Vec<u8> {
    postcard::to_stdvec(value).unwrap()
}

/// An index that claims `indexed` files, and has one guide for leaves of `covered` bytes.
fn forged(leaves: &[u8], guide: &[u8], covered: u64, indexed: u32) -> Bytes {
    let root = postcard(&(indexed, 0u8, 0u8, &[0u8][..], guide.len(), covered));
    [leaves, guide, &root, &[0, root.len() as u8, 1]].concat().into()
}

#[test]
fn forged_indexes_are_refused_before_much_is_read() {
    let sound = build(&named(&[("aa/x", "word"), ("b", "word")]));
    let leaf = &sound[..sound.len() - 15];
    let around = |leaf: &[u8], indexed| {
        forged(leaf, &postcard(&(0u8, &[0u8][..], leaf.len())), leaf.len() as u64, indexed)
    };
    assert_eq!(candidates(around(leaf, 2), "word").unwrap(), ["aa/x", "b"]);
    let mut escaping = leaf.to_vec();
    let at = leaf.windows(3).position(|it| it == b"aa/").unwrap();
    escaping[at..at + 2].fill(b'.');
    let twice = [leaf, leaf].concat();
    for index in [around(leaf, 1), around(leaf, u32::MAX), around(&escaping, 2), around(&twice, 9)]
    {
        assert!(matches!(candidates(index, "word"), Err(IndexError::Malformed)));
    }
    assert!(matches!(candidates(Bytes::from(vec![2]), "word"), Err(IndexError::Newer)));

    // One word's list claims a gigabyte.
    let chunk =
        |n: u32| postcard(&(0u8, [&leaf[2..7], &[0, 0], &n.to_be_bytes()].concat(), 250_000u32));
    let tail = forged(&[], &Vec::from_iter((0..4000).flat_map(chunk)), 1_000_000_000, 9);
    let bomb = Watched { size: 1_000_000_000 + tail.size(), tail, reads: &Mutex::default() };
    assert!(matches!(candidates(bomb, "word"), Err(IndexError::TooCommon)));
}

#[test]
fn mutated_indexes_cause_no_panic() {
    let long = (0..1100).map(|number| (format!("{number:04}"), "w1 w2".into()));
    let (samples, mut refused) = ([build(&corpus(4)), build(&long.collect())], 0);
    for seed in 0..4000 {
        let mut random = StdRng::seed_from_u64(seed);
        let mut bytes = samples[seed as usize % 2].to_vec();
        for _ in 0..random.random_range(1..4) {
            let from = if random.random() { 0 } else { bytes.len() - 24 };
            let at = random.random_range(from..bytes.len());
            match random.random_range(0..4) {
                0 => drop(bytes.splice(at..at, [255; 9])),
                1 => bytes[at] = 0,
                _ => bytes[at] = random.random(),
            }
        }
        let read = now(async {
            let mut index = Index::open(Bytes::from(bytes)).await?;
            let files = index.candidates(&"w1-w2".parse().unwrap()).await?;
            assert!(files.len() <= index.counts().indexed as usize, "seed {seed}");
            index.paths(&files[..files.len().min(3)]).await?;
            index.numbers().await
        });
        refused += u32::from(read.is_err());
    }
    assert!((2000..4000).contains(&refused), "{refused}");
}

#[test]
fn b1943_a_word_that_only_a_guess_gives_is_marked() {
    use shelf_format::passages::{BREAK_LINE, GUESSED};
    let guess = format!("{BREAK_LINE}{GUESSED}it was unlawful{BREAK_LINE}");
    // So many words that the file is counted in parts.
    let filler = String::from_iter((0..15_000).map(|it| format!(" w{it} ")));
    let mut files = named(&[
        ("guessed", &format!("it was un-{guess}lawful")),
        ("both", &format!("unlawful{filler}{guess}")),
        ("sure", "unlawful"),
    ]);
    // With these the word's list is cut into chunks.
    for others in [0, 3000] {
        files.extend((0..others).map(|it| (format!("other{it}"), "unlawful".into())));
        let mut index = now(Index::open(build(&files))).unwrap();
        for (query, is_guess) in [
            ("unlawful", true),
            ("unlawful lawful", true),
            ("unlawful OR lawful", false),
            ("lawful was", false),
        ] {
            let found = now(index.candidates(&query.parse().unwrap())).unwrap();
            let paths = now(index.paths(&found)).unwrap();
            assert!(paths.contains(&"guessed".into()), "{query}");
            let guesses = found.iter().zip(paths).filter(|(file, _)| index.is_guess(**file));
            let expected = Vec::from_iter(is_guess.then_some(b"guessed"));
            assert_eq!(Vec::from_iter(guesses.map(|it| it.1)), expected, "{query}");
        }
    }
}
