//! A visitor has one guard, which could keep the roster's news from it. So it also asks a courier.
//!
//! No guard sees that, so it needs no suspicion, and no clock. What the visitor holds is its guard's
//! choice and could name it, so the question has a circuit to itself.

use rand::Rng;
use shelf_net::{errand::Errand, host::Pool, roster::Update, time::sleep, visit::WARM_FROM, wire};

use super::{
    Carrier, Route,
    link::roster_intake::take_in,
    timing::{RECAP_TIME, ROSTER_CHECK_AFTER},
};

/// Asks once in each visit. A second try would take another tail from the followed feeds.
pub async fn supervise(carrier: Carrier) {
    loop {
        sleep(RECAP_TIME).await;
        if carrier.shared.report().keeps_alone {
            let _check = carrier.host().spawn_owned(Pool::Work, check(carrier.clone()));
            sleep(WARM_FROM).await;
        }
    }
}

async fn check(carrier: Carrier) {
    let wait = carrier.host().rng().random_range(ROSTER_CHECK_AFTER);
    sleep(wait).await;
    ask(&carrier).await;
}

async fn ask(carrier: &Carrier) -> Option<()> {
    let (flow, directory) = (carrier.private_flow().await, carrier.directory());
    let errand = Errand::Roster { versions: directory.versions() };
    let answer = flow.call(errand, Route::Any).await.ok()?;
    for update in wire::decode::<Vec<Update>>(&answer.bytes).ok()? {
        take_in(directory, update).await;
    }
    Some(())
}
