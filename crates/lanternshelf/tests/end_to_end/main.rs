//! The real program, with real processes, sockets and disks. Nothing here has a speed limit.

mod bridges;
mod cleaning;
mod client;
mod delivery;
mod excluding;
mod faults;
mod feeds;
mod files;
mod folders;
mod founding;
mod full_size;
mod guards;
mod homes;
mod interruptions;
mod keeping;
mod links;
mod mail;
mod mailboxes;
mod messages;
mod outages;
mod page;
mod passes;
mod pasting;
mod paths;
mod paying;
mod publishing;
mod raids;
mod resume;
mod rhythm;
mod saving;
mod sdk;
mod search;
mod secrets;
mod seeding;
mod seized;
#[cfg(target_os = "linux")]
mod starving;
mod stored;
#[path = "../support/mod.rs"]
mod support;
mod testnet;
mod tracing;
mod visits;
mod volunteer;
mod zips;
mod zones;
