"""Judges what readers were told about folders against what was published."""

from __future__ import annotations

import hashlib
import json

from history.judge_feeds import FETCH_SECONDS_MAX
from history.record import Event
from history.timeline import Timeline
from history.verdict import Verdict, describe, spread

NO_SUCH_FILE = "no such file"


def truthful(run: Timeline) -> Verdict:
    """FOLDERS: a list, a search and a single file are right and whole, or fail with a reason."""
    verdict = Verdict()
    folders = {it["key"]: it["texts"] for it in run.events["folder"]}
    for ask in run.events["ask"]:
        is_answer = ask["error"] is None or NO_SUCH_FILE in ask["error"]
        if is_answer:
            is_true = is_right(ask, folders[ask["key"]])
            verdict.require(is_true, f"a wrong {ask['what']}: {describe(ask)}")
        else:
            verdict.require(ask["error"], f"no reason: {describe(ask)}")
        is_timely = run.is_in_time(ask, FETCH_SECONDS_MAX)
        is_fine = is_timely and (is_answer or run.may_fail(ask))
        verdict.require(is_fine, f"a late {ask['what']}: {describe(ask)}")
    for what in sorted({it["what"] for it in run.events["ask"]}):
        asks = [it for it in run.events["ask"] if it["what"] == what]
        waits = spread([it["end"] - it["start"] for it in asks])
        verdict.figures.append(f"{len(asks)} of {what} (s: {waits})")
    verdict.figures.append(f"{len(folders)} folders")
    return verdict


def is_right(ask: Event, texts: dict[str, str]) -> bool:
    terms, output = ask["terms"], str(ask["output"])
    if ask["what"] == "only":
        text = texts.get(terms[0])
        if text is None:
            return ask["error"] is not None and not output
        return output == hashlib.sha256(text.encode()).hexdigest()
    if ask["what"] == "list":
        rows = (it for it in output.splitlines() if not it.endswith(("/", ".zip")))
        files = (f"{len(it)}\t{at}" for at, it in texts.items() if ".zip/" not in at)
        return sorted(rows) == sorted(files)
    answer = json.loads(output)
    matching = sorted(
        path
        for path, text in texts.items()
        if all(f" {it} " in f" {text} " for it in terms)
    )
    found = sorted(it["path"] for it in answer["results"])
    claims = answer["total"], answer["not_indexed"], answer["unchecked"]
    return found == matching and claims == (len(matching), 0, [])
