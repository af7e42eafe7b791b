package io.tenure.check;

/** What a client can hold the service to. */
public enum Promise {
  ONE_OWNER_PER_EPOCH("an epoch belongs to one session"),
  EPOCHS_RISE("a later grant has a larger epoch"),
  STALE_EPOCH_REJECTED("nothing is accepted under an epoch that was released or passed"),
  ONE_STATE_PER_VERSION("a version has one state, and versions rise one at a time"),
  OWNER_SEES_EVERYTHING(
      "a grant, read or look shows the last acknowledged write, or a later unknown one"),
  ONLY_WRITES_APPEAR("a state that was refused, or never sent, is never shown"),
  WRITTEN_NEVER_LOST("an object that exists is never not found, and one written never empty"),
  DELETED_STAYS_DELETED("a deleted state never returns, nor does a deleted minted id"),
  PREFETCH_CREATES_NOTHING("a prefetched name is absent until a claim creates it, and is told so"),
  WRITTEN_MEANS_RELEASED("a write that releases is never saved without ending its epoch"),
  OWNERS_NEVER_OVERLAP("an owner stops believing that it holds an object before the next grant"),
  NO_EVICTION("in a steady cluster an owner loses an object only to a claimant that takes it");

  private final String meaning;

  Promise(String meaning) {
    this.meaning = meaning;
  }

  public String meaning() {
    return meaning;
  }
}
