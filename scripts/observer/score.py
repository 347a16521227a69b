#!/usr/bin/env python3
"""Trains classifiers on the windows of record.py to tell idle from busy, and scores each run with
models that never saw it. Fails if a link scores over 0.55, if the whole interval of a part of its
windows is over 0.55, if the control scores 0.9 or under, or if the faint control would pass.
The idle control shows what the scoring finds where there is nothing to find."""

import argparse
import json
import sys
from collections import defaultdict
from collections.abc import Iterator
from dataclasses import dataclass, replace
from pathlib import Path

import numpy as np
from features import Array
from scipy.stats import rankdata
from sklearn.ensemble import RandomForestClassifier
from sklearn.linear_model import LogisticRegression
from sklearn.metrics import roc_auc_score
from sklearn.model_selection import GroupKFold
from sklearn.utils.parallel import Parallel, delayed

PRODUCT_AUC_MAX, CONTROL_AUC_MIN = 0.55, 0.9
RESAMPLES = 400


@dataclass
class Windows:
    features: Array
    activity: Array
    setting: Array
    run: Array
    spell: Array

    def where(self, chosen: Array) -> "Windows":
        return Windows(*(column[chosen] for column in vars(self).values()))

    @property
    def busy(self) -> Array:
        return np.asarray(self.activity != "idle")


@dataclass
class Score:
    auc: float
    low: float
    high: float

    def __str__(self) -> str:
        return f"{self.auc:.3f} ({self.low:.3f} to {self.high:.3f})"

    def passes(self, case: str) -> bool:
        if case == "control":
            return self.auc > CONTROL_AUC_MIN
        if case == "faint control":
            return self.low > PRODUCT_AUC_MAX
        # Of dozens of small parts, some exceed the limit by chance, but seldom by a whole interval.
        return (self.auc if case == "all" else self.low) <= PRODUCT_AUC_MAX


def load(paths: list[Path]) -> tuple[dict[tuple[str, str], Windows], list[str]]:
    parts = defaultdict(list)
    for run, path in enumerate(paths):
        for view in json.loads(path.read_text()):
            names, count = list(view["features"][0]), len(view["windows"])
            table = np.array(
                [[row[name] for name in names] for row in view["features"]]
            )
            # Ranks within the run need no labels, and take out what differs between runs.
            ranks = (rankdata(table, axis=0) - 0.5) / count - 0.5
            activity, spell = (
                [w[key] for w in view["windows"]] for key in ("activity", "spell")
            )
            part = (ranks, activity, [view["setting"]] * count, [run] * count, spell)
            parts[view["view"], view["lane"]].append(part)
    return {
        key: Windows(*map(np.concatenate, zip(*p))) for key, p in parts.items()
    }, names


def held_out_scores(windows: Windows) -> dict[str, Array]:
    models = {
        "logistic": LogisticRegression(C=0.3, max_iter=1000, class_weight="balanced"),
        # Signs that are faint and spread over many features want a stiffer model.
        "stiff logistic": LogisticRegression(C=0.003, class_weight="balanced"),
        "forest": RandomForestClassifier(
            150, min_samples_leaf=4, class_weight="balanced", random_state=0
        ),
    }
    scores = {name: np.zeros(len(windows.run)) for name in models}
    folds = GroupKFold(min(5, len(set(windows.run))))
    for train, test in folds.split(windows.features, groups=windows.run):
        for name, model in models.items():
            model.fit(windows.features[train], windows.busy[train])
            scores[name][test] = model.predict_proba(windows.features[test])[:, 1]
    return scores


def interval(windows: Windows, scores: Array) -> Array:
    """95%, by resampling whole spells, since a spell's windows are alike."""
    spells = np.unique(windows.spell, return_inverse=True)[1]
    rng, count = np.random.default_rng(0), spells.max() + 1
    draws = (
        np.bincount(rng.integers(count, size=count), minlength=count)
        for _ in range(RESAMPLES)
    )
    aucs = [
        roc_auc_score(windows.busy, scores, sample_weight=draw[spells])
        for draw in draws
    ]
    return np.asarray(np.percentile(aucs, [2.5, 97.5]))


def runs_told(windows: Windows, scores: Array) -> str:
    """A patient observer: in how many runs do all the busy windows together outscore the idle?"""
    leads = [
        scores[run & windows.busy].mean() - scores[run & ~windows.busy].mean()
        for run in (windows.run == number for number in set(windows.run))
        if len(set(windows.busy[run])) == 2
    ]
    return f"{sum(lead > 0 for lead in leads)} of {len(leads)}"


def judge(windows: Windows, names: list[str]) -> tuple[Score, str]:
    """The best classifier's result, and a table row with the single feature that tells most."""
    scores = held_out_scores(windows)
    auc, model = max(
        (roc_auc_score(windows.busy, scores[name]), name) for name in scores
    )
    score = Score(float(auc), *interval(windows, scores[model]))
    busy, idle = windows.features[windows.busy], windows.features[~windows.busy]
    lean = busy.mean(0) - idle.mean(0)
    top = int(np.abs(lean).argmax())
    told = runs_told(windows, scores[model])
    row = [len(idle), len(busy), score, told, model, f"{names[top]} {lean[top]:+.2f}"]
    return score, " | ".join(map(str, row))


def idle_against_idle(windows: Windows, seed: int = 0) -> Windows:
    """Only the idle windows, with about half of their spells called busy."""
    idle = windows.where(~windows.busy)
    spells, spell_of = np.unique(idle.spell, return_inverse=True)
    labels = np.random.default_rng(seed).choice(["idle", "sham"], len(spells))
    return replace(idle, activity=labels[spell_of])


def cases(view: str, windows: Windows, detail: bool) -> Iterator[tuple[str, Windows]]:
    product = windows.where(~np.isin(windows.setting, ["leaky", "faint", "freeze"]))
    yield "all", product
    yield "idle control", idle_against_idle(product)
    yield "control", windows.where(windows.setting == "leaky")
    yield "faint control", windows.where(windows.setting == "faint")
    # A relay's neighbours do see it freeze. Only the client's link must hide that.
    if view.startswith("client link"):
        yield "frozen couriers", windows.where(windows.setting == "freeze")
    for setting in sorted(set(product.setting)) * detail:
        yield setting, product.where(product.setting == setting)
    for activity in sorted(set(product.activity) - {"idle"}) * detail:
        # Idle windows of runs without the activity would let a model score by telling runs apart.
        runs = product.where(
            np.isin(product.run, product.run[product.activity == activity])
        )
        yield activity, runs.where(np.isin(runs.activity, [activity, "idle"]))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("runs", type=Path, nargs="+")
    parser.add_argument(
        "--detail", action="store_true", help="also by setting and by activity"
    )
    parser.add_argument(
        "--view", default="", help="only views whose name starts with this"
    )
    args = parser.parse_args()
    views, names = load(args.runs)
    chosen = [
        (f"{view} | {lane} | {name}", name, case)
        for (view, lane), windows in sorted(views.items())
        if view.startswith(args.view)
        for name, case in cases(view, windows, args.detail)
        if len(set(case.run[case.busy])) >= 2
    ]
    results = Parallel(n_jobs=-1, return_as="generator")(
        delayed(judge)(case, names) for _, _, case in chosen
    )
    print(
        "| View | Lane | Windows of | Idle | Busy | AUC (95%) | Runs told | Model | Top feature |"
    )
    print("|---" * 9 + "|")
    scores: list[tuple[str, str, Score]] = []
    for (title, name, _), (score, row) in zip(chosen, results):
        print(f"| {title} | {row} |", flush=True)
        scores.append((title, name, score))
    print()
    for title, name, score in scores:
        if not score.passes(name):
            print(f"FAILED: {title}: {score}")
        elif "control" not in name and score.auc > PRODUCT_AUC_MAX:
            print(f"Over the limit, but not by its whole interval: {title}: {score}")
    if not {"all", "control", "faint control"} <= {name for _, name, _ in scores}:
        sys.exit("a verdict needs two runs or more of the product, and of each control")
    sys.exit(not all(score.passes(name) for _, name, score in scores))


if __name__ == "__main__":
    main()
