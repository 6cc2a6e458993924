package io.oxbow.engine.compiler;

import static io.oxbow.engine.compiler.ExpressionTranslator.createConstant;
import static io.oxbow.engine.compiler.ExpressionTranslator.createOperation;

import dev.cel.common.CelAbstractSyntaxTree;
import dev.cel.common.types.CelKind;
import dev.cel.common.types.CelType;
import dev.cel.common.types.SimpleType;
import io.oxbow.engine.procedure.Procedure;
import io.oxbow.engine.procedure.ProgramFeature;
import io.oxbow.engine.value.ValueNode;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Compiles the expressions and templates of one definition. */
final class ExpressionCompiler {
  /** Bounds the time that one definition can take to compile. */
  private static final int MAX_EXPRESSIONS = 2000;

  private static final Pattern PLACEHOLDER = Pattern.compile("\\$\\{([^}]*)}");

  /** An expression in the stored form, with its static type. */
  record Compiled(Object code, CelType type) {}

  private final Variables variables;
  private int expressionCount;
  private int formatVersion = Procedure.PREVIOUS_FORMAT_VERSION;

  ExpressionCompiler(Variables variables) {
    this.variables = variables;
  }

  void requireFeature(ProgramFeature feature) {
    formatVersion = Math.max(formatVersion, feature.getFirstVersion());
  }

  /** Returns the lowest format version that has every required feature. */
  int getFormatVersion() {
    return formatVersion;
  }

  /** Compiles CEL text whose type must be {@code expected}, or only known at run time. */
  Object compileTyped(ValueNode source, Scope scope, CelKind expected) {
    return checkType(source, compileText(source, scope, Inputs.ALL), expected);
  }

  /** Like {@link #compileTyped}, for text that depends only on the arguments and the caller. */
  Object compileStateless(ValueNode source, Scope scope, CelKind expected) {
    return checkType(source, compileText(source, scope, Inputs.ARGUMENTS), expected);
  }

  Object compileIndexField(ValueNode source, Scope scope) {
    return compileText(source, scope, Inputs.RECORD).code();
  }

  /** Compiles a JSON value in which every string is CEL text and everything else is literal. */
  Compiled compileTemplate(ValueNode template, Scope scope) {
    if (template.value() instanceof String) {
      return compileText(template, scope, Inputs.ALL);
    }
    Object code;
    if (template.value() instanceof Map) {
      Map<String, Object> fields = new TreeMap<>();
      template
          .getFields()
          .forEach((name, value) -> fields.put(name, compileTemplate(value, scope).code()));
      code = List.of("record", fields);
    } else if (template.value() instanceof List) {
      code =
          createOperation(
              "list",
              template.getElements().stream()
                  .map(element -> compileTemplate(element, scope).code())
                  .toList());
    } else {
      code = createConstant(template.value());
    }
    return new Compiled(code, SimpleType.DYN);
  }

  /** Compiles plain text in which each <code>${expression}</code> is replaced by its value. */
  Object compileMessage(ValueNode message, Scope scope) {
    String text = message.getString();
    List<Object> parts = new ArrayList<>();
    Matcher placeholder = PLACEHOLDER.matcher(text);
    int literalStart = 0;
    while (placeholder.find()) {
      parts.add(createConstant(text.substring(literalStart, placeholder.start())));
      ValueNode source = message.withValue(placeholder.group(1));
      parts.add(List.of("placeholder", compileText(source, scope, Inputs.ALL).code()));
      literalStart = placeholder.end();
    }
    parts.add(createConstant(text.substring(literalStart)));
    return parts.size() == 1 ? parts.getFirst() : createOperation("+", parts);
  }

  private Compiled compileText(ValueNode source, Scope scope, Inputs inputs) {
    if (++expressionCount > MAX_EXPRESSIONS) {
      throw source.createError("exceeds the limit of " + MAX_EXPRESSIONS + " expressions");
    }
    if (source.value() instanceof Boolean literal) {
      return new Compiled(createConstant(literal), SimpleType.BOOL);
    }
    CelAbstractSyntaxTree tree = CelEnvironment.checkExpression(source, scope);
    Object code =
        new ExpressionTranslator(source, inputs, variables, this::requireFeature)
            .translate(tree.getExpr(), scope);
    return new Compiled(code, tree.getResultType());
  }

  private static Object checkType(ValueNode source, Compiled compiled, CelKind expected) {
    CelType type = compiled.type();
    if (type.kind() != expected && type.kind() != CelKind.DYN) {
      throw source.createError(
          "must have type "
              + expected.name().toLowerCase(Locale.ROOT)
              + ", but has "
              + type.name());
    }
    return compiled.code();
  }
}
