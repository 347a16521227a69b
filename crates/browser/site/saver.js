// A worker that gathers one save's bytes into a blob.
//
// The first `memoryBytes` stay in memory, so that a killed browser leaves nothing of them on the disk.
// The rest is a response's body, which browsers spool to a temporary file. They delete that when
// nothing holds it, and ending this worker is the only sure way to let go.

onmessage = async ({ data: { wantsBlob, memoryBytes }, ports: [client] }) => {
  let size = 0;
  const next = () =>
    new Promise((resolve) => {
      client.onmessage = ({ data }) => {
        size += data?.length ?? 0;
        resolve(data);
      };
      client.postMessage(null);
    });
  const pull = (stream) => next().then((data) => (data ? stream.enqueue(data) : stream.close()));
  try {
    const parts = [];
    for (let data; size < memoryBytes && (data = await next()); ) {
      parts.push(new Blob([data]));
      // The blob has a copy, so this one need not wait for the garbage collector.
      data.buffer.transfer?.(0);
    }
    if (size >= memoryBytes) parts.push(await new Response(new ReadableStream({ pull })).blob());
    const blob = new Blob(parts, { type: "application/octet-stream" });
    // A blob that found no room may fail only when it is read. From the disk, WebKit lets only the page try.
    if (!wantsBlob) await blob.slice(-1).arrayBuffer();
    if (blob.size !== size) throw new Error("the blob is short");
    postMessage(wantsBlob ? blob : URL.createObjectURL(blob));
  } catch (error) {
    reportError(error);
  }
};
