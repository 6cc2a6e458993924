package io.oxbow.engine.compiler;

import dev.cel.common.ast.CelConstant;
import dev.cel.common.ast.CelExpr;
import dev.cel.common.ast.CelExpr.CelCall;
import dev.cel.common.ast.CelExpr.CelComprehension;
import dev.cel.common.ast.CelExpr.ExprKind.Kind;
import dev.cel.common.types.SimpleType;
import io.oxbow.engine.procedure.ProgramFeature;
import io.oxbow.engine.value.InvalidFieldException;
import io.oxbow.engine.value.ValueNode;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Translates one checked CEL tree to the stored form, and refuses what is outside the subset. */
final class ExpressionTranslator {
  private final ValueNode source;
  private final Inputs inputs;
  private final Variables variables;
  private final Consumer<ProgramFeature> requireFeature;

  ExpressionTranslator(
      ValueNode source,
      Inputs inputs,
      Variables variables,
      Consumer<ProgramFeature> requireFeature) {
    this.source = source;
    this.inputs = inputs;
    this.variables = variables;
    this.requireFeature = requireFeature;
  }

  static Object createConstant(@Nullable Object value) {
    return Arrays.asList("const", value);
  }

  static Object createOperation(String operator, List<Object> operands) {
    List<Object> operation = new ArrayList<>(operands);
    operation.addFirst(operator);
    return operation;
  }

  Object translate(CelExpr expression, Scope scope) {
    return switch (expression.getKind()) {
      case CONSTANT -> translateConstant(expression.constant());
      case IDENT -> {
        Scope.Variable variable = scope.variables().get(expression.ident().name());
        if (variable == null) {
          throw createUnsupportedError("the identifier '" + expression.ident().name() + "'");
        }
        variables.addUse(variable.slot());
        yield variable.slot();
      }
      case SELECT ->
          List.of(
              expression.select().testOnly() ? "has" : "index",
              translate(expression.select().operand(), scope),
              createConstant(expression.select().field()));
      case CALL -> translateCall(expression.call(), scope);
      case LIST -> createOperation("list", translateAll(expression.list().elements(), scope));
      case MAP -> translateMap(expression.map(), scope);
      case COMPREHENSION -> translateComprehension(expression.comprehension(), scope);
      case STRUCT, NOT_SET -> throw createUnsupportedError("a message literal");
    };
  }

  private Object translateConstant(CelConstant constant) {
    return switch (constant.getKind()) {
      case NULL_VALUE -> createConstant(null);
      case BOOLEAN_VALUE -> createConstant(constant.booleanValue());
      case INT64_VALUE -> createConstant(constant.int64Value());
      case STRING_VALUE -> createConstant(constant.stringValue());
      default -> throw createUnsupportedError("a double, uint or bytes literal");
    };
  }

  private List<Object> translateAll(List<CelExpr> expressions, Scope scope) {
    List<Object> translated = new ArrayList<>();
    expressions.forEach(expression -> translated.add(translate(expression, scope)));
    return translated;
  }

  private Object translateCall(CelCall call, Scope scope) {
    List<Object> operands = translateAll(call.target().stream().toList(), scope);
    operands.addAll(translateAll(call.args(), scope));
    String name = call.function();
    inputs.checkCall(source, name);
    return switch (name) {
      case "dyn" -> operands.getFirst();
      case "-_" -> List.of("-", createConstant(0), operands.getFirst());
      case "!_" -> createOperation("not", operands);
      case "_?_:_" -> createOperation("?", operands);
      case "_[_]" -> createOperation("index", operands);
      case "@in" -> createOperation("in", operands);
      case "startsWith" -> createOperation("starts_with", operands);
      case "endsWith" -> createOperation("ends_with", operands);
      case "_+_", "_&&_", "_||_" -> flattenChain(name.replace("_", ""), operands);
      case "_-_", "_*_", "_/_", "_%_", "_==_", "_!=_", "_<_", "_<=_", "_>_", "_>=_" ->
          createOperation(name.replace("_", ""), operands);
      case "lookup_range" -> {
        requireFeature.accept(ProgramFeature.INDEX_RANGES);
        yield createOperation(name, operands);
      }
      case "is_earlier_write" -> {
        requireFeature.accept(ProgramFeature.EARLIER_WRITES);
        yield createOperation(name, operands);
      }
      case "digest" -> {
        requireFeature.accept(ProgramFeature.DIGESTS);
        yield createOperation(name, operands);
      }
      case "find_restriction" -> {
        requireFeature.accept(ProgramFeature.GUARDS);
        yield createOperation(name, operands);
      }
      case "is_name", "is_partition", "was_deleted" -> {
        requireFeature.accept(ProgramFeature.RULE_FUNCTIONS);
        yield createOperation(name, operands);
      }
      case "contains",
          "size",
          "string",
          "int",
          "min",
          "max",
          "read",
          "scan",
          "lookup",
          "first_gap",
          "get_field",
          "set_field",
          "remove_fields",
          "overlapping",
          "principal",
          "site",
          "first_site",
          "role",
          "write_id",
          "is_observed",
          "is_retry",
          "accept_time",
          "epoch_nanos",
          "utc_days" ->
          createOperation(name, operands);
      default -> throw createUnsupportedError("the function '" + name + "'");
    };
  }

  /** Merges {@code (a op b) op c} into one node, which keeps the order of evaluation. */
  private static Object flattenChain(String operator, List<Object> operands) {
    if (operands.getFirst() instanceof List<?> left && left.getFirst().equals(operator)) {
      List<Object> chain = new ArrayList<>(left);
      chain.addAll(operands.subList(1, operands.size()));
      return chain;
    }
    return createOperation(operator, operands);
  }

  /** Distinct constant keys, the usual case, are sorted now instead of in every execution. */
  private Object translateMap(CelExpr.CelMap map, Scope scope) {
    Map<String, Object> fields = new TreeMap<>();
    List<Object> operands = new ArrayList<>();
    for (CelExpr.CelMap.Entry entry : map.entries()) {
      operands.add(translate(entry.key(), scope));
      operands.add(translate(entry.value(), scope));
      if (entry.key().getKind() == Kind.CONSTANT) {
        if (entry.key().constant().getKind() != CelConstant.Kind.STRING_VALUE) {
          throw createUnsupportedError("a map key that is not a string");
        }
        fields.put(entry.key().constant().stringValue(), operands.getLast());
      }
    }
    return fields.size() == map.entries().size()
        ? List.of("record", fields)
        : createOperation("map", operands);
  }

  /** Recognizes a standard macro by the loop step that the parser expanded it to. */
  private Object translateComprehension(CelComprehension loop, Scope scope) {
    int slot = variables.allocateSlot();
    Object range = translate(loop.iterRange(), scope);
    Scope body = scope.withVariable(loop.iterVar(), slot, SimpleType.DYN);
    CelCall step = loop.loopStep().call();
    if (step.function().equals("_&&_") || step.function().equals("_||_")) {
      String quantifier = step.function().equals("_&&_") ? "all" : "exists";
      return List.of(quantifier, slot, range, translate(step.args().get(1), body));
    }
    // The others are "accumulator + addend" or "predicate ? accumulator + addend : accumulator".
    boolean hasPredicate = step.function().equals("_?_:_");
    Object predicate = hasPredicate ? translate(step.args().get(0), body) : createConstant(true);
    CelExpr addend = (hasPredicate ? step.args().get(1).call() : step).args().get(1);
    if (addend.getKind() == Kind.LIST) {
      return List.of(
          "collect", slot, range, predicate, translate(addend.list().elements().getFirst(), body));
    }
    Object matches = List.of("collect", slot, range, predicate, createConstant(null));
    return List.of("==", List.of("size", matches), createConstant(1));
  }

  private InvalidFieldException createUnsupportedError(String feature) {
    return source.createError("uses " + feature + ", which is outside the supported CEL subset");
  }
}
