"""What the conformance suite cannot ask of a client, against hosts that grant whatever is asked."""

import asyncio
import contextlib
import socket
import sys
import threading
import time
import unittest
from concurrent.futures import ThreadPoolExecutor
from unittest import mock

import client_pb2 as wire

from clock import lease_clock
from home import Home
from link import Link
from tenure import Tenure, TenureError


class FakeHost:
    def __init__(self) -> None:
        self.address = ""
        self.origin = wire.Origin(group="prod", cluster="eu")
        self.routes = wire.Routes()
        self.silent = False
        self.blank = False  # It has yet to join its cluster.
        self.slow: dict[str, float] = {}  # Seconds that the answer to each kind of call takes.
        self.expired: set[int] = set()
        self.deleted = asyncio.Event()
        self.delete_refusals: list[wire.Failure] = []
        self.calls: list[wire.Request] = []  # All but pings.
        self.writers: list[asyncio.StreamWriter] = []
        self._dead: list[asyncio.StreamWriter] = []

    def count(self, kind: str) -> int:
        return sum(call.WhichOneof("call") == kind for call in self.calls)

    def hang_up(self) -> None:
        for writer in *self.writers, *self._dead:
            writer.close()

    def move_away(self) -> None:
        """Its present connections are neither answered nor reset. New ones reach it."""
        self.writers, self._dead = [], [*self._dead, *self.writers]
        self.calls.clear()

    async def serve(self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        self.writers.append(writer)
        with contextlib.suppress(OSError, EOFError, asyncio.CancelledError):
            await reader.readexactly(4)
            while True:
                length = int.from_bytes(await reader.readexactly(4), "big")
                request = wire.Request.FromString(await reader.readexactly(length))
                if writer in self._dead:
                    continue
                if request.WhichOneof("call"):
                    self.calls.append(request)
                if not self.silent:
                    body = self._answer(request).SerializeToString()
                    framed = len(body).to_bytes(4, "big") + body
                    if delay := self.slow.get(request.WhichOneof("call") or ""):
                        asyncio.get_running_loop().call_later(delay, writer.write, framed)
                    else:
                        writer.write(framed)

    def _answer(self, request: wire.Request) -> wire.Response:
        match request.WhichOneof("call"):
            case kind if kind and self.blank:
                return wire.Response(id=request.id, failure=wire.Failure(code=wire.UNAVAILABLE))
            case "open_session" | "renew":
                lease = wire.Lease(session=1, ttl_ms=60_000, mint_prefix="~prod-1-")
                return wire.Response(id=request.id, lease=lease)
            case "write" if request.write.hold.session in self.expired:
                return wire.Response(id=request.id, failure=wire.Failure(code=wire.SESSION_EXPIRED))
            case "activate" if request.activate.withdraw and self.expired:
                return wire.Response(id=request.id, failure=wire.Failure(code=wire.SESSION_EXPIRED))
            case "delete" if self.delete_refusals:
                return wire.Response(id=request.id, failure=self.delete_refusals.pop())
            case "delete":
                self.deleted.set()
            case "activate" | "mint":
                return wire.Response(id=request.id, grant=wire.Grant(epoch=1))
            case "routes":
                return wire.Response(id=request.id, routes=self.routes)
        return wire.Response(id=request.id, done=wire.Empty(), origin=self.origin)


def cancel_the_clients_tasks() -> bool:
    """As `asyncio.run` does at its end. The test's own task and the fake hosts' must go on."""
    others = asyncio.all_tasks() - {asyncio.current_task()}
    tasks = [task for task in others if "FakeHost" not in repr(task.get_coro())]
    for task in tasks:
        task.cancel()
    return bool(tasks)


class ClientTest(unittest.IsolatedAsyncioTestCase):
    async def asyncSetUp(self) -> None:
        self.hosts = [FakeHost() for _ in range(3)]
        for host in self.hosts:
            server = await asyncio.start_server(host.serve, "127.0.0.1", 0)
            host.address = f"127.0.0.1:{server.sockets[0].getsockname()[1]}"
            self.addCleanup(server.close)
            self.addCleanup(host.hang_up)
        self.seeds = [host.address for host in self.hosts]

    def route_to(self, primary: FakeHost) -> None:
        for host in self.hosts:
            host.routes = wire.Routes(hosts=self.seeds)
            host.routes.classes.add(class_name="c", primaries=[self.hosts.index(primary)])

    async def test_a_stranger_that_takes_over_an_address_is_sent_no_call(self) -> None:
        stranger = self.hosts[0]
        self.route_to(stranger)
        async with Tenure(*self.seeds) as tenure:
            owned = await tenure.activate("c", "p")
            while not stranger.count("write"):
                await owned.write(b"sword")
            stranger.origin.group = "test"
            stranger.hang_up()
            stranger.calls.clear()
            for _ in range(20):
                await owned.write(b"shield")
        self.assertEqual(stranger.calls, [])

    async def test_saves_go_on_each_time_that_a_firewall_forgets_the_connections(self) -> None:
        self.route_to(self.hosts[0])
        async with Tenure(*self.seeds, timeout=4) as tenure:
            owned = await tenure.activate("c", "p")
            for _ in range(4):
                for host in self.hosts:
                    host.move_away()
                await owned.write(b"sword")
                self.assertGreater(sum(host.count("write") for host in self.hosts), 0)

    async def test_most_of_the_seeds_say_which_cluster_is_meant(self) -> None:
        self.hosts[0].origin.cluster = "us"
        for _ in range(20):
            async with Tenure(*self.seeds):
                pass
        self.assertEqual(self.hosts[0].calls, [])

    async def test_a_stranger_is_not_believed_while_the_other_seeds_are_silent(self) -> None:
        stranger, *ours = self.hosts
        stranger.origin.group = "test"
        for host in ours:
            host.silent = True
        tenure = Tenure(*self.seeds, timeout=5)
        with self.assertRaisesRegex(TenureError, "name the group"):
            await tenure.activate("c", "p")
        for host in ours:
            host.silent = False
            host.hang_up()
        async with tenure:
            self.assertEqual(stranger.calls, [])

    async def test_strangers_do_not_outvote_the_group_that_is_named(self) -> None:
        for stranger in self.hosts[1:]:
            stranger.origin.group = "test"
        async with Tenure(*self.seeds, group="prod"):
            self.assertEqual(self.hosts[1].calls + self.hosts[2].calls, [])

    async def test_no_renewal_goes_to_a_host_that_owes_an_answer(self) -> None:
        async with Tenure(*self.seeds) as tenure:
            silent = next(host for host in self.hosts if host.count("open_session"))
            silent.silent = True
            renew = wire.Request(renew=wire.SessionRef(session=1))
            for _ in range(30):
                await tenure._hosts.call(renew, None, 0.2)
            silent.silent = False
        self.assertLessEqual(silent.count("renew"), 1)

    async def test_with_no_new_connection_to_be_had_a_renewal_takes_an_old_one(self) -> None:
        self.route_to(self.hosts[0])
        async with Tenure(*self.seeds) as tenure:
            owned = await tenure.activate("c", "p")
            await owned.write(b"sword")
            with mock.patch("asyncio.open_connection", side_effect=OSError("no route")):
                for link in tenure._hosts._session_links.values():
                    link.close()
                await owned.write(b"shield")
                renew = wire.Request(renew=wire.SessionRef(session=1))
                self.assertTrue((await tenure._hosts.call(renew, None, 30)).HasField("lease"))

    async def test_slow_answers_count_and_the_next_call_is_not_repeated_so_soon(self) -> None:
        host = self.hosts[0]
        host.slow = dict.fromkeys(["open_session", "activate", "write"], 4.2)
        async with Tenure(host.address, timeout=60) as tenure:
            owned = await tenure.activate("c", "p")
            await owned.write(b"sword")
        self.assertEqual(host.count("write"), 1)

    async def test_a_call_that_finds_its_session_expired_ends_it(self) -> None:
        host = self.hosts[0]
        async with Tenure(host.address) as tenure:
            ann, bob = await tenure.activate("c", "ann"), await tenure.activate("c", "bob")
            host.expired.add(1)
            with self.assertRaisesRegex(TenureError, "SESSION_EXPIRED"):
                await ann.write(b"sword")
            self.assertFalse(bob.is_owned())
            await tenure.activate("c", "cy")
            self.assertEqual(host.count("open_session"), 2)

    async def test_it_connects_while_the_games_threads_are_all_busy(self) -> None:
        loop = asyncio.get_running_loop()
        loop.set_default_executor(ThreadPoolExecutor(1))
        done = threading.Event()
        busy = loop.run_in_executor(None, done.wait)
        try:
            async with Tenure(self.seeds[0].replace("127.0.0.1", "localhost")):
                self.assertEqual(self.hosts[0].count("open_session"), 1)
        finally:
            done.set()
            await busy

    async def test_a_slow_resolver_is_waited_for(self) -> None:
        resolve = socket.getaddrinfo

        def slowly(host: str, port: str, *rest: int) -> object:
            time.sleep(1.2 if host == "eu.example" else 0)
            return resolve("127.0.0.1", port, *rest)

        with mock.patch("socket.getaddrinfo", slowly):
            async with Tenure(self.seeds[0].replace("127.0.0.1", "eu.example"), group="prod"):
                self.assertEqual(self.hosts[0].count("open_session"), 1)

    async def test_one_sick_address_of_a_name_keeps_no_client_out(self) -> None:
        sick, sound = self.hosts[:2]
        ports = [int(host.address.partition(":")[2]) for host in (sick, sound)]
        found = [(socket.AF_INET, socket.SOCK_STREAM, 0, "", ("127.0.0.1", port)) for port in ports]
        for sick.silent, sick.blank in (True, False), (False, True):
            with mock.patch("socket.getaddrinfo", return_value=found):
                async with Tenure("eu.example:7400", group="prod", timeout=60) as tenure:
                    await tenure.activate("c", "p")
            self.assertEqual(sound.count("activate"), 1)
            sound.calls.clear()

    async def test_each_dial_goes_to_another_address_though_the_resolver_turns_them(self) -> None:
        ports = [int(host.address.partition(":")[2]) for host in self.hosts[:2]]
        found = [(socket.AF_INET, socket.SOCK_STREAM, 0, "", ("127.0.0.1", port)) for port in ports]
        link = Link("eu.example:7400", None, Home([]), print)
        reached = []
        with mock.patch("socket.getaddrinfo", side_effect=[found, found[::-1]]):
            for _ in ports:
                _, writer = await link._connect()
                reached.append(writer.get_extra_info("peername")[1])
                writer.close()
        self.assertEqual(reached, ports)

    async def test_a_wait_that_is_repeated_asks_only_for_what_is_left(self) -> None:
        host = self.hosts[0]
        async with Tenure(host.address) as tenure:
            host.slow["activate"] = 3600
            waiting = asyncio.create_task(tenure.activate("c", "p", wire.WAIT, wait=60))
            while not host.count("activate"):
                await asyncio.sleep(0.01)
            await asyncio.sleep(0.5)
            host.slow.clear()
            host.hang_up()
            await waiting
        last = [call for call in host.calls if call.HasField("activate")][-1]
        self.assertIn(last.activate.wait_ms, range(1, 59_501))

    async def test_a_call_goes_round_a_primary_that_is_silent(self) -> None:
        self.route_to(self.hosts[0])
        async with Tenure(*self.seeds) as tenure:
            owned = await tenure.activate("c", "p")
            while not self.hosts[0].count("write"):
                await owned.write(b"sword")
            self.hosts[0].silent = True
            await owned.write(b"shield")
            self.hosts[0].silent = False
        self.assertEqual(owned.state, b"shield")

    async def test_a_connection_that_stays_silent_is_dialled_again(self) -> None:
        primary = self.hosts[0]
        self.route_to(primary)
        async with Tenure(*self.seeds) as tenure:
            owned = await tenure.activate("c", "p")
            while not primary.count("write"):
                await owned.write(b"sword")
            primary.move_away()
            with mock.patch("link.GIVE_UP_SECONDS", 1):
                async with asyncio.timeout(60):
                    while not primary.count("write"):
                        await owned.write(b"shield")
                        await asyncio.sleep(0.1)

    async def test_no_call_is_written_to_a_connection_that_has_been_closed(self) -> None:
        """Over TLS that raises."""
        write = asyncio.StreamWriter.write
        late: list[bytes] = []

        def note_late(writer: asyncio.StreamWriter, data: bytes) -> None:
            if writer.is_closing() and not any(writer in host.writers for host in self.hosts):
                late.append(data)
            write(writer, data)

        async with Tenure(*self.seeds) as tenure:
            with mock.patch.object(asyncio.StreamWriter, "write", note_late):
                for round in range(5):
                    claims = []
                    for turn in range(100):
                        claims.append(asyncio.create_task(tenure.activate("c", f"{round}.{turn}")))
                        await asyncio.sleep(0)
                        if turn == 50:
                            for host in self.hosts:
                                host.hang_up()
                    await asyncio.gather(*claims)
        self.assertEqual(late, [])

    async def test_callers_that_wait_for_a_session_share_one_timeout(self) -> None:
        for host in self.hosts:
            host.silent = True
        tenure = Tenure(*self.seeds, timeout=0.5)
        logins = [asyncio.create_task(tenure.activate("c", f"p{n}")) for n in range(100)]
        _, open_still = await asyncio.wait(logins, timeout=20)
        self.assertEqual(len(open_still), 0)
        self.assertTrue(all(isinstance(each.exception(), TenureError) for each in logins))
        await tenure.__aexit__()

    async def test_a_state_that_fits_no_frame_is_refused_and_not_sent(self) -> None:
        async with Tenure(*self.seeds) as tenure:
            owned = await tenure.activate("c", "p")
            with self.assertRaisesRegex(TenureError, "TOO_LARGE"):
                await owned.write(bytes(5 << 20))
            await owned.write(b"sword")
        self.assertEqual(sum(host.count("write") for host in self.hosts), 1)

    async def test_none_is_not_saved_as_an_empty_state(self) -> None:
        async with Tenure(self.seeds[0]) as tenure:
            owned = await tenure.activate("c", "p")
            for write in owned.write, owned.write_and_release:
                with self.assertRaises(TypeError):
                    await write(None)  # type: ignore[arg-type]
            self.assertTrue(owned.is_owned())
        self.assertEqual(self.hosts[0].count("write"), 0)

    async def test_a_wait_of_nothing_is_not_sent_as_the_longest(self) -> None:
        async with Tenure(*self.seeds) as tenure:
            await tenure.activate("c", "p", wire.WAIT, wait=0)
        calls = [call for host in self.hosts for call in host.calls if call.HasField("activate")]
        self.assertEqual(calls[0].activate.wait_ms, 1)

    async def test_an_activation_ends_at_whichever_turn_it_is_cancelled(self) -> None:
        async with Tenure(*self.seeds) as tenure:
            for turns in range(30):
                claim = asyncio.create_task(tenure.activate("c", f"p{turns}"))
                for _ in range(turns):
                    await asyncio.sleep(0)
                if claim.cancel():
                    await asyncio.wait([claim])
                    self.assertTrue(claim.cancelled())

    async def test_an_owner_whose_write_is_unknown_still_has_its_time_to_save(self) -> None:
        async with Tenure(*self.seeds) as tenure:
            owned = await tenure.activate("c", "p")
            owned._slot.unattended = True
            wanted = wire.Tenancy(class_name="c", id="p", epoch=owned.epoch)
            now = lease_clock()
            for later, held in (0, True), (1.9, True), (2.1, False):
                with mock.patch("session.lease_clock", return_value=now + later):
                    owned._session.note_wanted(wanted)
                    self.assertEqual(owned.is_owned(), held)
            self.assertTrue(owned.wanted.is_set())

    async def test_no_release_overtakes_the_last_save(self) -> None:
        host = self.hosts[0]
        for unknown in False, True:
            with self.subTest(unknown=unknown):
                async with Tenure(host.address) as tenure:
                    owned = await tenure.activate("c", "p")
                    if unknown:
                        owned._unsettled = wire.Write(hold=owned._hold, version=1, state=b"sword")
                    async with owned._turn:  # As an earlier call does.
                        leave = asyncio.gather(owned.write_and_release(b"last"), owned.release())
                        await asyncio.sleep(0)
                    await leave
                    self.assertEqual((owned.state, owned.is_owned()), (b"last", False))

    async def test_a_cancelled_mint_is_deleted_though_the_client_closes_at_once(self) -> None:
        host = self.hosts[0]
        host.slow["mint"] = 1
        async with Tenure(host.address) as tenure:
            mint = asyncio.create_task(tenure.mint("c"))
            while not host.count("mint"):
                await asyncio.wait([mint], timeout=0.01)
            mint.cancel()
        kinds = [call.WhichOneof("call") for call in host.calls]
        self.assertIn("delete", kinds[: kinds.index("close_session")])

    async def test_even_if_the_game_cancels_every_task(self) -> None:
        host = self.hosts[0]
        host.slow["mint"] = 1
        async with Tenure(host.address) as tenure:
            before = asyncio.all_tasks()  # The host's must go on.
            mint = asyncio.create_task(tenure.mint("c"))
            await asyncio.sleep(0)
            started = asyncio.all_tasks() - before
            while not host.count("mint"):
                await asyncio.wait([mint], timeout=0.01)
            for task in started:
                task.cancel()
            await asyncio.wait([mint])
        kinds = [call.WhichOneof("call") for call in host.calls]
        self.assertIn("delete", kinds[: kinds.index("close_session")])

    async def test_or_does_so_after_it_has_cancelled_the_mint(self) -> None:
        host = self.hosts[0]
        host.slow["mint"] = 3600
        for session_ends in False, True:
            for turns in range(8):
                host.calls.clear()
                host.deleted.clear()
                host.expired = {1} if session_ends else set()
                async with Tenure(host.address) as tenure:
                    mint = asyncio.create_task(tenure.mint("c"))
                    while not host.count("mint"):
                        await asyncio.wait([mint], timeout=0.01)
                    mint.cancel()
                    for _ in range(turns):
                        await asyncio.sleep(0)
                    cancel_the_clients_tasks()
                self.assertTrue(host.deleted.is_set(), (session_ends, turns))

    async def test_so_it_is_if_its_session_ends(self) -> None:
        host = self.hosts[0]
        host.slow["mint"] = 1
        async with Tenure(host.address) as tenure, asyncio.timeout(10):
            mint = asyncio.create_task(tenure.mint("c"))
            while not host.count("mint"):
                await asyncio.wait([mint], timeout=0.01)
            host.expired.add(1)
            mint.cancel()
            await host.deleted.wait()
        self.assertEqual(host.count("open_session"), 2)

    async def test_and_if_the_next_is_long_in_coming(self) -> None:
        host = self.hosts[0]
        host.slow["mint"] = 3600
        async with Tenure(host.address, timeout=2) as tenure, asyncio.timeout(30):
            mint = asyncio.create_task(tenure.mint("c"))
            while not host.count("mint"):
                await asyncio.wait([mint], timeout=0.01)
            host.expired.add(1)
            host.slow["open_session"] = 3600
            mint.cancel()
            await asyncio.sleep(3)
            self.assertFalse(host.deleted.is_set())
            host.slow.clear()
            await host.deleted.wait()

    async def test_and_if_that_one_ends_during_the_delete(self) -> None:
        host = self.hosts[0]
        host.slow["mint"] = 3600
        host.delete_refusals.append(wire.Failure(code=wire.SESSION_EXPIRED))
        async with Tenure(host.address) as tenure:
            mint = asyncio.create_task(tenure.mint("c"))
            while not host.count("mint"):
                await asyncio.wait([mint], timeout=0.01)
            host.expired.add(1)
            mint.cancel()
        self.assertTrue(host.deleted.is_set())

    async def test_a_release_ends_though_the_game_cancels_every_task(self) -> None:
        host = self.hosts[0]
        for session_ends in False, True:
            async with Tenure(host.address) as tenure, asyncio.timeout(30):
                owned, other = await tenure.activate("c", "p"), await tenure.activate("c", "q")
                host.calls.clear()
                host.slow["release"] = 3600
                release = asyncio.create_task(owned.release())
                while not host.count("release"):
                    await asyncio.wait([release], timeout=0.01)
                if session_ends:
                    host.expired.add(1)
                    with self.assertRaisesRegex(TenureError, "SESSION_EXPIRED"):
                        await other.write(b"sword")
                host.slow.clear()
                cancel_the_clients_tasks()
                await owned.release()

    async def test_a_game_can_cancel_tasks_until_none_is_left(self) -> None:
        host = self.hosts[0]
        host.slow["mint"] = 3600
        async with Tenure(host.address) as tenure, asyncio.timeout(30):
            mint = asyncio.create_task(tenure.mint("c"))
            while not host.count("mint"):
                await asyncio.wait([mint], timeout=0.01)
            while cancel_the_clients_tasks():
                await asyncio.sleep(0)

    async def test_a_closed_client_opens_no_session(self) -> None:
        host = self.hosts[0]
        async with Tenure(host.address) as tenure:
            pass
        self.assertFalse(await tenure.prefetch("c", "p"))
        with self.assertRaisesRegex(TenureError, "closed"):
            await tenure.activate("c", "p")
        with self.assertRaisesRegex(TenureError, "closed"):
            await tenure.mint("c")
        self.assertEqual(host.count("open_session"), 1)
        async with tenure:
            await tenure.activate("c", "p")

    async def test_a_call_that_waits_for_a_session_is_told_of_the_close(self) -> None:
        host = self.hosts[0]
        host.slow["open_session"] = 3600
        tenure = Tenure(host.address, timeout=60)
        login = asyncio.create_task(tenure.activate("c", "p"))
        while not host.count("open_session"):
            await asyncio.sleep(0.01)
        await tenure.__aexit__()
        await asyncio.wait([login])
        self.assertFalse(login.cancelled())
        self.assertRegex(str(login.exception()), "closed")

    async def test_a_write_or_read_that_is_cancelled_lets_the_object_go(self) -> None:
        host = self.hosts[0]
        host.slow = dict.fromkeys(["write", "read"], 3600)
        async with Tenure(host.address, timeout=60) as tenure:
            for kind in host.slow:
                owned = await tenure.activate("c", kind)
                call = asyncio.create_task(owned.write(b"a") if kind == "write" else owned.read())
                while not host.count(kind):
                    await asyncio.sleep(0.01)
                call.cancel()
                with self.assertRaisesRegex(TenureError, "STALE_EPOCH"):
                    await owned.write(b"another state for the same version")
                await owned._slot.vacated.wait()
                self.assertIn(kind, [each.release.id for each in host.calls])

    @unittest.skipUnless(sys.platform == "linux", "only Linux has a boot clock")
    async def test_a_lease_runs_out_while_the_machine_is_suspended(self) -> None:
        async with Tenure(*self.seeds) as tenure:
            owned = await tenure.activate("c", "p")
            with mock.patch("time.time", return_value=time.time() + 61):
                self.assertTrue(owned.is_owned())
            woken = time.clock_gettime(time.CLOCK_BOOTTIME) + 61
            with mock.patch("time.clock_gettime", return_value=woken):
                self.assertFalse(owned.is_owned())


if __name__ == "__main__":
    unittest.main()
