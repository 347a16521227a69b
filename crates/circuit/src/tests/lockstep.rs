//! What one end does must not show at the other.

use super::*;
use crate::anchor::Resumed;

const LOCKSTEP: Shape = Shape { horizon: Duration::from_secs(2), ..SHAPE };

/// A client that answers every third cell with an errand, and has a standby.
fn busy() -> Path {
    let mut path = Path::of(LOCKSTEP, Time::ZERO);
    path.order(Start::Standby, 9);
    path.until(STEP);
    path.order(Start::Next, 9);
    path.leg.run(None);
    path.until(8 * SECOND);
    path
}

/// The guard takes all that is on its way with it, and the client goes on through another.
fn change_guard(path: &mut Path, outage: Duration) {
    path.quit();
    path.anchor.guard_left(path.now);
    path.until(path.now + outage);
    (path.lines, path.stall) = Default::default();
    let ticket = path.leg.resume().unwrap();
    assert_eq!(path.anchor.handle_ticket(&ticket), Ok(Resumed::Moved));
    while let Some(cell) = path.leg.next_repeat() {
        path.lines[0].push_back((path.now + 80 * MS, cell.to_vec()));
    }
}

#[test]
fn a_courier_sees_just_the_same_whatever_the_guard_does_within_the_horizon() {
    let view = |attack: &dyn Fn(&mut Path)| {
        let mut path = busy();
        attack(&mut path);
        path.until(19 * SECOND);
        path.seen
    };
    let usual = view(&|_| {});
    assert!(usual.iter().filter(|it| it.2 == Seen::Errand).count() > 40);
    for (millis, is_hidden) in [(100, true), (700, true), (1500, true), (2200, false)] {
        let stalled = view(&|path| path.stall = path.now..path.now + millis * MS);
        let resumed = view(&|path| change_guard(path, millis * MS));
        assert_eq!([stalled == usual, resumed == usual], [is_hidden; 2], "{millis} ms");
    }
}

#[test]
fn a_guard_sees_just_the_same_when_a_courier_falls_silent_and_a_standby_takes_over() {
    let [usual, attacked] = [false, true].map(|is_attacked| {
        let mut path = busy();
        path.tips.iter_mut().filter(|_| is_attacked).for_each(|(.., due)| *due = None);
        path.until(12 * SECOND);
        assert_eq!(path.count(Told::Cell(1)) > 30, is_attacked);
        path.sent_down
    });
    assert!(usual.len() > 100 && usual == attacked);
}

#[test]
fn a_ticket_works_once_unaltered_and_only_while_the_middle_keeps_the_leg() {
    let mut path = busy();
    let (ticket, proof) = path.leg.ask().unwrap();
    for index in 0..ticket.len() {
        let mut altered = ticket.clone();
        altered[index] ^= 1;
        assert!(path.anchor.handle_ticket(&altered).is_err());
    }
    assert_eq!(path.anchor.handle_ticket(&ticket), Ok(Resumed::Asked(proof)));
    assert!(path.anchor.handle_ticket(&ticket).is_err());
    path.quit();
    path.anchor.guard_left(path.now);
    path.until(path.now + LOCKSTEP.resume_within());
    assert!(path.anchor.handle_ticket(&path.leg.resume().unwrap()).is_err());
}
