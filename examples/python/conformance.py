"""Puts the client under the conformance suite, by the line protocol of docs/wire.md."""

import asyncio
import os
import sys

import client_pb2 as wire

from tenure import Owned, Tenure, TenureError

IF_OWNED = {"fail": wire.FAIL, "wait": wire.WAIT, "take": wire.TAKE}


async def obey(tenure: Tenure, held: dict[str, Owned], words: list[str]) -> str:
    match words:
        case ["activate", class_name, id, if_owned, *flags]:
            create = "create" in flags
            owned = await tenure.activate(class_name, id, IF_OWNED[if_owned], create=create)
            held[id] = owned
            return f"{owned.version} {owned.state.decode()}"
        case ["prefetch", class_name, id]:
            return str(await tenure.prefetch(class_name, id, create=True)).lower()
        case ["mint", class_name, *first]:
            owned = await tenure.mint(class_name, first[0].encode() if first else None)
            held[owned.id] = owned
            return owned.id
        case ["write", id, state]:
            await held[id].write(state.encode())
            return str(held[id].version)
        case ["write-and-release", id, state]:
            await held[id].write_and_release(state.encode())
            return str(held[id].version)
        case ["read", id]:
            return (await held[id].read()).decode()
        case ["release", id]:
            await held[id].release()
            return ""
        case ["delete", id]:
            await held[id].delete()
            return ""
        case ["status", id]:
            if not held[id].is_owned():
                return "gone"
            return "wanted" if held[id].wanted.is_set() else "owned"
    raise ValueError(f"no such command: {words}")


async def main(timeout: float, hosts: list[str]) -> None:
    held: dict[str, Owned] = {}
    group, tls = os.getenv("ADAPTER_GROUP"), os.getenv("ADAPTER_TLS")
    async with Tenure(*hosts, group=group, tls=tls, timeout=timeout) as tenure:
        while line := await asyncio.to_thread(sys.stdin.buffer.readline):
            try:
                answer = "ok " + await obey(tenure, held, line.decode().split())
            except TenureError as error:
                answer = "error " + wire.ErrorCode.Name(error.code)
            sys.stdout.buffer.write(answer.strip().encode() + b"\n")
            sys.stdout.buffer.flush()


if __name__ == "__main__":
    asyncio.run(main(float(sys.argv[1]), sys.argv[2:]))
