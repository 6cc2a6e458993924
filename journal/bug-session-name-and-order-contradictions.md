# The manual contradicted itself on session names and on blocked writes

- **Found by** a model that listed the manual's promises.
- **Names.** One page allowed 128 bytes, and another 160. A node takes 160; an outbox's name has up to 128, since the client adds a suffix. Both pages now say so.
  Checking that limit showed a defect: `FileStore` percent-encodes the name for its directory, so a name with over 82 encoded bytes failed with `ENAMETOOLONG`. Such a name is now hashed. No directory with one can exist, so nothing is migrated.
- **Order.** The Java page promised verdicts in sequence order, and also that new writes pass blocked ones. The second is the design: a scanner must go on working at a site that refuses an earlier write, and that write's site may be cut off for hours.
  Holding the new writes' callbacks back would keep the order only by withholding verdicts without a bound. The sentence on order now names that exception, as the TypeScript page did.
- **Cost.** None.
- **Test.** "a name of 128 bytes fits the file system" in `file-store.test.ts`; `WriteIdentityTest.acknowledgedWritesSurviveRefusalAtAnotherSite` for the order.
