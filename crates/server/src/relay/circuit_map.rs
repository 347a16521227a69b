//! One link's circuits, by number.

use shelf_net::link::frame::CircuitId;

/// The numbers lie together, so a lookup touches little memory, and none of the value's.
pub struct CircuitMap<T> {
    numbers: Vec<CircuitId>,
    values: Vec<T>,
}

impl<T> Default for CircuitMap<T> {
    fn default() -> Self {
        Self { numbers: Vec::new(), values: Vec::new() }
    }
}

impl<T> CircuitMap<T> {
    pub fn get(&self, circuit: &CircuitId) -> Option<&T> {
        self.values.get(self.numbers.binary_search(circuit).ok()?)
    }

    pub fn get_mut(&mut self, circuit: &CircuitId) -> Option<&mut T> {
        self.values.get_mut(self.numbers.binary_search(circuit).ok()?)
    }

    pub fn insert(&mut self, circuit: CircuitId, value: T) {
        self.remove(&circuit);
        let index = self.numbers.partition_point(|it| *it < circuit);
        self.numbers.insert(index, circuit);
        self.values.insert(index, value);
    }

    pub fn remove(&mut self, circuit: &CircuitId) -> Option<T> {
        let index = self.numbers.binary_search(circuit).ok()?;
        self.numbers.remove(index);
        Some(self.values.remove(index))
    }

    pub fn numbers(&self) -> &[CircuitId] {
        &self.numbers
    }

    pub fn values(&self) -> &[T] {
        &self.values
    }
}
