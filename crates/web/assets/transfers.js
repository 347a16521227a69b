// The list of saves, publishes and posts.

import { call } from "./api.js";
import { bytes, duration, moment } from "./format.js";
import { arrowKeys } from "./input.js";
import { keyBox } from "./key.js";
import { joined, phraseOf, t } from "./language.js";
import { pickSaveFolder } from "./picker.js";
import { ask } from "./question.js";
import { isMoving, onState, refresh } from "./state.js";
import { longList } from "./summary.js";
import { showCard } from "./tabs.js";
import { announce, attempt, button, byId, foreign, keyedRows, make, relabel, setText } from "./view.js";
import { secondsLeft, speedOf } from "./waits.js";

const KEY_ADVICE = t("keep-this-key-somewhere-safe");
const KEY_IS_GONE = t("it-is-not-stored");
const KEY_IS_LEFT = t("until-you-copy-post");
const KEY_STAYS_LEFT =
  t("the-client-stopped-first");
const FAILURES = { save: t("failed-no-file-was-saved"), publish: t("failed-there-is-no-key"), post: t("failed-the-post") };
const PROCEEDING = { paused: t("resume"), held: t("resume-now"), elsewhere: t("go-on-in-this-tab"), failed: t("try-again"), done: t("download-it-again") };
/** The question, and the answer that agrees. */
const CANCELLING = {
  save: [t("cancel-this-save"), t("cancel-the-save")],
  publish: [t("cancel-this-publish"), t("cancel-the-publish")],
  post: [t("cancel-this-post"), t("cancel-the-post")],
};

/** A save at the site names no folder. */
const placeOf = ({ where }) => where ?? t("your-downloads");

/** A page that publishes puts `draftPost` and `reviewAgain` here. */
export const publishing = {};

const act = (work) => () => attempt("transfers-error", work);

class Row {
  constructor(transfer) {
    this.main = make("button", { onclick: act(() => this.proceed()) });
    this.elsewhere = make("button", { className: "local", onclick: act(async () => (await pickSaveFolder()) && this.steer("resume")) });
    this.remove = make("button", { onclick: act(() => (this.transfer.phase === "done" ? this.clear() : this.cancel())) });
    this.origin = make("p", { className: "origin quiet" });
    this.bar = make("progress", { max: Math.max(transfer.size, 1), ariaLabel: transfer.name });
    this.detail = make("p");
    this.name = foreign("", "name");
    const controls = make("span", { className: "controls" }, this.elsewhere, this.main, this.remove);
    this.element = make("li", {}, this.name, controls, this.origin, this.bar, this.detail);
  }

  /** Tells this row from others of the same name. */
  about() {
    const { name, started } = this.transfer;
    return t("transfer-about", { name, place: placeOf(this.transfer), date: moment(started, "medium") });
  }

  async steer(action) {
    await call("steer", { transfer: this.transfer.id, action });
    refresh();
  }

  async proceed() {
    const { outdated } = this.transfer;
    if (!outdated) return this.steer(isMoving(this.transfer) || this.transfer.phase === "waiting" ? "pause" : "resume");
    await this.steer("cancel");
    await publishing.reviewAgain(outdated);
  }

  async cancel() {
    const { kind, done, phase } = this.transfer;
    const loss = {
      save: t("the-fetched-so-far", { done: bytes(done) }),
      publish: t("it-will-have-no-key"),
      post: t("post-may-still-appear"),
    }[kind];
    const isHarmless = phase === "failed" && kind !== "save";
    const [question, yes] = CANCELLING[kind];
    if (isHarmless || (await ask(question, { yes, no: t("go-on-with-it") }, foreign(this.about()), loss))) {
      await this.steer("cancel");
    }
  }

  async clear() {
    const loss = t("without-a-copy");
    if (!this.transfer.key || (await ask(t("forget-this-key"), { yes: t("forget-the-key"), no: t("keep-it") }, foreign(this.about()), loss))) {
      await this.steer("clear");
    }
  }

  show(transfer) {
    this.transfer = transfer;
    const { kind, name, size, started } = transfer;
    const place = placeOf(transfer);
    this.bar.value = transfer.done;
    setText(this.name, name);
    const facts = [kind !== "post" && bytes(size), moment(started, "medium"), kind === "publish" ? t("from-place", { place }) : t("to-place", { place })];
    setText(this.origin, joined(facts, t("between-facts")));
    setText(this.detail, this.describe());
    if (transfer.phase !== this.element.dataset.phase) this.enterPhase();
    else if (transfer.isHandedOver) this.main.hidden = !transfer.canRepeat;
    if (transfer.key) this.advise(transfer.resumable ? KEY_IS_LEFT : KEY_IS_GONE);
  }

  advise(text) {
    setText(this.advice, joined([KEY_ADVICE, text]));
  }

  enterPhase() {
    const { kind, name, phase, key, outdated, renamed } = this.transfer;
    if (this.element.dataset.phase && !isMoving(this.transfer)) announce(t("transfer-news", { name, news: this.detail.textContent }));
    this.element.dataset.phase = phase;
    this.detail.className = `detail ${phase === "failed" ? "error" : "quiet"}`;
    relabel(this.main, outdated ? t("review-again") : (PROCEEDING[phase] ?? t("pause")), this.about());
    relabel(this.elsewhere, t("save-elsewhere"), this.about());
    relabel(this.remove, phase === "done" ? t("clear") : t("cancel"), this.about());
    const focused = document.activeElement;
    this.main.hidden = (phase === "done" && !this.transfer.canRepeat) || (kind === "post" && phase !== "failed");
    this.bar.hidden = phase === "done" || phase === "elsewhere" || kind === "post";
    this.elsewhere.hidden = kind !== "save" || phase !== "failed";
    // Not the button beside it, which a key press meant for this one would then set off.
    if (focused.hidden) byId("transfers-title").focus({ preventScroll: true });
    if (key) {
      const toFeed = Object.assign(button(t("post-to-a-feed"), this.about(), () => publishing.draftPost(key)), { className: "to-feed" });
      this.advice = make("span");
      const box = keyBox(key, this.about(), "key", this.advice, toFeed);
      box.addEventListener("copied", act(() => this.steer("copied")));
      addEventListener("locked", () => this.transfer.resumable && this.advise(KEY_STAYS_LEFT));
      this.element.append(box);
    }
    if (renamed?.length > 0) this.element.append(longList(t("names-that-had"), renamed, phraseOf));
  }

  describe() {
    return joined([this.describePhase(), this.transfer.surcharge && t("post-became-dearer", { amount: this.transfer.surcharge })], "\n");
  }

  describePhase() {
    const { kind, phase, done, size, error, posted, isHandedOver } = this.transfer;
    const amount = t("done-of-size", { done: bytes(done), size: bytes(size) });
    switch (phase) {
      case "running":
        if (kind === "post") return t("posting-on-a-slow-lane");
        return joined([kind === "save" ? t("fetching", { amount }) : t("publishing", { amount }), this.timeLeft()], t("comma"));
      case "sealing":
        return t("collecting-the-servers-receipts");
      case "held":
        return t("save-is-held");
      case "elsewhere":
        return t("another-tab-is-saving");
      case "waiting":
        return joined([kind === "save" ? t("save-is-waiting", { amount }) : t("publish-is-waiting", { amount }), phraseOf(error)], "\n");
      case "paused":
        return t("paused-at", { amount });
      case "failed":
        return joined([FAILURES[kind], phraseOf(error)], "\n");
      default:
        if (isHandedOver) return t("verified-and-handed");
        if (posted) return t("posted-as-no-followers", { number: posted.number, date: moment(posted.edition) });
        return kind === "save" ? t("verified-and-saved") : t("published-every-block");
    }
  }

  /** The speed counts only what crosses the network, and not what an earlier try had kept. */
  timeLeft() {
    const speed = speedOf(this.transfer);
    if (!speed) return "";
    return speed.rate > 0 ? t("time-left", { time: duration(secondsLeft(this.transfer, speed.rate)) }) : t("save-has-stalled");
  }
}

const showRows = keyedRows(byId("transfers"), (transfer) => new Row(transfer), () => byId("transfers-title"));

arrowKeys(byId("transfers"));
onState(({ transfers }) => {
  showCard(byId("transfers-card"), transfers.length > 0);
  showRows(transfers.toReversed());
});
