// One story in the list: its source, whether it is here, and opening it.

import { Locked } from "./api.js";
import { Failure } from "./failure.js";
import { age, bytes, moment, percent } from "./format.js";
import { openItem } from "./item.js";
import { explain, t } from "./language.js";
import { assign } from "./phrases.js";
import { watchTitle } from "./seen.js";
import { state } from "./state.js";
import { cautions, fingerprint } from "./story.js";
import { button, byId, fill, foreign, latest, make, onChange, setText } from "./view.js";

/** Cancels the story that is being looked for, and returns the signal for the next. */
export const cancelOpening = latest();

/** `onClose` runs when the reader is back in the list. */
export function storyRow({ id, title }, onClose) {
  let story;
  const opener = make("button", { className: "opener", onclick: () => open(story) }, foreign(title, "title"));
  const [facts, notes] = [make("p", { className: "quiet about" }), make("div")];
  const [status, error] = [make("span", { className: "quiet", role: "status" }), make("p", { className: "error", role: "alert" })];
  const cancel = Object.assign(button(t("cancel"), t("opening-title", { title }), cancelOpening), { hidden: true });
  const bar = make("progress", { ariaLabel: t("how-much-has-arrived-of", { title }), hidden: true });
  const element = make("li", {}, opener, facts, make("div", { className: "actions opening" }, bar, status, cancel), error, notes);
  element.onkeydown = (event) => {
    if (event.key !== "Escape" || cancel.hidden) return;
    event.preventDefault();
    cancelOpening();
  };

  function showOpening(text) {
    if (!text && document.activeElement === cancel) opener.focus();
    setText(status, text);
    cancel.hidden = !text;
    showProgress();
  }

  function showProgress() {
    const isArriving = story.isComing && story.arrived > 0 && state.state !== "offline";
    bar.hidden = !isArriving && cancel.hidden;
    if (isArriving) bar.value = story.arrived / story.size;
    else bar.removeAttribute("value");
  }

  async function open({ id: chosen, keys, ready }) {
    const signal = cancelOpening();
    signal.onabort = () => showOpening("");
    setText(error, "");
    try {
      if (ready === false && state.staysOffline) throw new Failure("this-story-is-not-kept");
      await tryCopies(chosen, keys, signal, ready);
    } catch (failure) {
      if (failure.name !== "AbortError" && !(failure instanceof Locked)) setText(error, explain(failure));
    } finally {
      if (!signal.aborted) showOpening("");
    }
  }

  async function tryCopies(chosen, keys, signal, isReady) {
    const top = element.getBoundingClientRect().top;
    // The row comes back at the same height, even if new stories have come in above it.
    const comeBack = () => {
      if (element.isConnected) scrollBy(0, element.getBoundingClientRect().top - top);
      (element.isConnected ? opener : byId("timeline-title")).focus();
      onClose();
    };
    for (const [index, key] of keys.entries()) {
      if (!isReady) showOpening(index > 0 ? t("looking-for-copy-of", { number: index + 1, count: keys.length }) : state.state === "online" ? t("looking-for-it") : t("waiting-for-the-network"));
      try {
        return await openItem(key, { into: byId("stories"), signal, onClose: comeBack, copies: keys, story: chosen });
      } catch (failure) {
        const isFinal = failure.name === "AbortError" || failure instanceof Locked || state.state !== "online";
        if (isFinal || index + 1 === keys.length) throw failure;
      }
    }
  }

  const showFacts = onChange(({ when, readiness }) => {
    const time = make("time", { title: moment(story.edition) }, when);
    const source = story.showsFeed && make("span", {}, foreign(story.feed, "source"), story.hasLookalike && " ", story.hasLookalike && fingerprint(story.fingerprint));
    const mark = (story.isNew || story.isRead) && make("span", { className: story.isNew ? "fresh" : "" }, story.isNew ? t("story-is-new") : t("story-is-read"));
    // An entry does not say whether it is a folder, whose size counts its list and its index.
    const parts = [mark, source || t("entry-number", { number: story.number }), time, t("at-most", { amount: bytes(story.size) }), correctionNote(story), make("span", { className: story.ready ? "ready" : "" }, readiness), story.kept && t("kept")];
    fill(facts, ...parts.filter(Boolean).flatMap((part, index) => (index > 0 ? [t("between-facts"), part] : [part])));
  });
  const showCautions = onChange(() => {
    const lookalike = story.showsFeed && story.hasLookalike && make("p", { className: "caution" }, t("check-the-fingerprint"));
    notes.replaceChildren(...[lookalike, ...cautions({ ...story, earlier: [] }, open)].filter(Boolean));
  });
  assign(opener, { ariaLabel: t("open-title", { title }) });
  opener.ariaDescribedByElements = [facts];
  watchTitle(opener, id);
  return {
    element,
    show(value) {
      story = value;
      element.className = [story.isNew && "is-new", story.isRead && "is-read", (story.correction || story.disowned) && "doubtful"].filter(Boolean).join(" ");
      showFacts({ ...story, when: age(story.edition), readiness: readinessOf(story) });
      showCautions([story.correction?.number, story.disowned, story.forked, story.showsFeed && story.hasLookalike]);
      showProgress();
    },
  };
}

function correctionNote({ replaces, earlier }) {
  if (!replaces) return null;
  if (earlier.length === 0) return t("corrects-number", { number: replaces });
  const [once, often] = earlier.every(({ isSameFile }) => isSameFile) ? [t("title-corrected"), t("title-corrected-more-than-once")] : [t("corrected"), t("corrected-more-than-once")];
  return make("span", { className: "corrected" }, earlier.length > 1 ? often : once);
}

function readinessOf({ ready, arrived, size, isComing, isFailing }) {
  if (ready) return t("ready");
  if (state.state === "offline") return t("not-here-it-needs");
  if (isFailing) return t("could-not-be-fetched");
  if (!isComing) return t("fetched-when-you-open-it");
  return arrived > 0 ? t("arriving", { share: percent(Math.floor((100 * arrived) / size) / 100) }) : t("on-its-way");
}
