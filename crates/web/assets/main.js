// Starts the local page: the reader, with publishing and all that needs this computer's disk.

import "./allowance.js";
import { Locked, lock, useTransport } from "./api.js";
import * as http from "./http.js";
import "./reader.js";
import "./keeping.js";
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
http
  .enter()
  .then(poll)
  .catch((error) => error instanceof Locked || lock(error.message));
