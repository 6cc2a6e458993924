package io.oxbow.engine.builtin;

import io.oxbow.engine.catalog.Catalog;
import io.oxbow.engine.catalog.FeatureVersion;
import io.oxbow.engine.catalog.ProcedureRecord;
import io.oxbow.engine.catalog.Revocation;
import io.oxbow.engine.catalog.SiteRecord;
import io.oxbow.engine.catalog.VersionState;
import io.oxbow.engine.procedure.Procedure;
import io.oxbow.engine.record.Execution;
import io.oxbow.engine.record.Outcome;
import io.oxbow.engine.record.RecordKey;
import io.oxbow.engine.record.RecordReader;
import io.oxbow.engine.value.InvalidFieldException;
import io.oxbow.engine.value.Timestamps;
import io.oxbow.engine.value.ValueNode;
import io.oxbow.engine.value.Values;
import io.oxbow.engine.write.AcceptanceKey;
import io.oxbow.engine.write.Role;
import io.oxbow.engine.write.Write;
import io.oxbow.engine.write.WriteExtension;
import io.oxbow.engine.write.WriteFeature;
import io.oxbow.engine.write.WriteRequest;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.concurrent.TimeUnit;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The built-in procedures that change the {@link Catalog}'s procedures and revocations. */
final class CatalogProcedures {
  /** The names of procedures and indexes. */
  static final Pattern NAME = Pattern.compile("[a-z][a-z0-9_]{0,63}");

  private CatalogProcedures() {}

  /** A procedure that only an admin may call, and only at a commit node. */
  abstract static class CatalogProcedure extends BuiltInProcedure {
    CatalogProcedure(String name, String parametersJson) {
      super(name, Role.ADMIN, parametersJson);
    }

    /** Returns whether release 0.1.0 logged {@code write}, which must replay with its effects. */
    static boolean isVersion1(Write write) {
      return !write.hasFeature(WriteFeature.CUTOFFS);
    }

    @Override
    public final boolean changesCatalog() {
      return true;
    }
  }

  /**
   * Stores the next version of a procedure, unless the latest one has the same definition. The
   * version that it supersedes is closed, unless {@code keep_previous_open} is true. With {@code
   * compatible}, its pending writes are not listed.
   */
  static final class RegisterProcedure extends CatalogProcedure {
    private static final int MAX_DEFINITION_BYTES = 128 << 10;

    RegisterProcedure() {
      super(
          REGISTER_PROCEDURE,
          """
          {"definition": "object", "keep_previous_open": {"type": "bool", "optional": true},
           "compatible": {"type": "bool", "optional": true}}
          """);
    }

    @Override
    void checkArguments(Catalog catalog, Write write) {
      if (write.getArgsEnd() - write.getArgsStart() > MAX_DEFINITION_BYTES) {
        throw new InvalidFieldException(
            "args.definition", "exceeds " + MAX_DEFINITION_BYTES + " bytes");
      }
      ValueNode name = decodeArguments(write).getField("definition").getField("name");
      if (!NAME.matcher(name.getString()).matches()) {
        throw createNameError(name);
      }
    }

    /** A later release may add a built-in procedure, which must not change a stored verdict. */
    @Override
    public void checkRequest(Write write) {
      ValueNode name = decodeArguments(write).getField("definition").getField("name");
      if (find(name.getString()) != null) {
        throw createNameError(name);
      }
    }

    private static InvalidFieldException createNameError(ValueNode name) {
      return name.createError("must match " + NAME + " and differ from the built-in procedures");
    }

    @Override
    public Execution execute(Catalog catalog, Write write, RecordReader reader) {
      ValueNode arguments = decodeArguments(write);
      ValueNode definition = arguments.getField("definition");
      String name = definition.getField("name").getString();
      byte[] source = Values.fromJava(definition.value());
      ProcedureRecord latest = catalog.getProcedure(name, WriteRequest.LATEST_VERSION);
      if (latest != null && Arrays.equals(latest.definition(), source)) {
        return Execution.createSuccess(
            Outcome.APPLIED, createResult(name, latest.version()), new LinkedHashMap<>());
      }
      int version = latest == null ? 1 : latest.version() + 1;
      while (catalog.isVersionReserved(name, version)) {
        version++;
      }
      byte[] program = write.getProgram();
      Procedure procedure = Procedure.link(program);
      int featureVersion = FeatureVersion.getVersionOfProgram(procedure.getFormatVersion());
      if (!catalog.hasFeatureVersion(featureVersion)) {
        return FeatureVersion.createConflict(featureVersion, "procedure '" + name + "'");
      }
      Execution rejection =
          write.hasFeature(WriteFeature.CHECKED_REFERENCES)
              ? CatalogReferences.findMissingReference(catalog, name, procedure)
              : null;
      if (rejection != null) {
        return rejection;
      }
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
      SequencedMap<RecordKey, byte @Nullable []> effects = new LinkedHashMap<>();
      effects.put(ProcedureRecord.createKey(name, version), record);
      if (latest != null && !isVersion1(write) && catalog.isVersionOpen(name, latest.version())) {
        boolean isOpen = arguments.getField("keep_previous_open").withDefault(false).getBoolean();
        boolean isCompatible =
            !isOpen && arguments.getField("compatible").withDefault(false).getBoolean();
        if (isCompatible && !catalog.hasFeatureVersion(FeatureVersion.RELEASE_0_7)) {
          return FeatureVersion.createConflict(
              FeatureVersion.RELEASE_0_7, "a compatible version of procedure '" + name + "'");
        }
        effects.put(
            VersionState.createKey(name, latest.version()),
            isCompatible ? VersionState.encodeClosedCompatible() : VersionState.encode(isOpen));
      }
      return Execution.createSuccess(Outcome.APPLIED, createResult(name, version), effects);
    }

    private static byte[] createResult(String name, int version) {
      return Values.fromJava(Map.of("name", name, "version", version));
    }
  }

  /** Opens or closes a version of a procedure. */
  static final class SetVersionState extends CatalogProcedure {
    private final boolean isOpen;

    SetVersionState(String name, boolean isOpen) {
      super(
          name,
          """
          {"name": "name", "version": {"type": "int", "min": 1, "max": 2147483647}}
          """);
      this.isOpen = isOpen;
    }

    @Override
    public Execution execute(Catalog catalog, Write write, RecordReader reader) {
      ValueNode arguments = decodeArguments(write);
      String name = arguments.getField("name").getString();
      int version = (int) arguments.getField("version").getLong(1, Integer.MAX_VALUE);
      ProcedureRecord record = catalog.getProcedure(name, version);
      if (record == null) {
        return Execution.createConflict(
            Execution.UNKNOWN_PROCEDURE,
            "procedure '" + name + "' has no version " + version,
            Map.of());
      }
      if (catalog.isVersionOpen(name, version) == isOpen) {
        return Execution.NO_CHANGE;
      }
      // The latest version of a rule or a scheduled call would run whatever its state.
      boolean isClosable =
          write.hasFeature(WriteFeature.CLOSABLE_LATEST_VERSION)
              && record.procedure().getRule() == null
              && !record.procedure().isOnlyScheduled();
      boolean closesLatest = !isOpen && !catalog.isSuperseded(name, version);
      if (closesLatest && !isClosable) {
        return Execution.createConflict(
            "latest_version",
            "version "
                + version
                + " is the latest of procedure '"
                + name
                + "', and cannot be closed",
            Map.of());
      }
      return Execution.createApplied(
          null,
          VersionState.createKey(name, version),
          closesLatest ? VersionState.encodeClosedLatest() : VersionState.encode(isOpen));
    }
  }

  /** A procedure whose arguments name one credential or one principal. */
  abstract static class RevocationProcedure extends CatalogProcedure {
    RevocationProcedure(String name, String furtherParametersJson) {
      super(
          name,
          CredentialSelector.createParametersJson(
              furtherParametersJson + CredentialSelector.FORCE_PARAMETER_JSON));
    }

    @Override
    final boolean needsKnownCredential() {
      return true;
    }

    @Override
    final void checkArguments(Catalog catalog, Write write) {
      CredentialSelector.fromArguments(decodeArguments(write));
    }

    static String getRecordName(ValueNode arguments) {
      CredentialSelector selector = CredentialSelector.fromArguments(arguments);
      return (selector.isPrincipal()
              ? Catalog.REVOKED_PRINCIPAL_PREFIX
              : Catalog.REVOKED_CREDENTIAL_PREFIX)
          + selector.name();
    }
  }

  /** Revokes a credential or a principal. A repetition can reject more writes, never fewer. */
  static final class Revoke extends RevocationProcedure {
    private static final String REVOKED_NODE_PREFIX =
        Catalog.REVOKED_PRINCIPAL_PREFIX + Catalog.NODE_PRINCIPAL_PREFIX;

    Revoke() {
      super(
          "revoke",
          """
          "since": {"type": "timestamp", "optional": true},
          "all_pending_writes": {"type": "bool", "optional": true},
          """);
    }

    @Override
    public Execution execute(Catalog catalog, Write write, RecordReader reader) {
      ValueNode arguments = decodeArguments(write);
      String recordName = getRecordName(arguments);
      Revocation previous =
          Objects.requireNonNullElse(
              catalog.findRevocation(recordName),
              new Revocation(Catalog.OWN_CSN, Revocation.NO_TIME));
      boolean rejectsAll =
          isVersion1(write)
              || arguments.getField("all_pending_writes").withDefault(false).getBoolean();
      Revocation revocation =
          new Revocation(
              rejectsAll ? 0 : previous.cutoffCsn(),
              Math.min(previous.sinceMillis(), parseMillis(arguments.getField("since"))));
      SequencedMap<RecordKey, byte @Nullable []> effects = new LinkedHashMap<>();
      effects.put(Catalog.createKey(recordName), revocation.encode(write.getAcceptTimeMillis()));
      AcceptanceKey key = catalog.getAcceptanceKey();
      byte[] secret = write.findExtension(WriteExtension.SECRET);
      if (key != null && secret != null && secret.length > 0 && replacesAcceptanceKey(write)) {
        effects.put(Catalog.createKey(AcceptanceKey.RECORD_NAME), key.encodeSuccessor(secret));
      }
      SiteRecord site = findSiteOfMember(catalog, recordName);
      if (site != null && write.hasFeature(WriteFeature.LISTED_NODE_REVOCATIONS)) {
        effects.put(
            Catalog.createKey(Catalog.NODE_REVOCATION_PREFIX + site.replicaSet()),
            new Revocation(Catalog.OWN_CSN, Revocation.NO_TIME)
                .encode(write.getAcceptTimeMillis()));
      }
      return Execution.createSuccess(Outcome.APPLIED, null, effects);
    }

    /**
     * Returns the site whose node {@code recordName} revokes, or null. The revocation of a removed
     * node is routine, and implies no theft.
     */
    private static @Nullable SiteRecord findSiteOfMember(Catalog catalog, String recordName) {
      if (!recordName.startsWith(REVOKED_NODE_PREFIX)) {
        return null;
      }
      String node = recordName.substring(REVOKED_NODE_PREFIX.length());
      String siteName = catalog.findSiteOfNode(node);
      SiteRecord site = siteName == null ? null : catalog.getSite(siteName);
      return site != null && site.nodes().contains(node) ? site : null;
    }

    /** A revoked node's disk has the key. */
    boolean replacesAcceptanceKey(Write write) {
      return write.hasFeature(WriteFeature.REPLACED_ACCEPTANCE_KEYS)
          && !write.isRefusedCall()
          && getRecordName(decodeArguments(write)).startsWith(REVOKED_NODE_PREFIX);
    }

    private static long parseMillis(ValueNode timestamp) {
      if (!timestamp.isPresent()) {
        return Revocation.NO_TIME;
      }
      byte[] text = timestamp.getString().getBytes(StandardCharsets.UTF_8);
      return TimeUnit.NANOSECONDS.toMillis(Timestamps.parseNanos(text, 0, text.length));
    }
  }

  /** Ends a revocation. */
  static final class Reinstate extends RevocationProcedure {
    Reinstate() {
      super("reinstate", "");
    }

    @Override
    public Execution execute(Catalog catalog, Write write, RecordReader reader) {
      return Execution.createApplied(
          null, Catalog.createKey(getRecordName(decodeArguments(write))), null);
    }
  }
}
