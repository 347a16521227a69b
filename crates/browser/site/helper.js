// The client's hold on another worker, which the page's helpers.js starts for it.

export class Helper {
  #line = new MessageChannel();
  #leash = new MessageChannel();
  #waiting = null;
  #end = null;

  /** `page` is the port to the page. The worker's first word says that it is ready. */
  constructor(page, task) {
    this.#line.port1.onmessage = ({ data }) => this.#waiting?.resolve(data);
    this.#leash.port1.onmessage = ({ data }) => (data === "failed" ? this.kill() : this.#waiting?.resolve(data));
    this.ready = this.#reply();
    page.postMessage(task, [this.#line.port2, this.#leash.port2]);
  }

  /** Gives away some bytes, or sends a word, and waits for the answer. */
  exchange(message) {
    this.#line.port1.postMessage(message, message?.buffer ? [message.buffer] : []);
    return this.#reply();
  }

  /** Sends a word to the page's end of it. */
  tell(word) {
    this.#leash.port1.postMessage(word);
  }

  kill() {
    this.#leash.port1.postMessage(null);
    this.#leash.port1.close();
    this.#line.port1.close();
    this.#waiting?.reject((this.#end = new Error("the worker has ended")));
  }

  #reply() {
    return new Promise((resolve, reject) => (this.#end ? reject(this.#end) : (this.#waiting = { resolve, reject })));
  }
}
