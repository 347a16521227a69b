// @ts-check
// Gives large buffers back at once. Each thread's garbage would otherwise pile up to tens of megabytes first.

/** They are empty afterwards, as is any other view of their buffers. @param {...(Uint8Array | null | undefined)} all */
export function free(...all) {
  for (const bytes of all) /** @type {ArrayBuffer | undefined} */ (bytes?.buffer)?.transfer?.(0);
}
