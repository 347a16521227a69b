//! The simulator's tests. They are one program, since cargo runs programs one after another and
//! each would wait for its slowest test.

mod capacity;
mod carrier;
mod cluster;
mod courier;
mod fast_start;
mod feeds;
mod fuzz;
mod guards;
mod holder;
mod interruptions;
mod passes;
mod privacy;
mod relay;
mod repair;
mod resize;
mod room;
mod scenarios;
mod stats;
mod stewards;
mod store;
mod succession;
mod switch_over;
mod throttled_writes;
mod transfer;
mod world;
