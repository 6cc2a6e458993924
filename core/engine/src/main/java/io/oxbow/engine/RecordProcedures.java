package io.oxbow.engine;

import io.oxbow.engine.value.InvalidFieldException;
import io.oxbow.engine.value.ValueNode;
import java.nio.ByteBuffer;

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
    Execution execute(Catalog catalog, Write write, RecordReader reader) {
      return Execution.NO_CHANGE;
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
    Execution execute(Catalog catalog, Write write, RecordReader reader) {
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
