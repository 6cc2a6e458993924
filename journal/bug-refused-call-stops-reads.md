# A mistyped scan from the outbox stopped its worker's reads

- **Found by** an independent tester (a model), in both client libraries.
- **Symptom.** At a cut site, a queued receipt of the SKU `"B100 "` was logged with `on_refusal: submit`. Every tentative read of that worker then got `session_ahead` until the heal, and binding conflicts were `deferred`.
- **Cause.** The view marked the session as having a deferred write, which means that the view lacks effects of the session. A refused call has none. The same write also tainted owned records, all of them if its procedure was unknown. A write that required it was predicted to succeed.
- **Fix.** The view records a refused call as a rejection. It sets no mark and no taint, and its stamp in the token is not deferred. The reply stays `deferred`, because another copy can still commit first.
- **Tests.** `DelayedScanTest`: `refusedCallDelaysNoReadAtACutSite`, `writeThatRequiresARefusedCallIsPredictedToFail` and `refusedCallLeavesOtherPredictionsTheirSiteScope`.
- **A bug of the fix.** Its first version read the write from the log for each token, and so stopped a node if that write was still in the open entry. Simulator seed 18 found it, and `followerMayShareAnEntryWithTheDeferredWriteThatItsTokenNames` shows it.
- **Cost.** None.

## The other reasons for `deferred` at a cut site

| Reason | Delays reads |
| --- | --- |
| A withheld conflict or choice | No. The view runs the write, and only the reply lacks the prediction |
| A conflict on a view that lacks an earlier write | Only while that earlier write does |
| An age above the verdicts' retention | Only if the node knows no predecessor; see [the clock's bug](bug-resend-age-rejects-count.md) |
| A partition that the site does not hold, a missing predecessor, a late copy, a lost subscription, or a built-in procedure that only the commit group runs | Yes. Such a write can have effects that the view cannot show |
