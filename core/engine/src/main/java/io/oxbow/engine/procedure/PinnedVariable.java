package io.oxbow.engine.procedure;

/** A variable that gets the encoded {@code value} in place of that of its expression. */
public record PinnedVariable(int slot, byte[] value) {}
