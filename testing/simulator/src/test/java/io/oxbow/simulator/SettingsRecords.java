package io.oxbow.simulator;

import io.oxbow.commit.CommitSettings;
import io.oxbow.commit.settings.PipelineSettings;
import java.lang.reflect.RecordComponent;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/** Derives a test's settings from the defaults. */
final class SettingsRecords {
  /** The default cache has buckets of 128 MiB for each member, too much for two clusters. */
  static final CommitSettings SMALL_CACHE =
      replaceComponents(
          CommitSettings.DEFAULTS,
          Map.of(
              "pipeline",
              replaceComponents(PipelineSettings.DEFAULTS, Map.of("cacheBytes", 64L << 20))));

  private SettingsRecords() {}

  /** Returns {@code settings} with the components that {@code valuesByName} names replaced. */
  static <T extends Record> T replaceComponents(T settings, Map<String, ?> valuesByName) {
    List<Class<?>> types = new ArrayList<>();
    List<Object> values = new ArrayList<>();
    try {
      for (RecordComponent component : settings.getClass().getRecordComponents()) {
        types.add(component.getType());
        Object value = valuesByName.get(component.getName());
        values.add(value != null ? value : component.getAccessor().invoke(settings));
      }
      @SuppressWarnings("unchecked") // It is an instance of the class of settings.
      T result =
          (T)
              settings
                  .getClass()
                  .getConstructor(types.toArray(Class<?>[]::new))
                  .newInstance(values.toArray());
      return result;
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("cannot apply " + valuesByName + " to " + settings, e);
    }
  }
}
