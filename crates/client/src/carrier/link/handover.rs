//! A visit's legs outlive their link, so that the next can [resume](shelf_circuit::tether) them.

use shelf_net::{host::Stream, link::LinkError};

use super::{Link, legs::Legs, visit::Visit};

/// What a visit's link leaves behind, until the next takes it or the controller has it dropped.
/// Meanwhile its tails keep their errands.
pub struct Handover {
    pub(super) legs: Legs,
    /// Nothing is read or written any more. A guard that saw it close would end the legs.
    pub(super) connection: Box<dyn Stream>,
}

/// Hands over when it is dropped, which is how a link is hung up on.
struct Running {
    link: Link<Visit>,
    connection: Option<Box<dyn Stream>>,
}

impl Link<Visit> {
    /// Runs until the link ends, and says why it did.
    pub async fn run_and_hand_over(self, connection: Box<dyn Stream>) -> LinkError {
        let mut running = Running { link: self, connection: None };
        running.link.run(&mut **running.connection.insert(connection)).await
    }
}

impl Drop for Running {
    fn drop(&mut self) {
        let parts = &mut self.link.parts;
        if let Some(connection) = self.connection.take() {
            parts.port.hand_over(Handover { legs: parts.legs.take(), connection });
        }
    }
}
