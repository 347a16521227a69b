//! How a call to another server can fail.

/// Why a call has no reply. The peer may have acted on it all the same.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum CallError {
    #[error("the server could not be reached")]
    Unreachable,
    /// It is running, so this says nothing of what it holds.
    #[error("the server speaks another version of the protocol")]
    OtherVersion,
    #[error("the server did not answer in time")]
    TimedOut,
    #[error("too many calls to the server are waiting")]
    Busy,
    #[error("the server does not understand this call")]
    Unsupported,
    #[error("the server's reply was malformed")]
    Malformed,
    #[error("the call or its reply is too large")]
    TooLarge,
}
