# One wrong clock expired every reservation

**Found by** a review of the journal's own list of limits; reproduced in the simulator.

**How it showed.** With the commit leader's clock an hour ahead, a reservation for 20 s expired at once. With that clock behind, nothing expired.

**Cause.** `CallScheduler` compared due times with its own member's clock alone.

**Fix.** Members put their wall clock into the report that they already exchange at each heartbeat. A call is due at the latest time that a majority of the voters has reached.

**Cost.** A call runs up to two heartbeats later. While only three members run, the slowest of their clocks decides. One more field in a link message.

**Why the checks missed it.** `ExpiringHolds` checks units, not times, and had been relaxed to "every hold that is due by the leader's clock ends" after a seed left that clock behind for good.
It again requires every hold to end. For that the members' clocks are set right when the faults end, as every other fault is repaired.

**Test.** `ScheduledCallTest.holdExpiresOnTimeWhileTheLeadersClockIsWrong`.
