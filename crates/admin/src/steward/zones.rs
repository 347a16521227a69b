//! `steward zone`, and what `steward status` says of zones.

use std::{cmp::Reverse, collections::BTreeMap, fmt};

use anyhow::{Context, Result, ensure};
use serde::Serialize;
use shelf_net::{
    identity::ServerId,
    placement::HOLDER_HOUSES,
    roster::{House, Listing, Member, Reason, Subject, Zone},
};
use shelf_server::steward::Order;

use super::{orders, parse_id, remote::Remote};

#[derive(clap::Args)]
pub struct Args {
    /// The servers' ids or cards
    #[arg(required = true, value_parser = parse_id)]
    ids: Vec<ServerId>,
    /// The company that hosts them
    #[arg(long, value_name = "NAME", required_unless_present = "none", conflicts_with = "none")]
    zone: Option<Zone>,
    /// Make each a zone of its own
    #[arg(long)]
    none: bool,
}

/// What the loss of one zone would take.
#[derive(Serialize)]
pub struct ZoneStatus {
    zone: Zone,
    servers: usize,
    /// Its largest share of each house's servers, bandwidth or disk.
    percent: BTreeMap<House, u64>,
    /// Where that is over a third.
    too_large_in: Vec<House>,
}

pub fn set(remote: &Remote, args: &Args) -> Result<()> {
    let (agenda, signer) = (remote.agenda()?, remote.network().steward(&remote.id()));
    let own = signer.into_iter().flat_map(|it| agenda.votes_of(it));
    let own = own.filter(|it| it.reason != Reason::Withdrawn).map(|it| &it.row.fact);
    let own = BTreeMap::from_iter(own.map(|it| (it.subject(), it.listing())));
    let zoned = |it: &Listing| Member { zone: args.zone, ..it.after_move() };
    let decision = |id: &ServerId| {
        let listed = agenda.table.listing(id).with_context(|| format!("{id} is not admitted"))?;
        ensure!(
            own.get(&Subject::Server(*id)).is_none_or(|it| it.map(zoned) == Some(zoned(listed))),
            "your vote on {id} waits for a majority, and this would replace it. Nothing was changed"
        );
        Ok((id.to_string(), Order::Admit(zoned(listed))))
    };
    orders::decide(remote, "Changed", args.ids.iter().map(decision).collect::<Result<_>>()?)
}

impl ZoneStatus {
    /// The zones of the `present` servers, the largest first.
    pub fn all<'a>(present: impl Iterator<Item = &'a Member>) -> Vec<Self> {
        let (mut fleet, mut zones) = ([[0; 3]; 3], BTreeMap::new());
        for Member { house, points, bandwidth, zone, .. } in present {
            let disk = if HOLDER_HOUSES.contains(house) { (*points).into() } else { 0 };
            let own = zone.map(|it| zones.entry(it).or_default());
            for sums in own.into_iter().chain([&mut fleet]) {
                let sums = sums[house.index()].iter_mut();
                sums.zip([1, *bandwidth, disk]).for_each(|(sum, more)| *sum += more);
            }
        }
        let status = |(zone, own): (Zone, [[u64; 3]; 3])| {
            let shares = |it: House| own[it.index()].into_iter().zip(fleet[it.index()]);
            let percent =
                |it| shares(it).map(|(own, all)| 100 * own / all.max(1)).fold(0, u64::max);
            let is_large = |it: &House| shares(*it).any(|(own, all)| 3 * own > all);
            Self {
                zone,
                servers: own.iter().map(|[servers, ..]| *servers as usize).sum(),
                percent: House::ALL.map(|it| (it, percent(it))).into(),
                too_large_in: House::ALL.into_iter().filter(is_large).collect(),
            }
        };
        let mut all = Vec::from_iter(zones.into_iter().map(status));
        all.sort_by_key(|it| Reverse(it.servers));
        all
    }

    pub fn warning(&self) -> Option<String> {
        let houses = Vec::from_iter(self.too_large_in.iter().map(|it| format!("{it}s")));
        (!houses.is_empty()).then(|| {
            format!(
                "WARNING: zone {} has over a third of the {}. Find volunteers elsewhere",
                self.zone,
                houses.join(" and ")
            )
        })
    }
}

impl fmt::Display for ZoneStatus {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}: {} servers", self.zone, self.servers)?;
        self.percent.iter().try_for_each(|(house, it)| write!(f, ", {it}% of the {house}s"))
    }
}

#[cfg(test)]
mod tests {
    use shelf_net::identity::{Contact, Identity};

    use super::*;

    #[test]
    fn a_third_of_a_house_is_no_reason_to_warn_and_more_of_its_disk_is() {
        let member = |n: u8| {
            let id = ServerId::of(&Identity::from_seed([n; 32]));
            let contact = Contact { id, address: ([127, 0, 0, 1], 1).into() };
            let zone = "Heron".parse().ok().filter(|_| n < 3);
            Member { zone, ..Member::new(contact, House::ALL[usize::from(n % 3)], [0; 8]) }
        };
        let mut fleet = Vec::from_iter((0..9).map(member));
        assert_eq!(ZoneStatus::all(fleet.iter())[0].warning(), None);
        fleet[..2].iter_mut().for_each(|it| it.points *= 2);
        let warning = ZoneStatus::all(fleet.iter())[0].warning().unwrap();
        assert!(warning.contains("zone heron has over a third of the middles."), "{warning}");
    }
}
