# The retry of a resent write acted for the second site

- **Found by** an independent tester (a model) of the fix in [bug-retry-acts-on-later-holding.md](bug-retry-acts-on-later-holding.md).
- **Symptom.** A supervisor whose token was valid only at the second site retried a resent reservation. It was refused with `for_site`, and otherwise held by the second site.
- **Cause.** A first site counted only if the caller's token was valid there. That guards against a client's claim, but a retry's site comes from the stored write.
- **Fix.** A retry keeps the site without that check.
- **Cost.** None.
- **Why the checks missed it.** Their supervisors were valid at every site.
- **Test.** `WriteContextTest.onlyARetryKeepsAFirstSiteAtWhichItsCallerIsNotValid`.
