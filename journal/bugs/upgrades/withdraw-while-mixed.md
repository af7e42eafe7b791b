# A withdrawal was granted while the releases were mixed

Found by the operator's tester, a model. An `activate` with `withdraw`, sent over HTTP to an upgraded host, came back with a new
grant whenever the object's primary still ran 0.2.0.

**Cause.** That release ignores the field, and the check of what a mixed cluster may be sent knew neither it nor `replaceOwn`.

**Fix.** HTTP refuses both as `UNAVAILABLE` until the cluster runs 0.3, and says what to do instead.

**Not taken.** Adding them to `Requests.apiLevel`, which the binary protocol shares. Released Java and Python clients set
`replace_own` on every activation, and would be refused for the whole upgrade. They release whatever a withdrawal returns.

**Cost.** An HTTP program that sets either field must do without it during an upgrade from 0.2.0, as it already must at the old hosts.

**Test.** `ObjectRoutesTest`.
