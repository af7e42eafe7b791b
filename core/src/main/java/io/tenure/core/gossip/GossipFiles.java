package io.tenure.core.gossip;

import com.google.protobuf.InvalidProtocolBufferException;
import io.tenure.core.port.Disk;
import io.tenure.core.rpc.Refusal;
import io.tenure.core.wire.GossipFile;
import io.tenure.core.wire.GossipNews;
import io.tenure.protocol.wire.ErrorCode;

/** The disk format of what gossip remembers. */
final class GossipFiles {
  private static final int FORMAT = 1;

  private GossipFiles() {}

  /** Empty if the file is absent or corrupt: the other hosts have all that it held. */
  static GossipNews load(Disk disk, String name) {
    var bytes = disk.load(name);
    if (bytes == null) {
      return GossipNews.getDefaultInstance();
    }
    try {
      GossipFile file = GossipFile.parseFrom(bytes);
      if (file.getFormat() != FORMAT) {
        throw unreadable(name, "has format " + file.getFormat());
      }
      return file.getContents();
    } catch (InvalidProtocolBufferException foreign) {
      throw unreadable(name, "has an unknown format");
    }
  }

  static void save(Disk disk, String name, GossipNews.Builder contents, Runnable synced) {
    var file = GossipFile.newBuilder().setFormat(FORMAT).setContents(contents).build();
    disk.save(name, file.toByteString(), synced);
  }

  private static Refusal unreadable(String name, String problem) {
    return new Refusal(
        ErrorCode.INVALID,
        "the data folder's file '%s' %s, and this release reads format %d; run the one that wrote it"
            .formatted(name, problem, FORMAT));
  }
}
