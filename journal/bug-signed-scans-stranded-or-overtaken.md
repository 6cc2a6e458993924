# Signed scans stayed on the device, or were overtaken

Independent testers (models) found these in both libraries.

| Symptom | Cause | Fix | Test |
| --- | --- | --- | --- |
| After a visit to another site, a worker's own site refused her signed scans | The device kept one certificate, and replaced it at each site | A key and its batches keep the newest certificate of each site, and a delivery uses that of the answering site | `ShiftScenarios.writesAreDeliveredAtTheirSiteAfterAVisitToAnother`, `SignedDeliveryTest` |
| A worker who signed in again with the same token got no key | Only a submission ended the signed-out state of that token | Any other value of the supplier ends it too | `TokenScenarios.workerWhoReturnsWithTheSameTokenGetsAKey` |
| After a brief return of Wi-Fi, the next worker's scan overtook the signed ones, and was rejected | One successful probe before an unanswered delivery was taken for a proxy that drops deliveries | The client probes every second during a repeated delivery, and stops waiting only if every probe succeeded | `SignedDeliveryTest.briefReturnOfTheNetworkKeepsTheOrderOfShifts` |
| A sign-out on a full disk left the whole shift undelivered | No space was reserved for the signed copy, and a failure dropped all batches | The outbox's spare file also holds that space. Batches that still cannot be stored stay in memory | `SignedDeliveryTest.batchesThatCannotBeStoredAreDelivered`, `OutboxTest.spaceForSignedWritesIsReservedAndReleased` |
| After an unanswered attempt, a proxy's 413 blocked a write and all behind it | No answer could rule out the first attempt | Once a look-up shows that the site lacks it, the client abandons it. A late copy runs once, and is listed | `NetworkScenarios.sizeLimitAfterAnUnansweredAttemptHoldsUpNoLaterWrite` |
| A delivered pick was rejected after its worker signed in at another site | The delivery's reply has no `observations`, so the resend acted for the second site | The device records the holding site, and blocks the write elsewhere until its verdict. Returning the observations would show them to the deliverer | `ShiftScenarios.deliveredWriteIsNotSentToAnotherSite` |

**Cost.** Each batch stores one more certificate for each other site that the worker has visited. A device probes once a second while a delivery goes unanswered. An outbox takes three times its size in Java, and four times with `FileStore`. The signed writes keep their space until their worker returns, so the next worker may be unable to scan on a full disk.
