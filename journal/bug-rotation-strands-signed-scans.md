# The end of a CA's rotation strands signed scans

This bug is open.

- **Found by** an independent tester (a model), by reading. Another one reproduced it on real processes.
- **Symptom.** A worker signs out without a network, and the device signs the pending scans. The CA is rotated, and `rotate-ca finish` passes its checks. The next worker's delivery gets 403. The scans stay in the outbox until their own worker signs in again.
- **Cause.** A node certifies a device's key with its TLS key, and `KeyCertifier` needs a chain to a trusted CA. The device erased the key at sign-out, so it cannot get a new certificate.
- **Test.** `KeyCertifierTest.certificateOutlastsARotationOfTheAuthority` is expected to fail.

## Options

None of these was built. The manual and the output of `rotate-ca switch` say when to finish.

| Option | Why not |
| --- | --- |
| Keep the old CA or the old node certificates for these signatures | A rotation also follows a stolen key directory, which has the keys of both. The thief could then write as any worker |
| List the unverified scans as exceptions | Any worker could list writes under another's name |
| Let `finish` wait for the devices | No node knows which devices hold scans. Waiting for every earlier token's expiry takes 93 days by default, and `--force` also skips the checks of the nodes |
| Let an unforced `finish` endorse the old node certificates with the new CA | This would work. It needs a new file on every machine, and the fingerprints of certificates that `renew-certificates` has overwritten |
