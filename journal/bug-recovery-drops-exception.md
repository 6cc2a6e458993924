# A recovery silently deleted an open exception

**Found by** two independent testers (models), of restores and of the whole system under load.

**How it showed.** A failover left two copies of a write. The scanner saw only the second's `applied`, the write was rejected, and it was listed. After a restore and a recovery it was still rejected, but on no list and in no report.

**Causes.** A recovered duplicate was never listed. Removing that condition fixed the testers' cases, and a test with a later backup then showed a second cause: a site reported only writes with a lost verdict of their own. It left out a copy whose verdict was in the backup, and one that had reused a sequence of its own site.

**Fix.** A recovered duplicate is listed like any other. A site also reports, from its own list, each entry that a duplicate caused after the fork point (`ReportedWrite.listed_csn`). Such a report never runs: it repeats the listing at its old position, ahead of the supervisor's writes that name it.

**Cost.** A report reads the site's list of exceptions once.

**Why the checks missed it.** No test of a restore compared the exceptions before and after it.

**Tests.** `ExceptionIdentityTest.recoveryKeepsTheExceptionOfACopyAtAnotherSite`, `recoveryKeepsTheExceptionOfACopyAtTheSameSite` and `recoveryKeepsTheExceptionOfASequenceThatOneSiteReused`.
