# The history checker and the load driver

All figures are from one 32-core virtual machine that other work kept at a load average of 50 to 110, so they show orders of magnitude.

## Checking tentative reads from outside

**Problem.** A tentative read is a committed prefix plus some sequential run of tentative writes, and a client sees neither which writes nor their order. Searching for
an order is exponential. Checking only invariants (no negative stock) would pass a node that ignores the session token.

**Choice.** The workload gives each of a site's pallets to one session, and gives each session two SKUs that its orders change together. Such records depend on that
session's writes alone, so the only unknown is one prefix length, bounded below by the token and above by what was issued. That makes the check exact and linear, and it
covers 46-49% of reads. An open-loop client needs the same ownership anyway to know a pallet's `from` without waiting for a response.

Deriving the ownership from the history was rejected on paper: it needs a map of every reservation id. The history declares it, and a workload test verifies the declaration.
Tentative values of stock that several sessions write are still checked only against invariants; that case is left to the replay property tests.

**Resending hides loss.** A client that resends from its outbox repairs a lost write before any checker could notice. So it first asks all three nodes for the write,
and backlog writes are not kept in the outbox at all.

## 50 million writes

Two external sorts: by session, to join writes with verdicts, and by CSN, to run the model. Acknowledgements need no sort, since sequences are contiguous.

| Variant | Result |
| --- | --- |
| One thread, runs spilled in the background | 50.1 million writes and 2.3 million reads (synthetic, 300 sites, 1.4 GB file) in 322 s, 0.6 GB live heap |
| Merge and decode on one thread, the model on another | 6 million writes, alternating runs: 29.7, 29.9, 27.5 s against 28.8, 31.8, 29.0 s, for 20% more CPU. Removed |

The guess was that the second variant would gain 1.6 times. Why it did not was not investigated. Running the model per partition is the next thing to try.

## What went wrong in the driver

| Symptom | Cause | Change, and its effect |
| --- | --- | --- |
| Driver lag p99 of 9.8 s while backlogs were built | A timer issued one operation per loop iteration, and the same loop encoded batches of 1,000 | A timer issues everything that is due, and bulk loads have their own loops. Lag p99 was 9 ms in a later, smaller run; the two changes were not measured apart |
| With TLS, cold nodes took up to 15 s per request for 17 s, and 540 reads were abandoned | A 200 ms timeout closed the connection and moved the verdict stream, so every retry added handshakes | Timed-out connections wait for their response, and a stream moves at most twice a second. Same scenario: 5 s for 6 s, no abandoned read. The rest falls in the warm-up |
| None; found by reading | Samples count when they complete, so a site whose verdicts starved for a whole phase had no bad window | Overdue operations are counted when a phase ends |
| `bench snapshot` sent 6 bytes per record | Its pallet ids were consecutive | Random 15-digit ids |

The driver costs about 100 µs of CPU per operation at 6,700 operations/s on one loop, JIT compilation included. A fleet's 60,000 operations/s therefore needs about
6 cores, extrapolated. It runs on ZGC, and reports its own lag beside every latency.

Heal time is detected with one look-up per session and node, not from the verdict streams: delivering 48 million verdicts as JSON would compete with the healing that is being timed.

## Owners, indexes, watches and scheduled calls in torture

The history's model runs only the writes that clients sent, so it cannot follow a scheduled call, and it keeps no predictions. Instead of extending it, each replica set has
a partition with one writer, who can compute every answer (`DepotWriter`). The indexes also cover the main workload's pallets, so the nodes' digests compare their entries.

A run of 100 s on four sites checked 2,033 predictions of site scope, 2,669 look-ups, 5,964 updates of watches and 891 holds, of which 710 expired, and found no violation.
A run of 40 s with four planted bugs caught each:

| Planted bug | Violations |
| --- | --- |
| The scope ignores what pending writes of fleet scope could change | 3 of `OwnedOutcomeStands` |
| A hold expires without waiting for the seal | 5 of `OwnedOutcomeStands` |
| Watches miss one key | Over 1,000 of `ConsistentView` |
| One pallet's old index entries stay | 462 of `ConsistentView` |
