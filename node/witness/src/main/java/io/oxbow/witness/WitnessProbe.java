package io.oxbow.witness;

import io.oxbow.runtime.Environment;
import io.oxbow.runtime.EventLoop;
import io.oxbow.witness.wire.Query;
import io.oxbow.witness.wire.Reply;
import io.oxbow.witness.wire.Request;
import io.oxbow.witness.wire.Status;
import java.util.List;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Finds whether a commit node reaches two witnesses, and changes none. Owned by its loop. */
public final class WitnessProbe {
  private final Environment environment;
  private final EventLoop loop;
  private final Supplier<List<String>> witnessNames;
  private final SortedMap<String, Target> targets = new TreeMap<>();
  private boolean closed;

  /** Starts to dial the witnesses. Call it on {@code loop}. */
  public WitnessProbe(
      Environment environment, EventLoop loop, Supplier<List<String>> witnessNames) {
    this.environment = environment;
    this.loop = loop;
    this.witnessNames = witnessNames;
    runTick();
  }

  public boolean reachesQuorum() {
    return isQuorum(targets.values().stream().map(target -> target.status));
  }

  /** Sends another query to each witness that has answered the last one. */
  public void repeatQueries() {
    for (Target target : targets.values()) {
      if (!target.awaitsReply) {
        target.startWait();
        target.sendQuery();
      }
    }
  }

  /**
   * Returns the time in which two usable witnesses answer, or {@code Long.MAX_VALUE} without two. A
   * pending query counts with its age, and the first one includes the link's set-up.
   */
  public long getRoundTripMillis() {
    return targets.values().stream()
        .filter(target -> target.status == null || isUsable(target.status))
        .mapToLong(Target::getRoundTripMillis)
        .sorted()
        .skip(WitnessShipper.QUORUM_SIZE - 1)
        .findFirst()
        .orElse(Long.MAX_VALUE);
  }

  /**
   * Returns whether a leader with these answers, null for none, has no reason to hand over. One of
   * two witnesses that cannot acknowledge is a reason, since another member may reach the third.
   */
  static boolean isQuorum(Stream<@Nullable Status> statuses) {
    List<Status> answers = statuses.filter(Objects::nonNull).toList();
    long usableCount = answers.stream().filter(WitnessProbe::isUsable).count();
    return answers.size() > WitnessShipper.QUORUM_SIZE
        || (answers.size() == WitnessShipper.QUORUM_SIZE && usableCount != 1);
  }

  public void close() {
    closed = true;
    retainTargets(List.of());
  }

  private static boolean isUsable(Status status) {
    return status.getIsIntact() && !status.getIsFull();
  }

  private void runTick() {
    if (!closed) {
      List<String> names = witnessNames.get();
      retainTargets(names);
      names.forEach(name -> targets.computeIfAbsent(name, Target::new).link.runTick());
      loop.schedule(WitnessLink.TICK_MILLIS, this::runTick);
    }
  }

  private void retainTargets(List<String> names) {
    targets.forEach(
        (name, target) -> {
          if (!names.contains(name)) {
            target.link.close();
          }
        });
    targets.keySet().retainAll(names);
  }

  private final class Target implements WitnessLink.Handler {
    final WitnessLink link;
    @Nullable Status status;
    boolean awaitsReply;
    private long waitStartMillis;
    private long lastRoundTripMillis;

    Target(String name) {
      link = new WitnessLink(environment, loop, name, this);
      startWait();
    }

    void startWait() {
      awaitsReply = true;
      waitStartMillis = environment.getClock().getMonotonicMillis();
    }

    void sendQuery() {
      var _ = link.send(Request.newBuilder().setQuery(Query.getDefaultInstance()));
    }

    long getRoundTripMillis() {
      return Math.max(lastRoundTripMillis, awaitsReply ? getWaitMillis() : 0);
    }

    private long getWaitMillis() {
      return environment.getClock().getMonotonicMillis() - waitStartMillis;
    }

    @Override
    public void onOpen() {
      sendQuery();
    }

    @Override
    public void onReply(Reply reply) {
      if (reply.hasStatus()) {
        status = reply.getStatus();
        lastRoundTripMillis = awaitsReply ? getWaitMillis() : lastRoundTripMillis;
        awaitsReply = false;
      }
    }

    @Override
    public void onClose() {
      status = null;
    }
  }
}
