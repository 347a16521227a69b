//! What a user is told when the connection cannot carry the lane.

use shelf_net::lane::{Direction, Lane};

use super::Notice;
use crate::{
    FetchError, PublishError,
    feeds::PostError,
    wallet::{STILL_DRAWING, TOO_FEW_STEWARDS, WalletError},
};

/// TLS, TCP and IP add about a tenth to a link's bytes.
const WITH_HEADERS: f64 = 1.1;

/// The cause, what `lane` needs, and the next step.
pub fn notice(lane: Lane) -> Notice {
    let slower = Lane::ALL.into_iter().take_while(|it| *it != lane).last();
    let step = match slower {
        // Many lines that are too slow for `desk` are too slow for `field` as well.
        Some(Lane::Field) => {
            let (first, second) = (offer(Lane::Field), offer(Lane::Reader));
            let text = format!(
                "Stop the client and start it on {first}, or on {second}, or use a faster connection"
            );
            Notice::new("warning-two-slower-lanes", text)
                .with("first", first)
                .with("second", second)
        }
        Some(slower) => {
            let offer = offer(slower);
            let text =
                format!("Stop the client and start it on {offer}, or use a faster connection");
            Notice::new("warning-slower-lane", text).with("offer", offer)
        }
        None => {
            Notice::new("warning-no-slower-lane", "No lane needs less, so use a faster connection")
        }
    };
    let text = format!(
        "connection too slow: the {lane} lane needs {} all the time, and this connection carries \
         less, so transfers stall or fail. {step}",
        needs(lane)
    );
    about(lane, Notice::new("warning-slow-line", text)).with("step", step)
}

fn offer(lane: Lane) -> Notice {
    let text = format!("the {lane} lane, which needs {}", needs(lane));
    about(lane, Notice::new("warning-lane-offer", text))
}

fn about(lane: Lane, notice: Notice) -> Notice {
    notice.with("lane", lane.to_string()).with("needs", needs(lane))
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

fn needs(lane: Lane) -> Notice {
    let (down, up) = (rate(lane, Direction::Down), rate(lane, Direction::Up));
    let needs = Notice::new("warning-lane-needs", format!("{down} down and {up} up"));
    needs.with("down", down).with("up", up)
}

fn rate(lane: Lane, direction: Direction) -> String {
    let bytes = lane.link_rate(direction) * lane.links() as u64;
    match bytes as f64 * 8.0 * WITH_HEADERS / 1000.0 {
        kbits @ ..1000.0 => format!("{kbits:.0} kbit/s"),
        kbits => format!("{:.1} Mbit/s", kbits / 1000.0),
    }
}
