// @ts-check
// The browser's table of named locks, which is how tabs know of each other. Unlike a message, it
// can be read at any time, also by a tab that was frozen. Unlike the storage, it never reaches the
// disk, cannot be full or cleared, and forgets a tab that has gone.
//
// A page on plain HTTP has none, nor has one whose storage is blocked. It then sees no other tabs.

/** @typedef {{name: string, release: () => void}} Lock */

/**
 * Takes a lock of its own, whose name begins with `kind`. Gives null if the browser has none.
 * @param {string} kind
 * @param {() => void} [onTaken] runs if another tab takes it away
 * @returns {Promise<Lock | null>}
 */
export function hold(kind, onTaken) {
  if (!navigator.locks) return Promise.resolve(null);
  const name = `${kind} ${crypto.randomUUID()}`;
  return new Promise((resolve) => {
    let wasGranted = false;
    const untilReleased = () => {
      wasGranted = true;
      return new Promise((release) => resolve({ name, release: () => release(undefined) }));
    };
    navigator.locks.request(name, untilReleased).catch(() => (wasGranted ? onTaken?.() : resolve(null)));
  });
}

/**
 * Takes the lock of this name, and gives a way to release it. Gives null if it is held already.
 * @param {string} name
 * @param {boolean} isForced takes it from whichever tab holds it, even a frozen one
 * @param {() => void} onTaken runs if another tab takes it away
 * @returns {Promise<(() => void) | null>}
 */
export function holdAlone(name, isForced, onTaken) {
  const unlocked = () => {};
  if (!navigator.locks) return Promise.resolve(unlocked);
  return new Promise((resolve) => {
    let wasGranted = false;
    /** @param {globalThis.Lock | null} lock */
    const untilReleased = (lock) => {
      wasGranted = lock !== null;
      return lock ? new Promise((release) => resolve(() => release(undefined))) : resolve(null);
    };
    const options = isForced ? { steal: true } : { ifAvailable: true };
    navigator.locks.request(name, options, untilReleased).catch(() => (wasGranted ? onTaken() : resolve(unlocked)));
  });
}

/**
 * The names of all tabs' locks of this kind. It fails if the browser does.
 * @param {string} kind
 */
export async function heldOf(kind) {
  const { held = [] } = await navigator.locks.query();
  return held.map(({ name = "" }) => name).filter((name) => name.startsWith(`${kind} `));
}

/**
 * Takes a lock away from its tab.
 * @param {string} name
 */
export const takeAway = (name) => navigator.locks.request(name, { steal: true }, () => {});
