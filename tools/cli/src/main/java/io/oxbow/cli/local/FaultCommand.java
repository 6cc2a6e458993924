package io.oxbow.cli.local;

import io.oxbow.cli.CommandException;
import io.oxbow.cli.Output;
import io.oxbow.cli.Quantities;
import io.oxbow.cluster.LocalCluster;
import io.oxbow.cluster.proxy.ConditionChange;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code oxbow fault}. */
@Command(
    name = "fault",
    description = "Injects a fault into a local cluster, or ends one.",
    footer = {
      "%nLink faults affect a site's links to the outside, or all links of a node.",
      "Clients still reach their nodes.",
      "  cut       drops all traffic silently",
      "  delay     adds VALUE to the round trip (default 50ms)",
      "  throttle  limits each direction to VALUE (default 20mbit)",
      "  heal      ends the target's cut, delay and throttle",
      "Process faults:",
      "  pause, resume, kill",
      "  restart   kills the node if it runs, and starts it without waiting",
      "  wipe      deletes the data; a running node restarts with an empty disk"
    })
public final class FaultCommand implements Runnable {
  enum Action {
    CUT,
    HEAL,
    DELAY,
    THROTTLE,
    PAUSE,
    RESUME,
    KILL,
    RESTART,
    WIPE
  }

  @Parameters(index = "0", paramLabel = "ACTION", description = "See below.")
  private Action action;

  @Parameters(
      index = "1",
      paramLabel = "TARGET",
      description = "A node, a site, hq or `sites`; for a link fault, several with commas.")
  private String target;

  @Parameters(index = "2", arity = "0..1", paramLabel = "VALUE", description = "See below.")
  private @Nullable String value;

  @Option(names = "--cut-only", description = "With heal: keeps the delay and the throttle.")
  private boolean cutOnly;

  @Option(
      names = "--direction",
      paramLabel = "D",
      description = "Only what the target sends (out) or receives (in).")
  private ConditionChange.@Nullable Direction direction;

  @Option(
      names = "--peers",
      paramLabel = "NAMES",
      description = "Only the target's links to these nodes or sites.")
  private @Nullable String peers;

  @Mixin private DirectoryOption directory;
  @Mixin private Output output;

  @Override
  public void run() {
    String actionName = action.name().toLowerCase(Locale.ROOT);
    if (value != null && action != Action.DELAY && action != Action.THROTTLE) {
      throw new CommandException(actionName + " takes one target and no value, but got " + value);
    }
    if ((direction != null || peers != null)
        && !List.of(Action.CUT, Action.HEAL, Action.DELAY, Action.THROTTLE).contains(action)) {
      throw new CommandException(
          "--direction and --peers apply only to link faults, not to " + actionName);
    }
    try (LocalCluster cluster = directory.attachCluster()) {
      output.printResult(
          target + ": " + applyAction(cluster), Map.of("action", actionName, "target", target));
    }
  }

  /** Returns what was done. */
  private String applyAction(LocalCluster cluster) {
    String roundTrip = Objects.requireNonNullElse(value, "50ms");
    String rate = Objects.requireNonNullElse(value, "20mbit");
    switch (action) {
      case CUT -> changeLinks(cluster, true, null, null);
      case HEAL -> changeLinks(cluster, false, cutOnly ? null : 0L, cutOnly ? null : 0L);
      case DELAY ->
          changeLinks(
              cluster,
              null,
              TimeUnit.MICROSECONDS.convert(Quantities.parseDuration(roundTrip)),
              null);
      case THROTTLE -> changeLinks(cluster, null, null, Quantities.parseBitsPerSecond(rate));
      case PAUSE -> cluster.pause(target);
      case RESUME -> cluster.resume(target);
      case KILL -> cluster.kill(target);
      case RESTART -> cluster.restart(target);
      case WIPE -> cluster.wipe(target);
    }
    return switch (action) {
      case CUT -> "links cut";
      case HEAL -> "links healed";
      case DELAY -> "round trip delayed by " + roundTrip;
      case THROTTLE -> "links limited to " + rate;
      case PAUSE -> "paused";
      case RESUME -> "resumed";
      case KILL -> "killed";
      case RESTART -> "starting";
      case WIPE -> "data deleted";
    };
  }

  private void changeLinks(
      LocalCluster cluster,
      @Nullable Boolean cut,
      @Nullable Long roundTripMicros,
      @Nullable Long bitsPerSecond) {
    cluster.changeConditions(
        new ConditionChange(
            expandNames(cluster, target),
            cut,
            roundTripMicros,
            bitsPerSecond,
            direction,
            peers == null ? null : expandNames(cluster, peers)));
  }

  private static List<String> expandNames(LocalCluster cluster, String names) {
    return Stream.of(names.split(",", -1))
        .flatMap(name -> cluster.expandTarget(name).stream())
        .toList();
  }
}
