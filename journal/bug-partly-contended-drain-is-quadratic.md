# The drain of a partly contended tail was quadratic

- **Found by** a developer (a model), while measuring the cases that [hot-keys.md](hot-keys.md) left open.
- **Symptom.** A third of a tail's writes used a record that headquarters kept changing. In the simulator, with `site.rebase_bytes` at 128 KiB, 6,000 writes took 7,539 replays and 60,000 took 456,670.
  With the default of 16 MiB, a queue holds about 100,000 commits, so only tails of several times that are affected.
- **Cause.** A full queue of commits forces a rebase. It dropped its changes instead only if rebases replayed half of the remaining tail, but any fixed share makes the sum quadratic.
- **Fix.** The queue also drops its changes once a rebase replays more writes than the queue would remove (`PacingPolicy.isQueueCollapseDue`). The same tails take 7,539 and 39,106 replays.
- **Cost.** In such a drain, a rebase reads every key of the tail, and watchers scan again.
- **Why the checks missed it.** `HotKeyDrainTest` has one size, and all its writes are contended.
- **Test.** `PartlyContendedDrainTest`.

## Tails that are replayed whole

These are not quadratic. A local cluster of one site drained each tail once, on a 32-core machine with a load of 33 to 62. Every 50 ms, headquarters changed the contended records and a client read at the measured node.
The CPU time is that of the node's whole process during the drain.

| Tail | Uplink in Mbit/s | Writes | Drain in s | CPU time in s | Replays |
| --- | --- | --- | --- | --- | --- |
| Reservations of 8 SKUs | 20 | 40,000 / 400,000 | 1.5 / 5.3 | 0.8 / 4.5 | 57,055 / 414,883 |
| | 2 | 40,000 / 400,000 | 3.1 / 29.5 | 1.1 / 12.5 | 86,696 / 1,730,052 |
| | 2 | 200,000 / 2,000,000 | 17.3 / 146.5 | 5.3 / 85.8 | 807,344 / 10,192,178 |
| `insufficient_stock` conflicts | 20 | 40,000 / 400,000 | 0.7 / 4.6 | 0.6 / 4.5 | 40,000 / 400,000 |
| | 2 | 40,000 / 400,000 | 1.5 / 16.6 | 1.3 / 9.5 | 56,017 / 1,283,191 |
| `reserve_oldest_pallet`, with ever older phantoms | 20 | 40,000 / 400,000 | 8.4 / 72.0 | 6.6 / 54.1 | 75,292 / 400,000 |

Ten times the writes took 6 to 16 times the CPU time and 5 to 23 times the replays, where quadratic growth would give 100. The replays of each write level off: 2.2, 4.0, 4.3 and 5.1 for the four sizes on the slow uplink.
A longer pass takes more commits into the next one, so the replays are bounded by what one thread executes while the drain lasts.
