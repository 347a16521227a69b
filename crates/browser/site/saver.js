// A worker that gathers one save's bytes into a blob.
//
// Browsers spool a response's body to a temporary file, where they would keep other blobs in memory.
// They delete it when nothing holds it, and ending this worker is the only sure way to let go.

onmessage = async ({ data: { wantsBlob }, ports: [client] }) => {
  let size = 0;
  const pull = (stream) =>
    new Promise((resolve) => {
      client.onmessage = ({ data }) => {
        size += data?.length ?? 0;
        resolve(data ? stream.enqueue(data) : stream.close());
      };
      client.postMessage(null);
    });
  try {
    const blob = await new Response(new ReadableStream({ pull }), { headers: { "Content-Type": "application/octet-stream" } }).blob();
    // A blob that found no room may fail only when it is read.
    await blob.slice(-1).arrayBuffer();
    if (blob.size !== size) throw new Error("the blob is short");
    postMessage(wantsBlob ? blob : URL.createObjectURL(blob));
  } catch (error) {
    reportError(error);
  }
};
