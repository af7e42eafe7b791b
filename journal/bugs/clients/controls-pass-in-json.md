# Control characters passed into logs and `--json`

**Found by** a model tester. U+009B, which begins a terminal's escape sequence, went from a session's label or a change's comment into `--json` as it was. A comment took it into the host's log too.

**Cause.** Both relied on JSON's quoting, which escapes only the controls below U+0020.

**Fix.** `--json`, `history tail` and the log share one writer, which also escapes U+007F to U+009F, U+2028 and U+2029. A parser reads the same text as before. Files and HTTP answers are unchanged.

**Not taken.** A question mark, as in text output, would change ids for the programs that read JSON.

**Test.** `OutputTest`.
