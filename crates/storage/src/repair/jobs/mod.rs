//! Carries out the machine's jobs. They keep no state between runs.

mod copies;
mod fetch;
mod keepers;
mod outliers;
mod parked;
mod refused;
mod reports;
mod review;
mod scrub;
mod siblings;
mod stranded;
mod surplus;
mod sweep;

use std::sync::Arc;

pub use self::keepers::Ration;
use super::{
    Repair,
    machine::{Event, Job},
};

impl Repair {
    pub(super) async fn carry_out(self: &Arc<Self>, job: Job) -> Event {
        match job {
            Job::AskGuards => Event::AskedGuards(self.are_guards_draining().await),
            Job::Review(review) => self.work(|repair| repair.review(review)).await,
            Job::Survey(due) => Event::Surveyed(self.count_copies(due).await),
            Job::RemoveSurplus(surplus) => {
                Event::RemovedSurplus(self.remove_surplus(surplus).await)
            }
            Job::Fetch(fetch) => self.fetch(fetch).await,
            Job::Sweep(sweep) => Event::Swept(self.sweep(sweep).await),
            Job::Announce => self.announce_loss().await,
            Job::Scrub { from } => self.work(move |repair| repair.scrub(from)).await,
            Job::ReportDamage(positions) => self.report_damage(positions).await,
            Job::Search(step) => self.work(|repair| repair.search(step)).await,
            Job::Rebuild(suspects) => self.rebuild_lost(suspects).await,
        }
    }
}
