# A commit node did not list the rejection of a queued scan

- **Found by** an independent tester (a model), on real processes, before the release.
- **Symptom.** A reservation with `"on_predicted_conflict": "list"` was rejected at a site and at a commit node. Only the site listed it. A partial grant was not listed at a commit node either. The client libraries send `list` for each scan that has waited on its device.
- **Cause.** Only a site marked a write as [unattended](bug-delivered-rejection-not-listed.md), and it lists the rejection through a copy without a prediction. Headquarters has neither predictions nor copies.
- **Fix.** Both kinds of node mark the write in `WriteSubmission.markUnattended`. The commit group lists the rejection of a marked write without a prediction, by the rule of a deferred one.
- **Second fix.** A resend got the stored verdict, and listed nothing, if an earlier attempt without `list` had lost its reply. A marked duplicate now lists that verdict once, and takes a CSN for the entry.
- **Tests.** `DefaultConflictTest.rejectionOfAQueuedScanIsListedAtHeadquarters`, `partialGrantOfAQueuedScanIsListedAtHeadquarters` and `queuedScanWhoseFirstReplyWasLostIsListedOnceAtHeadquarters`.
- **Cost.** Two bytes in each such write, in write format 6.
