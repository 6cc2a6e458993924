# A cut site's `set_attributes` overwrites a corrected lot

- **Found by** an independent tester (a model), on release 0.7.0.
- **Symptom.** Headquarters corrected a lot during a cut. The site added a carrier, and repeated the lot that it saw. The wrong lot returned, and nothing was listed.
- **Cause.** The procedure observed only the holding.
- **Fix.** It observes a digest of the attributes, and is rejected with `attributes_changed` if they differ. A deferred call runs and is listed, since its node may have lacked the caller's own earlier write.
- **Not chosen: a merge by field.** It would upload the observed attributes, which can exceed the 64 KiB of an observation.
- **Cost.** Program format 7, for `digest`. Each call takes about 7 more bytes. Two sites that change different attributes now conflict.
- **Tests.** `QuarantineTest.lateAttributesDoNotOverwriteACorrectedLot` and `PhysicalGoodsTest`.
