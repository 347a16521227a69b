// The client's state, polled for all parts of the page.

import { call } from "./api.js";

const POLL_BUSY_MS = 100;
const POLL_IDLE_MS = 1000;

const listeners = [];
let wake;
let stale;

/** The latest answer. */
export let state;

export function onState(listener) {
  listeners.push(listener);
}

/** Asks for the state now, instead of at the next poll. */
export function refresh() {
  stale = true;
  wake?.();
}

export const isMoving = ({ phase }) => phase === "running" || phase === "sealing";

/** Runs until the client has gone. */
export async function poll() {
  for (;;) {
    stale = false;
    state = await call("state");
    listeners.forEach((listener) => listener(state));
    const pause = stale ? 0 : state.transfers.some(isMoving) ? POLL_BUSY_MS : POLL_IDLE_MS;
    await new Promise((resolve) => setTimeout((wake = resolve), pause));
  }
}
