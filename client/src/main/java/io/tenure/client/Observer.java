package io.tenure.client;

import io.tenure.protocol.wire.Request;
import io.tenure.protocol.wire.Response;
import io.tenure.protocol.wire.Tenancy;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Sees what a client does to objects, on the client's thread. Histories are recorded this way. What
 * it throws is reported as uncaught, and affects no call.
 */
public interface Observer {
  Observer NONE =
      new Observer() {
        @Override
        public Consumer<Response> began(Request request) {
          return verdict -> {};
        }

        @Override
        public void ceased(Tenancy tenancy, long atNanos, @Nullable Loss why) {}
      };

  /**
   * A call about an object is about to be sent for the first time.
   *
   * @return told the one verdict on all its attempts, as the application would be
   */
  Consumer<Response> began(Request request);

  /**
   * The client no longer treats a grant as owned.
   *
   * @param atNanos when {@link Holding#isOwned} turned false, which after a pause is in the past
   * @param why null for a release or delete
   */
  void ceased(Tenancy tenancy, long atNanos, @Nullable Loss why);
}
