# A forged session token revealed another principal's progress

- **Found by** a model that listed the manual's promises; the manual said so itself.
- **Symptom.** A client put another principal's session into its token, with a high sequence. The response's token had that session's verdict count.
- **Cause.** A node refreshed every mark of a token, whoever sent it. Leaving the mark as it is would not suffice: whether a read is served or gets `session_ahead` gives the count by bisection,
  at commit nodes too, and so does a write's `read_token`.
- **Fix.** The HTTP server takes other principals' marks out of the token before the node sees it, and puts them back into the response (`ForeignMarks`). The token's CSN covers a committed one.
  With an uncommitted one, a request that needs read guarantees gets `session_ahead` at once, whatever that session's state. Other requests are served.
- **Rejected.** Ignoring such a mark would silently give a stale read to a program that shares a token between principals. A signature needs a secret that all nodes share, which the fleet does not have.
- **Cost.** Such a program must keep a token for each principal, or pass one on only after the verdict. Both clients already do the former. A site node, which is trusted, can still ask the commit group about any token.
- **Why the checks missed it.** It was the documented behaviour.
- **Test.** `ClientSecurityTest.neverEvaluatesAMarkOfAnotherPrincipal` and `readsAtTheCsnOfAnotherPrincipalsCommittedWrite`.
