// Talks to the client, which is a program on this computer (http.js) or a worker in this tab (the site).

import { Failure, noticeOf } from "./failure.js";

/** The client stopped, or does not know this tab. */
export class Locked extends Failure {}

let locked = null;
let transport;

/** `chosen` has its own `call`, `openFile`, `streamFile`, `startFilmWorker` and `loadFrame`. */
export function useTransport(chosen) {
  transport = chosen;
}

export async function call(name, body = {}, options = {}) {
  ensureUnlocked();
  const reply = await transport.call(name, body, options);
  // A reply that was on its way must not make a stopped client look alive.
  ensureUnlocked();
  return reply;
}

/** Gives a picture's, film's or sound's `address`, and `read(from, to)`. `note` is its status line. */
export const openFile = (file, note, signal) => transport.openFile(file, note, signal);

/** The site must hold all of a file to open it, and has a limit. */
export const canOpenFile = (file) => transport.canOpenFile?.(file) ?? true;

/** A file's verified bytes from the offset `from` on. Nothing more is fetched while they are not taken. */
export const streamFile = (file, from, signal) => transport.streamFile(file, from, signal);

/** A worker that runs film/worker.js. */
export async function startFilmWorker(signal) {
  const address = await transport.filmWorkerAddress();
  signal.throwIfAborted();
  return new Worker(address, { type: transport.FILM_WORKER_TYPE });
}

/** The address of a site that opens the key after its #, if one is known. */
export const siteAddress = () => transport.siteAddress?.();

/** Loads an empty document, with article.css and a policy that lets it load nothing, once `attach` has put `frame` on the page. */
export const loadFrame = (frame, hasQuirks, attach) => transport.loadFrame(frame, hasQuirks, attach);

export function ensureUnlocked() {
  if (locked) throw locked;
}

/** Ends this tab's use of the client for good. `error` says why. */
export function lock(error) {
  locked ??= new Locked(noticeOf(error));
  dispatchEvent(new CustomEvent("locked", { detail: locked }));
  return locked;
}
