# B118: a user's name in a path was unlisted in a checked file

**Found by** the viewer tester, a model, while trying to break the fixes.

**Cause.** `/home/CORP/jroe/` was listed up to its first name. `\Users\jroe\` and `//server/jroe/` had no shape, and `H:\jane.roe` passed for a file.

**Fix.** Each has a shape now.

**Shown by** `spellings::paths_are_listed`.

**That was not enough,** as a tester of the client, a model, found. Eight more shapes of path, such as `//server/name/` and `/u/name/`, are not listed.

**Second fix.** Those shapes are listed, and are in the same test. `//host.example/a/b` as an attribute's value stays a web address. No list of shapes is complete, and the reference says which are sought.

**That fix missed what the last had listed,** as the third viewer tester, a model, found: a name below a folder of five words. It also listed every folder of a home. The shape is again two folders deep, past any that only sort users, such as `staff`.
