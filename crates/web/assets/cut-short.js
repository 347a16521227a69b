// A browser draws the top of a picture whose end is missing, and reports nothing.

/** Each kind's first bytes, its usual last bytes, and a search for its end from its start. */
const KINDS = [
  ["\xff\xd8", "\xff\xd9", jpegEnds],
  ["\x89PNG", "IEND\xaeB`\x82", pngEnds],
  ["GIF8", "\0;", gifEnds],
];

const letters = (content) => String.fromCharCode(...content);
const viewOf = (content) => new DataView(content.buffer);

/** Other data may follow a picture, as a motion photo's video does. Only then is all of it read. */
export async function isCutShort(read, size) {
  const start = await read(0, 8);
  if (letters(start).startsWith("RIFF")) return viewOf(start).getUint32(4, true) + 8 > size;
  const [, last, ends] = KINDS.find(([first]) => letters(start).startsWith(first)) ?? [];
  if (!ends || letters(await read(Math.max(size - last.length, 0), size)) === last) return false;
  return !ends(await read(0, size));
}

function jpegEnds(content) {
  for (let at = content.indexOf(0xff, 2); at >= 0; at = content.indexOf(0xff, at + 1)) {
    const marker = content[at + 1];
    if (marker === 0xd9) return true;
    // A segment has a length, and may hold a thumbnail with an end of its own.
    const isSegment = marker >= 0xc0 && marker !== 0xff && (marker < 0xd0 || marker > 0xd8);
    if (isSegment) at += 1 + ((content[at + 2] << 8) | content[at + 3]);
  }
  return false;
}

function pngEnds(content) {
  for (let at = 8; at + 8 <= content.length; at += 12 + viewOf(content).getUint32(at)) {
    if (letters(content.subarray(at + 4, at + 8)) === "IEND") return true;
  }
  return false;
}

function gifEnds(content) {
  const palette = (flags) => (flags & 0x80 ? 6 << (flags & 7) : 0);
  let at = 13 + palette(content[10]);
  while (content[at] === 0x21 || content[at] === 0x2c) {
    at += content[at] === 0x21 ? 2 : 11 + palette(content[at + 9]);
    while (content[at] > 0) at += 1 + content[at];
    at += 1;
  }
  return content[at] === 0x3b;
}
