package io.tenure.check;

import com.fasterxml.jackson.annotation.JsonFormat;
import com.fasterxml.jackson.annotation.JsonProperty;
import java.nio.ByteBuffer;
import java.util.function.Consumer;
import java.util.zip.CRC32;
import java.util.zip.CRC32C;

/**
 * One line of a history: a call, or one attempt at it, as its client saw it.
 *
 * @param object {@code class/id}
 * @param cluster where the session is; may be empty
 * @param epoch the one sent, or the one granted; 0 for an activation that got none
 * @param version the one written or shown
 * @param state the {@link #digest} of the state written or shown
 * @param take the activation asked to take the object from its owner
 * @param acceptLoss the activation allowed a lost object to start again
 * @param create the activation allowed an absent object to be created
 * @param created its grant said that it did create the object
 * @param release the write asked to release the object in the same commit
 * @param startUs read before the request was sent
 * @param endUs read after the answer came
 * @param outcome {@link #OK}, {@link #UNKNOWN}, {@link #PENDING}, {@link #EVICTED}, {@link
 *     #GIVEN_UP} or an error code
 */
public record Call(
    Op op,
    String object,
    @JsonFormat(shape = JsonFormat.Shape.STRING) long session,
    String cluster,
    @JsonFormat(shape = JsonFormat.Shape.STRING) long epoch,
    long version,
    @JsonFormat(shape = JsonFormat.Shape.STRING) long state,
    boolean take,
    boolean acceptLoss,
    boolean create,
    boolean created,
    boolean release,
    long startUs,
    long endUs,
    String outcome) {

  public static final String OK = "OK";

  /** It may have taken effect, or may yet. A call with any such attempt and no success is this. */
  public static final String UNKNOWN = "UNKNOWN";

  /** Written before sending by a client that may die. Unknown, unless a later line settles it. */
  public static final String PENDING = "PENDING";

  /** Ends a {@link Op#HELD} span that the owner did not end itself. */
  public static final String EVICTED = "EVICTED";

  /** Ends one whose owner had to let go, as it could not learn what became of a write. */
  public static final String GIVEN_UP = "GIVEN_UP";

  /** What was asked. Minting is an activation. */
  public enum Op {
    @JsonProperty("activate")
    ACTIVATE,
    @JsonProperty("write")
    WRITE,
    @JsonProperty("read")
    READ,
    /** A read with no hold, and so with no epoch. */
    @JsonProperty("look")
    LOOK,
    /** A write with no owner. It has an epoch of its own, and the version after its tag's. */
    @JsonProperty("update")
    UPDATE,
    @JsonProperty("release")
    RELEASE,
    @JsonProperty("delete")
    DELETE,
    /** It changes nothing that a client can see, so it excuses nothing. */
    @JsonProperty("prefetch")
    PREFETCH,
    /** Not a request: the span during which an owner believed that it held the object. */
    @JsonProperty("held")
    HELD
  }

  public Call {
    if (op == null || object == null || outcome == null) {
      throw new IllegalArgumentException("a call needs op, object and outcome");
    }
    // Millions of calls share a few of these.
    cluster = cluster == null ? "" : cluster.intern();
    outcome = outcome.intern();
  }

  /** A pending call, to be filled in by the methods below. */
  public static Call begin(Op op, String className, String id, long session, long startUs) {
    return pending(op, className + "/" + id, session, startUs);
  }

  private static Call pending(Op op, String object, long session, long startUs) {
    return new Call(
        op, object, session, "", 0, 0, 0, false, false, false, false, false, startUs, startUs,
        PENDING);
  }

  /** CRC-32C in the high half and CRC-32 in the low, so an empty state gives 0. */
  public static long digest(ByteBuffer bytes) {
    var high = new CRC32C();
    var low = new CRC32();
    high.update(bytes.duplicate());
    low.update(bytes.duplicate());
    return high.getValue() << 32 | low.getValue();
  }

  public Call in(String cluster) {
    return edited(draft -> draft.cluster = cluster);
  }

  public Call asking(boolean take, boolean acceptLoss) {
    return edited(
        draft -> {
          draft.take = take;
          draft.acceptLoss = acceptLoss;
        });
  }

  public Call creating(boolean create, boolean created) {
    return edited(
        draft -> {
          draft.create = create;
          draft.created = created;
        });
  }

  public Call releasing(boolean release) {
    return edited(draft -> draft.release = release);
  }

  public Call under(long epoch) {
    return edited(draft -> draft.epoch = epoch);
  }

  public Call with(long version, long state) {
    return edited(
        draft -> {
          draft.version = version;
          draft.state = state;
        });
  }

  public Call ended(long endUs, String outcome) {
    return edited(
        draft -> {
          draft.endUs = endUs;
          draft.outcome = outcome;
        });
  }

  /** The parts that are filled in after a call has begun. */
  private final class Draft {
    String cluster = cluster();
    long epoch = epoch();
    long version = version();
    long state = state();
    boolean take = take();
    boolean acceptLoss = acceptLoss();
    boolean create = create();
    boolean created = created();
    boolean release = release();
    long endUs = endUs();
    String outcome = outcome();
  }

  private Call edited(Consumer<Draft> edit) {
    var draft = new Draft();
    edit.accept(draft);
    return new Call(
        op,
        object,
        session,
        draft.cluster,
        draft.epoch,
        draft.version,
        draft.state,
        draft.take,
        draft.acceptLoss,
        draft.create,
        draft.created,
        draft.release,
        startUs,
        draft.endUs,
        draft.outcome);
  }

  /** The span that this grant begins. */
  public Call heldFrom(long startUs) {
    return pending(Op.HELD, object, session, startUs).in(cluster).under(epoch);
  }

  public boolean ok() {
    return outcome.equals(OK);
  }

  public boolean ok(Op kind) {
    return op == kind && ok();
  }

  /** Whether it brings a state. */
  public boolean saves() {
    return op == Op.WRITE || op == Op.UPDATE;
  }

  public boolean mayHaveHappened() {
    return ok() || outcome.equals(UNKNOWN) || outcome.equals(PENDING);
  }

  /** For two calls of one kind. An activation's epoch, version and state belong to its answer. */
  boolean asksTheSameAs(Call other) {
    return op == Op.ACTIVATE
        ? take == other.take && acceptLoss == other.acceptLoss && create == other.create
        : epoch == other.epoch && version == other.version && state == other.state;
  }

  /** A success that vouches for an epoch, a version and a state. */
  boolean showsState() {
    return ok() && (op == Op.ACTIVATE || saves() || op == Op.READ);
  }

  /** The high bits of the epoch, which rise only when a lost object starts again. */
  public long era() {
    return epoch >>> 54;
  }

  public boolean minted() {
    return object.startsWith("~", object.indexOf('/') + 1);
  }
}
