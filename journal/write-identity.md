# Write identity on the servers

A write's id is (principal, session, sequence). Devices are reset, restored and cloned, so ids repeated and new writes were taken for retries.
The client libraries now use a new session for each opening of an outbox. This entry covers what the servers needed for that, and three
wrong answers at lagging nodes. Each of those has a scripted test that failed before its fix.

## How to pass a refused write

| Option | Result |
| --- | --- |
| Replace it with `noop` | Voids a copy that a cut site acknowledged to a clone. |
| Renumber the later writes | They run twice (model variant `renumber`). |
| Log a `skip` write under the refused id | It would need a verdict that a late copy then changes, and it would share the copy's slot in a site's tail. Not built. |
| **Let the successor name its predecessor and the skipped ids** | No extra write or verdict. The fields are outside the content hash, so a client may relink a write that it has already sent. |

The commit group keeps every sequence that a mark passes over *open*. The same rule lets a session start at any sequence, and lets a write
that a restore lost run after its successors. `testing/model/write_identity.py` holds in 1,559,312 states (3 writes, one reopening or clone), and its
nine weakened variants fail. The list of skipped ids looked redundant beside `previous`, but without it a skipped last write of an old
session runs unlisted (variant `skip_not_sent`).

## Deferral at a lagging node

Release 0.1.0 deferred one write for good and ran its successors. That bound a false conflict, showed a gap to readers without the token, and
blocked the session's reads until the outage ended. A deferred write now stores the CSN that it waits for, and its successors inherit it.
"This session has a deferred write" was a field of the session, which nothing could clear; it is now a virtual record, which replay keeps exact.

The simulator's view oracle found three faults in the first version:

- A write appended between the start of a rebase and its first step cached "CSN not reached", and was never replayed.
- A node ran a roamer's write at once, and its lagging peer ran it too, without the predecessor: a block's base names only this replica set's commits.
  The peer now holds such a block until it has the commits. Holding every block for its `accepted_csn` would put frame application into each acknowledgement.
- A token's CSN does not bound what its writes wait for, because a clone with a later token may have sent the copy that is in the view.

## A retry at a second site

The second site can have the first copy's effects and be cut off before the retry arrives, so it cannot ask. It must learn write ids with the effects.

| Option | Problem |
| --- | --- |
| Defer a write that the token shows as acknowledged elsewhere | Misses a lost reply, and blocks reads during the outage. |
| Copy verdicts into each subscriber's partition | 300 records for one write to a fleet-wide partition. |
| A companion partition for each partition | Changes every subscription, so every site needs a snapshot at the upgrade. |
| **A hidden mark in the changed partition** | One record for each session, command and partition that another replica set holds. A site's writes to its own partition have none. |

Marks are deleted with the session's last verdict. Their share of the download has not been measured.
