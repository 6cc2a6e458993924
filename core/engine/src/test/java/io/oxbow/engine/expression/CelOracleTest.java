package io.oxbow.engine.expression;

import static org.assertj.core.api.Assertions.assertThat;

import dev.cel.bundle.Cel;
import dev.cel.bundle.CelFactory;
import dev.cel.common.CelOptions;
import dev.cel.common.types.SimpleType;
import dev.cel.parser.CelStandardMacro;
import dev.cel.runtime.CelEvaluationException;
import io.oxbow.engine.TestStore;
import io.oxbow.engine.record.Execution;
import io.oxbow.engine.value.Values;
import io.oxbow.engine.write.WriteRequest;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Compares the evaluator with cel-java's runtime. The property oxbow.expressions sets the size. */
class CelOracleTest {
  private static final Cel ORACLE =
      CelFactory.standardCelBuilder()
          .setOptions(
              CelOptions.current()
                  .enableHeterogeneousNumericComparisons(true)
                  .retainRepeatedUnaryOperators(true)
                  .build())
          .setStandardMacros(CelStandardMacro.STANDARD_MACROS)
          .addVar("x", SimpleType.INT)
          .build();

  @Test
  void valuesAndErrorsMatchCelJava() throws Exception {
    TestStore store = new TestStore();
    int expressionCount = Integer.getInteger("oxbow.expressions", 1500);
    int errorCount = 0;
    ExpressionGenerator generator = new ExpressionGenerator(1);
    for (int index = 0; index < expressionCount; index++) {
      String expression = generator.generateExpression();
      long variable = index % 5 - 1L;
      byte[] body =
          Values.fromJava(
              Map.of(
                  "let",
                  Map.of("x", "" + variable),
                  "update",
                  List.of(Map.of("result", expression))));
      Execution actual =
          store.commit(
              store.accept(WriteRequest.createInline("session", 1, body), TestStore.ADMIN, "hq"));
      String description = expression + " with x = " + variable + " gave " + actual;
      try {
        Object expected =
            ORACLE.createProgram(ORACLE.compile(expression).getAst()).eval(Map.of("x", variable));
        assertThat(actual.getResult())
            .as("%s, expected %s", description, expected)
            .isEqualTo(Values.fromJava(expected));
      } catch (CelEvaluationException e) {
        errorCount++;
        assertThat(actual.toString())
            .as("%s, expected %s", description, e)
            .startsWith("CONFLICT {\"code\":\"evaluation_error\"");
      }
    }
    assertThat(errorCount)
        .as("expressions that fail")
        .isBetween(expressionCount / 20, expressionCount / 2);
  }
}
