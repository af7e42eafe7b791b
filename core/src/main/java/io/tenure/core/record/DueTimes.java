package io.tenure.core.record;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.WireFormat;
import io.tenure.core.port.Release;
import io.tenure.core.rpc.Refusal;
import io.tenure.core.wire.Envelope;
import io.tenure.core.wire.Head;
import io.tenure.protocol.Limits;
import io.tenure.protocol.Requests;
import io.tenure.protocol.wire.ErrorCode;
import io.tenure.protocol.wire.Mint;
import java.io.IOException;

/**
 * An object's due time lies in its envelope, and so goes wherever its state does. Its head repeats
 * it for the sake of scans, and takes it from each new body, so that nothing need carry that over.
 */
public final class DueTimes {
  private DueTimes() {}

  /** For a time that a call or an imported line brings. A host of 0.4.1 would never offer it. */
  public static void require(ConfigView configView, long dueMs) {
    check(dueMs);
    if (dueMs != 0 && !configView.groupRuns(Release.V0_5)) {
      throw Refusals.unavailable("the object has a due time, and " + Requests.NOT_YET_0_5);
    }
  }

  private static void check(long dueMs) {
    if (Long.compareUnsigned(dueMs, Limits.LAST_DUE_MS) > 0) {
      throw new Refusal(ErrorCode.INVALID, Limits.NO_DUE_TIME);
    }
  }

  /** Whether an envelope from a file has a due time. Refuses one that no group could take. */
  public static boolean anyIn(Envelope imported) {
    check(imported.getDueMs());
    check(imported.getPrepared().getDueMs());
    return imported.getDueMs() != 0 || imported.getPrepared().getDueMs() != 0;
  }

  /** Refuses an envelope from a file if the group cannot take it. */
  public static void requireFit(ConfigView configView, Envelope imported) {
    Refusals.requireEnvelopes(configView);
    require(configView, imported.getDueMs());
    require(configView, imported.getPrepared().getDueMs());
  }

  public static Wrapped firstBody(Mint call) {
    return new Wrapped(Envelope.newBuilder().setDueMs(call.getDueAtMs()).build(), call.getState());
  }

  /** An object that is in doubt is lost, and so never due. */
  static Head.Builder noted(Head.Builder draft, ByteString body) {
    if (draft.getWrapping() == Head.Wrapping.BARE
        || draft.getKind() != Head.Kind.HELD
        || !hasOne(body)) {
      return draft.clearDueMs();
    }
    Envelope envelope = Wrapped.of(draft.getWrapping(), body).envelope();
    return draft.setDueMs(envelope.getPrepared().getInDoubt() ? 0 : envelope.getDueMs());
  }

  /** Without parsing the envelope, which may have thousands of letters. */
  private static boolean hasOne(ByteString wrapped) {
    try {
      CodedInputStream in = wrapped.newCodedInput();
      in.pushLimit(wrapped.isEmpty() ? 0 : Integer.reverseBytes(in.readFixed32()));
      for (int tag = in.readTag(); tag != 0; tag = in.readTag()) {
        if (WireFormat.getTagFieldNumber(tag) == Envelope.DUE_MS_FIELD_NUMBER) {
          return true;
        }
        in.skipField(tag);
      }
      return false;
    } catch (IOException e) {
      throw new IllegalStateException("a record passed its checksum but does not parse", e);
    }
  }
}
