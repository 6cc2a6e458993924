# The rejection of a delivered scan reached nobody

- **Found by** an independent tester (a model), in both client libraries.
- **Symptom.** A later worker's token delivered a signed reservation, which was rejected with `insufficient_stock`. No exception was listed, and its worker had left.
- **Cause.** A verdict was listed only if it differed from the prediction, but the reply to a delivery has only a count. A partial grant went unseen in the same way.
- **Fix.** A signed write without an earlier acknowledgement is *unattended*, as is one with `"on_predicted_conflict": "list"`. The node logs a copy of its conflict without a prediction, which lists the rejection once. It also does so if an attempt whose reply was lost is already pending or rejected. An unattended write that is merged is listed as `alternative_unseen`.
- **Second fix.** A merge stayed unlisted if an earlier attempt had reached the site and lost its reply, because only the first copy's mark counted. The site now logs a marked copy, and the commit group lists a merge for a marked duplicate too, once in the fleet. [A commit node](bug-headquarters-lists-no-queued-scan.md) does the same for a merge or a rejection.
- **Limit.** A merge is not listed before the upgrade is finalized.
- **Tests.** `DefaultConflictTest`: `rejectionOfADeliveredScanIsListed`, `deliveredScanWhoseFirstReplyWasLostIsListedOnce`, `deliveredScanWhoseWorkerWasToldIsNotListed`, `partialGrantOfADeliveredScanIsListed` and `partialGrantOfAQueuedScanIsListedOnce`.
- **Cost.** Two bytes in each unattended write, in write format 6, and one more copy of each that has a conflict, or that is resent after a merge or a deferral.

## A verdict that overtook the resend

- **Found by** an independent tester (a model) of the clients' history.
- **Symptom.** A scan's reply was lost, and its device returned after the rejection. The worker may have left, and nothing was listed.
- **Cause.** The verdict stream resolved the write, so the resend with `list` was never sent. The TypeScript client did so only behind a blocked write.
- **Fix.** The rejection or merge of a write that was never acknowledged waits for the answer to its resend, unless that write is itself blocked.
- **Cost.** Such a verdict is reported up to one backoff later.
- **Tests.** The Java client's `DefaultConflictTest.unansweredWriteAsksForAListingAlthoughTheStreamHasItsVerdict`, and `older-node.test.ts`.
- **Still open.** A blocked write takes its verdict from the stream, although a node might now accept the resend that lists it. The verdict cannot simply wait, because a node may refuse that resend for ever. No fix was tried. `blockedWriteAsksForAListingAlthoughTheStreamHasItsVerdict` is expected to fail.
