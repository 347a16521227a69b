// How long a fetch will take.

import { state } from "/state.js";

/** The bytes that the link brings each second, for now. */
export const lineRate = () => Math.max(state.lane.rate, state.fastStart?.secondsLeft > 0 ? state.fastStart.rate : 0);

/** A fast start brings what it has time for, and the lane the rest. Neither counts as faster than `measured`. */
export function fetchSeconds(size, measured = Infinity) {
  const { secondsLeft = 0, rate } = state.fastStart ?? {};
  const laneRate = Math.min(state.lane.rate, measured);
  const fastRate = secondsLeft > 0 ? Math.max(laneRate, Math.min(rate, measured)) : laneRate;
  const fastBytes = Math.min(size, secondsLeft * fastRate);
  return fastBytes / fastRate + (size - fastBytes) / laneRate;
}
