package io.tenure.host.http;

import io.tenure.core.Node;

/** One area's routes. Each is listed in {@code META-INF/services/io.tenure.host.http.RouteSet}. */
public interface RouteSet {
  void addTo(Router router, Node node);
}
