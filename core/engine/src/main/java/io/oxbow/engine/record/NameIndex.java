package io.oxbow.engine.record;

import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** An immutable hash table that is searched by a slice of UTF-8 bytes, without allocation. */
public final class NameIndex<V> {
  private final byte[][] names;
  private final List<@Nullable V> values;
  private final boolean isEmpty;

  public NameIndex(Map<String, V> entries) {
    int capacity = Integer.highestOneBit(entries.size() + 1) * 4;
    names = new byte[capacity][];
    values = new ArrayList<>(Collections.nCopies(capacity, null));
    isEmpty = entries.isEmpty();
    for (Map.Entry<String, V> entry : entries.entrySet()) {
      byte[] name = entry.getKey().getBytes(StandardCharsets.UTF_8);
      int slot = findSlot(name, 0, name.length);
      names[slot] = name;
      values.set(slot, entry.getValue());
    }
  }

  public @Nullable V get(byte[] buffer, int start, int end) {
    return isEmpty ? null : values.get(findSlot(buffer, start, end));
  }

  public @Nullable V get(String name) {
    byte[] bytes = name.getBytes(StandardCharsets.UTF_8);
    return get(bytes, 0, bytes.length);
  }

  private int findSlot(byte[] buffer, int start, int end) {
    int mask = names.length - 1;
    for (int slot = (int) ByteHashing.computeHash(buffer, start, end) & mask;
        ;
        slot = (slot + 1) & mask) {
      byte[] name = names[slot];
      if (name == null || Arrays.equals(name, 0, name.length, buffer, start, end)) {
        return slot;
      }
    }
  }
}
