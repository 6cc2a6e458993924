# The warehouse benchmark on a loaded store

## Problem

The stand-in sites created their records through writes, so a run could afford 10,000 pallets a site. A backlog then read 0.03 cold keys a write, where a real site's reads 0.5, and the page cache served even those.
Earlier tuning therefore measured everything but the reads.

## Decisions

| Question | Choice | Reason |
| --- | --- | --- |
| Who knows the loaded records | Nobody keeps them. A barcode is a permutation of the pallet's rank, and the record is a function of that | The driver's predictions and the checker's model hold only what changes. The generator keeps 2 bytes a pallet |
| How the final state is checked | The digests cover the records that differ from the loaded ones, deletions included | A missing, a wrong and an extra change all show. An unchanged record is checked only by the verdicts that read it |
| Record rules during the load | Left out | `stock_rule` stores an imported record as a count, with an id and a time that the seed does not determine. Every prediction would have missed that count, and listed an exception. `LoadedStoreTest` shows that the rows equal those of the initial writes |
| The stored catalog | Empty; the benchmark registers the pack | A kept store would otherwise make the stand-ins call superseded procedure versions |
| Cold keys | The driver counts the distinct loaded records that a backlog is the first to read | A member's count of store reads changes with its design, which is what the benchmark compares |
| Warm-up | An eighth of a backlog, at most 1,200,000 writes, before the cut | Creating the records used to compile the members' code |
| Separate machines | Each builds the store, and derives the history id from its name | A copy between members ran at 48 MB/s |
| CPU time by stage | A metric of threads by name, from `/proc` | It also covers the collector and RocksDB, and works on other machines |

## What failed

**Subtracting the live load.** The first report gave a backlog write's cost as the drain's CPU time less the outage's rate. A live write took 400 µs in the outage, mostly fixed costs of rounds and the compiler, and far less in the storm.
The five members' differences were 2.6 to 13.7 µs, and some stages were negative. A run with `--live-rate 0` measures the backlog alone instead. Only the work after a drain is still a difference.

**A default of 3,500 live writes/s.** Five members on 8 cores spent 6 of them on it, and the drain took 102 s. The default is 1,000.
