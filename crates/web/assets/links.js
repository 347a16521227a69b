// @ts-check
// Links that a reader passes on.

import { call, siteAddress } from "./api.js";
import { sentence } from "./format.js";
import { ask } from "./question.js";
import { announce, copyText, make } from "./view.js";

const LINK_ADVICE = "The link holds the key, so it opens the whole publication.";

/** Where there is a site, it is a web address, which opens from a chat. @param {{item: string, entry?: number}} file */
export async function copyLink({ item, entry }) {
  const key = await call("link", { item, entry }).catch((error) => announce(sentence(error.message)));
  if (!key) return;
  await offerCopy("The link to this file", siteAddress() ? `${siteAddress()}#${key}` : key, LINK_ADVICE);
}

/** Copies `text`, or shows it if the browser does not allow that. @type {(title: string, text: string, advice: string) => Promise<void>} */
export async function offerCopy(title, text, advice) {
  while (!(await copyText(text))) {
    if (!(await ask(title, { yes: "Copy it", no: "Close" }, make("code", {}, text), advice))) return;
  }
  announce(`Copied. ${advice}`);
}
