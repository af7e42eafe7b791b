# Minted ids name their group

At first a minted id was its session and request number, and a session id was its seat and log
position. Writing `import` showed the flaw: a backup restored into a new group has ids that name
seats of the old one. The new group would look for them at the wrong first home, and sooner or later
mint the same id again.

| Option | Why not |
|---|---|
| Rename on import | Inventories refer to their escrows by id |
| Put a few bits of the group in the session id | About 15 bits were free, so one restore in 32,768 would collide |
| **Put 32 bits of the group in the id** | Chosen. Ids grow by 8 characters |

An id that another group minted is then an ordinary name, kept in the directory. Clients take the
prefix from their lease, so they need not know the format.
