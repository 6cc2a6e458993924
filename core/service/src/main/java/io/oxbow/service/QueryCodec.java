package io.oxbow.service;

import io.oxbow.api.ErrorCode;
import io.oxbow.api.Protocol;
import io.oxbow.engine.record.Outcome;
import io.oxbow.engine.record.RecordKey;
import io.oxbow.engine.write.SessionKey;
import io.oxbow.replication.ResultChange;
import io.oxbow.runtime.ByteReader;
import io.oxbow.runtime.ByteWriter;
import io.oxbow.runtime.MalformedDataException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.BiConsumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The payloads that {@link QueryClient} and {@link QueryServer} exchange. A query is a version, a
 * kind, the principal, its bearer token, the session token and the arguments. A reply is a flag and
 * then a refusal, or the token and the value.
 */
final class QueryCodec {
  static final int FORMAT_VERSION = 2;

  static final int GET_RECORD = 1;
  static final int SCAN_RECORDS = 2;
  static final int GET_WRITE = 3;
  static final int GET_SESSION = 4;
  static final int LIST_VERDICTS = 5;
  static final int RESOLVE_TOKEN = 6;
  static final int LIST_SITE_CHANGES = 7;

  /** A kind of its own, because release 0.6.0 would ignore the range in a {@link #SCAN_RECORDS}. */
  static final int SCAN_INDEX_RANGE = 8;

  static final int LIST_PARTITIONS = 9;
  static final int READ_FLEET_RECORDS = 10;
  static final int LIST_FLEET_CHANGES = 11;
  static final int READ_RECORD_HISTORY = 12;

  /** Only between the nodes of a site. Release 0.6.0 refuses it as unknown. */
  static final int SUBMIT_WRITES = 20;

  private QueryCodec() {}

  static void writeFlag(ByteWriter output, boolean flag) {
    output.writeByte(flag ? 1 : 0);
  }

  static boolean readFlag(ByteReader input) {
    return input.readByte() != 0;
  }

  static void writeView(ByteWriter output, ReadView view) {
    writeFlag(output, view == ReadView.LATEST);
    writeFlag(output, view == ReadView.TENTATIVE);
  }

  static ReadView readView(ByteReader input) {
    boolean isLatest = readFlag(input);
    ReadView localView = readFlag(input) ? ReadView.TENTATIVE : ReadView.COMMITTED;
    return isLatest ? ReadView.LATEST : localView;
  }

  static <T> void writeOptional(
      ByteWriter output, @Nullable T value, BiConsumer<ByteWriter, T> writer) {
    writeFlag(output, value != null);
    if (value != null) {
      writer.accept(output, value);
    }
  }

  static <T> @Nullable T readOptional(ByteReader input, Function<ByteReader, T> reader) {
    return readFlag(input) ? reader.apply(input) : null;
  }

  static void writeRefusal(ByteWriter output, Refusal refusal) {
    output.writeString(refusal.code().getCode());
    output.writeString(refusal.message());
  }

  static Refusal readRefusal(ByteReader input) {
    ErrorCode code = ErrorCode.findByCode(input.readString());
    if (code == null) {
      throw new MalformedDataException("query reply has an unknown error code");
    }
    return new Refusal(code, input.readString());
  }

  static void writeRecord(ByteWriter output, RecordResult record) {
    output.writeBytes(record.key().getEncoded());
    writeOptional(output, record.value(), ByteWriter::writeBytes);
    output.writeVarint(record.version());
    writeFlag(output, record.tentative());
    output.writeVarint(record.csn());
  }

  static RecordResult readRecord(ByteReader input) {
    return new RecordResult(
        RecordKey.wrap(input.readBytes()),
        readOptional(input, ByteReader::readBytes),
        input.readVarint(),
        readFlag(input),
        input.readVarint());
  }

  /** The restriction ends a reply, where a node of release 0.7.0 ignores it. It sends none. */
  static void writeRestriction(ByteWriter output, RecordResult record) {
    output.writeBytes(Objects.requireNonNull(record.restriction()));
  }

  static RecordResult readRestriction(ByteReader input, RecordResult record) {
    return input.hasRemaining() ? record.withDescription(input.readBytes()) : record;
  }

  static void writeScan(ByteWriter output, ScanRequest request, boolean withRange) {
    output.writeString(request.partition());
    output.writeString(request.prefix());
    writeOptional(output, request.after(), ByteWriter::writeString);
    output.writeVarint(request.limit());
    writeView(output, request.view());
    writeOptional(output, request.index(), ByteWriter::writeString);
    if (withRange) {
      writeOptional(output, request.from(), ByteWriter::writeString);
      writeOptional(output, request.to(), ByteWriter::writeString);
    }
  }

  static ScanRequest readScan(ByteReader input, boolean withRange) {
    String partition = input.readString();
    if (partition.indexOf(0) >= 0) {
      throw new MalformedDataException("the query's partition contains U+0000");
    }
    return new ScanRequest(
        partition,
        input.readString(),
        readOptional(input, ByteReader::readString),
        Math.clamp(input.readVarint(), 1, Protocol.MAX_PAGE_SIZE),
        readView(input),
        readOptional(input, ByteReader::readString),
        withRange ? readOptional(input, ByteReader::readString) : null,
        withRange ? readOptional(input, ByteReader::readString) : null);
  }

  static void writeFleetChanges(ByteWriter output, FleetChangePage changes) {
    output.writeVarint(changes.page().fromCsn());
    output.writeVarint(changes.page().toCsn());
    writeList(output, changes.page().changes(), QueryCodec::writeRecord);
    writeOptional(output, changes.nextPart(), ByteWriter::writeString);
    output.writeVarint(changes.nodeCsn());
  }

  static FleetChangePage readFleetChanges(ByteReader input) {
    return new FleetChangePage(
        new ChangePage(
            input.readVarint(), input.readVarint(), readList(input, QueryCodec::readRecord)),
        readOptional(input, ByteReader::readString),
        input.readVarint());
  }

  static void writePage(ByteWriter output, RecordPage page) {
    writeList(output, page.records(), QueryCodec::writeRecord);
    writeOptional(output, page.next(), ByteWriter::writeString);
    output.writeVarint(page.csn());
  }

  static RecordPage readPage(ByteReader input) {
    return new RecordPage(
        readList(input, QueryCodec::readRecord),
        readOptional(input, ByteReader::readString),
        input.readVarint());
  }

  static void writeStatus(ByteWriter output, WriteStatus status) {
    writeStatusFields(output, status);
    writeChange(output, status);
  }

  static WriteStatus readStatus(ByteReader input) {
    return readChange(input, readStatusFields(input));
  }

  /** The changes end a reply, where a site of release 0.6.0 ignores them. It sends none. */
  private static void writeChange(ByteWriter output, WriteStatus status) {
    writeOptional(output, status.change(), (writer, change) -> change.writeTo(writer));
  }

  private static WriteStatus readChange(ByteReader input, WriteStatus status) {
    return input.hasRemaining()
        ? status.withChange(readOptional(input, ResultChange::readFrom))
        : status;
  }

  private static void writeStatusFields(ByteWriter output, WriteStatus status) {
    output.writeString(status.session());
    output.writeVarint(status.sequence());
    output.writeVarint(status.csn());
    output.writeByte(status.outcome().getCode());
    writeOptional(output, status.detail(), ByteWriter::writeBytes);
    output.writeLong(status.contentHash());
  }

  private static WriteStatus readStatusFields(ByteReader input) {
    return new WriteStatus(
        input.readString(),
        input.readVarint(),
        input.readVarint(),
        Outcome.fromCode(input.readByte()),
        readOptional(input, ByteReader::readBytes),
        input.readLong(),
        false);
  }

  static void writeStatuses(ByteWriter output, List<WriteStatus> statuses) {
    writeList(output, statuses, QueryCodec::writeStatusFields);
    statuses.forEach(status -> writeChange(output, status));
  }

  static List<WriteStatus> readStatuses(ByteReader input) {
    List<WriteStatus> statuses = readList(input, QueryCodec::readStatusFields);
    statuses.replaceAll(status -> readChange(input, status));
    return statuses;
  }

  static void writeSession(ByteWriter output, SessionStatus session) {
    output.writeVarint(session.verdictSequence());
  }

  static SessionStatus readSession(ByteReader input) {
    long verdictSequence = input.readVarint();
    return new SessionStatus(verdictSequence + 1, verdictSequence, 0, List.of());
  }

  static void writeWindows(ByteWriter output, List<ChangeWindow> windows) {
    output.writeVarint(windows.size());
    for (ChangeWindow window : windows) {
      output.writeBytes(window.key().getEncoded());
      output.writeVarint(window.afterCsn());
      output.writeVarint(window.beforeCsn());
    }
  }

  static List<ChangeWindow> readWindows(ByteReader input) {
    return readList(
        input,
        _ ->
            new ChangeWindow(
                RecordKey.wrap(input.readBytes()),
                SessionToken.readCounter(input),
                SessionToken.readCounter(input)));
  }

  static void writeSiteChanges(ByteWriter output, List<List<SiteChange>> changesByWindow) {
    output.writeVarint(changesByWindow.size());
    for (List<SiteChange> changes : changesByWindow) {
      output.writeVarint(changes.size());
      for (SiteChange change : changes) {
        output.writeString(change.site());
        output.writeString(change.procedure());
        output.writeVarint(change.csn());
      }
    }
  }

  static List<List<SiteChange>> readSiteChanges(ByteReader input) {
    return readList(
        input,
        _ ->
            readList(
                input,
                _ -> new SiteChange(input.readString(), input.readString(), input.readVarint())));
  }

  static void writeHistory(ByteWriter output, RecordHistory history) {
    writeList(output, history.writes(), QueryCodec::writeLogEntry);
    writeFlag(output, history.hasMore());
    output.writeVarint(history.logStartCsn());
  }

  static RecordHistory readHistory(ByteReader input) {
    return new RecordHistory(
        readList(input, QueryCodec::readLogEntry), readFlag(input), input.readVarint());
  }

  private static void writeLogEntry(ByteWriter output, LogEntry entry) {
    output.writeVarint(entry.csn());
    output.writeString(entry.session().getPrincipal());
    output.writeString(entry.session().getSession());
    output.writeVarint(entry.sequence());
    output.writeString(entry.site());
    output.writeSignedVarint(entry.acceptTimeMillis());
    output.writeString(entry.procedure());
    output.writeVarint(entry.procedureVersion());
    writeOptional(output, entry.args(), ByteWriter::writeBytes);
    output.writeByte(entry.outcome().getCode());
    writeOptional(output, entry.detail(), ByteWriter::writeBytes);
  }

  private static LogEntry readLogEntry(ByteReader input) {
    return new LogEntry(
        input.readVarint(),
        SessionKey.of(input.readString(), input.readString()),
        input.readVarint(),
        input.readString(),
        input.readSignedVarint(),
        input.readString(),
        (int) input.readVarint(),
        readOptional(input, ByteReader::readBytes),
        Outcome.fromCode(input.readByte()),
        readOptional(input, ByteReader::readBytes));
  }

  static <T> void writeList(ByteWriter output, List<T> elements, BiConsumer<ByteWriter, T> writer) {
    output.writeVarint(elements.size());
    elements.forEach(element -> writer.accept(output, element));
  }

  static <T> List<T> readList(ByteReader input, Function<ByteReader, T> reader) {
    List<T> elements = new ArrayList<>();
    for (int remaining = input.readLength(); remaining > 0; remaining--) {
      elements.add(reader.apply(input));
    }
    return elements;
  }
}
