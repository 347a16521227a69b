//! How well a score tells two groups apart.

use std::fmt;

/// The chance that a random member of one group outscores one of the other.
pub struct Auc {
    pub value: f64,
    /// Half the width of its 95% interval, if the groups are in truth alike.
    pub margin: f64,
}

/// One trial: whether it was of the group sought, and what the spy measured.
pub struct Sample {
    pub is_member: bool,
    pub scores: Vec<f64>,
}

impl Auc {
    pub fn of(higher: &[f64], lower: &[f64]) -> Self {
        assert!(!higher.is_empty() && !lower.is_empty());
        let wins = |a: &f64| lower.iter().map(|b| a.total_cmp(b) as i32 + 1).sum::<i32>();
        let (m, n) = (higher.len() as f64, lower.len() as f64);
        Self {
            value: higher.iter().map(|a| f64::from(wins(a))).sum::<f64>() / (2.0 * m * n),
            margin: 1.96 * ((m + n + 1.0) / (12.0 * m * n)).sqrt(),
        }
    }

    pub fn by<'a>(
        samples: impl Iterator<Item = &'a Sample>,
        score: impl Fn(&[f64]) -> f64,
    ) -> Self {
        let mut groups: [Vec<f64>; 2] = Default::default();
        samples.for_each(|it| groups[usize::from(it.is_member)].push(score(&it.scores)));
        Self::of(&groups[1], &groups[0])
    }

    /// Within 3.3 standard errors of a half, which chance misses once in 1,000 times.
    pub fn is_chance(&self) -> bool {
        (self.value - 0.5).abs() < 1.68 * self.margin
    }

    /// Whether it is not clearly over `limit`.
    pub fn is_at_most(&self, limit: f64) -> bool {
        self.value < limit + self.margin
    }
}

impl fmt::Display for Auc {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:.3} ± {:.3}", self.value, self.margin)
    }
}

/// Gives each score a mean of 0 and a deviation of 1, so that runs can be pooled.
pub fn standardize(mut run: Vec<Sample>) -> Vec<Sample> {
    let count = run.len() as f64;
    for at in 0..run[0].scores.len() {
        let mean = run.iter().map(|it| it.scores[at]).sum::<f64>() / count;
        let variance = run.iter().map(|it| (it.scores[at] - mean).powi(2)).sum::<f64>() / count;
        for score in run.iter_mut().map(|it| &mut it.scores[at]) {
            *score = if variance < 1e-12 { 0.0 } else { (*score - mean) / variance.sqrt() };
        }
    }
    run
}

/// Scores each run by a logistic regression that was fitted to all the others.
pub fn cross_validate(runs: &[Vec<Sample>]) -> Auc {
    // With their sizes, it also finds a group that differs only in how much a score varies.
    let terms = |scores: &[f64]| -> Vec<f64> {
        scores.iter().flat_map(|it| [*it, it.abs()]).chain([1.0]).collect()
    };
    let dot = |a: &[f64], b: &[f64]| a.iter().zip(b).map(|(a, b)| a * b).sum::<f64>();
    let mut scored = Vec::new();
    for (unseen, run) in runs.iter().enumerate() {
        let seen = runs[..unseen].iter().chain(&runs[unseen + 1..]).flatten();
        let seen: Vec<_> = seen.map(|it| (terms(&it.scores), f64::from(it.is_member))).collect();
        let mut weights = vec![0.0; seen[0].0.len()];
        for _ in 0..500 {
            let before = weights.clone();
            for (terms, truth) in &seen {
                let error = truth - 1.0 / (1.0 + (-dot(&before, terms)).exp());
                let step = 0.5 * error / seen.len() as f64;
                weights.iter_mut().zip(terms).for_each(|(weight, term)| *weight += step * term);
            }
        }
        scored.extend(run.iter().map(|it| Sample {
            is_member: it.is_member,
            scores: vec![dot(&weights, &terms(&it.scores))],
        }));
    }
    Auc::by(scored.iter(), |it| it[0])
}

#[test]
fn training_finds_what_no_score_shows_alone() {
    // Members lie at both ends, so the score alone is no better than chance.
    let sample = |at: i32| Sample { is_member: at.abs() > 5, scores: vec![at.into()] };
    let runs = [0, 1].map(|_| standardize((-10..=10).map(sample).collect()));
    assert_eq!(Auc::by(runs[0].iter(), |it| it[0]).value, 0.5);
    assert_eq!(cross_validate(&runs).value, 1.0);
}

#[test]
fn ties_count_a_half() {
    assert_eq!(Auc::of(&[1.0, 2.0], &[1.0, 0.0]).value, 0.875);
}
