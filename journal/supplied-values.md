# Reading a live write's cold keys once

## Problem

A live block gets no hint, so all five members read its cold keys. On five 8-core machines with 238,000,000 records and direct reads, those reads took 64% of a member's CPU time, and 40,000 live writes a second left 9,000 for the backlog.
A live write has about 0.55 cold keys and 0.22 new ids.

## Options

| Option | Outcome |
| --- | --- |
| Hints for live blocks | An earlier prototype cost the same as sending values, and a hint needs the block's predecessors |
| The site's member holds a block until it has read and sent the values | That prototype tripled the drain rate on five machines. But its queue was in front of admission, so the backlog starved it, and the live p99 was 5 to 13 s |
| The same, with that wait reported to the budget | Not built. It adds the reads to every live verdict, and a second input to the controller |
| Forward the block at once, and read while it is ordered | Chosen. Nothing waits, so a slow or dead supplier costs only the reads. Those then happen after the commit, where the budget sees them |

The search (`ColdKeySearch`) uses the executor without sessions, verdicts or effects. A key that an earlier write changes is in every cache anyway, so the writes need no order.

## Why a value cannot change a verdict

The supplier reads its applied CSN `to`, misses the cache, reads the store, and misses the cache again. The cache holds every change after its last evicted version, `from`. So the record was constant from `from` through `to`.
The prototype sent only `to`, and had to refuse an absence at any member that was behind the supplier by a single command. `from` is seconds old, so a lagging member can use nearly everything.

Internal keys are left out, since some are stored under an earlier version than the CSN that changed them.

## Measurements

`bench commit --workload warehouse --direct-reads --live-rate 400 --writes 1200000 --outage 25s`, with all five members on eight CPUs of a busy machine, and blocking reads. One run each:

| | Without | With |
| --- | --- | --- |
| Reading threads, µs a live write | 72 | 22 |
| Search, messages and their links, µs a live write | | 26 |
| Backlog verdicts/s | 21,700 | 29,900 |
| Live verdict p50 and p99 in the drain, ms | 199, 652 | 144, 350 |

At 6,400 live writes a second a batch has about four writes, so the messages cost far more than in a fleet.

On five 8-core machines with the full-size store and reads through io_uring, about a fifth of the cold records came too late, and were read at every member. The search took 16% of a member's CPU time without a drain.

## What was wrong at first

- **The search sent the keys of paths that no write takes.** A run that takes a cold pallet for absent goes on to read its marker. A member got two records for each live write and used 0.9, and the rest stayed on the heap until they were evicted. Only the keys of a write's last run are sent now. Its gain was not measured.
- **The group's id does not name a history** ([bug-values-of-lost-commits.md](bug-values-of-lost-commits.md)).

## Validity and pacing of batches

A batch names an interval of CSNs over which its records did not change. A member uses a record if it has reached that interval, and its cache shows no later change of the key.
Otherwise, or if the batch is late, lost or damaged, it reads its own store. As the records arrive, it compares one in `pipeline.hint_audit_interval` with its store, and stops on a difference. With 1, it uses none of them.

Batches leave at most every 3 ms. While they find fewer existing cold records than one, plus one for every ten writes, only every 32nd runs.
