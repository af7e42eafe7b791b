package io.tenure.host.http;

import com.google.protobuf.MessageLite;

/** An answer that goes out as a protocol buffer, since JSON would cost more than the work did. */
public record Binary(MessageLite message) implements Bulky {
  @Override
  public int bytes() {
    return message.getSerializedSize();
  }
}
