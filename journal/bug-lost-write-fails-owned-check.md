# Two seeds report a changed prediction of site scope

- **Found by** an independent tester (a model), with seeds 6100000552 and 6100000727 of release 0.7.0.
- **Symptom.** `OwnedOutcomeStands` failed: a claim was predicted as applied with site scope, and was decided otherwise after a recall.
- **Cause.** The check was wrong. Both seeds exceed the fault bounds: they empty all three disks of the site, at 3,851 and 9,262 ms, while the claim is tentative. The client resends it after a recall, so the site accepts a new copy, at CSN 2,183 in place of 722 and 2,397 in place of 803. That copy's prediction is the verdict. No node has the first copy or its prediction, so the product cannot keep it.
- **Wrong guess.** A resend's prediction is not stored with the write, and so might get no waiver. The traces show the first copy's prediction unchanged at every replay until the disks were lost.
- **Fix.** `OwnedWriter` already left out a prediction on a single disk for this reason. It now also leaves out one that preceded a loss of several disks at its site, and only for the writer that recalls affect.
- **Test.** With that change alone, both seeds pass on the code of 0.7.0.
- **Cost.** None in the product.
