# A resent call committed with another pallet than its reply named

- **Found by** an independent tester (a model), for 45 writes in six load runs, and then in a directed case within one site.
- **Symptom.** A node lost its peers while it held a `reserve_oldest_pallet` with the choice P1. The client resent it at another node, and was told P2. The call committed with P1.
- **Cause.** Each copy stores its own choice, a copy that was not predicted to succeed stores none, and the first copy to commit decides.
- **Fix.** A reply names a choice under the same rule as a [binding conflict](bug-binding-conflict-commits.md), in `ReportedPredictions`. The client says `"attempt": "first"`, or returns the `observations` of a reported choice, or all nodes of the site hold the write and every copy has that choice. Otherwise the reply has the verdict, or is `deferred`. The view still runs the write, so no read waits. The `observations` of a `deferred` reply have no choice, since they would confirm it.
- **Not chosen.** Preferring the acknowledged copy at the upload cannot work: a node does not know whether its reply arrived, and may upload before it learns of the other copy. Logging the write as deferred until it is confirmed would cost every confirmed call its site scope and its waiver of later recalls.
- **Consequence.** A withheld prediction is in the log, and tentative reads show it. So the verdict can have `changed` after a `deferred` reply, as after a reply that was lost.
- **Tests.** `ResentChoiceTest`. The simulator's `BindingWriter` sends contended `book_next_slot` calls to several nodes.
- **Cost.** From write format 6 on, a call with a session and without `attempt` waits for the site's third node or for its verdict, at most `site.failure_timeout_millis`. At a cut site it names no choice while a node is down or its token is valid elsewhere.
