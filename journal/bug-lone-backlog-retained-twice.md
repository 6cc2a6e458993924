# A returning peer retained a lone node's backlog twice

- **Found by** an independent tester (a model) of the whole system.
- **Symptom.** At a cut site, each of two nodes accepted 21 MB while the other was stopped. The site's 51 MB fitted the quota of 56 MB, yet a recovery brought back 426 of 510 writes, and listed both nodes as incomplete.
- **Cause.** The returning peer got each tentative entry by anti-entropy, and stored it again from the single-disk copy. The duplicates pushed older writes out.
- **Fix.** A copy's receiver omits an entry that is durable in its own tail. That entry is retained with its segment.
- **Left.** From reading the code, an entry is still stored twice if its copy arrives before anti-entropy has made it durable, or after it has committed. With a restarted and a paused peer, the nodes retained 50 and 53 MB. A node that drops writes is listed.
- **Cost.** Up to two look-ups in the tail's index for each copied entry.
- **Why the checks missed it.** The tests with a tight quota had no backlog at a lone node.
- **Test.** `RetainedWriteCoverageTest.backlogThatANodeAcceptedAloneIsRetainedOnceByItsPeer`.
