//! A steward, who admits and watches servers and signs tokens.

pub mod mint;
pub mod steward;
