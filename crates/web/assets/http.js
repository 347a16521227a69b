// The way to the client on this computer. Only the token and the countersign are ever stored, and only in this tab.

import { ensureUnlocked, lock } from "./api.js";
import { Failure } from "./failure.js";

const STOPPED = new Failure("client-has-stopped");

/** These may wait for the network, and are safe to repeat. So is any request that can be cancelled. */
const SLOW = ["front", "top", "review-post"];
const NOT_YET = 202;
const PART_BYTES = 16 << 20;

export async function call(name, body, options = {}) {
  // A slow request comes back again and again, so that it does not keep one of the browser's few connections.
  const naming = options.signal || SLOW.includes(name) ? { "Waiting-For": crypto.randomUUID() } : {};
  let response;
  do response = await send(name, body, options, naming);
  while (response.status === NOT_YET);
  if (response.ok) return response.json();
  const reason = await reasonOf(response);
  if (response.status !== 401) throw reason;
  sessionStorage.clear();
  throw lock(reason);
}

async function send(name, body, options, headers, isRepeat = false) {
  // Once the client has gone, another user's program could take its port. It must get no key.
  ensureUnlocked();
  let response;
  try {
    response = await fetch(`/api/${name}`, {
      method: "POST",
      headers: {
        "Content-Type": "application/json",
        Authorization: `Bearer ${sessionStorage.getItem("token")}`,
        ...headers,
      },
      body: JSON.stringify(body),
      ...options,
    });
  } catch (error) {
    if (error.name === "AbortError") throw error;
    // Sleep breaks a request that is under way. This one holds no key, so it is safe to repeat.
    if (name === "state" && !isRepeat) return send(name, body, options, headers, true);
    // A reload breaks requests too, so the token stays for the next page.
    throw lock(STOPPED);
  }
  const countersign = sessionStorage.getItem("countersign");
  if (countersign && response.headers.get("countersign") !== countersign) throw lock(STOPPED);
  return response;
}

async function reasonOf(response) {
  if (response.status === 413) return new Failure("that-text-is-too-long");
  const reply = await response.json().catch(() => null);
  return reply?.error ? new Failure({ ...reply, text: reply.error }) : new Failure("the-client-did-not-understand");
}

const addressOf = ({ item, entry }) => `/file/${item}${entry === undefined ? "" : `?entry=${entry}`}`;

async function fetchRange(file, range, signal) {
  ensureUnlocked();
  const response = await fetch(addressOf(file), { headers: { Range: `bytes=${range}` }, signal });
  if (!response.ok) throw await reasonOf(response);
  return response;
}

export function openFile(file, _note, signal) {
  const read = async (from, to) => new Uint8Array(await (await fetchRange(file, `${from}-${to - 1}`, signal)).arrayBuffer());
  return { address: addressOf(file), read };
}

export async function* streamFile(file, from, signal) {
  // A browser may take in a response that nobody reads, so only asking for one part at a time bounds what is fetched.
  for (let start = from; start < file.size; start += PART_BYTES) {
    const reader = (await fetchRange(file, `${start}-${start + PART_BYTES - 1}`, signal)).body.getReader();
    const next = () => reader.read().catch(() => Promise.reject(new Failure("the-fetch-failed-part")));
    try {
      for (let part; !(part = await next()).done; ) yield part.value;
    } finally {
      reader.cancel().catch(() => {});
    }
  }
}

export const FILM_WORKER_TYPE = "module";
const FILM_WORKER = "/film/worker.js";
const filmPolicy = globalThis.trustedTypes?.createPolicy("film", { createScriptURL: () => FILM_WORKER });
export const filmWorkerAddress = () => filmPolicy?.createScriptURL("") ?? FILM_WORKER;

export async function loadFrame(frame, hasQuirks, attach) {
  frame.src = hasQuirks ? "/article-quirks.html" : "/article.html";
  await new Promise((resolve) => {
    frame.onload = resolve;
    attach();
  });
  if (!frame.contentDocument?.querySelector("link")) throw new Failure("the-articles-frame-did");
}

/** Trades the link's ticket for the token, and takes the ticket out of the address bar. */
export async function enter() {
  const ticket = location.hash.slice(1);
  history.replaceState(null, "", "/");
  if (ticket && !sessionStorage.getItem("token")) {
    const { token, countersign } = await call("enter", { ticket });
    sessionStorage.setItem("token", token);
    sessionStorage.setItem("countersign", countersign);
  }
}
