package io.oxbow.replication;

import io.oxbow.runtime.ByteReader;
import io.oxbow.runtime.ByteWriter;
import io.oxbow.runtime.MalformedDataException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The partition lists of the verdicts in one record. Each is spelled out at its first use, and is
 * afterwards a tag that shares the outcome's byte.
 */
final class PartitionLists {
  private static final int UNKNOWN_TAG = 0;
  private static final int LITERAL_TAG = 63;

  private final List<List<String>> lists = new ArrayList<>(2);

  /** The list that was found last. Most verdicts of a record have the same instance. */
  private @Nullable List<String> lastList;

  private int lastTag;

  @SuppressWarnings("ReferenceEquality")
  int findTag(@Nullable List<String> partitions) {
    if (partitions == null) {
      return UNKNOWN_TAG;
    }
    if (partitions != lastList) {
      int index = lists.indexOf(partitions);
      if (index < 0) {
        return LITERAL_TAG;
      }
      lastList = partitions;
      lastTag = index + 1;
    }
    return lastTag;
  }

  /** Writes what {@code tag}, from {@link #findTag}, leaves unsaid. */
  void writeList(ByteWriter output, int tag, @Nullable List<String> partitions) {
    if (partitions != null && tag == LITERAL_TAG) {
      output.writeVarint(partitions.size());
      partitions.forEach(output::writeString);
      addList(partitions);
    }
  }

  @Nullable List<String> readList(ByteReader input, int tag) {
    if (tag == LITERAL_TAG) {
      List<String> partitions = new ArrayList<>(1);
      for (int count = input.readLength(); count > 0; count--) {
        partitions.add(input.readString());
      }
      addList(partitions);
      return partitions;
    }
    if (tag > lists.size()) {
      throw new MalformedDataException(
          "partition list " + tag + " follows only " + lists.size() + " lists");
    }
    return tag == UNKNOWN_TAG ? null : lists.get(tag - 1);
  }

  private void addList(List<String> partitions) {
    if (lists.size() < LITERAL_TAG - 1) {
      lists.add(partitions);
    }
  }
}
