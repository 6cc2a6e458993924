# A second gap removed the first one's range from the report

An independent tester (a model) restored twice with a gap. `lost_csns` then had only the second range, so a lost write of headquarters was listed nowhere.

## Cause

The ranges came from the CSN that each node had last offered. A node has one such record, which the next gap overwrites or loses.
The same method also ended a range too early, since no site need have seen headquarters' last writes.

## Fix

The ranges come from the restore records. Each reaches from the fork point to the start of the new generation.

## Test

`SiteRecoveryTest.rejectedWriteStaysRejectedAndAWriteOfHeadquartersIsAMissingCsn`.
