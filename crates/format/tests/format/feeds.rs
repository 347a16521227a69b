//! Addresses, notices and pages.

use std::fmt::Write;

use data_encoding::HEXLOWER;
use proptest::{prelude::*, test_runner::RngSeed};
use shelf_format::{
    FileKey,
    feed::{
        Address, AddressError, CLOSINGS_MAX, COPIES_MAX, Entry, FeedSecret, Keys, LATEST_MAX, Link,
        NAME_BYTES_MAX, NOTICE_BYTES_MAX, Notice, PAGE_BYTES_MAX, PAGE_ENTRIES_MAX, Page, Pointer,
        SecretError, TITLE_BYTES_MAX, latest_notices, parents, v1,
    },
    layout::OpenError,
};

const RELEASE_TIME: u64 = 1_800_000_000;

fn secret(seed: u8) -> FeedSecret {
    FeedSecret::new([seed; 32], "The Lantern").unwrap()
}

fn keys(copies: usize) -> Keys {
    let memo = include_str!("../vectors.txt").lines().find(|line| line.starts_with("memo.key"));
    Keys::new(vec![FileKey::find(memo.unwrap()).unwrap(); copies]).unwrap()
}

pub fn entry(title: &str, copies: usize) -> Entry {
    Entry::new(title.to_owned(), keys(copies), 14)
}

fn link(number: u64, copies: usize) -> Link {
    Link { number, edition: RELEASE_TIME + number, keys: keys(copies) }
}

/// Posts `entries` one at a time. Returns every page, as a reader decodes it, and the pointer.
fn post_all(entries: impl IntoIterator<Item = Entry>) -> (Vec<Page>, Pointer) {
    let (mut pages, mut pointer) = (Vec::<Page>::new(), Pointer::default());
    for entry in entries {
        let copies = entry.keys.len();
        let page = Page::after("name", &pointer, pages.last(), &[entry]);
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
    let page = Page::after(secret.name(), &pointer, None, &[correction]);
    let first = secret.notice(&[], RELEASE_TIME, &pointer, None);
    let notice = secret.notice(&[first], RELEASE_TIME, &pointer.advanced(link(2, 1)), Some(&page));
    line("secret", &secret.expose_text());
    line("address", &secret.address().expose_text());
    line("fingerprint", &secret.address().fingerprint());
    line("author", &HEXLOWER.encode(&postcard::to_stdvec(&secret.author(b"text")).unwrap()));
    line("notice", &HEXLOWER.encode(&postcard::to_stdvec(&notice).unwrap()));
    line("notice.digest", &HEXLOWER.encode(&notice.digest()));
    let closing = secret.closing(RELEASE_TIME, 1, &pointer);
    line("closing", &HEXLOWER.encode(&postcard::to_stdvec(&closing).unwrap()));
    line("page", &HEXLOWER.encode(&page.encode()));
    assert!(found == include_str!("../feed-vectors.txt"), "the vectors are now:\n{found}");
}

#[test]
fn what_version_0_5_wrote_opens_and_keeps_its_digest() {
    let mut lines =
        include_str!("../feed-vectors-1.txt").lines().filter_map(|it| it.split_once(' '));
    let mut bytes =
        |name| HEXLOWER.decode(lines.find(|it| it.0 == name).unwrap().1.as_bytes()).unwrap();
    let notice: Notice = postcard::from_bytes::<v1::Notice>(&bytes("notice")).unwrap().into();
    assert_eq!(notice.digest().to_vec(), bytes("notice.digest"));
    assert_eq!(notice.open(&secret(1).address()), Ok(Pointer::default().advanced(link(1, 1))));
    let page = Page::decode(&bytes("page"), &link(2, 1)).unwrap();
    assert!(
        page.entries[0].is_same(&Entry { replaces: Some(1), ..entry("Noon, not midnight", 1) })
    );
    assert_eq!((page.first, page.earlier), (2, Some(link(1, 1))));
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

/// B1043.
#[test]
fn headlines_pass_for_whole_only_if_no_branch_is_merged_and_follow_only_their_own_branch() {
    let long = "x".repeat(900);
    let (pages, mut pointer) = post_all(["East", &long, &long].map(|it| entry(it, 1)));
    let headlines = |pointer: &Pointer| {
        secret(1)
            .notice(&[], RELEASE_TIME, pointer, pages.last())
            .headlines(&secret(1).address())
            .unwrap()
    };
    let own = headlines(&pointer);
    assert!(own.is_whole && own.first == 3);
    for (first, follows) in [("East", true), ("West", false)] {
        let known = [entry(first, 1), entry(&long, 1)];
        assert_eq!(own.follow(|number| known.get(number as usize - 1)), follows);
    }
    pointer.merged.push(link(1, 1));
    assert!(!headlines(&pointer).is_whole);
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
    let page = Page::after("name", &pointer, None, &[entry("Title", 1)]);
    let notice = secret(1).notice(&chain(&[], 1), RELEASE_TIME, &pointer, Some(&page));
    assert!(
        notice.headlines(&address).is_some() && notice.headlines(&secret(2).address()).is_none()
    );
    assert_eq!(notice.open(&address), Ok(pointer));
    assert_eq!(notice.open(&secret(2).address()), Err(OpenError::Wrong));
    let mut id_alone = address.to_bytes();
    id_alone[31] ^= 1;
    assert_eq!(notice.open(&Address::from_bytes(&id_alone)), Err(OpenError::Malformed));

    let bytes = postcard::to_stdvec(&notice).unwrap();
    for at in 0..bytes.len() {
        let mut altered = bytes.clone();
        altered[at] ^= 1;
        let opened = postcard::from_bytes::<Notice>(&altered).map(|it| it.open(&address));
        assert!(!matches!(opened, Ok(Ok(_))), "byte {at}");
    }
}

/// `count` notices, of which the first follows `parents` and each other the one before it.
fn chain(parents: &[Notice], count: usize) -> Vec<Notice> {
    let next =
        |parents: &[Notice]| secret(1).notice(parents, RELEASE_TIME, &Pointer::default(), None);
    std::iter::successors(Some(next(parents)), |it| Some(next(std::slice::from_ref(it))))
        .take(count)
        .collect()
}

#[test]
fn a_notice_names_at_least_sixteen_ancestors_and_hides_all_the_others() {
    let line = chain(&[], 100);
    for (at, notice) in line.iter().enumerate() {
        assert!(line[at.saturating_sub(16)..=at].iter().all(|it| notice.includes(it)));
        assert!(
            line[..at]
                .iter()
                .all(|it| latest_notices([it, notice]) == [notice] && !it.includes(notice))
        );
    }
    assert_eq!(parents([&line[0], &line[90], &line[99]]), [&line[99], &line[0]]);
    // Merging one that was long left behind costs no names.
    assert!(chain(&[line[99].clone(), line[40].clone()], 1)[0].includes(&line[85]));
}

#[test]
fn a_post_that_knew_nothing_of_a_long_feed_hides_nothing_and_is_not_hidden() {
    let (line, afresh) =
        (chain(&[], 100), secret(1).notice(&[], RELEASE_TIME + 200, &Pointer::default(), None));
    assert_eq!(latest_notices(line.iter().chain([&afresh])), [&afresh, &line[99]]);
}

#[test]
fn notices_of_version_1_form_one_line_which_a_later_notice_continues() {
    let old = [1, 2, 3]
        .map(|round| v1::Notice::new(&secret(1), (round, 1), None, &Pointer::default()).into());
    let next = chain(&old[1..2], 1).remove(0);
    assert_eq!(latest_notices(&old), [&old[2]]);
    assert_eq!(latest_notices(old.iter().chain([&next])), [&next, &old[2]]);
}

#[test]
fn a_closing_includes_only_laxer_ones_of_its_content_unless_it_withdraws_all() {
    let (secret, open) = (secret(1), chain(&[], 1).remove(0));
    let [own, other] = [7, 8].map(|number| Pointer::default().advanced(link(number, 1)));
    let [first, stricter] = [7, 3].map(|number| secret.closing(RELEASE_TIME, number, &own));
    let (repeat, rival) =
        (secret.closing(RELEASE_TIME + 1, 7, &own), secret.closing(RELEASE_TIME, 2, &other));
    assert_eq!(latest_notices([&open, &repeat, &first]), [&first]);
    assert_eq!(latest_notices([&first, &stricter, &rival]), [&rival, &stricter]);
    let withdrawal = secret.closing(RELEASE_TIME, 0, &other);
    assert_eq!(latest_notices([&first, &rival, &withdrawal]), [&withdrawal]);
    assert_eq!(withdrawal.open(&secret.address()), Ok(Pointer::default()));
    let flood = (1..20)
        .map(|it| secret.closing(RELEASE_TIME, 1, &Pointer::default().advanced(link(it, 1))));
    assert_eq!(latest_notices(&Vec::from_iter(flood)).len(), CLOSINGS_MAX);
}

#[test]
fn headlines_are_the_last_twelve_hours_titles_as_far_as_they_fit() {
    let (address, title) = (secret(1).address(), "x".repeat(70));
    let (pages, pointer) = post_all(vec![entry(&title, 1); 20]);
    let notice =
        |release_time, page| secret(1).notice(&chain(&[], 24)[23..], release_time, &pointer, page);
    let bytes = |notice: Notice| postcard::to_stdvec(&notice).unwrap().len();
    let first =
        |release_time| notice(release_time, pages.last()).headlines(&address).unwrap().first;
    assert_eq!([0, 12 * 3600 + 18, 99 * 3600].map(|it| first(RELEASE_TIME + it)), [15, 18, 20]);
    // The sizes that docs/reference/feeds.md gives.
    assert_eq!(
        [bytes(notice(RELEASE_TIME, None)), bytes(notice(RELEASE_TIME, pages.first()))],
        [392, 633]
    );
}

#[test]
fn the_largest_notice_and_page_are_within_their_limits() {
    let far = |copies| Link { number: 1 << 48, edition: u64::MAX, keys: keys(copies) };
    let entries = vec![entry(&"x".repeat(TITLE_BYTES_MAX), COPIES_MAX); PAGE_ENTRIES_MAX];
    let mut pointer = Pointer::default().advanced(link(9, COPIES_MAX));
    pointer.merged = vec![far(COPIES_MAX); 20];
    let page = Page::after(&"x".repeat(NAME_BYTES_MAX), &pointer, None, &entries);
    assert!(page.encode().len() <= PAGE_BYTES_MAX);

    let mut last = chain(&[], 32).split_off(31);
    last.push(secret(1).notice(&[], u64::MAX - 1, &Pointer::default(), None));
    for (mirrored, merged) in [(1, 0), (COPIES_MAX, 0), (COPIES_MAX, 20)] {
        let (newest, merged) = (Some(far(1)), vec![far(COPIES_MAX); merged]);
        let pointer = Pointer { newest, mirrored: Some(far(mirrored)), merged };
        let notice = secret(1).notice(&last, u64::MAX, &pointer, Some(&page));
        assert!(
            notice.is_signed() && postcard::to_stdvec(&notice).unwrap().len() <= NOTICE_BYTES_MAX
        );
        assert_eq!(notice.headlines(&secret(1).address()).is_some(), mirrored == 1);
    }
}

#[test]
fn a_hostile_page_is_refused() {
    let sound = post_all([entry("a", 1), entry("b", 1)]).0.remove(1);
    let flaws: [fn(&mut Page); 7] = [
        |page| page.first = u64::MAX,
        |page| page.first = 2,
        |page| page.entries.clear(),
        |page| page.entries[0].replaces = Some(1),
        |page| page.entries[0].title = "x".repeat(TITLE_BYTES_MAX + 1),
        |page| page.earlier = Some(link(2, 1)),
        |page| page.merged = vec![link(2, 1)],
    ];
    for flaw in flaws {
        let mut page = sound.clone();
        flaw(&mut page);
        assert_eq!(Page::decode(&page.encode(), &link(2, 1)), Err(OpenError::Malformed));
    }
    assert_eq!(Page::decode(&[3], &link(2, 1)), Err(OpenError::Newer));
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

    /// Each notice follows any few of those before it.
    #[test]
    fn no_notice_is_among_the_latest_beside_its_descendant(
        picks in prop::collection::vec(prop::collection::vec(prop_oneof![4 => 0..3usize, 1 => 0..60usize], 1..=2 * LATEST_MAX), 60),
    ) {
        let (mut all, mut ancestors) = (chain(&[], 1), vec![std::collections::BTreeSet::new()]);
        for picks in picks {
            let places = Vec::from_iter(picks.iter().map(|back| all.len().saturating_sub(back + 1)));
            let parents = Vec::from_iter(places.iter().map(|at| all[*at].clone()));
            let notice = secret(1).notice(&parents, RELEASE_TIME + all.len() as u64, &Pointer::default(), None);
            let own = places.iter().flat_map(|at| ancestors[*at].iter().chain([at])).copied().collect();
            ancestors.push(own);
            for (at, other) in all.iter().enumerate() {
                let is_ancestor = ancestors[all.len()].contains(&at);
                prop_assert!(is_ancestor || !notice.includes(other));
 prop_assert!(!is_ancestor || latest_notices([other, &notice]) == [&notice]);
            }
            prop_assert!(notice.is_signed() && parents.iter().all(|it| notice.includes(it)));
            all.push(notice);
        }
    }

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
            prop_assert_eq!(entry.edition, RELEASE_TIME + number);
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
