package io.tenure.cli.conformance;

import io.tenure.client.testing.InProcessTenure;
import java.nio.file.Path;
import java.util.List;

/** The cluster that games test against must look to a client as real hosts do. */
class InProcessConformanceTest extends JavaConformanceTest {
  private InProcessTenure cluster;

  @Override
  AutoCloseable start(Path folder) {
    cluster = new InProcessTenure(TTL, "inventory");
    return cluster;
  }

  @Override
  List<String> hosts() {
    return cluster.hosts();
  }

  /** It has neither primaries nor hosts to kill. Without its annotation, this is no test here. */
  @Override
  void findsThePrimariesAndKeepsItsObjectsWhenAHostDies() {}

  @Override
  void sendsNoCallByAHostThatHasJustLostAllItsShards() {}
}
