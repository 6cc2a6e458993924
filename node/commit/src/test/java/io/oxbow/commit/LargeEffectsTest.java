package io.oxbow.commit;

import static org.assertj.core.api.Assertions.assertThat;

import io.oxbow.api.ErrorCode;
import io.oxbow.commit.settings.AdmissionSettings;
import io.oxbow.engine.record.RecordKey;
import io.oxbow.engine.value.Values;
import io.oxbow.engine.write.Write;
import io.oxbow.engine.write.WriteRequest;
import io.oxbow.replication.Verdict;
import io.oxbow.service.Refusal;
import io.oxbow.service.WriteResult;
import io.oxbow.service.WriteStatus;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** Writes whose records are far larger than their arguments. */
final class LargeEffectsTest {
  private static final int RECORD_BYTES = 16 << 10;
  private static final int WRITE_COUNT = 20;

  /** The first write of a command reads the template too, so three copies exhaust this. */
  private static final int COMMAND_MEMORY_BYTES = 4 * RECORD_BYTES;

  private static final String DEFINITION =
      """
      {"name": "copy_template", "parameters": {"key": "name"}, "update": [
        {"put": {"partition": "'global'", "key": "key", "value": "read('global', 'template')"}}]}
      """;

  private final TestSettings settings = new TestSettings();

  @Test
  void entryBeyondTheMemoryBudgetCommitsOverSeveralCommands() {
    limitCommandMemory();
    TestGroup group = startGroup();
    ScriptedSite site = group.addSite("site-1");

    site.addEntry(createCopies().stream().map(site::createWrite).toArray(Write[]::new));
    site.waitUntilDrained();

    // The first command has the whole entry, and each further one a part.
    assertThat(group.simulation.getCounterTotal("commit_interrupted_sections")).isPositive();
    assertThat(group.simulation.getCounterTotal("commit_split_sections"))
        .isEqualTo(WRITE_COUNT / 3);
    assertThat(site.closedUploadCount).isZero();
    assertThat(site.listVerdicts("s"))
        .extracting(Verdict::sequence)
        .isEqualTo(LongStream.rangeClosed(1, WRITE_COUNT).boxed().toList());
    assertThat(site.listRecords(RecordKey.of("global", "copy-"))).hasSize(WRITE_COUNT);
    group.waitUntilReady();
    for (String member : TestGroup.MEMBERS) {
      assertThat(group.listRecords(member, "global"))
          .isEqualTo(site.listRecords(RecordKey.of("global", "")));
    }
  }

  @Test
  void directWritesBeyondTheMemoryBudgetAreRefusedAndCanBeRetried() {
    limitCommandMemory();
    TestGroup group = startGroup();

    List<WriteResult> results = group.submit("hq-1", TestGroup.SCANNER, createCopies()).value();

    assertThat(results.subList(0, 3)).hasOnlyElementsOfType(WriteStatus.class);
    assertThat(((Refusal) results.get(3)).code()).isEqualTo(ErrorCode.OVERLOADED);
    assertThat(group.submit("hq-1", TestGroup.SCANNER, createCopies().subList(0, 6)).value())
        .hasOnlyElementsOfType(WriteStatus.class);
  }

  @Test
  void oversizedFrameIsReplacedByASnapshot() {
    settings.maxFrameBytes = RECORD_BYTES / 4;
    TestGroup group = startGroup();
    ScriptedSite site = group.addSite("site-1");

    group.submit("hq-1", TestGroup.SCANNER, createCopies());
    group.waitUntil(() -> site.snapshotTarget != null);

    assertThat(site.snapshotTarget.getCsn()).isEqualTo(site.position.getCsn() + WRITE_COUNT);
  }

  private void limitCommandMemory() {
    settings.admission =
        new AdmissionSettings(
            true,
            4 << 10,
            50,
            16 << 10,
            64 << 10,
            2 << 10,
            COMMAND_MEMORY_BYTES,
            4 << 10,
            32 << 10,
            40);
  }

  private TestGroup startGroup() {
    TestGroup group = new TestGroup(1, settings);
    byte[] incompressible = new byte[RECORD_BYTES / 2];
    new Random(1).nextBytes(incompressible);
    Map<String, String> template = Map.of("text", HexFormat.of().formatHex(incompressible));
    group.putSite("site-1", List.of("site-1", "global"));
    group.runAdminWrite(
        "put_records", Map.of("partition", "global", "records", Map.of("template", template)));
    group.runAdminWrite(
        "register_procedure", Map.of("definition", Values.toJavaMap(Values.fromJson(DEFINITION))));
    group.waitUntilReady();
    return group;
  }

  private static List<WriteRequest> createCopies() {
    return LongStream.rangeClosed(1, WRITE_COUNT)
        .mapToObj(
            sequence ->
                WriteRequest.createCall(
                    "s", sequence, "copy_template", Map.of("key", "copy-" + sequence)))
        .toList();
  }
}
