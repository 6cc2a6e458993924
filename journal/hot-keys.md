# Rebasing a tail on a hot key

## Two problems

`bench replay --tail 400000 --shape hot-key` was 5.1 to 6.5 s stale, against a target of 2 s and 4.0 to 4.2 s with 0.1.0. And the system test of a recovery, scaled up to batches of
500 writes on one record, left sites with 500,000 to 1,200,000 tentative writes after two minutes. The guess was that both had one cause. They did not.

## The drain was quadratic

The benchmark gives each rebase every frame that has arrived. A site node gave it at most one queue of changes, 16 MiB or about 100,000 reservations, and each rebase replayed
the rest of the tail. The queue's limit exists because the changes are on the heap.

| Option | Outcome |
| --- | --- |
| A larger queue | Not built. The heap would grow with the tail. |
| Keep the changes in paged memory | Not built. It writes every change once more, also when nothing is replayed. |
| Drop the changes of a full queue, and read the tail's keys from the store, as after a snapshot | Chosen, if a rebase replays at least half of the remaining tail. The reads then cost no more than the replays do. |

`HotKeyDrainTest` has 40,000 writes and a queue of 128 KiB. This change alone took its replays from 132,208 to 48,488.

A profile of the system test showed two more things. A node that could not append a received entry during a rebase read it from the log again at every step, which took 10% of its loop;
it now remembers that. And most of the two minutes was the test's own making: its nodes run without the optimizing compiler, got an eighth of a core each, and its scanners write as fast as they can.

## Staleness

A frame waits for two passes, so 2 s at half a core allows about 1.2 µs a replay ([replay.md](replay.md#the-miss-staleness-on-a-hot-key)). A replay took 4.6 µs: 55% in the executor, whose share has grown
with the freight procedures, 8% for loading the write, and the rest flat.

| Option | Outcome |
| --- | --- |
| Skip the validation and binding of arguments in a replay | Not built. They are 17% of the profile. |
| Abandon a pass when a newer frame arrives | Not built. One pass alone takes longer than 2 s, and a steady feed would starve it. |
| Let a procedure declare that it commutes | Not built. A wrong declaration gives wrong answers, and a reservation commutes only while the stock lasts. |
| Trace how an execution uses the counter, and shift its result without executing it | Chosen. |

The trace wraps a second copy of the procedure's expression tree, so the ordinary copy, and the commit group, pay nothing. It allows a few operators and gives up on every other, so it
needs no change when an operator is added. The range fits in the spare bytes of an access's node.

Shifting alone would leave the visit queue and the access set of each write, which are 1.7 µs. A shift is valid in any order, though, so it follows the key's chain directly, at 0.35 µs a write.
The two steps were not measured apart.
At first a shift also ran past queued insertions, so a merge of two tails shifted some writes twice: 41,276 replays of 40,000 writes in `TailMergeTest`. It now stops there.

Tracing makes an append slower, so only a key that most recent appends write is traced.

In three alternating runs on 8 cores, the view was 2.17, 2.26 and 1.86 s stale, against 5.1 to 5.4 s with 0.1.0. The target of 2 s is met in one of them.

## Shifts in the simulator

The simulator's workloads had no dominant key, so its seeds did not shift. A detector that traces every stock record made them shift, and a planted double shift then failed 5 of 8 seeds, but
that tests another detector than the shipped one. Instead, in every seventh seed four of five scanner batches now go to one SKU, in place of their usual writes, and headquarters writes it too.
Receipts about match reservations, so the stock crosses the requested quantities. `oracle_views_after_shift` counts the compared views that follow a shift: 7 to 116 in each of the first six such seeds.
Those seeds allocate 31.9 GB together, against 33.6 GB before, so their cost is level.

| Planted bug | Caught by the view oracle in |
| --- | --- |
| `shift-a-counter-twice` | The first such seed |
| `counter-range-includes-the-threshold` | The second |
| `shift-keeps-the-old-range` | The fourth |

## Left open

- A tail that is spread over several contended keys was still executed again, until [counter runs](counter-runs.md).
- A shift does not help while the counter stays near a threshold. In the recovery test the stock stays below 5, so another site's write changes the outcome of a third of the tail.
- A conflict whose reason names the counter, as `insufficient_stock` does, runs again.

## When a write is shifted

The *counter* is the first field that the procedure sets to a sum or a difference. `engine.expression.CounterTrace` follows it through the execution, and yields the range of changes that alter
no comparison. `CounterShifter` applies a change within that range. A second such field, like `addition_count`, is shifted too if the execution only adds to it. A write is executed again instead if:

- another field or another record that it read has changed too, or the change is outside the range;
- it uses the counter for anything but comparisons and a sum that it stores in the same field, as in a result or a conflict's reason;
- it has a range read, or the record is indexed or larger than 170 bytes.

A shifted write counts as a replay, but not as an execution. A tail that no single record dominates is not traced.
