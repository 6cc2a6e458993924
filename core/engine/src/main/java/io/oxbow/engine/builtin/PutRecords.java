package io.oxbow.engine.builtin;

import io.oxbow.engine.catalog.Catalog;
import io.oxbow.engine.catalog.FeatureVersion;
import io.oxbow.engine.expression.AbortException;
import io.oxbow.engine.expression.ExecutionLimits;
import io.oxbow.engine.procedure.PartitionNames;
import io.oxbow.engine.record.ByteHashing;
import io.oxbow.engine.record.Execution;
import io.oxbow.engine.record.Outcome;
import io.oxbow.engine.record.RecordKey;
import io.oxbow.engine.record.RecordReader;
import io.oxbow.engine.row.SplitRecords;
import io.oxbow.engine.transaction.ValueLimits;
import io.oxbow.engine.transaction.WriteContext;
import io.oxbow.engine.value.Encoding;
import io.oxbow.engine.value.InvalidFieldException;
import io.oxbow.engine.value.MapValues;
import io.oxbow.engine.value.Values;
import io.oxbow.engine.write.Role;
import io.oxbow.engine.write.Write;
import io.oxbow.engine.write.WriteFeature;
import java.nio.charset.StandardCharsets;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;

/** The built-in procedure {@code put_records}, which puts and deletes records of one partition. */
public final class PutRecords extends BuiltInProcedure {
  private static final byte[] NULL = {Encoding.NULL};

  private record Arguments(
      String partition,
      Map<String, byte[]> records,
      Map<String, byte[]> expectedDigests,
      boolean allowUnknownPartition,
      boolean keepOtherFields,
      boolean createOnly) {
    static Arguments decode(Write write) {
      Map<String, byte[]> fields = MapValues.splitMap(write.getArgs());
      return new Arguments(
          Encoding.readString(Objects.requireNonNull(fields.get("partition")), 0),
          MapValues.splitMap(fields.getOrDefault("records", NULL)),
          MapValues.splitMap(fields.getOrDefault("expected_digests", NULL)),
          fields.getOrDefault("allow_unknown_partition", NULL)[0] == Encoding.TRUE,
          fields.getOrDefault("keep_other_fields", NULL)[0] == Encoding.TRUE,
          fields.getOrDefault("create_only", NULL)[0] == Encoding.TRUE);
    }
  }

  PutRecords() {
    super(
        Write.PUT_RECORDS,
        Role.ADMIN,
        """
        {"partition": "partition", "records": "object",
         "expected_digests": {"type": "object", "optional": true},
         "allow_unknown_partition": {"type": "bool", "optional": true},
         "keep_other_fields": {"type": "bool", "optional": true},
         "create_only": {"type": "bool", "optional": true}}
        """);
  }

  /** Returns what {@code expected_digests} must name for a record with this canonical value. */
  public static String computeDigest(byte[] value) {
    return HexFormat.of().toHexDigits(ByteHashing.computeHash(value, 0, value.length));
  }

  /** Returns why a record with this key and canonical value cannot be stored, or null. */
  public static @Nullable String findProblem(String key, byte[] value) {
    int keyLength = key.getBytes(StandardCharsets.UTF_8).length;
    if (keyLength == 0 || keyLength > RecordKey.MAX_KEY_BYTES) {
      return "has a key of " + keyLength + " bytes, expected 1 to " + RecordKey.MAX_KEY_BYTES;
    }
    if (value[0] != Encoding.MAP && value[0] != Encoding.NULL) {
      return "must be an object, or null to delete the record";
    }
    if (value.length > ExecutionLimits.MAX_RECORD_BYTES) {
      return "exceeds " + ExecutionLimits.MAX_RECORD_BYTES + " bytes";
    }
    return ValueLimits.isNestedTooDeeply(value, 0, value.length)
        ? "is nested deeper than " + ExecutionLimits.MAX_RECORD_DEPTH
        : null;
  }

  /**
   * A node of release 0.6.0, which reads write format 4, rejects the argument even if it is false.
   */
  @Override
  public void checkRequest(Write write) {
    if (!write.hasFeature(WriteFeature.EXTENSIONS)
        && !write.getSite().equals(Catalog.HEADQUARTERS)
        && decodeArguments(write).getField("create_only").isPresent()) {
      FeatureVersion.requireVersion(
          Catalog.EMPTY, FeatureVersion.RELEASE_0_7, "args.create_only", "a new argument");
    }
  }

  @Override
  void checkArguments(Catalog catalog, Write write) {
    Arguments arguments = Arguments.decode(write);
    if (!write.hasFeature(WriteFeature.UNLISTED_IMPORTS) && isUnlisted(catalog, write, arguments)) {
      throw PartitionNames.createUnknownError("args.partition", arguments.partition());
    }
    if (arguments.createOnly() && !write.getSite().equals(Catalog.HEADQUARTERS)) {
      FeatureVersion.requireVersion(
          catalog,
          FeatureVersion.RELEASE_0_7,
          "args.create_only",
          "an import at a site without --overwrite");
    }
    arguments.records().forEach(PutRecords::checkRecord);
    if (!arguments.records().keySet().containsAll(arguments.expectedDigests().keySet())) {
      throw new InvalidFieldException("args.expected_digests", "has a key that records lacks");
    }
  }

  private static boolean isUnlisted(Catalog catalog, Write write, Arguments arguments) {
    return !arguments.allowUnknownPartition()
        && !WriteContext.hasPartition(catalog, write, arguments.partition());
  }

  @Override
  public boolean canExecuteAtSite(Write write, RecordReader reader) {
    return reader.holdsPartition(RecordKey.of(Arguments.decode(write).partition(), ""));
  }

  @Override
  public Execution execute(Catalog catalog, Write write, RecordReader reader) {
    Arguments arguments = Arguments.decode(write);
    if (isUnlisted(catalog, write, arguments)
        && !SplitRecords.hasAnyRecord(reader, arguments.partition())) {
      throw PartitionNames.createUnknownError("args.partition", arguments.partition());
    }
    RecordReader meteredReader = new MeteredReader(reader);
    RepeatedImports repetitions =
        new RepeatedImports(catalog, write, reader, arguments.keepOtherFields());
    SequencedMap<RecordKey, byte @Nullable []> effects = new LinkedHashMap<>();
    for (Map.Entry<String, byte[]> record : arguments.records().entrySet()) {
      RecordKey key = RecordKey.of(arguments.partition(), record.getKey());
      byte[] expectedDigest = arguments.expectedDigests().get(record.getKey());
      byte[] current =
          expectedDigest != null || arguments.keepOtherFields() || arguments.createOnly()
              ? meteredReader.read(key)
              : null;
      byte[] value = record.getValue()[0] == Encoding.NULL ? null : record.getValue();
      if (arguments.keepOtherFields() && current != null && value != null) {
        value = mergeFields(current, value);
        checkRecord(record.getKey(), value);
      }
      boolean isUnexpected =
          expectedDigest == null
              ? arguments.createOnly() && current != null
              : !hasDigest(current, expectedDigest);
      if (isUnexpected) {
        if (repetitions.isAlreadyStored(key, value, current)) {
          continue;
        }
        Map<String, String> details =
            Map.of("partition", arguments.partition(), "key", record.getKey());
        return expectedDigest == null
            ? Execution.createConflict("record_exists", key + " exists with another value", details)
            : Execution.createConflict(
                "record_changed",
                key + (current == null ? " was deleted" : " was changed") + " after it was read",
                details);
      }
      effects.put(key, value);
    }
    return Execution.createSuccess(
        Outcome.APPLIED, Values.fromJava(Map.of("count", arguments.records().size())), effects);
  }

  private static boolean hasDigest(byte @Nullable [] value, byte[] encodedDigest) {
    return value != null && computeDigest(value).equals(Values.toJava(encodedDigest));
  }

  /** A null in {@code changes} does not add a field that {@code current} lacks. */
  private static byte[] mergeFields(byte[] current, byte[] changes) {
    Map<String, byte[]> fields = MapValues.splitMap(current);
    MapValues.splitMap(changes)
        .forEach(
            (name, value) -> {
              if (value[0] != Encoding.NULL || fields.containsKey(name)) {
                fields.put(name, value);
              }
            });
    return MapValues.joinMap(fields);
  }

  private static void checkRecord(String key, byte[] value) {
    String problem = findProblem(key, value);
    if (problem != null) {
      throw new InvalidFieldException(key.length() > RecordKey.MAX_KEY_BYTES ? "" : key, problem)
          .withParent("args.records");
    }
  }

  /** Applies the limits of a stored procedure to the records that one execution reads. */
  private static final class MeteredReader implements RecordReader {
    private final RecordReader reader;
    private int recordCount;
    private long byteCount;

    MeteredReader(RecordReader reader) {
      this.reader = reader;
    }

    @Override
    public byte @Nullable [] read(RecordKey key) {
      if (++recordCount > ExecutionLimits.MAX_RECORDS) {
        throw AbortException.createLimitExceeded("records", ExecutionLimits.MAX_RECORDS);
      }
      byte[] value = reader.read(key);
      byteCount += value == null ? 0 : value.length;
      if (byteCount > ExecutionLimits.MAX_ALLOCATED_BYTES) {
        throw AbortException.createLimitExceeded("bytes read", ExecutionLimits.MAX_ALLOCATED_BYTES);
      }
      return value;
    }
  }
}
