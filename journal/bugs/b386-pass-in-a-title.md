# B386: a pass in a post's title was posted for good

**Found by** the seventh tester of the clients, a model.

**Cause.** A file's name was searched for our own secrets, but a title and a feed's name were not.

**Fix.** Both are, before anything is sent. A feed that exists keeps its name.

**Test.** `secrets::a_secret_is_refused_as_a_title_or_a_feeds_name`.
