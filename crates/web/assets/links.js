// @ts-check
// Links that a reader passes on.

import { call, siteAddress } from "./api.js";
import { explain, joined, t } from "./language.js";
import { ask } from "./question.js";
import { announce, copyText, make } from "./view.js";

/** @import {Phrase} from "./language.js" */

const LINK_ADVICE = t("the-link-holds-the-key");

/** Where there is a site, it is a web address, which opens from a chat. @param {{item: string, entry?: number}} file */
export async function copyLink({ item, entry }) {
  const key = await call("link", { item, entry }).catch((error) => announce(explain(error)));
  if (!key) return;
  await offerCopy(t("the-link-to-this-file"), siteAddress() ? `${siteAddress()}#${key}` : key, LINK_ADVICE);
}

/** Copies `text`, or shows it if the browser does not allow that. @type {(title: Phrase, text: string, advice: Phrase) => Promise<void>} */
export async function offerCopy(title, text, advice) {
  while (!(await copyText(text))) {
    if (!(await ask(title, { yes: t("copy-it"), no: t("close") }, make("code", {}, text), advice))) return;
  }
  announce(joined([t("copied-notice"), advice]));
}
