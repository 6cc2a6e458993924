# Neither live node of a site answered while one copied the other's commits

- **Found by** an independent tester (a model) of the whole system. The outage of the whole site was a regression of release 0.4.0, from the fix in [bug-late-peer-confirms-old-disk.md](bug-late-peer-confirms-old-disk.md).
- **Symptom.** One node was down. A second restarted while it was cut, and returned 80 MB behind at 20 Mbit/s. For 24 s it answered `not_ready`, and the third node held each request until it timed out. Without the restart, only the third node failed.
- **Cause.** The returning node told its peer that it was ready. The peer was then no longer alone, and waited for a second disk to hold the commits that it had already shown.
- **Fix.** A node that still lacks a serving peer's commits `site.failure_timeout_millis` after their link opened reports itself as not ready, as it does when it cannot take the peer's entries (`AntiEntropySession.isStalled`).
- **Cost.** Until the copy ends, the peer answers `single_disk` unless a third node is ready. At 2 Mbit/s between the nodes, one frame of 600 KB outlasts the failure timeout, so both count as alone: the returning node then answered `single_disk` 304 times in one catch-up. Those answers state the durability correctly.
- **Why the checks missed it.** Catch-ups in the tests were short, or had a third node.
- **Test.** `ReturningPeerTest`.
