"""Faults of hosts and of clusters, and the runbooks that answer them."""

import asyncio
import json
import os
import shutil
from functools import partial
from pathlib import Path
from signal import SIGCONT, SIGKILL, SIGSTOP, SIGTERM
from typing import Any

from .lab import LOSSY, Ask, Heal, Lab, named, now, succeeded
from .terms import Json

SOLITARY = ["kill", "pause", "term", "slow"]  # Even in a cluster of one host.
NEED_A_SPARE = ["wipe", "rollback", "drain"]
LOCAL = [*SOLITARY, "cut", "oneway", "link", "lodge", *NEED_A_SPARE]
OF_SEVERAL = ["rack", "three"]
OF_A_RACK = ["stutter", "silent", "severed", "links"]
RETIREMENTS = ["retire", "darkretire", "offretire", "frozenretire", "midretire"]
WIDE = ["dark", "darkoneway", "freeze", "power", "classes", "rebuild", *RETIREMENTS]
DISASTERS = ["rebuild", *LOSSY]


def handed_over(status: Json) -> bool:
    return bool(status.get("settled")) and not any(
        status[field] for field in ("unfinished", "unprotected", "stranded")
    )


def _done_or_needless(answer: Json) -> bool:
    return answer.get("error") in (None, "INVALID")


class Faults:
    def __init__(self, lab: Lab, seconds: float) -> None:
        self.lab, self.dice = lab, lab.dice
        self.began, self.seconds = now(), seconds
        self.locks = {cluster: asyncio.Lock() for cluster in lab.sizes}

    async def storm(self) -> None:
        """Plays every fault of a cluster, in rounds, until its seconds are over. Ends healed."""
        lab = self.lab
        local = [lab.spawn(self._harm_hosts(cluster)) for cluster in lab.sizes]
        local += [lab.spawn(self._throttle())] if "throttle" in lab.faults else []
        local += [lab.spawn(self._crowd())] if "crowd" in lab.faults else []
        upgrade = lab.spawn(self._upgrade())
        menu = [fault for fault in lab.faults if fault in WIDE + LOSSY]
        while now() < self.began + self.seconds or not upgrade.done():
            # Disasters tend to come early, since they wait for all else to be mended.
            for fault in sorted(menu, key=lambda f: self.dice.random() - 0.6 * (f in DISASTERS)):
                await lab.nap(2, 7)
                of_three = fault in ("rebuild", "giveup")
                able = [name for name, size in lab.sizes.items() if size == 3 or not of_three]
                cluster = self.dice.choice(able)
                lab.say(fault, c=cluster, wide=True)
                await self._harm_cluster(fault, cluster)
                lab.say("over", c=cluster, wide=True)
            await asyncio.sleep(0.1)
        lab.calm.set()
        await asyncio.wait(local)

    async def _upgrade(self) -> None:
        """One host at a time, in any order, in about the first half of the storm."""
        lab = self.lab
        for host in self.dice.sample(lab.hosts, len(lab.hosts) if lab.older else 0):
            await lab.nap(0, self.seconds / len(lab.hosts) / 2)
            async with self.locks[host["cluster"]]:
                lab.say("upgrade", c=host["cluster"], h=host["name"])
                await lab.kill(host, how=self.dice.choice([SIGTERM, SIGKILL]))
                lab.upgraded.add(named(host))
                await lab.start(host)
        # What waits for the last host, such as the move into cells, meets faults too.
        await asyncio.sleep(self.seconds / 3 if lab.older else 0)

    async def _throttle(self) -> None:
        """Holds repairs back, so that the next fault finds them unfinished."""
        lab = self.lab

        def order(cluster: str, verb: str, **body: int) -> Ask:
            return lambda: lab.http(lab.up(cluster), "POST", f"/v1/repair/{verb}", body)

        while not lab.calm.is_set():
            cluster, rate = lab.any_cluster(), self.dice.choice([0, 1 << 16, 1 << 20])
            hold = (
                order(cluster, "throttle", bytesPerSecond=rate) if rate else order(cluster, "pause")
            )
            lab.say("throttle", c=cluster, rate=rate, done=succeeded(await hold()))
            await lab.until_calm(self.dice.uniform(5, 25))
            await lab.must("resume", order(cluster, "resume"), 90)
            await lab.must("throttle", order(cluster, "throttle", bytesPerSecond=1 << 25), 90)

    async def _crowd(self) -> None:
        """Takes the hosts' cores in spells, so that their loops rest between turns."""
        lab = self.lab
        while not lab.calm.is_set():
            count = self.dice.choice([1, 2]) * len(os.sched_getaffinity(0))
            lab.say("crowd", spinners=count)
            line = ["timeout", str(self.dice.randint(8, 25)), "sh", "-c", "while :; do :; done"]
            for spinner in [await asyncio.create_subprocess_exec(*line) for _ in range(count)]:
                await spinner.wait()
            await lab.until_calm(self.dice.uniform(3, 15))

    async def _whole(self, cluster: str, seconds: float) -> bool:
        lab, end = self.lab, now() + seconds
        while now() < end:
            repair = await lab.get(cluster, "/v1/repair", 2)
            if (
                "classes" in repair
                and not repair["replicasToCopy"]
                and all(each["conforming"] == each["shards"] for each in repair["classes"])
            ):
                hosts = lab.of(cluster) if lab.sizes[cluster] > 3 else []
                said = [await lab.get(cluster, f"/v1/safe-to-stop/{h['name']}", 2) for h in hosts]
                if all(each.get("safe") for each in said):
                    return True
            await asyncio.sleep(1)
        return False

    async def _harm_hosts(self, cluster: str) -> None:
        lab, hosts = self.lab, self.lab.of(cluster)
        if len(hosts) > 3:
            able, pause = LOCAL + OF_SEVERAL + OF_A_RACK, (1, 6)
        elif len(hosts) > 1:
            able, pause = [fault for fault in LOCAL if fault not in NEED_A_SPARE], (8, 22)
        else:
            able, pause = SOLITARY, (10, 120)
        menu = [fault for fault in lab.faults if fault in able]
        while menu:
            for fault in self.dice.sample(menu, len(menu)):
                await lab.until_calm(self.dice.uniform(*pause))
                async with self.locks[cluster]:
                    if lab.calm.is_set():
                        return
                    if fault in ("wipe", "rollback") and not await self._whole(cluster, 10):
                        continue
                    leader = (await lab.get(cluster, "/v1/cluster", 1)).get("leader")
                    host = self.dice.choice(hosts + [h for h in hosts if h["name"] == leader])
                    lab.say(fault, c=cluster, h=host["name"])
                    await self._harm_host(fault, host, [h for h in hosts if h is not host])
                    lab.say("over", c=cluster)

    async def _slow(self, host: Json, late: int, disk: int) -> None:
        how = {"lateMs": late, "diskMs": disk, "stallMs": 0, "everyMs": 1000, "speed": 1}
        await self.lab.http(host, "POST", "/v1/lab/slow", how)

    async def _harm_host(self, fault: str, host: Json, others: list[Json]) -> None:
        lab, dice, cluster = self.lab, self.dice, host["cluster"]
        rack = [host, *(each for each in others if each["rack"] == host["rack"])]
        if fault in OF_A_RACK:
            await self._harm_rack(fault, rack, [each for each in others if each not in rack])
        elif fault in OF_SEVERAL:
            struck = rack if fault == "rack" else [host, *dice.sample(others, 2)]
            for each in struck:
                lab.stall(each)
            await lab.unplug(*struck)
            await lab.nap(0, 8)
            await lab.start(*struck)
        elif fault == "kill":
            await lab.kill(host)
            await lab.nap(0, 5)
            await lab.start(host)
        elif fault == "term":
            await lab.kill(host, how=SIGTERM)
            await lab.start(host)
        elif fault == "drain":
            path = f"/v1/drains/{host['name']}"
            await lab.http(lab.up(cluster), "POST", path)
            await lab.nap(2, 6)
            await lab.persist(lambda: lab.http(lab.up(cluster), "DELETE", path), 20)
        elif (
            fault == "lodge"
        ):  # A backup's disk is late, so grants are lodged. A primary is unplugged.
            primary = dice.choice(others)
            await self._slow(host, 0, dice.choice([150, 400, 1000]))
            await lab.nap(0.2, 1)
            lab.stall(primary)
            await lab.nap(0, 0.2)
            await lab.unplug(primary)
            await self._slow(host, 0, 0)
            await lab.start(primary)
        elif fault == "pause":
            lab.send(SIGSTOP, host)
            await asyncio.sleep(dice.choice([0.5, 1.5, 4, 12]) * dice.uniform(0.5, 1))
            lab.send(SIGCONT, host)
        elif fault in ("cut", "oneway", "link"):
            far = [dice.choice(others)] if fault == "link" else others
            one, other = dice.sample([[named(host)], list(map(named, far))], 2)
            heal = await lab.cut(one, other, fault == "oneway")
            await lab.nap(1, 8)
            await heal()
        elif fault == "slow":
            await self._slow(host, *dice.choice([(0, 100), (200, 0), (30, 400)]))
            await lab.nap(0, 6)
            await self._slow(host, 0, 0)
        else:
            await self._replace_disk(host, fault == "rollback")

    async def _harm_rack(self, fault: str, rack: list[Json], rest: list[Json]) -> None:
        lab, dice = self.lab, self.dice
        if fault == "stutter":  # Stalls around the silence that a verdict takes. The last may stay.
            for _ in range(dice.randint(2, 8)):
                lab.send(SIGSTOP, *rack)
                await lab.nap(0.1, 1.5)
                lab.send(SIGCONT, *rack)
                await lab.nap(0.05, 1)
            if dice.random() < 0.5:
                await self._harm_rack("silent", rack, rest)
        elif fault == "silent":  # It refuses no connection, and comes back as from a power cut.
            for host in rack:
                lab.stall(host)
            lab.send(SIGSTOP, *rack)
            await lab.nap(1, 12)
            await lab.unplug(*rack)
            await lab.start(*rack)
        else:
            if fault == "links":
                rack, rest = (
                    dice.sample(rack, (len(rack) + 1) // 2),
                    dice.sample(rest, len(rest) // 3),
                )
            one, other = dice.sample([list(map(named, rack)), list(map(named, rest))], 2)
            heal = await lab.cut(one, other, dice.random() < 0.5)
            await lab.nap(1, 10)
            await heal()

    async def _snapshot(self, *hosts: Json) -> None:
        self.lab.send(SIGSTOP, *hosts)
        await asyncio.sleep(0.05)
        for host in hosts:
            line = ["cp", "-a", "--sparse=always", host["data"], host["data"] + ".old"]
            await (await asyncio.create_subprocess_exec(*line)).wait()
        self.lab.send(SIGCONT, *hosts)

    async def _replace_disk(self, host: Json, with_older: bool) -> None:
        lab, cluster, old = self.lab, host["cluster"], Path(host["data"] + ".old")
        if with_older:
            await self._snapshot(host)
            await lab.nap(3, 6)
            if not await self._whole(cluster, 15):
                shutil.rmtree(old)
                lab.say("skipped", f="rollback")
                return
        lab.tamper(1)
        await lab.kill(host)
        shutil.rmtree(host["data"])
        if with_older:
            old.rename(host["data"])
        await lab.start(host)
        await lab.nap(3, 4)
        await self._whole(cluster, 30)
        lab.tamper(-1)

    def _others(self, cluster: str) -> list[str]:
        return [name for name in self.lab.sizes if name != cluster]

    async def _configure(
        self, via: str, verb: str, body: Json, timeout: float = 15, **more: Any
    ) -> Json:
        path = "/v1/classes" if verb == "classes" else f"/v1/config/{verb}"
        host = self.lab.up(via)
        return await self.lab.call(host, "change", "POST", path, body, timeout, verb=verb, **more)

    async def _change(self, verb: str, cluster: str, seconds: float, **options: bool) -> None:
        lab, end = self.lab, now() + seconds
        while now() < end:
            via = self.dice.choice(self._others(cluster))
            answer = await self._configure(via, verb, {"clusters": [cluster], **options})
            done = succeeded(answer)
            if not done and (joined := (await lab.get(via, "/v1/config")).get("clusters")):
                done = (cluster in joined) == (verb == "add")
            if done:
                lab.say(f"{verb}-done", c=cluster, v=answer.get("version"))
                return
            await asyncio.sleep(0.7)
        lab.say("STUCK" if verb == "add" else "retire-refused", c=cluster, a=answer)

    async def _darken(self, cluster: str, switch_off: bool) -> Heal:
        if not switch_off:
            return await self.lab.cut([cluster], self._others(cluster))
        await self.lab.kill(*self.lab.of(cluster))
        return partial(self.lab.start, *self.lab.of(cluster))

    async def _harm_cluster(self, fault: str, cluster: str) -> None:
        lab, dice, rest = self.lab, self.dice, self._others(cluster)
        if fault in ("dark", "darkoneway"):
            one, other = dice.sample([[cluster], dice.choice([rest, rest[:1]])], 2)
            heal = await lab.cut(one, other, fault == "darkoneway")
            await lab.nap(2, 12)
            await heal()
        elif fault == "classes":
            rules = ["at most 1 per rack", f"freedisk > {dice.randint(1, 99)}MiB"]
            changed = {**lab.classes["inv"], "rules": rules}
            if now() - self.began > self.seconds * 0.4:
                changed["survive"] = "cluster"
            await self._configure(cluster, "classes", {"classes": {"inv": changed}})
        elif fault == "retire":
            await self._change("retire", cluster, 45)
            await lab.nap(0, 4)
        else:
            async with self.locks[cluster]:
                if fault in DISASTERS:
                    await self._disaster(fault, cluster)
                else:
                    await self._outage(fault, cluster)
        if fault in RETIREMENTS:
            await lab.nap(0, 6)
            await self._change("add", cluster, 90)

    async def _outage(self, fault: str, cluster: str) -> None:
        lab, hosts = self.lab, self.lab.of(cluster)
        if fault == "power":
            for host in self.dice.sample(hosts, len(hosts)):
                lab.stall(host)
                await asyncio.sleep(self.dice.choice([0.001, 0.02, 0.1]))
            await lab.unplug(*hosts)
            await lab.start(*hosts)
        elif fault in ("freeze", "frozenretire"):
            lab.send(SIGSTOP, *hosts)
            if fault == "frozenretire":
                await self._change("retire", cluster, 25, strand=True)
            await lab.nap(2, 14)
            lab.send(SIGCONT, *hosts)
        else:
            if fault == "midretire":
                await self._change("retire", cluster, 45)
                await lab.nap(0, 2)
            heal = await self._darken(cluster, fault == "offretire")
            await lab.nap(0, 3)
            if fault != "midretire":
                await self._change("retire", cluster, 25, strand=True)
            await lab.nap(5, 16)
            lab.say("back", c=cluster)
            await heal()

    async def _disaster(self, fault: str, cluster: str) -> None:
        """The runbooks of docs/recovery.md, with every word true, and one loss at a time."""
        lab, hosts = self.lab, self.dice.sample(self.lab.of(cluster), self.lab.sizes[cluster])
        status = partial(lab.get, self._others(cluster)[0], "/v1/config/status")
        ready = await lab.persist(
            status, 45, lambda a: a.get("settled") if fault == "rebuild" else handed_over(a)
        )
        if not ready or (len(hosts) > 1 and not await self._whole(cluster, 30)):
            lab.say("skipped", f=fault)
            return
        lab.tamper(1)
        began = now()
        if fault == "abandon":
            await self._abandon(cluster)
        elif fault == "putback":
            await self._put_back(cluster, hosts)
        else:
            await self._rebuild(cluster, hosts[0], hosts[1:], stale=fault == "giveup")
        lab.note(op="disaster", f=fault, c=cluster, t0=began, t1=now())
        lab.tamper(-1)

    async def _abandon(self, cluster: str) -> None:
        async def abandon() -> Json:
            via = self.dice.choice(self._others(cluster))
            return await self._configure(via, "abandon", {"cluster": cluster})

        heal = await self._darken(cluster, self.dice.random() < 0.5)
        await self._change("retire", cluster, 45, strand=True)
        await self.lab.must("abandon", abandon, 90, _done_or_needless)
        await heal()
        await self.lab.nap(0, 4)
        await self._change("add", cluster, 90)

    async def _put_back(self, cluster: str, hosts: list[Json]) -> None:
        lab = self.lab
        await self._snapshot(*hosts)
        await lab.nap(1, 8)
        lab.away.add(cluster)
        await lab.kill(*hosts)
        for host in hosts:
            shutil.rmtree(host["data"])
            Path(host["data"] + ".old").rename(host["data"])
        await lab.start(*hosts)
        await self._recover(hosts[0], "--put-back")
        await self._give_up(cluster)
        lab.away.discard(cluster)

    async def _rebuild(self, cluster: str, survivor: Json, lost: list[Json], stale: bool) -> None:
        lab = self.lab
        if stale:
            await lab.kill(survivor)
            await lab.nap(0, 3)
        for host in lost:
            lab.stall(host)
            await asyncio.sleep(self.dice.choice([0, 0.02, 0.1]))
        await lab.kill(*lost)
        if stale:
            await lab.start(survivor)
        await asyncio.sleep(2)
        words = ["--rebuild", "--lose", ",".join(host["name"] for host in lost), "--switched-off"]
        lab.say("rebuilding", c=cluster)
        await self._recover(survivor, *words, *([] if stale else ["--unchanged"]))
        for host in lost:
            shutil.rmtree(host["data"])
            file = Path(host["data"]).with_name("host.json")
            settings = json.loads(file.read_text())
            settings["join"] = sorted({survivor["address"], *settings["join"]})
            file.write_text(json.dumps(settings))
        if named(survivor) in lab.upgraded:  # Its cluster now refuses older hosts.
            lab.upgraded.update(map(named, lost))
        await lab.start(*lost)
        if stale:
            await self._give_up(cluster)
        if not await self._whole(cluster, 70):
            _, status = await lab.cli("status", "--host", survivor["http"])
            lab.say("STUCK", step="whole after a rebuild", a=status)

    async def _recover(self, host: Json, *words: str) -> None:
        async def recover() -> Json:
            status, said = await self.lab.cli("cluster", "recover", *words, "--host", host["http"])
            self.lab.say("recover", words=words, rc=status, out=said[-400:])
            return {"error": said} if status else {}

        await self.lab.must("recover", recover)

    async def _give_up(self, cluster: str) -> None:
        async def layout() -> Json:
            clusters = (await self.lab.get(cluster, "/v1/status")).get("clusters", [])
            return next((c.get("layout") or {} for c in clusters if c["name"] == cluster), {})

        def counted(shards: Json) -> bool:
            lost = shards.get("lostShards")
            return bool(lost) and shards["unavailableShards"] in (0, lost)

        if await self.lab.persist(layout, 40, counted):
            await asyncio.sleep(2)
            body = {"cluster": cluster, "force": True}
            give_up = partial(self._configure, cluster, "give-up", body, 30)
            await self.lab.must("give-up", give_up, 60, _done_or_needless)
