# Site nodes that one `apply-topology` replaced never drained

- **Found by** two independent testers (models), of the operator's tools and of retained writes.
- **Symptom.** An admin removed a site's nodes and added new ones in one change. The old nodes uploaded their tails, but `has_uncopied_writes` stayed true. Stopping them anyway would have left a later recovery without their writes.
- **Cause.** A removed node copies its retained writes to two nodes of its site. It has their addresses from its machine's topology file. The file that lists the new nodes also stops the old ones, so their machines must not get it yet.
- **Fix.** `apply-topology` refuses a change that leaves a removed node fewer known receivers than it needs, and names the two steps. Revoked nodes are exempt. So is a file that is ahead of the catalog, since step 4 of a restore repeats both steps in one apply.
- **A fleet that is already in that state** drains once the old machines get the file without its revision, which only adds nodes. On real processes, three such nodes drained within 4 s, and a later recovery had every write. The manual now has that step.
- **Not chosen.** `oxbow machine` could keep a removed node running until it has drained. A new node may reuse that node's ports, and a node that cannot drain would never stop.
- **Cost.** Such a replacement takes two applies. A direct call of `put_site` or `apply_topology` is not checked, since that would change stored commands' verdicts.
- **Why the checks missed it.** In the simulator every node can reach every name.
- **Test.** `NodeReplacementTest`, until witnesses replaced the copies. The refusal and its test went with them.
