package io.oxbow.engine.acceptance;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.oxbow.engine.builtin.AuthorizeHistory;
import io.oxbow.engine.builtin.BuiltInProcedure;
import io.oxbow.engine.builtin.IndexProcedures;
import io.oxbow.engine.builtin.RecoverHistory;
import io.oxbow.engine.catalog.Catalog;
import io.oxbow.engine.catalog.FeatureVersion;
import io.oxbow.engine.catalog.ProcedureRecord;
import io.oxbow.engine.catalog.SiteRecord;
import io.oxbow.engine.compiler.ProcedureCompiler;
import io.oxbow.engine.executor.CutoffRule;
import io.oxbow.engine.expression.AbortException;
import io.oxbow.engine.procedure.Procedure;
import io.oxbow.engine.record.Execution;
import io.oxbow.engine.record.Outcome;
import io.oxbow.engine.transaction.NestedCall;
import io.oxbow.engine.transaction.Transaction;
import io.oxbow.engine.transaction.WriteContext;
import io.oxbow.engine.value.InvalidFieldException;
import io.oxbow.engine.value.ValueNode;
import io.oxbow.engine.value.Values;
import io.oxbow.engine.write.Caller;
import io.oxbow.engine.write.Role;
import io.oxbow.engine.write.SessionKey;
import io.oxbow.engine.write.Write;
import io.oxbow.engine.write.WriteExtension;
import io.oxbow.engine.write.WriteId;
import io.oxbow.engine.write.WriteLink;
import io.oxbow.engine.write.WriteRefusedException;
import io.oxbow.engine.write.WriteRefusedException.Kind;
import io.oxbow.engine.write.WriteRequest;
import io.oxbow.runtime.MalformedDataException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Turns requests into writes, or refuses them. An instance reuses its buffers and belongs to one
 * thread.
 *
 * <p>It reads no records. A partition that a write computes is checked when the write is executed,
 * so the accepting node also refuses a write whose execution {@link Execution#isForbidden}.
 */
public final class WriteValidator {

  private final WriteContext context = new WriteContext(/* isValidation= */ true);
  private final Transaction transaction = new Transaction(context);

  /** Returns whether {@code request} has expressions that are not compiled yet. */
  public static boolean needsCompilation(WriteRequest request) {
    String procedure = request.procedure();
    return request.program() == null
        && (procedure == null
            || procedure.equals(BuiltInProcedure.REGISTER_PROCEDURE)
            || procedure.equals(IndexProcedures.REGISTER_INDEX));
  }

  /**
   * Compiles the request's expressions. The first call loads cel-java, which takes about a second,
   * so a server makes it on a worker, and only for an admin. Thread-safe.
   */
  public static WriteRequest compile(WriteRequest request) throws WriteRefusedException {
    if (!needsCompilation(request)) {
      return request;
    }
    checkEncoding(request);
    try {
      return request.withProgram(
          switch (request.procedure()) {
            case null -> ProcedureCompiler.compileInline(ValueNode.decode("", request.args()));
            case IndexProcedures.REGISTER_INDEX ->
                ProcedureCompiler.compileIndex(
                    ValueNode.decode("args", request.args()).getField("fields"));
            default ->
                ProcedureCompiler.compileDefinition(
                    ValueNode.decode("args", request.args()).getField("definition"));
          });
    } catch (InvalidFieldException e) {
      throw WriteRefusedException.createFrom(e);
    }
  }

  /** Returns the evaluator steps of all checks so far. */
  public long getTotalCostSteps() {
    return transaction.getFrame().getTotalCostSteps();
  }

  /** Checks {@code request} as a node of {@code site} receives it, and resolves its version. */
  public Write validate(
      Catalog catalog, WriteRequest request, Caller caller, String site, long acceptTimeMillis)
      throws WriteRefusedException {
    return validate(catalog, request, caller, site, acceptTimeMillis, null);
  }

  /** Also applies {@code firstAcceptance}, on which a precondition may depend. */
  public Write validate(
      Catalog catalog,
      WriteRequest request,
      Caller caller,
      String site,
      long acceptTimeMillis,
      @Nullable FirstAcceptance firstAcceptance)
      throws WriteRefusedException {
    Function<WriteRequest, Write> createWrite =
        resolved -> {
          Write write = createWrite(catalog, resolved, caller, site, acceptTimeMillis);
          return firstAcceptance == null ? write : firstAcceptance.applyTo(write, catalog, caller);
        };
    WriteRequest clamped = checkRequest(catalog, request, caller, site, /* mayBeRevoked= */ false);
    String name = request.procedure();
    if (name == null) {
      checkRole(caller, Role.ADMIN);
      boolean isForMembers = site.equals(Catalog.HEADQUARTERS);
      return createWrite.apply(
          checkProgram(catalog, compile(clamped), isForMembers).withVersion(0));
    }
    if (isReserved(name)) {
      throw createForbidden("procedure '" + name + "' is reserved for nodes");
    }
    if (name.equals(AuthorizeHistory.NAME) || name.equals(RecoverHistory.NAME)) {
      throw createForbidden("procedure '" + name + "' was replaced by `oxbow admin confirm-gap`");
    }
    BuiltInProcedure builtIn = BuiltInProcedure.find(name);
    if (builtIn != null && request.version() == WriteRequest.LATEST_VERSION) {
      try {
        checkRole(caller, builtIn.getRequiredRole());
        // The members reject the registration of a procedure that a site could not link.
        boolean isForMembers = name.equals(BuiltInProcedure.REGISTER_PROCEDURE);
        Write write = createWrite.apply(checkProgram(catalog, compile(clamped), isForMembers));
        checkArguments(catalog, write, builtIn.getSignature(), builtIn, false);
        NestedCall call = builtIn.findNestedCall(catalog, write, _ -> null);
        if (call != null) {
          checkNestedCall(catalog, call);
        }
        return write;
      } catch (WriteRefusedException refusal) {
        // A fleet may have registered the name before a release added the built-in procedure.
        if (catalog.getProcedure(name, WriteRequest.LATEST_VERSION) == null) {
          throw refusal;
        }
      }
    }
    int firstVersion = firstAcceptance == null ? 0 : firstAcceptance.procedureVersion();
    boolean runsFirstVersion =
        request.version() == WriteRequest.LATEST_VERSION
            && firstVersion > 0
            && catalog.getProcedure(name, firstVersion) != null
            && catalog.isVersionOpen(name, firstVersion);
    WriteRequest resolved = runsFirstVersion ? clamped.withVersion(firstVersion) : clamped;
    Write write = validateStoredCall(catalog, name, resolved, caller, site, createWrite);
    if (firstAcceptance != null && firstAcceptance.losesInputs(catalog, write)) {
      // The copy would observe and choose again, and so could act on another record.
      throw createVersionClosed(name, findProcedure(catalog, name, firstVersion).version());
    }
    return write;
  }

  /** Validates a call for its pinned version, or else for the newest open one that accepts it. */
  private Write validateStoredCall(
      Catalog catalog,
      String name,
      WriteRequest request,
      Caller caller,
      String site,
      Function<WriteRequest, Write> createWrite)
      throws WriteRefusedException {
    ProcedureRecord record = findProcedure(catalog, name, request.version());
    try {
      return validateCall(catalog, record, request, caller, site, createWrite);
    } catch (WriteRefusedException refusal) {
      if (request.version() == WriteRequest.LATEST_VERSION) {
        for (ProcedureRecord older : listOpenVersions(catalog, name, record.version())) {
          try {
            return validateCall(catalog, older, request, caller, site, createWrite);
          } catch (WriteRefusedException _) {
            // The caller is told what the latest version expects.
          }
        }
      }
      throw refusal;
    }
  }

  /**
   * Returns a deferred write for a call that {@link #validate} refuses, so that the commit group
   * rejects it with {@code refusal} and lists it. Returns null unless the caller may write here and
   * the request is a well-formed call of a procedure, which need not be registered.
   *
   * @param mayBeRevoked whether a revoked caller's write is listed too
   * @param isOnlyCopy whether no other node holds the write. If false, the result is null for a
   *     partition that {@code site} never had a right to, since another site can accept that call.
   */
  public static @Nullable Write createRefusedCall(
      Catalog catalog,
      WriteRequest request,
      Caller caller,
      String site,
      long acceptTimeMillis,
      Execution refusal,
      boolean mayBeRevoked,
      boolean isOnlyCopy) {
    String name = request.procedure();
    if (!catalog.hasFeatureVersion(FeatureVersion.RELEASE_0_7)
        || name == null
        || isReserved(name)) {
      return null;
    }
    ProcedureRecord record = catalog.getProcedure(name, request.version());
    int lowestVersion = BuiltInProcedure.find(name) == null ? 1 : 0;
    int version = record == null ? Math.max(lowestVersion, request.version()) : record.version();
    try {
      WriteRequest resolved =
          checkRequest(catalog, request, caller, site, mayBeRevoked).withVersion(version);
      if (name.getBytes(UTF_8).length > SessionKey.MAX_NAME_BYTES) {
        return null;
      }
      Write write = createWrite(catalog, resolved, caller, site, acceptTimeMillis);
      return !isOnlyCopy
              && record != null
              && new WriteValidator().namesForeignPartition(catalog, write, record)
          ? null
          : write
              .withPrediction(Execution.DEFERRED)
              .withExtension(WriteExtension.REFUSAL, Objects.requireNonNull(refusal.getReason()));
    } catch (WriteRefusedException _) {
      return null;
    }
  }

  /**
   * Returns the newest open version that accepts the arguments of {@code call}, else the latest.
   */
  public static @Nullable ProcedureRecord selectVersion(Catalog catalog, Write call) {
    List<ProcedureRecord> open = listOpenVersions(catalog, call.getProcedure(), Integer.MAX_VALUE);
    if (open.size() == 1) {
      return open.getFirst();
    }
    for (ProcedureRecord record : open) {
      if (acceptsArguments(catalog, record, call)) {
        return record;
      }
    }
    return catalog.getProcedure(call.getProcedure(), WriteRequest.LATEST_VERSION);
  }

  public static boolean acceptsArguments(Catalog catalog, ProcedureRecord record, Write call) {
    try {
      new WriteValidator().checkArguments(catalog, call, record.procedure(), null, false);
      return true;
    } catch (WriteRefusedException _) {
      return false;
    }
  }

  /**
   * Returns the refusal of a write whose version was closed when a commit node validated it, or
   * null. This check follows that for a retry, which must get its first verdict.
   */
  public static @Nullable WriteRefusedException findClosedVersion(Catalog catalog, Write write) {
    // A refused call that was submitted gets a verdict instead.
    return catalog.getVersionState(write).cutoffCsn() <= write.getAcceptedCsn()
            && write.getPredictedOutcome() != Outcome.DEFERRED
        ? createVersionClosed(write.getProcedure(), write.getProcedureVersion())
        : null;
  }

  private Write validateCall(
      Catalog catalog,
      ProcedureRecord record,
      WriteRequest request,
      Caller caller,
      String site,
      Function<WriteRequest, Write> createWrite)
      throws WriteRefusedException {
    // A commit node checks a pinned version later; see findClosedVersion.
    boolean isCheckedLater =
        request.version() != WriteRequest.LATEST_VERSION && site.equals(Catalog.HEADQUARTERS);
    if (!isCheckedLater && !catalog.isVersionOpen(record.name(), record.version())) {
      throw createVersionClosed(record.name(), record.version());
    }
    try {
      record.checkCallable(/* isScheduled= */ false);
    } catch (InvalidFieldException e) {
      throw WriteRefusedException.createFrom(e);
    }
    checkRole(caller, record.requiredRole());
    Write write = createWrite.apply(request.withVersion(record.version()));
    checkArguments(catalog, write, record.procedure(), null, false);
    return write;
  }

  private boolean namesForeignPartition(Catalog catalog, Write write, ProcedureRecord record) {
    SiteRecord site = catalog.getAcceptingSite(write);
    context.reset(catalog, write);
    transaction.reset(catalog, site == null ? null : site.withRightsRemovedAfter(0), _ -> null);
    try {
      record
          .procedure()
          .bindArguments(
              transaction.getFrame(), write.getBuffer(), write.getArgsStart(), write.getArgsEnd());
      return false;
    } catch (InvalidFieldException e) {
      return e.isForbidden();
    } catch (AbortException _) {
      return false;
    }
  }

  /** Returns the open versions of {@code name} below {@code endVersion}, newest first. */
  private static List<ProcedureRecord> listOpenVersions(
      Catalog catalog, String name, int endVersion) {
    ProcedureRecord latest = catalog.getProcedure(name, WriteRequest.LATEST_VERSION);
    List<ProcedureRecord> open = new ArrayList<>();
    for (int version = latest == null ? 0 : Math.min(latest.version(), endVersion - 1);
        version > 0;
        version--) {
      ProcedureRecord record =
          catalog.isVersionOpen(name, version) ? catalog.getProcedure(name, version) : null;
      if (record != null) {
        open.add(record);
      }
    }
    return open;
  }

  /** Checks what no procedure decides, and clamps the acknowledged sequence. */
  private static WriteRequest checkRequest(
      Catalog catalog, WriteRequest request, Caller caller, String site, boolean mayBeRevoked)
      throws WriteRefusedException {
    checkCaller(catalog, caller, site);
    if (!mayBeRevoked && catalog.isRevoked(caller)) {
      throw createForbidden("the credential or its principal is revoked");
    }
    checkSession(request);
    checkEncoding(request);
    long acknowledged = Math.clamp(request.acknowledgedSequence(), 0, request.sequence() - 1);
    return acknowledged == request.acknowledgedSequence()
        ? request
        : request.withAcknowledgedSequence(acknowledged);
  }

  /**
   * Refuses a program that a node of the fleet may be unable to link.
   *
   * @param isForMembers whether only members link it, which run at least release 0.7.0
   */
  private static WriteRequest checkProgram(
      Catalog catalog, WriteRequest request, boolean isForMembers) throws WriteRefusedException {
    byte[] program = request.program();
    if (program == null || catalog.isUpgradeFinalized()) {
      return request;
    }
    try {
      int format =
          (int)
              ValueNode.decode("", program).getField("format").getLong(1, Procedure.FORMAT_VERSION);
      int version = FeatureVersion.getVersionOfProgram(format);
      if (!isForMembers || version > FeatureVersion.RELEASE_0_7) {
        FeatureVersion.requireVersion(catalog, version, "args", "program format " + format);
      }
      return request;
    } catch (InvalidFieldException e) {
      throw WriteRefusedException.createFrom(e);
    }
  }

  private static Write createWrite(
      Catalog catalog, WriteRequest request, Caller caller, String site, long acceptTimeMillis) {
    return Write.create(request, caller, site, acceptTimeMillis, catalog.getWriteFormatVersion());
  }

  private static boolean isReserved(String name) {
    return name.startsWith("_") && BuiltInProcedure.find(name) != null;
  }

  private static WriteRefusedException createVersionClosed(String name, int version) {
    return new WriteRefusedException(
        Kind.FORBIDDEN,
        Catalog.VERSION_CLOSED,
        "version",
        CutoffRule.describeClosedVersion(name, version));
  }

  private void checkNestedCall(Catalog catalog, NestedCall call) throws WriteRefusedException {
    ProcedureRecord record = catalog.getProcedure(call.write());
    BuiltInProcedure builtIn = record == null ? BuiltInProcedure.find(call.write()) : null;
    Procedure signature =
        record == null ? Objects.requireNonNull(builtIn).getSignature() : record.procedure();
    checkArguments(catalog, call.write(), signature, builtIn, call.overridesOwners());
  }

  private void checkArguments(
      Catalog catalog,
      Write write,
      Procedure procedure,
      @Nullable BuiltInProcedure builtIn,
      boolean overridesOwners)
      throws WriteRefusedException {
    context.reset(catalog, write);
    transaction.reset(catalog, catalog.getAcceptingSite(write), _ -> null);
    if (overridesOwners) {
      transaction.overrideOwners();
    }
    try {
      procedure.bindArguments(
          transaction.getFrame(), write.getBuffer(), write.getArgsStart(), write.getArgsEnd());
      if (builtIn != null) {
        builtIn.checkWrite(catalog, write);
        builtIn.checkRequest(write);
      }
    } catch (InvalidFieldException e) {
      throw WriteRefusedException.createFrom(e);
    } catch (AbortException e) {
      throw WriteRefusedException.createFrom(
          new InvalidFieldException("args", "cannot be checked: " + e.getMessage()));
    }
  }

  private static ProcedureRecord findProcedure(Catalog catalog, String name, int version)
      throws WriteRefusedException {
    ProcedureRecord record = catalog.getProcedure(name, version);
    if (record != null) {
      return record;
    }
    if (catalog.getProcedure(name, WriteRequest.LATEST_VERSION) == null
        && BuiltInProcedure.find(name) == null) {
      throw new WriteRefusedException(
          Kind.INVALID,
          Execution.UNKNOWN_PROCEDURE,
          "procedure",
          "procedure '%.64s' is not registered".formatted(name));
    }
    throw new WriteRefusedException(
        Kind.INVALID,
        Execution.UNKNOWN_PROCEDURE,
        "version",
        "procedure '" + name + "' has no version " + version);
  }

  private static void checkCaller(Catalog catalog, Caller caller, String site)
      throws WriteRefusedException {
    if (!SessionKey.isValidName(caller.principal())
        || !SessionKey.isValidName(caller.credentialId())) {
      throw createForbidden(
          "the credential's principal and id must each be " + SessionKey.NAME_DESCRIPTION);
    }
    if (!caller.isValidAt(site)) {
      throw createForbidden(
          "the credential is valid at site '"
              + String.join("', '", caller.sites())
              + "', not at '"
              + site
              + "'");
    }
    if (catalog.getSite(site) == null && !site.equals(Catalog.HEADQUARTERS)) {
      throw createForbidden("site '" + site + "' is not registered");
    }
  }

  private static void checkSession(WriteRequest request) throws WriteRefusedException {
    if (!SessionKey.isValidSession(request.session())) {
      throw WriteRefusedException.createFrom(
          new InvalidFieldException("session", "must be " + SessionKey.SESSION_DESCRIPTION));
    }
    long sequence = request.sequence();
    if (sequence < 1) {
      throw WriteRefusedException.createFrom(
          new InvalidFieldException("sequence", "must be at least 1"));
    }
    checkReferences("requires", request.requiredIds(), sequence);
    WriteLink link = request.link();
    if (link != null) {
      WriteId previous = link.previous();
      checkReferences("previous", previous == null ? List.of() : List.of(previous), sequence);
      checkReferences("skip", link.skipped(), sequence);
    }
    for (long required : request.requires()) {
      if (required < 1
          || required >= sequence
          || sequence - required > Write.MAX_REQUIRES_DISTANCE) {
        throw WriteRefusedException.createFrom(
            new InvalidFieldException(
                "requires",
                "has "
                    + required
                    + ", which is not among the "
                    + Write.MAX_REQUIRES_DISTANCE
                    + " sequences before "
                    + sequence));
      }
    }
  }

  private static void checkReferences(String field, List<WriteId> ids, long sequence)
      throws WriteRefusedException {
    for (WriteId id : ids) {
      if (!id.isValidBefore(sequence)) {
        throw WriteRefusedException.createFrom(
            new InvalidFieldException(
                field, "has " + id + ", which is not before sequence " + sequence));
      }
    }
  }

  private static void checkEncoding(WriteRequest request) throws WriteRefusedException {
    if (request.args().length > Write.MAX_ARGUMENT_BYTES) {
      throw new WriteRefusedException(
          Kind.TOO_LARGE,
          "too_large",
          "args",
          "args has "
              + request.args().length
              + " encoded bytes, above the limit of "
              + Write.MAX_ARGUMENT_BYTES);
    }
    try {
      Values.validate(request.args());
    } catch (MalformedDataException e) {
      throw WriteRefusedException.createFrom(
          new InvalidFieldException("args", "is malformed: " + e.getMessage()));
    }
  }

  private static void checkRole(Caller caller, Role requiredRole) throws WriteRefusedException {
    if (!caller.role().includes(requiredRole)) {
      throw createForbidden(requiredRole.describeRequirement());
    }
  }

  private static WriteRefusedException createForbidden(String message) {
    return new WriteRefusedException(Kind.FORBIDDEN, Execution.FORBIDDEN, null, message);
  }
}
