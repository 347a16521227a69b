// Stopping the client.

import { Locked, call, lock } from "./api.js";
import { Failure } from "./failure.js";
import { holdWarning } from "./field.js";
import { explain, t } from "./language.js";
import { ask } from "./question.js";
import { refresh, state } from "./state.js";
import { attempt, byId } from "./view.js";

async function stop() {
  const { transfers, browserDownloads, feeds } = await call("state");
  const unfinished = (kind) => transfers.filter((it) => it.kind === kind && it.phase !== "done").length;
  const [saves, publishes] = ["save", "publish"].map(unfinished);
  const keysSeen = state.transfers.filter(({ key }) => key).map(({ id }) => id);
  const agreed = await ask(
    t("ask-stop-the-client"),
    { yes: t("stop-the-client"), no: t("keep-it-running") },
    holdWarning(),
    saves + publishes > 0 && t("this-ends-unfinished-transfers-none", { count: saves + publishes }),
    saves > 0 && t("to-finish-a-save-later"),
    publishes > 0 && t("to-finish-a-publish-later"),
    browserDownloads > 0 && t("this-breaks-downloads", { count: browserDownloads }),
    keysSeen.length > 0 && t("the-keys-of-what"),
    transfers.some(({ kind, phase }) => kind === "post" && phase === "running") && t("a-post-that-is-under"),
    feeds.count > 0 && feeds.kept === "no" && t("the-feeds-that-you-follow"),
    t("commands-that-are-using"),
  );
  if (!agreed) return;
  const stops = await call("stop", { keysSeen }).catch(async (error) => {
    if (error instanceof Locked) throw error;
    const answers = { yes: t("stop-and-lose-them"), no: t("keep-it-running") };
    const stillWants = await ask(t("the-latest-follows-and-stories"), answers, explain(error));
    return stillWants ? call("stop", { keysSeen, evenUnsaved: true }) : null;
  });
  if (stops === null) return;
  if (stops) {
    lock(new Failure("client-stopped-by-you"));
    return;
  }
  refresh();
  byId("transfers-title").focus();
  throw new Failure("the-client-is-still-running");
}

byId("stop").onclick = () => attempt("transfers-error", stop);
