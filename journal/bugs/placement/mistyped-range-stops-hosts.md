# A mistyped address range stopped hosts

**Found by** the operator tester, a model. `10.0.1.300-` as a target or in a rule ended the host that was asked. Stored through a host of
0.2.0, it ended every upgraded host at every start.

**Cause.** The address library returns null for most text that it cannot read, but throws for some. `Meaning.addresses` did not expect that, and runs on the core's thread.

**Fix.** That method, the only caller of the library's parser, takes any such text as no address. A new `ip` rule with it is refused at
its column, and a stored one opens and matches no address. Turning off the library's binary segments was not needed, and would have changed what stored rules mean.

**Cost.** None.

**Tests.** `RuleTest.whatOnlyLooksLikeAnAddressIsPlainText` and `aBadRuleIsRefusedAtItsFault`.
