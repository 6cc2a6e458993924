package io.oxbow.service;

import static org.assertj.core.api.Assertions.assertThat;

import com.code_intelligence.jazzer.junit.FuzzTest;
import io.oxbow.api.ErrorCode;
import io.oxbow.engine.catalog.Catalog;
import io.oxbow.engine.record.RecordKey;
import io.oxbow.engine.write.Caller;
import io.oxbow.engine.write.Role;
import io.oxbow.engine.write.SessionKey;
import io.oxbow.engine.write.VersionVector;
import io.oxbow.runtime.ByteWriter;
import io.oxbow.runtime.MalformedDataException;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Base64;
import java.util.List;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import org.junit.jupiter.params.provider.MethodSource;

/** Bytes from a client or a site give a usable value or a {@link MalformedDataException}. */
final class PayloadFuzzTest {
  private static final SessionToken TOKEN =
      new SessionToken(
          9,
          VersionVector.EMPTY.advance(7, 3).advance(8, 4),
          VersionVector.EMPTY.advance(7, 2),
          List.of(new SessionToken.Mark(SessionKey.of("ana", "scanner"), 5, 4)));

  /** The checksum is appended to the input, or no mutation would get past it. */
  @MethodSource("listTokenBodies")
  @FuzzTest(maxDuration = "30s")
  void fuzzSessionToken(byte[] body) {
    SessionToken token;
    try {
      token = SessionToken.decode(encodeToken(body == null ? new byte[0] : body));
    } catch (MalformedDataException expected) {
      return;
    }
    assertThat(SessionToken.decode(token.encode())).isEqualTo(token);
    assertThat(token.merge(TOKEN).resolveAt(1).csn()).isGreaterThanOrEqualTo(TOKEN.csn());
    token.marks().forEach(mark -> assertThat(mark.session().getSession()).isNotEmpty());
  }

  @MethodSource("listQueries")
  @FuzzTest(maxDuration = "30s")
  void fuzzQuery(byte[] payload) {
    List<byte[]> replies = new ArrayList<>();
    try {
      new QueryServer(createRefusingService(), CallerVerifier.TRUSTING)
          .answerQuery(Catalog.HEADQUARTERS, payload == null ? new byte[0] : payload, replies::add);
    } catch (MalformedDataException expected) {
      assertThat(replies).isEmpty();
      return;
    }
    assertThat(replies).hasSize(1);
    assertThat(QueryClient.isMemberUnavailable(replies.getFirst())).isFalse();
  }

  static Stream<byte[]> listTokenBodies() {
    byte[] encoded = Base64.getUrlDecoder().decode(TOKEN.encode());
    return Stream.of(1, 2, 3, 4, 5)
        .map(checksumBytes -> Arrays.copyOf(encoded, encoded.length - checksumBytes))
        .filter(body -> encodeToken(body).equals(TOKEN.encode()));
  }

  static Stream<byte[]> listQueries() {
    List<byte[]> payloads = new ArrayList<>();
    QueryClient client = new QueryClient((payload, _, _, _) -> payloads.add(payload));
    RequestContext context = new RequestContext(new Caller("ana", "", Role.SCANNER, "hq"), TOKEN);
    client.getRecord(
        context, RecordKey.of("global", "a"), ReadView.LATEST, new IgnoringResponder<>());
    client.scanRecords(
        context,
        new ScanRequest("global", "a", "ab", 5, ReadView.COMMITTED),
        new IgnoringResponder<>());
    client.listSiteChanges(
        context,
        List.of(new ChangeWindow(RecordKey.of("global", "a"), 1, 9)),
        new IgnoringResponder<>());
    client.readRecordHistory(
        context, new HistoryRequest(RecordKey.of("global", "a"), 9, 5), new IgnoringResponder<>());
    client.getWrite(context, "scanner", 3, 10, new IgnoringResponder<>());
    client.getSession(context, "scanner", new IgnoringResponder<>());
    client.listVerdicts(context, "scanner", 3, 5, 10, new IgnoringResponder<>());
    client.resolveToken(context, new IgnoringResponder<>());
    return payloads.stream();
  }

  private static String encodeToken(byte[] body) {
    CRC32C checksum = new CRC32C();
    checksum.update(body);
    ByteWriter output = new ByteWriter(body.length + 8);
    output.writeRaw(body);
    output.writeVarint(checksum.getValue());
    return Base64.getUrlEncoder().withoutPadding().encodeToString(output.toByteArray());
  }

  /** Returns a service that checks the arguments of each read, and then refuses it. */
  private static NodeService createRefusingService() {
    return (NodeService)
        Proxy.newProxyInstance(
            NodeService.class.getClassLoader(),
            new Class<?>[] {NodeService.class},
            (_, method, arguments) -> {
              if (method.getName().equals("getCatalog")) {
                return Catalog.EMPTY;
              }
              Arrays.stream(arguments).forEach(PayloadFuzzTest::checkArgument);
              ((Responder<?>) arguments[arguments.length - 1])
                  .refuse(new Refusal(ErrorCode.NOT_FOUND, "there is no state"));
              return null;
            });
  }

  /** A commit node builds the key on a reader thread, where an exception would stop it. */
  private static void checkArgument(Object argument) {
    if (argument instanceof Long number) {
      assertThat(number).isBetween(0L, Long.MAX_VALUE - 1);
    } else if (argument instanceof ScanRequest request) {
      assertThat(RecordKey.of(request.partition(), request.prefix()).getPartitionLength())
          .isNotNegative();
    }
  }

  private static final class IgnoringResponder<T> implements Responder<T> {
    @Override
    public void respond(T value, SessionToken token) {}

    @Override
    public void refuse(Refusal refusal) {}
  }
}
