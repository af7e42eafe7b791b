# With no locale, arguments beyond ASCII were spoilt in silence

**Found by** the libraries tester, a model. `--tag site=zürich` became another tag, so a strict rule against it barred nothing.

**Cause.** Java decodes its arguments by the locale, and in the C locale replaces every other byte with U+FFFD.

**Fix.** `bin/tenure` uses `C.UTF-8` where the locale is ASCII, which includes one that is named but not installed. Whatever is still spoilt is refused.

**Cost.** An id that really contains U+FFFD needs [`--verbatim`](../clients/odd-ids-out-of-reach.md).

**Tests.** `LauncherTest.withNoLocaleArgumentsAreReadAsUtf8` and `HostCommandTest.badInputIsRefusedBeforeAnythingIsMade`.
