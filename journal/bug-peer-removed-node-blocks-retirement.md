# `retire-site` made a site read-only and then failed, for a peer site's removed node

It came with the fix in [bug-seal-ignores-removed-nodes.md](bug-seal-ignores-removed-nodes.md).

- **Found by** an independent tester (a model) of that fix.
- **Symptom.** A node was removed from one site and not revoked. `retire-site` of its peer site took that site's write rights away, timed out on the seal, and advised a repeat, which could not help.
- **Cause.** The command checked the removed nodes of the site alone, while the seal awaits those of the whole replica set.
- **Fix.** It checks every site of the set before it changes anything, and names the revocation to run.
- **Cost.** None.
- **Why the checks missed it.** No test retired a site that had a peer site with a removed node.
- **Test.** `RetireSiteTest.removedNodeOfAPeerSiteBlocksTheRetirementBeforeAnyChange`.
