# Status and metrics blamed the wrong cause for a slow uplink

- **Found by** an independent tester (a model), on real processes with uploads limited to 64 kbit/s.
- **Symptom.** Headquarters reported a backlog of 140 for 1,610 writes. The site's histograms had 586 s in `commit` and none in `upload`. `uplink_error` blamed the topology for a protocol mismatch, and for a first frame in transit.
- **Cause.** A block counted as uploaded once a socket had it, and reports waited in that same queue. The transport told only the log why it had refused a link.
- **Fix.** The member answers each report with its arrival time, which gives the one-way delay of the upload (`UploadDelay`). The site's nodes share it, and add it to the `upload` stage.
  While a receipt is overdue, the report also goes over the feed link, whose upward direction is idle. Blocks and reports carry one running count, so their difference is what has yet to arrive.
  A link keeps the reason of a failed handshake for `uplink_error`.
- **Alternatives.** A receipt for each block adds a message to the members' busiest path. The round trip of an echo would blame the upload for a slow downlink.
  Limiting the bytes in flight to the link's rate would also remove the queue. That is congestion control, which needs its own measurements on long, fast links.
- **What went wrong first.** The rate was taken over fixed intervals, and showed 17 KB/s on a link of 8 KB/s when a large block arrived. An interval now ends with a block. The delay stayed 0 while the first large block blocked all receipts, so an overdue receipt counts too, unless the downlink is busy.
- **What remains.** A write that another node uploads has its wait at that node in `commit`. In the test, where the site keeps moving its link, `upload` has 373 s and `commit` 299 s.
- **Test.** `SlowUplinkTest.headquartersAndTheHistogramsShowAnUploadThatFallsBehind` and `statusNamesAFirstFrameThatIsStillArriving`, `LinkTest.refusedLinkHasTheReason`.
