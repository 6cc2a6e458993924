# Delivering an earlier worker's writes

## Problem

A write was sent only with its own principal's token, so scans that were queued at the end of a shift stayed on the device until that worker came back. Keeping the token would let the next worker write under that name.

## When to sign

The first plan signed each write at its submission and kept the key only in memory. That fails the main case: a device that restarts without a network has no certified key for its later scans. The key must be durable until sign-out.
Once it is, a signature at submission protects nothing more than one at sign-out, since whoever can change the outbox in between can also use the key.

| | At submission | At sign-out (chosen) |
| --- | --- | --- |
| Cost of an ordinary write | A signature, and its bytes in the outbox | A comparison of two strings |
| Cost at the node | One verification for each delivered write | One for each 16 KiB |
| `previous`, `skip`, `observations` | They change after the submission. Unsigned, they would let the deliverer skip any write of the signer, or forge what it observed | Signed with the rest |
| Writes of an earlier release's outbox | Never delivered | Delivered |

The signed batches are opaque copies beside the outbox, so its format and its rules for refusals did not change. The queue only records that any node may now hold those writes.

## A key belongs to a token, not to a principal

A client reads the principal from a token without verifying it. With one key for each principal, the next user could enter a forged token with the earlier name, submit, and have the certified key sign that at the following sign-out.
So any change of the token retires the key before the next submission. The cost is that a renewal also signs the pending writes, and needs a node before the new key counts.

## Order across a shift change

At first the next worker's queue was sent at once, and the signed batches at the next poll. A pallet that one worker had received and the next had moved then reached the site in reverse.
The current queue now waits for one round of deliveries. Any answer ends the wait, and so do two unanswered rounds with a ready node between them, so that a proxy which drops only these requests cannot stop a scanner.

## Who certifies

| Option | Why not, or why |
| --- | --- |
| A replicated record for each key | A write at each sign-in, an expiry, and a new command version. Not built |
| An HMAC with the catalog's acceptance key | Every node has it, so one stolen disk would certify any name at all 300 sites. Used only without TLS, where nodes have no keys and share a machine |
| The node's TLS key (chosen) | Nothing new to distribute, limited to the node's replica set, and ended by the node's revocation |

## Revoked workers

`--keep-pending-writes` and `--since` rely on a node's accept time. A signed write has only the device's clock, so a thief could backdate it. All of them are therefore rejected and listed, through the mechanism for refused calls.
An expired token is different: a shift's token normally ends while the device is offline. Three days of grace cover a weekend, and bound how long a kept key outlives its token.

## Who signs a certificate

A node signs certificates with its TLS key, and they are valid only in its replica set. Nodes without TLS use a secret in the catalog.
