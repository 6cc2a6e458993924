package io.oxbow.engine.value;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Part of a decoded document, with its path. Accessors throw {@link InvalidFieldException} when the
 * document has another shape than expected. An absent field is a node whose value is null.
 *
 * <p>A node holds only its own segment of the path, so that many nodes under one long key take no
 * more memory than the document does.
 */
public record ValueNode(@Nullable ValueNode parent, String segment, @Nullable Object value) {
  /** Decodes a valid encoded value. */
  public static ValueNode decode(String path, byte[] encoded) {
    return new ValueNode(null, path, Values.toJava(encoded));
  }

  public String getPath() {
    return parent == null ? segment : InvalidFieldException.joinPath(parent.getPath(), segment);
  }

  /** Returns a node with the same path and another value. */
  public ValueNode withValue(Object newValue) {
    return new ValueNode(parent, segment, newValue);
  }

  public boolean isPresent() {
    return value != null;
  }

  public ValueNode getField(String name) {
    return new ValueNode(this, name, cast(Map.class, "an object").get(name));
  }

  public boolean hasField(String name) {
    return cast(Map.class, "an object").containsKey(name);
  }

  /** Returns the fields in key order, or none if this node is absent. */
  public Map<String, ValueNode> getFields() {
    Map<String, ValueNode> fields = new LinkedHashMap<>();
    if (isPresent()) {
      for (Object name : cast(Map.class, "an object").keySet()) {
        fields.put((String) name, getField((String) name));
      }
    }
    return fields;
  }

  /** Returns the elements, or none if this node is absent. */
  public List<ValueNode> getElements() {
    List<ValueNode> elements = new ArrayList<>();
    if (isPresent()) {
      for (Object element : cast(List.class, "a list")) {
        elements.add(new ValueNode(this, "[" + elements.size() + "]", element));
      }
    }
    return elements;
  }

  /** Throws unless this is an object whose fields are all among {@code names}. */
  public void checkFieldNames(String... names) {
    List<String> known = List.of(names);
    for (Object name : cast(Map.class, "an object").keySet()) {
      if (!known.contains((String) name)) {
        throw getField((String) name).createError("is not one of " + known);
      }
    }
  }

  public String getString() {
    return cast(String.class, "a string");
  }

  public long getLong(long min, long max) {
    long number = cast(Long.class, "an integer");
    if (number < min || number > max) {
      throw createError("must be from " + min + " to " + max);
    }
    return number;
  }

  public boolean getBoolean() {
    return cast(Boolean.class, "true or false");
  }

  /** Returns this node, or one with {@code defaultValue} if it is absent. */
  public ValueNode withDefault(Object defaultValue) {
    return isPresent() ? this : withValue(defaultValue);
  }

  public InvalidFieldException createError(String problem) {
    return new InvalidFieldException(getPath(), problem);
  }

  private <T> T cast(Class<T> type, String description) {
    if (value == null || !type.isInstance(value)) {
      throw createError("must be " + description);
    }
    return type.cast(value);
  }
}
