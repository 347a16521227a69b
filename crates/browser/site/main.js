// Starts the site: the reader's page, with the client in a worker of this tab.

import "./parts.js";
import { Locked, useTransport } from "../../web/assets/api.js";
import { Failure } from "../../web/assets/failure.js";
import { holdWarning } from "../../web/assets/field.js";
import { showInOwnLanguage } from "../../web/assets/language-choice.js";
import { explain, t } from "../../web/assets/language.js";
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

/** scripts/site puts them before this script, with each message's id only once. */
function catalogues() {
  const { ids, messages } = globalThis.packedCatalogues;
  const whole = (texts) => texts.map((text, index) => `${ids[index]} =${text}`).join("\n");
  return Object.fromEntries(Object.entries(messages).map(([code, texts]) => [code, whole(texts)]));
}

/** The fragments of the links whose publications are no longer open. */
const spent = new Set();
let isLeaving = false;

function openAddress(isAtStart) {
  const fragment = location.hash;
  if (!fragment || !state || !byId("page")) return;
  // An entry without a state is one that the reader has just gone to.
  history.replaceState(history.state ?? {}, "");
  if (isHolding() || isAtStart) hold(() => openLink(fragment));
  else openLink(fragment);
}

async function openLink(fragment) {
  spent.delete(fragment);
  await lookUpText(fragment.slice(1));
  const watcher = new MutationObserver(() => {
    if (isLeaving) return;
    watcher.disconnect();
    spent.add(fragment);
    dropSpentLink();
  });
  if (byId("item")) watcher.observe(byId("item"), { attributeFilter: ["hidden"] });
}

/** An address that is shared or loaded again must not give a key other than the open one. */
function dropSpentLink() {
  if (history.state && spent.has(location.hash)) history.replaceState(history.state, "", location.href.split("#")[0]);
}

async function main() {
  showInOwnLanguage(catalogues());
  // In another site's frame it would lack the reader's guards and bridges, and that site could disguise its buttons.
  if (top !== self) return setText(byId("starting"), t("this-reader-does-not-run"));
  setText(byId("starting"), t("loading-the-reader"));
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
  const losses = [holdWarning(), hasUnfinishedSaves() && t("unfinished-saves-are-lost"), !["yes", "locked"].includes(state?.feeds.kept) && t("the-feeds-that-you-follow")];
  if (await ask(t("ask-stop-the-client"), { yes: t("stop-the-client"), no: t("keep-it-running") }, ...losses)) stop(() => new Failure("tab-stopped-by-you"));
};
byId("erase").onclick = async () => {
  const loss = t("this-stops-the-client");
  if (await ask(t("erase-what-this-page"), { yes: t("erase-it"), no: t("keep-it") }, loss)) erase();
};
byId("to-trust").onclick = () => byId("trust-title").focus();
// Loading the page again would begin a new visit, which would show when a link was opened.
addEventListener("hashchange", () => openAddress(false));
addEventListener("popstate", dropSpentLink, { capture: true });
addEventListener("pagehide", () => (isLeaving = true), { capture: true });
addEventListener("pageshow", () => (isLeaving = false));
addEventListener("beforeunload", (event) => byId("page") && hasUnfinishedSaves() && event.preventDefault());

main().catch((error) => {
  if (error instanceof Locked) return;
  byId("starting").hidden = false;
  setText(byId("starting"), error instanceof NoWebAssembly ? t("needs-web-assembly") : t("the-reader-did-not-load", { reason: explain(error) }));
});
