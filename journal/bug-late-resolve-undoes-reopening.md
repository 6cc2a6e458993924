# A resolution ran again when its paused node resumed

- **Found by** an independent tester (a model) of the clients.
- **Symptom.** `exceptions resolve` failed over from a paused node, and the exception was reopened. The node resumed, ran the waiting request, and resolved it again.
- **Cause.** Each node gave the request's writes a random session. Only one node remembered a `request_id`, and the Java client sent none.
- **Fix.** The `request_id` and the selected entries name the session, so equal writes run once. The Java client sends that id.
  Only a `digest` makes all nodes select the same entries. A call without one, like `clearException`, goes to no second node after an unanswered attempt.
- **Cost.** Such a call then reports an unknown outcome. Nodes of release 0.3.0 and earlier refuse the field.
- **Failed attempt.** The `request_id` alone named the session. A tester of that fix had two nodes select different entries, and the acknowledged write was rejected with `sequence_reused`.
- **Why the checks missed it.** They repeated a request only at one node, and changed nothing between the attempts.
- **Tests.** `ExceptionApiTest.requestIdGivesOnlyEqualWritesTheSameSession`, `RepeatedRequestTest` and `unanswered-attempts.test.ts`.
