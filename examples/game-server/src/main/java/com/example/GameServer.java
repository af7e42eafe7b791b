package com.example;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tenure.client.Claim;
import io.tenure.client.Tenure;

/** Gives alice a sword. The arguments are hosts of one cluster. */
public final class GameServer {
  private GameServer() {}

  public static void main(String[] hosts) {
    try (var tenure = Tenure.connect(hosts);
        var inventory = tenure.activate("inventory", "alice", Claim.WAIT.orCreate())) {
      String items = new String(inventory.state(), UTF_8) + "sword ";
      inventory.write(items.getBytes(UTF_8));
      System.out.println(inventory.version() + ": " + items);
    }
  }
}
