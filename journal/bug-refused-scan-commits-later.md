# A scan that was answered with a conflict committed later

- **Found by** an independent tester (a model), who kept a ledger of the physical goods through two simulated weeks. The pallets differed from it on the first day of each.
- **Symptom.** At a cut site, `reserve_oldest_pallet` was answered `no_free_pallet`, and the site shipped a pallet. After the heal the refused call claimed that pallet, and the shipment was rejected.
- **Cause.** By default a conflict was only a prediction. A worker who is told "no" does something else.
- **Fix.** A conflict at acceptance binds by default, for every HTTP client. `"on_predicted_conflict": "submit"` asks for the former behaviour.
- **Tests.** `DefaultConflictTest`, and `WriteApiTest.onlyRejectChangesTheContentHash`. `BindingWriter` adds the default to two of five simulator seeds, and `DepotWriter` adds it to `torture`. The other workloads ask for `submit`.

## Design

| Problem | Decision |
| --- | --- |
| `reject` is part of the content hash. As the default, it would turn the resends of an older outbox into `sequence_reused` | The default is not in the content. The bound copy stores its reason, which from write format 6 on makes every execution reject it. A resend may change its policy |
| A node refuses only because it lags behind another worker's write, and cannot know that | The commit group runs a bound write and discards the effects. If it would have succeeded, the rejection is listed as `conflict_outdated`. So the verdict either equals that of `submit`, or is listed, whichever client sent it |
| The goods of a queued scan have already moved | `list` binds, and logs a second copy without a prediction, which lists the rejection. Submitting such a scan would let it displace later ones again |
| Another copy may commit first | As for `reject`: the reply is `deferred` until that is [ruled out](bug-binding-conflict-commits.md). The view runs the write, so no read waits |
| A resend with `observations` may have been granted at another node | Its conflict does not bind, and its reply is `deferred` |

`reject` keeps its former meaning, and is never listed.

## Cost

- Write format 6. Until the upgrade is finalized, the default is `submit`.
- The commit group executes each bound write, as it did before the conflict bound.
- A write that would have committed after the heal is now rejected and listed.
- A client that names a session and sends no `attempt` waits for its conflict until the site's third node has the write, or for the verdict. At a cut site it gets `deferred` while a node is down or its token is valid elsewhere. That includes the client libraries of 0.7.0.
