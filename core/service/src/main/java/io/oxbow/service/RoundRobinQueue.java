package io.oxbow.service;

import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Queue;
import java.util.SequencedMap;

/** A queue in which principals take turns, and each one's elements keep their order. */
public final class RoundRobinQueue<T> {
  /** In the order of the turns. No queue is empty. */
  private final SequencedMap<String, Queue<T>> queuesByPrincipal = new LinkedHashMap<>();

  public boolean isEmpty() {
    return queuesByPrincipal.isEmpty();
  }

  public void add(String principal, T element) {
    queuesByPrincipal.computeIfAbsent(principal, _ -> new ArrayDeque<>()).add(element);
  }

  public T remove() {
    Map.Entry<String, Queue<T>> turn = queuesByPrincipal.pollFirstEntry();
    T element = turn.getValue().remove();
    if (!turn.getValue().isEmpty()) {
      queuesByPrincipal.putLast(turn.getKey(), turn.getValue());
    }
    return element;
  }
}
