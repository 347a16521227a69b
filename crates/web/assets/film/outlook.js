// @ts-check
// Whether the line brings a film as fast as it plays, and what to tell the reader if not.

import { duration } from "../format.js";
import { t } from "../language.js";

/** A stop that is shorter than this is not worth a word. */
const WAIT_SECONDS_MIN = 5;

/**
 * @param {object} film
 * @param {number} film.secondsLeft Of playing.
 * @param {number} film.byteRate What a second of it takes.
 * @param {number} film.heldBytes How much of what is left has come.
 * @param {number} film.heldBytesMax How much can be kept ahead.
 * @param {number[][]} steps Each rate of the line, and in how many seconds it ends. The last never does.
 * @returns {{waitSeconds: number, fits: boolean}} The pause after which it plays to its end, and whether what that takes can be kept.
 */
export function outlook({ secondsLeft, byteRate, heldBytes, heldBytesMax }, steps) {
  const wholeBytes = secondsLeft * byteRate;
  // The line's rate is even within a step, so the player can only catch up with it where one ends.
  const points = [{ seconds: 0, bytes: Math.min(heldBytes, wholeBytes) }];
  for (const [rate, endsIn] of steps) {
    const last = points[points.length - 1];
    const seconds = Math.min(endsIn - last.seconds, (wholeBytes - last.bytes) / Math.max(rate, 1));
    if (seconds > 0) points.push({ seconds: last.seconds + seconds, bytes: last.bytes + seconds * rate });
  }
  const waitSeconds = Math.max(...points.map(({ seconds, bytes }) => seconds - bytes / byteRate));
  // Going backwards, this is how much must be in hand for the slow steps that follow.
  let needed = 0;
  let neededMost = 0;
  for (let at = points.length - 1; at > 0; at--) {
    const playing = Math.max(0, points[at].seconds - Math.max(points[at - 1].seconds, waitSeconds));
    const rate = (points[at].bytes - points[at - 1].bytes) / (points[at].seconds - points[at - 1].seconds);
    needed = Math.max(0, needed + playing * (byteRate - rate));
    neededMost = Math.max(neededMost, needed);
  }
  return { waitSeconds, fits: neededMost <= heldBytesMax };
}

/**
 * @param {ReturnType<typeof outlook>} outlook
 * @param {number} saveSeconds
 */
export function advice({ waitSeconds, fits }, saveSeconds) {
  if (!fits) return t("film-will-stop", { time: duration(saveSeconds) });
  if (waitSeconds < WAIT_SECONDS_MIN) return "";
  return t("film-needs-pause", { time: duration(waitSeconds) });
}
