# What a session leaves behind

An independent tester (a model) made 20,000 writes without a `session`, under a retention of 10 s. A member then still had 40,037 rows with 3.3 MB. The same writes in one session left 39 rows.

Each session keeps its row in `_sessions` and one expired run of verdicts. A named session needs them, since a retry may come at any time. A one-write session has the same rows, because `outcome_unknown` gives its id to the client for a retry.
capacity.md now states both costs.

They could expire if the id held its creation time, and nodes refused an id that is older than the retention. That [would lose late writes](bug-session-records-never-expire.md), and has not been built.

The same run explained why `state/` seemed to grow by 60 bytes a write. Level 0 gains one file a minute, and is first compacted at 32 files. With faster flushes, the tables returned to 3 or 4 MB.
