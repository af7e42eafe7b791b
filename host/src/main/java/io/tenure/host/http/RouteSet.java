package io.tenure.host.http;

import io.tenure.core.Node;

/** One area's routes. The build finds every public class that implements this. */
public interface RouteSet {
  void addTo(Router router, Node node);
}
