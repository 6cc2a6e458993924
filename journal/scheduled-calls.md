# Scheduled calls and expiry

## The problem

A reservation that nobody picked held its stock for ever. A job that releases old reservations is not a fix: the holder's site may be cut off, and may have picked the goods already.

## The rule

The timer commits only a notice, which names the holding's id. A node that has applied the notice rejects a pick. The reservation is released once its replica set is
[sealed](cutoff-and-seal.md) past the notice. An exhaustive model (three nodes, one lost disk, 7,329 states) refuted "connected and drained", markers from one node, one marker round,
and a timer that names only the reservation's id. `ScheduledCallTest` has the cut site, the single isolated node and the reused id.

## Choices in building it

| Question | Rejected | Chosen |
| --- | --- | --- |
| How a call runs exactly once | A session of its own for each call. That leaves a session record for ever, and needs a second write to delete the timer | One write runs the call and deletes its record. A repeat finds no record, so a new leader needs no state |
| What a rejected call does | Reject that write. A rejected write has no effects, so the record would stay and the call would repeat | The write applies, and the rejection is listed at the site |
| Whose rights the call has | Those of headquarters. A scanner could then reach any partition through a procedure, and an owner's own holds could not expire | Those of the write that scheduled it |
| How a seal is requested | Through the catalog, as for a revocation. Each expiry would be a catalog change, sent to 300 sites | A field in the replica set's own seal record |
| How a write names "past me" without knowing its CSN | The leader reads the record's version and requests the seal with another write | It waits for three round ends instead of two. The running round may have markers from before the write; the next two cannot |
| How a pick tells that its site saw the notice | A second observation, which every pick would upload | The observed holding id is -1 |

The first version of the markers' shortcut skipped reading the seal until the catalog changed. A request is no longer a catalog change, so a node now reads the seal once per tick in which its CSN moved.

## Cost

`ExecutorBenchmark`, whose writes use neither handover, owners nor expiry, ran three times for each commit, alternately, on a busy machine. Its best rounds took 1,210-1,346 ns per write before the three
features and 1,262-1,422 ns after them, with 563-565 and 561-563 bytes allocated. That cannot resolve a difference of less than about 5%. No storm was run.

A single reservation expired 1.7 s after its time, and 3.6 s after it once 200,000 calls had left their tombstones.

## Checks

`ExpiringHolds` runs in every simulated seed. The planted bug `expire-without-a-seal` fails `AcknowledgedWriteSurvives`. The history checker's freight model does not know scheduled calls,
so these holds live in a partition that it does not model, and are checked by counting units.

The check first demanded that every hold ends, and failed at seed 14: a clock jump had left the leader behind for good. It now demands that of the holds that are due by the leader's clock.

## Limits

- A late write can schedule a call in the past, so the leader walks the calls from the start, at 2,048 records a step and at most 100 steps a second. Calls that have run count until their tombstones
  are swept, so each million of them delays a due call by at least 5 s.
- A call cannot be cancelled. A reservation that was picked still costs one write when its time comes.
- A version of `pick_stock` from before this change does not know the notice. If an admin keeps it open, a pick through it can be acknowledged and then find its reservation expired.
- Claims of pallets and bookings do not expire.
