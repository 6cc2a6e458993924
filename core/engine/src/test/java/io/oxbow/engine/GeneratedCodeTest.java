package io.oxbow.engine;

import static org.assertj.core.api.Assertions.assertThat;

import io.oxbow.engine.expression.AbortException;
import io.oxbow.engine.expression.EvaluationException;
import io.oxbow.engine.expression.Frame;
import io.oxbow.engine.expression.RecordAccess;
import io.oxbow.engine.expression.WriteAccess;
import io.oxbow.engine.procedure.Procedure;
import io.oxbow.engine.value.InvalidFieldException;
import io.oxbow.engine.value.Values;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/**
 * Runs random programs as trees and as bytecode. Their outcomes, errors, steps, accesses and frames
 * must be equal. The property oxbow.programs sets the count.
 */
class GeneratedCodeTest {
  private static final int VARIABLE_COUNT = 6;
  private static final int OUTPUT_SLOT = 1;
  private static final byte[] RECORD = Values.fromJava(Map.of("a", 7L, "b", "text"));

  private final Random random = new Random(1);

  @Test
  void bytecodeRunsLikeTheTree() {
    Set<String> endings = new TreeSet<>();
    for (int count = Integer.getInteger("oxbow.programs", 600); count > 0; count--) {
      Map<String, ?> program = createProgram(generateBlock(3), generatePreconditions());
      Procedure tree = Procedure.link(Values.fromJava(program));
      Procedure generated = Procedure.link(Values.fromJava(program));
      assertThat(generated.generateBytecode()).isTrue();
      for (Object argument : List.of(0L, 3L, "a", true, List.of(1L, 2L), Map.of("a", 1L))) {
        List<String> expected = traceCall(tree, argument);
        assertThat(traceCall(generated, argument))
            .as("%s with x = %s", program, argument)
            .isEqualTo(expected);
        endings.add(expected.getFirst());
      }
    }
    assertThat(endings)
        .containsExactlyInAnyOrder(
            "APPLIED",
            "MERGED",
            "REJECTED",
            "CONTINUE",
            "precondition",
            "evaluation_error",
            "limit_exceeded");
  }

  @Test
  void aProgramThatIsTooLargeStaysATree() {
    List<Object> body = new ArrayList<>(Collections.nCopies(1_000, List.of("set", OUTPUT_SLOT, 0)));
    body.add(List.of("applied"));
    Procedure procedure = Procedure.link(Values.fromJava(createProgram(body, List.of())));

    assertThat(procedure.generateBytecode()).isFalse();
    assertThat(traceCall(procedure, 5L)).startsWith("APPLIED", "5");
  }

  /** Returns how the call ended, and then everything else that it has shown. */
  private static List<String> traceCall(Procedure procedure, Object argument) {
    List<String> accesses = new ArrayList<>();
    Frame[] frames = new Frame[1];
    InvocationHandler handler =
        (_, method, arguments) -> {
          Frame frame = frames[0];
          accesses.add(method.getName() + " at step " + frame.getTotalCostSteps());
          for (Object each : arguments == null ? new Object[0] : arguments) {
            accesses.add(each instanceof Integer ? each.toString() : "");
          }
          return switch (method.getName()) {
            case "read" -> accesses.size() % 2 == 0 ? Frame.NULL : frame.appendRecord(RECORD);
            case "scan", "observe" -> frame.appendRecord(RECORD);
            case "computeId" -> 77L;
            default -> null;
          };
        };
    Frame frame =
        new Frame(
            createProxy(RecordAccess.class, handler), createProxy(WriteAccess.class, handler));
    frames[0] = frame;
    List<String> trace = new ArrayList<>(runCall(procedure, frame, argument));
    trace.add(frame.getTotalCostSteps() + " steps");
    trace.add(HexFormat.of().formatHex(frame.getBytes(), 0, frame.getLength()));
    trace.addAll(accesses);
    return trace;
  }

  private static List<String> runCall(Procedure procedure, Frame frame, Object argument) {
    byte[] arguments = Values.fromJava(Map.of("x", argument));
    try {
      procedure.bindArguments(frame, arguments, 0, arguments.length);
      String completion = procedure.run(frame).name();
      return List.of(completion, Values.toJson(frame.copyValue(procedure.getOutput(frame))));
    } catch (InvalidFieldException e) {
      return List.of("precondition", e.getMessage());
    } catch (EvaluationException e) {
      return List.of(
          e.getCode(), e.getMessage(), e.getOffendingValue() + " at " + procedure.findPath(e));
    } catch (AbortException e) {
      return List.of(e.getCode(), e.getMessage());
    }
  }

  private static <T> T createProxy(Class<T> type, InvocationHandler handler) {
    return type.cast(Proxy.newProxyInstance(type.getClassLoader(), new Class<?>[] {type}, handler));
  }

  private static Map<String, ?> createProgram(List<?> body, List<?> preconditions) {
    return Map.of(
        "format",
        Procedure.FORMAT_VERSION,
        "parameters",
        Map.of("x", "any"),
        "variable_count",
        VARIABLE_COUNT,
        "preconditions",
        preconditions,
        "paths",
        IntStream.range(0, 200).mapToObj(index -> "statement " + index).toList(),
        "body",
        body);
  }

  private List<?> generatePreconditions() {
    return IntStream.range(0, random.nextInt(8) - 5)
        .mapToObj(index -> Map.of("field", "x", "message", "" + index, "check", generate('b', 2)))
        .toList();
  }

  private List<?> generateBlock(int depth) {
    return IntStream.range(0, random.nextInt(4)).mapToObj(_ -> generateStatement(depth)).toList();
  }

  private List<?> generateStatement(int depth) {
    int slot = random.nextInt(VARIABLE_COUNT);
    return switch (random.nextInt(depth == 0 ? 9 : 16)) {
      case 0, 1, 2, 3 -> List.of("set", slot, generate('?', 3));
      case 4 -> List.of("put", generate('s', 1), generate('s', 2), generate('m', 2));
      case 5 -> List.of("delete", generate('s', 1), generate('s', 2));
      case 6 -> List.of("observe", slot, generate('?', 1));
      case 7 -> List.of(pick("applied", "merged"));
      case 8 -> List.of("reject", "code", generate('s', 2), generate('m', 2));
      case 9, 10 -> List.of("for", slot, generate(pick('l', 'm'), 2), generateBlock(depth - 1));
      case 11 -> random.nextInt(8) == 0 ? createEndlessLoop() : generateStatement(depth);
      default ->
          List.of("if", generate('b', 3), generateBlock(depth - 1), generateBlock(depth - 1));
    };
  }

  /** It ends at the limit of steps, somewhere in its body. */
  private List<?> createEndlessLoop() {
    List<?> range = List.of("const", Collections.nCopies(200, 1L));
    List<?> statement = List.of("set", 2, generate('b', 1));
    for (int count = 0; count < 3; count++) {
      statement = List.of("for", 3, range, List.of(statement));
    }
    return statement;
  }

  /** {@code type} is bool, int, string, list or map by its initial, and sometimes is ignored. */
  private Object generate(char expectedType, int depth) {
    char type =
        expectedType == '?' || random.nextInt(25) == 0
            ? pick('b', 'i', 's', 'l', 'm')
            : expectedType;
    if (depth == 0 || random.nextInt(5) == 0) {
      return random.nextInt(10) == 0
          ? pick(0, 0, random.nextInt(VARIABLE_COUNT))
          : Arrays.asList("const", generateConstant(type));
    }
    String signature =
        switch (type) {
          case 'b' ->
              pick(
                  "&& bb",
                  "|| bb",
                  "&& bbb",
                  "|| bbb",
                  "&& ",
                  "not b",
                  "== ??",
                  "!= ii",
                  "== mm",
                  "< ii",
                  "<= ss",
                  "> bb",
                  ">= ii",
                  "has ms",
                  "in il",
                  "contains ss",
                  "? bbb");
          case 'i' ->
              pick(
                  "+ ii",
                  "+ iii",
                  "- ii",
                  "* ii",
                  "/ ii",
                  "% ii",
                  "min ii",
                  "max ii",
                  "size l",
                  "index li",
                  "index ms",
                  "get_field msi",
                  "write_id ",
                  "? bii");
          case 's' -> pick("+ ss", "+ sss", "string i", "placeholder ?", "? bss");
          case 'l' -> pick("+ ll", "list ", "list i?", "? bll");
          default ->
              pick("map s?s?", "set_field ms?", "read ss", "scan ssi", "remove_fields ml", "? bmm");
        };
    if (random.nextInt(12) == 0) {
      return type == 'b'
          ? List.of(pick("all", "exists"), 4, generate('l', depth - 1), generate('b', depth - 1))
          : List.of("record", Map.of("a", generate('i', depth - 1), "c", generate('?', depth - 1)));
    }
    String[] parts = signature.split(" ", -1);
    List<Object> node = new ArrayList<>(List.of(parts[0]));
    parts[1].chars().forEach(operandType -> node.add(generate((char) operandType, depth - 1)));
    return node;
  }

  private Object generateConstant(char type) {
    return switch (type) {
      case 'b' -> random.nextBoolean();
      case 'i' -> pick(0L, 1L, 2L, -5L, 1_000L, Long.MAX_VALUE);
      case 's' -> pick("", "a", "b", "c", "x".repeat(100));
      case 'l' -> pick(List.of(), List.of(1L, 2L, 3L), List.of("a"));
      default -> pick(Map.of(), Map.of("a", 1L, "b", 2L), null);
    };
  }

  @SafeVarargs
  private <T> T pick(T... choices) {
    return choices[random.nextInt(choices.length)];
  }
}
