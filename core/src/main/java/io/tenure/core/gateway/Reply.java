package io.tenure.core.gateway;

import io.tenure.protocol.wire.Empty;
import io.tenure.protocol.wire.Grant;
import io.tenure.protocol.wire.Response;
import io.tenure.protocol.wire.Written;

/**
 * Where the answer to one call goes. Exactly one method is called, once. The usual answers have
 * methods of their own, so that a transport can write them without building a response.
 */
public interface Reply {
  void respond(Response response);

  default void granted(long id, Grant grant) {
    respond(Response.newBuilder().setId(id).setGrant(grant).build());
  }

  default void written(long id, long version, boolean relaxed) {
    Written written = Written.newBuilder().setVersion(version).setRelaxed(relaxed).build();
    respond(Response.newBuilder().setId(id).setWritten(written).build());
  }

  default void done(long id) {
    respond(Response.newBuilder().setId(id).setDone(Empty.getDefaultInstance()).build());
  }
}
