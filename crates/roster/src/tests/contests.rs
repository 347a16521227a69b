//! B571: a vote that was taken back, joined with a later one, replaces no row in force.

use super::*;

fn vote(by: u8, serial: u64, page: u8) -> Vote {
    let row = Row::after(None, Fact::FrontPage(Some(vec![page].into())));
    Vote::new(&network(), &key(by), serial, Reason::Ordered, row).unwrap()
}

/// Returns the pages that they have signed for.
fn talk(books: &mut [Book; 3], pair: [u8; 2]) -> Vec<Fact> {
    let mut signed = Vec::new();
    for [from, to] in [pair, [pair[1], pair[0]]].repeat(5) {
        let book = &mut books[usize::from(from)];
        let (stance, entries) = (book.stand(&key(from), Vec::new(), true), book.entries());
        if stance.signed.is_some_and(|it| it.0.hash == book.hash()) {
            signed.extend(book.table().get(&Subject::FrontPage).map(|it| it.fact.clone()));
        }
        entries.into_iter().for_each(|it| books[usize::from(to)].take(it).unwrap());
        books[usize::from(to)].hear(from, Some(stance));
    }
    signed
}

/// The first steward votes for page 9, and then decides on page 1 with the second. The third, who
/// may be lying or may have missed all that, votes for page 9.
#[test]
fn a_vote_that_was_taken_back_replaces_no_decision() {
    let mut books = [(); 3].map(|()| Book::new(Shelf::Roster, Arc::new(network()), []));
    for (book, vote) in [(2, vote(0, 1, 9)), (0, vote(0, 2, 1)), (1, vote(1, 1, 1))] {
        books[book].take(Entry::Vote(vote)).unwrap();
    }
    talk(&mut books, [0, 1]);
    books[2].take(Entry::Vote(vote(2, 1, 9))).unwrap();
    let decided = vote(0, 2, 1).row.fact;
    assert!(talk(&mut books, [0, 2]).iter().all(|it| *it == decided));
    // Any majority still comes to one snapshot.
    assert_eq!(books[0].settled(), books[2].table());
    assert_eq!(books[2].settled().get(&Subject::FrontPage).unwrap().fact, decided);
}
