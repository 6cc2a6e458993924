# A resolution ran again when its paused node resumed

- **Found by** an independent tester (a model) of the clients.
- **Symptom.** `exceptions resolve` failed over from a paused node, and the exception was reopened. The node resumed, ran the waiting request, and resolved it again.
- **Cause.** Each node gave the request's writes a random session. Only one node remembered a `request_id`, and the Java client sent none.
- **Fix.** The `request_id` names the session, so the writes run once. The Java client sends one. Its `clearException` has no such id, and no longer goes to a second node after an unanswered attempt.
- **Cost.** `clearException` then throws `UnavailableException`. Nodes of release 0.3.0 and earlier refuse the field.
- **Why the checks missed it.** They repeated a request only at one node, and changed nothing between the attempts.
- **Tests.** `ExceptionApiTest.requestIdNamesTheSessionOfItsWritesAtEveryNode` and `RepeatedRequestTest`.
