package io.oxbow.cli.bulk;

import com.fasterxml.jackson.core.JacksonException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.NullNode;
import com.fasterxml.jackson.databind.node.TextNode;
import io.oxbow.cli.JsonInput;

/** The cells of {@code export --fields}. No two values have the same cell. */
final class ExportedCells {
  private ExportedCells() {}

  static String formatCell(JsonNode value) {
    if (value.isTextual()) {
      return SpreadsheetText.protectText(value.asText());
    }
    return value.isNull() || value.isMissingNode() ? "" : value.toString();
  }

  /** The inverse of {@link #formatCell}. Any other cell is text. */
  static JsonNode parseCell(String cell) {
    if (cell.isEmpty()) {
      return NullNode.getInstance();
    }
    if (cell.startsWith("'") || !SpreadsheetText.isInterpreted(cell)) {
      return TextNode.valueOf(SpreadsheetText.unprotectText(cell));
    }
    try {
      JsonNode value = JsonInput.MAPPER.readTree(cell);
      return value.isMissingNode() ? TextNode.valueOf(cell) : value;
    } catch (JacksonException _) {
      return TextNode.valueOf(cell);
    }
  }
}
