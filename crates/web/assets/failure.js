// @ts-check
// Errors that a reader will see. They hold a message's id and not its words, so that a worker needs no catalogue.

/**
 * What the client or a worker has to say, in a form that can be posted. `code` is a message's id.
 * Where there is none, `text` has the words in English. An argument may be a notice too.
 * @typedef {{code?: string | null, args?: Record<string, unknown>, text?: string}} Notice
 */

export class Failure extends Error {
  /** @param {string | Notice} notice A message's id, or a notice that has come from elsewhere. @param {Record<string, unknown>} [args] */
  constructor(notice, args) {
    const whole = typeof notice === "string" ? { code: notice, args } : notice;
    super(whole.code ?? whole.text);
    this.notice = whole;
  }
}

/** The client's own errors have a `notice` too. @param {any} error @returns {Notice} */
export const noticeOf = (error) => error.notice ?? { text: error.message };
