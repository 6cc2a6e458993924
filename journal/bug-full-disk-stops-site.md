# One node without room for a snapshot stopped its site's writes or verdicts

- **Found by** an independent tester (a model) of the site nodes.
- **Symptom.** With such a peer and the third node down, a healthy node answered every write with `outcome_unknown`. If that node had the uplink, it restarted its transfer about 190 times, and the site got no verdict in 120 s.
- **Cause.** A refusal for space closed the link, as any refusal does, and the next link started afresh. That reset each timer that should have made the node give way: the time for which it had held its peer's entries, and the limit on its claims of the uplink.
- **Fix.** The shortage is now a state of the node, which lasts until the disk has the missing space. Meanwhile the node ignores offers, tells its peers not to wait for its disk, neither reports nor claims the uplink, and is not ready if a peer serves. A lone node stays writable.
- **Cost.** Its peers acknowledge as `single_disk` if they have no other peer.
- **Why the checks missed it.** The refusal was tested on a receiver alone, and the simulator's full disks stop their node.
- **Test.** `SiteSnapshotFaultTest`: the three tests of a node without space.
