// What the page shows once the client has gone. A key on the page may be the only copy.

import { explain, t } from "./language.js";
import { byId, make, setText } from "./view.js";

function showLocked({ detail }) {
  const rows = [...document.querySelectorAll("#transfers > li:has(.key)")];
  for (const row of rows) {
    row.querySelectorAll(".controls, .to-feed").forEach((it) => it.remove());
    row.querySelectorAll("button").forEach((button) => (button.tabIndex = 0));
  }
  const keys = rows.length > 0 && make("ul", { id: "transfers", className: "rows card" }, ...rows);
  const notice = make("p", { id: "locked", className: "notice", role: "alert", tabIndex: -1 }, explain(detail));
  document.querySelectorAll("dialog").forEach((dialog) => dialog.close());
  byId("page").replaceWith(make("main", {}, notice, keys));
  byId("connection").dataset.state = "stopped";
  setText(byId("connection"), t("not-connected"));
  setText(byId("fast-left"), "");
  notice.focus();
}

addEventListener("locked", showLocked, { once: true });
