# A line break in a rule started a line of the host's log

**Found by** the follow-up tester, a model, with the rule `rack =`, a line break, and `FORGED`.

**Cause.** The parser takes a line break for a space, and the planner logged the rule as it was written.

**Fix.** A `Rule` shows itself on one line, wherever it is shown. What is stored is unchanged, and it costs nothing.

**Test.** `RuleTest.aRuleIsShownOnOneLine`.
