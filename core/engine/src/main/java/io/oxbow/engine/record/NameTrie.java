package io.oxbow.engine.record;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * An immutable hash trie that is searched like a {@link NameIndex}. A change copies only the path
 * to its entry, so that successive versions of a large map share their memory.
 */
public final class NameTrie<V> {
  private static final int BITS_PER_LEVEL = 4;
  private static final int CHILD_COUNT = 1 << BITS_PER_LEVEL;
  private static final int MAX_LEAF_ENTRIES = 8;

  private static final class Entry<V> {
    final byte[] name;
    final long hash;
    final V value;

    Entry(byte[] name, long hash, V value) {
      this.name = name;
      this.hash = hash;
      this.value = value;
    }
  }

  /** Empty in a leaf. */
  private final List<NameTrie<V>> children;

  /** Empty in an inner node. */
  private final List<Entry<V>> entries;

  private NameTrie(List<NameTrie<V>> children, List<Entry<V>> entries) {
    this.children = List.copyOf(children);
    this.entries = List.copyOf(entries);
  }

  public static <V> NameTrie<V> createEmpty() {
    return new NameTrie<>(List.of(), List.of());
  }

  public @Nullable V get(String name) {
    byte[] bytes = name.getBytes(UTF_8);
    return get(bytes, 0, bytes.length);
  }

  public @Nullable V get(byte[] buffer, int start, int end) {
    if (children.isEmpty() && entries.isEmpty()) {
      return null;
    }
    long hash = ByteHashing.computeHash(buffer, start, end);
    NameTrie<V> node = this;
    for (int shift = 0; !node.children.isEmpty(); shift += BITS_PER_LEVEL) {
      node = node.children.get(getChildIndex(hash, shift));
    }
    for (int index = 0; index < node.entries.size(); index++) {
      Entry<V> entry = node.entries.get(index);
      if (entry.hash == hash
          && Arrays.equals(entry.name, 0, entry.name.length, buffer, start, end)) {
        return entry.value;
      }
    }
    return null;
  }

  /** Returns this map with {@code value} for {@code name}, or without the name for null. */
  public NameTrie<V> withValue(String name, @Nullable V value) {
    byte[] bytes = name.getBytes(UTF_8);
    return withValue(bytes, ByteHashing.computeHash(bytes, 0, bytes.length), 0, value);
  }

  /** Visits the values in no order. */
  public void forEachValue(Consumer<V> visitor) {
    entries.forEach(entry -> visitor.accept(entry.value));
    children.forEach(child -> child.forEachValue(visitor));
  }

  /** Returns whether {@code other} has equal values for the same names. */
  public boolean hasSameEntries(NameTrie<V> other) {
    return equals(other) || (isContainedIn(other) && other.isContainedIn(this));
  }

  private boolean isContainedIn(NameTrie<V> other) {
    return entries.stream()
            .allMatch(each -> Objects.equals(each.value, other.get(each.name, 0, each.name.length)))
        && children.stream().allMatch(child -> child.isContainedIn(other));
  }

  private NameTrie<V> withValue(byte[] name, long hash, int shift, @Nullable V value) {
    if (!children.isEmpty()) {
      int index = getChildIndex(hash, shift);
      List<NameTrie<V>> changed = new ArrayList<>(children);
      changed.set(index, children.get(index).withValue(name, hash, shift + BITS_PER_LEVEL, value));
      return new NameTrie<>(changed, List.of());
    }
    List<Entry<V>> changed = new ArrayList<>(entries);
    changed.removeIf(entry -> entry.hash == hash && Arrays.equals(entry.name, name));
    if (value != null) {
      changed.add(new Entry<>(name, hash, value));
    }
    if (changed.size() <= MAX_LEAF_ENTRIES || shift == Long.SIZE) {
      return new NameTrie<>(List.of(), changed);
    }
    NameTrie<V> inner =
        new NameTrie<>(Collections.nCopies(CHILD_COUNT, NameTrie.<V>createEmpty()), List.of());
    for (Entry<V> entry : changed) {
      inner = inner.withValue(entry.name, entry.hash, shift, entry.value);
    }
    return inner;
  }

  private static int getChildIndex(long hash, int shift) {
    return (int) (hash >>> shift) & (CHILD_COUNT - 1);
  }
}
