//! Seeded runs of reporters' commands and readers' visits, judged by a model of what was confirmed.

mod model;
mod play;

use std::ops::Range;

use shelf_sim::World;

use self::model::{Answer, Event, Rule};

/// The seeds that break a rule. Their records are printed.
fn sweep(seeds: Range<u64>) -> Vec<(u64, Rule)> {
    let verdicts = crate::in_parallel(seeds, |&seed| {
        let record = World::run(seed, play::run);
        let broken =
            record.iter().enumerate().find_map(|(at, it)| Some((at, it.0.judge(&it.1).err()?)));
        println!("seed {seed}: {broken:?}");
        let (at, rule) = broken?;
        let events = String::from_iter(record[..=at].iter().map(|it| format!("{:?}\n", it.1)));
        println!("{events}{:?}", record[at].0);
        Some((seed, rule))
    });
    verdicts.into_iter().flatten().collect()
}

/// `SEEDS` asks for more, and `SEED_SHIFT` for others.
#[test]
fn followers_list_what_the_reporters_were_told() {
    let seeds = std::env::var("SEEDS").map_or(12, |count| count.parse().unwrap());
    assert_eq!(sweep(0..seeds), []);
}

#[test]
fn a_planted_bug_breaks_each_rule() {
    let record = World::run(0, play::one_of_each);
    record.iter().for_each(|(model, event)| assert_eq!(model.judge(event), Ok(()), "{event:?}"));
    let rules = [
        Rule::Repeat,
        Rule::Guess,
        Rule::Correction,
        Rule::Number,
        Rule::Invented,
        Rule::Hidden,
        Rule::Current,
        Rule::New,
        Rule::Closing,
    ];
    for rule in rules {
        let is_caught = record.iter().cloned().any(|(model, mut event)| {
            plant(rule, &mut event, model.last());
            model.judge(&event) == Err(rule)
        });
        assert!(is_caught, "{rule:?}");
    }
}

fn plant(rule: Rule, event: &mut Event, last: u64) {
    match (rule, event) {
        (Rule::Repeat | Rule::Correction, Event::Post { answer, .. }) => {
            *answer = Answer::Number(last + 1)
        }
        (Rule::Guess, Event::Post { answer, .. }) => {
            if let Answer::Contested(number) = *answer {
                *answer = Answer::Number(number)
            }
        }
        (Rule::Number, Event::Post { answer, .. }) => *answer = Answer::Gap,
        (Rule::Invented, Event::List { rows, .. }) => {
            rows.iter_mut().for_each(|it| it.told.edition -= 1)
        }
        (Rule::Hidden, Event::List { rows, .. }) => drop(rows.pop()),
        (Rule::Current, Event::List { rows, .. }) => {
            rows.iter_mut().for_each(|it| it.is_replaced = false)
        }
        (Rule::New, Event::List { rows, .. }) => rows.iter_mut().for_each(|it| it.is_new = false),
        (Rule::Closing, Event::Closing { listed, gap }) => {
            // The list's own last entry may be a post that was not yet confirmed.
            listed.retain(|it| it.0 != last);
            *gap = None;
        }
        _ => {}
    }
}
