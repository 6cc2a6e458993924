package io.oxbow.server.config;

import io.oxbow.runtime.Setting;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.RecordComponent;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;

/**
 * Applies a node file's settings to settings records and their nested records. A component takes
 * the key that its {@link Setting} annotation declares. Keys are compared without regard to case,
 * dots and underscores.
 */
public final class SettingsBinder {
  private final Map<String, String> settings;
  private final Set<String> unboundKeys;

  public SettingsBinder(Map<String, String> settings) {
    this.settings = settings;
    this.unboundKeys = new TreeSet<>(settings.keySet());
  }

  /** Returns {@code defaults} with the settings that name one of its components applied. */
  public <T extends Record> T bind(Class<T> type, T defaults) {
    try {
      return type.cast(bindRecord(defaults));
    } catch (InvocationTargetException e) {
      throw new ConfigurationException("settings: " + e.getTargetException().getMessage(), e);
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("settings record " + type.getName() + " is not accessible", e);
    }
  }

  /** Throws if a key matched no component in any earlier call of {@link #bind}. */
  public void checkAllKeysBound() {
    if (!unboundKeys.isEmpty()) {
      throw new ConfigurationException("unknown setting " + String.join(", ", unboundKeys));
    }
  }

  private Record bindRecord(Record defaults) throws ReflectiveOperationException {
    RecordComponent[] components = defaults.getClass().getRecordComponents();
    Class<?>[] types = new Class<?>[components.length];
    Object[] values = new Object[components.length];
    for (int index = 0; index < components.length; index++) {
      Setting setting = components[index].getAnnotation(Setting.class);
      Object value = components[index].getAccessor().invoke(defaults);
      types[index] = components[index].getType();
      if (value instanceof Record nested) {
        values[index] = bindRecord(nested);
      } else {
        values[index] = setting == null ? value : bindValue(value, setting.value());
      }
    }
    return defaults.getClass().getDeclaredConstructor(types).newInstance(values);
  }

  private Object bindValue(Object defaultValue, String declaredKey) {
    Object value = defaultValue;
    for (Map.Entry<String, String> setting : settings.entrySet()) {
      if (normalizeKey(setting.getKey()).equals(normalizeKey(declaredKey))) {
        unboundKeys.remove(setting.getKey());
        value = parseValue(setting.getKey(), String.valueOf(setting.getValue()), defaultValue);
      }
    }
    return value;
  }

  private static Object parseValue(String key, String text, Object defaultValue) {
    try {
      return switch (defaultValue) {
        case Integer _ -> Integer.valueOf(text);
        case Long _ -> Long.valueOf(text);
        case Double _ -> Double.valueOf(text);
        case Boolean _ when text.equals("true") || text.equals("false") -> Boolean.valueOf(text);
        case String _ -> text;
        default -> throw new IllegalArgumentException(text);
      };
    } catch (IllegalArgumentException e) {
      throw new ConfigurationException(
          "setting " + key + " is \"" + text + "\", expected a value such as " + defaultValue, e);
    }
  }

  private static String normalizeKey(String key) {
    return key.replace(".", "").replace("_", "").toLowerCase(Locale.ROOT);
  }
}
