// @ts-check
// MP4 and QuickTime, cut into the short fragments that MediaSource takes.

import { PART_BYTES_MAX, readExactly } from "./container.js";
import { boxesFrom, fragmentOf, headerOf, parsed } from "./mp4-boxes.js";
import { Fragments, Table } from "./mp4-samples.js";

/** @import {Container, File, Segment, Track} from "./container.js" */
/** @import {Sample} from "./mp4-boxes.js" */
/**
 * A track that is played. `shift` is the seconds to add to its own times. With that, its edit list shows it from `start` to `end`.
 * @typedef {{id: number, isSound: boolean, scale: number, shift: number, start: number, end: number, table: Table, header: Uint8Array}} Played
 */

/** Short, so that the first frame waits for little more than itself. */
const FRAGMENT = { seconds: 0.25, samples: 1000, bytes: 1 << 20 };
/** MediaSource plays only where every track has something, so tracks may differ by no more than this. */
const SECONDS_APART_MAX = { atStart: 1, atEnd: 10 };
/** An edit's times are rounded to the movie's ticks. */
const ROUNDING_SECONDS = 0.002;
/** A decoder of sound needs a frame or two from before a cut, and plays nothing of them. */
const LEAD_IN_SECONDS = 0.3;
/** An uncut track's edit starts a few frames in too, by its encoder's delay. */
const DELAY_SECONDS_MAX = 0.5;
const TRACK_IS_ON = 0x1;
const PLAIN_SOUND = /^(sowt|twos|lpcm|ipcm|fpcm|in24|in32|fl32|fl64|ulaw|alaw|raw ?)$/;
const KINDS = new Map(/** @type {const} */ ([["vide", "video"], ["soun", "audio"]]));

/** @type {(file: File) => Promise<Container>} */
export async function openMp4(file) {
  const head = [];
  for await (const box of boxesFrom(file, 0)) {
    if (box.type === "ftyp" && head.length === 0) head.push(box);
    if (box.type === "moov") return new Mp4(file, await parsed(file, ...head, box), box.end);
  }
  throw new Error("it has no header");
}

class Mp4 {
  /** @type {Played[]} The first leads: playing can begin at its key frames. */
  #played = [];
  /** @type {Fragments | null} */
  #fragments = null;

  /** @param {File} file @param {any} movie @param {number} headerEnd */
  constructor(file, movie, headerEnd) {
    this.file = file;
    this.movie = movie;
    this.headerEnd = headerEnd;
    /** @type {Track[]} */
    this.tracks = movie.moov.traks.flatMap((/** @type {any} */ trak) => described(trak, movie.moov));
  }

  /** @param {number[]} ids */
  async choose(ids) {
    const { movie } = this;
    this.#played = ids.map((id) => prepared(movie, movie.getTrackById(id)));
    const [leader] = this.#played;
    if (movie.moov.mvex) {
      this.#fragments = new Fragments(this.file, movie.moov, this.headerEnd, leader);
      await this.#fragments.readIndex();
      const end = Math.max(...this.#played.map((track) => track.end));
      return this.#fragments.seconds && Math.min(this.#fragments.seconds, end);
    }
    const ends = this.#played.map(({ table, scale, shift, end }) => Math.min(end, table.times[table.count] / scale + shift));
    const isLate = this.#played.some((track) => !(Math.max(track.start, shownAt(track, 0)) <= SECONDS_APART_MAX.atStart));
    if (isLate || Math.max(...ends) - Math.min(...ends) > SECONDS_APART_MAX.atEnd) throw new Error("its tracks differ in length");
    return Math.max(...ends);
  }

  /** MediaSource cannot decode frames without showing them, so after a cut the picture begins with a key frame. */
  async secondsLost() {
    const [leader] = this.#played;
    if (leader.isSound) return 0;
    let isCut = false;
    for await (const samples of this.#leadersSamples()) {
      for (const { cts, is_sync } of samples) {
        const late = cts / leader.scale + leader.shift - leader.start;
        if (late < -ROUNDING_SECONDS) isCut = true;
        else if (is_sync) return isCut && late > ROUNDING_SECONDS ? late : 0;
      }
    }
    throw new Error("no key frame follows its cut");
  }

  async *#leadersSamples() {
    const [{ id, table, start, shift }] = this.#played;
    yield table.samplesFrom(0);
    // Only an edit list can cut a film, and without one no fragment need be fetched for this.
    if (shift === start) yield [{ cts: 0, is_sync: true }];
    for await (const samples of this.#fragments?.from(this.headerEnd, this.#firstTimes()) ?? []) yield samples.get(id) ?? [];
  }

  /** When each track's first fragment begins. */
  #firstTimes() {
    return new Map(this.#played.map(({ id, table }) => [id, table.times[table.count]]));
  }

  /** @param {number} seconds */
  landmarkBefore(seconds) {
    const [leader] = this.#played;
    const fragment = this.#fragmentBefore(seconds);
    if (fragment) return { seconds: Math.max(0, fragment.seconds + leader.shift), offset: fragment.offset };
    const at = keyBefore(leader, seconds);
    return { seconds: Math.max(0, shownAt(leader, at)), offset: leader.table.offsets[at] };
  }

  /** None if that time is in the tables, which a fragmented file may have too. @param {number} seconds */
  #fragmentBefore(seconds) {
    const [{ shift, table }] = this.#played;
    const landmark = this.#fragments?.landmarkBefore(seconds - shift);
    return table.count > 0 && landmark?.seconds === -Infinity ? undefined : landmark;
  }

  /** @param {number} seconds */
  async *segmentsFrom(seconds) {
    const played = this.#played;
    for (const { id, header, shift } of played) yield { id, bytes: header.slice(), shift };
    const fragment = this.#fragmentBefore(seconds);
    const cuts = played.map(cutterFor);
    if (!fragment) {
      const start = Math.min(seconds, this.landmarkBefore(seconds).seconds);
      yield* this.#inTurn(played.map((track, at) => cuts[at](track.table.samplesFrom(keyBefore(track, at === 0 ? seconds : start)))), seconds);
    }
    for await (const samples of this.#fragments?.from(fragment?.offset ?? this.headerEnd, this.#firstTimes()) ?? []) {
      yield* this.#inTurn(played.map(({ id }, at) => cuts[at](samples.get(id) ?? [])), seconds);
    }
  }

  /**
   * Fragments of these samples of each track, the earliest first.
   * @param {Iterable<Sample>[]} lists
   * @param {number} sought The time that the player is seeking to.
   * @returns {AsyncGenerator<Segment, void>}
   */
  async *#inTurn(lists, sought) {
    const queues = this.#played.map((track, at) => {
      const rest = grouped(lists[at], track.scale, sought - track.shift);
      return { track, rest, next: rest.next().value ?? [] };
    });
    /** @param {typeof queues[0]} queue */
    const due = ({ track, next }) => (next.length > 0 ? next[0].dts / track.scale + track.shift : Infinity);
    // The fetch starts where the first read is, and cannot go back.
    const lowest = Math.min(...queues.map(({ next }) => next[0]?.offset ?? Infinity));
    if (lowest < this.file.size) await this.file.read(lowest, lowest + 1);
    for (;;) {
      const queue = queues.reduce((first, other) => (due(other) < due(first) ? other : first));
      if (queue.next.length === 0) return;
      const { id } = queue.track;
      yield { id, bytes: fragmentOf(this.movie, id, queue.next, await dataOf(this.file, queue.next)) };
      queue.next = queue.rest.next().value ?? [];
    }
  }
}

/** @type {(trak: any, moov: any) => Track[]} */
function described(trak, moov) {
  const kind = KINDS.get(trak.mdia.hdlr.handler);
  if (!kind || !(trak.tkhd.flags & TRACK_IS_ON)) return [];
  const { stsd, stsz } = trak.mdia.minf.stbl;
  if (stsd.entries.length !== 1) throw new Error("a track changes its coding");
  const codec = stsz ? stsd.entries[0].getCodec().replace(/^(Opus|fLaC)$/, (/** @type {string} */ name) => name.toLowerCase()) : "none";
  const isAnyOff = moov.traks.some((/** @type {any} */ it) => it.mdia.hdlr.handler === trak.mdia.hdlr.handler && !(it.tkhd.flags & TRACK_IS_ON));
  // The header does not say how long the fragments are, so any end may be a cut.
  const endsInFragments = Boolean(moov.mvex) && !stsz?.sample_sizes.length && trak.edts?.elst?.entries.at(-1)?.segment_duration > 0;
  const hidesSome = isAnyOff || endsInFragments || isCut(trak, moov);
  return [{ id: trak.tkhd.track_id, kind, hidesSome, endsInFragments, isUncompressed: PLAIN_SOUND.test(codec), type: `${kind}/mp4; codecs="${codec}"` }];
}

/** Whether its edit list leaves out its start, its end or a part in the middle. @type {(trak: any, moov: any) => boolean} */
function isCut({ edts, mdia: { mdhd } }, { mvhd }) {
  const [first, ...more] = (edts?.elst?.entries ?? []).filter((/** @type {any} */ edit) => edit.media_time >= 0);
  if (!first) return false;
  const [start, length] = [first.media_time / mdhd.timescale, first.segment_duration / mvhd.timescale];
  const isEndCut = length > 0 && start + length < mdhd.duration / mdhd.timescale - DELAY_SECONDS_MAX;
  return more.length > 0 || start > DELAY_SECONDS_MAX || isEndCut;
}

/** @type {(movie: any, trak: any) => Played} */
function prepared(movie, trak) {
  const scale = trak.mdia.mdhd.timescale;
  const table = new Table(trak.mdia.minf.stbl);
  // An edit list may begin with a pause, and then says which part of the track to play.
  const edits = [...(trak.edts?.elst?.entries ?? [])];
  /** @param {any} edit */
  const secondsOf = (edit) => edit.segment_duration / movie.moov.mvhd.timescale;
  const hasPause = edits[0]?.media_time === -1;
  const start = hasPause ? secondsOf(edits.shift()) : 0;
  const [edit] = edits;
  const isPlain = edit ? edit.media_time >= 0 && edit.media_rate_integer === 1 && edit.media_rate_fraction === 0 : !hasPause;
  if (edits.length > 1 || !isPlain) throw new Error("its edits do more than trim it");
  // A recorder writes its tables before it knows how many fragments will follow them.
  const isOpen = !edit?.segment_duration || (movie.moov.mvex && table.count > 0);
  const end = isOpen ? Infinity : start + secondsOf(edit);
  const shift = start - (edit?.media_time ?? 0) / scale;
  return { id: trak.tkhd.track_id, isSound: trak.mdia.hdlr.handler === "soun", scale, shift, start, end, table, header: headerOf(movie, trak) };
}

/**
 * Gives a filter that passes only the samples which the track's edit list shows, and which can be decoded without the others.
 * @type {(track: Played) => (samples: Iterable<Sample>) => Generator<Sample>}
 */
function cutterFor({ isSound, scale, shift, start, end }) {
  // MediaSource itself drops sound from before the film's start.
  const from = start - (isSound && start === 0 ? LEAD_IN_SECONDS : ROUNDING_SECONDS);
  let hasBegun = false;
  let hasEnded = false;
  return function* (samples) {
    for (const sample of samples) {
      const seconds = sample.cts / scale + shift;
      hasBegun ||= (isSound || sample.is_sync) && seconds >= from;
      hasEnded ||= seconds >= end - ROUNDING_SECONDS;
      if (hasEnded) return;
      if (hasBegun && seconds >= from) yield sample;
    }
  };
}

/** @type {(track: Played, at: number) => number} */
const shownAt = ({ table, scale, shift }, at) => table.sample(at).cts / scale + shift;

/** @type {(track: Played, seconds: number) => number} */
const keyBefore = ({ table, scale, shift }, seconds) => table.keyBefore(Math.round((seconds - shift) * scale));

/**
 * @param {Iterable<Sample>} samples
 * @param {number} scale
 * @param {number} sought If a fragment ends just there, WebKit ends its seek, and then decodes the next without its key frame.
 * @returns {Generator<Sample[], undefined>}
 */
function* grouped(samples, scale, sought) {
  let group = [];
  let bytes = 0;
  for (const sample of samples) {
    group.push(sample);
    bytes += sample.size;
    const end = (sample.dts + sample.duration) / scale;
    const goesOn = end - group[0].dts / scale < FRAGMENT.seconds || Math.abs(end - sought) < FRAGMENT.seconds;
    if (goesOn && group.length < FRAGMENT.samples && bytes < FRAGMENT.bytes) continue;
    yield group;
    group = [];
    bytes = 0;
  }
  if (group.length > 0) yield group;
}

/** Samples that follow each other in the file are read as one. @type {(file: File, samples: Sample[]) => Promise<Uint8Array[]>} */
async function dataOf(file, samples) {
  /** @type {{from: number, to: number}[]} */
  const runs = [];
  for (const { offset, size } of samples) {
    const last = runs.at(-1);
    if (last?.to === offset && last.to - last.from + size <= PART_BYTES_MAX) last.to += size;
    else runs.push({ from: offset, to: offset + size });
  }
  const data = [];
  for (const { from, to } of runs) data.push(await readExactly(file, from, to));
  return data;
}
