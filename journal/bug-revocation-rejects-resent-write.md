# `revoke --since` rejects an earlier write that is resent at another site

- **Found by** an independent tester (a model) of fleet changes and access.
- **Symptom.** A cut site acknowledged a write before the time. The scanner resent it at another site after the time, and that site connected first. The write is rejected with `forbidden`, and listed at the second site, whose supervisor can retry it.
- **Cause.** The verdict is that of the first copy to arrive, and `CutoffRule` sees only that copy's accept time.
- **Why no fix exists for a plain resend.** In a second run, the thief makes up the same write at the second site. The commit group receives the same messages in both until the first site returns, so it would have to withhold the verdict, and all later ones of that site, until every cut site is back.
- **Designs for a resend that has its `observations`.** Neither helps a scanner whose first acknowledgement was lost.
  - *A signed accept time.* It is safe if the first node signs the write's id, content hash and time, since a thief can then resend only writes from before the theft. Unsigned, the thief chooses the time.
    It costs a signature for each acknowledgement, a field in the write, and keys in the catalog that outlive a certificate's rotation.
  - *No verdict for the later copy.* If that copy names another first site, the commit group leaves its sequence open, as for a skipped write, and the first copy runs when it arrives. Only that site's clock counts, so nothing is backdated.
    But a write that names a site falsely, or whose first copy is lost, never gets a verdict, which breaks `ExactlyOneVerdict`. Holding the upload instead lets a thief stop a site by naming a cut one.
- **Fix.** The first design, with a MAC in place of a signature. `observations` carry the first accept time and 12 bytes of HMAC-SHA256 over that time, the write's id and its content (`AcceptanceKey`). The second node verifies it, and logs the time with its copy. `CutoffRule` uses the earlier time.
  - *A shared key, not certificates.* A signature would cost each acknowledgement far more than a hash, and its verifier would need the chain. A node can already give its own writes any time, so sharing a key trusts the nodes no further.
  - *The content, not its hash.* The content hash has 64 bits and no key, so a thief could make another write collide with a pending one.
  - *Where the key comes from.* `finalize_upgrade` stores it in `_system`, which only admins and nodes read. The member attaches it as a write extension, since the log shows a write's arguments to any reader at headquarters.
  - *Rotation* is manual, and makes outstanding proofs void, which is the former behaviour.
- **Why the checks missed it.** No seed revokes with `since`.
- **Test.** `RevocationTimeTest`, which also tries a proof on other content, on another id and with another time.
