# A key rotation with an earlier topology file locked a cut site out

- **Found by** an independent tester (a model) of the fleet tools.
- **Symptom.** With a file from before a site was added, every step of `rotate-ca` passed. That site was cut off, and could not reconnect.
- **Cause.** The check asked the nodes of the file, and nothing compared the file with the fleet. `rotate-token-key` shares the check.
- **Fix.** Each voter of the commit group and each node of the catalog that the file lacks blocks the step. So does a removed node that is not revoked, since it may still have writes to upload.
- **Cost.** `switch` reads the catalog, so it needs the commit group's quorum; it needed an answer from every member before.
- **Why the checks missed it.** The tests used one file throughout.
- **Test.** `FleetOperationsTest`, step `rotationChecksTheNodesThatItsFileLacks`.
