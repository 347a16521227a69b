// The reader's lane and bridges: asking for them, remembering them, and starting the client with them.

import { lock } from "../../web/assets/api.js";
import { usePastedBridges } from "../../web/assets/bridges.js";
import { bytes } from "../../web/assets/format.js";
import { takeItem } from "../../web/assets/item.js";
import { lookUpText } from "../../web/assets/lookup.js";
import { ask } from "../../web/assets/question.js";
import { hourlyBytes } from "../../web/assets/reader.js";
import { refresh, state } from "../../web/assets/state.js";
import { attempt, byId, make, setText } from "../../web/assets/view.js";
import { hasSealed, recall, remember } from "../js/storage.js";
import { hold, takeHeld } from "./holding.js";
import { isFromDisk } from "./parts.js";
import { answerHere, call } from "./transport.js";

const RECORD = "settings 1";
const LANES = { metered: "pocket", unmetered: "reader" };
const WHY = "Data flows while this page is open, whether you read or not. That hides you.";
const UNSEALED = "It keeps your guards and any bridges. Without it, whoever watches your connection will see you connect to Lanternshelf's public servers.";

/** A message says only that bridges have been stored. */
const otherTabs = new BroadcastChannel("bridges");

/** Bridges that are null are those that the passphrase keeps, if any. */
let settings = { lane: LANES.unmetered, steady: false, bridges: isFromDisk ? null : "", isAnswered: false };
let isRunning = false;
let onStarted;
let lastChange = Promise.resolve();

export const hasUnfinishedSaves = () => state?.transfers.some(({ phase }) => phase !== "done");

/** Ends once the client has started. */
export async function beginReading() {
  const started = new Promise((resolve) => (onStarted = resolve));
  await (lastChange = restore());
  return started;
}

async function restore() {
  settings = { ...settings, ...(await recall(RECORD)) };
  showCosts(await call("lanes"));
  byId("sealing").open = isFromDisk && (await hasSealed());
  // A file from the disk has shown nobody anything yet, and its reader may need bridges.
  const mustAsk = isFromDisk || navigator.connection?.saveData || navigator.connection?.type === "cellular";
  if (settings.isAnswered || !mustAsk) await attempt("welcome-error", () => start(settings));
  show();
}

function showCosts(lanes) {
  for (const [id, name] of Object.entries(LANES)) {
    const lane = lanes.find((it) => it.name === name);
    const cost = `Up to ${bytes(lane.visitBytes)} in ten minutes, plus ${bytes(hourlyBytes(lane))} an hour.`;
    setText(byId(id).lastElementChild, `${cost} Starts at ${bytes(lane.visitRate)}/s.`);
  }
  byId("lane-choice").append(...lanes.map(({ name }) => make("option", {}, name)));
}

function show() {
  document.body.classList.toggle("waiting", !isRunning);
  if (!isRunning) {
    byId("page").hidden = false;
    byId("connection").dataset.state = "stopped";
    setText(byId("connection"), "Not connected");
  }
  byId("welcome").hidden = isRunning && settings.isAnswered;
  byId("sealing").hidden = !isFromDisk || isRunning;
  setText(byId("welcome-text"), `${WHY} ${isRunning ? "It is fast until you answer." : "Nothing connects until you answer."}`);
  byId("lane-choice").value = settings.lane;
  byId("visit-choice").checked = !settings.steady;
}

async function start({ lane, steady, bridges }) {
  isRunning = false;
  await call("start", { lane, steady, bridges, passphrase: byId("seal").value || null });
  isRunning = true;
  onStarted();
  refresh();
  const text = byId("key").value;
  const open = takeHeld() || takeItem() || (text && (() => lookUpText(text)));
  if (open) hold(open);
}

/** Changes take turns, or two clients could run. */
function change(changes, { isStored = false } = {}) {
  const next = () => apply(changes, isStored);
  return (lastChange = lastChange.then(next, next));
}

/** If the client fails to start, nothing is remembered and nothing is connected. */
async function apply(changes, isStored) {
  const wanted = { ...settings, ...changes };
  const differs = ["lane", "steady", "bridges"].some((name) => wanted[name] !== settings[name]);
  try {
    if (isRunning ? differs : wanted.isAnswered) {
      const agrees = !isRunning || !hasUnfinishedSaves() || (await ask("Connect anew?", { yes: "Connect anew", no: "Not now" }, "Unfinished saves are lost."));
      if (!agrees) throw new DOMException("", "AbortError");
      await start(wanted);
    }
    settings = wanted;
    // Another tab may have been given bridges since this one started.
    const bridges = changes.bridges ?? (settings.bridges || (await recall(RECORD))?.bridges || "");
    if (!isStored) await remember(RECORD, { ...settings, bridges });
  } catch (error) {
    // Whoever asked for bridges must not be connected without them by their next press.
    if (!isRunning) settings.bridges = wanted.bridges;
    if (settings.bridges) byId("no-bridges").hidden = false;
    throw error;
  } finally {
    show();
  }
}

answerHere("bridges", async ({ text }) => {
  const lines = await call("bridge-lines", { text });
  await change({ bridges: lines.join("\n") });
  otherTabs.postMessage(null);
  return lines.length;
});

/** The other tab tells its reader that they connect only through bridges, so this one must not go on directly. */
otherTabs.onmessage = async () => {
  const bridges = (await recall(RECORD))?.bridges;
  if (!bridges || settings.bridges || !onStarted || !byId("page")) return;
  const stop = () => call("hang-up").then(() => lock("you set bridges in another tab, so this one has stopped, and so have its saves. Load the page again to use them"));
  await (hasUnfinishedSaves() ? stop() : change({ bridges }, { isStored: true }).catch(stop));
};

async function answer(lane) {
  await usePastedBridges();
  const skipsKept = !isRunning && settings.bridges === null && !byId("seal").value && (await hasSealed());
  if (skipsKept && !(await ask("Connect without your passphrase?", { yes: "Connect directly", no: "Enter it" }, UNSEALED))) return byId("seal").focus();
  await change({ lane, isAnswered: true });
}

for (const [id, lane] of Object.entries(LANES)) byId(id).onclick = () => attempt("welcome-error", () => answer(lane));
byId("change-lane").onclick = () => attempt("lane-error", () => change({ lane: byId("lane-choice").value, steady: !byId("visit-choice").checked, isAnswered: true }));
