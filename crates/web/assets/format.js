// Numbers, sizes and times as people read them. Sizes are in powers of 1,000, as disks are sold.

export const number = (value) => value.toLocaleString("en");
export const counted = (count, noun, plural = `${noun}s`) => `${number(count)} ${count === 1 ? noun : plural}`;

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

/** A Unix time in the computer's own zone and style. `timeStyle` "medium" adds the seconds. */
export function moment(seconds, timeStyle = "short") {
  return new Date(seconds * 1000).toLocaleString(undefined, { dateStyle: "medium", timeStyle });
}

/** The client's messages are written to follow "error: ". One that starts with a path keeps its case. */
export function sentence(message) {
  const line = (text) => text.replace(/^[a-z](?=[a-z]*[ :,])/, (first) => first.toUpperCase()) + (/[.?]$/.test(text) ? "" : ".");
  return message.split("\n").map(line).join("\n");
}

/** How long ago a Unix time was, or its date if that is over a week. */
export function age(seconds) {
  const minutes = Math.floor((Date.now() / 1000 - seconds) / 60);
  if (minutes < 1) return "just now";
  if (minutes < 60) return `${counted(minutes, "minute")} ago`;
  if (minutes < 24 * 60) return `${counted(Math.floor(minutes / 60), "hour")} ago`;
  if (minutes < 7 * 24 * 60) return `${counted(Math.floor(minutes / (24 * 60)), "day")} ago`;
  return new Date(seconds * 1000).toLocaleDateString(undefined, { dateStyle: "medium" });
}

/** The bytes that a text in Base64 stands for. */
export function decoded(base64) {
  const text = atob(base64);
  const content = new Uint8Array(text.length);
  for (let at = 0; at < text.length; at++) content[at] = text.charCodeAt(at);
  return content;
}
