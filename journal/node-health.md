# Clocks, disks and readiness

## Ages

With clocks 91 days ahead for 10 s, 3 of 5 verdicts were erased in `ClockJumpTest`. A clock that is behind erases verdicts too, since it stamps them with a time that looks old once it is corrected.

| Option | Assessment |
| --- | --- |
| The median of the members' clocks | It needs a protocol, a new leader has no reports for its first stamps, and one wrong time server moves all five |
| Commit times that never go back | One jump ahead stays for ever |
| Running time on the monotonic clock, stored with the state (built) | No protocol. Downtime, and idle time before a restart, are not counted, which keeps data longer |

The store already had samples of (time, CSN) for tombstones. They now become sparser with age, so one list dates 7, 14 and 90 days. Verdicts cannot be recomputed, so they need the wall clock's agreement too.

## The uplink

An empty node that started first kept the uplink for its whole download. Forbidding a node that is behind to connect would stall the site when only that node reaches headquarters.
Instead it does not report its uplink as working. Peers then connect, and the existing rule makes it give up once one succeeds. A stalled disk uses the same rule.

A blocked store alone does not make a node unready unless a peer can serve. All three nodes install a large snapshot together, which blocks their store loops, and the site must keep accepting writes.

## Damage

Every failed read of an open file counts as damage. The text of EIO depends on the locale, and file systems report their own checksum errors with other codes.
Scratch files are exempt, because a restart rebuilds them and a repair needs a peer.

The salvage of a tentative log met the same bad sector and stopped the node again. It now reads record by record, and ends at the first unreadable one.

RocksDB's open did not return within the test's timeout after one bit of a manifest record's type was flipped. A timeout cannot tell that from a large store, so the record headers are checked first.
The first attempt to reproduce it flipped only the first record, which RocksDB reports correctly.
