//! The format, from outside the crate.

mod feeds;
mod keys;
mod layout;
mod shelf;
mod stripes;
mod trees;
mod vectors;
mod versions;
