package io.tenure.cli.operations;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tenure.cli.lab.Lab;
import io.tenure.cli.lab.LabHost;
import io.tenure.client.Claim;
import io.tenure.client.Owned;
import io.tenure.client.Tenure;
import io.tenure.client.TenureException;

/** Short visits to objects, each by a new game server of one cluster. */
record Players(Lab lab, String cluster) {
  Tenure connect() {
    return Tenure.connect(
        lab.hosts().stream()
            .filter(host -> host.cluster().equals(cluster) && host.state().equals("running"))
            .map(LabHost::address)
            .toArray(String[]::new));
  }

  void save(String className, String id, String state) {
    try (var tenure = connect();
        Owned object = tenure.activate(className, id, Claim.WAIT.orCreate())) {
      object.write(state.getBytes(UTF_8));
    }
  }

  String load(String className, String id) {
    return load(className, id, Claim.WAIT);
  }

  /** The state, or the name of the error. */
  String load(String className, String id, Claim claim) {
    try (var tenure = connect();
        Owned object = tenure.activate(className, id, claim)) {
      return new String(object.state(), UTF_8);
    } catch (TenureException refused) {
      return refused.code().name();
    }
  }
}
