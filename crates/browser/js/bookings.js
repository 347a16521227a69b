// @ts-check
// Counts the visits that are running in all tabs. The stored ration knows only what each has cost
// so far, so each also books a whole visit here, for as long as it runs (R23).

import { heldOf, hold } from "./locks.js";

const KIND = "lanternshelf visit";
const TURN = "lanternshelf booking";
/** A tab that is frozen in its turn must not keep the others waiting. */
const TURN_WAIT_MS = 5000;
/** A frozen tab keeps its locks, but its visit ends all the same. This is longer than any visit. */
const LASTS_MS = 12 * 60_000;
const RENEWAL_MS = 60_000;

/** The name has the time. */
const holdBooking = () => hold(`${KIND} ${Date.now()}`);

/** @param {string} name */
const isCurrent = (name) => Math.abs(Date.now() - parseInt(name.slice(KIND.length))) < LASTS_MS;

/**
 * Books a visit, unless `room` others are running. Gives the function that ends the booking.
 * @param {number} room how many whole visits the day's ration has left
 * @returns {Promise<(() => void) | undefined>}
 */
export async function bookVisit(room) {
  if (room < 1) return undefined;
  // Tabs that wake together take turns, or each would count all the others.
  const turn = await takeTurn();
  try {
    const lock = await holdBooking();
    if (!lock) return () => {};
    const bookings = await heldOf(KIND).catch(() => null);
    if (bookings && bookings.filter(isCurrent).length <= room) return keepRenewed(lock);
    lock.release();
    return undefined;
  } finally {
    turn.end();
  }
}

/**
 * Without a turn, a count can only be too high.
 * @returns {Promise<{end: () => void}>}
 */
function takeTurn() {
  return new Promise((resolve) => {
    const goWithout = () => resolve({ end() {} });
    if (!navigator.locks) return goWithout();
    const untilEnded = () => new Promise((end) => resolve({ end: () => end(undefined) }));
    navigator.locks.request(TURN, { signal: AbortSignal.timeout(TURN_WAIT_MS) }, untilEnded).catch(goWithout);
  });
}

/** @param {import("./locks.js").Lock} first */
function keepRenewed(first) {
  /** @type {Promise<import("./locks.js").Lock | null>} */
  let current = Promise.resolve(first);
  const renew = async (/** @type {typeof current} */ old) => {
    const renewed = await holdBooking();
    (await old)?.release();
    return renewed;
  };
  const timer = setInterval(() => (current = renew(current)), RENEWAL_MS);
  return () => {
    clearInterval(timer);
    current.then((lock) => lock?.release());
  };
}
