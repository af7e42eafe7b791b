# Until a host is upgraded, it has the bugs of 0.3.0

**Closed in 0.4.0**, which [refuses such hosts](../../refusing-older-releases.md). It remains true of a rolling upgrade to 0.3.1. The models that made these fixes listed what each leaves. None has been shown on a mixed group.

| While a host is older | What the older code lacks | Fixed for 0.3.1 in |
|---|---|---|
| Its preview misses shards that are out of reach | It looks at placements alone | [protected-with-dead-shards](../standbys/protected-with-dead-shards.md) |
| A `take` that is withdrawn there can evict an owner | It does not ask in short stints, or name the taker in a recall | [withdrawn-take-evicts](../ownership/withdrawn-take-evicts.md), [withdrawn-takes-add-up](../ownership/withdrawn-takes-add-up.md) |
| A distant `wait` can starve | It neither sends nor keeps a line of claimants | [distant-wait-starves](../overload/distant-wait-starves.md) |
| Its clone is admitted while it may still save a shard's only replica | It names no lock | [clone-beside-lone-replica](../rollbacks/clone-beside-lone-replica.md) |
| A replica that it fills can lack records, if it is left out of its shard meanwhile | Its pages do not say what they rest on | [rebuild-drops-granted-object](../recovery/rebuild-drops-granted-object.md) |
| Just after it gives shards up, its heir can say `NOT_FOUND` for what is `LOST` | It answers an asker that has not heard | [heir-unaware-of-give-up](../recovery/heir-unaware-of-give-up.md) |

**Why no test.** A simulated host can announce an older release, but still runs today's code, and none of these fixes goes by the release. Each needs the code of 0.3.0, which CI's simulator does not have.

**Not taken.** The upgraded side could close two of them, and neither was tried. A leader could outwait every predecessor that names no lock; each restart of the upgrade would then stop the shards with one replica for 16.5 s.
A replica could refuse pages that say nothing; none could then be filled from an older host, which stops repair during the upgrade.
