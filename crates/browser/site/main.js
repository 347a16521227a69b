// Starts the site: the reader's page, with the client in a worker of this tab.

import "./parts.js";
import { Locked, useTransport } from "../../web/assets/api.js";
import { sentence } from "../../web/assets/format.js";
import { lookUpText } from "../../web/assets/lookup.js";
import { ask } from "../../web/assets/question.js";
import "../../web/assets/reader.js";
import { onState, poll, state } from "../../web/assets/state.js";
import { byId, onChange, setText } from "../../web/assets/view.js";
import { NoWebAssembly } from "../js/launch.js";
import { hold, isHolding } from "./holding.js";
import { unlock } from "./keeping.js";
import { beginReading, erase, hasUnfinishedSaves, stop, takeNews } from "./settings.js";
import * as transport from "./transport.js";

const NO_WEB_ASSEMBLY = `This reader needs WebAssembly, which this browser lacks or has turned off.
Update the browser, or use another. Tor Browser allows it only at the Standard level, and Lockdown Mode only for sites that you exempt.
If you need those protections, keep them, and install the Lanternshelf program on a computer instead.`;

function openAddress(isAtStart) {
  // Some chat programs encode all that follows the key once more.
  const text = location.hash.slice(1).replace(/%3Fpath%3D.*/i, (rest) => rest.replace(/%(3F|3D|2F|25)/gi, decodeURIComponent));
  if (!text || !state || !byId("page")) return;
  if (isHolding() || isAtStart) hold(() => lookUpText(text));
  else lookUpText(text);
}

async function main() {
  // In another site's frame it would lack the reader's guards and bridges, and that site could disguise its buttons.
  if (top !== self) return setText(byId("starting"), "This reader does not run inside another page. Open it in a tab of its own.");
  setText(byId("starting"), "Loading the reader…");
  useTransport(transport);
  await transport.connect(takeNews);
  byId("starting").hidden = true;
  await beginReading();
  transport.supplyParsers();
  // The single file has asked for a passphrase already, which may be the same.
  const unlockOnce = onChange(() => state.feeds.kept === "locked" && byId("seal").value && unlock(byId("seal").value).catch(() => {}));
  onState(() => unlockOnce(true));
  const once = onChange(() => queueMicrotask(() => openAddress(true)));
  onState(() => once(true));
  await poll();
}

byId("stop").onclick = async () => {
  const losses = [hasUnfinishedSaves() && "Unfinished saves are lost.", state?.feeds.kept !== "yes" && "The feeds that you follow are forgotten."];
  if (await ask("Stop the client?", { yes: "Stop the client", no: "Keep it running" }, ...losses)) stop(() => "the client has stopped, and uses no more data");
};
byId("erase").onclick = async () => {
  const loss = "This stops the client, in every tab. Your next visit gets new guards, and has no bridges, follows or unfinished saves. It does not clear the browser's history or downloads.";
  if (await ask("Erase what this page has stored?", { yes: "Erase it", no: "Keep it" }, loss)) erase();
};
byId("to-trust").onclick = () => byId("trust-title").focus();
// Loading the page again would begin a new visit, which would show when a link was opened.
addEventListener("hashchange", () => openAddress(false));
addEventListener("beforeunload", (event) => byId("page") && hasUnfinishedSaves() && event.preventDefault());

main().catch((error) => {
  if (error instanceof Locked) return;
  byId("starting").hidden = false;
  setText(byId("starting"), error instanceof NoWebAssembly ? NO_WEB_ASSEMBLY : sentence(`the reader did not load: ${error.message}. Check your connection, and load the page again`));
});
