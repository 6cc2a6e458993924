package io.oxbow.checker;

import io.oxbow.checker.history.EventCodec;
import io.oxbow.checker.sort.ExternalSorter;
import io.oxbow.runtime.ByteReader;
import java.nio.file.Path;
import java.util.function.ObjLongConsumer;
import org.jspecify.annotations.Nullable;

/** A stable sort of events by a key that the caller computes. */
final class EventSorter implements AutoCloseable {
  private final ExternalSorter sorter;

  EventSorter(@Nullable Path spillDirectory, long bufferBytes) {
    sorter = new ExternalSorter(spillDirectory, bufferBytes);
  }

  void addEvent(long key, EncodedEvent encoded) {
    sorter.addRecord(key, encoded.buffer(), encoded.offset(), encoded.length());
  }

  void drainEvents(ObjLongConsumer<EncodedEvent> consumer) {
    sorter.drainRecords(
        (bytes, key) ->
            consumer.accept(
                new EncodedEvent(
                    EventCodec.readEvent(new ByteReader(bytes)), bytes, 0, bytes.length),
                key));
  }

  @Override
  public void close() {
    sorter.close();
  }
}
