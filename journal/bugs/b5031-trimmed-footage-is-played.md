# B5031: the player gave what was trimmed off or switched off

**Found by** two model testers of 0.8, one from other players' bug reports and one at the site.

**How it showed.** After `ffmpeg -ss 8 -c copy` the browser alone began at second 8, and the page at second 0. Of two sound tracks, the page played the one that was switched off: the source's own voice. `clean` kept both, and the summary said "checked".

**Cause.** The player moved hidden frames into view on purpose, ignored where an edit ends, and never read a track's flags. The check and `clean` read neither.

**Fix.** [The design](../hidden-footage.md) has the options.

- The player takes only the first track of each kind that is switched on, and only the samples that its edit shows. A film that begins between key frames, and a WebM whose tracks must be chosen from, go to the browser's own player. A browser that ignores edit lists gets no cut film.
- `clean` drops switched-off tracks and depth maps, and writes a trimmed track's tables anew without the samples that nothing needs.
- The check has a new kind, "hidden picture or sound". The summary, `--yes` and `clean` warn of it.

**Cost.** The site fetches a film that begins between key frames whole before it plays. Over 128 MiB, and in Firefox, it plays as it arrives, but from its next key frame, with a notice. Firefox no longer plays a film that is cut into parts. A copy loses tracks in other languages, since those are switched off too.

**Tests.** `hidden_media` in `shelf-inspect`, and `scripts/browsing/trimming.py` in three browsers.
