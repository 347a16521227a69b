// Numbers, sizes and times as people read them, in the page's language. Sizes are in powers of 1,000, as disks are sold.

import { Phrase, language, t } from "./language.js";

const SIZE_UNITS = ["byte", "kilobyte", "megabyte", "gigabyte", "terabyte"];

/** Making a formatter takes far longer than using one. */
const formatters = new Map();

/** A phrase of `values`, as one of Intl's classes writes them. */
const written = (Formatter, options, ...values) =>
  new Phrase(() => {
    const key = JSON.stringify([Formatter.name, language.locale, options]);
    if (!formatters.has(key)) formatters.set(key, new Formatter(language.locale, options));
    return [formatters.get(key).format(...values)];
  });

export const number = (value, options = {}) => written(Intl.NumberFormat, options, value);
export const percent = (share) => number(share, { style: "percent", useGrouping: false });
const amount = (value, unit, unitDisplay = "long") => number(value, { style: "unit", unit, unitDisplay });

export function bytes(count) {
  if (count < 1000) return amount(count, "byte");
  const rounded = Number(count.toPrecision(3));
  const power = Math.min(Math.floor(Math.log10(rounded) / 3), 4);
  const [short, long] = ["short", "long"].map((display) => amount(rounded / 1000 ** power, SIZE_UNITS[power], display));
  // The short units are Latin letters, which would swap places with the numbers around them.
  return new Phrase(() => (language.direction === "rtl" ? long : short).parts());
}

export function duration(seconds) {
  if (seconds < 90) return amount(Math.max(1, Math.round(seconds)), "second");
  if (seconds < 90 * 60) return amount(Math.round(seconds / 60), "minute");
  if (seconds < 48 * 3600) return amount(Math.round(seconds / 3600), "hour");
  return amount(Math.round(seconds / 86400), "day");
}

/** Such as 9:05. */
export const minutesAndSeconds = (seconds) => new Phrase(() => [`${number(Math.floor(seconds / 60))}:${number(seconds % 60, { minimumIntegerDigits: 2 })}`]);

function date(seconds, options) {
  const time = new Date(seconds * 1000);
  // A stranger's feed may name a time that no date has, on which Intl throws.
  return Number.isNaN(time.getTime()) ? "?" : written(Intl.DateTimeFormat, { dateStyle: "medium", ...options }, time);
}

/** A Unix time in the computer's own zone. `timeStyle` "medium" adds the seconds. */
export const moment = (seconds, timeStyle = "short") => date(seconds, { timeStyle });

/** How long ago a Unix time was, or its date if that is over a week. */
export function age(seconds) {
  const minutes = Math.floor((Date.now() / 1000 - seconds) / 60);
  const ago = (count, unit) => written(Intl.RelativeTimeFormat, {}, -Math.floor(count), unit);
  if (minutes < 1) return t("just-now");
  if (minutes < 60) return ago(minutes, "minute");
  if (minutes < 24 * 60) return ago(minutes / 60, "hour");
  if (minutes < 7 * 24 * 60) return ago(minutes / (24 * 60), "day");
  return date(seconds);
}

/** The bytes that a text in Base64 stands for. */
export function decoded(base64) {
  const text = atob(base64);
  const content = new Uint8Array(text.length);
  for (let at = 0; at < text.length; at++) content[at] = text.charCodeAt(at);
  return content;
}
