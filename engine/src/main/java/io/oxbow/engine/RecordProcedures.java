package io.oxbow.engine;

import io.oxbow.engine.expression.ExecutionLimits;
import io.oxbow.engine.value.Encoding;
import io.oxbow.engine.value.InvalidFieldException;
import io.oxbow.engine.value.ValueNode;
import io.oxbow.engine.value.Values;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The built-in procedures that leave the catalog unchanged. */
final class RecordProcedures {
  private RecordProcedures() {}

  /** Fills a sequence number. */
  static final class Noop extends BuiltInProcedure {
    Noop() {
      super("noop", Role.SCANNER, "{}");
    }

    @Override
    boolean canExecuteAtSite(Write write, RecordReader reader) {
      return true;
    }

    @Override
    Execution execute(Catalog catalog, Write write) {
      return Execution.NO_CHANGE;
    }
  }

  /** Puts and deletes records unconditionally, copying them straight out of the arguments. */
  static final class PutRecords extends BuiltInProcedure {
    PutRecords() {
      super("put_records", Role.ADMIN, "{\"partition\": \"partition\", \"records\": \"object\"}");
    }

    @Override
    void checkArguments(Catalog catalog, Write write) {
      byte[] buffer = write.getBuffer();
      for (int key = findFirstKey(write); key < write.argsEnd; ) {
        int value = Encoding.getEnd(buffer, key);
        int end = Encoding.getEnd(buffer, value);
        String problem =
            findProblem(buffer, value - Encoding.getContentStart(buffer, key), value, end);
        if (problem != null) {
          String name = Encoding.readString(buffer, key);
          throw new InvalidFieldException(
                  name.length() > RecordKey.MAX_KEY_BYTES ? "" : name, problem)
              .withParent("args.records");
        }
        key = end;
      }
    }

    @Override
    boolean canExecuteAtSite(Write write, RecordReader reader) {
      return reader.holdsPartition(
          RecordKey.of(Encoding.readString(write.getBuffer(), findPartition(write)), ""));
    }

    @Override
    Execution execute(Catalog catalog, Write write) {
      byte[] buffer = write.getBuffer();
      int partitionStart = Encoding.getContentStart(buffer, findPartition(write));
      int partitionEnd = Encoding.getEnd(buffer, findPartition(write));
      int count = 0;
      for (int key = findFirstKey(write); key < write.argsEnd; count++) {
        key = Encoding.getEnd(buffer, Encoding.getEnd(buffer, key));
      }
      RecordKey[] keys = new RecordKey[count];
      byte[][] values = new byte[count][];
      int key = findFirstKey(write);
      for (int index = 0; index < count; index++) {
        int value = Encoding.getEnd(buffer, key);
        keys[index] =
            RecordKey.copyOf(
                buffer, partitionStart, partitionEnd, Encoding.getContentStart(buffer, key), value);
        key = Encoding.getEnd(buffer, value);
        if (buffer[value] != Encoding.NULL) {
          values[index] = Arrays.copyOfRange(buffer, value, key);
        }
      }
      return new Execution(Outcome.APPLIED, Values.fromJava(Map.of("count", count)), keys, values);
    }

    private static @Nullable String findProblem(byte[] buffer, int keyLength, int value, int end) {
      if (keyLength == 0 || keyLength > RecordKey.MAX_KEY_BYTES) {
        return "has a key of " + keyLength + " bytes, expected 1 to " + RecordKey.MAX_KEY_BYTES;
      }
      if (buffer[value] != Encoding.MAP && buffer[value] != Encoding.NULL) {
        return "must be an object, or null to delete the record";
      }
      if (end - value > ExecutionLimits.MAX_RECORD_BYTES) {
        return "exceeds " + ExecutionLimits.MAX_RECORD_BYTES + " bytes";
      }
      return Transaction.isNestedTooDeeply(buffer, value, end)
          ? "is nested deeper than " + ExecutionLimits.MAX_RECORD_DEPTH
          : null;
    }

    /** The signature admits exactly two entries, and {@code partition} sorts first. */
    private static int findPartition(Write write) {
      byte[] buffer = write.getBuffer();
      return Encoding.getEnd(buffer, Encoding.getContentStart(buffer, write.argsStart));
    }

    private static int findFirstKey(Write write) {
      byte[] buffer = write.getBuffer();
      int recordsKey = Encoding.getEnd(buffer, findPartition(write));
      return Encoding.getContentStart(buffer, Encoding.getEnd(buffer, recordsKey));
    }
  }

  /** Deletes a replica set's exception record: the byte {@code e} and the big-endian CSN. */
  static final class ClearException extends BuiltInProcedure {
    ClearException() {
      super(
          "clear_exception",
          Role.SUPERVISOR,
          """
          {"csn": {"type": "int", "min": 1},
           "replica_set": {"type": "partition", "access": "none", "optional": true}}
          """);
    }

    @Override
    void checkArguments(Catalog catalog, Write write) {
      SiteRecord site = catalog.getAcceptingSite(write);
      if (site != null
          && !write.isAdmin()
          && !getReplicaSet(catalog, write).equals(site.replicaSet())) {
        throw InvalidFieldException.createForbidden(
            "args.replica_set",
            "must be '" + site.replicaSet() + "', the accepting site's replica set");
      }
    }

    @Override
    Execution execute(Catalog catalog, Write write) {
      long csn = decodeArguments(write).getField("csn").getLong(1, Long.MAX_VALUE);
      byte[] key = ByteBuffer.allocate(1 + Long.BYTES).put((byte) 'e').putLong(csn).array();
      return Execution.createApplied(
          null, RecordKey.of(Catalog.getSetPartition(getReplicaSet(catalog, write)), key), null);
    }

    private static String getReplicaSet(Catalog catalog, Write write) {
      SiteRecord site = catalog.getAcceptingSite(write);
      ValueNode argument = decodeArguments(write).getField("replica_set");
      return argument
          .withDefault(site == null ? Catalog.HEADQUARTERS : site.replicaSet())
          .getString();
    }
  }
}
