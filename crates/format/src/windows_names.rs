//! The file names that Windows, FAT and exFAT allow.

/// What they forbid, besides control codes.
const FORBIDDEN: [char; 9] = ['<', '>', ':', '"', '/', '\\', '|', '?', '*'];
const DEVICES: [&str; 6] = ["CON", "PRN", "AUX", "NUL", "CONIN$", "CONOUT$"];

/// `name` with `_` for whatever Windows forbids, drops or takes for a device.
pub fn legal_on_windows(name: &str) -> String {
    let kept = name.trim_end_matches(['.', ' ']);
    let mut legal = kept.replace(|c: char| c < ' ' || FORBIDDEN.contains(&c), "_");
    legal.extend(std::iter::repeat_n('_', name.len() - kept.len()));
    let base = legal.split('.').next().unwrap_or_default().trim_end().to_ascii_uppercase();
    let port = base.strip_prefix("COM").or(base.strip_prefix("LPT"));
    let is_port = port.is_some_and(|it| it.chars().count() == 1 && "0123456789¹²³".contains(it));
    if is_port || DEVICES.contains(&base.as_str()) {
        legal.insert(0, '_');
    }
    legal
}
