// @ts-check
// Frees buffers at once. At a fast lane's rate, garbage would pile up to a hundred megabytes first.
//
// A buffer is moved into a message that nobody will get. `transfer(0)` would do in Firefox and WebKit.
// But Chromium then keeps the memory of one that it has sent or received, and no longer counts it as
// a reason to collect garbage (B3982).

const { port1: nowhere, port2: farEnd } = new MessageChannel();
farEnd.close();

/** @param {...(Uint8Array | null | undefined)} all */
export function free(...all) {
  for (const bytes of all) if (bytes?.buffer.byteLength) nowhere.postMessage(null, [bytes.buffer]);
}
