//! Every server hears of a raid within a second, and a large fleet must not answer all at once.

use std::time::Duration;

use shelf_net::roster::Roster;

/// For every server past the first 100.
const TIME_PER_SERVER: Duration = Duration::from_millis(30);
const TIME_MAX: Duration = Duration::from_secs(30);

/// The time over which to spread the work that follows a change of the roster.
pub fn window(roster: &Roster) -> Duration {
    (TIME_PER_SERVER * roster.len().saturating_sub(100) as u32).min(TIME_MAX)
}

/// How long a server lets news pile up, where the work for much is about that for little.
pub fn gathering(roster: &Roster) -> Duration {
    window(roster) / 3
}
