# Witnesses as processes

## The topology names them, and the catalog does not

A restore must reach the witnesses before it has a current catalog, and a backup may be older than a witness. Commit nodes are named by the file for the same reason.

Format version 3 requires either three witnesses and a backup directory, or `"unprotected": true`. `apply-topology` used to write the newest format. It now keeps version 2, because a site of release 0.6.0 refuses any other,
and would not restart with the file.

The backup directory is a field of the topology, and not a setting. Settings are read at a start, and witnesses are added while the members run.

## Revocations

A witness executes nothing, so it has no catalog. At first it trusted every certificate of the CA whose name its file listed. A revoked commit node could then read the whole log, or fence the group with one claim.

| Option | Why not, or why |
| --- | --- |
| The witness decodes revocations from the commands | They take effect only by execution, and may be rejected |
| It asks a member | Witnesses would have to open links to headquarters, and to be trusted there |
| The leader sends the records on a channel of their own | Chosen. The witness stores them, and its link and token checks are the unchanged ones |

## Delaying only the witnesses in `bench commit`

That benchmark bypasses the fault proxy, which would otherwise carry Raft and distort the figures. `transport.proxied_site` sends only the links to one site through it.
