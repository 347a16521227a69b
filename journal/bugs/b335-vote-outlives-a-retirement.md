# B335: a steward's vote to revoke a retired holder outlives the retirement

**Found by** the fifth repair tester, a model, as part of B331.

**How it shows.** A retired holder is switched off and dropped. Only one steward remembers its farewell, and votes to revoke it. The volunteer takes the retirement back. The vote stays, so one other steward's word revokes the server.

**Cause.** The steward stops watching once it has voted, and its list does not say whether a person ordered the vote.

**Fix** (`steward/unordered.rs`). Before it votes with no order, a steward notes the server in its records. Once that server answers a probe, it takes the vote back, unless enough stewards are against the server.
An order to revoke the server ends the note, and none is made if the list is against it already. The vote after a month of silence had the same fault, and is noted a day ahead.

**Cost.** One more field in `records.json`, which older versions ignore. A steward whose disk is full does not revoke a retired holder until it can save the note.

**Left over.** A steward that is restored has no notes, so its vote stays as if a person had ordered it. The guess that it was not ordered could bring back a seized server.

**Tests.** In `stewards::leavers`: `a_lone_vote_is_taken_back_when_the_holder_serves_again` and the two `so_is_…`, which failed before, and two for the votes that must stay. `known_bug_b335_…` shows the restore.
