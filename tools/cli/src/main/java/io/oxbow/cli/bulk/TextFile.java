package io.oxbow.cli.bulk;

import java.io.IOException;
import java.io.InputStreamReader;
import java.io.LineNumberReader;
import java.io.Reader;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.Charset;
import java.nio.charset.CodingErrorAction;
import java.nio.file.Path;
import org.apache.commons.io.ByteOrderMark;
import org.apache.commons.io.input.BOMInputStream;

/** An input file and its encoding, which a byte order mark overrides. */
record TextFile(Path path, Charset encoding) {
  /** A lone surrogate, which no valid input decodes to. */
  private static final char INVALID_INPUT = Character.MIN_LOW_SURROGATE;

  /** The reader throws {@link CharacterCodingException} for invalid input. */
  Reader openReader() throws IOException {
    return openReader(CodingErrorAction.REPORT);
  }

  private Reader openReader(CodingErrorAction action) throws IOException {
    BOMInputStream input =
        BOMInputStream.builder()
            .setPath(path)
            .setByteOrderMarks(ByteOrderMark.UTF_8, ByteOrderMark.UTF_16LE, ByteOrderMark.UTF_16BE)
            .get();
    Charset charset = input.hasBOM() ? Charset.forName(input.getBOMCharsetName()) : encoding;
    return new InputStreamReader(
        input,
        charset
            .newDecoder()
            .replaceWith(String.valueOf(INVALID_INPUT))
            .onMalformedInput(action)
            .onUnmappableCharacter(action));
  }

  /** Finds the line of a {@link CharacterCodingException}, which carries no position. */
  InputException createDecodingError() throws IOException {
    try (LineNumberReader reader = new LineNumberReader(openReader(CodingErrorAction.REPLACE))) {
      long validLineCount =
          reader
              .lines()
              .takeWhile(line -> line.codePoints().noneMatch(code -> code == INVALID_INPUT))
              .count();
      return new InputException(
          validLineCount + 1,
          "the text is not valid "
              + encoding
              + "; save the file as UTF-8, or pass an encoding such as --encoding windows-1252");
    }
  }
}
