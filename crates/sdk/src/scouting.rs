//! Keeps the day on which a home last asked guards other than its own for the roster (R8).

use futures::FutureExt;
use serde::{Deserialize, Serialize};
use shelf_client::carrier::BookScouting;
use shelf_net::host::Host;
use shelf_runtime::files;

use crate::home::{Home, SCOUTING};

const VERSION: u32 = 1;

#[derive(PartialEq, Serialize, Deserialize)]
struct Saved {
    version: u32,
    day: u64,
}

pub(crate) fn booked_in(home: Home, host: Host) -> BookScouting {
    Box::new(move |day| {
        let (home, host) = (home.clone(), host.clone());
        async move { host.blocking(move || book(&home, day)).await }.boxed()
    })
}

/// Any other day is free, or a clock that was once wrong could bar the way back for years.
fn book(home: &Home, day: u64) -> bool {
    let today = Saved { version: VERSION, day };
    if files::read_toml::<Saved>(&home.path().join(SCOUTING)).is_ok_and(|it| it == today) {
        return false;
    }
    let noted = home.write_toml(SCOUTING, &today);
    noted
        .inspect_err(|error| log::warn!("no other guard was asked for the roster: {error}"))
        .is_ok()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn b3521_a_home_has_one_round_a_day_and_none_that_it_cannot_note() {
        let folder = tempfile::tempdir().unwrap();
        let books = |day| book(&Home::at(folder.path()).unwrap(), day);
        assert_eq!([7, 7, 8, 8, 3].map(books), [true, false, true, false, true]);
        std::fs::remove_file(folder.path().join(SCOUTING)).unwrap();
        std::fs::create_dir(folder.path().join(SCOUTING)).unwrap();
        assert!(!books(9));
    }

    #[test]
    fn the_day_that_version_0_8_noted_still_counts() {
        let folder = tempfile::tempdir().unwrap();
        let home = Home::at(folder.path()).unwrap();
        std::fs::write(folder.path().join("saved-scouting.toml"), "version = 1\nday = 7\n")
            .unwrap();
        assert!(!book(&home, 7) && book(&home, 8));
    }
}
