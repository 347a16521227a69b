"""B5046: costs and times know the lane in use, a hold to come, the stored size and the progress."""

from __future__ import annotations

import json
import os
import re

from .browser import Tab, wait_for
from .desk import MEGABYTE, NEWEST, Desk, Suite

# A hold begins only at one of the network's marks, so the client's answers about it are made up.
WITH_HOLD = """((held) => {
  const ask = (window.realFetch ??= fetch);
  window.fetch = async (address, options) => {
    // This gives up a hold, where the page would choose one.
    if (address === "/api/hold") return ask(address, {...options, body: '{"span": null}'});
    const answer = await ask(address, options);
    if (address !== "/api/state") return answer;
    const state = await answer.json();
    return Response.json({...state, field: {...state.field, held}}, {headers: answer.headers});
  };
})"""


def pretend_hold(tab: Tab, begins_in: int) -> None:
    held = {"beginsIn": begins_in, "endsIn": begins_in + 3600, "costBytes": 1.84e9}
    tab.value(f"{WITH_HOLD}({json.dumps(held)})")


def cancel_the_save(desk: Desk) -> None:
    desk.steer("Cancel")
    desk.tab.click("#question-yes")
    wait_for(lambda: not desk.tab.sees("#transfers"))


def the_cost_card_and_stop_know_of_a_hold(desk: Desk) -> None:
    tab = desk.tab
    pretend_hold(tab, begins_in=300)
    tab.shows("#hold-cost", "1.84 GB")
    assert tab.text("#lane") == "pocket"
    pretend_hold(tab, begins_in=0)
    tab.shows("#lane", "field")
    assert "GB" in tab.text("#hourly") and not tab.sees("#monthly")
    tab.click("#stop")
    tab.shows("#question", "ends the faster lane")
    tab.click("#question-no")


def agreeing_to_a_hold_begins_the_save_and_its_time_counts_the_hold(desk: Desk) -> None:
    tab = desk.tab
    desk.look_up(desk.publish(desk.write("long.bin", os.urandom(9 * MEGABYTE))))
    tab.value(f"{WITH_HOLD}(null)")
    tab.click("#item-field button")
    tab.shows("#question", "The save begins at once")
    tab.click("#question-yes")
    tab.shows(NEWEST, "long.bin")
    pretend_hold(tab, begins_in=120)
    # Without the hold it would take over half an hour.
    wait_for(lambda: re.search(r"about [2-9] minutes left", tab.text(NEWEST)))
    cancel_the_save(desk)


def a_file_that_compresses_is_not_offered_a_hold(desk: Desk) -> None:
    content = b"".join(os.urandom(1000) + bytes(19_000) for _ in range(1000))
    desk.look_up(desk.publish(desk.write("ledger.csv", content)))
    desk.start()
    desk.tab.shows(NEWEST, "Fetching")
    assert not desk.tab.sees("#transfers-field") and not desk.tab.sees("#item-field")
    cancel_the_save(desk)


SUITES = [
    Suite(
        "pocket",
        [
            the_cost_card_and_stop_know_of_a_hold,
            a_file_that_compresses_is_not_offered_a_hold,
            agreeing_to_a_hold_begins_the_save_and_its_time_counts_the_hold,
        ],
        browsers=["chromium"],
    ),
    Suite(
        "pocket",
        [a_file_that_compresses_is_not_offered_a_hold],
        is_at_site=True,
        browsers=["chromium"],
    ),
]
