// Puts parts.html into the shared page. It must run before any module looks for an element.

import lantern from "../../web/assets/lantern.svg";

export const isFromDisk = !/^https?:$/.test(location.protocol);

document.documentElement.classList.toggle("from-disk", isFromDisk);
document.querySelector("h1 img").src = document.querySelector("link[rel=icon]").href = lantern;
document.getElementById("publish-tab").hidden = true;
for (const part of document.querySelectorAll("template[data-before]")) document.getElementById(part.dataset.before).before(part.content);
// No string can become markup or script. The workers start from blobs, and nothing else takes one for a script.
globalThis.trustedTypes?.createPolicy("default", { createScriptURL: (url) => (url.startsWith("blob:") ? url : null) });
