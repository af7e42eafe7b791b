package io.tenure.core.gateway;

import io.tenure.core.controller.Controller;
import io.tenure.core.port.Release;
import io.tenure.core.record.Refusals;
import io.tenure.protocol.Requests;
import io.tenure.protocol.wire.Request;

/**
 * Which calls and fields every host of this cluster knows. An older host would carry a call out and
 * ignore a new field in it, so during an upgrade no host accepts one.
 */
record ApiLevel(Controller controller) {
  int current() {
    if (controller.clusterRuns(Release.V0_3_1)) {
      return 2;
    }
    return controller.clusterRuns(Release.V0_3) ? 1 : 0;
  }

  void require(Request request) {
    if (Requests.apiLevel(request) > current()) {
      throw Refusals.unavailable("this call needs release 0.3.0 on every host of the cluster");
    }
  }
}
