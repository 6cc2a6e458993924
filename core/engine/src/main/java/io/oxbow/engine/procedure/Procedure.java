package io.oxbow.engine.procedure;

import io.oxbow.engine.expression.ConstantPool;
import io.oxbow.engine.expression.EvaluationException;
import io.oxbow.engine.expression.Expression;
import io.oxbow.engine.expression.ExpressionLinker;
import io.oxbow.engine.expression.Frame;
import io.oxbow.engine.value.Encoding;
import io.oxbow.engine.value.InvalidFieldException;
import io.oxbow.engine.value.ValueNode;
import io.oxbow.engine.value.ValueValidator;
import io.oxbow.engine.value.Values;
import io.oxbow.runtime.MalformedDataException;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A runnable procedure, linked from its <em>program</em>: the canonical map {@code {format,
 * parameters, variable_count, preconditions, body, role?, rule?, contested?,
 * observe_when_deferred?, run_after_revocation?, run_with_former_rights?, refuse_retry?, reselect?,
 * optional_indexes?, paths?}}. The parameters take the first slots, and the result or reason takes
 * the next one. Immutable and thread-safe.
 */
public final class Procedure {
  /** Covers the operators, their semantics and their metering, all of which decide verdicts. */
  public static final int FORMAT_VERSION = 7;

  /**
   * The last version that a site of release 0.6.0 can link. A program gets this one unless it needs
   * a later {@link ProgramFeature}.
   */
  public static final int PREVIOUS_FORMAT_VERSION = 5;

  public static final int MAX_PROGRAM_BYTES = 256 << 10;
  public static final int MAX_VARIABLES = 4096;

  /** The parameter of {@link #linkContested} that holds the predicted result. */
  public static final String PREDICTED = "predicted";

  /** The field of a definition and of a program for {@link #observesWhenDeferred}. */
  public static final String OBSERVE_WHEN_DEFERRED = "observe_when_deferred";

  /** The same for {@link #runsAfterRevocation}. */
  public static final String RUN_AFTER_REVOCATION = "run_after_revocation";

  /** The same for {@link #runsWithFormerRights}. */
  public static final String RUN_WITH_FORMER_RIGHTS = "run_with_former_rights";

  /** The same for {@link #refusesRetry}. */
  public static final String REFUSE_RETRY = "refuse_retry";

  /** The field that turns {@link #keepsRangeChoice} off. */
  public static final String RESELECT = "reselect";

  /** The field with the indexes that {@link #listRequiredIndexes} leaves out. */
  public static final String OPTIONAL_INDEXES = "optional_indexes";

  /** The field of a program with the definition's path of each statement, nested ones included. */
  public static final String PATHS = "paths";

  /** Leaves room for the catalog record around the program. */
  private static final int MAX_PROGRAM_DEPTH = Values.MAX_DEPTH - 4;

  private static final List<String> ROLES = List.of("scanner", "supervisor", "admin", "scheduler");

  private record Precondition(String field, String message, Expression condition) {}

  private final int formatVersion;
  private final boolean observesWhenDeferred;
  private final boolean runsAfterRevocation;
  private final boolean runsWithFormerRights;
  private final List<String> unretryableCodes;
  private final String role;
  private final boolean isOnlyScheduled;
  private final @Nullable RuleScope rule;
  private final ParameterList parameters;
  private final int outputSlot;
  private final Precondition[] preconditions;
  private final Statement[] body;
  private final ConstantPool constants;
  private final List<String> fieldNames;
  private final List<String> indexNames;
  private final List<String> computedIndexPrefixes;
  private final List<String> optionalIndexNames;
  private final List<String> paths;
  private final boolean keepsRangeChoice;
  private final boolean hasChooseStatement;
  private final Footprint footprint;
  private final @Nullable RangeTaint rangeTaint;
  private final @Nullable RangeUses rangeUses;
  private final @Nullable RangeSelections rangeSelections;
  private final byte @Nullable [] contestedProgram;

  private final byte[] encodedProgram;

  /** Linked on first use. Threads may race, since the result is the same. */
  private volatile @Nullable Procedure tracingCopy;

  private final List<byte[]> counterNames;

  private Procedure(byte[] encodedProgram, boolean isTracing) {
    this.encodedProgram = encodedProgram;
    ValueNode program = ValueNode.decode("program", encodedProgram);
    formatVersion = (int) program.getField("format").getLong(1, FORMAT_VERSION);
    observesWhenDeferred = parseFlag(program, OBSERVE_WHEN_DEFERRED);
    runsAfterRevocation = parseFlag(program, RUN_AFTER_REVOCATION);
    runsWithFormerRights = parseFlag(program, RUN_WITH_FORMER_RIGHTS);
    unretryableCodes = parseStrings(program, REFUSE_RETRY);
    optionalIndexNames = parseStrings(program, OPTIONAL_INDEXES);
    paths = parseStrings(program, PATHS);
    role = parseRole(program);
    isOnlyScheduled = role.equals("SCHEDULER");
    rule = RuleScope.parse(program);
    parameters = new ParameterList(program.getField("parameters"));
    outputSlot = parameters.getNames().size();
    ExpressionLinker linker =
        new ExpressionLinker(
            (int) program.getField("variable_count").getLong(outputSlot + 1L, MAX_VARIABLES),
            isTracing);
    preconditions =
        program.getField("preconditions").getElements().stream()
            .map(
                node ->
                    new Precondition(
                        node.getField("field").getString(),
                        node.getField("message").getString(),
                        linker.link(node.getField("check"))))
            .toArray(Precondition[]::new);
    body = Statement.linkBlock(program.getField("body"), linker, outputSlot);
    constants = linker.buildConstantPool();
    fieldNames = linker.getFieldNames();
    indexNames = linker.getIndexNames();
    computedIndexPrefixes = linker.getComputedIndexPrefixes();
    hasChooseStatement = Arrays.stream(body).anyMatch(Statement.Choosing.class::isInstance);
    keepsRangeChoice =
        linker.hasRangeRead() && !parseFlag(program, RESELECT) && !hasChooseStatement;
    counterNames = linker.getCounterNames().stream().map(Values::fromJava).toList();
    footprint = new Footprint(parameters, program.getField("body").value());
    rangeTaint = keepsRangeChoice ? new RangeTaint(program.getField("body").value()) : null;
    rangeUses =
        keepsRangeChoice ? new RangeUses(program.getField("body").value(), outputSlot) : null;
    rangeSelections =
        keepsRangeChoice ? new RangeSelections(program.getField("body").value(), outputSlot) : null;
    Object contested = program.getField("contested").value();
    contestedProgram = contested == null ? null : Values.fromJava(contested);
  }

  /** Links an untrusted program, or throws {@link MalformedDataException}. */
  public static Procedure link(byte[] program) {
    if (program.length > MAX_PROGRAM_BYTES) {
      throw new MalformedDataException("program exceeds " + MAX_PROGRAM_BYTES + " bytes");
    }
    ValueValidator.validate(program, 0, program.length, MAX_PROGRAM_DEPTH);
    try {
      return new Procedure(program, /* isTracing= */ false);
    } catch (InvalidFieldException e) {
      throw new MalformedDataException(String.valueOf(e.getMessage()), e);
    }
  }

  /** Creates a procedure that only checks its arguments, from their declarations in JSON. */
  public static Procedure createSignature(String parametersJson) {
    Map<String, ?> parameters = Values.toJavaMap(Values.fromJson(parametersJson));
    return link(
        Values.fromJava(
            Map.of(
                "format",
                FORMAT_VERSION,
                "parameters",
                parameters,
                "variable_count",
                parameters.size() + 1)));
  }

  /** Returns the role that a definition or a program requires of its callers. */
  public static String parseRole(ValueNode definition) {
    ValueNode role = definition.getField("role").withDefault(ROLES.getFirst());
    if (!ROLES.contains(role.getString())) {
      throw role.createError("must be one of " + ROLES);
    }
    return role.getString().toUpperCase(Locale.ROOT);
  }

  /** Returns the bool field {@code name} of a definition or a program, or false if it is absent. */
  public static boolean parseFlag(ValueNode definition, String name) {
    return definition.getField(name).withDefault(false).getBoolean();
  }

  /** Returns the list of strings in the field {@code name} of a definition or a program. */
  public static List<String> parseStrings(ValueNode definition, String name) {
    return definition.getField(name).getElements().stream().map(ValueNode::getString).toList();
  }

  /** Returns whether the exception of a call that was rejected with {@code code} has no retry. */
  public boolean refusesRetry(String code) {
    return unretryableCodes.contains(code) || unretryableCodes.contains("*");
  }

  public int getFormatVersion() {
    return formatVersion;
  }

  public boolean hasFeature(ProgramFeature feature) {
    return feature.isEnabledIn(formatVersion);
  }

  public boolean hasObservations() {
    return Arrays.stream(body).anyMatch(Statement.Observation.class::isInstance);
  }

  /** Returns whether a call may select only the records of range reads that its prediction did. */
  public boolean keepsRangeChoice() {
    return keepsRangeChoice;
  }

  /** Returns whether such a call may compute the written {@code key} from a range's records. */
  public boolean mayDeriveKey(String key) {
    return rangeTaint != null && rangeTaint.mayDeriveKey(key);
  }

  /** Returns whether such a call depends on no record of its ranges but the selected ones. */
  public boolean usesOnlySelectedRecords() {
    return rangeSelections != null && rangeSelections.usesOnlySelectedRecords();
  }

  /** Returns whether such a call uses more than the size of several different range reads. */
  public boolean usesRecordsOfSeveralReads() {
    return rangeSelections != null && rangeSelections.usesRecordsOfSeveralReads();
  }

  /** Returns whether a call can store a choice, of a range or by {@code choose}. */
  public boolean keepsChoice() {
    return keepsRangeChoice || hasChooseStatement;
  }

  /** Returns the indexes that the procedure names as constants. */
  public List<String> getIndexNames() {
    return indexNames;
  }

  /** Returns whether an index name that the procedure computes could be {@code name}. */
  public boolean mayComputeIndexName(String name) {
    return computedIndexPrefixes.stream().anyMatch(name::startsWith);
  }

  /** Returns those of {@link #getIndexNames} that must exist when the procedure is registered. */
  public List<String> listRequiredIndexes() {
    return indexNames.stream().filter(name -> !optionalIndexNames.contains(name)).toList();
  }

  public List<String> listScheduledProcedures() {
    return Statement.flattenBlock(body)
        .filter(Statement.Scheduling.class::isInstance)
        .map(statement -> ((Statement.Scheduling) statement).procedure())
        .toList();
  }

  /** Returns the definition's path of the statement that threw {@code error}, if it is known. */
  @SuppressWarnings("ReferenceEquality") // Equal statements can stand at different paths.
  public @Nullable String findPath(EvaluationException error) {
    long index =
        Statement.flattenBlock(body)
            .takeWhile(statement -> statement != error.getStatement())
            .count();
    return index < paths.size() && !paths.get((int) index).isEmpty()
        ? paths.get((int) index)
        : null;
  }

  /** Returns whether a node that defers a call still observes its view, which may lag. */
  public boolean observesWhenDeferred() {
    return observesWhenDeferred;
  }

  /** Returns whether a scheduled call runs although its principal has been revoked since. */
  public boolean runsAfterRevocation() {
    return runsAfterRevocation;
  }

  /** Returns whether a scheduled call keeps the write rights that its site has lost since. */
  public boolean runsWithFormerRights() {
    return runsWithFormerRights;
  }

  /** Returns the name of the required role's constant. */
  public String getRole() {
    return role;
  }

  /** Returns whether the role is {@code scheduler}, which no credential has. */
  public boolean isOnlyScheduled() {
    return isOnlyScheduled;
  }

  /** Returns the constant names of the fields that the procedure reads, sets or removes. */
  public List<String> getFieldNames() {
    return fieldNames;
  }

  /**
   * Returns a copy that reports to its frame's counter trace, and otherwise runs alike on the same
   * bound arguments.
   */
  public Procedure getTracingCopy() {
    Procedure copy = tracingCopy;
    if (copy == null) {
      copy = new Procedure(encodedProgram, /* isTracing= */ true);
      tracingCopy = copy;
    }
    return copy;
  }

  /**
   * Returns the encoded names of the fields that the program adds to, if this is a tracing copy.
   */
  public List<byte[]> getCounterNames() {
    return counterNames;
  }

  public Footprint getFootprint() {
    return footprint;
  }

  /**
   * Returns the definition's {@code contested} as a procedure, or null. It takes the same arguments
   * and {@link #PREDICTED}, and its result is {@code [partition, keys]}.
   */
  public @Nullable Procedure linkContested() {
    return contestedProgram == null ? null : link(contestedProgram);
  }

  /** Returns null unless this is a record rule, which no client can call. */
  public @Nullable RuleScope getRule() {
    return rule;
  }

  /**
   * Resets {@code frame} and binds the valid encoded value in {@code buffer[start, end)}. Throws
   * {@link InvalidFieldException} if it breaks a parameter's type or a precondition.
   */
  public void bindArguments(Frame frame, byte[] buffer, int start, int end) {
    frame.reset(constants);
    try {
      if (buffer[start] != Encoding.MAP) {
        throw new InvalidFieldException("", "must be an object");
      }
      parameters.bindSlots(frame, frame.appendEncoded(buffer, start, end));
      for (Precondition precondition : preconditions) {
        if (!precondition.condition().evaluateBoolean(frame)) {
          throw new InvalidFieldException(precondition.field(), precondition.message());
        }
      }
    } catch (InvalidFieldException e) {
      throw e.withParent("args");
    }
  }

  /** Resets {@code frame} and binds a stored record, or its head, to the first parameter. */
  public void bindRecord(Frame frame, byte[] row) {
    frame.reset(constants);
    frame.setSlot(0, frame.appendRecord(row));
  }

  /** Runs the body after {@link #bindArguments}. Only a malformed program ends in CONTINUE. */
  public Completion run(Frame frame) {
    return Statement.runBlock(body, frame);
  }

  /** Like {@link #run}, with one of the {@link #listPinnableSlots} pinned. */
  public Completion runPinned(Frame frame, PinnedVariable variable) {
    return Statement.runBlock(Statement.pinVariable(body, variable), frame);
  }

  /**
   * Returns, in order, the variables outside loops through which alone a call uses records of
   * ranges.
   */
  public List<Integer> listPinnableSlots() {
    return Statement.listAssignedSlots(body)
        .filter(slot -> rangeUses != null && rangeUses.isOnlySelector(slot))
        .distinct()
        .toList();
  }

  /** Returns the reference of the result or the reason after {@link #run}. */
  public int getOutput(Frame frame) {
    return frame.getSlot(outputSlot);
  }
}
