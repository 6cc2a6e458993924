package io.oxbow.engine;

import static io.oxbow.engine.TestStore.ADMIN;
import static io.oxbow.engine.TestStore.createCall;
import static io.oxbow.engine.TestStore.createInline;
import static org.assertj.core.api.Assertions.assertThat;

import com.code_intelligence.jazzer.junit.FuzzTest;
import io.oxbow.engine.catalog.Catalog;
import io.oxbow.engine.executor.WriteExecutor;
import io.oxbow.engine.record.Execution;
import io.oxbow.engine.record.Outcome;
import io.oxbow.engine.value.Values;
import io.oxbow.engine.write.SessionKey;
import io.oxbow.engine.write.Write;
import io.oxbow.engine.write.WriteRefusedException;
import io.oxbow.engine.write.WriteRequest;
import io.oxbow.runtime.MalformedDataException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Untrusted bytes are either malformed or handled: nothing else is thrown. The suite replays the
 * seeds and seeded mutations of them; {@code JAZZER_FUZZ=1} fuzzes one selected method.
 */
class DecoderFuzzTest {
  private static final String BODY =
      """
      `let`: {`days`: `utc_days('2027-01-01T10:00:00+01:00', accept_time())`, `record`: `read('p', 'k')`},
      `check`: `days.exists(day, day.endsWith('9') && size(day) * 2 / 3 % 4 > int('1')) || !has(record.n)`,
      `update`: [{`for`: `day`, `in`: `days.filter(day, day < '2027-01-03')`, `do`: [
        {`put`: {`partition`: `'p'`, `key`: `'d/' + day`, `value`: `set_field(record, day, {day: [1] + [2], 'z': 1})`}}]},
        {`if`: `'n' in record`, `then`: [{`delete`: {`partition`: `'p'`, `key`: `'k'`}}]}, {`result`: `days[0]`}],
      `merge`: [{`reject`: {`code`: `no`, `message`: `${get_field(record, 'n', 0) - 1}`}}]
      """;
  private static final byte[] RECORD =
      TestStore.encodeJson("{`n`:300,`text`:`é`,`list`:[1.5,null,{}]}");
  private static final TestStore STORE = new TestStore();
  private static final List<byte[]> WRITES = new ArrayList<>();

  @BeforeAll
  static void createSeeds() throws WriteRefusedException {
    String definition =
        "{`name`:`all`,`parameters`:{`at`:`timestamp`,`lines`:{`type`:`list`,`items`:{`type`:`object`,"
            + "`fields`:{`p`:`partition`,`n`:{`type`:`name`,`optional`:true}}}}},"
            + BODY
            + "}";
    String site = "{`site`:`a`,`subscriptions`:[`p`],`writable_partitions`:[`p`]}";
    STORE.register(definition);
    STORE.commitCall("put_site", site);
    for (WriteRequest request :
        List.of(
            createInline("{" + BODY + "}"),
            createCall(
                "all",
                "{`at`:`2027-01-01T00:00:00.5-02:00`,`lines`:[{`p`:`p`},{`n`:`é`,`p`:`p`}]}"),
            createCall(
                "register_procedure",
                "{`definition`:{`name`:`other`,`check`:`1 < 2`,`update`:[{`result`:1.5}]}}"),
            createCall("put_site", site),
            createCall("put_records", "{`partition`:`p`,`records`:{`a`:{`n`:1},`b`:null}}"),
            createCall("revoke", "{`principal`:`x`}"),
            createCall("clear_exception", "{`csn`:1}").withRequires(List.of(1999L)))) {
      String acceptingSite =
          Set.of("register_procedure", "put_site", "revoke")
                  .contains(String.valueOf(request.procedure()))
              ? Catalog.HEADQUARTERS
              : "a";
      WRITES.add(STORE.accept(request, ADMIN, acceptingSite).getEncoded());
    }
    Write binding =
        STORE.accept(createCall("noop", "{}").withRejectOnPredictedConflict(true), ADMIN, "a");
    WRITES.add(binding.withPrediction(STORE.commitInline("{`check`:false}")).getEncoded());
  }

  static Stream<byte[]> getValueSeeds() {
    return Stream.concat(
        Stream.of(RECORD), getWriteSeeds().map(write -> Write.wrap(write).getArgs()));
  }

  static Stream<byte[]> getWriteSeeds() {
    return WRITES.stream();
  }

  static Stream<byte[]> getProgramSeeds() {
    return getWriteSeeds()
        .map(write -> Write.wrap(write).getProgram())
        .filter(program -> program.length > 0);
  }

  @MethodSource("getValueSeeds")
  @FuzzTest(maxDuration = "1m")
  void validValueIsCanonical(byte[] input) {
    if (input == null) {
      return;
    }
    try {
      Values.validate(input);
    } catch (MalformedDataException e) {
      return;
    }
    Values.toJava(input);
    assertThat(Values.fromJson(Values.toJson(input))).isEqualTo(input);
  }

  @MethodSource("getWriteSeeds")
  @FuzzTest(maxDuration = "1m")
  void wrappedWriteGetsAVerdict(byte[] input) {
    if (input == null) {
      return;
    }
    Write write;
    try {
      write = Write.wrap(input);
    } catch (MalformedDataException e) {
      return;
    }
    assertThat(SessionKey.wrap(write.getSessionKey().getEncoded()))
        .isEqualTo(write.getSessionKey());
    assertThat(write.getRequires()).doesNotContain(0);
    assertValidVerdict(write);
  }

  @MethodSource("getProgramSeeds")
  @FuzzTest(maxDuration = "1m")
  void anyProgramGetsAVerdict(byte[] input) {
    if (input != null) {
      assertValidVerdict(
          Write.create(
              createInline("{}").withProgram(input), ADMIN, "a", TestStore.ACCEPT_TIME_MILLIS));
    }
  }

  @Test
  void seededMutationsAreHandled() {
    Random random = new Random(1);
    for (int round = 0; round < 1000; round++) {
      getValueSeeds().forEach(seed -> validValueIsCanonical(mutateBytes(seed, random)));
      getWriteSeeds().forEach(seed -> wrappedWriteGetsAVerdict(mutateBytes(seed, random)));
    }
  }

  private static byte[] mutateBytes(byte[] seed, Random random) {
    byte[] mutant = seed.clone();
    int index = random.nextInt(mutant.length);
    mutant[index] =
        (byte) (random.nextBoolean() ? random.nextInt(256) : mutant[index] + random.nextInt(-3, 4));
    return mutant;
  }

  private static void assertValidVerdict(Write write) {
    Execution execution =
        WriteExecutor.createForCommitGroup().execute(STORE.catalog, write, _ -> RECORD);
    assertThat(execution.getOutcome()).isNotEqualTo(Outcome.DEFERRED);
    Stream.of(execution.getResult(), execution.getReason())
        .filter(Objects::nonNull)
        .forEach(Values::validate);
    for (int index = 0; index < execution.getEffectCount(); index++) {
      if (execution.getEffectValue(index) != null) {
        Values.validate(execution.getEffectValue(index));
      }
    }
    assertThat(STORE.catalog.withEffects(execution, 1).getSite("a")).isNotNull();
    assertThat(write.withPrediction(execution).differsFromPrediction(execution)).isFalse();
  }
}
