# The engine's packages, and three ambiguous terms

## The problem

`io.oxbow.engine` had 101 classes, most of them in one dependency cycle: `Write` named `BuiltInProcedure`, whose registry names every built-in procedure, and those name the executor.
A plain move into packages would have failed `ArchitectureTest.packagesHaveNoCycles`.

## What was done

The classes were assigned to eleven layers by job, and a script listed the references that pointed upward. There were 18 classes with such references, of three kinds:

| Kind | Example | Remedy |
| --- | --- | --- |
| A record's class also held the built-in procedure that changes it | `Seal.MarkApplied`, `FeatureVersion.Finalize` | The procedure became a class of `builtin` |
| A constant was in its first user | `WriteValidator.UNKNOWN_PROCEDURE` | It moved beside the other reason codes |
| An encoding also held its execution | `ExceptionRetry` | `RetryExecutor` |

The price is that about 280 package-private declarations became public. Only those that javac showed to be used from another package were widened.

`WriteLayout` is the superclass of `Write`, not a field of it, because a field would add an allocation to every decoded write. That alternative was not measured.

`oxbow bench replay --seed 1` on 8 CPUs, alternately before and after the split of the engine, `Write` and `Replica`, while the machine's other CPUs were overloaded:

| | Before | After |
| --- | --- | --- |
| `append_cpu_us` | 7.73, 10.0, 11.02 | 7.56, 9.39, 9.25 |
| `cpu_seconds` of the drain | 3.66, 3.64, 3.62 | 3.64, 3.69, 3.72 |

That benchmark runs the engine and the view, but not `Replica`.

## Terms

| Term | Keeps the meaning | The other meanings became |
| --- | --- | --- |
| Generation | The history between two restores | Flush unit; subindex (`OrderedIndex`) |
| Recovery | A node's return to service | Resubmission; `Legacy…` for the commands of 0.6.0 |
| Seal | A replica set's proof that it has no older writes | A finished log segment |

The settings `pipeline.generation_*` and the metric `commit_imported_generations` keep their names, since users see them.
`RecoveryMessage` keeps its name too: the protobuf plugin leaves the class of a renamed message in `target/`, which breaks every incremental build.

## Left as it is

- `commit.execution` still has 37 classes. `DecodedSection.decode` names every kind of section, and `SessionProgress` holds records of `DecisionRecorder` and `VerdictWriter`, so not even the legacy classes can move alone.
  The first step is to make those two records top-level; `PendingWrite`, the runner and the sessions then form a lower package.
- `consensus.Member` only dispatches events to its parts, so it has one job. `Catalog.Builder` could become a file of its own.
