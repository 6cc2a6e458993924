package io.oxbow.testkit;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/** A simulated directory. An entry is a {@link FileContent} or another directory. */
final class DirectoryContent {
  private final SortedMap<String, Object> entries = new TreeMap<>();
  private final SortedMap<String, Object> durableEntries = new TreeMap<>();
  private final List<Consumer<Map<String, Object>>> unsyncedChanges = new ArrayList<>();

  SortedMap<String, Object> getEntries() {
    return Collections.unmodifiableSortedMap(entries);
  }

  /** Makes a change that a crash keeps or drops as a whole. */
  void changeEntries(Consumer<Map<String, Object>> change) {
    change.accept(entries);
    unsyncedChanges.add(change);
  }

  void sync() {
    unsyncedChanges.forEach(change -> change.accept(durableEntries));
    unsyncedChanges.clear();
  }

  /** Keeps each unsynced change in this tree with {@code keepProbability}. */
  void crash(RandomGenerator random, double keepProbability) {
    unsyncedChanges.removeIf(_ -> random.nextDouble() >= keepProbability);
    sync();
    entries.clear();
    entries.putAll(durableEntries);
    for (Object entry : entries.values()) {
      if (entry instanceof DirectoryContent directory) {
        directory.crash(random, keepProbability);
      } else {
        ((FileContent) entry).crash(random, keepProbability);
      }
    }
  }

  /** Passes each file of this tree to {@code visitor}, with its path after {@code pathPrefix}. */
  void visitFiles(String pathPrefix, BiConsumer<String, FileContent> visitor) {
    entries.forEach(
        (name, entry) -> {
          if (entry instanceof DirectoryContent directory) {
            directory.visitFiles(pathPrefix + name + "/", visitor);
          } else {
            visitor.accept(pathPrefix + name, (FileContent) entry);
          }
        });
  }

  DirectoryContent copy() {
    DirectoryContent copy = new DirectoryContent();
    entries.forEach(
        (name, entry) ->
            copy.entries.put(
                name,
                entry instanceof DirectoryContent directory
                    ? directory.copy()
                    : ((FileContent) entry).copy()));
    copy.durableEntries.putAll(copy.entries);
    return copy;
  }
}
