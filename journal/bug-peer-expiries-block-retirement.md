# `retire-site` failed while a peer site's reservations kept expiring

- **Found by** an independent tester (a model) of the operator's tools.
- **Symptom.** The command made an idle site read-only, and failed after 30 s with "its replica set is not sealed". Each repeat failed too.
- **Cause.** It waited until the set had no `pending_seal`. Each expiry requests further rounds, so one was always pending.
- **Fix.** It waits until `sealed_csn` has reached `requested_csn`, which covers the removal of the site's rights.
- **Cost.** None.
- **Why the checks missed it.** No test retired a site while scheduled calls ran.
- **Test.** `RetireSiteTest.expiriesOfAPeerSiteDoNotBlockTheRetirement`.
