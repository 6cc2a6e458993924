# One source for the topology

## The problem

In release 0.1.0, nodes took their peers from a file, and the commit group judged by the catalog. On a local cluster of that release:

- `--dry-run` passed a change of `replica_set`, which the commit group refuses.
- A cut site was retired, and its receipt of 20 was entered at headquarters. The site went on acknowledging writes, an older file registered it again, and the stock was 40.
- A stale file would have moved a site back to its old region without a warning.

Each site's feed also had a version of its own, so two sites of one replica set never agreed on a position.

## Reusing a site's name

One design gives each registration an id, which then has to be in certificates, data directories, writes and the name of the set's partition.
We chose never to register a retired name again. The name is then the registration, and none of those formats changes. A rebuilt warehouse takes a new
site name and keeps its partition. A site that 0.1.0 removed left no record, so an old file can register its name again. Its discarded writes are still rejected,
because they have format version 1 and the new registration does not.

## Which file is newer

`apply-topology` writes the catalog's revision into the file. Files of 0.1.0, and generated files, have none.

| A file without a revision | Consequence |
| --- | --- |
| Applies unconditionally | The copies that were distributed before the first apply are exactly the stale files |
| Counts as revision 0, and is refused | A script that generates the file cannot add a site |
| May only add what was never removed (chosen) | It cannot undo anything, and adding needs no change of habit |

A supervisor has no token, and may be cut off, so it cannot ask the catalog whether a node was removed. Stopping unlisted nodes that are not ready would stop
one that is catching up. It compares revisions instead. For that, replacing or moving a commit node has to change the revision too, so the catalog records each node's host.
Nothing connects by those hosts, or a backup could not be restored elsewhere.

Requiring a higher revision for every change of address was the first plan. It leaves no way to correct a port before the group has formed, or to
reach members that have all moved. A file of the current revision may therefore change addresses, but not remove a node or move it off the machine.

## Removed nodes and foreign blocks

Refusing the links of a node that the catalog no longer lists would strand writes that only it holds, and it would never learn to stop acknowledging.
It keeps its uplink, drains, and reports that it is not ready. Revoking its certificate is what locks it out.
At first such a node was ready as soon as it was added again, before its peers had accepted its links, and answered `single_disk`. A scripted test caught that; it now catches up first.

A block with another set's entry is skipped. An entry of a *retired* peer site is not: it can be in the remaining site's tail, which it would block for ever. It is rejected.
