package io.oxbow.client.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.oxbow.api.ApiJson;
import io.oxbow.api.BatchReply;
import io.oxbow.api.CertificateReply;
import io.oxbow.api.CopyReply;
import io.oxbow.api.DeliveryReply;
import io.oxbow.api.ErrorCode;
import io.oxbow.api.Problem;
import io.oxbow.api.Protocol;
import io.oxbow.api.SessionReply;
import io.oxbow.api.VerdictsReply;
import io.oxbow.api.WriteReply;
import io.oxbow.client.core.Json;
import io.oxbow.client.core.OutgoingWrite;
import io.oxbow.client.core.Request;
import io.oxbow.client.core.Response;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Converts the core's requests to HTTP, and HTTP responses to the core's. */
public final class HttpCodec {
  private HttpCodec() {}

  @SuppressWarnings("unchecked") // Each branch has its request's reply type.
  public static <T> HttpCall<T> encodeRequest(Request<T> request) {
    HttpCall<?> call;
    if (request instanceof Request.SubmitWrites submit) {
      call =
          createBatchCall()
              .withParameter(Protocol.VALIDATION_SCOPE_PARAMETER, submit.validationScope())
              .withBody(encodeWrites(submit.writes()));
    } else if (request instanceof Request.GetWrite lookup) {
      call =
          HttpCall.create(
              WriteReply.class, "GET", "/v1/writes/%s/%s", lookup.session(), lookup.sequence());
    } else if (request instanceof Request.GetSession lookup) {
      call = HttpCall.create(SessionReply.class, "GET", "/v1/sessions/%s", lookup.session());
    } else if (request instanceof Request.GetCopyPage page) {
      call =
          HttpCall.create(CopyReply.class, "GET", "/v1/copy/%s", page.partition())
              .withParameter("prefix", page.prefix().isEmpty() ? null : page.prefix())
              .withParameter("after", page.cursor())
              .withParameter("wait_ms", page.waitMillis());
    } else if (request instanceof Request.CertifyKey key) {
      call =
          HttpCall.create(CertificateReply.class, "POST", "/v1/signing-keys")
              .withBody(Json.encodeValue(Map.of("public_key", key.publicKey())));
    } else if (request instanceof Request.DeliverWrites delivery) {
      call =
          HttpCall.create(DeliveryReply.class, "POST", "/v1/writes/signed")
              .withBody(Json.encodeValue(delivery.writes()));
    } else if (request instanceof Request.CheckReady) {
      call = HttpCall.create(Object.class, "GET", "/health/ready");
    } else if (request instanceof Request.GetStatus status) {
      call = createStatusCall(status.dropsReadGuarantees());
    } else if (request instanceof Request.DropReadGuarantees) {
      call = createStatusCall(/* dropsReadGuarantees= */ true);
    } else {
      call = (HttpCall<T>) request;
    }
    return (HttpCall<T>) call;
  }

  private static HttpCall<Object> createStatusCall(boolean dropsReadGuarantees) {
    return HttpCall.create(Object.class, "GET", "/v1/status")
        .withParameter("drop_read_guarantees", dropsReadGuarantees ? true : null);
  }

  public static HttpCall<BatchReply> createBatchCall() {
    return HttpCall.create(BatchReply.class, "POST", "/v1/writes/batch");
  }

  /** Asks for a page of verdicts, or for a stream if it accepts {@code text/event-stream}. */
  public static HttpCall<VerdictsReply> createVerdictsCall(String session, long afterSequence) {
    return HttpCall.create(VerdictsReply.class, "GET", "/v1/sessions/%s/verdicts", session)
        .withParameter("after", afterSequence);
  }

  /** Decodes a complete response, which may be from a proxy. A reply of type byte[] is its body. */
  public static <T> Response<T> decodeResponse(
      Class<T> replyType, int status, Function<String, @Nullable String> headers, byte[] body) {
    return decodeBody(replyType, status, headers, body)
        .withValidationScope(headers.apply(Protocol.VALIDATION_SCOPE_HEADER));
  }

  private static <T> Response<T> decodeBody(
      Class<T> replyType, int status, Function<String, @Nullable String> headers, byte[] body) {
    String token = headers.apply(Protocol.SESSION_TOKEN_HEADER);
    try {
      if (status / 100 == 2) {
        return Response.ofValue(
            replyType == byte[].class
                ? replyType.cast(body)
                : ApiJson.MAPPER.readValue(body, replyType),
            token);
      }
      String retryAfter = String.valueOf(headers.apply("Retry-After"));
      Response<T> response =
          String.valueOf(headers.apply("Content-Type")).startsWith("application/problem+json")
              ? Response.ofProblem(ApiJson.MAPPER.readValue(body, Problem.class), token)
              : decodeProxyStatus(status);
      return retryAfter.matches("\\d{1,4}")
          ? response.withRetryAfter(Duration.ofSeconds(Long.parseLong(retryAfter)))
          : response;
    } catch (IOException | NumberFormatException e) {
      return Response.ofFailure(
          Response.Kind.UNANSWERED, "the body of HTTP " + status + " is malformed");
    }
  }

  private static <T> Response<T> decodeProxyStatus(int status) {
    if (status == ErrorCode.TOO_LARGE.getHttpStatus()) {
      String detail = "a proxy refused the size of the request";
      return Response.ofProblem(
          new Problem(status, ErrorCode.TOO_LARGE.getCode(), detail, null, false, null), null);
    }
    if (status == ErrorCode.OVERLOADED.getHttpStatus()) {
      return Response.ofFailure(Response.Kind.NOT_SENT, "HTTP " + status);
    }
    return Response.ofFailure(
        status >= 500 ? Response.Kind.UNANSWERED : Response.Kind.UNUSABLE_NODE, "HTTP " + status);
  }

  private static byte[] encodeWrites(List<OutgoingWrite> writes) {
    StringBuilder json = new StringBuilder(320 * writes.size()).append("{\"writes\":[");
    for (int index = 0; index < writes.size(); index++) {
      writes.get(index).appendJson(index == 0 ? json : json.append(','));
    }
    return json.append("]}").toString().getBytes(UTF_8);
  }
}
