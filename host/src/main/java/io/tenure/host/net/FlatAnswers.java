package io.tenure.host.net;

import static com.google.protobuf.CodedOutputStream.computeUInt32Size;
import static com.google.protobuf.CodedOutputStream.computeUInt64Size;

import com.google.protobuf.WireFormat;
import io.netty.buffer.ByteBuf;
import io.tenure.core.gateway.Reply;
import io.tenure.protocol.wire.Grant;
import io.tenure.protocol.wire.Response;
import io.tenure.protocol.wire.Written;

/** Writes answers to an outbox. The usual ones get a response's bytes without one being built. */
record FlatAnswers(Outbox outbox) implements Reply {
  @Override
  public void respond(Response response) {
    outbox.add(response);
  }

  @Override
  public void granted(long id, Grant grant) {
    outbox.addBody(begin(id, Response.GRANT_FIELD_NUMBER, grant.getSerializedSize()), grant);
  }

  @Override
  public void written(long id, long version, boolean relaxed) {
    int flag = relaxed ? 1 : 0;
    int bytes =
        size(Written.VERSION_FIELD_NUMBER, version) + size(Written.RELAXED_FIELD_NUMBER, flag);
    ByteBuf frame = begin(id, Response.WRITTEN_FIELD_NUMBER, bytes);
    write(frame, Written.VERSION_FIELD_NUMBER, version);
    write(frame, Written.RELAXED_FIELD_NUMBER, flag);
  }

  @Override
  public void done(long id) {
    begin(id, Response.DONE_FIELD_NUMBER, 0);
  }

  /** Writes all of a response but the bytes of the message in that field. */
  private ByteBuf begin(long id, int field, int bytes) {
    ByteBuf frame =
        outbox.startFrame(
            size(Response.ID_FIELD_NUMBER, id) + computeUInt32Size(field, bytes) + bytes);
    write(frame, Response.ID_FIELD_NUMBER, id);
    Outbox.writeVarint(frame, (long) field << 3 | WireFormat.WIRETYPE_LENGTH_DELIMITED);
    Outbox.writeVarint(frame, bytes);
    return frame;
  }

  private static int size(int field, long value) {
    return value == 0 ? 0 : computeUInt64Size(field, value);
  }

  private static void write(ByteBuf frame, int field, long value) {
    if (value != 0) {
      Outbox.writeVarint(frame, (long) field << 3 | WireFormat.WIRETYPE_VARINT);
      Outbox.writeVarint(frame, value);
    }
  }
}
