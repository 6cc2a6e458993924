package io.oxbow.engine.compiler;

import static dev.cel.common.types.SimpleType.BOOL;
import static dev.cel.common.types.SimpleType.DYN;
import static dev.cel.common.types.SimpleType.INT;
import static dev.cel.common.types.SimpleType.STRING;

import dev.cel.common.CelAbstractSyntaxTree;
import dev.cel.common.CelFunctionDecl;
import dev.cel.common.CelIssue;
import dev.cel.common.CelOptions;
import dev.cel.common.CelOverloadDecl;
import dev.cel.common.CelValidationException;
import dev.cel.common.types.CelType;
import dev.cel.common.types.ListType;
import dev.cel.compiler.CelCompilerBuilder;
import dev.cel.compiler.CelCompilerFactory;
import dev.cel.parser.CelStandardMacro;
import io.oxbow.engine.value.ValueNode;
import java.util.List;

/** Parses and type-checks expressions with cel-java. Thread-safe. */
final class CelEnvironment {
  private static final int MAX_EXPRESSION_CODE_POINTS = 8192;
  private static final int MAX_PARSE_DEPTH = 100;

  /** Also bounds the recursion over chains of unary operators, which the parse depth does not. */
  private static final int MAX_NODES = 300;

  private static final CelOptions OPTIONS =
      CelOptions.current()
          .maxExpressionCodePointSize(MAX_EXPRESSION_CODE_POINTS)
          .maxParseRecursionDepth(MAX_PARSE_DEPTH)
          .maxParseExpressionNodeCount(MAX_NODES)
          .retainRepeatedUnaryOperators(true)
          .build();

  private static final List<CelFunctionDecl> FUNCTIONS =
      List.of(
          declareFunction("read", DYN, STRING, STRING),
          declareFunction("scan", ListType.create(DYN), STRING, STRING, INT),
          declareFunction(
              "lookup", ListType.create(DYN), STRING, STRING, ListType.create(DYN), INT),
          declareFunction(
              "lookup_range",
              ListType.create(DYN),
              STRING,
              STRING,
              ListType.create(DYN),
              DYN,
              DYN,
              INT),
          declareFunction("first_gap", DYN, ListType.create(DYN), STRING, STRING, INT),
          declareFunction("get_field", DYN, DYN, STRING, DYN),
          declareFunction("set_field", DYN, DYN, STRING, DYN),
          declareFunction("remove_fields", DYN, DYN, ListType.create(STRING)),
          declareFunction(
              "overlapping", ListType.create(DYN), ListType.create(DYN), STRING, STRING),
          declareFunction("principal", STRING),
          declareFunction("site", STRING),
          declareFunction("first_site", STRING),
          declareFunction("role", STRING),
          declareFunction("write_id", INT),
          declareFunction("is_observed", BOOL),
          declareFunction("is_retry", BOOL),
          declareFunction("is_earlier_write", BOOL, DYN),
          declareFunction("digest", INT, DYN),
          declareFunction("is_name", BOOL, DYN),
          declareFunction("is_partition", BOOL, DYN),
          declareFunction("was_deleted", BOOL, STRING, STRING),
          declareFunction("find_restriction", DYN, STRING, DYN),
          declareFunction("min", INT, INT, INT),
          declareFunction("max", INT, INT, INT),
          declareFunction("accept_time", STRING),
          declareFunction("epoch_nanos", INT, STRING),
          declareFunction("utc_days", ListType.create(STRING), STRING, STRING));

  private CelEnvironment() {}

  /** Returns the checked tree, or throws an error that names {@code source} and the column. */
  static CelAbstractSyntaxTree checkExpression(ValueNode source, Scope scope) {
    CelCompilerBuilder builder =
        CelCompilerFactory.standardCelCompilerBuilder()
            .setOptions(OPTIONS)
            .setStandardMacros(CelStandardMacro.STANDARD_MACROS)
            .addFunctionDeclarations(FUNCTIONS);
    scope.variables().forEach((name, variable) -> builder.addVar(name, variable.type()));
    try {
      return builder.build().compile(source.getString()).getAst();
    } catch (CelValidationException e) {
      CelIssue issue = e.getErrors().getFirst();
      throw source.createError(
          "is not valid CEL at column "
              + (issue.getSourceLocation().getColumn() + 1)
              + ": "
              + issue.getMessage());
    }
  }

  private static CelFunctionDecl declareFunction(
      String name, CelType result, CelType... parameters) {
    return CelFunctionDecl.newFunctionDeclaration(
        name, CelOverloadDecl.newGlobalOverload("oxbow_" + name, result, parameters));
  }
}
