//! What visits cost while they carry only cover, with all their dials and handshakes.

use std::time::Duration;

use anyhow::Result;
use futures::future::try_join_all;
use shelf_runtime::Machine;
use shelf_sdk::Entrance;
use tokio::time::sleep;

use super::{Args, meter::Meter, report::VisitCost};

/// Visitors arrive evenly over this time, so that their ticks are spread.
const ARRIVALS: Duration = Duration::from_millis(4973);

/// Starts `--clients` visits, and measures from the first arrival until `--duration` after the last.
pub async fn cover(
    machine: &Machine,
    args: &Args,
    entrance: &Entrance,
    meter: &mut Meter<'_>,
) -> Result<VisitCost> {
    let client_bytes = || machine.traffic().sent.get() + machine.traffic().received.get();
    let (usage, bytes) = (meter.read(), client_bytes());
    let arrive = async |number: usize| {
        sleep(ARRIVALS * number as u32 / args.clients as u32).await;
        let client = entrance.visit(machine, args.lane);
        Entrance::ready(&client).await.map(|_| client)
    };
    let visitors = try_join_all((0..args.clients).map(arrive)).await?;
    sleep(args.duration).await;
    Ok(VisitCost::of(meter.read().since(usage), client_bytes() - bytes, visitors.len()))
}
