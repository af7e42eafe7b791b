package io.tenure.core.rpc;

import com.google.protobuf.Internal;
import com.google.protobuf.Message;
import com.google.protobuf.Parser;
import io.tenure.core.port.Network;
import io.tenure.core.port.Packet;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.random.RandomGenerator;

/** What all of a host's {@link Messenger}s have in common. Any thread may read it. */
final class Letterhead {
  final Map<Integer, Parser<? extends Message>> parsers = new ConcurrentHashMap<>();

  /** One count for all threads, since a host of 0.3.1 drops a call whose id is far behind. */
  final AtomicLong calls;

  // Set by control.
  volatile NamedGroup namedGroup = new NamedGroup(null);
  volatile long group;
  volatile long clusterId;
  volatile long version;
  volatile long delayNanos;

  Letterhead(RandomGenerator random) {
    // A reply meant for an earlier process at this address must match no call of this one.
    calls = new AtomicLong(random.nextLong(1L << 61));
  }

  Packet stamp(long call, Message body) {
    return new Packet(group, clusterId, version, call, body);
  }

  void expect(Class<? extends Message> type) {
    Message sample = Internal.getDefaultInstance(type);
    var earlier = parsers.putIfAbsent(Network.typeId(sample), sample.getParserForType());
    if (earlier != null && !earlier.equals(sample.getParserForType())) {
      throw new IllegalStateException("the type id of " + type + " is taken");
    }
  }
}
