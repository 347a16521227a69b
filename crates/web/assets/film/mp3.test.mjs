// B5044: where a seek lands in MP3s that ffmpeg's encoder makes, against ffprobe's list of their frames. Run with `node --test`.

import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { mkdtempSync, readFileSync, rmSync, writeFileSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { after, test } from "node:test";
import { openMp3 } from "./mp3.js";

const folder = mkdtempSync(join(tmpdir(), "mp3-"));
after(() => rmSync(folder, { recursive: true }));
const path = join(folder, "sample.mp3");

/** Two minutes, of which the second is noisy. No frame is like another. */
function encoded(options) {
  const sound = "aevalsrc='0.5*sin(2*PI*(300*t+2*t*t))+(0.001+gte(t,60)*0.2)*(random(0)-0.5)':s=32000";
  execFileSync("ffmpeg", ["-v", "error", "-y", "-t", "120", "-f", "lavfi", "-i", sound, "-compression_level", "9", ...options.split(" "), path]);
  return readFileSync(path);
}

/** When each frame begins, and where. */
function framesOf(content) {
  writeFileSync(path, content);
  const listed = execFileSync("ffprobe", ["-v", "quiet", "-show_entries", "packet=pts_time,pos", "-of", "json", path], { maxBuffer: 1 << 26 });
  return JSON.parse(listed).packets.map((it) => ({ seconds: Number(it.pts_time), offset: Number(it.pos) }));
}

/** A length that is a guess must say so. */
async function expectTrueTimes(content) {
  const frames = framesOf(content);
  const length = frames.at(-1).seconds;
  const mp3 = await openMp3({ size: content.length, read: async (from, to) => new Uint8Array(content.subarray(from, to)) });
  const said = await mp3.choose([1]);
  assert.ok(mp3.tracks[0].isLengthGuessed || Math.abs(said - length) < 0.2, `${said} s for ${length}`);
  for (const share of [0.8, 0.1, 0.45, 0.95]) {
    const { bytes, shift } = (await mp3.segmentsFrom(share * length).next()).value;
    const offset = content.indexOf(bytes);
    const heard = frames.find((it) => it.offset >= offset).seconds;
    assert.ok(Math.abs(heard - shift) < 0.2 && shift <= share * length, `second ${heard} plays as ${shift}`);
  }
  return mp3;
}

test("speech, whose summary has a higher rate than its sound", async () => {
  for (const options of ["-b:a 32k", "-b:a 16k -ar 16000"]) await expectTrueTimes(encoded(options));
});

test("an even rate with no summary is not a guess", async () => {
  assert.ok(!(await expectTrueTimes(encoded("-b:a 64k -write_xing 0"))).tracks[0].isLengthGuessed);
});

test("a varying rate, with a summary or without", async () => {
  await expectTrueTimes(encoded("-q:a 5"));
  await expectTrueTimes(encoded("-q:a 5 -write_xing 0"));
});

test("files that were joined or cut short, and keep their old summary", async () => {
  const [slow, varying] = [encoded("-b:a 32k"), encoded("-q:a 5")];
  await expectTrueTimes(Buffer.concat([slow, encoded("-b:a 96k")]));
  await expectTrueTimes(varying.subarray(0, Math.floor(varying.length * 0.6)));
});
