# A scanner that woke at another site was told that a committed write was refused

- **Found by** an independent tester (a model) of the clients.
- **Symptom.** A site accepted a write, and the scanner slept before the reply. It woke at a site with the same node URLs, which answered 403. Both clients called `onRefusal`, and the write committed.
- **Cause.** A refusal from the same URL counted as the answer to an earlier unanswered attempt: a 403 for 60 s after the failure was noticed, and a 400 at any time.
  Neither a URL nor a clock identifies a node.
- **Fix.** Validation is a function of the write and of a *validation scope*: the site, the catalog and the role. Nodes name their scope in a header, each batch names the scope that the client last saw at that URL,
  and a node in another scope accepts nothing. A refusal then answers for exactly the attempts with its URL and scope. An attempt without a scope is never answered for.
  If a response comes from another site than the request named, the attempt also counts as unanswered, because OkHttp and browsers silently repeat a request whose connection broke.
  Two refusals were wrongly taken to follow from the write's bytes, and so to be final in any case: `invalid` for the field `procedure`, which depends on the catalog, and `invalid` without a field, which a proxy can cause.
- **Rejected.** Comparing a node's name before and after fails on a journey there and back. A node's incarnation blocks writes after each restart, and says nothing about an attempt that arrives after the refusal and a catalog change.
  Voiding the id with a `noop` needs the commit group, and kills a copy that a cut site acknowledged to a clone.
- **Cost.** One status request before a client's first write at a node, and one more round trip for its first batch after a change of catalog (revocations excepted), role or site.
  A refusable write is blocked, not refused, if it had an unanswered attempt before such a change, or is in the first batch at a new site. The API has a new header, parameter and error code.
- **What remained.** Two refusals depend on more than the scope: a size limit, and a forbidden partition that the procedure computes from records. That is [another bug](bug-refusal-depends-on-more-than-scope.md).
- **Why the checks missed it.** Simulated scanners change sites only by reopening their outbox, which makes every attempted write uncertain.
- **Test.** `UnansweredAttemptTest`, `unanswered-attempts.test.ts` and `CommitServiceTest.writeIsAcceptedOnlyInTheValidationScopeThatItNames`. The simulator's scanners now use the scope too.
