# A quota that 0.3.0 overran stays full after everything is deleted

**Open, with no test.** Found by the tester of the storage fixes, a model, three times of three with a quota of 4 MiB. The log compacted to 2 MiB, and saves were still refused after 135 s. Larger quotas were not tried.

**Cause**, inferred: the reserve counts future heads for deleted names. No fix has been tried.
