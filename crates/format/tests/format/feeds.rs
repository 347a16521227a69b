//! Addresses, notices and pages.

use std::fmt::Write;

use data_encoding::HEXLOWER;
use proptest::{prelude::*, test_runner::RngSeed};
use shelf_format::{
    FileKey,
    feed::{
        Address, AddressError, Ballot, COPIES_MAX, Entry, FeedSecret, Keys, Link, NAME_BYTES_MAX,
        NOTICE_BYTES_MAX, Notice, PAGE_BYTES_MAX, PAGE_ENTRIES_MAX, Page, Pointer, SecretError,
        TITLE_BYTES_MAX,
    },
    layout::OpenError,
};

const BALLOT: Ballot = Ballot { round: 300, draw: [2; 8] };
const EDITION: u64 = 1_800_000_000;

fn secret(seed: u8) -> FeedSecret {
    FeedSecret::new([seed; 32], "The Lantern").unwrap()
}

fn keys(copies: usize) -> Keys {
    let memo = include_str!("../vectors.txt").lines().find(|line| line.starts_with("memo.key"));
    Keys::new(vec![FileKey::find(memo.unwrap()).unwrap(); copies]).unwrap()
}

fn entry(title: &str, copies: usize) -> Entry {
    let (title, keys) = (title.to_owned(), keys(copies));
    Entry { id: [3; 16], title, keys, size: 14, replaces: None, edition: 0 }
}

fn link(number: u64, copies: usize) -> Link {
    Link { number, edition: EDITION + number, keys: keys(copies) }
}

/// Posts `entries` one at a time. Returns every page, as a reader decodes it, and the pointer.
fn post_all(entries: impl IntoIterator<Item = Entry>) -> (Vec<Page>, Pointer) {
    let (mut pages, mut pointer) = (Vec::<Page>::new(), Pointer::default());
    for entry in entries {
        let copies = entry.keys.len();
        let page = Page::after("name", &pointer, pages.last().cloned(), &[entry]);
        let link = link(page.last(), copies);
        pages.push(Page::decode(&page.encode(), &link).unwrap());
        pointer = pointer.advanced(link);
    }
    (pages, pointer)
}

#[test]
fn the_pinned_vectors_still_hold() {
    let (secret, mut found) = (secret(1), String::new());
    let mut line = |name: &str, value: &str| writeln!(found, "{name} {value}").unwrap();
    let pointer = Pointer::default().advanced(link(1, 1));
    let correction = Entry { replaces: Some(1), ..entry("Noon, not midnight", 1) };
    let notice = secret.notice(BALLOT, EDITION, None, &pointer);
    line("secret", &secret.expose_text());
    line("address", &secret.address().expose_text());
    line("fingerprint", &secret.address().fingerprint());
    line("author", &HEXLOWER.encode(&postcard::to_stdvec(&secret.author(b"text")).unwrap()));
    line("notice", &HEXLOWER.encode(&postcard::to_stdvec(&notice).unwrap()));
    line("notice.digest", &HEXLOWER.encode(&notice.digest()));
    let page = Page::after(secret.name(), &pointer, None, &[correction]);
    line("page", &HEXLOWER.encode(&page.encode()));
    assert!(found == include_str!("../feed-vectors.txt"), "the vectors are now:\n{found}");
}

#[test]
fn an_address_is_found_as_mail_delivers_it_and_damage_is_named() {
    let address = secret(1).address();
    let text = address.expose_text().to_string();
    let wrapped = format!("> Follow us: {}\r\n> {}.\r\n", &text[..30], &text[30..]);
    for pasted in [text.to_uppercase(), wrapped, format!("{}… I mean {text}", &text[..20])] {
        assert_eq!(Address::find(&pasted), Ok(address.clone()));
    }
    let other = secret(2).address().expose_text();
    assert_eq!(Address::find(&format!("{text} {}", *other)), Err(AddressError::Several));
    assert_eq!(Address::find(&text[..text.len() - 1]), Err(AddressError::Damaged));
    assert_eq!(Address::find(&keys(1)[0].expose_text()), Err(AddressError::Missing));
    assert_eq!(Address::find(&secret(1).expose_text()), Err(AddressError::Missing));
}

#[test]
fn a_secret_keeps_its_name_and_refuses_a_bad_one() {
    let name = "é".repeat(NAME_BYTES_MAX / 2);
    let made = FeedSecret::new([1; 32], &name).unwrap();
    let read =
        FeedSecret::parse(&format!("\u{feff}# mine\r\n{}\r\n", *made.expose_text())).unwrap();
    assert_eq!((read.name(), read.address()), (&*name, made.address()));
    for bad in [" ".to_owned(), name + "x"] {
        assert_eq!(FeedSecret::new([1; 32], &bad).unwrap_err(), SecretError::Name);
    }
    let address = made.address().expose_text();
    assert_eq!(FeedSecret::parse(&address).unwrap_err(), SecretError::Missing);
}

#[test]
fn a_notice_opens_only_whole_and_only_for_its_address() {
    let (address, pointer) = (secret(1).address(), Pointer::default().advanced(link(7, 1)));
    let notice = secret(1).notice(BALLOT, EDITION, None, &pointer);
    assert_eq!(notice.open(&address), Ok(pointer));
    assert_eq!(notice.open(&secret(2).address()), Err(OpenError::Wrong));
    let mut id_alone = address.to_bytes();
    id_alone[31] ^= 1;
    assert_eq!(notice.open(&Address::from_bytes(&id_alone)), Err(OpenError::Malformed));

    let bytes = postcard::to_stdvec(&notice).unwrap();
    assert!(bytes.len() < 300, "{}", bytes.len());
    for at in 0..bytes.len() {
        let mut altered = bytes.clone();
        altered[at] ^= 1;
        let opened = postcard::from_bytes::<Notice>(&altered).map(|it| it.open(&address));
        assert!(!matches!(opened, Ok(Ok(_))), "byte {at}");
    }
}

#[test]
fn the_strictest_closing_notice_outranks_every_other() {
    let rank = |round, closed| {
        secret(1).notice(Ballot { round, ..BALLOT }, EDITION, closed, &Pointer::default()).rank()
    };
    assert!([rank(1, None), rank(u64::MAX, None), rank(9, Some(5)), rank(1, Some(4))].is_sorted());
}

#[test]
fn a_later_closing_keeps_the_content_or_withdraws_it_all() {
    let (secret, later) = (secret(1), Ballot { round: 400, ..BALLOT });
    let [own, other] = [7, 8].map(|number| Pointer::default().advanced(link(number, 1)));
    let open = secret.notice(BALLOT, EDITION, None, &own);
    let closing = secret.closing(BALLOT, EDITION, 7, &open);
    assert_eq!(closing.open(&secret.address()), Ok(own));
    assert!(!secret.closing(later, EDITION + 1, 3, &closing).contradicts(&closing));
    let again = |number, pointer| secret.notice(later, EDITION, Some(number), pointer);
    assert!([7, 3, 0].iter().all(|number| again(*number, &other).contradicts(&closing)));
    let empty = Pointer::default();
    assert!(again(3, &empty).contradicts(&closing) && !again(0, &empty).contradicts(&closing));
    assert!(!again(7, &other).contradicts(&open));
}

#[test]
fn the_largest_notice_and_page_are_within_their_limits() {
    let far = |copies| Link { number: u64::MAX, edition: u64::MAX, keys: keys(copies) };
    let pointer = Pointer { newest: Some(far(1)), mirrored: Some(far(COPIES_MAX)) };
    let ballot = Ballot { round: u64::MAX, ..BALLOT };
    let notice = secret(1).notice(ballot, u64::MAX, Some(u64::MAX), &pointer);
    assert!(notice.is_signed() && postcard::to_stdvec(&notice).unwrap().len() <= NOTICE_BYTES_MAX);

    let entries = vec![entry(&"x".repeat(TITLE_BYTES_MAX), COPIES_MAX); PAGE_ENTRIES_MAX];
    let pointer = Pointer::default().advanced(link(9, COPIES_MAX));
    let page = Page::after(&"x".repeat(NAME_BYTES_MAX), &pointer, None, &entries);
    assert!(page.encode().len() <= PAGE_BYTES_MAX);
}

#[test]
fn a_hostile_page_is_refused() {
    let sound = post_all([entry("a", 1), entry("b", 1)]).0.remove(1);
    let flaws: [fn(&mut Page); 6] = [
        |page| page.first = u64::MAX,
        |page| page.first = 2,
        |page| page.entries.clear(),
        |page| page.entries[0].replaces = Some(1),
        |page| page.entries[0].title = "x".repeat(TITLE_BYTES_MAX + 1),
        |page| page.earlier = Some(link(2, 1)),
    ];
    for flaw in flaws {
        let mut page = sound.clone();
        flaw(&mut page);
        assert_eq!(Page::decode(&page.encode(), &link(2, 1)), Err(OpenError::Malformed));
    }
    assert_eq!(Page::decode(&[2], &link(2, 1)), Err(OpenError::Newer));
}

#[test]
fn no_damage_to_a_page_makes_its_reader_panic() {
    let bytes = post_all([entry("a", 2), entry("b", 1), entry("c", 3)]).0[2].encode();
    for at in 0..bytes.len() {
        assert!(Page::decode(&bytes[..at], &link(3, 1)).is_err());
        for value in [0, 1, 0x7f, 0xff] {
            let damaged = [&bytes[..at], &[value], &bytes[at + 1..]].concat();
            assert!(Page::decode(&damaged, &link(3, 1)).iter().all(|page| page.last() == 3));
        }
    }
}

#[test]
fn one_page_has_the_latest_twenty_and_a_walk_back_skips_the_pages_between() {
    let (pages, _) = post_all((1..=100).map(|number| entry(&format!("Story {number}"), 1)));
    assert_eq!(pages[99].first, 81);
    let older = |page: &&Page| Some(&pages[page.earlier.as_ref()?.number as usize - 1]);
    assert_eq!(std::iter::successors(pages.last(), older).count(), 5);
}

proptest! {
    #![proptest_config(ProptestConfig { cases: 24, rng_seed: RngSeed::Fixed(1), ..Default::default() })]

    #[test]
    fn links_lead_to_every_entry_and_mirrored_ones_alone_to_every_mirrored_entry(
        shapes in prop::collection::vec((0..TITLE_BYTES_MAX, prop_oneof![4 => Just(1), 1 => 2..COPIES_MAX]), 1..70),
    ) {
        let entries: Vec<_> = shapes.iter().map(|(len, copies)| entry(&"x".repeat(*len), *copies)).collect();
        let (pages, pointer) = post_all(entries.clone());
        let page = |link: Option<&Link>| Some(&pages[link?.number as usize - 1]);

        let mut found = std::collections::BTreeMap::new();
        for page in std::iter::successors(pages.last(), |it| page(it.earlier.as_ref())) {
            found.extend(page.numbered());
        }
        prop_assert_eq!(found.len(), entries.len());
        for (number, entry) in found {
            prop_assert!(entry.is_same(&entries[number as usize - 1]));
            prop_assert_eq!(entry.edition, EDITION + number);
        }

        let mirrored = std::iter::successors(page(pointer.latest_mirrored()), |it| page(it.mirrored.as_ref()));
        prop_assert_eq!(mirrored.count(), entries.iter().filter(|it| it.keys.len() > 1).count());
    }
}

#[test]
fn a_listed_address_whose_prefix_is_damaged_is_not_passed_over() {
    let [first, second] = [1, 2].map(|seed| secret(seed).address().expose_text());
    for damaged in [&second[1..], &second["shelffeed1".len()..], &second.replacen('1', "l", 1)] {
        let found = Vec::from_iter(Address::find_all(&format!("{damaged}\n{}", *first)));
        assert_eq!(found, [Err(AddressError::Damaged), Ok(secret(1).address())], "{damaged}");
    }
}
