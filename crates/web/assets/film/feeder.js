// @ts-check
// Keeps a player supplied through MediaSource, with the few seconds around where it is.

import { Unstreamable } from "./demuxer.js";

/** @import {Landmark, Segment, Track} from "./container.js" */
/** @import {Demuxer} from "./demuxer.js" */
/** @import {ReadAhead} from "./read-ahead.js" */

/** What the browser holds beside read-ahead.js. A phone's allows little. */
const AHEAD = { seconds: 15, secondsMin: 3, bytes: 12 << 20 };
const BEHIND_SECONDS = 5;
/** A seek lands on the key frame before it, if the frames from there on would take longer than this to come. */
const EXACT_SEEK_SECONDS = 1;
/** A track's first frame may be shown this much after its time. */
const GAP_SECONDS_MAX = 1;
/** Far less than a frame, and more than any rounding. */
const NUDGE_SECONDS = 0.001;
const TICK_MS = 250;

/** An iPhone has only the second. @type {typeof MediaSource | undefined} */
export const Source = globalThis.MediaSource ?? /** @type {any} */ (globalThis).ManagedMediaSource;

/**
 * @typedef {object} Film
 * @property {Demuxer} demuxer
 * @property {ReadAhead} bytes
 * @property {Track[]} tracks Those to play.
 * @property {number} start Where playing can begin. A trimmed film may have nothing for its first seconds.
 * @property {number | null} seconds
 * @property {number} byteRate What a second of it takes, on average. It is 0 if that is not known.
 */

export class Feeder {
  /** @type {Map<number, SourceBuffer>} */
  #buffers = new Map();
  #source = new /** @type {typeof MediaSource} */ (Source)();
  /** Ends the feeding that is under way. */
  #feeding = new AbortController();
  #fed = Promise.resolve();
  /** Where that began, or what it has dropped since. */
  #from = 0;
  #sought = 0;
  #lostSeek = { ticks: 0, ticksMax: 3000 / TICK_MS };

  /**
   * @param {HTMLMediaElement} element
   * @param {Film} film
   * @param {{closed: AbortSignal, lineRate: () => number, onFailure: (error: unknown) => void}} page
   */
  constructor(element, film, page) {
    this.element = element;
    this.film = film;
    this.page = page;
    const signal = page.closed;
    signal.addEventListener("abort", () => this.#feeding.abort());
    this.#source.addEventListener("sourceopen", () => this.#begin(), { once: true, signal });
    // ManagedMediaSource does not open otherwise.
    element.disableRemotePlayback = true;
    try {
      // From the disk, WebKit takes no blob's address. The other browsers take nothing else.
      element.srcObject = this.#source;
    } catch {
      const address = (element.src = URL.createObjectURL(this.#source));
      signal.addEventListener("abort", () => URL.revokeObjectURL(address));
    }
  }

  #begin() {
    const { element, film, page } = this;
    try {
      for (const { id, type } of film.tracks) this.#buffers.set(id, this.#source.addSourceBuffer(type));
      if (film.seconds) this.#source.duration = film.seconds;
    } catch (error) {
      return page.onFailure(new Unstreamable(String(error)));
    }
    element.addEventListener("seeking", () => this.#followSeek(), { signal: page.closed });
    const watch = () => {
      this.#crossGap();
      this.#repeatLostSeek();
    };
    const timer = setInterval(watch, TICK_MS);
    page.closed.addEventListener("abort", () => clearInterval(timer));
    const first = film.start > 0 ? film.start + NUDGE_SECONDS : 0;
    if (first > 0) element.currentTime = first;
    this.#restart(first);
  }

  #followSeek() {
    const seconds = this.element.currentTime;
    if (seconds < this.film.start) return void (this.element.currentTime = this.film.start + NUDGE_SECONDS);
    const isUnderWay = seconds >= this.#from && seconds <= Math.max(this.#sought, this.#bufferedEnd()) + GAP_SECONDS_MAX;
    if (!isUnderWay) this.#restart(seconds);
  }

  /** A player stops for good at any hole, which a file may have or a phone may make to save memory. */
  #crossGap() {
    const { buffered, currentTime, readyState, HAVE_FUTURE_DATA } = this.element;
    if (readyState >= HAVE_FUTURE_DATA || this.#sought === Infinity) return;
    const starts = Array.from({ length: buffered.length }, (_, at) => buffered.start(at));
    const next = starts.find((start) => start > currentTime);
    // Frames come out of order, so the last few always have holes between them.
    if (next === undefined || (this.#source.readyState === "open" && this.#bufferedEnd() - next < GAP_SECONDS_MAX)) return;
    if (next - currentTime <= GAP_SECONDS_MAX || Math.abs(currentTime - this.#sought) < GAP_SECONDS_MAX) this.element.currentTime = next;
    else this.#restart(currentTime);
  }

  /** WebKit can miss that a seek's frames have come. The patience grows, since a phone may just be slow to decode them. */
  #repeatLostSeek() {
    const { seeking, currentTime } = this.element;
    const isSupplied = this.#sought !== Infinity && (this.#source.readyState === "ended" || this.#hasEnough());
    this.#lostSeek.ticks = seeking && isSupplied ? this.#lostSeek.ticks + 1 : 0;
    if (this.#lostSeek.ticks < this.#lostSeek.ticksMax) return;
    this.#lostSeek = { ticks: 0, ticksMax: 2 * this.#lostSeek.ticksMax };
    this.element.currentTime = currentTime + NUDGE_SECONDS;
  }

  #bufferedEnd() {
    const { buffered } = this.element;
    return buffered.length > 0 ? buffered.end(buffered.length - 1) : 0;
  }

  /** @param {number} seconds */
  #restart(seconds) {
    this.#feeding.abort();
    const { signal } = (this.#feeding = new AbortController());
    // What is buffered is of the last place, until `feed` has emptied it.
    this.#from = this.#sought = Infinity;
    this.#feed(seconds, signal).catch((error) => signal.aborted || this.page.onFailure(error));
  }

  /** @type {(seconds: number, signal: AbortSignal) => Promise<void>} */
  async #feed(seconds, signal) {
    const { demuxer } = this.film;
    /** @type {Landmark} */
    const landmark = await demuxer.ask("landmarkBefore", seconds);
    signal.throwIfAborted();
    await demuxer.turnTo(landmark.offset);
    await this.#change(signal, () => this.#empty());
    this.#from = Math.min(landmark.seconds, seconds);
    this.#sought = seconds;
    if (this.#isFarFrom(landmark, seconds)) this.element.currentTime = landmark.seconds + NUDGE_SECONDS;
    await demuxer.ask("seek", seconds);
    for (;;) {
      signal.throwIfAborted();
      const segment = await demuxer.next();
      if (!segment) break;
      await this.#append(segment, signal);
      while (this.#hasEnough()) await tick(signal);
      await this.#dropPlayed(signal);
    }
    await this.#change(signal, async () => this.#source.endOfStream());
  }

  /** Only a key frame that is near counts: a file without an index has few that are known. @type {(landmark: Landmark, seconds: number) => boolean} */
  #isFarFrom(landmark, seconds) {
    const between = seconds - landmark.seconds;
    const missing = between * this.film.byteRate - this.film.bytes.heldFrom(landmark.offset);
    return between <= AHEAD.seconds && missing > EXACT_SEEK_SECONDS * this.page.lineRate();
  }

  #hasEnough() {
    const seconds = Math.max(AHEAD.secondsMin, Math.min(AHEAD.seconds, AHEAD.bytes / this.film.byteRate));
    return this.#bufferedEnd() - this.element.currentTime > seconds * Math.max(1, this.element.playbackRate);
  }

  /** MediaSource takes one change at a time, and the last feeding's may be under way. @type {(signal: AbortSignal, work: () => Promise<void>) => Promise<void>} */
  async #change(signal, work) {
    const done = this.#fed.then(() => (signal.aborted ? undefined : work()));
    this.#fed = done.catch(() => {});
    await done;
    signal.throwIfAborted();
  }

  async #empty() {
    if (this.element.readyState === this.element.HAVE_NOTHING) return;
    for (const buffer of this.#buffers.values()) {
      await updated(buffer, () => buffer.remove(0, Infinity));
      // The last bytes may have ended inside a frame.
      buffer.abort();
    }
  }

  /** @type {(segment: Segment, signal: AbortSignal) => Promise<void>} */
  async #append({ id, bytes, shift }, signal) {
    const buffer = /** @type {SourceBuffer} */ (this.#buffers.get(id));
    const append = () => {
      if (shift !== undefined) buffer.timestampOffset = shift;
      buffer.appendBuffer(bytes);
    };
    for (;;) {
      try {
        return await this.#change(signal, () => updated(buffer, append));
      } catch (error) {
        if (/** @type {Error} */ (error).name !== "QuotaExceededError") throw error;
        if (this.#bufferedEnd() - this.element.currentTime < GAP_SECONDS_MAX) throw new Unstreamable("the browser holds too little");
      }
      await tick(signal);
      await this.#dropPlayed(signal);
    }
  }

  /** Only up to a key frame, since the frames after one cannot be decoded without it. @param {AbortSignal} signal */
  async #dropPlayed(signal) {
    const played = Math.min(this.element.currentTime, this.#bufferedEnd()) - BEHIND_SECONDS;
    if (played < this.#from + BEHIND_SECONDS) return;
    /** @type {Landmark} */
    const { seconds } = await this.film.demuxer.ask("landmarkBefore", played);
    if (seconds < this.#from + BEHIND_SECONDS) return;
    await this.#change(signal, async () => {
      this.#from = seconds;
      for (const buffer of this.#buffers.values()) await updated(buffer, () => buffer.remove(0, seconds - GAP_SECONDS_MAX));
    });
  }
}

/** @type {(buffer: SourceBuffer, start: () => void) => Promise<void>} */
const updated = (buffer, start) =>
  new Promise((resolve, reject) => {
    buffer.onupdateend = () => resolve();
    buffer.onerror = () => reject(new Unstreamable("the browser refused a segment"));
    start();
  });

/** @param {AbortSignal} signal */
async function tick(signal) {
  await new Promise((resolve) => setTimeout(resolve, TICK_MS));
  signal.throwIfAborted();
}
