// A worker that parses one stranger's file. Its module can only take and send messages.

import start, { work } from "shelf_parsers";

onmessage = ({ data: { module, command }, ports: [parent] }) => {
  globalThis.fromParent = () => new Promise((resolve) => (parent.onmessage = ({ data }) => resolve(data)));
  globalThis.toParent = (frame) => parent.postMessage(frame, [frame.buffer]);
  start({ module_or_path: module }).then(() => {
    work(command);
    parent.postMessage(null);
  });
};
// The page hears of errors only, and a panic rejects a promise.
onunhandledrejection = (event) => {
  event.preventDefault();
  reportError(new Error("the parser failed"));
};
