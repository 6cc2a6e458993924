package io.oxbow.engine.expression;

import io.oxbow.engine.expression.ArithmeticExpressions.Operator;
import io.oxbow.engine.expression.FunctionCall.Function;
import io.oxbow.engine.value.Encoding;
import io.oxbow.engine.value.ValueNode;
import io.oxbow.engine.value.Values;
import io.oxbow.runtime.ByteWriter;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Turns the stored expressions of one program into trees, and collects their constants.
 *
 * <p>A stored expression is a slot number, {@code ["const", value]}, {@code ["record", {key:
 * expression}]}, {@code [comprehension, slot, range, expression...]} or {@code [operator,
 * expression...]}. The input is untrusted: anything else throws {@code InvalidFieldException}, and
 * whatever links is safe to run.
 */
public final class ExpressionLinker {
  private static final int ANY_ARITY = -1;

  private final int variableCount;
  private final ByteWriter constantValues = new ByteWriter(256);
  private final List<Integer> constantReferences = new ArrayList<>();
  private final Map<String, Expression> constantsByEncoding = new TreeMap<>();
  private final Set<String> fieldNames = new TreeSet<>();
  private final Set<String> indexNames = new TreeSet<>();
  private final Set<String> computedIndexPrefixes = new TreeSet<>();
  private boolean hasRangeRead;
  private final boolean isTracing;
  private final Set<String> counterNames = new LinkedHashSet<>();
  private int nodeCount;

  /** With {@code isTracing}, the trees report to the {@link CounterTrace} of their frame. */
  public ExpressionLinker(int variableCount, boolean isTracing) {
    this.isTracing = isTracing;
    this.variableCount = variableCount;
    constantValues.writeRaw(Frame.PREDEFINED_VALUES);
  }

  /** Returns the number of nodes linked so far, by which a loop measures its body. */
  public int getNodeCount() {
    return nodeCount;
  }

  /** Counts a node that the caller links itself. */
  public void countNode() {
    nodeCount++;
  }

  /** Returns the constant names of the fields that the linked expressions use. */
  public List<String> getFieldNames() {
    return List.copyOf(fieldNames);
  }

  /** Returns the constant names of the indexes that the linked expressions look up. */
  public List<String> getIndexNames() {
    return List.copyOf(indexNames);
  }

  /** Returns the constant prefix, which may be empty, of each index name that is computed. */
  public List<String> getComputedIndexPrefixes() {
    return List.copyOf(computedIndexPrefixes);
  }

  public boolean hasRangeRead() {
    return hasRangeRead;
  }

  /** Returns the constant names of the fields that are set to a sum or a difference, in order. */
  public List<String> getCounterNames() {
    return List.copyOf(counterNames);
  }

  public ConstantPool buildConstantPool() {
    int[] initialSlots = new int[variableCount + constantReferences.size()];
    for (int index = 0; index < constantReferences.size(); index++) {
      initialSlots[variableCount + index] = constantReferences.get(index);
    }
    return new ConstantPool(constantValues.toByteArray(), initialSlots);
  }

  public int linkSlot(ValueNode node) {
    return (int) node.getLong(0, variableCount - 1L);
  }

  public Expression linkConstant(@Nullable Object value) {
    byte[] encoded = Values.fromJava(value);
    return constantsByEncoding.computeIfAbsent(
        HexFormat.of().formatHex(encoded),
        _ -> {
          constantReferences.add(constantValues.getLength());
          constantValues.writeRaw(encoded);
          return new Expression.Slot(variableCount + constantReferences.size() - 1);
        });
  }

  /** Returns the operator of {@code [operator, operand...]}. */
  public static String getOperator(ValueNode node) {
    List<ValueNode> elements = node.getElements();
    if (elements.isEmpty()) {
      throw node.createError("must start with an operator");
    }
    return elements.getFirst().getString();
  }

  /** Returns the operands of {@code [operator, operand...]}, however many. */
  public static List<ValueNode> getOperands(ValueNode node) {
    List<ValueNode> elements = node.getElements();
    return elements.subList(1, elements.size());
  }

  public static List<ValueNode> getOperands(ValueNode node, int arity) {
    List<ValueNode> operands = getOperands(node);
    if (arity != ANY_ARITY && operands.size() != arity) {
      throw node.createError("must have " + arity + " operands");
    }
    return operands;
  }

  public Expression link(ValueNode node) {
    return isTracing ? new TracedExpressions.Root(linkNode(node), false) : linkNode(node);
  }

  /** Links an expression whose value a statement only stores in a variable or a record. */
  public Expression linkStored(ValueNode node) {
    return isTracing ? new TracedExpressions.Root(linkNode(node), true) : linkNode(node);
  }

  private Expression linkNode(ValueNode node) {
    countNode();
    if (node.value() instanceof Long) {
      return traceNode(new Expression.Slot(linkSlot(node)), "slot");
    }
    String operator = getOperator(node);
    Expression expression = linkOperation(operator, node);
    switch (operator) {
      case "index", "get_field", "set_field", "has", "remove_fields" ->
          collectStrings(getOperands(node).get(1), fieldNames);
      case "in" -> collectStrings(getOperands(node).getFirst(), fieldNames);
      case "scan", "lookup", "lookup_range" -> {
        hasRangeRead = true;
        if (!operator.equals("scan")) {
          collectStrings(getOperands(node).get(1), indexNames);
          collectComputedNamePrefix(getOperands(node).get(1));
        }
      }
      default -> {}
    }
    String counterName =
        isTracing && operator.equals("set_field") ? findCounterName(getOperands(node)) : null;
    if (counterName != null) {
      counterNames.add(counterName);
    }
    return traceNode(expression, operator);
  }

  private Expression traceNode(Expression expression, String operator) {
    return isTracing
        ? new TracedExpressions.Node(expression, CounterTrace.Use.fromOperator(operator))
        : expression;
  }

  private static @Nullable String findCounterName(List<ValueNode> setFieldOperands) {
    return setFieldOperands.get(1).value() instanceof List<?> name
            && name.getFirst().equals("const")
            && name.get(1) instanceof String text
            && setFieldOperands.get(2).value() instanceof List<?> value
            && List.of("+", "-").contains(value.getFirst())
        ? text
        : null;
  }

  private void collectComputedNamePrefix(ValueNode name) {
    if (!(name.value() instanceof List<?> operation)) {
      computedIndexPrefixes.add("");
    } else if (!operation.getFirst().equals("const")) {
      computedIndexPrefixes.add(
          operation.getFirst().equals("+")
                  && operation.get(1) instanceof List<?> first
                  && first.getFirst().equals("const")
                  && first.get(1) instanceof String prefix
              ? prefix
              : "");
    }
  }

  /** Adds the strings of {@code operand}, which has been linked, if it is a constant or a list. */
  private static void collectStrings(ValueNode operand, Set<String> strings) {
    if (!(operand.value() instanceof List<?> elements)) {
      return;
    }
    if (getOperator(operand).equals("list")) {
      getOperands(operand).forEach(element -> collectStrings(element, strings));
    } else if (getOperator(operand).equals("const")) {
      for (Object value : elements.get(1) instanceof List<?> list ? list : elements.subList(1, 2)) {
        if (value instanceof String name) {
          strings.add(name);
        }
      }
    }
  }

  private Expression linkOperation(String operator, ValueNode node) {
    return switch (operator) {
      case "const" -> linkConstant(getOperands(node, 1).getFirst().value());
      case "record" -> linkRecord(getOperands(node, 1).getFirst());
      case "list" ->
          new ContainerExpressions.Literal(Encoding.LIST, false, linkOperands(node, ANY_ARITY));
      case "map" ->
          new ContainerExpressions.Literal(
              Encoding.MAP, true, linkOperands(node, getOperands(node).size() & ~1));
      case "index" -> new ContainerExpressions.Index(linkOperands(node, 2));
      case "get_field" -> new ContainerExpressions.GetField(linkOperands(node, 3));
      case "set_field" -> new ContainerExpressions.SetField(linkOperands(node, 3));
      case "&&" -> new LogicExpressions.Junction(false, linkOperands(node, ANY_ARITY));
      case "||" -> new LogicExpressions.Junction(true, linkOperands(node, ANY_ARITY));
      case "?" -> new LogicExpressions.Conditional(linkOperands(node, 3));
      case "==" -> new LogicExpressions.Equality(true, linkOperands(node, 2));
      case "!=" -> new LogicExpressions.Equality(false, linkOperands(node, 2));
      case "<" -> new LogicExpressions.Ordering(-1, -1, linkOperands(node, 2));
      case "<=" -> new LogicExpressions.Ordering(-1, 0, linkOperands(node, 2));
      case ">" -> new LogicExpressions.Ordering(1, 1, linkOperands(node, 2));
      case ">=" -> new LogicExpressions.Ordering(0, 1, linkOperands(node, 2));
      case "+" ->
          new ArithmeticExpressions.Sum(linkOperands(node, Math.max(2, getOperands(node).size())));
      case "-" -> linkArithmetic(Operator.SUBTRACT, node);
      case "*" -> linkArithmetic(Operator.MULTIPLY, node);
      case "/" -> linkArithmetic(Operator.DIVIDE, node);
      case "%" -> linkArithmetic(Operator.REMAINDER, node);
      case "min" -> linkArithmetic(Operator.MIN, node);
      case "max" -> linkArithmetic(Operator.MAX, node);
      case "all", "exists", "collect" -> linkComprehension(operator, node);
      default -> linkFunctionCall(operator, node);
    };
  }

  private Expression[] linkOperands(ValueNode node, int arity) {
    List<ValueNode> operands = getOperands(node, arity);
    Expression[] linked = new Expression[operands.size()];
    for (int index = 0; index < linked.length; index++) {
      linked[index] = linkNode(operands.get(index));
    }
    return linked;
  }

  private Expression linkArithmetic(Operator operator, ValueNode node) {
    return new ArithmeticExpressions.Binary(operator, linkOperands(node, 2));
  }

  /** The keys come from a canonical map, so they are distinct and already in order. */
  private Expression linkRecord(ValueNode fields) {
    List<Expression> operands = new ArrayList<>();
    fields
        .getFields()
        .forEach(
            (name, value) -> {
              operands.add(linkConstant(name));
              operands.add(linkNode(value));
            });
    return new ContainerExpressions.Literal(
        Encoding.MAP, false, operands.toArray(Expression[]::new));
  }

  private Expression linkComprehension(String operator, ValueNode node) {
    boolean isCollect = operator.equals("collect");
    List<ValueNode> operands = getOperands(node, isCollect ? 4 : 3);
    Expression range = linkNode(operands.get(1));
    int nodeCountBeforeBody = nodeCount;
    Expression predicate = linkNode(operands.get(2));
    Expression transform = isCollect ? linkNode(operands.get(3)) : predicate;
    Iteration iteration =
        new Iteration(linkSlot(operands.get(0)), range, nodeCount - nodeCountBeforeBody);
    return isCollect
        ? new ComprehensionExpressions.Collect(iteration, predicate, transform)
        : new ComprehensionExpressions.Quantifier(operator.equals("exists"), iteration, predicate);
  }

  private Expression linkFunctionCall(String name, ValueNode node) {
    for (Function function : Function.values()) {
      if (function.name().toLowerCase(Locale.ROOT).equals(name)) {
        return new FunctionCall(function, linkOperands(node, function.arity));
      }
    }
    throw node.createError("has an unknown operator");
  }
}
