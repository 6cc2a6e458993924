# A resend was refused at another site, and its first copy committed

- **Found by** an independent tester (a model), on real processes.
- **Symptom.** A cut site acknowledged a reservation. Its resend got 400 with `retry_safe: false`: at another site if it had `for_site`, and at headquarters if it had `expires_at`.
  The client libraries blocked the write until the first site returned. Any other client took it for refused.
- **Cause.** Both preconditions used `site()`, and validation ran before the first site was known. More generally, a site refused without asking for a verdict from elsewhere, and both roles refused a write whose `observations` proved that it had been acknowledged.
- **Fix.** `WriteValidator` applies the first acceptance before the preconditions, which may call `first_site()`. Both resends are now accepted, and act for the first site.
  A connected site looks for a verdict before it refuses a write's content, as a commit node does. Without one, an acknowledged write gets `outcome_unknown` in both roles.
  A request that names a validation scope still gets the refusal, since the libraries keep such a write blocked and send their later ones.
- **The other refusals that depend on the node** take the same path: a partition that the site may not write, an unknown procedure, site or partition, a closed version, a procedure's role, and the unknown name in a `revoke`.
  Those about the request as a whole do not: 401, 403 for a `reader` or for expressions without the admin role, and 413. No 400 that the libraries take for final in any case depends on the node.
- **What no node can know.** If the reply was lost and the first site is cut, a resend without `observations` equals a first attempt, which must be refused. Only the client knows of its unanswered attempt ([bug-refusal-after-roaming.md](bug-refusal-after-roaming.md)).
- **Cost.** At a connected site, an invalid write takes one round trip to headquarters, unless its token is valid only there or it names a scope. The six procedures with `for_site` have a new version.
- **Why the checks missed it.** No test resent a write that only some nodes accept.
- **Test.** `ResentObservationTest.resendMayNameItsFirstSite` and the four tests after it.
