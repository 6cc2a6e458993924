# A gap report omitted a revocation that no site had seen

- **Found by** the developers of release 0.7.0, and shown on real processes by an independent tester (a model).
- **Symptom.** After `confirm-gap`, a token that was revoked in the gap worked again, and `catalog_changes` was empty.
- **Cause.** The report compared the sites' catalogs with the group's. Nothing else recorded a revocation.
- **Fix.** `admin revoke` and `admin reinstate` record each commit in the key directory (`RevocationLog`). `gap-report` adds the lost ones to `catalog_changes`, and `confirm-gap` refuses to start until they are repeated with options that are at least as strict.
- **Limit.** A revocation that a program sent, or that was made without the key directory, [leaves no evidence](limits.md#no-fix-is-possible). The report says which ones it can know.
- **Cost.** One small file in `revocations/` for each command. Both gap commands read the catalog once more.
- **Test.** `RevocationInGapTest`. It replaces an expected failure that asked the commit group alone, which cannot know.
