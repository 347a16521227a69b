//! Stops from version 0.5, whose signatures outlive a steward that is lost before the upgrade.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use shelf_format::{PassKey, signing::Signature};
use shelf_net::{identity::ServerId, roster::Network, wire};

const LABEL: &str = "lanternshelf 5 stop";

/// The stewards who had stopped one pass.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) struct OldStop(pub BTreeMap<ServerId, Signature>);

impl OldStop {
    /// Whether a majority of the last stewards from before 0.6 signed it.
    pub fn was_in_force(&self, network: &Network, pass: &PassKey) -> bool {
        let ([_, stewards], message) =
            (network.last_old_councils(), wire::encode(&(network.id, pass)));
        let has_signed =
            |id: &ServerId| self.0.get(id).is_some_and(|it| id.signed(LABEL, &message, it));
        2 * stewards.iter().filter(|it| has_signed(&it.id)).count() > stewards.len()
    }
}
