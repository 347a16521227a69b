# A server's port, in records that were signed without one

## The problem

A plan and a line's speed are two numbers, and a listing had one. Rows are hashed and signed in postcard, which has no optional fields. Stewards' journals, queues and every `network.toml` hold such rows.

## Options

| Option | Why not |
|---|---|
| A new field, and a migration | Nobody can sign the old snapshots again, and 0.7 would stop following the roster at the first upgraded majority |
| A new kind of row | The port would be missing from orders and requests, which carry a bare server |
| A `port` that always has a value | Each `Member { bandwidth, ..old }` would silently list a port, the readers of 0.5's lists included |
| **A third case of the last `Option`** | Chosen |

In postcard an `Option` is an enum with two cases. `AndPort` adds a third. With no port, every byte is as before. `network.toml` says version 4 only once a port is listed, so that 0.7 says "upgrade" and not "damaged".

## Cost

Once a port is approved, nodes of 0.7 take no further table. They still take lists, and serve by their last table. `scripts/upgrade.py` lists one as soon as two stewards are upgraded, to show that this loses nothing. A steward of 0.7 cannot read an application that has one.

The setting is `port_speed`, since `--port` beside `--address` would be read as a TCP port. [Purses](purses.md) make use of it.
