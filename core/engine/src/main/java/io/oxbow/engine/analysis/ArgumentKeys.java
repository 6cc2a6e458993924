package io.oxbow.engine.analysis;

import io.oxbow.engine.catalog.Catalog;
import io.oxbow.engine.catalog.ProcedureRecord;
import io.oxbow.engine.procedure.KeyTemplate;
import io.oxbow.engine.record.RecordKey;
import io.oxbow.engine.value.Encoding;
import io.oxbow.engine.write.Write;
import io.oxbow.runtime.MalformedDataException;
import java.util.List;
import java.util.function.Consumer;

/**
 * Predicts the first records that a write reads from its arguments, so that those of many writes
 * can be fetched together before any runs. A wrong prediction costs only time.
 */
public final class ArgumentKeys {
  private ArgumentKeys() {}

  /** Passes {@code consumer} the keys of ordinary records that {@code write} is about to read. */
  public static void predictReads(Catalog catalog, Write write, Consumer<RecordKey> consumer) {
    ProcedureRecord record = catalog.getProcedure(write);
    List<KeyTemplate> templates =
        record == null ? List.of() : record.procedure().getFootprint().getLeadingReads();
    if (templates.isEmpty() || !hasValidArguments(write)) {
      return;
    }
    for (int index = 0; index < templates.size(); index++) {
      byte[] encoded = templates.get(index).buildKey(write.getBuffer(), write.getArgsStart());
      if (encoded != null && encoded[0] != RecordKey.INTERNAL_PREFIX) {
        consumer.accept(RecordKey.wrap(encoded));
      }
    }
  }

  private static boolean hasValidArguments(Write write) {
    try {
      write.validateArguments();
      return write.getBuffer()[write.getArgsStart()] == Encoding.MAP;
    } catch (MalformedDataException _) {
      return false;
    }
  }
}
