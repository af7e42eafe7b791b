"""Game servers on HTTP. They are dutiful, but also repeat calls, send late copies and go silent."""

import asyncio
import base64
import hashlib
from collections import defaultdict
from dataclasses import dataclass
from typing import Any

from .lab import Lab, now, short, succeeded
from .terms import UPDATER, Json, in_tag, key_of, tag

AGAIN = ("UNKNOWN", "NOCONN", "UNAVAILABLE", "OVERLOADED", "RULES_UNMET")
PADDING = hashlib.shake_128().digest(6000)  # Makes states so alike that they travel as patches.
GRANTS = 1 << 24  # In a generation of epochs. No update takes the first.
OFFERED_AGAIN = 30 + 5  # Seconds within which a due object must be.
PAUSE = 0.15  # Between a player's visits, on average.


def b64(data: bytes) -> str:
    return base64.b64encode(data).decode()


def address(key: str) -> Json:
    return {"class": key[:3], "id": key[4:]}


@dataclass
class Held:
    key: str
    epoch: str
    version: int
    state: str
    letters: int

    def saved(self, part: Json, answer: Json) -> None:
        self.version, self.state = part["version"], tag(base64.b64decode(part["state"]))
        self.letters = answer.get("letters", 0)


class Games:
    def __init__(self, lab: Lab) -> None:
        self.lab = lab
        self.stopping = False
        self.keys: set[str] = set()
        self.minted: list[str] = []
        self.secrets: defaultdict[str, set[bytes]] = defaultdict(set)  # Of names to be erased.
        self._padded: set[str] = set()

    def state(self, parent: str) -> bytes:
        dice = self.lab.dice
        most = dice.choices([40, 9000, 200000], [970, 29, 1])[0]
        number, before = str(self.lab.fresh()), parent.split("<")[0]
        state = f"{number}<{before}|".encode() + dice.randbytes(dice.randrange(most))
        if dice.random() < (0.9 if before in self._padded else 0.04):
            self._padded.add(number)
            cut = dice.randrange(len(PADDING))
            state += PADDING[:cut] + dice.randbytes(8) + PADDING[cut + dice.choice([0, 8, 50]) :]
        return state

    def due(self) -> Json:
        """What a write says of its object's due time, once every host knows of those."""
        lab = self.lab
        if lab.dice.random() < 0.85 or (lab.older and len(lab.upgraded) < len(lab.hosts)):
            return {}
        ahead = lab.dice.choice([None, -60, 0.5, 3, 20, 9999])
        return {"dueAt": int(1000 * (now() + ahead)) if ahead else 0}

    def pick(self, cluster: str, kind: str | None = None) -> str:
        dice = self.lab.dice
        kind = kind or dice.choice(list(self.lab.classes))
        recent = [key for key in self.minted[-40:] if key[:3] == kind]
        throw = dice.random()
        if throw < 0.1 and recent:
            return dice.choice(recent)
        if throw < 0.16 and "erase" in self.lab.faults:
            name = f"era{int(now() / 10)}-{dice.randrange(4)}"
        elif throw < 0.3:
            name = f"hot{dice.randrange(3)}"
        elif throw < 0.55:
            name = f"g{dice.randrange(60)}"
        elif throw < 0.62:
            name = f"new{int(now() / 2) % 10000}"
        elif throw < 0.75:
            name = f"{cluster}-hot{dice.randrange(2)}"
        else:
            name = f"{cluster}-{dice.randrange(80)}"
        self.keys.add(f"{kind}/{name}")
        return f"{kind}/{name}"

    def play(self) -> list[asyncio.Task[Any]]:
        lab = self.lab
        self.stopping = False
        lab.spawn(self._shop())
        for host in lab.hosts:
            lab.spawn(self._poll_configuration(host))
        return [lab.spawn(self._server(cluster)) for cluster in lab.sizes for _ in range(3)]

    async def _server(self, cluster: str) -> None:
        lab = self.lab
        while not self.stopping:
            session = Session(self, cluster)
            if not await session.open():
                await asyncio.sleep(0.5)
                continue
            end = now() + lab.dice.expovariate(1 / 70)
            players = [lab.spawn(session.play()) for _ in range(3)]
            while not session.dead and not self.stopping and now() < end:
                await asyncio.sleep(0.1)
            if session.dead:
                continue
            if self.stopping:
                await asyncio.wait(players, timeout=3)
            if self.stopping or lab.dice.random() < 0.7:
                await session.close()
            else:  # A zombie, which works on unrenewed.
                session.mute = True
                await asyncio.wait(players, timeout=14)
                session.dead = True

    async def _shop(self) -> None:
        """The calls that need no session."""
        lab, dice = self.lab, self.lab.dice
        while not self.stopping:
            await lab.nap(0, PAUSE / 2)
            key = self.pick(lab.any_cluster())
            path = f"/v1/objects/{key}"
            if dice.random() < 0.25:
                name = f"P{lab.fresh()}"
                post = {"key": name, "issuedAt": int(now() * 1000), "body": b64(name.encode())}
                for _ in range(dice.choice([1, 1, 2])):
                    lab.spawn(self._post(key, post))
            elif dice.random() < 0.3 and "/era" not in key:
                for _ in range(dice.choice([1, 1, 3])):
                    lab.spawn(self._update(key))
            elif dice.random() < 0.8:
                lab.spawn(lab.call(lab.any_host(), "look", "GET", f"{path}/look", k=key))
            else:
                lab.spawn(lab.call(lab.any_host(), "show", "GET", f"{path}?state&placement", k=key))

    async def _post(self, key: str, post: Json) -> None:
        lab, path = self.lab, f"/v1/objects/{key}/letters"
        for _ in range(5):
            if self.stopping:
                return
            answer = await lab.call(lab.any_host(), "post", "POST", path, post, k=key)
            if answer.get("error") not in AGAIN and lab.dice.random() < 0.7:
                return
            await asyncio.sleep(lab.dice.choice([0, 0.1, 1, 6]))

    async def _update(self, key: str) -> None:
        """It is recorded as a write, under the epoch that its tag foretells."""
        lab, path = self.lab, f"/v1/objects/{key}"
        seen = await lab.call(lab.any_host(), "look", "GET", f"{path}/look", k=key)
        if not seen.get("tag"):
            return
        await asyncio.sleep(lab.dice.choice([0, 0, 0, 0.05, 1, 12]))
        epoch, version = in_tag(seen["tag"])
        body = {"tag": seen["tag"], "key": f"U{lab.fresh()}", "writer": UPDATER} | self.due()
        body["state"] = b64(self.state(seen["state"]))
        write = body | {"epoch": epoch + (1 if epoch % GRANTS else 2), "version": version + 1}
        for _ in range(5):
            host, sent = lab.any_host(), now()
            if self.stopping or host["cluster"] in lab.away:
                return
            answer = short(await lab.http(host, "POST", f"{path}/update", body))
            lab.note_call(host, "update", sent, write, answer, k=key)
            if answer.get("error") not in AGAIN and lab.dice.random() < 0.6:
                return
            await asyncio.sleep(lab.dice.choice([0, 0.1, 1, 6]))

    async def _poll_configuration(self, host: Json) -> None:
        lab = self.lab
        while not self.stopping:
            asked = now()
            active = succeeded(await lab.http(host, "GET", "/health", timeout=2))
            await lab.call(host, "config", "GET", "/v1/config", None, 2, activeAfter=asked * active)
            await lab.nap(0.5, 1.5)

    async def sweep(self) -> None:
        """Reads every object and its inbox."""
        lab = self.lab
        sessions = [Session(self, cluster) for cluster in lab.sizes]
        sessions = [each for each in sessions if await each.open()]
        lab.say("watch-dues")
        await asyncio.gather(*(each.watch_dues(kind) for each in sessions for kind in lab.classes))
        todo, unread, end = list(self.keys), set(self.keys), now() + 45

        async def read() -> None:
            while todo:
                key = todo.pop(0)
                session = next((s for s in sessions if s.cluster in key), lab.dice.choice(sessions))
                claim = {"request": session.request(), "ifOwned": "wait", "waitMs": 3000}
                claim["replaceOwn"] = True
                answer = await session.sure("activate", key, claim, 3, final=True)
                if "epoch" in answer:
                    grant = {"epoch": answer["epoch"]}
                    answer = await session.sure("inbox", key, grant, final=True)
                    await session.sure("release", key, grant, final=True)
                if answer.get("error") in (None, "NOT_FOUND", "LOST"):
                    unread.discard(key)
                elif now() < end:
                    await asyncio.sleep(1)
                    todo.append(key)

        await asyncio.wait([lab.spawn(read()) for _ in range(64)], timeout=70)
        lab.say("swept", left=len(unread))
        for session in sessions:
            await session.close()


class Session:
    def __init__(self, games: Games, cluster: str) -> None:
        self.games, self.lab, self.dice, self.cluster = games, games.lab, games.lab.dice, cluster
        self.id = self.prefix = ""
        self.dead = self.mute = False
        self.held: dict[str, str] = {}
        self.asking: set[str] = set()
        self._request = self._position = 0

    def request(self) -> int:
        self._request += 1
        return self._request

    def _heard(self, answer: Json) -> Json:
        self._position = max(self._position, int(answer.get("position", 0)))
        self.dead |= answer.get("error") == "SESSION_EXPIRED"
        return answer

    async def _call(self, op: str, method: str, path: str, *rest: Any, **more: Any) -> Json:
        host = self.lab.up(self.cluster)
        return self._heard(await self.lab.call(host, op, method, path, *rest, **more))

    async def open(self) -> bool:
        label = {"label": f"{self.cluster}-{self.lab.fresh()}"}
        answer = await self._call("open", "POST", "/v1/sessions", label, 3)
        if succeeded(answer):
            self.id, self.prefix = answer["session"], answer["mintPrefix"]
            self.lab.spawn(self._keep_renewing())
        return succeeded(answer)

    async def close(self) -> None:
        self.mute = True
        await self._call("close", "DELETE", f"/v1/sessions/{self.id}", s=self.id)
        self.dead = True

    async def _keep_renewing(self) -> None:
        while not self.dead:
            await self.lab.nap(0.7, 1.3)
            if not self.mute:
                self.lab.spawn(self._renew())

    async def _renew(self) -> None:
        lease = await self._call("renew", "POST", f"/v1/sessions/{self.id}/renew", s=self.id)
        for grant in lease.get("wanted", []) + lease.get("doubted", []):
            key = key_of(grant)
            if self.held.get(key) != grant["epoch"] and key not in self.asking:
                self.lab.spawn(self.once("release", key, {"epoch": grant["epoch"]}, stray=True))

    async def once(self, op: str, key: str, body: Json, timeout: float = 8, **marks: Any) -> Json:
        body = {"session": self.id, **body}
        if op in ("activate", "mint"):
            body.setdefault("position", str(self._position))
        if not marks and op != "prefetch" and self.dice.random() < 0.05:
            self.lab.spawn(self._late_copy(op, key, body, timeout))
        for part in body.get("writes", [{**address(key), **body}] if op == "write" else []):
            if part["id"].startswith("era") and len(raw := base64.b64decode(part["state"])) >= 20:
                self.games.secrets[key_of(part)].add(raw[:20])
        may_batch = op == "activate" and not body.get("withdraw")
        if may_batch and self.cluster not in self.lab.away and self.dice.random() < 0.08:
            return await self._as_batch(key, body, timeout, marks)
        path = {
            "mint": f"/v1/objects/{key[:3]}",
            "reserve": f"/v1/objects/{key[:3]}/reserve",
            "atomic": "/v1/write",
        }.get(op, f"/v1/objects/{key}/{op}")
        return await self._call(op, "POST", path, body, timeout, s=self.id, k=key, **marks)

    async def _late_copy(self, op: str, key: str, body: Json, timeout: float) -> None:
        await self.lab.nap(0, self.dice.choice([0, 0.002, 0.02, 0.3, 2, 8, 20]))
        if not self.games.stopping:
            await self.once(op, key, body, timeout, late=True)

    async def _as_batch(self, key: str, claim: Json, timeout: float, marks: Json) -> Json:
        batch = {**claim, "objects": [{**address(key), "request": claim["request"]}]}
        del batch["request"]
        host, sent = self.lab.up(self.cluster), now()
        answer = await self.lab.http(host, "POST", "/v1/activate", batch, timeout)
        answer = short(next(iter(answer["results"][0].values())) if "results" in answer else answer)
        marks = {"s": self.id, "k": key, "batch": True, **marks}
        self.lab.note_call(host, "activate", sent, claim, answer, **marks)
        return self._heard(answer)

    async def sure(
        self, op: str, key: str, body: Json, tries: int = 6, timeout: float = 8, **marks: Any
    ) -> Json:
        unknown = False
        for attempt in range(tries):
            answer = await self.once(op, key, body, timeout, **marks)
            unknown |= answer.get("error") == "UNKNOWN"
            if answer.get("error") not in AGAIN or self.dead:
                break
            await asyncio.sleep(0.04 * 2**attempt)
        return {"error": "UNKNOWN"} if unknown and "error" in answer else answer

    async def ask_for_dues(self, kind: str, wait_ms: int) -> None:
        body = {"session": self.id, "waitMs": wait_ms}
        await self._call("due", "POST", f"/v1/due/{kind}", body, s=self.id, kind=kind)

    async def watch_dues(self, kind: str) -> None:
        end = now() + OFFERED_AGAIN
        while now() < end:
            await self.ask_for_dues(kind, 1000)
            await asyncio.sleep(0.05)

    async def play(self) -> None:
        while not self.dead and not self.games.stopping:
            await self._visit()
            await self.lab.nap(0, PAUSE * 2)

    async def _acquire(self, kind: str | None = None) -> Held | None:
        games, dice, request = self.games, self.dice, self.request()
        claim: Json = {"request": request}
        if dice.random() < 0.1:
            op, key = (
                "mint",
                f"{kind or dice.choice(list(self.lab.classes))}/{self.prefix}{request}",
            )
            games.keys.add(key)
            if reserved := dice.random() < 0.4:
                await self.once("reserve", key, claim)
            games.minted.append(key)
            if reserved and dice.random() < 0.3:
                return None
            if dice.random() < 0.6:
                claim |= {"state": b64(games.state("")), **games.due()}
        else:
            op, key = "activate", games.pick(self.cluster, kind)
            if key in self.held or key in self.asking:
                return None
            mode = dice.choices(["fail", "wait", "take"], [68, 26, 6])[0]
            create = dice.random() < 0.85 and "~" not in key
            claim |= {"create": create, "ifOwned": mode, "replaceOwn": dice.random() < 0.5}
            if mode != "fail":
                waits = [100, 500, 2000] if mode == "wait" else [1000, 3000, 16000]
                claim["waitMs"] = dice.choice(waits)
        self.asking.add(key)
        try:
            patience = 8 + claim.get("waitMs", 0) / 1000
            answer = await self.sure(op, key, claim, dice.choice([1, 3, 3]), patience)
            if withdrawn := answer.get("error") == "UNKNOWN":
                answer = await self.sure("activate", key, {"request": request, "withdraw": True})
        finally:
            self.asking.discard(key)
        if "epoch" not in answer:
            return None
        if withdrawn:
            await self.sure("release", key, {"epoch": answer["epoch"]})
            return None
        self.held[key] = answer["epoch"]
        letters = answer.get("letters", 0)
        return Held(key, answer["epoch"], answer["version"], answer["state"], letters)

    def _write(self, held: Held, version: int, parent: str) -> Json:
        return {"epoch": held.epoch, "version": version, "state": b64(self.games.state(parent))}

    async def _next(self, held: Held) -> Json:
        """The next write, which may consume letters."""
        part = self._write(held, held.version + 1, held.state) | self.games.due()
        if held.letters and self.dice.random() < 0.7:
            inbox = (await self.once("inbox", held.key, {"epoch": held.epoch})).get("inbox", [])
            if some := [each["letter"] for each in inbox if self.dice.random() < 0.9][:60]:
                part["consume"] = some
        return part

    def _sending(self, part: Json) -> Json:
        dice = self.dice
        for _ in range(dice.choice([1, 1, 3]) if dice.random() < 0.35 else 0):
            letter = address(self.games.pick(self.lab.any_cluster()))
            letter["body"] = b64(b"L%d" % self.lab.fresh())
            if dice.random() < 1 / 3:
                letter["returnAfterMs"] = dice.choice([1, 50, 2000])
            part.setdefault("send", []).append(letter)
        return part

    async def _visit(self) -> None:
        dice = self.dice
        if dice.random() < 0.06:
            key = self.games.pick(self.cluster)
            await self.once("prefetch", key, {"create": dice.random() < 0.5 and "~" not in key})
            return
        if dice.random() < 0.02:
            await self.ask_for_dues(dice.choice(list(self.lab.classes)), dice.choice([0, 300]))
        if not (first := await self._acquire()):
            return
        mine = [first]
        try:
            if dice.random() < 0.35:
                more = [self._acquire(first.key[:3]) for _ in range(dice.choice([1, 2, 3, 7]))]
                mine += filter(None, await asyncio.gather(*more))
            sound = await self._use(mine)
            await asyncio.gather(*(self._leave(held, sound) for held in mine))
        finally:
            for held in mine:
                self.held.pop(held.key, None)

    async def _use(self, mine: list[Held]) -> bool:
        """Says whether it may go on writing."""
        dice = self.dice
        lingers = dice.random() < 0.006
        for _ in range(20 if lingers else dice.choice([0, 1, 1, 2, 3])):
            if lingers:
                await asyncio.sleep(0.6)
            throw, held = dice.random(), dice.choice(mine)
            if len(mine) > 1 and dice.random() < 0.75:
                some = dice.sample(mine, dice.randint(2, len(mine)))
                writes = [{**address(each.key), **await self._next(each)} for each in some]
                body = {"writes": writes}
                if throw < 0.06:  # Lets go while it is under way.
                    self.lab.spawn(self.once("atomic", some[0].key, body))
                    await self.lab.nap(0, 0.08)
                    return throw < 0.03
                answer = await self.sure("atomic", some[0].key, body, dice.choice([1, 6]))
                if succeeded(answer):
                    for each, part in zip(some, writes, strict=True):
                        each.saved(part, answer)
            elif throw < 0.2:
                answer = await self.sure("read", held.key, {"epoch": held.epoch})
            elif throw < 0.22:
                wrong = held.version + dice.choice([0, 3]) if held.version else 3
                await self.once("write", held.key, self._write(held, wrong, "x"), probe=True)
                continue
            else:  # Sometimes two rivals for one version.
                count = 2 if throw < 0.26 else 1
                rivals = [self._sending(await self._next(held)) for _ in range(count)]
                answers = await asyncio.gather(*(self.sure("write", held.key, p) for p in rivals))
                part, answer = max(zip(rivals, answers, strict=True), key=lambda p: succeeded(p[1]))
                if succeeded(answer):
                    held.saved(part, answer)
            if not succeeded(answer):
                return False
        return True

    async def _leave(self, held: Held, sound: bool) -> None:
        dice, key, grant = self.dice, held.key, {"epoch": held.epoch}
        throw = dice.random() if sound else 1
        left = False
        if throw < 0.3:
            last = {**self._sending(await self._next(held)), "release": True}
            left = succeeded(await self.sure("write", key, last))
        elif throw < (0.55 if "~" in key or "new" in key else 0.33):
            erase = "erase" in self.lab.faults and "~" in key and dice.random() < 0.5
            delete = {**grant, "version": held.version, "erase": erase}
            left = succeeded(await self.sure("delete", key, delete, 2))
        left = left or succeeded(await self.sure("release", key, grant))
        if left and dice.random() < 0.05:
            if dice.random() < 0.5:
                await self.once("read", key, grant, probe=True)
            else:
                stale = self._write(held, held.version + dice.choice([1, 2]), "x")
                await self.once("write", key, stale, probe=True)
