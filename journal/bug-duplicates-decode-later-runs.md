# Each duplicate decoded a block of later writes

## How it showed

Thirty scanners visited three cut sites, and resent their pending writes at each. When the first site healed last, its 30,000 writes took 37.6 s in place of 1.9, and an unrelated session waited 4.8 s for a verdict.
With twelve sites the whole group fell to about 1,000 writes/s. No answer was wrong.

## Cause

A duplicate asks every replica set of its session for the first verdict, on the executor loop. For a set that held only later sequences, the look-up found the next run, resolved its reference by decoding a record of the write log,
and only then saw that it was the wrong run. That took 1.2 ms. The absence was not remembered, and the one remembered run was shared by all sets.

## Fix

`StoredRuns` compares a reference's first sequence before it resolves it. It keeps the last answer of each session and set for the pass, an absence too, and one reader of the write log for all of them.

## Test

`WriteLogTest.duplicatesResolveNoRunOfLaterWrites`
