// @ts-check
// Plays a film or sound: as it arrives where that can be done (film/), or else as the browser does by itself.

import { canOpenFile, openFile, startFilmWorker, streamFile } from "./api.js";
import { Demuxer, Unstreamable } from "./film/demuxer.js";
import { Feeder, Source } from "./film/feeder.js";
import { advice, outlook } from "./film/outlook.js";
import { AHEAD_BYTES, ReadAhead } from "./film/read-ahead.js";
import { Failure } from "./failure.js";
import { duration } from "./format.js";
import { explain, joined, t } from "./language.js";
import { state } from "./state.js";
import { make, setText } from "./view.js";
import { fetchSeconds, lineRate, lineSteps } from "./waits.js";

/** @import {Track} from "./film/container.js" */
/** @import {Film} from "./film/feeder.js" */
/** @import {Phrase} from "./language.js" */
/** @typedef {{item: string, entry?: number, size: number, viewer: "video" | "audio"}} File */
/** @typedef {{currentTime: number, autoplay: boolean, muted: boolean, volume: number, playbackRate: number}} Playing Where and how a player was. */
/** @typedef {{hidesSome: boolean, keepsToEdits: boolean}} Found What is learnt of a file, even if it then cannot be played as it arrives. */

/** MP4 and QuickTime, Matroska, Ogg, FLAC, WAV and MP3. */
const MEDIA_START = /^(....(ftyp|moov|mdat|wide|free)|\x1aE\xdf\xa3|OggS|fLaC|RIFF|ID3|\xff[\xe0-\xfd])/s;
const NO_PICTURE = t("only-sound-is-played");
const NO_SOUND = t("no-sound-is-played");
const NO_SOUND_HERE = t("its-sound-is-not-played-here");
const BROKEN = t("this-cannot-be-played-any");
const NOT_SHOWN = t("this-cannot-be-shown-here");
const WAITING = t("nothing-is-arriving-this-goes");
const ADVICE_MS = 1000;
/** Firefox's own player shows what was trimmed off, and so can WebKit's on Linux. No browser says so. */
const KEEPS_TO_EDITS = /^Google/.test(navigator.vendor) || (/^Apple/.test(navigator.vendor) && !/Linux/.test(navigator.userAgent));

/**
 * `note` is the status line. The player is put after it.
 * @type {(file: File, note: HTMLElement, closed: AbortSignal) => Promise<void>}
 */
export async function play(file, note, closed) {
  const ending = new AbortController();
  const streaming = AbortSignal.any([closed, ending.signal]);
  const found = { hidesSome: false, keepsToEdits: KEEPS_TO_EDITS };
  /** The browser's own player takes much that MediaSource refuses. @param {HTMLMediaElement} element */
  const onBreak = (element) => {
    const { currentTime, paused, muted, volume, playbackRate } = element;
    ending.abort();
    if (!canHandOver(file, found)) return say(note, canOpenFile(file) ? BROKEN : t("too-large-to-play"), "error");
    element.remove();
    say(note, "");
    playNatively(file, note, closed, { currentTime, autoplay: !paused, muted, volume, playbackRate }).catch((error) => closed.aborted || say(note, explain(error), "error"));
  };
  try {
    await playAsItArrives(file, found, note, streaming, onBreak);
  } catch (error) {
    ending.abort();
    closed.throwIfAborted();
    if (!(error instanceof Unstreamable)) throw error;
    if (found.hidesSome && !found.keepsToEdits) throw new Failure("this-browser-would-show-cuts");
    await playNatively(file, note, closed);
  }
}

/** Whether the browser's own player can have the file, and would play only what is meant. @type {(file: File, found: Found) => boolean} */
const canHandOver = (file, found) => canOpenFile(file) && (found.keepsToEdits || !found.hidesSome);

/** @type {(note: HTMLElement, text: Phrase | string, className?: string) => void} */
function say(note, text, className = "notice") {
  note.className = text ? className : "quiet";
  setText(note, text);
}

/**
 * Ends with the first frame. `onBreak` runs if it fails after that.
 * @type {(file: File, found: Found, note: HTMLElement, closed: AbortSignal, onBreak: (element: HTMLMediaElement) => void) => Promise<void>}
 */
async function playAsItArrives(file, found, note, closed, onBreak) {
  const bytes = new ReadAhead({ size: file.size, stream: (from, signal) => streamFile(file, from, signal), rate: lineRate, closed });
  /** @type {{warning: Phrase | string, advice: () => Phrase | string}} */
  const status = { warning: "", advice: () => "" };
  const { promise: hasBegun, resolve, reject } = Promise.withResolvers();
  let isShown = false;
  const showStatus = () => {
    // What fails before anything is shown may be for good, as with a file that is too large to take out of its zip.
    if (bytes.failure && !isShown) reject(bytes.failure);
    if (isShown) say(note, bytes.failure ? joined([WAITING, explain(bytes.failure)], "\n") : joined([status.warning, status.advice()], "\n"));
  };
  const timer = setInterval(showStatus, ADVICE_MS);
  closed.addEventListener("abort", () => {
    clearInterval(timer);
    reject(closed.reason);
  });

  const { film, warning } = await Promise.race([openFilm(file, found, bytes, closed), /** @type {Promise<never>} */ (hasBegun)]);
  const element = newElement(file, closed);
  /** @param {unknown} error */
  const onFailure = (error) => {
    if (!isShown) return element.remove(), reject(new Unstreamable(String(error)));
    if (!closed.aborted) onBreak(element);
  };
  element.onerror = () => onFailure(element.error?.message);
  element.onloadeddata = () => {
    element.onloadeddata = null;
    isShown = true;
    status.warning = file.viewer === "video" && element.videoWidth === 0 ? NO_PICTURE : warning;
    showStatus();
    resolve(null);
  };
  if (film.seconds) status.advice = () => adviceFor(film, element, file.size);
  new Feeder(element, film, { closed, lineRate, onFailure });
  note.after(element);
  await hasBegun;
}

/** @type {(file: File, found: Found, bytes: ReadAhead, closed: AbortSignal) => Promise<{film: Film, warning: Phrase | string}>} */
async function openFilm(file, found, bytes, closed) {
  // A player obeys a playlist whatever its name, and would ask for the addresses in it.
  const start = String.fromCharCode(...(await bytes.read(0, 8)));
  if (!MEDIA_START.test(start)) throw new Failure("not-the-kind-it-says");
  if (!Source) throw new Unstreamable("the browser has no MediaSource");
  const demuxer = new Demuxer(await startFilmWorker(closed), bytes, closed);
  /** @type {Track[]} */
  const all = await demuxer.ask("open", file.size);
  found.hidesSome = all.some((track) => track.hidesSome);
  found.keepsToEdits &&= !all.some((track) => track.endsInFragments);
  // A further track never stands in for the first of its kind: it may be the voice that the first one replaces.
  const firsts = (file.viewer === "video" ? ["video", "audio"] : ["audio"]).flatMap((kind) => all.find((track) => track.kind === kind) ?? []);
  const tracks = firsts.filter((track) => Source?.isTypeSupported(track.type));
  if (tracks.length === 0) throw new Unstreamable("MediaSource takes none of its tracks");
  const isMoreAlone = firsts.some((track) => !tracks.includes(track) && browserAlonePlays(track));
  if (isMoreAlone && canHandOver(file, found)) throw new Unstreamable("MediaSource takes less than the browser does");
  const seconds = await demuxer.ask("choose", tracks.map(({ id }) => id));
  const secondsLost = await demuxer.ask("secondsLost");
  if (secondsLost > 0 && found.keepsToEdits && canOpenFile(file)) throw new Unstreamable("it is cut between two key frames");
  const lacksSound = firsts.some((track) => track.kind === "audio" && !tracks.includes(track));
  const warning = joined([lacksSound && (isMoreAlone ? NO_SOUND_HERE : NO_SOUND), tracks[0].isLengthGuessed && t("its-length-is-a-guess"), secondsLost > 0 && t("the-start-is-not-played", { time: duration(Math.ceil(secondsLost)) })].filter(Boolean), "\n");
  return { film: { demuxer, bytes, tracks, start: secondsLost, seconds, byteRate: seconds ? file.size / seconds : 0 }, warning };
}

/** No browser admits to uncompressed sound in a film, and only Firefox lacks it. @param {Track} track */
const browserAlonePlays = ({ type, isUncompressed }) => (isUncompressed ? navigator.vendor !== "" : make("video").canPlayType(type) === "probably");

/** @type {(film: Film, element: HTMLMediaElement, size: number) => Phrase | string} */
function adviceFor({ bytes, byteRate }, { buffered, currentTime, duration: seconds }, size) {
  const bufferedSeconds = buffered.length > 0 ? Math.max(0, buffered.end(buffered.length - 1) - currentTime) : 0;
  if (bytes.hasReachedEnd) return "";
  // The lane's rates say nothing of an outage.
  if (state.state !== "online") return WAITING;
  const heldBytes = bufferedSeconds * byteRate + bytes.heldAhead;
  return advice(outlook({ secondsLeft: seconds - currentTime, byteRate, heldBytes, heldBytesMax: AHEAD_BYTES }, lineSteps()), fetchSeconds(size));
}

/** @type {(file: File, closed: AbortSignal) => HTMLVideoElement} */
function newElement(file, closed) {
  const element = make(file.viewer, { controls: true, autoplay: true, playsInline: true });
  // Without this a removed player goes on loading, and keeps the lane busy.
  closed.addEventListener("abort", () => {
    element.onerror = null;
    element.removeAttribute("src");
    element.srcObject = null;
    element.load();
  });
  return element;
}

/** The local page serves it by ranges. The site must fetch it whole. @type {(file: File, note: HTMLElement, closed: AbortSignal, playing?: Playing) => Promise<void>} */
async function playNatively(file, note, closed, playing) {
  const { address, read } = await openFile(file, note, closed);
  const element = newElement(file, closed);
  element.onloadedmetadata = () => say(note, file.viewer === "video" && element.videoWidth === 0 ? NO_PICTURE : "");
  element.ontimeupdate = () => {
    if (file.viewer !== "video" || element.currentTime === 0) return;
    element.ontimeupdate = null;
    const { mozHasAudio, webkitAudioDecodedByteCount } = /** @type {any} */ (element);
    if (mozHasAudio === false || webkitAudioDecodedByteCount === 0) say(note, NO_SOUND);
  };
  element.onerror = () => {
    element.remove();
    explainFailure(note, read);
  };
  element.src = address;
  Object.assign(element, playing);
  note.after(element);
}

/**
 * For an element that has failed, which does not say why. The client may know better.
 * @type {(note: HTMLElement, read: (from: number, to: number) => Promise<unknown>) => void}
 */
export function explainFailure(note, read) {
  say(note, NOT_SHOWN, "error");
  read(0, 1).catch((error) => error.name === "Error" && setText(note, explain(error)));
}
