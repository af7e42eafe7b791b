package io.tenure.protocol;

import io.tenure.protocol.wire.AskDue;
import io.tenure.protocol.wire.Hold;
import io.tenure.protocol.wire.ObjectRef;
import io.tenure.protocol.wire.Part;
import io.tenure.protocol.wire.RequestOrBuilder;
import io.tenure.protocol.wire.Response;
import io.tenure.protocol.wire.Tenancy;

/** What clients and hosts both need to know of a request. */
public final class Requests {
  /** A lease states this once letters, posts, looks and atomic writes are served. */
  public static final int TRANSFERS_LEVEL = 3;

  /** A lease states this once every host of the group serves the calls of release 0.5.0. */
  public static final int LEVEL_OF_0_5 = 4;

  /** How the refusal of a later release's call begins. Clients go by these words. */
  public static final String UNKNOWN_CALL = "this host does not know the call";

  public static final String NOT_YET_0_5 =
      "this call begins once every host of the group runs release 0.5.0; `tenure status` shows"
          + " which do not";

  /** A class's due objects are asked for at the shard of this id. */
  public static final String DUE_DESK = "due";

  private Requests() {}

  /** Whether a host of release 0.4.1 would refuse the call, or take it for another. */
  public static boolean needsLevelOf05(RequestOrBuilder request) {
    return switch (request.getCallCase()) {
      case UPDATE, DUE -> true;
      case ACTIVATE -> request.getActivate().getErase();
      case MINT -> request.getMint().getDueAtMs() != 0;
      case WRITE -> request.getWrite().hasPatch();
      case TRANSACT ->
          request.getTransact().getPartsList().stream()
              .anyMatch(part -> part.hasDueAtMs() || part.getWrite().hasPatch());
      default -> false;
    };
  }

  /** Whether a host of release 0.4.1 could have made this of a call that it did not understand. */
  public static boolean mayHaveNeededLevelOf05(RequestOrBuilder request) {
    return switch (request.getCallCase()) {
      case ACTIVATE, MINT, TRANSACT -> true;
      case WRITE -> request.getWrite().getState().isEmpty();
      default -> false;
    };
  }

  /** Whether a plain write can stand for the part. */
  public static boolean isOnlyAState(Part part) {
    return part.getSendCount() + part.getConsumeCount() == 0 && !part.hasDueAtMs();
  }

  /** How long the host may keep the call waiting. */
  public static int waitMs(AskDue call) {
    return (int) Math.min(Integer.toUnsignedLong(call.getWaitMs()), Limits.WAIT_MS);
  }

  /** The size of the states and letters that it carries. */
  public static int stateBytes(RequestOrBuilder request) {
    return switch (request.getCallCase()) {
      case MINT -> request.getMint().getState().size();
      case TRANSACT -> request.getTransact().getSerializedSize();
      case UPDATE -> request.getUpdate().getState().size();
      case POST -> request.getPost().getBody().size();
      default ->
          request.getWrite().getState().size() + request.getWrite().getPatch().getOps().size();
    };
  }

  /** The same, with the state that a patch will make. That counts no further than the limit. */
  public static int expandedBytes(RequestOrBuilder request) {
    long length = Integer.toUnsignedLong(Patches.writeIn(request).getPatch().getLength());
    return stateBytes(request) + (int) Math.min(length, Limits.STATE_BYTES);
  }

  /** Whether the call asks for a state or for letters, and changes nothing. */
  public static boolean onlyReads(RequestOrBuilder request) {
    return request.hasLook() || request.hasRead() || request.hasInbox();
  }

  public static boolean needsTransfersLevel(RequestOrBuilder request) {
    return switch (request.getCallCase()) {
      case TRANSACT, INBOX, POST, LOOK -> true;
      default -> false;
    };
  }

  /** Whether the call has no session, and goes to its object wherever that is. */
  public static boolean isSessionless(RequestOrBuilder request) {
    return request.hasPost() || request.hasLook() || request.hasUpdate();
  }

  /** The object of such a call. */
  public static ObjectRef addressee(RequestOrBuilder request) {
    return switch (request.getCallCase()) {
      case POST -> request.getPost().getTo();
      case UPDATE -> request.getUpdate().getOf();
      default -> request.getLook();
    };
  }

  /** Whether the call releases or deletes its object. */
  public static boolean letsGo(RequestOrBuilder request) {
    return switch (request.getCallCase()) {
      case RELEASE, DELETE -> true;
      case TRANSACT ->
          request.getTransact().getPartsList().stream()
              .anyMatch(part -> part.getWrite().getRelease());
      default -> request.getWrite().getRelease();
    };
  }

  public static ObjectRef nameOf(Part part) {
    Hold hold = part.getWrite().getHold();
    return name(hold.getClassName(), hold.getId());
  }

  public static ObjectRef name(String className, String id) {
    return ObjectRef.newBuilder().setClassName(className).setId(id).build();
  }

  /** The notice for an owner: that its object is wanted, or that a letter has come. */
  public static Response notice(Tenancy tenancy) {
    Response.Builder notice = Response.newBuilder();
    return (tenancy.getMail() ? notice.setMail(tenancy) : notice.setWanted(tenancy)).build();
  }
}
