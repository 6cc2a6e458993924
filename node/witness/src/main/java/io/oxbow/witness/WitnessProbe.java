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

  /**
   * Returns whether a leader with these answers, null for none, has no reason to hand over. One of
   * two witnesses that cannot acknowledge is a reason, since another member may reach the third.
   */
  static boolean isQuorum(Stream<@Nullable Status> statuses) {
    List<Status> answers = statuses.filter(Objects::nonNull).toList();
    long usableCount =
        answers.stream().filter(status -> status.getIsIntact() && !status.getIsFull()).count();
    return answers.size() > WitnessShipper.QUORUM_SIZE
        || (answers.size() == WitnessShipper.QUORUM_SIZE && usableCount != 1);
  }

  public void close() {
    closed = true;
    retainTargets(List.of());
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

    Target(String name) {
      link = new WitnessLink(environment, loop, name, this);
    }

    @Override
    public void onOpen() {
      var _ = link.send(Request.newBuilder().setQuery(Query.getDefaultInstance()));
    }

    @Override
    public void onReply(Reply reply) {
      status = reply.hasStatus() ? reply.getStatus() : status;
    }

    @Override
    public void onClose() {
      status = null;
    }
  }
}
