package io.oxbow.server.exceptions;

import io.oxbow.engine.record.Outcome;
import io.oxbow.engine.write.SessionKey;
import io.oxbow.engine.write.Write;
import io.oxbow.engine.write.WriteId;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.UUID;

/**
 * Assigns each exception of a scan to the group of its root cause. It must see a replica set's
 * entries from the first, resolved ones included, so that an id is the same in every request.
 */
final class RootCauses {
  /** A write whose required write is listed further back than this starts another group. */
  private static final int MAX_REMEMBERED_WRITE_COUNT = 1 << 16;

  private record WriteKey(SessionKey session, long sequence) {}

  /** The groups of the latest writes that did not get what they requested. */
  private final SequencedMap<WriteKey, Long> groupsByWrite = new LinkedHashMap<>();

  /** The first winner that a rejection named, by the description of its record. */
  private final Map<String, String> winnersByRecord = new HashMap<>();

  private String replicaSet = "";

  long assignGroup(ExceptionEntry entry) {
    if (!replicaSet.equals(entry.listed().replicaSet())) {
      replicaSet = entry.listed().replicaSet();
      groupsByWrite.clear();
      winnersByRecord.clear();
    }
    long groupId = findGroup(entry);
    if (entry.verdict().outcome() != Outcome.APPLIED) {
      groupsByWrite.put(
          new WriteKey(entry.write().getSessionKey(), entry.write().getSequence()), groupId);
      if (groupsByWrite.size() > MAX_REMEMBERED_WRITE_COUNT) {
        groupsByWrite.pollFirstEntry();
      }
    }
    return groupId;
  }

  private long findGroup(ExceptionEntry entry) {
    for (WriteKey required : listRequiredWrites(entry.write())) {
      Long groupId = groupsByWrite.get(required);
      if (groupId != null) {
        return groupId;
      }
    }
    byte[] cause = (replicaSet + "\n" + describeCause(entry)).getBytes(StandardCharsets.UTF_8);
    return UUID.nameUUIDFromBytes(cause).getLeastSignificantBits();
  }

  private String describeCause(ExceptionEntry entry) {
    Write write = entry.write();
    Map<?, ?> details = entry.getReasonDetails();
    boolean isRejected = entry.verdict().outcome() == Outcome.CONFLICT;
    String code = entry.getCode();
    if (details.get("key") instanceof String key) {
      // All writes that one record stopped belong together, whichever of its fields they tested.
      String record = (isRejected ? "" : code) + "\n" + details.get("partition") + "\n" + key;
      return isRejected ? record + describeOtherWinner(record, details) : record;
    }
    if (code.startsWith("dependency_")) {
      return code + "\n" + write.getSessionKey() + "\n" + details;
    }
    String procedure = write.isInline() ? "" : write.getProcedure();
    if (isRejected || entry.causes().isEmpty()) {
      return code
          + "\n"
          + procedure
          + "\n"
          + (isRejected ? entry.getReason().get("message") : Explanation.listGoods(entry));
    }
    return code + "\n" + write.getSessionKey().getPrincipal();
  }

  /** One record can have several winners, such as those of a dock's slots. Each gets a group. */
  private String describeOtherWinner(String record, Map<?, ?> details) {
    if (details.get("site") == null && details.get("holder") == null) {
      return "";
    }
    String winner = "\n" + details.get("site") + "\n" + details.get("holder");
    return winnersByRecord.computeIfAbsent(record, _ -> winner).equals(winner) ? "" : winner;
  }

  private static List<WriteKey> listRequiredWrites(Write write) {
    SessionKey session = write.getSessionKey();
    List<WriteKey> required = new ArrayList<>();
    for (long sequence : write.getRequires()) {
      required.add(new WriteKey(session, sequence));
    }
    for (WriteId id : write.getRequiredIds()) {
      required.add(new WriteKey(session.withSession(id.session()), id.sequence()));
    }
    return required;
  }
}
