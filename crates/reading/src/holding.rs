//! Holding the `field` lane, for a file that would take long.

use std::sync::Arc;

use serde::Deserialize;
use serde_json::{Value, json};
use shelf_net::hold::{LANE, Span, cost_bytes};

use crate::{Answer, Room};

#[derive(Deserialize)]
pub struct Wish {
    /// None gives up a hold that has not begun.
    span: Option<Span>,
}

/// The page calls this only after a press, since a watcher of the line sees a hold.
pub async fn hold(room: Arc<Room>, wish: Wish) -> Answer<()> {
    let carrier = room.owner.client().carrier();
    let outcome = match wish.span {
        Some(span) => carrier.hold_field(span).await.map(drop),
        None => carrier.cancel_hold().await,
    };
    outcome.map_err(|error| room.refusal(error))
}

/// The hold that is on or waits, and those that can be chosen. Times are in seconds from now.
pub(crate) fn view(room: &Room) -> Value {
    let carrier = room.owner.client().carrier();
    let offer = |span: Span| {
        let hold = carrier.offer_hold(span).ok()?;
        Some(json!({
            "span": span, "costBytes": span.cost_bytes(),
            "beginsIn": hold.begins_in.as_secs(), "endsIn": hold.ends_in.as_secs(),
        }))
    };
    json!({
        "name": LANE,
        "rate": LANE.down_rate(),
        "offers": Vec::from_iter(Span::ALL.into_iter().filter_map(offer)),
        "held": carrier.hold().map(|hold| {
            json!({
                "costBytes": cost_bytes(hold.ends_in.saturating_sub(hold.begins_in)),
                "beginsIn": hold.begins_in.as_secs(), "endsIn": hold.ends_in.as_secs(),
            })
        }),
    })
}
