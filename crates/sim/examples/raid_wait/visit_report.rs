//! Prints visitors' waits, and for each kind of fetch which victims its slowest 1% had.

use std::collections::BTreeMap;

use crate::{
    Args,
    visits::{Row, Sample},
};

pub fn print(runs: &[Vec<Sample>], args: &Args) {
    let mut samples = Vec::from_iter(runs.iter().flatten());
    samples.sort_by(|a, b| a.wait.total_cmp(&b.wait));
    let mut rows = BTreeMap::<Row, Vec<&Sample>>::new();
    samples.iter().for_each(|it| rows.entry(it.row).or_default().push(it));
    println!("seconds                     count    p50    p90    p99  worst  of the slowest 1%");
    for (row, samples) in &rows {
        println!("{}", line(name(*row), samples));
        let p99 = percentile(samples, 99);
        let slow_weight = |samples: &[&Sample]| {
            samples.iter().filter(|it| it.wait >= p99).fold(0.0, |sum, it| sum + it.weight)
        };
        let mut by_victim = BTreeMap::<&str, Vec<&Sample>>::new();
        samples.iter().for_each(|it| by_victim.entry(&it.victim).or_default().push(it));
        for (victim, hit) in by_victim {
            let share = 100.0 * slow_weight(&hit) / slow_weight(samples);
            println!("{}{share:>6.0}%", line(&format!("    {victim}"), &hit));
        }
        for Sample { seed, size, age, wait, victim, .. } in samples.iter().rev().take(args.slowest)
        {
            println!("    {wait:.2} s: seed {seed}, {size} bytes at {age:.2} s, {victim}");
        }
    }
}

fn name(row: Row) -> &'static str {
    match row {
        Row::Documents => "documents",
        Row::FirstStep200Kb => "200 KB in the first step",
        Row::LaunchMegabyte => "first file from launch",
        Row::LaunchFirstTail => "first tail from launch",
        Row::NinthMinuteMegabyte => "1 MiB in the ninth minute",
        Row::Pocket50Kb => "50 KB on pocket",
    }
}

fn line(name: &str, sorted: &[&Sample]) -> String {
    let [p50, p90, p99, worst] = [50, 90, 99, 100].map(|percent| percentile(sorted, percent));
    format!("{name:<26}{:>7}{p50:>7.2}{p90:>7.2}{p99:>7.2}{worst:>7.2}", sorted.len())
}

/// The wait that so many percent of the weight do not exceed.
fn percentile(sorted: &[&Sample], percent: u32) -> f64 {
    let mut left = sorted.iter().map(|it| it.weight).sum::<f64>() * f64::from(percent) / 100.0;
    let reached = sorted.iter().find(|it| {
        left -= it.weight;
        left <= 0.0
    });
    reached.or(sorted.last()).map_or(f64::NAN, |it| it.wait)
}
