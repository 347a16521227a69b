// Starts the local page: the reader, with publishing and all that needs this computer's disk.

import "./allowance.js";
import { Locked, lock, useTransport } from "./api.js";
import * as http from "./http.js";
import { LANGUAGES } from "./language.js";
import "./reader.js";
import "./keeping.js";
import { showInOwnLanguage } from "./language-choice.js";
import { draftPost } from "./post.js";
import { reviewAgain } from "./publish.js";
import { poll } from "./state.js";
import "./stop.js";
import { publishing } from "./transfers.js";
import "./unfinished.js";

useTransport(http);
Object.assign(publishing, { draftPost, reviewAgain });
// A new link, pasted into this tab, differs only after the # and so would not load by itself.
addEventListener("hashchange", () => location.reload());

async function main() {
  const catalogueOf = async (code) => [code, await (await fetch(`/languages/${code}.ftl`)).text()];
  showInOwnLanguage(Object.fromEntries(await Promise.all(Object.keys(LANGUAGES).map(catalogueOf))));
  await http.enter();
  await poll();
}

main().catch((error) => error instanceof Locked || lock(error));
