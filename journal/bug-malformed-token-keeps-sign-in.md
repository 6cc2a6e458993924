# A malformed token did not end the sign-in

**How it showed.** After the Java client's token supplier began to return `signed out`, reads of a local copy still succeeded as the last worker.

**Cause.** A token with a space throws, and that was taken for a supplier whose renewal had failed, which keeps the last principal. The signing key stayed for the same reason.

**Fix.** `MalformedTokenException` tells the two apart. Such a token names nobody.

**Test.** `DeviceFilesTest.malformedTokenHidesTheCopyAndEndsTheSignIn`.
