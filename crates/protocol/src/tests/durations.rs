//! Most named durations are rules for one kind of failure. Their number may fall, and must not rise.

use std::fs;

use super::layers::{files, source};

/// Lower this when one is removed.
const DURATIONS: usize = 225;

/// The names of the constants, above a file's tests, that have a duration in their type.
fn durations(code: &str) -> Vec<&str> {
    let lines = code.lines().take_while(|line| *line != "mod tests {").filter_map(|line| line.split("//").next());
    let constants = lines.filter_map(|line| line.split_once("const ")?.1.split_once('=')?.0.split_once(':'));
    constants.filter(|(name, kind)| !name.starts_with("fn ") && kind.contains("Duration")).map(|it| it.0).collect()
}

#[test]
fn the_number_of_named_durations_does_not_rise() {
    let found: usize = files(source()).iter().map(|file| durations(&fs::read_to_string(file).unwrap()).len()).sum();
    assert!(found <= DURATIONS, "{found} durations are over {DURATIONS}: use one that there is, or remove another");
    assert!(found > DURATIONS - 10, "there are only {found} now, so lower `DURATIONS`");
}

#[test]
fn a_duration_is_found_however_it_is_declared() {
    let code = "const A: Duration = ms(1);
        pub(crate) const B: std::time::Duration = A;
        const C: Range<Duration> = A..B;
        const D: (usize, Duration) =
            (8, A);
        const COUNT: usize = 8; // const E: Duration = A;
        const fn half(time: Duration) -> Duration { let half = time / 2; half }\nmod tests {
        const F: Duration = A;";
    assert_eq!(durations(code), ["A", "B", "C", "D"]);
}
