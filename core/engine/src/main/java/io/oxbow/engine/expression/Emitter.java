package io.oxbow.engine.expression;

/** A part of a program that has a form in bytecode. That code leaves one int on the stack. */
@FunctionalInterface
public interface Emitter {
  void emitCode(CodeGenerator generator);
}
