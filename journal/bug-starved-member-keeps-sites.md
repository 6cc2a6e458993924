# A member that rarely ran kept its sites

- **Found by** an independent tester (a model), with SIGSTOP and SIGCONT on real processes.
- **Symptom.** A follower that ran for 20 ms in every 2.3 s stayed `healthy`, and its sites' verdicts took up to 19 s. A stopped one costs 3 s once.
- **Cause.** Every limit counted the member's own ticks, which stop with the process. Each short run reset the sites' silence timeout.
- **Fix.** `HealthMonitor` adds up the intervals in which no loop of the process ran (`PauseDetector`), and each tick without one pays back an interval. Above 1.5 s the member lags, provided that a quorum of the others reports no stall.
  A sum also catches many short pauses, which a limit on one pause would not. `blocked` now compares the clock with the last tick, which replaced the watchdog thread. It closes the sites' links even if the feed's thread wakes before Raft's.
- **What went wrong first.** With one threshold for "I lag" and "I stall", members that resumed together recovered a tick apart, and the last to recover was deposed. A member now reports a stall for longer than it can lag.
  On the first tick after a pause the others' reports predate it, so a leader does not depose itself then.
  The first version measured the lateness of the Raft loop's own ticks. Two followers with busy loops then counted as lagging, and the backlog stopped waiting for them (`AdmissionTest.backlogWaitsForSlowFollowers`).
- **Cost.** After a pause of all members for over 1.5 s, they are unready for a tick or two, and their sites reconnect.
- **Test.** `SlowMemberTest.memberThatRarelyRunsCostsNoMoreThanAStoppedOne` and `pauseOfAllMembersDeposesNoLeader`.
