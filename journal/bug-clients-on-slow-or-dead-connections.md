# Clients wasted time on dead connections, and requests on slow links

**Found by** independent testers (models).

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| After a network had dropped three idle connections, three Java reads in a row took 10 s and failed | Each read took the next dead connection from the pool | A request without a response replaces that node's pool | `SlowNodeTest.oneDeadConnectionDiscardsTheOtherPooledOnes` |
| With a round trip of 600 ms, each read went to all three nodes, in both clients | Only writes raised the failover timeout, and it halved every 2 s | The timeout is at least twice the fastest answer of the last 30 s. The probe of a preferred node gets that time too | `FailoverTimeoutTest`, `failover.test.ts` |
| A browser could evict an outbox | Asking for persistence was left to the application | `IndexedDbStore` asks, and a denial goes to `onError` | `check-browser.ts` |

**Rejected.** OkHttp's `evictAll` closes sockets on the caller's thread, which Android forbids, and on another thread it races with the next request. It would also close the healthy nodes' connections after each failed probe.
Counting reads in the median of acknowledgements would still have decayed between sparse reads. A minimum needs no decay, since one fast answer resets it.
