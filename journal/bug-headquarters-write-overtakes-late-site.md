# A session's new write at headquarters overtook its writes at a late site

- **Found by** a developer (a model), while fixing [the same mistake for sites](bug-new-write-overtakes-late-site.md).
- **Symptom.** All of a session's writes at sites were at one that missed the recovery's wait, and followed the backup. The session's next write went to a commit node, and ran first. The earlier ones were listed as `late_write`.
- **Cause.** The restored group had no sign that a site had ever served the session, and took it for a client of headquarters whose last write the restore had lost.
- **Fix.** The session token records that a site has served a write of its client (`SessionToken.hasSiteWrites`). A commit node sets that too when it gives out a site's verdict. While reports are missing, a write passes a lost predecessor only if its token shows that predecessor's verdict and lacks the flag. The flag is a hash mark, so the token needs no new version.
- **Rejected.** Release 0.4.0 argued that no fix exists, because the two clients' requests were equal; it overlooked that the token can differ. Refusing both would stop headquarters' applications while any of 900 site nodes is missing. A token that proves "only headquarters" needs an unbroken chain of replies, which one lost reply ends.
- **Cost.** While reports are missing, `not_ready` also goes to a client of headquarters that sends no token, or whose token has ever had a site's write or verdict. A site's token without hashes is 7 bytes longer. A commit node reads the session's record for a resent write. A copy that a site accepted, whose reply was lost, and whose resend reached the group no later than the copy did, leaves no flag, and runs once, as a `late_write`: no client had that site's acknowledgement, and a late report follows newer writes.
- **Why the checks missed it.** See [the case of a held site](bug-headquarters-write-overtakes-held-site.md).
- **Test.** `HeadquartersOrderTest`, and `RecoveryOrderTest.newWriteAtHeadquartersDoesNotOvertakeASessionThatOnlyALateSiteKnows`.
