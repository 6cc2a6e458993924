package io.oxbow.simulator;

import io.oxbow.checker.history.Operation;
import io.oxbow.engine.write.Caller;
import io.oxbow.engine.write.SessionKey;
import io.oxbow.engine.write.WriteId;
import io.oxbow.engine.write.WriteLink;
import io.oxbow.engine.write.WriteRequest;
import io.oxbow.service.WriteStatus;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** One content that was sent under a write id, and what the nodes have said about it. */
final class SentWrite {
  final Caller caller;
  final WriteRequest request;
  final SessionKey sessionKey;
  final long contentHash;
  final long firstSendMillis;

  /** The sites that acknowledged it, each with whether it reported two disks. */
  final Map<String, Boolean> acknowledgements = new TreeMap<>();

  /** The predictions that clients were told, other than {@code deferred}. */
  final List<WriteStatus> predictions = new ArrayList<>();

  /** The predictions in the replies to its submissions, by site. */
  final Map<String, List<WriteStatus>> repliesBySite = new TreeMap<>();

  /** The replica sets to which it was sent. */
  final Set<String> replicaSets = new TreeSet<>();

  @Nullable WriteStatus verdict;
  int sendCount;
  boolean wasResentAfterConflict;
  boolean followsReads;

  SentWrite(Caller caller, WriteRequest request, long contentHash, long firstSendMillis) {
    this.caller = caller;
    this.request = request;
    this.sessionKey = SessionKey.of(caller.principal(), request.session());
    this.contentHash = contentHash;
    this.firstSendMillis = firstSendMillis;
  }

  WriteId getId() {
    return new WriteId(request.session(), request.sequence());
  }

  Operation getOperation() {
    return new Operation(
        Objects.requireNonNull(request.procedure()), Recorder.toJava(request.args()));
  }

  List<WriteId> getRequiredIds() {
    List<WriteId> ids = new ArrayList<>(request.requiredIds());
    request.requires().forEach(sequence -> ids.add(new WriteId(request.session(), sequence)));
    return ids;
  }

  @Nullable WriteId findPredecessor() {
    WriteLink link = request.link();
    if (link != null) {
      return link.previous();
    }
    return request.sequence() == 1 ? null : new WriteId(request.session(), request.sequence() - 1);
  }

  @Override
  public String toString() {
    return getId() + " " + getOperation();
  }
}
