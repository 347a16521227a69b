// Building blocks of the page. Text only ever becomes text nodes, never markup.

import { Locked } from "/api.js";

export const byId = (id) => document.getElementById(id);

export function make(tag, properties = {}, ...children) {
  const element = Object.assign(document.createElement(tag), properties);
  element.append(...children.filter(Boolean));
  return element;
}

/** `about` tells a screen reader which row the button belongs to. */
export function button(label, about, onclick) {
  return make("button", { ariaLabel: `${label} ${about}`, onclick }, label);
}

/** Leaves equal text alone, so that a screen reader does not repeat it and a selection survives. */
export function setText(element, text) {
  if (element.textContent !== text) element.textContent = text;
}

export function announce(text) {
  byId("announcer").textContent = text;
}

/** The client's messages are written to follow "error: ". */
export function sentence(message) {
  const line = (text) => text.charAt(0).toUpperCase() + text.slice(1) + (/[.?]$/.test(text) ? "" : ".");
  return message.split("\n").map(line).join("\n");
}

/** Runs `work`, and shows its failure in the element `errorId`. */
export async function attempt(errorId, work) {
  byId(errorId).textContent = "";
  try {
    await work();
  } catch (error) {
    if (error instanceof Locked || error.name === "AbortError") return;
    byId(errorId).textContent = sentence(error.message);
  }
}

/** Returns a function that gives a new signal and aborts the last, so a late reply never wins. */
export function latest() {
  let controller;
  return () => {
    controller?.abort();
    controller = new AbortController();
    return controller.signal;
  };
}

export const number = (value) => value.toLocaleString("en");
export const counted = (count, noun) => `${number(count)} ${noun}${count === 1 ? "" : "s"}`;

export function bytes(count) {
  if (count < 1000) return counted(count, "byte");
  const rounded = Number(count.toPrecision(3));
  const power = Math.min(Math.floor(Math.log10(rounded) / 3), 4);
  return `${number(rounded / 1000 ** power)} ${"kMGT"[power - 1]}B`;
}

export function duration(seconds) {
  if (seconds < 90) return counted(Math.max(1, Math.round(seconds)), "second");
  if (seconds < 90 * 60) return counted(Math.round(seconds / 60), "minute");
  if (seconds < 48 * 3600) return counted(Math.round(seconds / 3600), "hour");
  return counted(Math.round(seconds / 86400), "day");
}
