package io.oxbow.cli.bulk;

import io.oxbow.cli.CommandException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.UnaryOperator;

/** Text with placeholders for a row's fields, such as {@code stock/{sku}}. */
final class KeyTemplate {
  private final List<String> literals = new ArrayList<>();
  private final List<String> fieldNames = new ArrayList<>();

  KeyTemplate(String template) {
    if (!template.matches("[^{}]*+(\\{[^{}]++}[^{}]*+)*+")) {
      throw new CommandException(template + " is not a template such as stock/{sku}");
    }
    String[] parts = template.split("[{}]", -1);
    for (int index = 0; index < parts.length; index++) {
      (index % 2 == 0 ? literals : fieldNames).add(parts[index]);
    }
  }

  List<String> getFieldNames() {
    return fieldNames;
  }

  /** {@code fieldValues} returns the text of a field, or an empty string if it has none. */
  String expandFields(long lineNumber, UnaryOperator<String> fieldValues) {
    if (fieldNames.isEmpty()) {
      return literals.getFirst();
    }
    StringBuilder text = new StringBuilder(literals.getFirst());
    for (int index = 0; index < fieldNames.size(); index++) {
      String value = fieldValues.apply(fieldNames.get(index));
      if (value.isEmpty()) {
        throw new InputException(lineNumber, fieldNames.get(index) + " is empty or missing");
      }
      text.append(value).append(literals.get(index + 1));
    }
    return text.toString();
  }
}
