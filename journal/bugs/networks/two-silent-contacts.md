# A call from another cluster met two silent contacts in a row

**Found by** a review, and shown in the simulator while [tracing a lost rack](../../lost-rack.md).

**How it showed.** A rack of twelve hosts' four fell silent. Their own calls went on after 0.19 s, but another cluster's roamers, new names and protected saves took 2.8 to 3.1 s.

**Cause.** Only a request's first try is watched. The second waits for its timeout, and could go to the same rack in two ways.

1. A host's fallbacks lay a third of the list apart, in the order of names. Where names go round the racks, that is often the same rack.
2. A busy host sends copies straight to the standby's primary, and so had not noticed that its usual contact was silent too.

**Fix.** The list goes rack by rack, and a lost host's callers go to their first fallback. An overdue shortcut has the usual contact probed beside it. The longest call is then 0.45 s, at a round trip of 40 ms.
Watching the second try too would cost 0.4 s more for each contact, and would refuse calls that a slow network still answers.

A post, which is not repeated, was not watched at all, and took 2.7 s. It now is.

**Cost.** One more probe for each overdue shortcut. A rack with over a third of the hosts can still have two of a host's contacts. The silent cluster's leader makes the list, so it must run 0.5.1.

**Test.** `DistantRackTest`. No lab had the layout that shows it, before or after.
