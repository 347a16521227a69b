// The parts that the local page and the site share. It shows the connection and what that costs.

import "./back.js";
import "./bridges.js";
import { bytes, minutesAndSeconds } from "./format.js";
import "./following.js";
import { phraseOf, t } from "./language.js";
import "./locked.js";
import "./lookup.js";
import { onState, refresh } from "./state.js";
import "./stories.js";
import { showPanel } from "./tabs.js";
import "./transfers.js";
import { byId, make, onChange, setText } from "./view.js";
import { hourlyBytes, isHeld, laneInUse } from "./waits.js";

const STATES = { connecting: t("connecting"), online: t("connected"), offline: t("offline"), busy: t("network-busy") };

let hasBegun = false;

function showConnection(state) {
  byId("connection").dataset.state = state.state;
  setText(byId("connection"), STATES[state.state]);
  const warnings = state.warnings.map(phraseOf);
  if (byId("warnings").textContent !== warnings.join("")) {
    byId("warnings").replaceChildren(...warnings.map((text) => make("p", { className: "notice" }, text)));
  }
}

const showLane = onChange(([lane, isForHours, lanes, proxied]) => {
  setText(byId("lane"), lane.name);
  byId("monthly-cost").hidden = isForHours;
  setText(byId("monthly"), bytes(lane.monthlyBytes));
  setText(byId("hourly"), bytes(hourlyBytes(lane)));
  byId("proxied").hidden = !proxied;
  const row = ({ name, rate, monthlyBytes }) =>
    make("tr", {}, make("th", { scope: "row" }, name), make("td", {}, t("per-second", { size: bytes(rate) })), make("td", {}, bytes(monthlyBytes)));
  byId("lanes").replaceChildren(...lanes.map(row));
});

function describeVisit({ secondsLeft, rate, steps, isRationSpent }) {
  if (secondsLeft === 0) return isRationSpent ? t("todays-fast-visits-are-used") : "";
  const [step, next] = steps;
  const seconds = Math.min(secondsLeft, next ? step[1] : Infinity);
  const left = minutesAndSeconds(seconds);
  return next ? t("fast-visit-then", { rate: bytes(rate), left, next: bytes(next[0]) }) : t("fast-visit", { rate: bytes(rate), left });
}

function showFastStart({ fastStart }) {
  byId("fast-start").hidden = !fastStart;
  setText(byId("fast-left"), fastStart ? describeVisit(fastStart) : "");
  if (fastStart) setText(byId("fast-bytes"), bytes(fastStart.bytes));
}

onState((state) => {
  showConnection(state);
  showFastStart(state);
  showLane([laneInUse(), isHeld(), state.lanes, state.proxied]);
  if (hasBegun) return;
  hasBegun = true;
  byId("page").hidden = false;
  const hasStories = state.feeds.count > 0 || state.feeds.kept !== "no" || state.staysOffline;
  showPanel(hasStories ? "stories" : "fetch");
  // Later listeners may have yet to show it.
  queueMicrotask(() => byId(state.feeds.kept === "locked" ? "passphrase" : hasStories ? "stories-tab" : "key").focus());
  refresh();
});
