# An expiry overtook the late report of a retired site

- **Found by** an independent tester (a model) of the freight rules. It was a regression of the [expiry with former rights](bug-expiry-needs-right-of-site.md), and in no release.
- **Symptom.** A site picked a reservation after the backup, and was retired. Its nodes missed the recovery's wait. The reservation expired, the late pick was rejected, and its units returned to stock.
- **Cause.** A call waits for no seal of a retired site, whose writes can never commit. But a recovery runs them. Until that fix, every call of a retired site was rejected.
- **Fix.** The scheduler leaves out the calls of a retired site while its report is awaited, and those that wait for the seal of its retired replica set.
  It also leaves out headquarters' calls: a tester of the first fix showed the same loss for a reservation that headquarters had made `for_site`, which release 0.5.0 has too.
- **Cost.** Those calls are late until the site reports, or the admin passes `--wait-seconds 0`. A new leader's scheduler starts one tick later in a restored history.
- **Why the checks missed it.** No test had a retirement, an expiry and a late report together.
- **Tests.** `RetiredSiteExpiryRecoveryTest` and `RetiredPeerExpiryRecoveryTest`.
