# The rejection of a delivered scan reached nobody

- **Found by** an independent tester (a model), in both client libraries.
- **Symptom.** A later worker's token delivered a signed reservation, which was rejected with `insufficient_stock`. No exception was listed, and its worker had left.
- **Cause.** A verdict was listed only if it differed from the prediction, but the reply to a delivery has only a count. A partial grant went unseen in the same way.
- **Fix.** A signed write without an earlier acknowledgement is *unattended*, as is one with `"on_predicted_conflict": "list"`. The node logs a copy of its conflict without a prediction, which lists the rejection once. It also does so if an attempt whose reply was lost is already pending or rejected. An unattended write that is merged is listed as `alternative_unseen`.
- **Limit.** A merge is not listed if it is that of an earlier attempt whose reply was lost, or before the upgrade is finalized. [At a commit node](bug-headquarters-lists-no-queued-scan.md), that also holds for a rejection.
- **Tests.** `DefaultConflictTest`: `rejectionOfADeliveredScanIsListed`, `deliveredScanWhoseFirstReplyWasLostIsListedOnce`, `deliveredScanWhoseWorkerWasToldIsNotListed` and `partialGrantOfADeliveredScanIsListed`.
- **Cost.** Two bytes in each unattended write, in write format 6, and one more copy of each that has a conflict.
