# A node waited for a snapshot from a peer that was behind it

- **Found by** a random history of cuts and restarts in the simulator, in which a restarted node was not ready after 60 s.
- **Symptom.** Node c had installed a new partition. Node a had later commits, but was cut off while it fetched that partition. Once they met, node a did not use its working uplink, and both took no commit until another node had one.
- **Cause.** Node a took node c's offer for its newer subscription. A source serves a transfer only once it has the receiver's CSN, and a receiver does not subscribe to the feed.
- **Fix.** A node ignores the offer of a peer that is behind it in the same history. The peer repeats it at each tick.
- **What remains.** While the whole site is cut, neither node can give the other its state: one lacks a partition, and the other commits. If node c restarts, it is not ready while node a is reachable, since it must catch up before it answers. Node a serves meanwhile.
- **Why the checks missed it.** The tests of a new partition heal every node's uplink at once.
- **Test.** `LaggingSnapshotSourceTest`.
