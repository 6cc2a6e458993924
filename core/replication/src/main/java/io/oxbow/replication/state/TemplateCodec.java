package io.oxbow.replication.state;

import io.oxbow.runtime.ByteReader;
import io.oxbow.runtime.ByteWriter;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * Encodes short byte strings of a few kinds, such as the results of a few procedures. Those of one
 * length share a template, and each adds only its bytes at the positions where they differ. zstd
 * alone spends more on each string's matches than those bytes take.
 */
final class TemplateCodec {
  private record Template(int index, byte[] bytes, BitSet varyingPositions) {}

  private TemplateCodec() {}

  /** Writes each string's template to {@code indexes}, and all else to {@code content}. */
  static void encode(List<byte[]> strings, ByteWriter indexes, ByteWriter content) {
    Map<Integer, Template> templatesByLength = new LinkedHashMap<>();
    for (byte[] string : strings) {
      Template template =
          templatesByLength.computeIfAbsent(
              string.length, _ -> new Template(templatesByLength.size(), string, new BitSet()));
      indexes.writeVarint(template.index());
      for (int position = 0; position < string.length; position++) {
        if (string[position] != template.bytes()[position]) {
          template.varyingPositions().set(position);
        }
      }
    }
    content.writeVarint(templatesByLength.size());
    for (Template template : templatesByLength.values()) {
      content.writeBytes(template.bytes());
      content.writeBytes(template.varyingPositions().toByteArray());
    }
    for (byte[] string : strings) {
      BitSet positions =
          Objects.requireNonNull(templatesByLength.get(string.length)).varyingPositions();
      positions.stream().forEach(position -> content.writeByte(string[position]));
    }
  }

  static List<byte[]> decode(ByteReader indexes, ByteReader content) {
    List<Template> templates = new ArrayList<>();
    for (int count = content.readLength(); count > 0; count--) {
      templates.add(
          new Template(templates.size(), content.readBytes(), BitSet.valueOf(content.readBytes())));
    }
    List<byte[]> strings = new ArrayList<>();
    while (indexes.hasRemaining()) {
      Template template = templates.get((int) indexes.readVarint());
      byte[] string = template.bytes().clone();
      BitSet positions = template.varyingPositions();
      for (int position = -1; (position = positions.nextSetBit(position + 1)) >= 0; ) {
        string[position] = (byte) content.readByte();
      }
      strings.add(string);
    }
    return strings;
  }
}
