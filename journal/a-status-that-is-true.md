# A status that passes only when it knows

## The problem

`steward status` said "fine" in four cases where it could not tell, or knew better: small fleets (B5001), samples (B2422), room (B5010), and spare copies, of which it knew nothing. Twice files were lost while it passed.

## Who asks

| Option | Cost with 2,000 holders | Verdict |
|---|---|---|
| The command dials 128, and then 64 | 192 handshakes a minute with metrics on | As before. It misses founders who are under one holder in 16 |
| The command dials all | 2,000 handshakes a minute | Not built |
| **The steward asks all, over its probes' connections** | 4,000 small calls a minute | Chosen. All are asked at once, so silent holders cost 8 s in all |

These are counts, and not measurements. It was not run with thousands of real servers.

## When it fails

The first draft failed at 1% of the blocks short, or for any that had been short for 30 minutes. That needed a clock in each holder, which restarts reset, and still let a steward revoke during a repair. So it fails for one short block, one silent holder, and one that owes spare copies or has not counted yet.

The earlier worry was that among 3,000 volunteers it would then always fail. By calculation, weekly restarts of a minute leave some holder silent 18% of the time, and each departure adds a grace period and its repair. A failure says which holders, and passes by itself. The alerts wait 15 to 60 minutes, so they ignore that. `files_at_risk` keeps its thresholds, and still means danger.

One holder that lies can keep the status failing. If it says that it owes or cannot tell, it is named. A false count of short blocks is not traced to it.

## Small fleets

A fleet of up to 27 holders gives no spare copies. Nothing but growth mends that, so it is a line in the status and the metric `too_small_for_spares`, and no failure.

## During an upgrade

A holder on 0.8 cannot answer the new call, so the status fails and asks for the upgrade. Its older answer still feeds `files_at_risk`, so that the critical alert stays true.
