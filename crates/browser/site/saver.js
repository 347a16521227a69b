// A worker that gathers one save's bytes into a blob.
//
// The first `memoryBytes` stay in memory, so that a killed browser leaves nothing of them on the disk.
// The rest is a response's body, which browsers spool to a temporary file. They delete that when
// nothing holds it, and ending this worker is the only sure way to let go.

// As in js/free.js, which this worker cannot import.
const { port1: nowhere, port2: farEnd } = new MessageChannel();
farEnd.close();

// The client sends bytes, and null after the last. If it sends "so far", it gets a blob of what has come.
onmessage = async ({ data: { wantsBlob, memoryBytes }, ports: [client] }) => {
  const parts = [];
  let size = 0;
  let last = null;
  /** Gives the next bytes, or null for anything else. It frees the last, so call it only once those have been copied. */
  const next = () =>
    new Promise((resolve) => {
      if (last?.buffer) nowhere.postMessage(null, [last.buffer]);
      client.onmessage = ({ data }) => {
        last = data;
        size += data?.byteLength ?? 0;
        resolve(data?.buffer ? data : null);
      };
      client.postMessage(last === "so far" ? new Blob(parts) : null);
    });
  const pull = (stream) => next().then((data) => (data ? stream.enqueue(data) : stream.close()));
  try {
    do {
      for (let data; size < memoryBytes && (data = await next()); ) parts.push(new Blob([data]));
      // With no queue, the stream pulls only when the response has taken the last part.
      if (size >= memoryBytes) parts.push(await new Response(new ReadableStream({ pull }, { highWaterMark: 0 })).blob());
    } while (last !== null);
    const blob = new Blob(parts, { type: "application/octet-stream" });
    // A blob that found no room may fail only when it is read. From the disk, WebKit lets only the page try.
    if (!wantsBlob) await blob.slice(-1).arrayBuffer();
    if (blob.size !== size) throw new Error("the blob is short");
    postMessage({ file: wantsBlob ? blob : URL.createObjectURL(blob), isSpooled: size >= memoryBytes });
  } catch (error) {
    reportError(error);
  }
};
