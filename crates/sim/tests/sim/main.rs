//! The simulator's tests. They are one program, since cargo runs programs one after another and
//! each would wait for its slowest test.

mod capacity;
mod capped_holders;
mod carrier;
mod cluster;
mod courier;
mod feeds;
mod firewalled_guards;
mod fuzz;
mod guard_changes;
mod guards;
mod holder;
mod interruptions;
mod one_way_cuts;
mod passes;
mod poor_lines;
mod privacy;
mod raids;
mod relay;
mod repair;
mod resize;
mod room;
mod scenarios;
mod stats;
mod stewards;
mod store;
mod strangers;
mod succession;
mod throttled_writes;
mod transfer;
mod two_liars;
mod visits;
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
