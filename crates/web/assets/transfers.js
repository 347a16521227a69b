// The list of saves and publishes. Rows are updated in place, so that focus stays where it is.

import { call, refresh } from "/api.js";
import { announce, attempt, byId, bytes, duration, make, sentence, setText } from "/view.js";

const SVG = "http://www.w3.org/2000/svg";
const QR_MARGIN = 4;
/** The time left follows the speed over this long. */
const SPEED_WINDOW_MS = 30_000;
const SPEED_SETTLE_MS = 2000;

const rows = new Map();
let firstShowing = true;

export function showTransfers(transfers) {
  byId("transfers-card").hidden = transfers.length === 0;
  const listed = new Set(transfers.map(({ id }) => id));
  for (const [id, row] of rows) {
    if (listed.has(id)) continue;
    const hadFocus = row.element.contains(document.activeElement);
    row.element.remove();
    rows.delete(id);
    if (hadFocus) (transfers.length > 0 ? byId("transfers-title") : document.querySelector("[aria-selected=true]")).focus();
  }
  for (const transfer of transfers) {
    const isNew = !rows.has(transfer.id);
    const row = rows.get(transfer.id) ?? new Row(transfer);
    rows.set(transfer.id, row);
    if (isNew) byId("transfers").prepend(row.element);
    row.show(transfer);
    if (isNew && !firstShowing) row.element.scrollIntoView({ block: "nearest" });
  }
  firstShowing = false;
}

class Row {
  samples = [];

  constructor(transfer) {
    this.transfer = transfer;
    this.toggle = make("button", { onclick: () => this.steer(this.isMoving() ? "pause" : "resume") });
    this.remove = make("button", { onclick: () => this.mayRemove() && this.steer("remove") });
    this.bar = make("progress", { max: Math.max(transfer.size, 1), ariaLabel: transfer.name });
    this.detail = make("p");
    this.warning = make("p", { className: "notice", role: "alert", hidden: true });
    const name = make("bdi", { className: "name" }, transfer.name);
    this.element = make("li", {}, name, this.toggle, this.remove, this.bar, this.detail, this.warning);
  }

  isMoving() {
    return this.transfer.phase === "running" || this.transfer.phase === "sealing";
  }

  mayRemove() {
    const { kind, phase, done } = this.transfer;
    if (phase === "done") return kind === "save" || confirm("Forget this key? Without a copy of it, nobody can get the file.");
    return kind === "publish" || done < 1e6 || confirm(`Delete the ${bytes(done)} fetched so far?`);
  }

  steer(action) {
    return attempt("transfers-error", async () => {
      await call("steer", { transfer: this.transfer.id, action });
      refresh();
    });
  }

  show(transfer) {
    this.transfer = transfer;
    const { kind, name, phase } = transfer;
    this.bar.value = transfer.done;
    setText(this.detail, this.describe());
    this.warning.hidden = !transfer.warning;
    setText(this.warning, transfer.warning ? sentence(transfer.warning) : "");
    const before = this.element.dataset.phase;
    if (phase === before) return;
    this.element.dataset.phase = phase;
    this.detail.className = `detail ${phase === "failed" ? "error" : "quiet"}`;
    const label = (button, text) => Object.assign(button, { textContent: text, ariaLabel: `${text} ${name}` });
    label(this.toggle, { paused: "Resume", failed: "Try again" }[phase] ?? "Pause");
    label(this.remove, phase === "done" ? "Clear" : "Cancel");
    if (phase === "done" && document.activeElement === this.toggle) this.remove.focus();
    this.toggle.hidden = this.bar.hidden = phase === "done";
    if (before && !this.isMoving()) announce(`${name}: ${this.detail.textContent}`);
    if (phase === "done" && kind === "publish") attempt("transfers-error", () => this.showKey());
  }

  describe() {
    const { kind, phase, done, size, folder, error } = this.transfer;
    const amount = `${bytes(done)} of ${bytes(size)}`;
    if (phase !== "running") this.samples = [];
    switch (phase) {
      case "running":
        return `${kind === "save" ? "Fetching" : "Publishing"}: ${amount}${this.timeLeft()}`;
      case "sealing":
        return "Collecting the servers' receipts…";
      case "paused":
        return `Paused at ${amount}.`;
      case "failed":
        return `Failed; ${kind === "save" ? "no file was saved" : "there is no key"}.\n${sentence(error)}`;
      default:
        return kind === "save" ? `Verified and saved in ${folder} (${bytes(size)}).` : "Published. Every block is on three servers.";
    }
  }

  timeLeft() {
    const now = { at: performance.now(), done: this.transfer.done };
    this.samples = [...this.samples.filter(({ at }) => now.at - at < SPEED_WINDOW_MS), now];
    const [first] = this.samples;
    if (now.at - first.at < SPEED_SETTLE_MS) return "";
    if (now.done === first.done) return ", waiting for the network";
    const rate = (1000 * (now.done - first.done)) / (now.at - first.at);
    return `, about ${duration((this.transfer.size - now.done) / rate)} left`;
  }

  async showKey() {
    const { key, qr } = await call("key", { id: this.transfer.id });
    const code = make("code", {}, key);
    const copy = make("button", { className: "primary" }, "Copy the key");
    copy.onclick = () => {
      getSelection().selectAllChildren(code);
      navigator.clipboard.writeText(key).then(
        () => setText(copy, "Copied"),
        () => setText(copy, "Press Ctrl+C to copy"),
      );
    };
    const advice = make("p", { className: "quiet" }, "Keep this key somewhere safe. It is not stored, and nobody can make it again.");
    this.element.append(make("div", { className: "key" }, make("div", {}, code, advice, copy), qrCode(qr)));
  }
}

function qrCode(modules) {
  const [image, path] = ["svg", "path"].map((tag) => document.createElementNS(SVG, tag));
  const side = modules.length + 2 * QR_MARGIN;
  image.setAttribute("viewBox", `${-QR_MARGIN} ${-QR_MARGIN} ${side} ${side}`);
  Object.assign(image, { role: "img", ariaLabel: "The key as a QR code" });
  path.setAttribute("d", modules.flatMap((row, y) => row.map((dark, x) => (dark ? `M${x} ${y}h1v1h-1z` : ""))).join(""));
  image.append(path);
  return image;
}
