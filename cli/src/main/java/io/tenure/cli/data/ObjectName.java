package io.tenure.cli.data;

import io.tenure.cli.CommandFailure;
import io.tenure.cli.HostClient;
import io.tenure.core.record.Refusals;

/** An object, as a command's argument names it. */
public record ObjectName(String className, String id) {
  public static ObjectName parse(String name) {
    int slash = name.indexOf('/');
    if (slash < 1 || slash == name.length() - 1) {
      throw CommandFailure.badInput("name the object as CLASS/ID, such as inventory/player-1");
    }
    Refusals.checkId(name.substring(slash + 1));
    return new ObjectName(name.substring(0, slash), name.substring(slash + 1));
  }

  public String path() {
    return "/v1/objects/" + HostClient.encode(className) + "/" + HostClient.encode(id);
  }
}
