package io.tenure.host.net;

import io.tenure.core.gateway.CallLoops;
import io.tenure.core.gateway.SessionGateway;
import io.tenure.core.port.Side;
import io.tenure.protocol.wire.Request;
import java.util.List;

/** The ways from one thread of game servers' connections to each of the core's. */
public record Entrances(Entrance control, List<Entrance> loops, CallLoops choice) {
  Entrance of(Request request) {
    return SessionGateway.sideOf(request) == Side.CONTROL ? control : loops.get(choice.of(request));
  }

  /** Runs the step on this thread, once every loop has taken all that it has been passed. */
  void afterEveryLoop(Runnable step) {
    var left = new int[] {loops.size()};
    Runnable one =
        () -> {
          if (--left[0] == 0) {
            step.run();
          }
        };
    loops.forEach(loop -> loop.requests().pass(0, () -> loop.answers().pass(0, one)));
  }
}
