package io.oxbow.engine.builtin;

import io.oxbow.engine.catalog.Catalog;
import io.oxbow.engine.catalog.FeatureVersion;
import io.oxbow.engine.record.Execution;
import io.oxbow.engine.record.Outcome;
import io.oxbow.engine.record.RecordKey;
import io.oxbow.engine.record.RecordReader;
import io.oxbow.engine.value.ValueNode;
import io.oxbow.engine.value.Values;
import io.oxbow.engine.write.Role;
import io.oxbow.engine.write.Write;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The built-in procedure with which {@code import --procedure} records its calls, so that no other
 * import repeats them. Only the commit group holds its partition. Every action is idempotent.
 *
 * <p>An import claims a batch of calls before it sends them, and finishes the batch once they have
 * their verdicts. The records are {@code call/HASH}, {@code batch/ID}, and a queue of claims, of
 * which each new claim deletes the oldest that have expired. The accept time of a write may be
 * wrong, so the leader decides that by the age of a claim's version, and stores {@link
 * #LIVE_INDEX_KEY}.
 */
public final class ImportLedger extends BuiltInProcedure {
  public static final String NAME = "track_imported_calls";
  public static final Duration RETENTION = Duration.ofDays(7);
  public static final int MAX_CALL_COUNT = 1000;

  /** Returns those of {@code calls} that other imports have claimed. */
  public static final String CHECK = "check";

  /** The same, but claims {@code calls} for the batch if there are none. */
  public static final String CLAIM = "claim";

  /** Removes {@code calls}, which had no effect, from the batch. */
  public static final String RELEASE = "release";

  /** The same, and records that the batch's other calls have committed. */
  public static final String FINISH = "finish";

  /** Has no effect. It takes the write id of a call, and names the import in its result. */
  public static final String CANCEL = "cancel";

  public static final String CANCELLED_ID_FIELD = "cancelled_import_id";

  private static final String PARTITION = "_imports";

  /** Has the index of the first claim that has not expired. */
  public static final RecordKey LIVE_INDEX_KEY = RecordKey.of(PARTITION, "live_index");

  private static final int MAX_EXPIRED_CLAIM_COUNT = 2;

  ImportLedger() {
    super(
        NAME,
        Role.ADMIN,
        """
        {"action": "name", "import_id": "name", "first_sequence": "int",
         "calls": {"type": "list", "max": %d, "items": {"type": "object", "fields": {
           "hash": {"type": "name", "max": 16}, "sequence": "int"}}}}
        """
            .replace("%d", Integer.toString(MAX_CALL_COUNT)));
  }

  @Override
  void checkArguments(Catalog catalog, Write write) {
    FeatureVersion.requireVersion(catalog, FeatureVersion.RELEASE_0_8, "procedure", NAME);
    ValueNode action = decodeArguments(write).getField("action");
    if (!Set.of(CHECK, CLAIM, RELEASE, FINISH, CANCEL).contains(action.getString())) {
      throw action.createError("must be check, claim, release, finish or cancel");
    }
  }

  @Override
  public boolean isSubjectToRules() {
    return false;
  }

  @Override
  public Execution execute(Catalog catalog, Write write, RecordReader reader) {
    return new Update(write, reader).runAction();
  }

  /**
   * Returns the value of {@link #LIVE_INDEX_KEY} that passes up to {@code maxCount} more claims, or
   * null if the first has not expired. {@code isExpired} is false for an absent record.
   */
  public static byte @Nullable [] advanceLiveIndex(
      byte @Nullable [] current, Predicate<RecordKey> isExpired, int maxCount) {
    long startIndex = decodeIndex(current);
    long index = startIndex;
    while (index - startIndex < maxCount
        && isExpired.test(RecordKey.of(PARTITION, "claim/" + index))) {
      index++;
    }
    return index == startIndex ? null : Values.fromJava(Map.of("index", index));
  }

  /** Returns the index in {@code value}, or 0 if that is null. */
  public static long decodeIndex(byte @Nullable [] value) {
    return value == null
        ? 0
        : ValueNode.decode("index", value).getField("index").getLong(0, Long.MAX_VALUE);
  }

  /** One execution. Its reads see its own effects. */
  private static final class Update {
    private final Write write;
    private final RecordReader reader;
    private final ValueNode arguments;
    private final String principal;
    private final String importId;
    private final long firstSequence;
    private final String batchName;
    private final Map<String, List<Long>> sequencesByHash = new TreeMap<>();
    private final SequencedMap<RecordKey, byte @Nullable []> effects = new LinkedHashMap<>();

    Update(Write write, RecordReader reader) {
      this.write = write;
      this.reader = reader;
      arguments = decodeArguments(write);
      principal = write.getSessionKey().getPrincipal();
      importId = arguments.getField("import_id").getString();
      firstSequence = getLong(arguments, "first_sequence");
      batchName =
          "batch/"
              + PutRecords.computeDigest(
                  Values.fromJava(List.of(principal, importId, firstSequence)));
      for (ValueNode call : arguments.getField("calls").getElements()) {
        sequencesByHash
            .computeIfAbsent(call.getField("hash").getString(), _ -> new ArrayList<>())
            .add(getLong(call, "sequence"));
      }
    }

    Execution runAction() {
      String action = arguments.getField("action").getString();
      byte[] result = null;
      if (action.equals(RELEASE) || action.equals(FINISH)) {
        sequencesByHash.keySet().forEach(hash -> deleteCall(hash, batchName));
        ValueNode batch = findRecord(batchName);
        if (batch != null && action.equals(FINISH)) {
          putBatch(batch.getField("site").getString(), getLong(batch, "claim_index"), true);
        }
      } else if (action.equals(CANCEL)) {
        result = Values.fromJava(Map.of(CANCELLED_ID_FIELD, importId));
      } else {
        result = checkCalls(/* claimsCalls= */ action.equals(CLAIM));
      }
      return Execution.createSuccess(Outcome.APPLIED, result, effects);
    }

    /** The result has the hashes that other imports have {@code committed}, or may have. */
    private byte[] checkCalls(boolean claimsCalls) {
      List<String> unclaimedHashes = new ArrayList<>();
      List<String> committedHashes = new ArrayList<>();
      Map<String, Map<String, @Nullable Object>> callsByBatch = new TreeMap<>();
      for (String hash : sequencesByHash.keySet()) {
        ValueNode call = findRecord("call/" + hash);
        ValueNode batch = call == null ? null : findLiveBatch(getBatchName(call));
        if (call == null || batch == null) {
          unclaimedHashes.add(hash);
        } else if (!isOwnBatch(batch)) {
          if (batch.getField("is_finished").getBoolean()) {
            committedHashes.add(hash);
          } else {
            callsByBatch
                .computeIfAbsent(getBatchName(call), _ -> new HashMap<>())
                .put(hash, call.getField("sequences").value());
          }
        }
      }
      if (claimsCalls && committedHashes.isEmpty() && callsByBatch.isEmpty()) {
        claimCalls(unclaimedHashes);
      }
      List<Map<String, @Nullable Object>> unfinished = new ArrayList<>();
      callsByBatch.forEach(
          (name, calls) -> {
            Map<String, @Nullable Object> fields = new HashMap<>();
            ValueNode batch = findRecord(name);
            fields.put("batch", batch == null ? null : batch.value());
            fields.put("calls", calls);
            unfinished.add(fields);
          });
      return Values.fromJava(Map.of("committed", committedHashes, "unfinished", unfinished));
    }

    private void claimCalls(List<String> hashes) {
      deleteExpiredClaims();
      ValueNode previous = findLiveBatch(batchName);
      String previousSite =
          previous == null ? Catalog.HEADQUARTERS : previous.getField("site").getString();
      // The batch names headquarters only if no site can hold a copy of a call.
      String site = previousSite.equals(Catalog.HEADQUARTERS) ? write.getSite() : previousSite;
      if (hashes.isEmpty()) {
        if (previous != null) {
          putBatch(
              site,
              getLong(previous, "claim_index"),
              previous.getField("is_finished").getBoolean());
        }
        return;
      }
      long endIndex = readIndex("end_index");
      putBatch(site, endIndex, false);
      for (String hash : hashes) {
        putRecord(
            "call/" + hash,
            Map.of("batch", batchName, "sequences", sequencesByHash.getOrDefault(hash, List.of())));
      }
      putRecord("claim/" + endIndex, Map.of("batch", batchName, "hashes", hashes));
      putRecord("end_index", Map.of("index", endIndex + 1));
    }

    private void deleteExpiredClaims() {
      for (int count = 0; count < MAX_EXPIRED_CLAIM_COUNT; count++) {
        long index = readIndex("start_index");
        ValueNode claim = findRecord("claim/" + index);
        if (claim == null || findLiveBatch(getBatchName(claim)) != null) {
          return;
        }
        for (ValueNode hash : claim.getField("hashes").getElements()) {
          deleteCall(hash.getString(), getBatchName(claim));
        }
        deleteRecord(getBatchName(claim));
        deleteRecord("claim/" + index);
        putRecord("start_index", Map.of("index", index + 1));
      }
    }

    private void putBatch(String site, long claimIndex, boolean isFinished) {
      putRecord(
          batchName,
          Map.of(
              "principal", principal,
              "import_id", importId,
              "first_sequence", firstSequence,
              "site", site,
              "claim_index", claimIndex,
              "is_finished", isFinished));
    }

    private boolean isOwnBatch(ValueNode batch) {
      return batch.getField("principal").getString().equals(principal)
          && batch.getField("import_id").getString().equals(importId);
    }

    private @Nullable ValueNode findLiveBatch(String name) {
      ValueNode batch = findRecord(name);
      return batch != null
              && getLong(batch, "claim_index") >= decodeIndex(reader.read(LIVE_INDEX_KEY))
          ? batch
          : null;
    }

    private void deleteCall(String hash, String expectedBatchName) {
      ValueNode call = findRecord("call/" + hash);
      if (call != null && getBatchName(call).equals(expectedBatchName)) {
        deleteRecord("call/" + hash);
      }
    }

    private long readIndex(String name) {
      ValueNode record = findRecord(name);
      return record == null ? 0 : getLong(record, "index");
    }

    private @Nullable ValueNode findRecord(String name) {
      RecordKey key = RecordKey.of(PARTITION, name);
      byte[] value = effects.containsKey(key) ? effects.get(key) : reader.read(key);
      return value == null ? null : ValueNode.decode(name, value);
    }

    private void putRecord(String name, Map<String, ?> fields) {
      effects.put(RecordKey.of(PARTITION, name), Values.fromJava(fields));
    }

    private void deleteRecord(String name) {
      effects.put(RecordKey.of(PARTITION, name), null);
    }

    private static String getBatchName(ValueNode record) {
      return record.getField("batch").getString();
    }

    private static long getLong(ValueNode record, String field) {
      return record.getField(field).getLong(Long.MIN_VALUE, Long.MAX_VALUE);
    }
  }
}
