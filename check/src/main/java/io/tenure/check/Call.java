package io.tenure.check;

import com.fasterxml.jackson.annotation.JsonFormat;
import com.fasterxml.jackson.annotation.JsonProperty;
import java.nio.ByteBuffer;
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
    @JsonProperty("release")
    RELEASE,
    @JsonProperty("delete")
    DELETE,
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
    return new Call(
        op, className + "/" + id, session, "", 0, 0, 0, false, false, startUs, startUs, PENDING);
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
    return about(cluster, epoch, take, acceptLoss);
  }

  public Call asking(boolean take, boolean acceptLoss) {
    return about(cluster, epoch, take, acceptLoss);
  }

  public Call under(long epoch) {
    return about(cluster, epoch, take, acceptLoss);
  }

  public Call with(long version, long state) {
    return resulting(version, state, endUs, outcome);
  }

  public Call ended(long endUs, String outcome) {
    return resulting(version, state, endUs, outcome);
  }

  private Call about(String cluster, long epoch, boolean take, boolean acceptLoss) {
    return new Call(
        op,
        object,
        session,
        cluster,
        epoch,
        version,
        state,
        take,
        acceptLoss,
        startUs,
        endUs,
        outcome);
  }

  private Call resulting(long version, long state, long endUs, String outcome) {
    return new Call(
        op,
        object,
        session,
        cluster,
        epoch,
        version,
        state,
        take,
        acceptLoss,
        startUs,
        endUs,
        outcome);
  }

  /** The span that this grant begins. */
  public Call heldFrom(long startUs) {
    return new Call(
        Op.HELD, object, session, cluster, epoch, 0, 0, false, false, startUs, startUs, PENDING);
  }

  public boolean ok() {
    return outcome.equals(OK);
  }

  public boolean ok(Op kind) {
    return op == kind && ok();
  }

  public boolean mayHaveHappened() {
    return ok() || outcome.equals(UNKNOWN) || outcome.equals(PENDING);
  }

  /** For two calls of one kind. An activation's epoch, version and state belong to its answer. */
  boolean asksTheSameAs(Call other) {
    return op == Op.ACTIVATE
        ? take == other.take && acceptLoss == other.acceptLoss
        : epoch == other.epoch && version == other.version && state == other.state;
  }

  /** A success that vouches for an epoch, a version and a state. */
  boolean showsState() {
    return ok() && (op == Op.ACTIVATE || op == Op.WRITE || op == Op.READ);
  }

  /** The high bits of the epoch, which rise only when a lost object starts again. */
  public long era() {
    return epoch >>> 54;
  }

  public boolean minted() {
    return object.startsWith("~", object.indexOf('/') + 1);
  }
}
