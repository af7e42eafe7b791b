package io.tenure.host.monitor;

import io.tenure.protocol.wire.Request.CallCase;
import io.tenure.protocol.wire.Response;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** The kinds of successful call that are timed. Their order is part of load.proto. */
enum Wait {
  LOCAL,
  ROAMING,
  FIRST,
  MINTED,
  CONTENDED,
  WRITE;

  static final int COUNT = values().length;

  static @Nullable Wait of(CallCase call, Response response) {
    if (response.hasWritten()) {
      return WRITE;
    }
    if (!response.hasGrant()) {
      return null;
    }
    if (response.getGrant().getContended()) {
      return CONTENDED;
    }
    if (response.getGrant().getRoamed()) {
      return ROAMING;
    }
    if (call == CallCase.MINT) {
      return MINTED;
    }
    return response.getGrant().getCreated() ? FIRST : LOCAL;
  }

  String label() {
    return name().toLowerCase(Locale.ROOT);
  }
}
