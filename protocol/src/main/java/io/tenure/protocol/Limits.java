package io.tenure.protocol;

/** The sizes past which a request is refused. */
public final class Limits {
  public static final int STATE_BYTES = 4 << 20;
  public static final int ID_BYTES = 256;
  public static final int LABEL_BYTES = 256;

  /** A frame between a client and a host: the largest state, with room for what surrounds it. */
  public static final int FRAME_BYTES = STATE_BYTES + (64 << 10);

  /** The longest that one attempt waits for an owner to let go. */
  public static final int WAIT_MS = 60_000;

  /** How long a client waits for the answer to one attempt, beside that. */
  public static final int ATTEMPT_MS = 5_000;

  /** Claimants queued for one object. */
  public static final int WAITERS = 256;

  public static final int ATOMIC_OBJECTS = 8;

  /** Objects that one call activates or prefetches. */
  public static final int JOINT_OBJECTS = 100;

  /** Due objects that one call is offered. */
  public static final int DUE_IDS = 100;

  /** An object that stays due is offered again after so long. */
  public static final int DUE_AGAIN_MS = 30_000;

  /** In the year 2109. A time in a smaller unit is past it. */
  public static final long LAST_DUE_MS = (1L << 42) - 1;

  public static final String NO_DUE_TIME =
      "dueAt is in milliseconds since 1970, and before the year 2109; 0 means never";

  /** The largest state, with room for one letter. */
  public static final int TRANSACTION_BYTES = STATE_BYTES + (32 << 10);

  public static final int LETTER_BYTES = 16 << 10;
  public static final int INBOX_LETTERS = 2048;
  public static final int INBOX_BYTES = 256 << 10;
  public static final int OUTBOX_LETTERS = 128;
  public static final int OUTBOX_BYTES = 96 << 10;

  /** What an object may keep beside its state: both boxes, the keys of posts, and open tickets. */
  public static final int ENVELOPE_BYTES = 448 << 10;

  /** Of a ping or its answer. It fills two packets of an ordinary network. */
  public static final int PADDING_BYTES = 3_000;

  private Limits() {}
}
