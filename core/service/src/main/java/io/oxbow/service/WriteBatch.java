package io.oxbow.service;

import static io.oxbow.service.QueryCodec.readFlag;
import static io.oxbow.service.QueryCodec.readList;
import static io.oxbow.service.QueryCodec.readOptional;
import static io.oxbow.service.QueryCodec.writeFlag;
import static io.oxbow.service.QueryCodec.writeList;
import static io.oxbow.service.QueryCodec.writeOptional;

import io.oxbow.api.Protocol;
import io.oxbow.engine.acceptance.FirstAcceptance;
import io.oxbow.engine.catalog.Catalog;
import io.oxbow.engine.catalog.FeatureVersion;
import io.oxbow.engine.write.Caller;
import io.oxbow.engine.write.Role;
import io.oxbow.engine.write.WriteId;
import io.oxbow.engine.write.WriteLink;
import io.oxbow.engine.write.WriteRequest;
import io.oxbow.runtime.ByteReader;
import io.oxbow.runtime.ByteWriter;
import io.oxbow.runtime.MalformedDataException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The writes of one request, which a site node can pass to a peer as a kind of query. Nodes of one
 * site trust each other's callers, as they do for the writes in their blocks.
 */
public record WriteBatch(
    RequestContext context, List<WriteSubmission> submissions, long waitMillis) {
  /** Returns whether {@code submission} is a plain call, which the encoding holds whole. */
  public static boolean isSupported(Catalog catalog, WriteSubmission submission) {
    WriteRequest request = submission.request();
    String procedure = request.procedure();
    return procedure != null
        && request.retry() == null
        && submission.submitterId() == null
        && (submission.attempt() != WriteSubmission.Attempt.AFTER_CONFLICT
            || request.rejectOnPredictedConflict()
            || catalog.hasFeatureVersion(FeatureVersion.RELEASE_0_8))
        && catalog.getProcedure(procedure, WriteRequest.LATEST_VERSION) != null;
  }

  /** Writes all but the principal and the token, with which every query starts. */
  void writeTo(ByteWriter output) {
    Caller caller = context.caller();
    output.writeString(caller.credentialId());
    output.writeString(caller.role().name());
    writeList(output, caller.sites(), ByteWriter::writeString);
    writeOptional(output, context.validationScope(), ByteWriter::writeString);
    writeList(output, submissions, WriteBatch::writeSubmission);
    output.writeVarint(waitMillis);
    // Release 0.7.0 ignores these last bytes.
    submissions.forEach(submission -> output.writeString(submission.conflictPolicy().name()));
  }

  static WriteBatch readFrom(ByteReader input, RequestContext query) {
    Caller caller =
        new Caller(
            query.caller().principal(),
            input.readString(),
            readConstant(input, Role.values()),
            readList(input, ByteReader::readString),
            query.caller().bearerToken());
    RequestContext context =
        new RequestContext(caller, query.token(), readOptional(input, ByteReader::readString));
    List<WriteSubmission> submissions =
        new ArrayList<>(readList(input, WriteBatch::readSubmission));
    long waitMillis = Math.clamp(input.readVarint(), 0, Protocol.MAX_WAIT_MILLIS);
    if (input.hasRemaining()) {
      submissions.replaceAll(
          submission ->
              submission.withConflictPolicy(readConstant(input, ConflictPolicy.values())));
    }
    return new WriteBatch(context, submissions, waitMillis);
  }

  static void writeResults(ByteWriter output, List<WriteResult> results) {
    writeList(output, results, WriteBatch::writeResult);
  }

  static List<WriteResult> readResults(ByteReader input) {
    return readList(input, WriteBatch::readResult);
  }

  private static void writeSubmission(ByteWriter output, WriteSubmission submission) {
    writeRequest(output, submission.request());
    output.writeVarint(submission.minCopies());
    writeFlag(output, submission.writesFollowReads());
    output.writeString(submission.attempt().name());
    writeOptional(
        output,
        submission.readTokens(),
        (_, tokens) -> writeList(output, tokens, (_, token) -> output.writeString(token.encode())));
    writeAcceptance(output, submission.firstAcceptance());
    writeFlag(output, submission.submitsOnRefusal());
    output.writeVarint(submission.resendAgeMillis());
  }

  private static WriteSubmission readSubmission(ByteReader input) {
    return new WriteSubmission(
        readRequest(input),
        (int) input.readVarint(),
        readFlag(input),
        readConstant(input, WriteSubmission.Attempt.values()),
        readOptional(input, _ -> readList(input, _ -> SessionToken.decode(input.readString()))),
        readAcceptance(input),
        readFlag(input),
        input.readVarint(),
        ConflictPolicy.EXPLICIT,
        null);
  }

  private static void writeRequest(ByteWriter output, WriteRequest request) {
    writeId(output, request.getId());
    output.writeString(Objects.requireNonNull(request.procedure()));
    output.writeBytes(request.args());
    output.writeVarint(request.version());
    writeList(output, request.requires(), ByteWriter::writeVarint);
    writeList(output, request.requiredIds(), WriteBatch::writeId);
    writeFlag(output, request.rejectOnPredictedConflict());
    output.writeVarint(request.acknowledgedSequence());
    writeOptional(
        output,
        request.link(),
        (_, link) -> {
          writeOptional(output, link.previous(), WriteBatch::writeId);
          writeList(output, link.skipped(), WriteBatch::writeId);
        });
  }

  private static WriteRequest readRequest(ByteReader input) {
    WriteId id = readId(input);
    return WriteRequest.createCall(
            id.session(), id.sequence(), input.readString(), input.readBytes())
        .withVersion((int) input.readVarint())
        .withRequires(readList(input, ByteReader::readVarint))
        .withRequiredIds(readList(input, WriteBatch::readId))
        .withRejectOnPredictedConflict(readFlag(input))
        .withAcknowledgedSequence(input.readVarint())
        .withLink(
            readOptional(
                input,
                _ ->
                    new WriteLink(
                        readOptional(input, WriteBatch::readId),
                        readList(input, WriteBatch::readId))));
  }

  private static void writeResult(ByteWriter output, WriteResult result) {
    writeFlag(output, result instanceof WriteStatus);
    switch (result) {
      case WriteStatus status -> {
        QueryCodec.writeStatus(output, status);
        writeFlag(output, status.singleDisk());
        writeFlag(output, status.hasSiteScope());
        writeAcceptance(output, status.firstAcceptance());
      }
      case Refusal refusal -> {
        QueryCodec.writeRefusal(output, refusal);
        writeOptional(output, refusal.field(), ByteWriter::writeString);
        output.writeVarint(refusal.expectedSequence());
      }
    }
  }

  private static WriteResult readResult(ByteReader input) {
    if (readFlag(input)) {
      return QueryCodec.readStatus(input)
          .withSingleDisk(readFlag(input))
          .withAcceptance(readFlag(input), readAcceptance(input));
    }
    Refusal refusal = QueryCodec.readRefusal(input);
    return new Refusal(
        refusal.code(),
        refusal.message(),
        readOptional(input, ByteReader::readString),
        input.readVarint());
  }

  private static void writeAcceptance(ByteWriter output, @Nullable FirstAcceptance acceptance) {
    writeOptional(output, acceptance, (_, present) -> output.writeString(present.encode()));
  }

  private static @Nullable FirstAcceptance readAcceptance(ByteReader input) {
    return readOptional(input, _ -> FirstAcceptance.decode(input.readString()));
  }

  private static void writeId(ByteWriter output, WriteId id) {
    output.writeString(id.session());
    output.writeVarint(id.sequence());
  }

  private static WriteId readId(ByteReader input) {
    return new WriteId(input.readString(), input.readVarint());
  }

  private static <T extends Enum<T>> T readConstant(ByteReader input, T[] constants) {
    String name = input.readString();
    return Arrays.stream(constants)
        .filter(constant -> constant.name().equals(name))
        .findAny()
        .orElseThrow(
            () -> new MalformedDataException("a batch of writes has the unknown constant " + name));
  }
}
