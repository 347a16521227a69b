//! Videos that need more bytes a second than a reader gets.

use shelf_net::{lane::Lane, visit};

/// The bytes a second that a reader's visit carries for most of its length.
pub fn visit_rate() -> u64 {
    let middle = visit::steps(Lane::Reader).find(|step| step.until >= visit::LENGTH / 2);
    middle.map_or(Lane::Reader, |step| step.lane).down_rate()
}

/// A rate in bytes a second, in the unit that cameras and encoders use.
pub fn megabits(rate: u64) -> String {
    format!("{:.1} Mbit/s", rate as f64 * 8e-6)
}

/// What is wrong with such a video.
pub fn warning() -> String {
    format!("Video will stall, since a reader's visit carries {}", megabits(visit_rate()))
}

/// What to do about such a video. The command names no file, since a name may hold anything.
pub fn next_step() -> String {
    // Two thirds leave room for the sound, and for getting ahead of the player.
    let kilobits = visit_rate() * 8 * 2 / 3 / 100_000 * 100;
    format!(
        "Make a smaller one, and clean that: ffmpeg -i VIDEO -map_metadata -1 \
        -vf scale=1280:1280:force_original_aspect_ratio=decrease:force_divisible_by=2 \
        -c:v libx264 -pix_fmt yuv420p -maxrate {kilobits}k -bufsize {kilobits}k \
        -c:a aac -movflags +faststart smaller.mp4"
    )
}
