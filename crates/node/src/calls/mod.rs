//! The calls that one role makes and another answers. The rest are defined with their role.

pub mod farewell;
pub mod repair;
pub mod request;
pub mod usage;
