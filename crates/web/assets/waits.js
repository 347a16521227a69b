// How long a fetch will take.

import { state } from "./state.js";

/** The bytes that the link brings each second, for now. */
export const lineRate = () => Math.max(state.lane.rate, state.fastStart?.secondsLeft > 0 ? state.fastStart.rate : 0, state.field.held?.beginsIn === 0 ? state.field.rate : 0);

/** Each rate that lies ahead, and in how many seconds it ends. A `hold` of the field lane ends any visit. */
export function lineSteps(hold = state.field.held) {
  const steps = [...(state.fastStart?.steps ?? []), [state.lane.rate, Infinity]];
  if (!hold) return steps;
  const before = steps.map(([rate, endsIn]) => [rate, Math.min(endsIn, hold.beginsIn)]);
  return [...before, [state.field.rate, hold.endsIn], [state.lane.rate, Infinity]];
}

/** Each step of a visit brings what it has time for, and the lane the rest. None counts as faster than `measured`. */
export function fetchSeconds(size, measured = Infinity, steps = lineSteps()) {
  let [left, seconds] = [size, 0];
  for (const [offered, endsIn] of steps) {
    const rate = Math.max(1, Math.min(offered, measured));
    const brought = Math.min(left, Math.max(0, endsIn - seconds) * rate);
    left -= brought;
    seconds += brought / rate;
  }
  return seconds;
}
