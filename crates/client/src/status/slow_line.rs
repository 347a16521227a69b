//! What a user is told when the connection cannot carry the lane.

use shelf_net::lane::{Direction, Lane};

use crate::{
    FetchError, PublishError,
    feeds::PostError,
    wallet::{STILL_DRAWING, TOO_FEW_STEWARDS, WalletError},
};

/// TLS, TCP and IP add about a tenth to a link's bytes.
const WITH_HEADERS: f64 = 1.1;

/// The cause, what `lane` needs, and the next step.
pub fn words(lane: Lane) -> String {
    let slower = Lane::ALL.into_iter().take_while(|it| *it != lane).last();
    let offer = |lane| format!("the {lane} lane, which needs {}", needs(lane));
    let step = match slower {
        // Many lines that are too slow for `desk` are too slow for `field` as well.
        Some(Lane::Field) => format!(
            "Stop the client and start it on {}, or on {}, or use a faster connection",
            offer(Lane::Field),
            offer(Lane::Reader)
        ),
        Some(slower) => {
            format!("Stop the client and start it on {}, or use a faster connection", offer(slower))
        }
        None => "No lane needs less, so use a faster connection".to_owned(),
    };
    format!(
        "connection too slow: the {lane} lane needs {} all the time, and this connection carries \
         less, so transfers stall or fail. {step}",
        needs(lane)
    )
}

/// Whether one of an error's `causes` is only that answers did not come in time. It goes by their
/// words, since a transparent wrapper hides an error's type.
pub fn explains(causes: &[String]) -> bool {
    let unanswered = [
        FetchError::Offline.to_string(),
        FetchError::Busy.to_string(),
        FetchError::Unreachable.to_string(),
        PublishError::Offline.to_string(),
        PublishError::Busy.to_string(),
        PublishError::Unreachable.to_string(),
        PublishError::NoWitnesses.to_string(),
        PublishError::TooFewReceipts.to_string(),
        PostError::NoQuorum.to_string(),
        PostError::Unread.to_string(),
        WalletError::Unchecked.to_string(),
        STILL_DRAWING.to_owned(),
        TOO_FEW_STEWARDS.to_owned(),
    ];
    let said = causes.join(": ").to_lowercase();
    unanswered.iter().any(|words| said.contains(&words.to_lowercase()))
}

fn needs(lane: Lane) -> String {
    format!("{} down and {} up", rate(lane, Direction::Down), rate(lane, Direction::Up))
}

fn rate(lane: Lane, direction: Direction) -> String {
    let bytes = lane.link_rate(direction) * lane.links() as u64;
    match bytes as f64 * 8.0 * WITH_HEADERS / 1000.0 {
        kbits @ ..1000.0 => format!("{kbits:.0} kbit/s"),
        kbits => format!("{:.1} Mbit/s", kbits / 1000.0),
    }
}
