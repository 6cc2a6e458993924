# An exception within MicroRaft left the member running

- **Found by** a model that read the library ([library-review.md](library-review.md)). It has been seen only with an injected exception.
- **Symptom.** MicroRaft catches every exception of a handler or a timer, and logs it. The member went on with a half-changed state, or without the timer that starts its elections.
- **Cause.** `RaftCore` threw only disk failures again.
- **Fix.** `LibraryFailures` takes each logged exception from the library's logger, and `RaftCore` throws it when the call returns. The node stops, and restarts from its disk.
- **Rejected.** The catch is in a final method, and the library also catches around each send, query and membership change, so wrapping its tasks sees nothing.
- **Cost.** The consensus module depends on SLF4J's binding to `java.util.logging`.
- **Why the checks missed it.** Simulated nodes logged nothing. Such an exception now fails the seed.
- **Test.** `ReplicatedLogTest.failureThatTheLibraryCatchesStopsTheMember`.
- **Another provider.** The handler sees nothing unless SLF4J logs to `java.util.logging`. A member now logs a probe at its start, and refuses to start if that does not arrive (`LibraryFailuresTest`).
