//! What `steward status` asks besides the report: servers' versions, and whether each steward
//! can be reached and do its work.

use std::{future::ready, sync::Arc, time::Duration};

use serde::{Deserialize, Serialize};
use shelf_net::{
    identity::ServerId,
    roster::Shelf,
    rpc::{Call, Router},
};
use shelf_node::version::Version;

use super::{OrderError, Shared};

/// Asks one's own steward for the version that each server and steward last ran.
#[derive(Serialize, Deserialize)]
pub struct ListVersions;

impl Call for ListVersions {
    const KIND: u8 = 39;
    type Reply = Result<Vec<(ServerId, Version)>, OrderError>;
}

/// Asks a steward whether its last probe of the caller went unanswered.
#[derive(Serialize, Deserialize)]
pub struct AmISilent;

impl Call for AmISilent {
    const KIND: u8 = 98;
    type Reply = bool;
}

/// Asks a steward for the time since 1970 by its clock.
#[derive(Serialize, Deserialize)]
pub struct AskDate;

impl Call for AskDate {
    const KIND: u8 = 185;
    type Reply = Duration;
}

/// What could not be saved is fetched and tried again within this time.
const FAILURE_MEMORY: Duration = Duration::from_secs(5);

/// Asks a steward whether it can do its work. It answers only stewards.
#[derive(Serialize, Deserialize)]
pub struct AskFitness;

impl Call for AskFitness {
    const KIND: u8 = 165;
    type Reply = Option<Fitness>;
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Fitness {
    Fit,
    CannotSave,
    /// It lacks a table that the last stewards handed over.
    LacksTables,
    /// It has yet to learn from enough others what has been drawn and stopped.
    LacksDraws,
}

impl Shared {
    /// The disk is judged by writing to it.
    async fn fitness(&self) -> Fitness {
        let has_journal = {
            let mut pen = self.desk.pen.lock().await;
            pen.failed_at.is_none_or(|it| it.elapsed() >= FAILURE_MEMORY)
                && pen.journal.add(&self.host, Vec::new()).await.is_ok()
        };
        if !(has_journal && self.mint.can_save().await && self.directory.save().await.is_ok()) {
            Fitness::CannotSave
        } else if !self.mint.becomes_level().await {
            Fitness::LacksDraws
        } else if !Shelf::ALL.into_iter().all(|it| self.desk.book(it, |book| book.is_seated())) {
            Fitness::LacksTables
        } else {
            Fitness::Fit
        }
    }

    pub(super) fn oversight_routes(self: &Arc<Self>, router: &mut Router) {
        let shared = self.clone();
        router.route::<ListVersions>(move |peer, ListVersions| {
            ready(shared.require_owner(peer).map(|()| shared.probes.lock().versions()))
        });
        let shared = self.clone();
        router.route::<AskFitness>(move |peer, AskFitness| {
            let shared = shared.clone();
            async move {
                shared.directory.network().steward(&peer)?;
                Some(shared.fitness().await)
            }
        });
        let shared = self.clone();
        router.route::<AskDate>(move |_, AskDate| ready(shared.host.unix_time()));
        let shared = self.clone();
        router.route::<AmISilent>(move |peer, AmISilent| {
            ready(shared.probes.lock().is_silent(&peer))
        });
    }
}
