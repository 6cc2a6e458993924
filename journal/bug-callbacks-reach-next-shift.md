# The Java client delivered one shift's verdicts during the next

- **Found by** an independent tester (a model) of the clients.
- **Symptom.** Three verdicts waited behind a callback that threw. Another principal signed in, and the callback then got them.
- **Cause.** The core checks the principal when it passes an outcome on, but `CallbackDispatcher` had one queue, and did not check again.
- **Fix.** Each principal has its own queue and backoff. The token is checked before each callback, changed predictions included, and once a second while another principal's events wait.
- **Cost.** The token supplier is called once for each callback.
- **Why the checks missed it.** Changes of shift were tested in the core, which has no callback queue.
- **Test.** `OutboxTest.outcomesOfAnEarlierShiftWaitForItsReturn`.
