package io.oxbow.engine;

import io.oxbow.engine.procedure.Procedure;
import io.oxbow.engine.value.InvalidFieldException;
import io.oxbow.engine.value.ValueNode;
import io.oxbow.engine.value.Values;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The built-in procedures that change the {@link Catalog}. Only the commit group runs them. */
final class CatalogProcedures {
  private CatalogProcedures() {}

  abstract static class CatalogProcedure extends BuiltInProcedure {
    CatalogProcedure(String name, Role requiredRole, String parametersJson) {
      super(name, requiredRole, parametersJson);
    }

    @Override
    final boolean changesCatalog() {
      return true;
    }
  }

  private static RecordKey createSystemKey(String key) {
    return RecordKey.of(Catalog.SYSTEM_PARTITION, key);
  }

  /** Stores the next version of a procedure, unless the latest one has the same definition. */
  static final class RegisterProcedure extends CatalogProcedure {
    private static final Pattern NAME = Pattern.compile("[a-z][a-z0-9_]{0,63}");
    private static final int MAX_DEFINITION_BYTES = 128 << 10;

    RegisterProcedure() {
      super(REGISTER_PROCEDURE, Role.ADMIN, "{\"definition\": \"object\"}");
    }

    @Override
    void checkArguments(Catalog catalog, Write write) {
      if (write.argsEnd - write.argsStart > MAX_DEFINITION_BYTES) {
        throw new InvalidFieldException(
            "args.definition", "exceeds " + MAX_DEFINITION_BYTES + " bytes");
      }
      ValueNode name = decodeArguments(write).getField("definition").getField("name");
      if (!NAME.matcher(name.getString()).matches() || find(name.getString()) != null) {
        throw name.createError("must match " + NAME + " and differ from the built-in procedures");
      }
    }

    @Override
    Execution execute(Catalog catalog, Write write, RecordReader reader) {
      ValueNode definition = decodeArguments(write).getField("definition");
      String name = definition.getField("name").getString();
      byte[] source = Values.fromJava(definition.value());
      ProcedureRecord latest = catalog.getProcedure(name, WriteRequest.LATEST_VERSION);
      if (latest != null && Arrays.equals(latest.definition(), source)) {
        return Execution.createSuccess(
            Outcome.APPLIED, createResult(name, latest.version()), new LinkedHashMap<>());
      }
      int version = latest == null ? 1 : latest.version() + 1;
      byte[] program = write.getProgram();
      Procedure.link(program);
      byte[] record =
          Values.fromJava(
              Map.of(
                  "name",
                  name,
                  "version",
                  version,
                  "definition",
                  Values.toJavaMap(source),
                  "program",
                  Values.toJavaMap(program)));
      // Every node decodes this record, and would stop if it could not.
      ProcedureRecord.decode(record);
      return Execution.createApplied(
          createResult(name, version), ProcedureRecord.createKey(name, version), record);
    }

    private static byte[] createResult(String name, int version) {
      return Values.fromJava(Map.of("name", name, "version", version));
    }
  }

  /** Adds or changes a site, and keeps the subscriptions of its replica set equal. */
  static final class PutSite extends CatalogProcedure {
    PutSite() {
      super(
          "put_site",
          Role.ADMIN,
          """
          {"site": %1$s, "replica_set": {"type": "partition", "access": "none", "optional": true},
           "subscriptions": {"type": "list", "max": 4096, "items": %1$s},
           "writable_partitions": {"type": "list", "max": 4096, "items": %1$s}}
          """
              .formatted("{\"type\": \"partition\", \"access\": \"none\"}"));
    }

    @Override
    void checkArguments(Catalog catalog, Write write) {
      ValueNode arguments = decodeArguments(write);
      for (String field : List.of("site", "replica_set")) {
        if (Catalog.HEADQUARTERS.equals(arguments.getField(field).value())) {
          throw arguments.getField(field).createError("must not be the reserved name 'hq'");
        }
      }
    }

    @Override
    Execution execute(Catalog catalog, Write write, RecordReader reader) {
      SiteRecord site = SiteRecord.decode(write.getArgs(), 0);
      SiteRecord previous = catalog.getSite(site.name());
      if (previous != null && !previous.replicaSet().equals(site.replicaSet())) {
        return Execution.createConflict(
            "replica_set_immutable",
            "site '" + site.name() + "' belongs to replica set '" + previous.replicaSet() + "'",
            Map.of("replica_set", previous.replicaSet()));
      }
      SequencedMap<RecordKey, byte @Nullable []> effects = new LinkedHashMap<>();
      if (previous == null || !Arrays.equals(previous.encode(), site.encode())) {
        effects.put(createSystemKey(Catalog.SITE_PREFIX + site.name()), site.encode());
      }
      for (SiteRecord member : catalog.getReplicaSetMembers(site.replicaSet())) {
        if (member.name().equals(site.name())
            || member.subscriptions().equals(site.subscriptions())) {
          continue;
        }
        if (previous == null) {
          return Execution.createConflict(
              "subscription_mismatch",
              "a site that joins replica set '"
                  + site.replicaSet()
                  + "' must have its subscriptions",
              Map.of("site", member.name()));
        }
        SiteRecord changed =
            new SiteRecord(
                member.name(),
                member.replicaSet(),
                site.subscriptions(),
                member.writablePartitions(),
                0);
        effects.put(createSystemKey(Catalog.SITE_PREFIX + member.name()), changed.encode());
      }
      return Execution.createSuccess(Outcome.APPLIED, null, effects);
    }
  }

  /** Removes a site. Its writes that commit afterwards are rejected as forbidden. */
  static final class RemoveSite extends CatalogProcedure {
    RemoveSite() {
      super("remove_site", Role.ADMIN, "{\"site\": \"name\"}");
    }

    @Override
    Execution execute(Catalog catalog, Write write, RecordReader reader) {
      String site = decodeArguments(write).getField("site").getString();
      return catalog.getSite(site) == null
          ? Execution.createConflict(
              "unknown_site", "site '" + site + "' is not registered", Map.of("site", site))
          : Execution.createApplied(null, createSystemKey(Catalog.SITE_PREFIX + site), null);
    }
  }

  /** Revokes a credential or a principal, or undoes that. */
  static final class SetRevocation extends CatalogProcedure {
    private final boolean isRevoked;

    SetRevocation(String name, boolean isRevoked) {
      super(
          name,
          Role.ADMIN,
          """
          {"credential_id": {"type": "name", "optional": true},
           "principal": {"type": "name", "optional": true}}
          """);
      this.isRevoked = isRevoked;
    }

    @Override
    void checkArguments(Catalog catalog, Write write) {
      ValueNode arguments = decodeArguments(write);
      if (arguments.getField("credential_id").isPresent()
          == arguments.getField("principal").isPresent()) {
        throw arguments.createError("must have exactly one of credential_id and principal");
      }
    }

    @Override
    Execution execute(Catalog catalog, Write write, RecordReader reader) {
      ValueNode arguments = decodeArguments(write);
      ValueNode principal = arguments.getField("principal");
      String key =
          principal.isPresent()
              ? Catalog.REVOKED_PRINCIPAL_PREFIX + principal.getString()
              : Catalog.REVOKED_CREDENTIAL_PREFIX + arguments.getField("credential_id").getString();
      byte[] record = Values.fromJava(Map.of("accept_time_millis", write.getAcceptTimeMillis()));
      return Execution.createApplied(null, createSystemKey(key), isRevoked ? record : null);
    }
  }
}
