// The reader's lane and bridges: asking for them, remembering them, and starting the client with them.

import { ensureUnlocked, lock } from "../../web/assets/api.js";
import { usePastedBridges } from "../../web/assets/bridges.js";
import { Failure } from "../../web/assets/failure.js";
import { holdWarning } from "../../web/assets/field.js";
import { bytes, duration } from "../../web/assets/format.js";
import { takeItem } from "../../web/assets/item.js";
import { joined, t } from "../../web/assets/language.js";
import { lookUpText } from "../../web/assets/lookup.js";
import { ask } from "../../web/assets/question.js";
import { refresh, state } from "../../web/assets/state.js";
import { attempt, byId, make, setText } from "../../web/assets/view.js";
import { hourlyBytes } from "../../web/assets/waits.js";
import { SETTINGS, moveIntoBucket, remove, update } from "../js/storage.js";
import { hold, takeHeld } from "./holding.js";
import { isFromDisk } from "./parts.js";
import { answerHere, call } from "./transport.js";

const PHOTO_BYTES = 500_000;
const LANES = { metered: "pocket", unmetered: "reader" };
/** As src/failure.rs calls it. */
const NO_BRIDGES = "error-no-bridges";
const UNSEALED = [t("connect-without-your-passphrase"), { yes: t("connect-directly"), no: t("enter-it") }, t("it-keeps-your-guards")];
const NONE_SEALED = [t("connect-without-bridges"), { yes: t("connect-directly"), no: t("not-now") }, t("this-browser-has-no-bridges")];

/** This tab's own. Other tabs change the stored ones too, so only what the reader changes is written. */
let settings = { lane: LANES.unmetered, steady: false, bridges: "", isAnswered: false };
/** Whether the reader has chosen bridges, or none, since the last start. */
let areBridgesNew = false;
/** Whether a start must fail, rather than connect directly. */
let needsBridges = false;
let isRunning = false;
let onStarted;
let lastChange = Promise.resolve();

const looksMetered = () => Boolean(navigator.connection?.saveData || navigator.connection?.type === "cellular");
const hasSealed = () => call("has-sealed");
const answered = () => ({ isAnswered: true, lookedMetered: looksMetered() });

/** Those that are kept under a passphrase outlast the client. */
export const hasUnfinishedSaves = () => state?.transfers.some(({ phase, isKept }) => phase !== "done" && !isKept);

/** Ends once the client has started. */
export async function beginReading() {
  const started = new Promise((resolve) => (onStarted = resolve));
  await (lastChange = restore());
  return started;
}

/** It writes the record back, since one that cannot be changed may lack the reader's last word. */
const recall = () => moveIntoBucket().then(() => update(SETTINGS, (stored) => stored)).catch(() => undefined);

async function restore() {
  settings = { ...settings, ...(await recall()) };
  // "Not metered" was said of another line.
  if (looksMetered() && settings.lane !== LANES.metered && !settings.lookedMetered) settings.isAnswered = false;
  const lanes = await call("lanes");
  showCosts(lanes);
  // A faster lane was chosen for one occasion, and can cost gigabytes an hour.
  if (settings.isAnswered && !Object.values(LANES).includes(settings.lane)) offerLastLane(lanes);
  byId("sealing").open = isFromDisk && (await hasSealed());
  // A new visitor looks just like one whose browser has lost their bridges.
  if (settings.isAnswered) await attempt("welcome-error", () => start(settings));
  show();
}

function showCosts(lanes) {
  for (const [id, name] of Object.entries(LANES)) {
    const lane = lanes.find((it) => it.name === name);
    const cost = t("cost-of-a-choice", { visit: bytes(lane.visitBytes), hourly: bytes(hourlyBytes(lane)) });
    setText(byId(id).lastElementChild, joined([cost, t("a-photo-takes-about", { time: duration(PHOTO_BYTES / lane.visitRate) })]));
  }
  byId("lane-choice").append(...lanes.map(({ name }) => make("option", {}, name)));
}

/** Asks the first question again, with the last visit's lane as a third answer. */
function offerLastLane(lanes) {
  settings.isAnswered = false;
  const lane = lanes.find(({ name }) => name === settings.lane);
  if (!lane) return;
  const choice = byId("last-lane");
  const hourly = bytes(hourlyBytes(lane));
  setText(choice.firstElementChild, t("as-last-time-the-lane", { lane: lane.name }));
  setText(choice.lastElementChild, settings.steady ? t("hourly-cost", { hourly }) : t("hourly-and-visit-cost", { hourly, visit: bytes(lane.visitBytes) }));
  choice.onclick = () => attempt("welcome-error", () => answer(lane.name));
  choice.hidden = false;
}

function show() {
  document.body.classList.toggle("waiting", !isRunning);
  if (!isRunning) {
    byId("page").hidden = false;
    byId("connection").dataset.state = "stopped";
    setText(byId("connection"), t("not-connected"));
  }
  byId("welcome").hidden = isRunning;
  byId("sealing").hidden = !isFromDisk || isRunning;
  byId("lane-choice").value = settings.lane;
  byId("visit-choice").checked = !settings.steady;
}

async function start(wanted) {
  ensureUnlocked();
  isRunning = false;
  settings = { ...wanted, ...(await call("start", { ...wanted, areBridgesNew, needsBridges, passphrase: byId("seal").value || null })) };
  isRunning = true;
  onStarted();
  refresh();
  const text = byId("key").value;
  const reopenItem = takeItem();
  const open = takeHeld() || reopenItem || (text && (() => lookUpText(text)));
  if (open) hold(open);
}

/** Or two clients could run, or one could start after the tab has stopped. */
const inTurn = (work) => (lastChange = lastChange.then(work, work));

const change = (changes) => inTurn(() => apply(changes));

/** If the client fails to start, nothing new is remembered and nothing is connected. */
async function apply(changes) {
  const differs = ["lane", "steady", "bridges"].some((name) => name in changes && changes[name] !== settings[name]);
  const losses = [holdWarning(), hasUnfinishedSaves() && t("unfinished-saves-are-lost")].filter(Boolean);
  if (isRunning && differs && losses.length > 0 && !(await ask(t("ask-connect-anew"), { yes: t("connect-anew"), no: t("not-now") }, ...losses))) {
    show();
    throw new DOMException("", "AbortError");
  }
  const wanted = { ...settings, bridges: (!areBridgesNew && (await recall())?.bridges) || settings.bridges, ...changes };
  areBridgesNew ||= "bridges" in changes;
  // Whatever becomes of these bridges, the next load must not go by an answer from before them.
  if (changes.bridges) await update(SETTINGS, (stored) => stored && { ...stored, isAnswered: false }).catch(() => {});
  try {
    if (isRunning ? differs || wanted.bridges !== settings.bridges : wanted.isAnswered) await start(wanted);
    else settings = wanted;
    areBridgesNew &&= !isRunning;
    await remember(changes);
  } catch (error) {
    // Whoever asked for bridges must not be connected without them by their next press.
    settings.bridges = wanted.bridges;
    if (settings.bridges) byId("no-bridges").hidden = false;
    throw error;
  } finally {
    show();
  }
}

async function remember(changes) {
  // An answer counts only with the bridges that it was given for.
  const merge = (stored) => (stored?.isAnswered ? { ...stored, ...changes } : settings);
  const isStored = await update(SETTINGS, merge).then(() => true, () => false);
  // With no record, the next load asks before it connects.
  if (!isStored && "bridges" in changes) await remove(SETTINGS).catch(() => {});
  byId("unstored").hidden = isStored || !settings.bridges;
}

/** Ends this tab's client for good. `last` runs once it has hung up, and gives the reason. */
export function stop(last) {
  // A change may be waiting for an answer.
  byId("question")?.close();
  return inTurn(async () => {
    await call("hang-up");
    lock(await last());
  });
}

export const erase = () =>
  stop(async () => {
    try {
      await call("tell-other-tabs", { reason: "erased" });
      await call("forget");
      return new Failure("erased");
    } catch {
      return new Failure("erasing-refused");
    }
  });

answerHere("bridges", async ({ text }) => {
  const lines = await call("bridge-lines", { text });
  await change({ bridges: lines.join("\n") });
  if (lines.length > 0) await call("tell-other-tabs", { reason: "bridges", bridges: settings.bridges });
  return lines.length;
});

/** Says whether this tab now has them. */
async function takeBridges(bridges) {
  if (!bridges) return false;
  areBridgesNew = false;
  if (!isRunning) settings.bridges = bridges;
  else if (bridges !== settings.bridges && !hasUnfinishedSaves()) await start({ ...settings, bridges });
  return bridges === settings.bridges;
}

/** Another tab has withdrawn this one's leave to connect, and its links are closed. */
export async function takeNews({ reason, bridges }) {
  if (!byId("page")) return;
  if (reason === "erased") return stop(() => new Failure("erased-in-another-tab"));
  // The other tab tells its reader that they connect only through those bridges.
  if (isRunning) byId("question").close();
  if (!(await inTurn(() => takeBridges(bridges)).catch(() => false))) stop(() => new Failure("bridges-set-in-another-tab"));
}

/** On the disk, the passphrase that is given, or left out, may not bring the bridges that the reader expects. */
async function answer(lane) {
  await usePastedBridges();
  const [hasNone, isGiven] = [isFromDisk && !isRunning && !settings.bridges && !areBridgesNew, Boolean(byId("seal").value)];
  if (hasNone && !isGiven && (await hasSealed()) && !(await ask(...UNSEALED))) return byId("seal").focus();
  const connect = (mustBeBridged) =>
    inTurn(() => {
      needsBridges = mustBeBridged;
      return apply({ lane, ...answered() }).finally(() => (needsBridges = false));
    });
  await connect(hasNone && isGiven).catch(async (error) => {
    if (error.notice?.code !== NO_BRIDGES) throw error;
    if (await ask(...NONE_SEALED)) await connect(false);
  });
}

for (const [id, lane] of Object.entries(LANES)) byId(id).onclick = () => attempt("welcome-error", () => answer(lane));
byId("change-lane").onclick = () => attempt("lane-error", () => change({ lane: byId("lane-choice").value, steady: !byId("visit-choice").checked, ...answered() }));
