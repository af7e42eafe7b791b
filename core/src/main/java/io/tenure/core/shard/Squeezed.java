package io.tenure.core.shard;

import com.google.protobuf.ByteString;
import io.tenure.core.wire.ShardMapCommand;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.zip.Deflater;
import java.util.zip.DeflaterOutputStream;
import java.util.zip.InflaterInputStream;

/**
 * Compresses a large command. The leader sends it to every host while calls wait, and it is mostly
 * the same few names over and over.
 */
final class Squeezed {
  private static final int LARGE_BYTES = 8 << 10;

  private Squeezed() {}

  static ShardMapCommand ifLarge(ShardMapCommand command) {
    if (command.getSerializedSize() < LARGE_BYTES) {
      return command;
    }
    ByteString.Output bytes = ByteString.newOutput();
    try (var deflater = new Deflater(Deflater.BEST_SPEED);
        var out = new DeflaterOutputStream(bytes, deflater, LARGE_BYTES)) {
      out.write(command.toByteArray());
    } catch (IOException impossible) {
      throw new UncheckedIOException(impossible);
    }
    return ShardMapCommand.newBuilder().setDeflated(bytes.toByteString()).build();
  }

  static ShardMapCommand whole(ShardMapCommand command) {
    if (command.getDeflated().isEmpty()) {
      return command;
    }
    try (var in = new InflaterInputStream(command.getDeflated().newInput())) {
      return ShardMapCommand.parseFrom(in.readAllBytes());
    } catch (IOException malformed) {
      throw new UncheckedIOException(malformed);
    }
  }
}
