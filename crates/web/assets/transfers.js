// The list of saves, publishes and posts.

import { call } from "./api.js";
import { bytes, duration, moment, sentence } from "./format.js";
import { arrowKeys } from "./input.js";
import { keyBox } from "./key.js";
import { pickSaveFolder } from "./picker.js";
import { ask } from "./question.js";
import { isMoving, onState, refresh } from "./state.js";
import { longList } from "./summary.js";
import { showCard } from "./tabs.js";
import { announce, attempt, button, byId, foreign, keyedRows, make, relabel, setText } from "./view.js";
import { fetchSeconds, lineRate } from "./waits.js";

/** The time left follows the speed over this long. */
const SPEED_WINDOW_MS = 30_000;
const SPEED_SETTLE_MS = 2000;

const KEY_ADVICE = "Keep this key somewhere safe.";
const KEY_IS_GONE = "It is not stored, and nobody can make it again.";
const KEY_IS_LEFT = "Until you copy, post or clear it, whoever has this computer and the unchanged file can make it again.";
const KEY_STAYS_LEFT =
  "The client stopped first, so copying it no longer keeps whoever has this computer and the unchanged file from making it again. To end that, run `lanternshelf open` and press “Forget it”.";
const FAILURES = { save: "no file was saved", publish: "there is no key", post: "the post is not confirmed" };

/** A page that publishes puts `draftPost` and `reviewAgain` here. */
export const publishing = {};

const act = (work) => () => attempt("transfers-error", work);

class Row {
  samples = [];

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
    const { name, where, started } = this.transfer;
    return `${name} in ${where}, ${moment(started, "medium")}`;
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
      save: `The ${bytes(done)} fetched so far will be deleted, with anything that an earlier run left of it.`,
      publish: "It will have no key, so nobody can read what has gone up.",
      post: "If the servers have it already, it will still appear.",
    }[kind];
    const isHarmless = phase === "failed" && kind !== "save";
    if (isHarmless || (await ask(`Cancel this ${kind}?`, { yes: `Cancel the ${kind}`, no: "Go on with it" }, foreign(this.about()), loss))) {
      await this.steer("cancel");
    }
  }

  async clear() {
    const loss = "Without a copy of it, nobody can get the file.";
    if (!this.transfer.key || (await ask("Forget this key?", { yes: "Forget the key", no: "Keep it" }, foreign(this.about()), loss))) {
      await this.steer("clear");
    }
  }

  show(transfer) {
    this.transfer = transfer;
    const { kind, name, where, size, started } = transfer;
    this.bar.value = transfer.done;
    setText(this.name, name);
    const facts = [kind !== "post" && bytes(size), moment(started, "medium"), `${kind === "publish" ? "from" : "to"} ${where}`];
    setText(this.origin, facts.filter(Boolean).join(" · "));
    setText(this.detail, this.describe());
    if (transfer.phase !== this.element.dataset.phase) this.enterPhase();
    if (transfer.key) this.advise(transfer.resumable ? KEY_IS_LEFT : KEY_IS_GONE);
  }

  advise(text) {
    setText(this.advice, `${KEY_ADVICE} ${text}`);
  }

  enterPhase() {
    const { kind, name, phase, key, outdated, renamed } = this.transfer;
    if (this.element.dataset.phase && !isMoving(this.transfer)) announce(`${name}: ${this.detail.textContent}`);
    this.element.dataset.phase = phase;
    this.detail.className = `detail ${phase === "failed" ? "error" : "quiet"}`;
    relabel(this.main, outdated ? "Review again" : ({ paused: "Resume", held: "Resume now", failed: "Try again" }[phase] ?? "Pause"), this.about());
    relabel(this.elsewhere, "Save elsewhere", this.about());
    relabel(this.remove, phase === "done" ? "Clear" : "Cancel", this.about());
    const focused = document.activeElement;
    this.main.hidden = phase === "done" || (kind === "post" && phase !== "failed");
    this.bar.hidden = phase === "done" || kind === "post";
    this.elsewhere.hidden = kind !== "save" || phase !== "failed";
    // Not the button beside it, which a key press meant for this one would then set off.
    if (focused.hidden) byId("transfers-title").focus({ preventScroll: true });
    if (key) {
      const toFeed = Object.assign(button("Post to a feed", this.about(), () => publishing.draftPost(key)), { className: "to-feed" });
      this.advice = make("span");
      const box = keyBox(key, this.about(), "key", this.advice, toFeed);
      box.addEventListener("copied", act(() => this.steer("copied")));
      addEventListener("locked", () => this.transfer.resumable && this.advise(KEY_STAYS_LEFT));
      this.element.append(box);
    }
    if (renamed?.length > 0) this.element.append(longList("Names that had to be changed", renamed, (line) => foreign(line)));
  }

  describe() {
    return [this.describePhase(), this.transfer.surcharge].filter(Boolean).join("\n");
  }

  describePhase() {
    const { kind, phase, done, size, error, posted, isHandedOver } = this.transfer;
    const amount = `${bytes(done)} of ${bytes(size)}`;
    if (phase !== "running") this.samples = [];
    switch (phase) {
      case "running":
        if (kind === "post") return "Posting. On a slow lane this takes a minute or more.";
        return `${kind === "save" ? "Fetching" : "Publishing"}: ${amount}${this.timeLeft()}`;
      case "sealing":
        return "Collecting the servers' receipts…";
      case "held":
        return "This save goes on by itself within a minute. To start at a random time hides you better.";
      case "waiting":
        return `Nothing is arriving, at ${amount}. This save goes on by itself as soon as the network answers.\n${sentence(error)}`;
      case "paused":
        return `Paused at ${amount}.`;
      case "failed":
        return `Failed; ${FAILURES[kind]}.\n${sentence(error)}`;
      default:
        if (isHandedOver) return "Verified, and handed to your browser. Look in its downloads.";
        if (posted) return `Posted as no. ${posted.number}. Followers will see it at ${moment(posted.edition)}.`;
        return kind === "save" ? "Verified and saved." : "Published. Every block is on three servers.";
    }
  }

  /** The speed counts only what crosses the network, and not what an earlier try had kept. */
  timeLeft() {
    const { kind, size, storedBytes, done, moved } = this.transfer;
    const now = { at: performance.now(), moved };
    // Until the first bytes arrive, the wait says nothing about the speed.
    this.samples = moved === 0 ? [] : [...this.samples.filter(({ at }) => now.at - at < SPEED_WINDOW_MS), now];
    const [first = now] = this.samples;
    if (now.at - first.at < SPEED_SETTLE_MS) return "";
    if (moved === first.moved) return ", waiting for the network";
    const rate = (1000 * (moved - first.moved)) / (now.at - first.at);
    // Content that comes faster than the line carries it is compressed.
    const packing = Math.min((storedBytes ?? size) / size, lineRate() / rate);
    return `, about ${duration(kind === "save" ? fetchSeconds((size - done) * packing, rate * packing) : (size - done) / rate)} left`;
  }
}

const showRows = keyedRows(byId("transfers"), (transfer) => new Row(transfer), () => byId("transfers-title"));

arrowKeys(byId("transfers"));
onState(({ transfers }) => {
  showCard(byId("transfers-card"), transfers.length > 0);
  showRows(transfers.toReversed());
});
