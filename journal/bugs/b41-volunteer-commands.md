# B41: three commands that worked against the guide

**Found by** the operators tester, a model.

| It showed as | Cause | Fix | End-to-end test |
|---|---|---|---|
| `server check` just after a start took the port, and the server ended | A command listens in a stopped server's place, and the server could start meanwhile | The command locks the folder while it listens, and the server waits for that lock | `volunteer::a_server_that_starts_during_a_check_gets_its_port` |
| With only `identity.key`, `init` said "already holds a server" and `run` said to use `init` | Either file counted as a server | Only `server.toml` does, and `init` keeps a key that it finds | `volunteer::init_keeps_an_identity_that_was_put_into_the_folder` |
| A growth's first `resize` exited 1 (K58) | "One step is left" was an error | It exits 0. A shrink beside a running server does nothing, and still exits 1 | `volunteer::a_growth_that_is_given_up_takes_no_room_after_a_restart` |

**Cost.** A start can wait for such a command to end, which is under a minute.
