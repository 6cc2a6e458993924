package io.oxbow.replay;

import static io.oxbow.replay.memory.PagedHeap.NULL;

import io.oxbow.engine.record.CatalogUse;
import io.oxbow.engine.record.Outcome;
import io.oxbow.engine.write.Promotion;
import io.oxbow.engine.write.Stamp;
import io.oxbow.engine.write.Write;
import io.oxbow.replay.memory.Archive;
import io.oxbow.replay.memory.Blobs;
import io.oxbow.replay.memory.BumpAllocator;
import io.oxbow.replay.memory.PageCache;
import io.oxbow.replay.memory.PagedHeap;
import io.oxbow.replay.memory.Treap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The tail in paged memory: one node per write. Owned by one thread.
 *
 * <p>Nodes are ordered per origin, where a version vector covers a prefix. No structure holds the
 * whole tentative order: a pass sorts only the writes that it must visit, in the visit queue.
 */
final class WriteTable {
  /** The running pass inserted the write, so the published view lacks it. */
  static final int INSERTED = 1;

  /** The write leaves the tail when the running pass is published, or has left it. */
  static final int REMOVED = 2;

  /** The running pass will remove the write when it visits it. */
  static final int REMOVAL_STAGED = 4;

  /** The rebase during which the write was appended runs it first. The flag outlasts that. */
  static final int UNEXECUTED = 8;

  /** See {@link Write#isFallback}. */
  static final int FALLBACK = 32;

  private static final int QUEUED = 16;
  private static final int PROMOTED_IN_POSITION = 64;
  private static final int PROMOTED_AS_FALLBACK = 128;
  private static final int FLAG_BITS = 8;

  // The bits of REPLAY_STATE, which starts with the catalog uses of the last execution.
  private static final int CATALOG_USE_MASK = (1 << CatalogUse.BIT_COUNT) - 1;
  private static final int IS_RELOCATED = 1 << CatalogUse.BIT_COUNT;
  private static final int IS_STALE = IS_RELOCATED << 1;

  // Offsets in a node.
  private static final int TIMESTAMP = 0;
  private static final int ORIGIN_ID = 8;
  private static final int INDEX_AND_FLAGS = 16;
  private static final int WRITE = 20;
  private static final int PREDICTION = 24;
  private static final int SUPERSEDED_PREDICTION = 28;
  private static final int FIRST_ACCESS = 32;
  private static final int NEXT_MODIFIED = 36;
  private static final int ORIGIN_LINKS = 40;
  private static final int REPLAY_STATE = ORIGIN_LINKS + Treap.LINK_BYTES;
  private static final int NODE_BYTES = 64;
  private static final int OWNER_BYTES = 16;

  private final PagedHeap heap;
  private final BumpAllocator allocator;
  private final BumpAllocator ownerAllocator;
  private final Blobs bodies;
  private final Blobs predictions;
  private final Treap originOrder;
  private final Map<Long, Integer> ownersByOriginId = new TreeMap<>();
  private final VisitQueue queue;
  private int firstModified;
  private int lastModified;

  WriteTable(PageCache pages, PagedHeap heap, BumpAllocator allocator) {
    this.heap = heap;
    this.allocator = allocator;
    ownerAllocator = new BumpAllocator(heap);
    queue = new VisitQueue(pages);
    bodies = new Blobs(heap);
    predictions = new Blobs(heap);
    originOrder = new Treap(heap, 0, ORIGIN_LINKS);
  }

  /** Adds a node with no prediction and no accesses. */
  int addNode(Stamp stamp, Write write, int flags) {
    int owner =
        ownersByOriginId.computeIfAbsent(
            stamp.originId(), _ -> ownerAllocator.allocateZeroed(OWNER_BYTES));
    int previous = originOrder.findLast(owner, node -> compareStamp(node, stamp) <= 0);
    if (previous != NULL && compareStamp(previous, stamp) == 0) {
      throw new IllegalStateException("the tail already holds " + stamp);
    }
    int node = allocator.allocateZeroed(NODE_BYTES);
    heap.putLong(node, TIMESTAMP, stamp.timestamp());
    heap.putLong(node, ORIGIN_ID, stamp.originId());
    heap.putInt(
        node,
        INDEX_AND_FLAGS,
        (stamp.index() << FLAG_BITS) | flags | (write.isFallback() ? FALLBACK : 0));
    heap.putInt(node, WRITE, bodies.store(write.getBuffer(), write.getOffset(), write.getLength()));
    originOrder.insertAfter(owner, previous, node);
    if (write.getPromotion() != Promotion.NONE) {
      var _ = tryPromote(node, write.getPromotion());
    }
    return node;
  }

  /** Frees a node that has no accesses and no superseded prediction. */
  void freeNode(int node) {
    long originId = heap.getLong(node, ORIGIN_ID);
    int owner = Objects.requireNonNull(ownersByOriginId.get(originId));
    originOrder.remove(owner, node);
    if (originOrder.getFirst(owner) == NULL) {
      ownersByOriginId.remove(originId);
      heap.free(owner);
    }
    bodies.free(heap.getInt(node, WRITE));
    if (heap.getInt(node, PREDICTION) != NULL) {
      predictions.free(heap.getInt(node, PREDICTION));
    }
    heap.free(node);
  }

  /** Returns the node with {@code stamp}, or NULL. */
  int findNode(Stamp stamp) {
    Integer owner = ownersByOriginId.get(stamp.originId());
    if (owner == null) {
      return NULL;
    }
    int found = originOrder.findLast(owner, node -> compareStamp(node, stamp) <= 0);
    return found != NULL && compareStamp(found, stamp) == 0 ? found : NULL;
  }

  void forEachFirstOfOrigin(IntConsumer action) {
    ownersByOriginId.values().forEach(owner -> action.accept(originOrder.getFirst(owner)));
  }

  /** Passes each origin's first node after {@code stamp} to {@code action}. */
  void forEachFirstAfter(Stamp stamp, IntConsumer action) {
    for (int owner : ownersByOriginId.values()) {
      int previous = originOrder.findLast(owner, node -> compareStamp(node, stamp) <= 0);
      int first = originOrder.getNextOrFirst(owner, previous);
      if (first != NULL) {
        action.accept(first);
      }
    }
  }

  /** Returns a sample of the writes that have not left the tail, each with {@code probability}. */
  List<Integer> sampleNodes(double probability) {
    List<Integer> nodes = new ArrayList<>();
    ownersByOriginId
        .values()
        .forEach(owner -> originOrder.forEachSampled(owner, probability, nodes::add));
    nodes.removeIf(node -> hasFlag(node, REMOVED));
    return nodes;
  }

  int getNextOfOrigin(int node) {
    return originOrder.getNext(node);
  }

  Stamp getStamp(int node) {
    return new Stamp(
        heap.getLong(node, TIMESTAMP),
        heap.getLong(node, ORIGIN_ID),
        heap.getInt(node, INDEX_AND_FLAGS) >>> FLAG_BITS);
  }

  int compareStamp(int node, Stamp stamp) {
    int order = Long.compare(heap.getLong(node, TIMESTAMP), stamp.timestamp());
    return order != 0 ? order : getStamp(node).compareTo(stamp);
  }

  int compareNodes(int first, int second) {
    int order = Long.compare(heap.getLong(first, TIMESTAMP), heap.getLong(second, TIMESTAMP));
    return order != 0 ? order : getStamp(first).compareTo(getStamp(second));
  }

  Write loadWrite(int node) {
    Write write = Write.wrap(bodies.load(heap.getInt(node, WRITE)));
    return (hasFlag(node, FALLBACK) ? write.asFallback() : write).withPromotion(getPromotion(node));
  }

  /**
   * Moves the write's body and prediction to the pages that are being filled. Returns false, and
   * changes nothing, if it has done so before.
   */
  boolean tryRelocateBlobs(int node) {
    if ((heap.getInt(node, REPLAY_STATE) & IS_RELOCATED) != 0) {
      return false;
    }
    heap.putInt(node, REPLAY_STATE, heap.getInt(node, REPLAY_STATE) | IS_RELOCATED);
    heap.putInt(node, WRITE, bodies.relocate(heap.getInt(node, WRITE)));
    heap.putInt(node, PREDICTION, predictions.relocate(heap.getInt(node, PREDICTION)));
    return true;
  }

  int getCatalogUses(int node) {
    return heap.getInt(node, REPLAY_STATE) & CATALOG_USE_MASK;
  }

  /** Records an execution of the write, which is then not stale. */
  void setCatalogUses(int node, int catalogUses) {
    int state = heap.getInt(node, REPLAY_STATE);
    int newState = (state & IS_RELOCATED) | catalogUses;
    if (newState != state) {
      heap.putInt(node, REPLAY_STATE, newState);
    }
  }

  /** Makes the write's visit execute it, whatever its inputs are. */
  void markStale(int node) {
    heap.putInt(node, REPLAY_STATE, heap.getInt(node, REPLAY_STATE) | IS_STALE);
  }

  boolean isStale(int node) {
    return (heap.getInt(node, REPLAY_STATE) & IS_STALE) != 0;
  }

  Promotion getPromotion(int node) {
    if (hasFlag(node, PROMOTED_IN_POSITION)) {
      return Promotion.IN_POSITION;
    }
    return hasFlag(node, PROMOTED_AS_FALLBACK) ? Promotion.AS_FALLBACK : Promotion.NONE;
  }

  /** Returns false, and changes nothing, if {@code node} is promoted already. */
  boolean tryPromote(int node, Promotion promotion) {
    if (getPromotion(node) != Promotion.NONE) {
      return false;
    }
    setFlag(node, promotion == Promotion.IN_POSITION ? PROMOTED_IN_POSITION : PROMOTED_AS_FALLBACK);
    return true;
  }

  int getFirstAccess(int node) {
    return heap.getInt(node, FIRST_ACCESS);
  }

  void setFirstAccess(int node, int access) {
    heap.putInt(node, FIRST_ACCESS, access);
  }

  boolean hasFlag(int node, int flag) {
    return (heap.getInt(node, INDEX_AND_FLAGS) & flag) != 0;
  }

  void setFlag(int node, int flag) {
    heap.putInt(node, INDEX_AND_FLAGS, heap.getInt(node, INDEX_AND_FLAGS) | flag);
  }

  void clearFlag(int node, int flag) {
    heap.putInt(node, INDEX_AND_FLAGS, heap.getInt(node, INDEX_AND_FLAGS) & ~flag);
  }

  /**
   * Stores {@code prediction}, and keeps an earlier one that differs as the superseded prediction.
   *
   * @return whether the stored prediction changed
   */
  boolean updatePrediction(int node, Prediction prediction) {
    byte[] encoded = encodePrediction(prediction);
    int oldBlob = heap.getInt(node, PREDICTION);
    if (oldBlob != NULL && predictions.matches(oldBlob, encoded)) {
      return false;
    }
    heap.putInt(node, SUPERSEDED_PREDICTION, oldBlob);
    heap.putInt(node, PREDICTION, predictions.store(encoded));
    return true;
  }

  Prediction loadPrediction(int node) {
    return decodePrediction(heap.getInt(node, PREDICTION));
  }

  /** Returns the prediction as it was before the running pass. */
  Prediction loadPredictionBeforePass(int node) {
    int blob = heap.getInt(node, SUPERSEDED_PREDICTION);
    return blob == NULL ? loadPrediction(node) : decodePrediction(blob);
  }

  @Nullable Prediction takeSupersededPrediction(int node) {
    int blob = heap.getInt(node, SUPERSEDED_PREDICTION);
    if (blob == NULL) {
      return null;
    }
    Prediction prediction = decodePrediction(blob);
    predictions.free(blob);
    heap.putInt(node, SUPERSEDED_PREDICTION, NULL);
    return prediction;
  }

  /** Encodes the outcome, then the result or reason. A canonical value is never empty. */
  private static byte[] encodePrediction(Prediction prediction) {
    byte[] payload = prediction.result() != null ? prediction.result() : prediction.reason();
    byte[] encoded = new byte[1 + (payload == null ? 0 : payload.length)];
    encoded[0] = (byte) prediction.outcome().getCode();
    if (payload != null) {
      System.arraycopy(payload, 0, encoded, 1, payload.length);
    }
    return encoded;
  }

  private Prediction decodePrediction(int blob) {
    byte[] encoded = predictions.load(blob);
    Outcome outcome = Outcome.fromCode(encoded[0]);
    byte[] payload = encoded.length == 1 ? null : Arrays.copyOfRange(encoded, 1, encoded.length);
    return outcome == Outcome.CONFLICT
        ? new Prediction(outcome, null, payload)
        : new Prediction(outcome, payload, null);
  }

  /** Adds {@code node} to the visit queue, unless it is there. */
  void enqueueVisit(int node) {
    if (!hasFlag(node, QUEUED)) {
      setFlag(node, QUEUED);
      queue.add(getStamp(node), node);
    }
  }

  /** Removes and returns the earliest node of the visit queue, or NULL. */
  int pollVisit() {
    int node = queue.poll();
    if (node != NULL) {
      clearFlag(node, QUEUED);
    }
    return node;
  }

  boolean hasQueuedVisitBefore(int node) {
    int queued = queue.peek();
    return queued != NULL && compareNodes(queued, node) < 0;
  }

  /** Marks a write whose accesses are gone, so that the cleanup after publication frees it. */
  void markRemoved(int node) {
    setFlag(node, REMOVED);
    addModified(node);
  }

  /** Lists a node that needs cleanup after publication. A pass does so once per node at most. */
  void addModified(int node) {
    heap.putInt(node, NEXT_MODIFIED, NULL);
    if (firstModified == NULL) {
      firstModified = node;
    } else {
      heap.putInt(lastModified, NEXT_MODIFIED, node);
    }
    lastModified = node;
  }

  /** Removes and returns the first node listed by {@link #addModified}, or NULL. */
  int pollModified() {
    int node = firstModified;
    if (node != NULL) {
      firstModified = heap.getInt(node, NEXT_MODIFIED);
    }
    return node;
  }

  /** The visit queue is empty between passes. */
  void transferState(Archive archive) {
    allocator.transferState(archive);
    ownerAllocator.transferState(archive);
    bodies.transferState(archive);
    predictions.transferState(archive);
    firstModified = archive.transferInt(firstModified);
    lastModified = archive.transferInt(lastModified);
    long[] originIds = archive.transferNumbers(ownersByOriginId.keySet());
    for (long originId : originIds) {
      ownersByOriginId.put(
          originId, archive.transferInt(ownersByOriginId.getOrDefault(originId, NULL)));
    }
  }
}
