package io.tenure.placement;

import org.jspecify.annotations.Nullable;

/** A condition as release 0.2 reads it: capitals count, and there are no patterns or subnets. */
record AsText(Condition meant) implements Condition {
  static Form of(Form form) {
    return switch (form) {
      case Form.Every(var condition) -> new Form.Every(new AsText(condition));
      case Form.Count(int min, int max, var condition) ->
          new Form.Count(min, max, new AsText(condition));
      case Form.Spread spread -> new Form.Spread(spread.limit(), spread.tag(), true);
    };
  }

  /** Null unless the host has a tag of exactly this name. */
  static @Nullable String value(Site site, String tag) {
    return Site.BUILT_IN.contains(tag) ? site.tag(tag) : site.tags().get(tag);
  }

  @Override
  public String tag() {
    return meant.tag();
  }

  @Override
  public boolean holds(Site site) {
    if (meant instanceof OneOf(var _, var values, boolean negated)) {
      return values.stream().anyMatch(value -> matches(site, value.toString())) != negated;
    }
    return isNumber(site) && meant.holds(site);
  }

  @Override
  public double miss(Site site) {
    return meant.miss(site);
  }

  private boolean matches(Site site, String written) {
    if (tag().equals(Site.HOST)) {
      return written.equals(site.name())
          || written.equals(site.tag(Site.CLUSTER) + "/" + site.name());
    }
    Quantity quantity = Quantity.parse(written);
    return (quantity != null && quantity.kind() != Quantity.Kind.PLAIN)
        ? (isNumber(site) && site.number(tag(), quantity.kind()) == quantity.amount())
        : written.equals(value(site, tag()));
  }

  private boolean isNumber(Site site) {
    String text = value(site, tag());
    return tag().equals(Site.FREEDISK) || (text != null && Quantity.parse(text) != null);
  }
}
