// What the line costs and how long a fetch will take. Every figure of these on the page comes from here.

import { state } from "./state.js";

const HOURS_PER_MONTH = 30 * 24;
/** A transfer's speed is measured over this long. */
const SPEED_WINDOW_MS = 30_000;
const SPEED_SETTLE_MS = 2000;

/** By a running transfer's id, how much it had moved at each recent state. */
let samples = new Map();
let sampled;

export const isHeld = () => state.field.held?.beginsIn === 0;

export const hourlyBytes = (lane) => lane.monthlyBytes / HOURS_PER_MONTH;

const heldLane = () => state.lanes.find(({ name }) => name === state.field.name);

export const laneInUse = () => (isHeld() ? heldLane() : state.lane);

/** The bytes that the link brings each second, for now. */
export const lineRate = () => Math.max(laneInUse().rate, state.fastStart?.secondsLeft > 0 ? state.fastStart.rate : 0);

/** Each rate that lies ahead, and in how many seconds it ends. A `hold` of the field lane ends any visit. */
export function lineSteps(hold = state.field.held) {
  const steps = [...(state.fastStart?.steps ?? []), [state.lane.rate, Infinity]];
  if (!hold) return steps;
  const before = steps.map(([rate, endsIn]) => [rate, Math.min(endsIn, hold.beginsIn)]);
  return [...before, [state.field.rate, hold.endsIn], [state.lane.rate, Infinity]];
}

/** Each step brings what it has time for. */
export function fetchSeconds(size, steps = lineSteps()) {
  let [left, seconds] = [size, 0];
  for (const [offered, endsIn] of steps) {
    const rate = Math.max(1, offered);
    const brought = Math.min(left, Math.max(0, endsIn - seconds) * rate);
    left -= brought;
    seconds += brought / rate;
  }
  return seconds;
}

/** The bytes that a running transfer has lately moved each second, and for how long that is known. Null if it is too early to say. */
export function speedOf({ id }) {
  if (sampled !== state) takeSamples();
  const recent = samples.get(id) ?? [];
  const [first, last] = [recent[0], recent.at(-1)];
  if (!first || last.at - first.at < SPEED_SETTLE_MS) return null;
  return { rate: (1000 * (last.moved - first.moved)) / (last.at - first.at), isSteady: last.at - first.at > SPEED_WINDOW_MS / 2 };
}

function takeSamples() {
  const [at, offered] = [performance.now(), lineRate()];
  // What was measured on a slower lane says nothing of this one.
  const stillCounts = (sample) => at - sample.at < SPEED_WINDOW_MS && sample.offered >= offered;
  // Nor does the wait for the first bytes.
  const moving = state.transfers.filter(({ phase, moved }) => phase === "running" && moved > 0);
  samples = new Map(moving.map(({ id, moved }) => [id, [...(samples.get(id) ?? []).filter(stillCounts), { at, moved, offered }]]));
  sampled = state;
}

/** What the line has yet to carry for a save. */
export function bytesToCome(save) {
  const { size, storedBytes, done } = save;
  const speed = speedOf(save);
  // Content that keeps coming far faster than the line carries it is compressed.
  const seen = speed?.isSteady && speed.rate > 2 * lineRate() ? lineRate() / speed.rate : 1;
  return (size - done) * (storedBytes === null ? seen : storedBytes / Math.max(size, 1));
}

/** For a transfer that moves `rate` bytes of content a second. */
export function secondsLeft({ kind, size, storedBytes, done }, rate) {
  const now = lineRate();
  const packing = kind === "save" ? Math.min((storedBytes ?? size) / size, now / rate) : 1;
  const measured = rate * packing;
  // It will get the same share of a faster lane, and at most all of a slower one.
  const expected = (offered) => (offered > now ? (offered * measured) / now : Math.min(offered, measured));
  if (kind === "save") return fetchSeconds((size - done) * packing, lineSteps().map(([offered, endsIn]) => [expected(offered), endsIn]));
  const { held } = state.field;
  const [own, field] = isHeld() ? [Math.min(state.lane.upRate, rate), rate] : [rate, heldLane().upRate];
  return fetchSeconds(size - done, held ? [[own, held.beginsIn], [field, held.endsIn], [own, Infinity]] : [[own, Infinity]]);
}
