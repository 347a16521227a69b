import { launch } from "../js/launch.js";

const [state, save] = ["state", "save"].map((id) => document.getElementById(id));

launch().then((port) => {
  port.onmessage = ({ data: { bytes, failure } }) => {
    state.textContent = failure ?? "Verified";
    if (bytes) Object.assign(save, { href: URL.createObjectURL(new Blob([bytes], { type: "application/octet-stream" })), hidden: false });
  };
  port.postMessage({ key: location.hash.slice(1) });
}, (error) => (state.textContent = error));
