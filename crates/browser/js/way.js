// @ts-check
// The one owner of how this tab may connect: directly, through bridges, or not at all.
//
// It grants each dial from what all tabs share: the stored bridges, and two locks that stand for
// this tab's leave to connect. A tab that sets bridges, or erases, takes those locks from the others.
// A message can take the leave away too, and never allows a direct connection.

import { heldOf, hold, takeAway } from "./locks.js";
import { storedBridges } from "./storage.js";

/**
 * @typedef {"erased" | "bridges"} Reason
 * @typedef {{reason: Reason, bridges: string}} News `bridges` is empty if this tab cannot learn them.
 */

/** @type {Reason[]} */
const REASONS = ["erased", "bridges"];
/** How long a tab that has lost its leave waits for the message with the new bridges. */
const MESSAGE_WAIT_MS = 1000;

/** @param {Reason} reason */
const kindOf = (reason) => `lanternshelf until ${reason}`;

export class Way {
  #isLocal;
  #onWithdrawn;
  #tell;
  /** It brings new bridges that could not be stored, and is all that tabs of 0.7 send or hear. */
  #channel = new BroadcastChannel("bridges");
  /** @type {Map<Reason, import("./locks.js").Lock | null>} */
  #locks = new Map();
  /** What the client was started with. */
  #bridges = "";
  /** Stored bridges that this tab's reader has replaced or removed. */
  #overruled = "";
  /** What another tab has set last. Its message may overtake the news that a lock has gone. */
  #heard = "";
  /** Whether another tab has set bridges since that start. */
  #isOutdated = false;
  #isEnded = false;
  /** @type {ReturnType<typeof setTimeout> | undefined} */
  #awaitingMessage;

  /**
   * @param {boolean} isLocal whether the page was opened from the disk
   * @param {() => void} onWithdrawn must close every link at once
   * @param {(news: News) => void} tell lets the page start anew, or say why it has stopped
   */
  constructor(isLocal, onWithdrawn, tell) {
    this.#isLocal = isLocal;
    this.#onWithdrawn = onWithdrawn;
    this.#tell = tell;
    this.#channel.onmessage = ({ data }) => (data === "erased" ? this.#end("erased") : this.#hear(data?.bridges || ""));
  }

  /** From now on other tabs can withdraw this one's leave, even before its client has started. */
  async join() {
    await Promise.all(REASONS.map((reason) => this.#takeLock(reason)));
  }

  /**
   * Gives the bridges that a client is to start with. Only a reader who has just chosen to do
   * without bridges connects directly while any are stored.
   * @param {string} wanted
   * @param {boolean} isJustChosen
   */
  async choose(wanted, isJustChosen) {
    const stored = await storedBridges();
    this.#bridges = isJustChosen ? wanted : wanted || stored;
    this.#overruled = stored;
    if (this.#bridges || isJustChosen) this.#isOutdated = false;
    return this.#bridges;
  }

  async grantsDial() {
    const stored = await storedBridges();
    if (!["", this.#bridges, this.#overruled].includes(stored)) return false;
    return (await this.#hasLocks()) && !this.#isOutdated && !this.#isEnded;
  }

  /**
   * Once this has ended, no other tab can dial as it did before.
   * @param {News} news
   */
  async withdrawFromOthers({ reason, bridges }) {
    const own = this.#locks.get(reason);
    const others = own ? (await heldOf(kindOf(reason))).filter((name) => name !== own.name) : [];
    await Promise.all(others.map(takeAway));
    // Other files on the disk could listen.
    this.#channel.postMessage(reason === "erased" ? reason : { bridges: !this.#isLocal && bridges });
  }

  /** @param {Reason} reason */
  async #takeLock(reason) {
    this.#locks.set(reason, await hold(kindOf(reason), () => this.#lose(reason)));
  }

  /** The news that a lock has gone may come late, so this asks. No answer counts as no. */
  async #hasLocks() {
    for (const [reason, lock] of this.#locks) {
      if (!lock) continue;
      const held = await heldOf(kindOf(reason)).catch(() => /** @type {string[]} */ ([]));
      if (!held.includes(lock.name)) return false;
    }
    return true;
  }

  /** @param {Reason} reason */
  #lose(reason) {
    if (reason === "erased" || this.#isLocal) return this.#end(reason);
    this.#outdate();
    this.#takeLock(reason);
    clearTimeout(this.#awaitingMessage);
    this.#awaitingMessage = setTimeout(async () => this.#hear((await storedBridges()) || this.#heard), MESSAGE_WAIT_MS);
  }

  /** @param {string} bridges those that another tab has set */
  #hear(bridges) {
    clearTimeout(this.#awaitingMessage);
    if (!bridges || this.#isLocal) return this.#end("bridges");
    this.#heard = bridges;
    if (bridges === this.#bridges) this.#isOutdated = false;
    else this.#outdate();
    if (!this.#isEnded) this.#tell({ reason: "bridges", bridges });
  }

  #outdate() {
    this.#isOutdated = true;
    this.#onWithdrawn();
  }

  /** @param {Reason} reason */
  #end(reason) {
    if (this.#isEnded) return;
    this.#isEnded = true;
    this.#onWithdrawn();
    this.#tell({ reason, bridges: "" });
  }
}
