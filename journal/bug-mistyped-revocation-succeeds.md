# A direct `revoke` or `block_device` with a mistyped name stopped nobody

- **Found by** a model that audited the fixes of release 0.2.0 ([fix-audit.md](fix-audit.md)).
- **Symptom.** A call with the principal `ana ` or `site-001-a`, or with a wrong digit in an id, committed. The lost device kept working. `reinstate` had the same fault.
- **Cause.** Only the commands checked the name, against the operator's inventory, which no node has.
- **Fix.** The accepting node refuses a name for which it has no evidence, unless the call has `force` (`KnownCredentials`). A principal is known by its sessions. Nothing stores the ids that sites have seen,
  so a new id has a checksum, which detects any one wrong digit or swap of neighbours, and all but one in 1,021 other errors.
- **Rejected.** A check during execution would let a recovery reject a revocation that had committed. A check in the HTTP server would refuse the retry of a committed call after a restart;
  this one follows the node's search for a first copy.
- **Cost.** A program needs `force` for a principal that has never written, and for an id from an earlier release or another identity system, unless that node has seen the token.
  A node cannot tell those from typing errors. A new id has 53 random bits.
- **Why the checks missed it.** It was the documented behaviour.
- **Test.** `CredentialScenarios.directCallRefusesAMistypedName`.
