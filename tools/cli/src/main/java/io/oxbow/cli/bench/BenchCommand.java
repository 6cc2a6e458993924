package io.oxbow.cli.bench;

import picocli.CommandLine.Command;

/** The parent of all benchmarks. */
@Command(
    name = "bench",
    description = "Runs a benchmark, and checks its answers.",
    subcommands = {
      StormCommand.class,
      CommitCommand.class,
      StoreCommand.class,
      SteadyCommand.class,
      ReplayCommand.class,
      SnapshotCommand.class,
      ReadsCommand.class,
      LongTailCommand.class,
      UpgradeCommand.class,
      LoadCommand.class,
      UplinksCommand.class,
      CollectCommand.class,
    })
public final class BenchCommand {}
