//! Asks every holder how it is, over the connections that the probes keep open.
//!
//! A sample could miss the few holders that have every copy of many blocks.

use std::time::Duration;

use futures::future::{join, join_all};
use serde::{Deserialize, Serialize};
use shelf_net::{
    roster::Member,
    rpc::{Call, CallError},
    safety::Exposed,
};
use shelf_node::calls::{
    repair::AskExposure,
    usage::{AskCondition, AskRepairMeans, Condition, RepairMeans},
};

use super::{OrderError, Shared};

const PATIENCE: Duration = Duration::from_secs(8);

/// Has one's own steward ask every present holder.
#[derive(Serialize, Deserialize)]
pub struct SurveyHolders;

impl Call for SurveyHolders {
    const KIND: u8 = 184;
    type Reply = Result<Vec<Surveyed>, OrderError>;
}

/// One holder, and what it said.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Surveyed {
    pub holder: Member,
    pub answer: HolderAnswer,
    pub means: Option<RepairMeans>,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum HolderAnswer {
    Whole(Condition),
    /// Version 0.8 says no more than this.
    Partial(Exposed),
    Missing,
}

impl Surveyed {
    pub fn condition(&self) -> Option<&Condition> {
        match &self.answer {
            HolderAnswer::Whole(condition) => Some(condition),
            HolderAnswer::Partial(_) | HolderAnswer::Missing => None,
        }
    }

    pub fn exposed(&self) -> Option<Exposed> {
        match self.answer {
            HolderAnswer::Whole(condition) => Some(condition.copies.exposed),
            HolderAnswer::Partial(exposed) => Some(exposed),
            HolderAnswer::Missing => None,
        }
    }
}

impl Shared {
    /// Asks all at once, so that it ends in time however many are silent.
    pub(super) async fn survey_holders(&self) -> Vec<Surveyed> {
        let ask = |holder: Member| async move {
            let means = self.peers.call(&holder.contact, &AskRepairMeans, PATIENCE);
            let (answer, means) = join(self.answer_of(&holder), means).await;
            Surveyed { holder, answer, means: means.ok().flatten() }
        };
        let holders = Vec::from_iter(self.directory.current().holders().copied());
        join_all(holders.into_iter().map(ask)).await
    }

    async fn answer_of(&self, holder: &Member) -> HolderAnswer {
        let answer = match self.peers.call(&holder.contact, &AskCondition, PATIENCE).await {
            Err(CallError::Unsupported) => {
                let reply = self.peers.call(&holder.contact, &AskExposure, PATIENCE).await;
                reply.ok().flatten().map(HolderAnswer::Partial)
            }
            reply => reply.ok().flatten().map(HolderAnswer::Whole),
        };
        answer.unwrap_or(HolderAnswer::Missing)
    }
}
