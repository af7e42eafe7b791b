# Asking how a large group stood kept it from standing

**Found** when [3,003 hosts](../../region-and-dense-target.md) were first started together. All joined their clusters, but after three minutes the group still did not serve. The largest cluster had held 22 elections.

**A wrong guess** was the first placement of 15,000 shards. Stacks from every busy process showed another cause: leaders had dozens of threads, each going through all shards for a survey.

**Cause.** A host that has just started surveys every cluster before it gives its configuration to anybody. `lab up` asks each host for that. Each survey had each leader find out, on a new thread, which classes it can save, though only an operator's change needs that.
A starved leader did not answer, so the host asked again. The group of 276 hosts had not shown it: there were a tenth as many askers, and a fifth as many shards.

| Change | Result |
|---|---|
| Such a host asks only for the version. A leader counts once at a time, and those who ask meanwhile share the next count | All 3,003 hosts were up and in version 1 within 75 s. `SurveysTest` holds both rules |
| Keep a count for a second | Not built: a change could be judged by a count from before it was asked |

**The same fault, once more.** In that second try, `/v1/status` and `/v1/repair` tallied the shards on the control thread of whichever host was asked. With the first compiler tier only, a call took 0.8 to over 3 s in clusters of 200 hosts or more.
Twenty-one load generators were polling, and hosts lost their leases. We inferred the link, and did not profile it. The third try had 1,024 shards for each class.
The tally now runs on another thread. That has not been run on many machines.
