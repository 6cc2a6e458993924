# A batch of recalls exhausts every member's heap

- **Found by** an independent tester (a model), on real processes.
- **Symptom.** With a recall of 300,000 pallets in force, one batch of 300 small recalls ended all five members with `OutOfMemoryError`, and again after their restart. Batches of revocations took time in proportion to all earlier revocations.
- **Cause.** Each change built a new `Catalog`, with a new map of all restricted keys and two copies of all revocations. Each write of a command kept the catalog that it had run on, only to compare it by identity.
- **Fix.** Restricted keys and revocations are in a `NameTrie`, whose versions share their memory, so a change costs its own keys. A write keeps only its catalog's identity, so a command holds no former catalog of any kind.
- **Not chosen.** Charging catalog changes to the command's budgets would change where a logged command stops, and would not help a log that already holds the batch. Building the map lazily would be quadratic again in a batch that alternates recalls and claims.
- **What remains.** A change still derives the sites' and procedures' tables again, which are bounded by the fleet's size and by what an admin registers.
- **Test.** `LargeCatalogTest` bounds the bytes that one change allocates, and compares random changes with a model. The tester's script ended with a peak of 878 MiB at a member.
- **Cost.** None in formats or verdicts. A look-up of a key or a revocation follows up to five nodes in place of one.
