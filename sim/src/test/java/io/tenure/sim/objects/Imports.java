package io.tenure.sim.objects;

import com.google.protobuf.ByteString;
import io.tenure.core.Node;
import io.tenure.core.catalog.Importer;
import io.tenure.core.rpc.Async;
import io.tenure.core.wire.RestoreOutcome;
import java.util.List;
import java.util.stream.IntStream;

/** Many objects at once, each with its id for a state. */
final class Imports {
  private Imports() {}

  static List<String> ids(int count) {
    return IntStream.range(0, count).mapToObj(n -> "<p" + n + ">").toList();
  }

  static Async<List<RestoreOutcome>> load(Node node, String className, List<String> ids) {
    return load(node, className, ids, "");
  }

  static Async<List<RestoreOutcome>> load(
      Node node, String className, List<String> ids, String suffix) {
    List<Importer.Line> lines =
        ids.stream()
            .map(id -> new Importer.Line(id, ByteString.copyFromUtf8(state(id) + suffix), 1, null))
            .toList();
    return node.objects().importer().load(className, lines, false).then(Async::all);
  }

  static String state(String id) {
    return "the state of " + id;
  }
}
