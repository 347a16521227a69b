//! The sizes of a leg's cells, which only ever fall.
//!
//! Each tail keeps the size that it was ordered with, so no courier sees a step. The leg has the
//! size of its largest, and follows its tails down once the last of the larger ones is over.

use super::{downlink::Downlink, tail::Tail};
use crate::{Broken, Direction, Shape};

pub struct Steps {
    /// All that its tails may have.
    allowed: Vec<Shape>,
    /// That of the cells that go down the leg, for which its bandwidth is set aside.
    leg: Shape,
    /// The smallest that the client has asked for.
    wanted: Shape,
}

impl Steps {
    pub fn new(first: Shape) -> Self {
        Self { allowed: vec![first], leg: first, wanted: first }
    }

    pub fn allow(&mut self, shapes: impl IntoIterator<Item = Shape>) {
        self.allowed.extend(shapes);
    }

    pub fn leg(&self) -> Shape {
        self.leg
    }

    pub fn shape_of(&self, lane: u8) -> Option<Shape> {
        self.allowed.iter().copied().find(|it| it.lane == lane)
    }

    pub fn has_up_cells_of(&self, bytes: usize) -> bool {
        self.allowed.iter().any(|it| it.leg_cell_bytes(Direction::Up) == bytes)
    }

    pub fn run_on(&mut self, lane: u8) -> Result<(), Broken> {
        self.leg = self.shape_of(lane).ok_or(Broken)?;
        self.want(self.leg);
        Ok(())
    }

    /// Notes an order for a tail on `lane`.
    pub fn ordered(&mut self, lane: u8) -> Result<(), Broken> {
        self.want(self.shape_of(lane).ok_or(Broken)?);
        Ok(())
    }

    /// Whether a tail of `shape` may begin. A larger one would pass what is set aside.
    pub fn fits(&self, shape: &Shape) -> bool {
        !shape.is_larger_than(&self.leg)
    }

    /// Takes the step that the client wants, once no larger tail runs or is about to, and no larger
    /// cell waits.
    pub fn follow(&mut self, tails: &[Tail], downlink: &Downlink) {
        let timed = tails.iter().filter(|tail| tail.span.is_some());
        let needed = timed.fold(self.wanted, |largest, tail| largest.larger(tail.shape));
        if self.leg.is_larger_than(&needed) && !downlink.exceeds(&needed) {
            self.leg = needed;
        }
    }

    fn want(&mut self, shape: Shape) {
        if self.wanted.is_larger_than(&shape) {
            self.wanted = shape;
        }
    }
}
