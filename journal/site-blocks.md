# Blocking a device at a disconnected site

## Problem

A revocation is a committed record, so a disconnected site accepts a stolen scanner until its link returns. A local block has to reach all three nodes,
survive restarts and a replaced disk, and have a defined order with its undoing.

## Options

1. **A file on each node, set by an admin request.** Not built: a node that is down or wiped misses the block.
2. **A list that peers exchange in their status.** Not built: it is a second replication protocol, with its own clock, storage and format.
3. **A write to one record in the replica set's partition, read from the tentative view.** Chosen. The tentative log already replicates, orders and
   persists, and the commit makes the block part of snapshots.

One record for each device would cost two store reads for each request. With one record for each site, a request costs one look-up in the view, and the store
is read once for each committed prefix. The price is a limit of 1,000 blocks.

A supervisor has no inventory against which a name could be checked, so the command checks it against the tokens in the nodes' authentication caches.
