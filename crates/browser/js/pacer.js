// A worker that owns the sockets, and lets each batch out at the moment that src/socket.rs chose.
// The client's own thread also does work that follows demand, which would show in that timing (R7).

// The largest that a guard or a bridge takes.
const MESSAGE_BYTES = 64 << 10;
const REPORT_BYTES = 32 << 10;
const REPORT_MS = 20;
// Two workers' clocks could differ, and no batch is meant to wait this long.
const WAIT_MS_MAX = 200;

const now = () => performance.timeOrigin + performance.now();

class Link {
  #socket;
  #tell;
  #waiting = [];
  #unreported = 0;
  #release;
  #report;

  constructor(url, tell) {
    this.#tell = tell;
    this.#socket = Object.assign(new WebSocket(url), {
      binaryType: "arraybuffer",
      onopen: () => tell("socketOpened"),
      onclose: () => tell("socketClosed"),
      onmessage: ({ data }) =>
        data instanceof ArrayBuffer ? tell("socketGot", new Uint8Array(data), [data]) : tell("socketClosed"),
    });
  }

  send(bytes, at) {
    if (this.#waiting.push({ bytes, at }) === 1) this.#planRelease();
  }

  close() {
    clearTimeout(this.#release);
    clearTimeout(this.#report);
    this.#socket.close();
  }

  #planRelease() {
    const wait = Math.min(Math.ceil(this.#waiting[0].at - now()), WAIT_MS_MAX);
    if (wait > 0) this.#release = setTimeout(() => this.#releaseFirst(), wait);
    else this.#releaseFirst();
  }

  #releaseFirst() {
    const { bytes } = this.#waiting.shift();
    for (let at = 0; at < bytes.length && this.#socket.readyState === WebSocket.OPEN; at += MESSAGE_BYTES) {
      this.#socket.send(bytes.subarray(at, at + MESSAGE_BYTES));
    }
    this.#unreported += bytes.length;
    this.#reportSent();
    if (this.#waiting.length) this.#planRelease();
  }

  // No event says that a socket has drained.
  #reportSent() {
    const queued = this.#socket.bufferedAmount;
    if (this.#unreported - queued >= REPORT_BYTES) {
      this.#tell("socketSent", this.#unreported - queued);
      this.#unreported = queued;
    }
    clearTimeout(this.#report);
    if (queued >= REPORT_BYTES) this.#report = setTimeout(() => this.#reportSent(), REPORT_MS);
  }
}

onmessage = ({ ports: [client] }) => {
  const links = new Map();
  client.onmessage = ({ data: { id, url, bytes, at } }) => {
    const tell = (news, value, moved = []) => client.postMessage({ news, id, value }, moved);
    if (url) {
      try {
        links.set(id, new Link(url, tell));
      } catch {
        tell("socketClosed");
      }
    } else if (bytes) {
      links.get(id)?.send(bytes, at);
    } else {
      links.get(id)?.close();
      links.delete(id);
    }
  };
};
