//! No input may make a parser panic, or hold memory out of proportion to its length.

use std::panic::catch_unwind;

use rand::{SeedableRng, rngs::StdRng};
use shelf_sim::fuzz::{BYTES_PER_INPUT_BYTE, TARGETS, Target, mutate};

/// The first input that broke a rule, and how.
fn search(target: &Target) -> Result<(), String> {
    let (corpus, mut rng) = ((target.corpus)(), StdRng::seed_from_u64(1));
    // This also builds the target's fixtures, which are not the parser's memory.
    let sound = corpus.iter().filter(|input| (target.run)(input)).count();
    assert!(sound > 0, "{}: the corpus is out of date", target.name);
    let mut accepted = 0;
    for round in 0..target.quick_rounds {
        let input = mutate(&corpus, &mut rng);
        let mut outcome = Ok(false);
        let held = allocation_counter::measure(|| outcome = catch_unwind(|| (target.run)(&input)));
        let allowed = target.fixed_bytes + BYTES_PER_INPUT_BYTE * input.len();
        let flaw = match outcome {
            Err(_) => "panicked".to_owned(),
            _ if held.bytes_max > allowed as u64 => format!("held {} bytes", held.bytes_max),
            Ok(was_accepted) => {
                accepted += usize::from(was_accepted);
                continue;
            }
        };
        let start = &input[..input.len().min(300)];
        return Err(format!("{} {flaw} in round {round}, on {start:02x?}", target.name));
    }
    println!("{}: accepted {accepted} of {}", target.name, target.quick_rounds);
    Ok(())
}

#[test]
fn every_parser_survives_mutated_input() {
    let flaws: Vec<_> = TARGETS.iter().filter_map(|target| search(target).err()).collect();
    assert!(flaws.is_empty(), "{flaws:#?}");
}

#[test]
fn the_search_catches_a_parser_that_trusts_a_length() {
    let trusting = |run| Target {
        name: "planted",
        corpus: || vec![vec![2, 0, 9, 9]],
        run,
        fixed_bytes: 1024,
        quick_rounds: 200,
    };
    fn length(input: &[u8]) -> usize {
        input.first_chunk().map_or(0, |bytes| u16::from_le_bytes(*bytes).into())
    }
    let slices = trusting(|input| !input[..length(input)].is_empty());
    assert!(search(&slices).unwrap_err().contains("panicked"));
    let reserves = trusting(|input| !std::hint::black_box(vec![1u8; length(input)]).is_empty());
    assert!(search(&reserves).unwrap_err().contains("held"));
}
