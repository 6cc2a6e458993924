# A gap report omits a revocation that no site had seen (open)

- **Found by** the developers of release 0.7.0, and shown on real processes by an independent tester (a model).
- **Symptom.** After `confirm-gap`, a token that was revoked in the gap works again, and `catalog_changes` is empty.
- **Cause.** The report compares the sites' catalogs with the group's. Nothing else records a revocation, not even the key directory.
- **Fix.** None yet. The report now says that it cannot know such changes. A restore keeps the revocation if a witness, a retained backup or the archive has it. For the rest, `admin revoke` would have to record it in the key directory.
- **Cost.** None.
- **Test.** The expected failure in `GapLossTest`.
