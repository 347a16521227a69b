// The site's large parts. scripts/site gzips each, since a plain web server would not, and lists it
// in the page: with its bytes, or with the path and hash of its file.

export async function resource(name) {
  const { dataset, textContent } = document.querySelector(`script[data-resource="${name}"]`);
  const get = (cache) => fetch(dataset.path, { integrity: dataset.hash, cache });
  // The cache may hold an error page, which it would give for good.
  const reply = dataset.path ? await get("force-cache").catch(() => get("reload")) : new Response(fromBase64(textContent));
  return new Response(reply.body.pipeThrough(new DecompressionStream("gzip")));
}

function fromBase64(text) {
  const letters = atob(text);
  return new Uint8Array(letters.length).map((_, at) => letters.charCodeAt(at));
}
