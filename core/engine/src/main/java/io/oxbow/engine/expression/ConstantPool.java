package io.oxbow.engine.expression;

/**
 * The state in which a program's {@link Frame} starts.
 *
 * @param values the encoded constants
 * @param initialSlots a reference per slot: null for the variables, then one for each constant
 */
public record ConstantPool(byte[] values, int[] initialSlots) {}
