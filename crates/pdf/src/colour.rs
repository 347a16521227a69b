//! Which colours look alike.

/// Red, green and blue.
pub type Colour = [u8; 3];
/// Bare paper.
pub const WHITE: Colour = [u8::MAX; 3];

/// No eye tells colours apart whose parts are all below this.
const DARK_MAX: u8 = 56;

/// Whether it passes for black.
pub fn is_dark(colour: Colour) -> bool {
    colour.iter().all(|part| *part <= DARK_MAX)
}

/// The largest difference in any part.
pub fn distance(one: Colour, other: Colour) -> u8 {
    one.iter().zip(other).map(|(one, other)| one.abs_diff(other)).max().unwrap_or(0)
}
