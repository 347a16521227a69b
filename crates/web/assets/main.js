// Starts the page, and keeps it in step with the client.

import { Locked, call, enter, lock } from "/api.js";
import { followLane } from "/fetch.js";
import "/publish.js";
import { showTransfers } from "/transfers.js";
import { byId, bytes, make, sentence, setText } from "/view.js";

const STATES = { connecting: "Connecting", online: "Connected", offline: "Offline", busy: "Network busy" };
const HOURS_PER_MONTH = 30 * 24;
const POLL_BUSY_MS = 100;
const POLL_IDLE_MS = 1000;

let transfers = [];

function show(state) {
  byId("connection").dataset.state = state.state;
  setText(byId("connection"), STATES[state.state]);
  const warnings = state.warnings.map(sentence);
  if (byId("warnings").textContent !== warnings.join("")) {
    byId("warnings").replaceChildren(...warnings.map((text) => make("p", { className: "notice" }, text)));
  }
  setText(byId("downloads"), state.downloads);
  byId("no-pass").hidden = state.hasPass;
  byId("has-pass").hidden = !state.hasPass;
  transfers = state.transfers;
  showTransfers(transfers);
}

/** None of this can change while the client runs. */
function showLane({ lane, lanes, proxied }) {
  followLane(lane);
  setText(byId("lane"), lane.name);
  setText(byId("monthly"), bytes(lane.monthlyBytes));
  setText(byId("hourly"), bytes(lane.monthlyBytes / HOURS_PER_MONTH));
  byId("proxied").hidden = !proxied;
  const row = ({ name, rate, monthlyBytes }) =>
    make("tr", {}, make("th", { scope: "row" }, name), make("td", {}, `${bytes(rate)}/s`), make("td", {}, bytes(monthlyBytes)));
  byId("lanes").replaceChildren(...lanes.map(row));
}

function setUpTabs() {
  const tabs = [...document.querySelectorAll("[role=tab]")];
  const select = (chosen) => {
    for (const tab of tabs) {
      tab.ariaSelected = String(tab === chosen);
      tab.tabIndex = tab === chosen ? 0 : -1;
      byId(tab.getAttribute("aria-controls")).hidden = tab !== chosen;
    }
    chosen.focus();
  };
  tabs.forEach((tab, index) => {
    tab.onclick = () => select(tab);
    tab.onkeydown = ({ key }) => {
      if (key === "ArrowLeft" || key === "ArrowRight") select(tabs[1 - index]);
    };
  });
}

async function stop() {
  const losses = [
    transfers.some((it) => it.phase !== "done") && "Unfinished transfers end; start them again later to resume.",
    transfers.some((it) => it.kind === "publish" && it.phase === "done") && "The keys listed here are forgotten, so copy them first.",
  ].filter(Boolean);
  if (losses.length > 0 && !confirm(`Stop the client? ${losses.join(" ")}`)) return;
  await call("stop");
  lock("the client has stopped, and uses no more data. Run `lanternshelf open` to start it again");
}

function showLocked({ detail }) {
  // A key that is on the screen may be the only copy.
  const keys = [...document.querySelectorAll("#transfers > li:has(.key)")];
  keys.forEach((row) => row.querySelectorAll(":scope > button").forEach((button) => button.remove()));
  if (keys.length > 0) document.body.append(make("main", { className: "card" }, make("ul", { id: "transfers", className: "rows" }, ...keys)));
  byId("page")?.remove();
  byId("picker").close();
  setText(byId("connection"), "");
  byId("locked").hidden = false;
  setText(byId("locked"), sentence(detail));
}

async function run() {
  await enter();
  let state = await call("state");
  showLane(state);
  byId("page").hidden = false;
  byId("key").focus();
  let wake;
  let stale;
  addEventListener("refresh", () => {
    stale = true;
    wake?.();
  });
  for (;;) {
    show(state);
    const busy = transfers.some(({ phase }) => phase === "running" || phase === "sealing");
    await new Promise((resolve) => {
      wake = resolve;
      setTimeout(resolve, stale ? 0 : busy ? POLL_BUSY_MS : POLL_IDLE_MS);
    });
    stale = false;
    state = await call("state");
  }
}

addEventListener("locked", showLocked, { once: true });
// A new link, pasted into this tab, differs only after the # and so would not load by itself.
addEventListener("hashchange", () => location.reload());
setUpTabs();
byId("stop").onclick = stop;
run().catch((error) => error instanceof Locked || lock(error.message));
