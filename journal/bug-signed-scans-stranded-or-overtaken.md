# Signed scans stayed on the device, or were overtaken

An independent tester (a model) found all three, in both libraries.

| Symptom | Cause | Fix | Test |
| --- | --- | --- | --- |
| After a visit to another site, a worker's own site refused her signed scans | The device kept one certificate, and replaced it at each site | A key and its batches keep the newest certificate of each site, and a delivery uses that of the answering site | `ShiftScenarios.writesAreDeliveredAtTheirSiteAfterAVisitToAnother`, `SignedDeliveryTest` |
| A worker who signed in again with the same token got no key | Only a submission ended the signed-out state of that token | Any other value of the supplier ends it too | `TokenScenarios.workerWhoReturnsWithTheSameTokenGetsAKey` |
| After a brief return of Wi-Fi, the next worker's scan overtook the signed ones, and was rejected | One successful probe before an unanswered delivery was taken for a proxy that drops deliveries | The client probes every second during a repeated delivery, and stops waiting only if every probe succeeded | `SignedDeliveryTest.briefReturnOfTheNetworkKeepsTheOrderOfShifts` |

**Cost.** Each batch stores one more certificate for each other site that the worker has visited. A device probes once a second while a delivery goes unanswered.
