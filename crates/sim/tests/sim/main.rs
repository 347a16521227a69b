//! The simulator's tests. They are one program, since cargo runs programs one after another and
//! each would wait for its slowest test. Each module belongs to an area, and `.ci/quick` builds
//! only that area's.

#[cfg(feature = "links")]
mod capacity;
#[cfg(feature = "transfers")]
mod capped_holders;
#[cfg(feature = "links")]
mod carrier;
#[cfg(feature = "scenarios")]
mod cluster;
#[cfg(any(feature = "transfers", feature = "passes"))]
mod courier;
#[cfg(feature = "feeds")]
mod feeds;
#[cfg(feature = "links")]
mod firewalled_guards;
#[cfg(feature = "scenarios")]
mod fuzz;
#[cfg(feature = "transfers")]
mod gangs;
#[cfg(feature = "links")]
mod guard_changes;
#[cfg(feature = "links")]
mod guards;
#[cfg(feature = "storage")]
mod holder;
#[cfg(feature = "links")]
mod interruptions;
#[cfg(feature = "links")]
mod long_absence;
#[cfg(feature = "links")]
mod monthly_plans;
#[cfg(feature = "transfers")]
mod one_way_cuts;
#[cfg(feature = "passes")]
mod passes;
#[cfg(feature = "links")]
mod poor_lines;
#[cfg(feature = "links")]
mod privacy;
#[cfg(feature = "storage")]
mod raids;
#[cfg(feature = "links")]
mod relay;
#[cfg(feature = "storage")]
mod repair;
#[cfg(feature = "storage")]
mod resize;
#[cfg(feature = "storage")]
mod room;
#[cfg(feature = "scenarios")]
mod scenarios;
mod stats;
#[cfg(feature = "stewards")]
mod stewards;
#[cfg(feature = "storage")]
mod store;
#[cfg(feature = "links")]
mod strangers;
#[cfg(feature = "stewards")]
mod succession;
#[cfg(feature = "transfers")]
mod throttled_writes;
#[cfg(feature = "transfers")]
mod transfer;
#[cfg(feature = "transfers")]
mod two_liars;
#[cfg(feature = "links")]
mod visits;
#[cfg(feature = "scenarios")]
mod world;

/// Runs each case on one of a few threads, and returns the results in order.
fn in_parallel<C: Sync, T: Send>(
    cases: impl IntoIterator<Item = C>,
    run: impl Fn(&C) -> T + Sync,
) -> Vec<T> {
    let (cases, run) = (Vec::from_iter(cases), &run);
    std::thread::scope(|scope| {
        let shares = cases.chunks(cases.len().div_ceil(4));
        let threads = shares.map(|it| scope.spawn(move || Vec::from_iter(it.iter().map(run))));
        Vec::from_iter(threads).into_iter().flat_map(|thread| thread.join().unwrap()).collect()
    })
}
