package io.oxbow.engine.compiler;

import dev.cel.common.types.CelKind;
import dev.cel.common.types.CelType;
import dev.cel.common.types.ListType;
import dev.cel.common.types.MapType;
import dev.cel.common.types.SimpleType;
import io.oxbow.engine.procedure.HoldingScope;
import io.oxbow.engine.procedure.InverseScope;
import io.oxbow.engine.procedure.Parameter;
import io.oxbow.engine.procedure.ParameterList;
import io.oxbow.engine.procedure.Procedure;
import io.oxbow.engine.procedure.ProgramFeature;
import io.oxbow.engine.procedure.RuleScope;
import io.oxbow.engine.value.ValueNode;
import io.oxbow.engine.value.Values;
import io.oxbow.runtime.MalformedDataException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Compiles a definition, as docs/developers/procedures.md describes it, to a {@link Procedure}'s
 * program. Errors are {@code InvalidFieldException}s that name the offending part. The static
 * methods are thread-safe.
 */
public final class ProcedureCompiler {
  private static final Pattern IDENTIFIER = Pattern.compile("[A-Za-z][A-Za-z0-9_]{0,63}");
  private static final List<Object> DEFAULT_REJECTION =
      List.of(
          "reject",
          "check_failed",
          ExpressionTranslator.createConstant(
              "the dependency check failed and no fallback applied"),
          ExpressionTranslator.createConstant(Map.of()));

  /** The variable that holds the value of {@code choose}. */
  private static final String CHOICE = "choice";

  private final Variables variables = new Variables();
  private final ExpressionCompiler expressions = new ExpressionCompiler(variables);
  private final RebindingCheck rebindings = new RebindingCheck(variables);
  private final StatementPaths paths;
  private final ValueNode definition;
  private final Scope parameterScope;
  private final int outputSlot;

  /** The variables of {@code observe}, which keep their values in every {@code retry_with}. */
  private final Map<String, Integer> observedSlots = new TreeMap<>();

  /** The parameters and the choice, which {@code let} sees. */
  private Scope inputScope = Scope.EMPTY;

  private ProcedureCompiler(ValueNode definition) {
    this.definition = definition;
    paths = new StatementPaths(definition);
    ValueNode declarations = definition.getField("parameters");
    ParameterList parameters = new ParameterList(declarations);
    Scope scope = Scope.EMPTY;
    for (String name : parameters.getNames()) {
      int slot = variables.allocateSlot();
      checkIdentifier(name, declarations.getField(name));
      scope = scope.withVariable(name, slot, getStaticType(parameters.getParameter(slot)));
    }
    parameterScope = scope;
    outputSlot = variables.allocateSlot();
  }

  public static byte[] compileDefinition(ValueNode definition) {
    definition.checkFieldNames(
        "name",
        "description",
        "role",
        "rule",
        InverseScope.FIELD,
        HoldingScope.FIELD,
        "parameters",
        "preconditions",
        "choose",
        "let",
        "observe",
        Procedure.OBSERVE_WHEN_DEFERRED,
        Procedure.RUN_AFTER_REVOCATION,
        Procedure.RUN_WITH_FORMER_RIGHTS,
        Procedure.REFUSE_RETRY,
        Procedure.RESELECT,
        Procedure.OPTIONAL_INDEXES,
        "check",
        "update",
        "merge",
        "contested");
    Procedure.parseRole(definition);
    Procedure.parseFlag(definition, Procedure.OBSERVE_WHEN_DEFERRED);
    Procedure.parseFlag(definition, Procedure.RUN_AFTER_REVOCATION);
    Procedure.parseFlag(definition, Procedure.RUN_WITH_FORMER_RIGHTS);
    Procedure.parseFlag(definition, Procedure.RESELECT);
    Procedure.parseStrings(definition, Procedure.REFUSE_RETRY);
    Procedure.parseStrings(definition, Procedure.OPTIONAL_INDEXES);
    RuleScope rule = RuleScope.parse(definition);
    InverseScope.parse(definition);
    HoldingScope.parse(definition);
    ProcedureCompiler compiler = new ProcedureCompiler(definition);
    if (rule != null && rule.parameters().contains(RuleScope.IS_REVERT)) {
      compiler.expressions.requireFeature(ProgramFeature.REVERT_PARAMETER);
    }
    if (rule != null && rule.audit() != null) {
      compiler.expressions.requireFeature(ProgramFeature.AUDITS);
    }
    if (rule == null || rule.guard() == null) {
      return compiler.compileProgram();
    }
    compiler.expressions.requireFeature(ProgramFeature.GUARDS);
    byte[] program = compiler.compileProgram();
    Procedure guard = Procedure.link(program);
    if (guard.getFootprint().getTargets().iterator().hasNext()
        || !guard.listScheduledProcedures().isEmpty()) {
      throw definition
          .getField("rule")
          .createError("has guard, so it cannot put, delete or schedule");
    }
    return program;
  }

  public static byte[] compileInline(ValueNode body) {
    body.checkFieldNames("let", "check", "update", "merge");
    return new ProcedureCompiler(body).compileProgram();
  }

  /**
   * Compiles a program whose result lists the {@code fields} of its one argument, {@code value}.
   */
  public static byte[] compileIndex(ValueNode fields) {
    ProcedureCompiler compiler =
        new ProcedureCompiler(fields.withValue(Map.of("parameters", Map.of("value", "object"))));
    List<Object> values =
        fields.getElements().stream()
            .map(field -> compiler.expressions.compileIndexField(field, compiler.parameterScope))
            .toList();
    return compiler.compileListResult(values);
  }

  private byte[] compileProgram() {
    List<?> preconditions =
        definition.getField("preconditions").getElements().stream()
            .map(this::compilePrecondition)
            .toList();
    List<Object> body = new ArrayList<>();
    inputScope = compileChoose(body);
    Scope scope = compileObserve(compileLet(definition.getField("let"), inputScope, body), body);
    compileAttempt(scope, "applied", body);
    for (ValueNode fallback : definition.getField("merge").getElements()) {
      fallback.checkFieldNames("for", "in", "let", "check", "update", "retry_with", "reject");
      if (fallback.hasField("for") || fallback.hasField("in")) {
        body.add(compileLoop(fallback, scope, loopScope -> compileFallback(fallback, loopScope)));
      } else {
        body.addAll(compileFallback(fallback, scope));
      }
    }
    body.add(DEFAULT_REJECTION);
    rebindings.checkBindings();
    return encodeProgram(preconditions, body, paths.listPaths(body));
  }

  /** Returns the parameters, with the variable of {@code choose} if the definition has that. */
  private Scope compileChoose(List<Object> block) {
    ValueNode choose = definition.getField("choose");
    if (!choose.isPresent()) {
      return parameterScope;
    }
    choose.checkFieldNames("let", "value");
    if (definition.hasField("rule")
        || definition.hasField(Procedure.RESELECT)
        || parameterScope.variables().containsKey(CHOICE)) {
      throw choose.createError("cannot be used with rule, reselect or a parameter named choice");
    }
    expressions.requireFeature(ProgramFeature.EXPLICIT_CHOICES);
    List<Object> steps = new ArrayList<>();
    Object value =
        compileValue(choose, "value", compileLet(choose.getField("let"), parameterScope, steps));
    int slot = variables.allocateSlot();
    block.add(paths.addStatement(choose.getField("value"), List.of("choose", slot, steps, value)));
    return parameterScope.withVariable(CHOICE, slot, SimpleType.DYN);
  }

  private byte[] encodeProgram(List<?> preconditions, List<?> body, List<String> statementPaths) {
    Map<String, Object> fields =
        new TreeMap<>(
            Map.of(
                "format",
                expressions.getFormatVersion(),
                "parameters",
                valueOrEmpty(definition.getField("parameters")),
                "variable_count",
                variables.getSlotCount(),
                "preconditions",
                preconditions,
                "body",
                body));
    for (String name :
        List.of(
            "role",
            "rule",
            Procedure.OBSERVE_WHEN_DEFERRED,
            Procedure.RUN_AFTER_REVOCATION,
            Procedure.RUN_WITH_FORMER_RIGHTS,
            Procedure.REFUSE_RETRY,
            Procedure.RESELECT,
            Procedure.OPTIONAL_INDEXES)) {
      fields.compute(name, (_, _) -> definition.getField(name).value());
    }
    if (definition.hasField("contested")) {
      fields.put("contested", Values.toJavaMap(compileContested()));
    }
    try {
      byte[] program = Values.fromJava(fields);
      if (!statementPaths.isEmpty()) {
        fields.put(Procedure.PATHS, statementPaths);
        byte[] withPaths = Values.fromJava(fields);
        // The paths must not make a definition too large that fits without them.
        program = withPaths.length > Procedure.MAX_PROGRAM_BYTES ? program : withPaths;
      }
      Procedure.link(program);
      return program;
    } catch (MalformedDataException e) {
      throw definition.createError("compiles to a program beyond the limits: " + e.getMessage());
    }
  }

  /**
   * Compiles the program of {@link Procedure#linkContested}, which no execution of a write runs.
   */
  private byte[] compileContested() {
    ValueNode contested = definition.getField("contested");
    contested.checkFieldNames("partition", "keys");
    Map<String, @Nullable Object> parameters = new TreeMap<>();
    definition
        .getField("parameters")
        .getFields()
        .forEach((name, type) -> parameters.put(name, type.value()));
    if (parameters.put(Procedure.PREDICTED, Map.of("type", "any", "optional", true)) != null) {
      throw contested.createError("cannot be used with a parameter named " + Procedure.PREDICTED);
    }
    ProcedureCompiler compiler =
        new ProcedureCompiler(contested.withValue(Map.of("parameters", parameters)));
    return compiler.compileListResult(
        List.of(
            compiler.expressions.compileStateless(
                contested.getField("partition"), compiler.parameterScope, CelKind.STRING),
            compiler.expressions.compileStateless(
                contested.getField("keys"), compiler.parameterScope, CelKind.LIST)));
  }

  private byte[] compileListResult(List<Object> elements) {
    Object result = ExpressionTranslator.createOperation("list", elements);
    return encodeProgram(
        List.of(), List.of(List.of("set", outputSlot, result), List.of("applied")), List.of());
  }

  private Object compilePrecondition(ValueNode precondition) {
    precondition.checkFieldNames("field", "check", "message");
    return Map.of(
        "field", precondition.getField("field").getString(),
        "message", precondition.getField("message").getString(),
        "check",
            expressions.compileStateless(
                precondition.getField("check"), parameterScope, CelKind.BOOL));
  }

  /** A stored observation is untrusted, so its variable has no static type. */
  private Scope compileObserve(Scope letScope, List<Object> block) {
    for (ValueNode bindings : listBindings(definition.getField("observe"))) {
      Scope scope = addObservedVariables(letScope);
      for (Map.Entry<String, ValueNode> binding : bindings.getFields().entrySet()) {
        checkIdentifier(binding.getKey(), binding.getValue());
        Object value = expressions.compileTemplate(binding.getValue(), scope).code();
        int slot = variables.allocateSlot();
        block.add(paths.addStatement(binding.getValue(), List.of("observe", slot, value)));
        observedSlots.put(binding.getKey(), slot);
      }
    }
    return addObservedVariables(letScope);
  }

  private Scope addObservedVariables(Scope letScope) {
    Scope scope = letScope;
    for (Map.Entry<String, Integer> variable : observedSlots.entrySet()) {
      scope = scope.withVariable(variable.getKey(), variable.getValue(), SimpleType.DYN);
    }
    return scope;
  }

  /** Appends the definition's check and update to {@code block}. */
  private void compileAttempt(Scope scope, String outcome, List<Object> block) {
    List<Object> update = compileSteps(definition.getField("update"), scope);
    update.add(List.of(outcome));
    block.addAll(guardBlock(definition.getField("check"), scope, update));
  }

  private List<Object> compileFallback(ValueNode fallback, Scope outerScope) {
    if (List.of("update", "retry_with", "reject").stream().filter(fallback::hasField).count()
        != 1) {
      throw fallback.createError("must have exactly one of update, retry_with and reject");
    }
    List<Object> block = new ArrayList<>();
    Scope scope = compileLet(fallback.getField("let"), outerScope, block);
    List<Object> action = new ArrayList<>();
    if (fallback.hasField("update")) {
      action.addAll(compileSteps(fallback.getField("update"), scope));
      action.add(List.of("merged"));
    } else if (fallback.hasField("reject")) {
      ValueNode rejection = fallback.getField("reject");
      action.add(paths.addStatement(rejection, compileRejection(rejection, scope)));
    } else {
      ValueNode replacements = fallback.getField("retry_with");
      replacements.checkFieldNames(parameterScope.variables().keySet().toArray(String[]::new));
      Scope arguments = compileBindings(replacements, scope, inputScope, action);
      Scope letScope = compileLet(definition.getField("let"), arguments, action);
      compileAttempt(addObservedVariables(letScope), "merged", action);
    }
    block.addAll(guardBlock(fallback.getField("check"), scope, action));
    return block;
  }

  private List<Object> guardBlock(ValueNode check, Scope scope, List<Object> block) {
    if (!check.isPresent()) {
      return block;
    }
    Object condition = expressions.compileTyped(check, scope, CelKind.BOOL);
    return List.of(paths.addStatement(check, List.of("if", condition, block, List.of())));
  }

  /** Compiles one object of bindings, or a list of them in which each sees the earlier ones. */
  private Scope compileLet(ValueNode let, Scope outerScope, List<Object> block) {
    Scope scope = outerScope;
    for (ValueNode bindings : listBindings(let)) {
      scope = compileBindings(bindings, scope, scope, block);
    }
    return scope;
  }

  /**
   * Returns the variables of {@code observe}, in the order in which a write stores their values.
   */
  public static List<String> listObservedNames(ValueNode definition) {
    return listBindings(definition.getField("observe")).stream()
        .flatMap(bindings -> bindings.getFields().keySet().stream())
        .toList();
  }

  private static List<ValueNode> listBindings(ValueNode let) {
    return let.value() instanceof Map ? List.of(let) : let.getElements();
  }

  /** Evaluates {@code bindings} in {@code source}, and returns {@code target} with them added. */
  private Scope compileBindings(
      ValueNode bindings, Scope source, Scope target, List<Object> block) {
    Scope scope = target;
    for (Map.Entry<String, ValueNode> binding : bindings.getFields().entrySet()) {
      ValueNode template = binding.getValue();
      checkIdentifier(binding.getKey(), template);
      ExpressionCompiler.Compiled value =
          rebindings.compileBinding(
              binding.getKey(),
              template,
              source,
              () -> expressions.compileTemplate(template, source));
      int slot = variables.allocateSlot();
      block.add(paths.addStatement(template, List.of("set", slot, value.code())));
      scope = scope.withVariable(binding.getKey(), slot, value.type());
    }
    return scope;
  }

  private Object compileLoop(
      ValueNode loop, Scope scope, Function<Scope, List<Object>> bodyCompiler) {
    String name = loop.getField("for").getString();
    checkIdentifier(name, loop.getField("for"));
    Object range = compileValue(loop, "in", scope);
    int slot = variables.allocateSlot();
    List<Object> body = bodyCompiler.apply(scope.withVariable(name, slot, SimpleType.DYN));
    return paths.addStatement(loop.getField("in"), List.of("for", slot, range, body));
  }

  private List<Object> compileSteps(ValueNode steps, Scope outerScope) {
    List<Object> block = new ArrayList<>();
    Scope scope = outerScope;
    for (ValueNode step : steps.getElements()) {
      if (step.hasField("let")) {
        step.checkFieldNames("let");
        scope = compileLet(step.getField("let"), scope, block);
      } else {
        Object statement = compileStep(step, scope);
        // The field that names the step. A loop has noted its own path.
        String kind = step.hasField("if") ? "if" : step.getFields().keySet().iterator().next();
        block.add(paths.addStatement(step.getField(kind), statement));
      }
    }
    return block;
  }

  private Object compileStep(ValueNode step, Scope scope) {
    if (step.hasField("if")) {
      step.checkFieldNames("if", "then", "else");
      return List.of(
          "if",
          expressions.compileTyped(step.getField("if"), scope, CelKind.BOOL),
          rebindings.compileBlock(
              /* isLoop= */ false, () -> compileSteps(step.getField("then"), scope)),
          rebindings.compileBlock(
              /* isLoop= */ false, () -> compileSteps(step.getField("else"), scope)));
    }
    if (step.hasField("for")) {
      step.checkFieldNames("for", "in", "do");
      return compileLoop(
          step,
          scope,
          loopScope ->
              rebindings.compileBlock(
                  /* isLoop= */ true, () -> compileSteps(step.getField("do"), loopScope)));
    }
    Map<String, ValueNode> fields = step.getFields();
    String kind = fields.size() == 1 ? fields.keySet().iterator().next() : "";
    ValueNode operand = step.getField(kind);
    return switch (kind) {
      case "put" -> {
        operand.checkFieldNames("partition", "key", "value");
        yield List.of(
            kind,
            compileString(operand, "partition", scope),
            compileString(operand, "key", scope),
            compileValue(operand, "value", scope));
      }
      case "delete" -> {
        operand.checkFieldNames("partition", "key");
        yield List.of(
            kind, compileString(operand, "partition", scope), compileString(operand, "key", scope));
      }
      case "result" -> List.of("set", outputSlot, compileValue(step, kind, scope));
      case "reject" -> compileRejection(operand, scope);
      case "exception" -> {
        operand.checkFieldNames("code", "message", "details", "site");
        List<Object> operands = compileReason(operand, scope);
        operands.add(
            expressions.compileTyped(
                operand.getField("site").withDefault("site()"), scope, CelKind.STRING));
        yield ExpressionTranslator.createOperation(kind, operands);
      }
      case "schedule" -> compileSchedule(operand, scope);
      default ->
          throw step.createError(
              "must be one step: let, put, delete, if, for, result, reject, exception or schedule");
    };
  }

  private Object compileSchedule(ValueNode call, Scope scope) {
    call.checkFieldNames("procedure", "args", "at", "after_seal_of");
    if (call.hasField("at") == call.hasField("after_seal_of")) {
      throw call.createError("must have exactly one of at and after_seal_of");
    }
    String procedure = call.getField("procedure").getString();
    checkIdentifier(procedure, call.getField("procedure"));
    return List.of(
        call.hasField("at") ? "schedule_at" : "schedule_after_seal",
        procedure,
        compileValue(call, "args", scope),
        compileString(call, call.hasField("at") ? "at" : "after_seal_of", scope));
  }

  private Object compileRejection(ValueNode rejection, Scope scope) {
    rejection.checkFieldNames("code", "message", "details");
    return ExpressionTranslator.createOperation("reject", compileReason(rejection, scope));
  }

  /** Returns the operands for the code, the message and the details. */
  private List<Object> compileReason(ValueNode reason, Scope scope) {
    String code = reason.getField("code").getString();
    checkIdentifier(code, reason.getField("code"));
    return new ArrayList<>(
        List.of(
            code,
            expressions.compileMessage(reason.getField("message").withDefault(code), scope),
            expressions
                .compileTemplate(reason.getField("details").withDefault(Map.of()), scope)
                .code()));
  }

  private Object compileString(ValueNode parent, String field, Scope scope) {
    return expressions.compileTyped(parent.getField(field), scope, CelKind.STRING);
  }

  private Object compileValue(ValueNode parent, String field, Scope scope) {
    ValueNode template = parent.getField(field);
    if (!template.isPresent()) {
      throw template.createError("is required");
    }
    return expressions.compileTemplate(template, scope).code();
  }

  private static Object valueOrEmpty(ValueNode node) {
    Object value = node.value();
    return value == null ? Map.of() : value;
  }

  private static void checkIdentifier(String name, ValueNode location) {
    if (!IDENTIFIER.matcher(name).matches()) {
      throw location.createError("needs a name that matches " + IDENTIFIER);
    }
  }

  private static CelType getStaticType(Parameter parameter) {
    if (parameter.isOptional()) {
      return SimpleType.DYN;
    }
    return switch (parameter.getType()) {
      case ANY -> SimpleType.DYN;
      case BOOL -> SimpleType.BOOL;
      case INT -> SimpleType.INT;
      case STRING, NAME, PARTITION, SITE, TIMESTAMP -> SimpleType.STRING;
      case LIST -> ListType.create(SimpleType.DYN);
      case OBJECT -> MapType.create(SimpleType.STRING, SimpleType.DYN);
    };
  }
}
