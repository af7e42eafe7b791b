# `/v1/status` lacked `unarchived`

**Found by** a model tester, who compared the answer with the manual. That promises every key of `/v1/config/status`.

**Cause.** `Status` repeats the components of `GroupStatus`, and this one was added only there.

**Fix.** It has the key. **Test.** `StatusKeysTest`, which also catches the next such key.
