# B71: a filled PDF form was shown blank, and notes were dropped or cut

**Found by** a tester of the page, a model.

**Cause.** A note was left out if its letters occurred anywhere in the page's text, as "25" does in "2025". That was meant to avoid listing what is drawn. Notes were cut at 5,000 characters, and attachments were never fetched.

**Fix.** Every note is listed, drawn or not, since its own picture may be blank or out of date. A page is marked incomplete past 500 notes or 1 MiB of them. Attachments are named under their page, or under the first.

**Cost.** A form whose entries are drawn also has them listed, and a search finds them twice. One older test expected a drawn entry to be unlisted, and now expects it listed.

**Tests.** `a_note_is_listed_whole_even_if_the_page_has_the_same_letters` and `the_first_page_names_the_attachments`, in `crates/pdf`.
