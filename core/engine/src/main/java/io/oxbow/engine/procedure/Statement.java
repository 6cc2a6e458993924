package io.oxbow.engine.procedure;

import io.oxbow.engine.expression.EvaluationException;
import io.oxbow.engine.expression.Expression;
import io.oxbow.engine.expression.ExpressionLinker;
import io.oxbow.engine.expression.Frame;
import io.oxbow.engine.expression.Iteration;
import io.oxbow.engine.expression.WriteAccess;
import io.oxbow.engine.value.Encoding;
import io.oxbow.engine.value.ValueNode;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One linked statement. Checks, updates and merge procedures all compile to these:
 *
 * <pre>
 * ["set", slot, value]            ["if", condition, block, block]   ["for", slot, range, block]
 * ["put", partition, key, value]  ["delete", partition, key]        ["applied"]  ["merged"]
 * ["reject", code, message, details]  ["exception", code, message, details, site]
 * ["observe", slot, value]        ["schedule_at", procedure, args, time]
 * ["schedule_after_seal", procedure, args, site]                    ["choose", slot, block, value]
 * </pre>
 */
sealed interface Statement {
  Completion run(Frame frame);

  /** Returns the statements of {@code block}, each before those that are nested in it. */
  static Stream<Statement> flattenBlock(Statement[] block) {
    return Arrays.stream(block).flatMap(Statement::flatten);
  }

  private Stream<Statement> flatten() {
    return Stream.concat(
        Stream.of(this),
        switch (this) {
          case Branch branch ->
              Stream.concat(flattenBlock(branch.whenTrue()), flattenBlock(branch.whenFalse()));
          case Loop loop -> flattenBlock(loop.body());
          case Choosing choosing -> flattenBlock(choosing.block());
          default -> Stream.empty();
        });
  }

  /** Returns the slots that {@code block} assigns outside its loops. */
  static Stream<Integer> listAssignedSlots(Statement[] block) {
    return Arrays.stream(block)
        .flatMap(
            statement ->
                switch (statement) {
                  case Assignment assignment -> Stream.of(assignment.slot());
                  case Branch branch ->
                      Stream.concat(
                          listAssignedSlots(branch.whenTrue()),
                          listAssignedSlots(branch.whenFalse()));
                  default -> Stream.empty();
                });
  }

  /** Returns a copy of {@code block} in which one of its {@link #listAssignedSlots} is pinned. */
  static Statement[] pinVariable(Statement[] block, PinnedVariable variable) {
    return Arrays.stream(block)
        .map(
            statement ->
                switch (statement) {
                  case Assignment assignment when assignment.slot() == variable.slot() ->
                      new PinnedAssignment(variable);
                  case Branch branch ->
                      new Branch(
                          branch.condition(),
                          pinVariable(branch.whenTrue(), variable),
                          pinVariable(branch.whenFalse(), variable));
                  default -> statement;
                })
        .toArray(Statement[]::new);
  }

  static Completion runBlock(Statement[] block, Frame frame) {
    for (Statement statement : block) {
      Completion completion;
      try {
        completion = statement.run(frame);
      } catch (EvaluationException e) {
        throw e.addStatement(statement);
      }
      if (completion != Completion.CONTINUE) {
        return completion;
      }
    }
    return Completion.CONTINUE;
  }

  /** {@code outputSlot} receives the result or the reason. */
  static Statement[] linkBlock(ValueNode block, ExpressionLinker linker, int outputSlot) {
    List<ValueNode> nodes = block.getElements();
    Statement[] statements = new Statement[nodes.size()];
    for (int index = 0; index < statements.length; index++) {
      statements[index] = linkStatement(nodes.get(index), linker, outputSlot);
    }
    return statements;
  }

  private static Statement linkStatement(ValueNode node, ExpressionLinker linker, int outputSlot) {
    linker.countNode();
    String operator = ExpressionLinker.getOperator(node);
    int arity =
        switch (operator) {
          case "applied", "merged" -> 0;
          case "set", "observe", "delete" -> 2;
          case "if", "for", "choose", "put", "reject", "schedule_at", "schedule_after_seal" -> 3;
          case "exception" -> 4;
          default -> throw node.createError("has an unknown operator");
        };
    List<ValueNode> operands = ExpressionLinker.getOperands(node, arity);
    return switch (operator) {
      case "applied" -> new Finish(Completion.APPLIED);
      case "merged" -> new Finish(Completion.MERGED);
      case "set" ->
          new Assignment(linker.linkSlot(operands.get(0)), linker.linkStored(operands.get(1)));
      case "observe" ->
          new Observation(linker.linkSlot(operands.get(0)), linker.link(operands.get(1)));
      case "choose" ->
          new Choosing(
              linker.linkSlot(operands.get(0)),
              linkBlock(operands.get(1), linker, outputSlot),
              linker.link(operands.get(2)));
      case "put", "delete" ->
          new Store(
              linker.link(operands.get(0)),
              linker.link(operands.get(1)),
              arity == 3 ? linker.linkStored(operands.get(2)) : null);
      case "if" ->
          new Branch(
              linker.link(operands.get(0)),
              linkBlock(operands.get(1), linker, outputSlot),
              linkBlock(operands.get(2), linker, outputSlot));
      case "for" -> {
        Expression range = linker.link(operands.get(1));
        int nodeCountBeforeBody = linker.getNodeCount();
        Statement[] body = linkBlock(operands.get(2), linker, outputSlot);
        int bodySize = linker.getNodeCount() - nodeCountBeforeBody;
        yield new Loop(new Iteration(linker.linkSlot(operands.get(0)), range, bodySize + 1), body);
      }
      case "exception" -> new Listing(Reason.link(operands, linker), linker.link(operands.get(3)));
      case "schedule_at", "schedule_after_seal" ->
          new Scheduling(
              operands.get(0).getString(),
              linker.link(operands.get(1)),
              linker.link(operands.get(2)),
              operator.equals("schedule_after_seal"));
      default -> new Rejection(Reason.link(operands, linker), outputSlot);
    };
  }

  record Finish(Completion completion) implements Statement {
    @Override
    public Completion run(Frame frame) {
      return completion;
    }
  }

  record Assignment(int slot, Expression value) implements Statement {
    @Override
    public Completion run(Frame frame) {
      frame.setSlot(slot, value.evaluate(frame));
      return Completion.CONTINUE;
    }
  }

  record PinnedAssignment(PinnedVariable variable) implements Statement {
    @Override
    public Completion run(Frame frame) {
      byte[] value = variable.value();
      frame.setSlot(variable.slot(), frame.appendEncoded(value, 0, value.length));
      return Completion.CONTINUE;
    }
  }

  /** Puts a record, or deletes it if there is no {@code value}. */
  record Store(Expression partition, Expression key, @Nullable Expression value)
      implements Statement {
    @Override
    public Completion run(Frame frame) {
      int partitionName = partition.evaluate(frame);
      int keyName = key.evaluate(frame);
      int record = Frame.NULL;
      if (value != null) {
        record = value.evaluate(frame);
        frame.checkMapOrHead(record);
      }
      frame.getRecords().write(partitionName, keyName, record);
      return Completion.CONTINUE;
    }
  }

  record Branch(Expression condition, Statement[] whenTrue, Statement[] whenFalse)
      implements Statement {
    @Override
    public Completion run(Frame frame) {
      return runBlock(condition.evaluateBoolean(frame) ? whenTrue : whenFalse, frame);
    }
  }

  record Loop(Iteration iteration, Statement[] body) implements Statement {
    @Override
    public Completion run(Frame frame) {
      int container = iteration.evaluateRange(frame);
      int end = frame.getEnd(container);
      Completion completion = Completion.CONTINUE;
      for (int next = frame.getContentStart(container);
          next < end && completion == Completion.CONTINUE; ) {
        next = iteration.bindElement(frame, container, next);
        completion = runBlock(body, frame);
      }
      return completion;
    }
  }

  record Observation(int slot, Expression value) implements Statement {
    @Override
    public Completion run(Frame frame) {
      frame.setSlot(slot, frame.getWrite().observe(frame, value));
      return Completion.CONTINUE;
    }
  }

  /** Takes the write's stored choice, or else runs {@code block} and chooses {@code value}. */
  record Choosing(int slot, Statement[] block, Expression value) implements Statement {
    @Override
    public Completion run(Frame frame) {
      int choice = frame.getWrite().appendChoice(frame);
      if (choice == WriteAccess.NO_CHOICE) {
        Completion completion = runBlock(block, frame);
        if (completion != Completion.CONTINUE) {
          return completion;
        }
        choice = value.evaluate(frame);
        frame.getWrite().recordChoice(frame, choice);
      }
      frame.setSlot(slot, choice);
      return Completion.CONTINUE;
    }
  }

  /** Lists the write as an exception at {@code site}, unless it is rejected later. */
  record Listing(Reason reason, Expression site) implements Statement {
    @Override
    public Completion run(Frame frame) {
      frame.getWrite().addException(frame, site.evaluate(frame), reason.evaluate(frame));
      return Completion.CONTINUE;
    }
  }

  /**
   * Schedules a call, unless the write is rejected later. {@code condition} is a time or a site.
   */
  record Scheduling(String procedure, Expression args, Expression condition, boolean awaitsSeal)
      implements Statement {
    @Override
    public Completion run(Frame frame) {
      int arguments = args.evaluate(frame);
      frame.checkMap(arguments);
      frame
          .getWrite()
          .addScheduledCall(frame, procedure, arguments, condition.evaluate(frame), awaitsSeal);
      return Completion.CONTINUE;
    }
  }

  record Rejection(Reason reason, int outputSlot) implements Statement {
    @Override
    public Completion run(Frame frame) {
      frame.setSlot(outputSlot, reason.evaluate(frame));
      return Completion.REJECTED;
    }
  }

  /** {@code entries} are the keys and values of {@code code}, {@code details}, {@code message}. */
  record Reason(List<Expression> entries) {
    static Reason link(List<ValueNode> operands, ExpressionLinker linker) {
      return new Reason(
          List.of(
              linker.linkConstant("code"), linker.linkConstant(operands.get(0).getString()),
              linker.linkConstant("details"), linker.link(operands.get(2)),
              linker.linkConstant("message"), linker.link(operands.get(1))));
    }

    int evaluate(Frame frame) {
      int base = frame.getStackSize();
      for (Expression entry : entries) {
        frame.push(entry.evaluate(frame));
      }
      frame.checkMap(frame.getStackEntry(base + 3));
      frame.checkString(frame.getStackEntry(base + 5));
      return frame.popContainer(Encoding.MAP, base);
    }
  }
}
