package io.oxbow.commit;

import static org.assertj.core.api.Assertions.assertThat;

import io.oxbow.engine.value.Values;
import io.oxbow.engine.write.WriteRequest;
import io.oxbow.service.WriteResult;
import io.oxbow.service.WriteStatus;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** A partition that no site holds exists once it has a record. */
final class UnlistedPartitionTest {
  @Test
  void importAddsToIt() {
    TestGroup group = new TestGroup(1, new TestSettings());
    group.addSite("site-1");
    Map<String, ?> records = Map.of("k", Map.of());
    group.runAdminWrite(
        "put_records",
        Map.of("partition", "q", "records", records, "allow_unknown_partition", true));
    WriteRequest second =
        WriteRequest.createCall(
            "s", 1, "put_records", Map.of("partition", "q", "records", records));

    WriteResult result = group.submit("hq-2", TestGroup.ADMIN, List.of(second)).value().getFirst();

    assertThat(((WriteStatus) result).isRejected()).isFalse();
  }

  @Test
  void importIntoAMistypedPartitionIsRejectedEveryTime() {
    TestGroup group = new TestGroup(2, new TestSettings());
    group.addSite("site-1");
    Map<String, ?> arguments = Map.of("partition", "q", "records", Map.of("k", Map.of()));

    for (int sequence = 1; sequence <= 2; sequence++) {
      WriteRequest request = WriteRequest.createCall("s", sequence, "put_records", arguments);
      WriteResult result =
          group.submit("hq-2", TestGroup.ADMIN, List.of(request)).value().getFirst();
      assertThat(Values.toJavaMap(((WriteStatus) result).detail()))
          .containsEntry("code", "invalid")
          .containsEntry("details", Map.of("field", "args.partition"));
    }
  }
}
