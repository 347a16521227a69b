//! Books this tab's visits (R23) and rounds of scouting (R8) in the rations that all tabs share.

use std::{cell::Cell, sync::Arc, time::Duration};

use futures::channel::oneshot;
use js_sys::Function;
use shelf_client::carrier::FastRecord;
use shelf_net::host::Booking;
use wasm_bindgen::prelude::*;

use crate::{
    record::{KEPT, Kept, SCOUTING},
    storage::Storage,
};

#[wasm_bindgen(js_namespace = lantern)]
extern "C" {
    /// As `js/bookings.js` has it.
    #[wasm_bindgen(js_name = bookVisit)]
    async fn book_visit(room: f64) -> JsValue;
}

pub(crate) async fn book(storage: Arc<Storage>, date: Duration) -> Option<Booking> {
    let (answer, answered) = oneshot::channel();
    // A future that holds the browser's values cannot be one of the client's tasks.
    wasm_bindgen_futures::spawn_local(keep_booked(storage, date, answer));
    answered.await.ok()
}

/// Gives no `answer` if the ration has no room.
async fn keep_booked(storage: Arc<Storage>, date: Duration, answer: oneshot::Sender<Booking>) {
    // If that cannot be read, the client still goes by its own record.
    let kept = storage.get::<Kept>(KEPT).await.ok().flatten();
    let spent = kept.map_or(FastRecord::default(), |kept| kept.visits);
    let room = spent.whole_visits_left(date);
    let Ok(release) = book_visit(room as f64).await.dyn_into::<Function>() else { return };
    let (booking, dropped) = oneshot::channel::<()>();
    drop(answer.send(Box::new(booking)));
    let _ = dropped.await;
    let _ = release.call0(&JsValue::NULL);
}

/// Says whether this tab is the first to want a round of scouting on `day`.
pub(crate) async fn book_scouting(storage: Arc<Storage>, day: u64) -> bool {
    let (answer, answered) = oneshot::channel();
    wasm_bindgen_futures::spawn_local(async move {
        let is_first = Cell::new(false);
        let noted = storage.update(SCOUTING, |noted| {
            is_first.set(noted != Some(&day));
            is_first.get().then_some(day)
        });
        let _ = answer.send(noted.await.is_ok() && is_first.get());
    });
    answered.await.unwrap_or(false)
}
