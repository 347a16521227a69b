export function serve(port, wasm) {
  const reader = wasm.Reader.start("reader", false);
  port.onmessage = async ({ data: { key } }) => {
    try {
      port.postMessage({ bytes: await (await reader).fetch(key) });
    } catch (error) {
      port.postMessage({ failure: error.message });
    }
  };
}
