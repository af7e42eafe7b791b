package io.tenure.sim.run;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import io.tenure.core.Node;
import io.tenure.core.config.change.ChainIndex;
import io.tenure.core.record.ConfigView;
import io.tenure.core.record.Key;
import io.tenure.core.rpc.Refusal;
import io.tenure.core.shard.PrimaryHandle;
import io.tenure.core.wire.Head;
import io.tenure.core.wire.ListChain;
import io.tenure.sim.group.BrokenInvariant;
import io.tenure.sim.group.SimGroup;
import io.tenure.sim.world.Machine;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Checks that no id is held in two seats, whether or not a client has met both. It reads the
 * primaries of a healed group. What earlier holders have yet to hand over does not count.
 */
final class SeatWatch {
  static final String INVARIANT = "HELD_IN_ONE_SEAT";

  private record Name(int table, String id) {}

  private final ChainIndex chains;
  private final Map<Name, Integer> seats = new HashMap<>();

  private SeatWatch(SimGroup group) {
    chains = new ChainIndex(group.configurations().latest());
  }

  static void check(SimGroup group) {
    var watch = new SeatWatch(group);
    for (Machine<Node> host : group.hosts()) {
      if (host.running()) {
        host.get().loops().stream()
            .flatMap(loop -> loop.shards().primaries().stream())
            .filter(PrimaryHandle::serving)
            .forEach(primary -> watch.readUnlessDamaged(group, primary));
      }
    }
  }

  /** This may be the first read to meet a bit that a fault has flipped. */
  private void readUnlessDamaged(SimGroup group, PrimaryHandle primary) {
    try {
      read(primary);
    } catch (Refusal damaged) {
      if (group.world().probe("fault_corruption") == 0) {
        throw damaged;
      }
      group.world().count("seat_watch_met_damage");
    }
  }

  private void read(PrimaryHandle primary) {
    int table = primary.shard().table();
    PrimaryHandle.Scan scan = primary.scan();
    for (List<ByteString> some = scan.next(64); !some.isEmpty(); some = scan.next(64)) {
      for (ByteString bytes : some) {
        Key key = Key.parse(bytes);
        if (isOfPresentHolder(table, key)
            && !primary.isDamaged(bytes)
            && isHeld(primary.head(bytes))) {
          Integer other = seats.put(new Name(table, key.id()), key.subject());
          if (other != null && other != key.subject()) {
            throw new BrokenInvariant(
                INVARIANT,
                "%s of table %d is held in seats %d and %d"
                    .formatted(key.id(), table, other, key.subject()));
          }
        }
      }
    }
  }

  private boolean isOfPresentHolder(int table, Key key) {
    ListChain chain = key.kind() == Key.Kind.HOME ? chains.find(table, key.subject()) : null;
    return chain != null && ConfigView.current(chain).getHolderSince() == key.list();
  }

  private static boolean isHeld(@Nullable ByteString head) {
    try {
      return head != null && Head.parseFrom(head).getKind() == Head.Kind.HELD;
    } catch (InvalidProtocolBufferException e) {
      throw new IllegalStateException(e);
    }
  }
}
