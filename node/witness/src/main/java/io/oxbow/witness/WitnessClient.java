package io.oxbow.witness;

import io.oxbow.runtime.Environment;
import io.oxbow.runtime.EventLoop;
import io.oxbow.witness.wire.Promise;
import io.oxbow.witness.wire.Query;
import io.oxbow.witness.wire.Request;
import io.oxbow.witness.wire.Status;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * What a restore, a drill or a revert asks of the witnesses. It needs a commit node's identity.
 * Construct and call it on its loop, where its futures complete too. Only {@link #claim} and {@link
 * #appendStartRecord} change a witness.
 */
public final class WitnessClient {
  /** Work that continues whenever a link opens, and at every tick. */
  interface Operation {
    /** Returns whether the operation has ended. */
    boolean advance();

    /** The client is closed. */
    void cancel();
  }

  private final Environment environment;
  private final EventLoop loop;
  private final List<String> names;
  private final List<WitnessCaller> callers = new ArrayList<>();
  private final List<Operation> operations = new ArrayList<>();
  private List<String> revokedNames = List.of();
  private Predicate<String> isCredentialRevoked = _ -> false;
  private boolean closed;

  public WitnessClient(Environment environment, EventLoop loop, List<String> names) {
    this.environment = environment;
    this.loop = loop;
    this.names = List.copyOf(names);
    for (String name : names) {
      callers.add(
          new WitnessCaller(
              environment, loop, name, id -> isCredentialRevoked.test(id), this::advance));
    }
    runTick();
  }

  /**
   * From now on, the witnesses {@code revokedNames} and those whose certificate's id satisfies
   * {@code isCredentialRevoked} get no request, and count as unreachable.
   */
  public void setRevoked(List<String> revokedNames, Predicate<String> isCredentialRevoked) {
    this.revokedNames = revokedNames;
    this.isCredentialRevoked = isCredentialRevoked;
  }

  /**
   * Returns the witnesses that are revoked by name, or that have presented a revoked certificate.
   */
  public List<String> listRevokedNames() {
    return callers.stream()
        .filter(caller -> revokedNames.contains(caller.getName()) || caller.hasRevokedCredential())
        .map(WitnessCaller::getName)
        .toList();
  }

  /** Completes once every witness has answered, or with the answers of {@code waitMillis}. */
  public CompletableFuture<WitnessSurvey> inspect(long waitMillis) {
    return startPoll(listTrustedNames(), null, waitMillis);
  }

  /**
   * Like {@link #inspect}, but each witness first promises {@code generation} durably, which fences
   * every lower one. Repeating it with the same arguments is safe.
   *
   * <p>The survey comes from a second round. A witness that loses its disk after that is readmitted
   * only once the other has promised too, so the old group cannot give it a lower promise.
   */
  public CompletableFuture<WitnessSurvey> claim(int generation, long historyId, long waitMillis) {
    Promise claim = Promise.newBuilder().setGeneration(generation).setHistoryId(historyId).build();
    Poll first = new Poll(listTrustedNames(), claim, true, waitMillis);
    startOperation(first);
    return first.result.thenCompose(
        _ -> startPoll(List.copyOf(first.statuses.keySet()), claim, waitMillis));
  }

  /** Starts to read the entries of {@code survey}'s log that follow {@code afterIndex}. */
  public WitnessReader openReader(WitnessSurvey survey, long afterIndex, long throughIndex) {
    WitnessReader reader =
        new WitnessReader(environment.getClock(), callers, survey, afterIndex, throughIndex);
    startOperation(reader.getOperation());
    return reader;
  }

  /**
   * Stores {@code command} as the first entry of {@code lineage}'s last branch. Witnesses first set
   * aside what conflicts with {@code lineage}, and get from each other what they lack. It completes
   * once two have synced the entry, however long that takes, and can be repeated.
   *
   * @param foundsWitnesses whether witnesses with new disks count without the other two
   */
  public CompletableFuture<Void> appendStartRecord(
      Lineage lineage, byte[] command, boolean foundsWitnesses) {
    StartRecordAppend append =
        new StartRecordAppend(
            environment,
            loop,
            listTrustedNames(),
            isCredentialRevoked,
            lineage,
            command,
            foundsWitnesses);
    startOperation(append);
    return append.getResult();
  }

  /** Closes the links, and fails what has not completed with a {@link WitnessException}. */
  public void close() {
    closed = true;
    callers.forEach(caller -> caller.getLink().close());
    List<Operation> cancelled = List.copyOf(operations);
    operations.clear();
    cancelled.forEach(Operation::cancel);
  }

  static WitnessException createClosedError() {
    return new WitnessException("the witness client is closed");
  }

  private List<String> listTrustedNames() {
    List<String> untrustedNames = listRevokedNames();
    return names.stream().filter(name -> !untrustedNames.contains(name)).toList();
  }

  private CompletableFuture<WitnessSurvey> startPoll(
      List<String> targets, @Nullable Promise claim, long waitMillis) {
    Poll poll = new Poll(targets, claim, false, waitMillis);
    startOperation(poll);
    return poll.result;
  }

  private void startOperation(Operation operation) {
    if (closed) {
      operation.cancel();
    } else {
      operations.add(operation);
      loop.execute(this::advance);
    }
  }

  private void runTick() {
    if (!closed) {
      loop.schedule(WitnessLink.TICK_MILLIS, this::runTick);
      for (WitnessCaller caller : callers) {
        if (!closed) {
          caller.getLink().runTick();
        }
      }
      advance();
    }
  }

  private void advance() {
    for (Operation operation : List.copyOf(operations)) {
      if (!closed && operation.advance()) {
        operations.remove(operation);
      }
    }
  }

  /** One request to each of {@code targets}, which is repeated if its link closes. */
  private final class Poll implements Operation {
    final CompletableFuture<WitnessSurvey> result = new CompletableFuture<>();
    final Map<String, Status> statuses = new TreeMap<>();
    private final Set<String> askedNames = new HashSet<>();
    private final List<String> targets;
    private final @Nullable Promise claim;
    private final boolean sendsClaim;
    private final long deadlineMillis;

    Poll(List<String> targets, @Nullable Promise claim, boolean sendsClaim, long waitMillis) {
      this.targets = targets;
      this.claim = claim;
      this.sendsClaim = sendsClaim;
      this.deadlineMillis = environment.getClock().getMonotonicMillis() + waitMillis;
    }

    @Override
    public boolean advance() {
      if (statuses.size() == targets.size()
          || environment.getClock().getMonotonicMillis() >= deadlineMillis) {
        result.complete(new WitnessSurvey(names, new TreeMap<>(statuses), claim));
      }
      for (WitnessCaller caller : callers) {
        String name = caller.getName();
        if (!result.isDone()
            && targets.contains(name)
            && caller.getLink().isOpen()
            && askedNames.add(name)) {
          sendRequest(caller);
        }
      }
      return result.isDone();
    }

    @Override
    public void cancel() {
      result.completeExceptionally(createClosedError());
    }

    private void sendRequest(WitnessCaller caller) {
      caller.call(
          claim != null && sendsClaim
              ? Request.newBuilder().setClaim(claim)
              : Request.newBuilder().setQuery(Query.getDefaultInstance()),
          reply -> {
            if (reply == null) {
              askedNames.remove(caller.getName());
            } else {
              statuses.put(caller.getName(), reply.getStatus());
              WitnessClient.this.advance();
            }
          });
    }
  }
}
