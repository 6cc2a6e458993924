# The Java client overlooked the requests that OkHttp repeated

- **Found by** an independent tester (a model) of the write path.
- **Symptom.** A node accepted a write, its connection broke, and the URL then led to another node. The client reported that node's refusal, or its binding conflict, as final. The write committed.
- **Cause.** OkHttp repeats a request whose pooled connection breaks. The client counted the first transmission as an unanswered attempt only if the repetition got 429 or 5xx, or named another site's scope.
- **Fix.** The transport marks every repeated response, and `RequestAttempts` counts it as after a timeout.
- **Cost.** After a broken connection, a direct call that every node refuses throws `UnavailableException`, and a binding conflict is reported as `deferred`.
- **Limit.** A browser repeats requests too, and does not tell the page, so the TypeScript client sees only a change of site. Two nodes of one site must therefore not share a URL there. A node's name in each response would not suffice, since the browser may hold connections to both.
- **Why the checks missed it.** The simulator runs the client's core without OkHttp.
- **Test.** `RepeatedRequestTest`.
