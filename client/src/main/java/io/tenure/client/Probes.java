package io.tenure.client;

import com.google.protobuf.ByteString;
import io.tenure.protocol.Limits;
import io.tenure.protocol.wire.Request;
import io.tenure.protocol.wire.Response;

/**
 * Makes the pings by which a path earns its calls back. They are as large as this client's states,
 * each way and up to a few packets, since a path may drop only large packets.
 */
final class Probes {
  private int largestSent;
  private int largestReceived;

  void sent(int stateBytes) {
    largestSent = Math.max(largestSent, stateBytes);
  }

  void received(Response answer) {
    int bytes = answer.getGrant().getState().size() + answer.getContents().getState().size();
    largestReceived = Math.max(largestReceived, bytes);
  }

  Request.Builder ping() {
    return Request.newBuilder()
        .setPadding(ByteString.copyFrom(new byte[Math.min(largestSent, Limits.PADDING_BYTES)]))
        .setAnswerPadding(Math.min(largestReceived, Limits.PADDING_BYTES));
  }
}
