# B412, B413, B416: a title's last space, raw paths, and a closing after too many entries

**Found by** the seventh tester of the clients, a model, who saw each once.

- **B412.** The page trims a title and the command does not, so one post from both made two entries. A repeat is now known by its trimmed title. What is posted is unchanged, and so are the names under which unfinished posts have paid. Test: `a_title_that_differs_only_by_a_space_at_its_end_is_not_posted_twice`.
- **B413.** `cannot read PATH` for `--feed` and `--pass` printed control codes raw. All errors of `runtime/src/files.rs` now escape the path. Test: `an_error_shows_no_control_code_of_a_path`.
- **B416.** `feed close --after 99` on two entries said that 97 "could not be read". It now counts only entries that exist, and names the newest. The number is not lowered, since a thief may have shortened the feed. Test: `a_closing_after_more_entries_than_there_are_calls_none_unreadable`.
