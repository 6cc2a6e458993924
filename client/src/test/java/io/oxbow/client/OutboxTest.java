package io.oxbow.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.oxbow.api.WriteBody;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class OutboxTest {
  private Path file;

  @BeforeEach
  void chooseFile(@TempDir Path directory) {
    file = directory.resolve("scanner.outbox");
  }

  @Test
  void restoresUnfinishedWritesAndTokens() throws IOException {
    try (Outbox outbox = Outbox.open(file, "s", () -> 7)) {
      addWrite(outbox, "line\nbreak é");
      addWrite(outbox, "second");
      outbox.finishWrites(7, List.of("token"));
    }
    try (Outbox outbox = Outbox.open(file, "s", () -> 1)) {
      assertThat(outbox.getWrites()).extracting(WriteBody::sequence).containsExactly(8L);
      assertThat(outbox.getNextSequence()).isEqualTo(9);
      assertThat(outbox.getSessionTokens()).containsExactly("token");
    }
  }

  @Test
  void dropsLastLineTornAtAnyByte() throws IOException {
    long intactBytes;
    try (Outbox outbox = openOutbox()) {
      addWrite(outbox, "kept");
      intactBytes = Files.size(file);
      addWrite(outbox, "torn");
    }
    byte[] content = Files.readAllBytes(file);
    for (int length = (int) intactBytes; length < content.length; length++) {
      Files.write(file, Arrays.copyOf(content, length));
      try (Outbox outbox = openOutbox()) {
        assertThat(outbox.getNextSequence()).isEqualTo(2);
        addWrite(outbox, "new");
      }
      try (Outbox outbox = openOutbox()) {
        assertThat(outbox.getWrites())
            .extracting(write -> write.args().path("sku").asText())
            .containsExactly("kept", "new");
      }
    }
  }

  @Test
  void refusesDamageBeforeLastLine() throws IOException {
    try (Outbox outbox = openOutbox()) {
      addWrite(outbox, "first");
      addWrite(outbox, "second");
    }
    Files.writeString(file, Files.readString(file).replace("first", "fyrst"));
    assertThatThrownBy(this::openOutbox).hasMessageContaining("damaged at line 3");
  }

  @Test
  void refusesSecondUserOtherSessionAndOtherFile() throws IOException {
    try (Outbox outbox = openOutbox()) {
      assertThatThrownBy(this::openOutbox).hasMessageContaining("in use");
      assertThat(outbox.getNextSequence()).isEqualTo(1);
    }
    assertThatThrownBy(() -> Outbox.open(file, "other", () -> 1))
        .hasMessageContaining("belongs to session s");
    Files.writeString(file, "notes");
    assertThatThrownBy(this::openOutbox).hasMessageContaining("not an outbox");
    assertThat(file).hasContent("notes");
  }

  @Test
  void compactionBoundsFileAndKeepsUnfinishedWrites() throws IOException {
    try (Outbox outbox = openOutbox()) {
      for (int sequence = 1; sequence <= 100; sequence++) {
        addWrite(outbox, "x".repeat(20_000));
        outbox.finishWrites(sequence - 1, List.of());
        outbox.compactIfSparse();
        assertThat(Files.size(file)).isLessThan(300_000);
      }
    }
    try (Outbox outbox = openOutbox()) {
      assertThat(outbox.getWrites()).extracting(WriteBody::sequence).containsExactly(100L);
    }
  }

  private Outbox openOutbox() throws IOException {
    return Outbox.open(file, "s", () -> 1);
  }

  private static void addWrite(Outbox outbox, String sku) throws IOException {
    WriteBody body = new Freight("p").receiveStock(sku, 1).toBody("s", outbox.getNextSequence(), 0);
    outbox.addWrites(List.of(body), Map.of(), List.of());
  }
}
