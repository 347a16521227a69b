// Starts the page, and shows the connection and what it costs.

import "/allowance.js";
import { Locked, enter, lock } from "/api.js";
import "/back.js";
import { bytes, sentence } from "/format.js";
import "/following.js";
import "/keeping.js";
import "/lookup.js";
import "/post.js";
import "/publish.js";
import { onState, poll, refresh } from "/state.js";
import "/stop.js";
import "/stories.js";
import { showPanel } from "/tabs.js";
import "/transfers.js";
import "/unfinished.js";
import { byId, make, setText } from "/view.js";

const STATES = { connecting: "Connecting", online: "Connected", offline: "Offline", busy: "Network busy" };
const HOURS_PER_MONTH = 30 * 24;

function showConnection(state) {
  byId("connection").dataset.state = state.state;
  setText(byId("connection"), STATES[state.state]);
  const warnings = state.warnings.map(sentence);
  if (byId("warnings").textContent !== warnings.join("")) {
    byId("warnings").replaceChildren(...warnings.map((text) => make("p", { className: "notice" }, text)));
  }
}

/** None of this can change while the client runs. */
function showLane({ lane, lanes, proxied }) {
  setText(byId("lane"), lane.name);
  setText(byId("monthly"), bytes(lane.monthlyBytes));
  setText(byId("hourly"), bytes(lane.monthlyBytes / HOURS_PER_MONTH));
  byId("proxied").hidden = !proxied;
  const row = ({ name, rate, monthlyBytes }) =>
    make("tr", {}, make("th", { scope: "row" }, name), make("td", {}, `${bytes(rate)}/s`), make("td", {}, bytes(monthlyBytes)));
  byId("lanes").replaceChildren(...lanes.map(row));
}

function showFastStart({ fastStart }) {
  byId("fast-start").hidden = !fastStart;
  const { secondsLeft = 0, rate } = fastStart ?? {};
  const left = `${Math.floor(secondsLeft / 60)}:${String(secondsLeft % 60).padStart(2, "0")}`;
  setText(byId("fast-left"), secondsLeft > 0 ? `Fast visit: ${bytes(rate)}/s for up to ${left} more` : "");
  if (fastStart) setText(byId("fast-bytes"), bytes(fastStart.bytes));
}

onState((state) => {
  showConnection(state);
  showFastStart(state);
  if (!byId("page").hidden) return;
  showLane(state);
  byId("page").hidden = false;
  const hasStories = state.feeds.count > 0 || state.feeds.kept !== "no" || state.staysOffline;
  showPanel(hasStories ? "stories" : "fetch");
  byId(state.feeds.kept === "locked" ? "passphrase" : hasStories ? "stories-tab" : "key").focus();
  refresh();
});
// A new link, pasted into this tab, differs only after the # and so would not load by itself.
addEventListener("hashchange", () => location.reload());
enter()
  .then(poll)
  .catch((error) => error instanceof Locked || lock(error.message));
