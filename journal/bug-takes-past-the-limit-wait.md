# Takes past a session's limit wait, and are not refused

**Open, with no test.** Found by the clients tester, a model, at 26dc97f. Past 4,096 takes from one session none was `OVERLOADED`: thousands ended as `OWNED` after 30 s, and about a million revocations were proposed to the controller.

No fix has been tried, and it has not been run again since takes were changed.
