# K48: a home and the source confirm an unfinished publish

**No fix keeps PUB8 and R24.** A repeated publish must resume and pay nothing twice, given only the home and the unchanged source. Whoever seizes both can run that same repeat, and its cost then tells them.
Only a secret that the reporter remembers could set the two apart, and `publish --yes` may ask for none.

**Test.** `known_bug_k48_a_home_and_the_source_do_not_confirm_an_unfinished_publish`.
