//! The connection and its cost, which the page asks for again and again.

use serde_json::{Value, json};
use shelf_net::{
    bridge::{Line, LineError},
    lane::Lane,
    visit,
};

use crate::{Room, holding};

/// A lane's speed, and what it and a whole visit on it add to a metered line's count.
pub fn lane(lane: Lane) -> Value {
    let visit_rate = visit::steps(lane).next().map(|step| step.lane.down_rate());
    json!({
        "name": lane, "rate": lane.down_rate(), "monthlyBytes": lane.monthly_bytes(),
        "upRate": lane.up_rate(), "visitRate": visit_rate, "visitBytes": visit::bytes_max(lane),
    })
}

/// The bridges in what was pasted into the page. An empty text means none.
pub fn bridges_in(text: &str) -> Result<Vec<Line>, LineError> {
    if text.is_empty() { Ok(Vec::new()) } else { Line::find_all(text) }
}

impl Room {
    /// `kept` says whether follows are stored, and `kept_changes` grows as stories are.
    pub fn state(&self, kept: &str, kept_changes: u64) -> Value {
        let (status, feeds) = (self.owner.status(), self.owner.feeds());
        let steps = self.owner.client().carrier().rates_ahead();
        let record = self.owner.client().carrier().fast_record();
        let is_ration_spent = record.is_some_and(|it| !it.allows_visit(self.host().unix_time()));
        let changes = feeds.changes().borrow().wrapping_add(kept_changes);
        json!({
            "feeds": { "changes": changes, "count": feeds.feeds().len(), "kept": kept },
            "staysOffline": status.offline,
            "state": status.state,
            "warnings": status.notices(),
            "launchIsHidden": status.fast_seconds_left > 0 && !status.launch_stands_out,
            "lane": lane(status.lane),
            "fastStart": (!status.steady && !status.offline).then(|| json!({
                "bytes": visit::bytes_max(status.lane),
                "isRationSpent": is_ration_spent,
                "secondsLeft": status.fast_seconds_left,
                "rate": status.down_bytes_per_second,
                "steps": Vec::from_iter(steps.iter().map(|(rate, ends_in)| [*rate, ends_in.as_secs()])),
            })),
            "field": holding::view(self),
            "lanes": Lane::ALL.map(lane),
            "proxied": status.proxy().is_some(),
            "hasPass": status.has_pass,
            "allowance": status.allowance.as_ref().map(|it| {
                json!({ "left": it.left_bytes, "notice": it.notice(), "passId": it.pass_id })
            }),
            "bridged": status.bridged_guards.is_some(),
            "drawing": self.drawing.progress(),
        })
    }
}
