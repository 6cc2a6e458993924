package io.oxbow.engine.expression;

import static java.lang.constant.ConstantDescs.CD_Class;
import static java.lang.constant.ConstantDescs.CD_List;
import static java.lang.constant.ConstantDescs.CD_MethodHandles;
import static java.lang.constant.ConstantDescs.CD_MethodHandles_Lookup;
import static java.lang.constant.ConstantDescs.CD_Object;
import static java.lang.constant.ConstantDescs.CD_String;
import static java.lang.constant.ConstantDescs.CD_int;
import static java.lang.constant.ConstantDescs.CLASS_INIT_NAME;
import static java.lang.constant.ConstantDescs.DEFAULT_NAME;
import static java.lang.constant.ConstantDescs.INIT_NAME;
import static java.lang.constant.ConstantDescs.MTD_void;

import java.lang.classfile.ClassBuilder;
import java.lang.classfile.ClassFile;
import java.lang.classfile.CodeBuilder;
import java.lang.classfile.Label;
import java.lang.classfile.TypeKind;
import java.lang.constant.ClassDesc;
import java.lang.constant.MethodTypeDesc;
import java.lang.invoke.MethodHandles;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Turns a linked tree into a hidden class, which has no virtual call for each node. The class has
 * only the program's control flow. Every check, step and value comes from an {@link Operation},
 * which calls the code that the tree runs, so both forms have the same results and costs. No name
 * or value of the untrusted program enters the class. An instance emits one method.
 */
public final class CodeGenerator {
  /** Continues after an error in the operand or statement that it belongs to, or throws. */
  @FunctionalInterface
  public interface ErrorHandler {
    /** {@code stackSize} is that of the frame before the sequence. */
    int handleError(EvaluationException error, Frame frame, int stackSize);
  }

  /** One element of {@link #emitSequence}. */
  public record Step(Emitter emitter, ErrorHandler handler) {}

  /** With more, a method could exceed the 8,000 bytes that the JIT compiler accepts. */
  private static final int MAX_METHOD_CALL_COUNT = 400;

  /** Keeps the class initializer below the limit of a method's size. */
  private static final int MAX_CONSTANT_COUNT = 3_000;

  private static final int OPERAND_COUNT = 3;
  private static final int FRAME_VARIABLE = 0;

  private static final ClassDesc CLASS =
      ClassDesc.of(CodeGenerator.class.getPackageName(), "GeneratedProgram");
  private static final ClassDesc FRAME = ClassDesc.of(Frame.class.getName());
  private static final ClassDesc OPERATION = ClassDesc.of(Operation.class.getName());
  private static final ClassDesc HANDLER = ClassDesc.of(ErrorHandler.class.getName());
  private static final ClassDesc ERROR = ClassDesc.of(EvaluationException.class.getName());
  private static final MethodTypeDesc METHOD_TYPE = MethodTypeDesc.of(CD_int, FRAME);
  private static final MethodTypeDesc APPLY_TYPE =
      MethodTypeDesc.of(CD_int, FRAME, CD_int, CD_int, CD_int);

  private record Method(String name, Consumer<CodeGenerator> body) {}

  /** What the methods of one class share. */
  private static final class ClassState {
    final ConstantPool pool;
    final List<Object> constants = new ArrayList<>();
    final Queue<Method> pendingMethods = new ArrayDeque<>();
    int methodCount;

    ClassState(ConstantPool pool) {
      this.pool = pool;
    }
  }

  private static final class ProgramTooLargeException extends RuntimeException {
    private static final long serialVersionUID = 1L;
  }

  private final ClassState state;
  private final CodeBuilder code;
  private int callCount;

  private CodeGenerator(ClassState state, CodeBuilder code) {
    this.state = state;
    this.code = code;
  }

  /** Returns an operation without operands that runs {@code root}, or null if that is too large. */
  public static @Nullable Operation generateClass(Emitter root, ConstantPool pool) {
    ClassState state = new ClassState(pool);
    try {
      byte[] classFile = ClassFile.of().build(CLASS, builder -> buildClass(builder, state, root));
      return (Operation)
          MethodHandles.lookup()
              .defineHiddenClassWithClassData(classFile, state.constants, /* initialize= */ true)
              .lookupClass()
              .getDeclaredConstructor()
              .newInstance();
    } catch (ProgramTooLargeException _) {
      return null;
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("the generated class cannot be instantiated", e);
    }
  }

  /** Emits {@code operands} in order, and then {@code operation} on their values. */
  public void emitOperation(Operation operation, Emitter... operands) {
    loadConstant(operation);
    code.aload(FRAME_VARIABLE);
    for (int index = 0; index < OPERAND_COUNT; index++) {
      if (index < operands.length) {
        operands[index].emitCode(this);
      } else {
        code.iconst_0();
      }
    }
    code.invokeinterface(OPERATION, "apply", APPLY_TYPE);
  }

  /** Like {@link #emitOperation}, but leaves nothing on the stack. */
  public void emitEffect(Operation operation, Emitter... operands) {
    emitOperation(operation, operands);
    code.pop();
  }

  /** Pushes the values on the frame's stack. The result is that stack's size before them. */
  public void emitPushes(List<Expression> values) {
    emitOperation((frame, _, _, _) -> frame.getStackSize());
    for (Expression expression : values) {
      emitEffect(
          (frame, value, _, _) -> {
            frame.push(value);
            return 0;
          },
          expression);
    }
  }

  public void emitInt(int value) {
    countCall();
    code.loadConstant(value);
  }

  /** Emits {@code whenTrue} or {@code whenFalse}, by the bool value of {@code condition}. */
  public void emitConditional(Expression condition, Emitter whenTrue, Emitter whenFalse) {
    emitOperation((frame, value, _, _) -> frame.getBoolean(value) ? 1 : 0, condition);
    Label otherwise = code.newLabel();
    Label end = code.newLabel();
    code.ifeq(otherwise);
    whenTrue.emitCode(this);
    code.goto_(end).labelBinding(otherwise);
    whenFalse.emitCode(this);
    code.labelBinding(end);
  }

  /**
   * Emits {@code steps} up to the first whose value is not {@code continueValue}. The result is
   * that value, or that of the handler of a step that throws, or else {@code continueValue}.
   */
  public void emitSequence(List<Step> steps, int continueValue) {
    if (steps.isEmpty()) {
      emitInt(continueValue);
    } else {
      // A handler discards the operand stack, so the sequence needs a method of its own.
      callNewMethod(method -> method.emitSequenceBody(steps, continueValue));
    }
  }

  /** Emits {@code body} for each element, as {@link #emitSequence} does its steps. */
  public void emitLoop(Iteration iteration, Emitter body, int continueValue) {
    callNewMethod(method -> method.emitLoopBody(iteration, body, continueValue));
  }

  /** A constant's reference is known, since every frame starts with the constant pool. */
  void emitSlot(int slot) {
    if (state.pool.isConstant(slot)) {
      emitInt(state.pool.initialSlots()[slot]);
    } else {
      code.aload(FRAME_VARIABLE);
      emitInt(slot);
      code.invokevirtual(FRAME, "getSlot", MethodTypeDesc.of(CD_int, CD_int));
    }
  }

  private void emitSequenceBody(List<Step> steps, int continueValue) {
    int stackSize =
        storeValue(step -> step.emitOperation((frame, _, _, _) -> frame.getStackSize()));
    List<Label> handlers = new ArrayList<>();
    for (Step step : steps) {
      Label start = code.newBoundLabel();
      step.emitter().emitCode(this);
      handlers.add(code.newLabel());
      code.exceptionCatch(start, code.newBoundLabel(), handlers.getLast(), ERROR);
      returnUnlessEqual(continueValue);
    }
    code.loadConstant(continueValue).ireturn();
    for (int index = 0; index < steps.size(); index++) {
      code.labelBinding(handlers.get(index));
      loadConstant(steps.get(index).handler());
      code.swap().aload(FRAME_VARIABLE).iload(stackSize);
      code.invokeinterface(HANDLER, "handleError", MethodTypeDesc.of(CD_int, ERROR, FRAME, CD_int));
      code.ireturn();
    }
  }

  private void emitLoopBody(Iteration iteration, Emitter body, int continueValue) {
    int containerVariable =
        storeValue(
            _ ->
                emitOperation(
                    (frame, range, _, _) -> Iteration.checkRange(frame, range), iteration.range()));
    Emitter container = _ -> code.iload(containerVariable);
    int end =
        storeValue(_ -> emitOperation((frame, range, _, _) -> frame.getEnd(range), container));
    int next =
        storeValue(
            _ -> emitOperation((frame, range, _, _) -> frame.getContentStart(range), container));
    Label start = code.newBoundLabel();
    Label exit = code.newLabel();
    code.iload(next).iload(end).if_icmpge(exit);
    emitOperation(
        (frame, range, element, _) -> iteration.bindElement(frame, range, element),
        container,
        _ -> code.iload(next));
    code.istore(next);
    body.emitCode(this);
    returnUnlessEqual(continueValue);
    code.goto_(start).labelBinding(exit).loadConstant(continueValue).ireturn();
  }

  /** Returns the index of a new local variable with the value of {@code emitter}. */
  private int storeValue(Emitter emitter) {
    int variable = code.allocateLocal(TypeKind.INT);
    emitter.emitCode(this);
    code.istore(variable);
    return variable;
  }

  private void returnUnlessEqual(int continueValue) {
    Label next = code.newLabel();
    code.dup().loadConstant(continueValue).if_icmpeq(next).ireturn().labelBinding(next).pop();
  }

  private void callNewMethod(Consumer<CodeGenerator> body) {
    countCall();
    String name = "run" + state.methodCount++;
    state.pendingMethods.add(new Method(name, body));
    code.aload(FRAME_VARIABLE).invokestatic(CLASS, name, METHOD_TYPE);
  }

  private void loadConstant(Object constant) {
    countCall();
    code.getstatic(CLASS, getFieldName(state.constants.size()), getFieldType(constant));
    state.constants.add(constant);
  }

  private void countCall() {
    if (++callCount > MAX_METHOD_CALL_COUNT || state.constants.size() >= MAX_CONSTANT_COUNT) {
      throw new ProgramTooLargeException();
    }
  }

  private static void buildClass(ClassBuilder builder, ClassState state, Emitter root) {
    builder.withInterfaceSymbols(OPERATION);
    builder.withMethodBody(
        INIT_NAME,
        MTD_void,
        ClassFile.ACC_PUBLIC,
        code -> code.aload(0).invokespecial(CD_Object, INIT_NAME, MTD_void).return_());
    builder.withMethodBody(
        "apply",
        APPLY_TYPE,
        ClassFile.ACC_PUBLIC,
        code -> code.aload(1).invokestatic(CLASS, "run", METHOD_TYPE).ireturn());
    state.pendingMethods.add(
        new Method(
            "run",
            method -> {
              root.emitCode(method);
              method.code.ireturn();
            }));
    while (!state.pendingMethods.isEmpty()) {
      Method method = state.pendingMethods.remove();
      builder.withMethodBody(
          method.name(),
          METHOD_TYPE,
          ClassFile.ACC_STATIC,
          code -> method.body().accept(new CodeGenerator(state, code)));
    }
    for (int index = 0; index < state.constants.size(); index++) {
      builder.withField(
          getFieldName(index),
          getFieldType(state.constants.get(index)),
          ClassFile.ACC_STATIC | ClassFile.ACC_FINAL);
    }
    builder.withMethodBody(
        CLASS_INIT_NAME,
        MTD_void,
        ClassFile.ACC_STATIC,
        code -> emitInitializer(code, state.constants));
  }

  /** Copies the class data, which is {@code constants}, into the static fields. */
  private static void emitInitializer(CodeBuilder code, List<Object> constants) {
    code.invokestatic(CD_MethodHandles, "lookup", MethodTypeDesc.of(CD_MethodHandles_Lookup))
        .ldc(DEFAULT_NAME)
        .ldc(CD_List)
        .invokestatic(
            CD_MethodHandles,
            "classData",
            MethodTypeDesc.of(CD_Object, CD_MethodHandles_Lookup, CD_String, CD_Class))
        .checkcast(CD_List);
    for (int index = 0; index < constants.size(); index++) {
      ClassDesc type = getFieldType(constants.get(index));
      code.dup()
          .loadConstant(index)
          .invokeinterface(CD_List, "get", MethodTypeDesc.of(CD_Object, CD_int))
          .checkcast(type)
          .putstatic(CLASS, getFieldName(index), type);
    }
    code.return_();
  }

  private static String getFieldName(int constantIndex) {
    return "constant" + constantIndex;
  }

  private static ClassDesc getFieldType(Object constant) {
    return constant instanceof Operation ? OPERATION : HANDLER;
  }
}
