# A forged session token revealed another principal's progress

- **Found by** a model that listed the manual's promises; the manual said so itself.
- **Symptom.** A client put another principal's session into its token, with a high sequence. The response's token had that session's verdict count.
- **Cause.** A node refreshed every mark of a token, whoever sent it. Leaving the mark as it is would not suffice: whether a read is served or gets `session_ahead` gives the count by bisection,
  at commit nodes too, and so does a write's `read_token`.
- **Fix.** The HTTP server takes other principals' marks out of the token before the node sees it, and puts them back into the response (`ForeignMarks`). The token's CSN covers a committed one.
  An uncommitted one is [replaced by its stamp](bug-shared-token-reads-stale.md).
- **Rejected.** The first fix answered such reads with `session_ahead`. An independent tester (a model) showed that a client of release 0.1.0, which has one token for all principals, could then never read again after a change of user.
  A signature needs a secret that all nodes share, which the fleet does not have.
- **Cost.** A site node, which is trusted, can still ask the commit group about any token.
- **Why the checks missed it.** It was the documented behaviour.
- **Test.** `ClientSecurityTest.neverEvaluatesAMarkOfAnotherPrincipal` and `readsAtTheCsnOfAnotherPrincipalsCommittedWrite`.
