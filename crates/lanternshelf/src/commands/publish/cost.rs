//! Asks what a publish would cost, and says it.

use std::{
    io::{self, Write},
    time::Instant,
};

use anyhow::{Result, bail};
use shelf_client::{Cost, Reuse};
pub(super) use shelf_sdk::source::tokens_max;
use shelf_sdk::{Status, home::Home, source::Source};

use crate::control::{self, Connection, Reply, Request, UNEXPECTED};

/// Asks the running client. `None` for a pipe, or if its pass has no limit.
pub(super) fn cost_of(
    home: &Home,
    source: &Source,
    reuse: Reuse,
    began: Instant,
) -> Result<Option<Cost>> {
    let Some(stripes) = source.stripes()? else { return Ok(None) };
    let request = Request::Cost { stripes, ticket: source.ticket(), reuse, age: began.elapsed() };
    let Reply::Cost(cost) = Connection::open(home, &request)?.finish(drop)? else {
        bail!(UNEXPECTED)
    };
    Ok(cost)
}

/// A dry run needs no client. Without one, it cannot say what is left.
pub(super) fn cost_if_running(home: &Home, source: &Source) -> Result<Option<Cost>> {
    match control::status(home) {
        Ok(status) if status.allowance.is_some() => {
            cost_of(home, source, source.resume_in(home)?, Instant::now())
        }
        Ok(status) if status.has_pass => Ok(None),
        status => {
            if let Some(error) = status.err().filter(|_| home.running().is_some()) {
                eprintln!("warning: {error}");
            }
            Ok(source.stripes()?.map(Cost::without_client))
        }
    }
}

/// The warning that [`write_cost`] gives, if any. A pipe may use all that is left.
pub(super) fn caution(cost: Option<&Cost>, status: &Status) -> Option<String> {
    let balance = status.allowance.as_ref()?.balance;
    cost.map_or_else(|| balance.caution(balance.left()), |cost| cost.caution.clone())
}

pub(super) fn write_cost(
    cost: Option<&Cost>,
    status: Option<&Status>,
    out: &mut impl Write,
) -> io::Result<()> {
    match (cost, status.and_then(|status| status.allowance.as_ref())) {
        (Some(cost), _) => writeln!(out, "{cost}"),
        (None, Some(allowance)) => {
            writeln!(out, "Cost: not known until the pipe ends. Of the allowance, {allowance}.")?;
            status
                .and_then(|status| caution(None, status))
                .iter()
                .try_for_each(|caution| writeln!(out, "Take care: if all is used, {caution}."))
        }
        (None, None) => Ok(()),
    }
}
