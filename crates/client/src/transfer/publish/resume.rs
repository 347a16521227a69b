//! What to do with a stack that an earlier run made.
//!
//! Its new stripe is paid for, and other randomizers would give another stripe and take another
//! token. So a stack is given up only if holders say that a randomizer is lost, while the network
//! is well.

use futures::future::try_join_all;
use shelf_format::{Stack, StripeName};
use shelf_net::errand::Refusal;

use super::{
    PublishError,
    losses::Losses,
    randomizers::{Pair, Picker},
};
use crate::transfer::{
    check::{Copies, Finding},
    session::Trouble,
};

/// Rounds of downloading randomizers that couriers say are there.
const DOWNLOADS_MAX: usize = 3;

pub(super) enum Resume {
    /// Sealing can put back whatever it lacks.
    Keep,
    /// Stack the load on these, and upload it. The old randomizers make that free.
    Upload(Pair),
}

/// Couriers' word is enough to keep a stack that has not just failed, because sealing asks for fresh
/// receipts anyway.
pub(super) async fn judge(
    picker: &Picker,
    losses: &Losses,
    stack: Stack,
    new: StripeName,
) -> Result<Resume, PublishError> {
    let mut randomizers = stack.stripes().iter().copied().filter(|name| *name != new);
    let [first, second] = [(); 2].map(|()| randomizers.next().expect("a stack has three stripes"));
    let mut tries = picker.session.tries();
    let reports = loop {
        let reports = reports(picker, &[new, first, second]).await?;
        let findings = [reports[1].can_seal(), reports[2].can_seal()];
        if findings.contains(&Finding::No) || !findings.contains(&Finding::Unknown) {
            break reports;
        }
        if are_readable(&reports) {
            return Ok(Resume::Keep);
        }
        tries.failed(Trouble::Refused(Refusal::Unreachable), Vec::new()).await?;
    };
    let is_given_up = losses.is_given_up(&first) || losses.is_given_up(&second);
    if is_given_up || reports[1..].iter().any(|it| it.can_seal() == Finding::No) {
        // In an outage, stripes that are known to exist lack many copies too.
        let pair = picker.pair().await?;
        if self::reports(picker, &[pair[0].name, pair[1].name]).await?.iter().all(Copies::is_well) {
            return Ok(Resume::Upload(pair));
        }
        return if are_readable(&reports) {
            Ok(Resume::Keep)
        } else {
            Err(PublishError::TooFewReceipts)
        };
    }
    if reports[0].can_seal() == Finding::Yes && !losses.is_missed(&new) {
        return Ok(Resume::Keep);
    }
    for _ in 0..DOWNLOADS_MAX {
        if let Some(pair) = picker.pair_named([first, second]).await? {
            return Ok(Resume::Upload(pair));
        }
    }
    Err(PublishError::TooFewReceipts)
}

async fn reports(picker: &Picker, names: &[StripeName]) -> Result<Vec<Copies>, PublishError> {
    let checks = names.iter().map(|name| Copies::confirmed(&picker.session, *name));
    Ok(try_join_all(checks).await?)
}

fn are_readable(reports: &[Copies]) -> bool {
    reports.iter().all(|it| it.can_rebuild() == Finding::Yes)
}
