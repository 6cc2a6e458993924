package io.oxbow.engine.schedule;

import io.oxbow.engine.catalog.Catalog;
import io.oxbow.engine.catalog.SiteRecord;
import io.oxbow.engine.record.RecordKey;
import io.oxbow.engine.record.RecordReader;
import io.oxbow.engine.value.ValueNode;
import io.oxbow.engine.value.Values;
import io.oxbow.engine.write.WriteRequest;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * A replica set's progress in proving that it holds no more writes from before it applied a CSN.
 *
 * <p>While a seal is requested, each node of the set logs one <em>marker</em> per round: a write
 * that is ordered after all writes that the node holds. A round ends when the markers of all nodes
 * have committed. The set is sealed past the least CSN of one round's markers once the next round
 * has ended too. The second round collects the write of a node that lost its disk before the first,
 * and whose only other copy reached a peer after that peer's first marker.
 *
 * <p>The record is in the set's own partition, so markers change neither the catalog nor other
 * sets' feeds.
 *
 * @param round the number of rounds that have ended
 * @param markerCsns the CSN that each node had applied when it logged its marker of this round
 * @param previousRoundCsn the least such CSN of the previous round
 * @param sealedCsn the set is sealed past this CSN
 * @param requestedRound the number of ended rounds that scheduled calls or the expiry of session
 *     marks wait for
 */
public record Seal(
    long round,
    Map<String, Long> markerCsns,
    long previousRoundCsn,
    long sealedCsn,
    long requestedRound) {
  /** The built-in procedure of markers. No client can call it. */
  public static final String MARKER_PROCEDURE = "_mark_applied";

  /** The seal of a replica set that has logged no marker. */
  public static final Seal INITIAL = new Seal(0, Map.of(), 0, 0, 0);

  /** Returns the seal of {@code replicaSet} in the state of {@code reader}. */
  public static Seal readFrom(RecordReader reader, String replicaSet) {
    return decode(reader.read(createKey(replicaSet)));
  }

  /** Returns whether a catalog change or a request waits for further rounds. */
  public boolean isPending(Catalog catalog, String replicaSet) {
    return round < requestedRound || catalog.getRequestedSealCsn(replicaSet) > sealedCsn;
  }

  /**
   * Requests a seal past the current write, which does not know its CSN. The markers of the running
   * round may precede that write, so the two rounds that count are the next ones.
   */
  public Seal withRequest() {
    return new Seal(round, markerCsns, previousRoundCsn, sealedCsn, round + 3);
  }

  /** Returns whether {@code nodeName} has to log a marker, given the state that it has applied. */
  public boolean needsMarker(Catalog catalog, String replicaSet, String nodeName) {
    // A removed node logs no marker, so none may end a round while it can still upload.
    if (!isPending(catalog, replicaSet)
        || !listUploadingRemovedNodes(catalog, replicaSet).isEmpty()) {
      return false;
    }
    List<String> nodes = listNodes(catalog, replicaSet);
    // Only a marker ends a round, so one is repeated after the last blocking node was removed.
    return nodes.contains(nodeName)
        && (!markerCsns.containsKey(nodeName) || markerCsns.keySet().containsAll(nodes));
  }

  /** Returns the marker of {@code nodeName} for this round. */
  public WriteRequest createMarker(String session, long sequence, String nodeName) {
    return WriteRequest.createCall(
        session, sequence, MARKER_PROCEDURE, Map.of("node", nodeName, "round", round));
  }

  /** Returns the removed nodes that await their revocation, or else those without a marker. */
  public List<String> listBlockingNodes(Catalog catalog, String replicaSet) {
    List<String> removedNodes = listUploadingRemovedNodes(catalog, replicaSet);
    return !removedNodes.isEmpty()
        ? removedNodes
        : listNodes(catalog, replicaSet).stream()
            .filter(node -> !markerCsns.containsKey(node))
            .toList();
  }

  private static List<String> listUploadingRemovedNodes(Catalog catalog, String replicaSet) {
    return catalog.getReplicaSetMembers(replicaSet).stream()
        .flatMap(site -> site.history().listUploadingRemovedNodes(catalog).stream())
        .toList();
  }

  /** Returns no node if a site was registered without its nodes, since then no round can end. */
  public static List<String> listNodes(Catalog catalog, String replicaSet) {
    List<SiteRecord> sites = catalog.getReplicaSetMembers(replicaSet);
    return sites.stream().anyMatch(site -> site.nodes().isEmpty())
        ? List.of()
        : sites.stream().flatMap(site -> site.nodes().stream()).toList();
  }

  public Seal withMarker(List<String> nodes, String nodeName, long appliedCsn) {
    Map<String, Long> markers = new TreeMap<>(markerCsns);
    markers.put(nodeName, appliedCsn);
    markers.keySet().retainAll(nodes);
    return markers.size() < nodes.size()
        ? new Seal(round, markers, previousRoundCsn, sealedCsn, requestedRound)
        : new Seal(
            round + 1,
            Map.of(),
            Collections.min(markers.values()),
            Math.max(sealedCsn, previousRoundCsn),
            requestedRound);
  }

  public static RecordKey createKey(String replicaSet) {
    return RecordKey.of(Catalog.getSetPartition(replicaSet), "marker");
  }

  /** Returns the replica set whose seal has {@code key}, or null if it is no such key. */
  public static @Nullable String findReplicaSet(RecordKey key) {
    String prefix = Catalog.getSetPartition("");
    String partition = key.getPartition();
    String replicaSet = partition.startsWith(prefix) ? partition.substring(prefix.length()) : null;
    return replicaSet != null && key.equals(createKey(replicaSet)) ? replicaSet : null;
  }

  /** Returns whether a round of {@code replicaSet} can end. */
  public static boolean isPossible(Catalog catalog, String replicaSet) {
    return !listNodes(catalog, replicaSet).isEmpty();
  }

  public byte[] encode() {
    return Values.fromJava(
        Map.of(
            "round",
            round,
            "marker_csns",
            markerCsns,
            "previous_round_csn",
            previousRoundCsn,
            "sealed_csn",
            sealedCsn,
            "requested_round",
            requestedRound));
  }

  private static Seal decode(byte @Nullable [] value) {
    if (value == null) {
      return INITIAL;
    }
    ValueNode fields = ValueNode.decode("seal", value);
    Map<String, Long> markers = new TreeMap<>();
    fields
        .getField("marker_csns")
        .getFields()
        .forEach((node, csn) -> markers.put(node, csn.getLong(0, Long.MAX_VALUE)));
    return new Seal(
        fields.getField("round").getLong(0, Long.MAX_VALUE),
        markers,
        fields.getField("previous_round_csn").getLong(0, Long.MAX_VALUE),
        fields.getField("sealed_csn").getLong(0, Long.MAX_VALUE),
        fields.getField("requested_round").withDefault(0L).getLong(0, Long.MAX_VALUE));
  }
}
