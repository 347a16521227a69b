# B68: files were called "checked" with information, long values, profiles or times unlisted

**Found by** the reports tester, a model, with five scripts.

| What was missed | Cause | Fix |
|---|---|---|
| A half-cleaned PDF's information | It was guessed from five keys | Every trailer's `/Info` is followed. A trailer comes last, so the file is read again if the guess had missed it |
| Anything past 160 characters | Values were cut for the terminal, in the check itself | They are kept whole. Only the summary cuts them, at 2,000 characters, and says so. Past 2 MiB of one kind, the file is partly checked |
| A video's colour profile | `stsd` counted as content | Its profiles are found by name, since each codec has its own layout |
| A Cyrillic author in an SVG | The declared encoding was ignored, and a value with no letter was dropped | It is used unless the bytes are valid UTF-8. What cannot be decoded is listed all the same |
| RTF's times, and tracks' | Never read | They are, as are those of Office comments, PDF annotations, and zip and tar members |

Listing every member's time would make any archive of over 1,000 files partly checked, so only the earliest and latest are listed.

**Tests and counts** are those of [B67](b67-details-in-any-script.md).
