// Stopping the client.

import { Locked, call, lock } from "./api.js";
import { counted, sentence } from "./format.js";
import { ask } from "./question.js";
import { refresh, state } from "./state.js";
import { attempt, byId } from "./view.js";

async function stop() {
  const { transfers, browserDownloads, feeds } = await call("state");
  const unfinished = (kind) => transfers.filter((it) => it.kind === kind && it.phase !== "done").length;
  const [saves, publishes] = ["save", "publish"].map(unfinished);
  const keysSeen = state.transfers.filter(({ key }) => key).map(({ id }) => id);
  const agreed = await ask(
    "Stop the client?",
    { yes: "Stop the client", no: "Keep it running" },
    saves + publishes > 0 && `This ends ${counted(saves + publishes, "unfinished transfer")}. None starts again by itself, because the client keeps no keys or file names.`,
    saves > 0 && "To finish a save later, paste its key and save it again. What has arrived is kept.",
    publishes > 0 && "To finish a publish later, choose the same file again, unchanged. What has gone up is not paid for twice.",
    browserDownloads > 0 && `This breaks ${counted(browserDownloads, "download")} in the browser, which cannot resume.`,
    keysSeen.length > 0 && "The keys of what you published stay on this page only until you close it.",
    transfers.some(({ kind, phase }) => kind === "post" && phase === "running") && "A post that is under way may or may not appear.",
    feeds.count > 0 && feeds.kept === "no" && "The feeds that you follow are forgotten.",
    "Commands that are using the client end too.",
  );
  if (!agreed) return;
  const stops = await call("stop", { keysSeen }).catch(async (error) => {
    if (error instanceof Locked) throw error;
    const answers = { yes: "Stop and lose them", no: "Keep it running" };
    const stillWants = await ask("The latest follows and stories could not be saved. Stop all the same?", answers, sentence(error.message));
    return stillWants ? call("stop", { keysSeen, evenUnsaved: true }) : null;
  });
  if (stops === null) return;
  if (stops) {
    lock("the client has stopped, and uses no more data. Run `lanternshelf open` to start it again");
    return;
  }
  refresh();
  byId("transfers-title").focus();
  throw new Error("the client is still running, because a publish has just finished. Copy its key, then stop again");
}

byId("stop").onclick = () => attempt("transfers-error", stop);
