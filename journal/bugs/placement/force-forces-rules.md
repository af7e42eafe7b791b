# A partial restore's `--force` also forced its rules

**Found by** a model, from reading.

**How it showed.** `restore --class inventory --rules --force` lowered a class's replicas without the review's refusal. Every partial restore needs `--force`.

**Cause.** One option stood for two consents.

**Fix.** `--force-rules` is the second, and the refusal names it.

**Cost.** A whole restore that gave `--force` for its rules must now give `--force-rules`.

**Test.** `RestoreTest.forcingAPartForcesNoRules`.
