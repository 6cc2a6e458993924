package io.oxbow.engine.compiler;

import dev.cel.common.types.CelType;
import java.util.Map;
import java.util.TreeMap;

/** The variables that an expression can see. Immutable. */
record Scope(Map<String, Variable> variables) {
  static final Scope EMPTY = new Scope(Map.of());

  record Variable(int slot, CelType type) {}

  /** Returns a scope with {@code name} added, or shadowed if it exists. */
  Scope withVariable(String name, int slot, CelType type) {
    Map<String, Variable> extended = new TreeMap<>(variables);
    extended.put(name, new Variable(slot, type));
    return new Scope(extended);
  }
}
