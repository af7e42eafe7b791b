# Values compare by meaning

## The problem

Rules compared text. On real hosts `disk != HDD` excluded no host that said `hdd`, `ip != 10.0.1.0/24` excluded
none at all, and `r1`, `R1` and `"r1 "` counted as three racks. Each failed in the unsafe direction, and in silence:
a rule that excludes nobody is always met.

## Options

| Option | Why not |
|---|---|
| Refuse every value that no host has | A rule may name a host that is still to come, or one that has gone. A class file would stop applying the day that its `host != h17` was scrapped |
| Rewrite tags and rules when they are stored | Needs a migration, and operators would no longer see what they wrote |
| **Compare a canonical form, and keep the text** | Chosen. Nothing stored changes |

So there are three outcomes. A value that can be understood is. One that can never match, such as `ip != 10.0.1`, is
refused, but only in a new rule: a stored one must still open, or its hosts could not start. Any other value that
no host of any cluster has gets a remark with the nearest one.

## What is kept apart

- Bare decimals stay text, since `1.10` is a later version than `1.1`.
- Hosts named `h1` and `H1` are two machines to a spread and to `drain`, though `host != h1` excludes both.
- `r1` and `r01` are two racks. They may well be, and merging them could stop a cluster's saves.

The placement module may not use `java.net`, and subnets, masks and ranges in two address families are easy to get wrong,
so a library reads them. Its defaults take `7` and `1.10` for addresses, which is switched off.
