// A worker that gathers one save's bytes into a blob.
//
// The first `memoryBytes` stay in memory, so that a killed browser leaves nothing of them on the disk.
// The rest is a response's body, which browsers spool to a temporary file. They delete that when
// nothing holds it, and ending this worker is the only sure way to let go.

// As in js/free.js, which this worker cannot import.
const { port1: nowhere, port2: farEnd } = new MessageChannel();
farEnd.close();

onmessage = async ({ data: { wantsBlob, memoryBytes }, ports: [client] }) => {
  let size = 0;
  let last = null;
  /** Frees the last part, so call it only once that has been copied. */
  const next = () =>
    new Promise((resolve) => {
      if (last) nowhere.postMessage(null, [last.buffer]);
      client.onmessage = ({ data }) => {
        size += data?.length ?? 0;
        resolve((last = data));
      };
      client.postMessage(null);
    });
  const pull = (stream) => next().then((data) => (data ? stream.enqueue(data) : stream.close()));
  try {
    const parts = [];
    for (let data; size < memoryBytes && (data = await next()); ) parts.push(new Blob([data]));
    // With no queue, the stream pulls only when the response has taken the last part.
    if (size >= memoryBytes) parts.push(await new Response(new ReadableStream({ pull }, { highWaterMark: 0 })).blob());
    const blob = new Blob(parts, { type: "application/octet-stream" });
    // A blob that found no room may fail only when it is read. From the disk, WebKit lets only the page try.
    if (!wantsBlob) await blob.slice(-1).arrayBuffer();
    if (blob.size !== size) throw new Error("the blob is short");
    postMessage(wantsBlob ? blob : URL.createObjectURL(blob));
  } catch (error) {
    reportError(error);
  }
};
