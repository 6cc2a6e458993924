# A verdict is reported as unchanged to a retry that was told another prediction

- **Symptom.** A reservation of five units commits as its first node predicted. Its reply was lost, and a node with another view has told the retry that it gets three. Every node reported the verdict with `changed` false.
- **Cause.** The verdict run stores the change of the copy that committed. A later copy of the same replica set left the run alone, and nothing compared a copy that was still in a tail.
- **Fix.** Every copy that a node has is compared.
  - The commit group stores a duplicate's contradicted prediction beside the run (`CopyPredictions`), in its own replica set and, without the result, in the set that has the first verdict.
  - Until then the copy is in the tail. A site node indexes the copies that their session does not name (`OtherCopies`, in paged memory and in the view's checkpoint), and compares them when it reports the verdict.
  - One frame stores the record and removes the copy from the tail, so no reply falls between the two. A write without a second copy adds no work to either path; a reported verdict costs one more read of the store.
- **A copy from release 0.6.0** was skipped at first, since its own verdict has no `changed`. It does hold its prediction, so it is now compared too. `PreviousReleaseCopyTest` covers both comparisons.
- **Test.** `RetryChangeTest`: look-ups, lists and retries without a token, before and after the copy commits, and across a restart.

## Options

| Option | Why not |
| --- | --- |
| Rewrite the verdict run | A recovery orders a write's copies by the versions of their runs, and the write log derives runs from their commands |
| A hash of each prediction in the session token | A token holds 21 hashes of a session, and a retried batch has up to 1,000 writes. A verdict stream keeps the token with which it was opened |
| Omit `changed` while a tail has any second copy | One retry would remove it from all verdicts of a heal |
| Delay the verdict until all copies have committed | A cut site can hold a copy for days, and nobody else knows of it |

## The limit

A node cannot compare a copy that has reached neither it nor the commit group. It cannot even know of one: its state and the request are the same as in a run without the retry, where `changed` must be false.
The node that acknowledged a copy always has it, so a client that asks there gets the right answer. The client libraries store the prediction that they got, and are exact at any node.

For the same reason, a node cannot know which replies arrived. `changed` is therefore also true if only a lost reply had the other prediction; `predicted` shows which one it was.
