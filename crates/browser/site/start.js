// The page's only plain script. It unpacks main.js with the catalogues, which a plain web server would send at three times the size.

import { resource } from "../js/resources.js";

const notice = document.getElementById("starting");

/** The language is not chosen yet, so scripts/site has filled these templates in every one. */
const say = (id) => notice.replaceChildren(document.getElementById(id).content);

async function start() {
  notice.append(Object.assign(document.createElement("progress"), { ariaHidden: "true" }));
  const source = await (await resource("main.js")).text();
  // The page's policy has this script's hash, so no other text could run in its place.
  const trusted = globalThis.trustedTypes?.createPolicy("start", { createScript: () => source }).createScript("");
  document.body.append(Object.assign(document.createElement("script"), { text: trusted ?? source }));
}

if (globalThis.DecompressionStream) start().catch(() => say("not-loaded"));
else say("too-old");
