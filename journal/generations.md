# Generations

## Problem

A restore of 0.1.0 reused the CSNs after the backup, so a cursor or token from the lost history looked valid. Its runbook imported the sites' records,
which hold effects without write ids. A write that one site had seen committed and another still held as tentative then counted twice.

## Choosing the generation

CSNs must stay below 2^53 for JavaScript, which leaves 255 generations of 2^45. Only the last option was built.

| Option | Assessment |
| --- | --- |
| The backup's generation plus 1 | Two restores of one backup share CSNs |
| From the wall clock, or at random | Eight bits are too few |
| The `restore` command asks the sites over HTTP | It needs an admin token on a member's machine, and connections in a direction that no node uses |
| A phase of the running group | The executor, the feed and readiness would all have to handle a jump of the CSN |
| The founder asks before it opens its log | Sites already connect to the feed. The running group never sees a jump |

A replica set counts once a majority of its nodes has recorded the generation. With one node for each set, two restores could ask different nodes.
Recording a generation does not stop a site from following its history, or an abandoned restore would cut the fleet off.

## Authorization

The first design let sites follow as soon as the restored group ran. Their pending writes would then meet the backup's catalog, and every call of a
procedure registered since would get a final rejection. So the group serves no site until an admin commits `authorize_history`.

A history id keeps the upper half of its parent's. A site recognizes a restore of its own fleet from the two positions alone, with no list of ancestors to send or store.

## Tokens

Comparing the token's CSN with the fork point is not enough. A token at the fork point can name a write that was tentative then, committed later and was lost.
Such tokens are refused too, although some of them lost nothing. Tokens are checked before they are merged, since the merge keeps only the highest CSN.

## What failed

- `RestoreTest.convergesWithoutRepeatingAWriteUnderFaults` failed on 6 of 150 seeds. The committed vector goes back at a restore, and a starting node waited for ever for a
  write that it had seen commit. `startingNodeLearnsOfACommitThatTheRestoreHasLost` is that schedule.
- On real processes, `cluster start` waited for the commit group before it started the sites, and the restored group waited for the sites.
- Peer links also restart when the new history is published, because they have reported the old committed vector. That is reasoned only: no seed has needed it.
