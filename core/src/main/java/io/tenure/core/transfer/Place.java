package io.tenure.core.transfer;

import io.tenure.core.record.ConfigView;
import io.tenure.core.record.SeatRecord;
import io.tenure.core.record.ServedShard;
import io.tenure.protocol.wire.ObjectRef;

/** Where one seat's record of a name is served. */
record Place(ServedShard served, int seat, String id) {
  static Place of(SeatRecord record) {
    return new Place(record.served(), record.seat(), record.id());
  }

  ObjectRef name(ConfigView configView) {
    return ObjectRef.newBuilder()
        .setClassName(configView.objectClass(served.table()).getName())
        .setId(id)
        .build();
  }
}
