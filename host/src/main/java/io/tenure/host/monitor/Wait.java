package io.tenure.host.monitor;

import io.tenure.protocol.wire.Grant;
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
  WRITE,
  /** At home, but with a trip to a standby. Release 0.4.0 sends no row for it. */
  PROTECTED;

  static final int COUNT = values().length;

  static @Nullable Wait of(CallCase call, Response response) {
    if (response.hasWritten()) {
      return WRITE;
    }
    return response.hasGrant() ? of(call, response.getGrant()) : null;
  }

  static Wait of(CallCase call, Grant grant) {
    if (grant.getContended()) {
      return CONTENDED;
    }
    if (grant.getRoamed()) {
      return ROAMING;
    }
    if (call == CallCase.MINT) {
      return MINTED;
    }
    if (grant.getCreated()) {
      return FIRST;
    }
    return grant.getNeedsStanding() ? PROTECTED : LOCAL;
  }

  String label() {
    return name().toLowerCase(Locale.ROOT);
  }
}
