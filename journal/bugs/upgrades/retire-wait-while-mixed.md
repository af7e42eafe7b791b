# The only upgraded cluster never hears that it is safe to switch off

**Closed in 0.4.0**, which [refuses such hosts](../../refusing-older-releases.md): the retirement itself is refused, with the upgrade step. It was a cost of [not believing older hosts](old-release-believed.md), and the model that made that fix listed it.

**How it shows.** `config retire --wait`, asked of that cluster about itself, waits out its limit though the handover has ended.

**Cause.** The verdict needs a joined cluster's word that the end is on its disk. Hosts of 0.3.0 give none, and the asked host's own disk is the one that is to go.

**Why 0.3.1 left it.** The older hosts answer the same whether or not they have saved it, and a wrong "safe" can lose objects. Once one joined host is upgraded, it gives the verdict by its own disk.

**Test.** `OlderReleasesTest.itIsTakenForDarkOnlyOnceItIsOff`.
