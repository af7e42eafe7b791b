package io.tenure.host.http;

import io.tenure.core.Node;
import io.tenure.core.port.Side;

/** One area's routes. The build finds every public class that implements this. */
public interface RouteSet {
  void addTo(Router router, Node node);

  /** The thread that its handlers run on, whose parts of the node alone they may use. */
  default Side side() {
    return Side.CONTROL;
  }
}
