"""One client of several groups."""

import asyncio
import os
import tempfile
import uuid
from pathlib import Path

import pytest
from rig import KIB, MIB, PATIENCE, Process, value, wait_for

from kvkeep import ArgumentError, AsyncClient, BackgroundSaver, Client, ConfigError, Origin, Status, last_cause
from kvkeep._local_cluster import LocalCluster

BLOCK = 64


@pytest.fixture(scope="module")
def groups():
    with (
        tempfile.TemporaryDirectory() as folder,
        LocalCluster(folder, masters=1, nodes=1, disk_size="32MiB", groups=3) as groups,
    ):
        groups.lines = [line for line in Path(groups.cluster_file).read_text().splitlines() if "@" in line]
        yield groups


@pytest.fixture
def connect(groups, stack):
    tenant = uuid.uuid4().hex

    def connect(masters=groups.cluster_file, **options):
        return stack.enter_context(Client(masters, tenant=tenant, timeout=PATIENCE, **options))

    connect.tenant = tenant
    return connect


def master_of(groups, group):
    return next(Process(it) for it in groups.processes.values() if (it["role"], it["group"]) == ("master", group))


def chain(name, length):
    return [f"{name}/{depth}" for depth in range(length)]


def bodies(keys):
    return [value(key, BLOCK) for key in keys]


def write_file(path, *lines):
    path.with_suffix(".new").write_text("".join(f"{line}\n" for line in lines))
    os.replace(path.with_suffix(".new"), path)


def test_a_key_has_a_value_in_each_group_and_a_remove_ends_them_all(connect):
    client = connect()
    assert (client.groups, client.group) == ([0, 1, 2], 0)
    for group in client.groups:
        assert client.in_group(group).put("key", b"in %d" % group) is Status.SAVED
    assert [client.get("key"), *(client.in_group(group).get("key") for group in (1, 2))] == [b"in 0", b"in 1", b"in 2"]
    buffer = bytearray(4)
    assert client.read_into(client.in_group(2).locate("key"), buffer).status is Status.HIT
    assert buffer == b"in 2"
    assert [client.in_group(1).remove("key"), client.remove("key")] == [Status.REMOVED, Status.MISS]
    assert [client.in_group(group).get_into("key", buffer).status for group in client.groups] == [Status.MISS] * 3


def test_a_choice_finds_the_longest_prefix_and_another_process_can_follow_it_by_number(groups, connect):
    client, worker, keys = connect(), connect(";".join(groups.lines)), chain("talk", 300)
    for group, length in enumerate([20, 211, 100]):
        assert set(client.in_group(group).save_prefix(keys[:length], bodies(keys[:length]))) == {Status.SAVED}
    # A busy machine may make a group late.
    choice = wait_for(lambda: (it := client.choose(keys)).matched == 211 and it, "the longest prefix")
    assert choice.source.group == 1
    assert choice.held == [20, 211, 100][choice.target.group]
    buffers = [bytearray(BLOCK) for _ in keys]
    assert worker.in_group(choice.source.group).load_prefix(keys, buffers) == 211
    assert buffers[:211] == bodies(keys[:211])
    assert set(choice.target.save_prefix(keys, bodies(keys[choice.held :]))) == {Status.SAVED}
    wait_for(lambda: client.choose(keys).held == 300, "the whole prompt")


def test_prompts_under_one_system_prompt_spread_over_the_groups_but_a_keep_or_pin_stays(connect):
    client, system = connect(), chain("system", 2)
    client.in_group(1).save_prefix(system, bodies(system))

    def moving_choice():
        keys = system + chain(uuid.uuid4().hex, 100)
        choice = client.choose(keys)
        return choice.matched == 2 and choice.target.group != 1 and (keys, choice)

    for options in {"keep": 5}, {"pin": True}:
        keys, choice = wait_for(moving_choice, "a move")
        assert choice.held == 0
        assert choice.target.save_prefix(keys[:3], bodies(keys[:3]), **options)[-1] is Status.SAVED
        assert (choice.source.match_prefix(keys), choice.target.match_prefix(keys)) == (3, 0)

    def save_another():
        keys = system + chain(uuid.uuid4().hex, 20)
        choice = client.choose(keys)
        choice.target.save_prefix(keys, bodies(keys[choice.held :]))
        return all(client.in_group(group).match_prefix(system) == 2 for group in client.groups)

    wait_for(save_another, "a copy of the system prompt in each group")


def test_with_one_group_a_choice_asks_no_master():
    with Client(f"{'a' * 32}@127.0.0.1:1", timeout=PATIENCE) as client, client.queue() as queue:
        queue.submit_choose(["key"])
        for choice in client.choose(["key"]), asyncio.run(AsyncClient(client).choose(["key"])):
            assert (choice.source.group, choice.target.group, choice.held, choice.matched) == (0, 0, None, None)
        assert queue.poll(PATIENCE)[0].choice.held is None


def test_coroutines_queues_and_savers_take_groups(connect):
    client, keys = connect(), chain("talk", 8)
    with BackgroundSaver(client) as saver:
        assert saver.save_prefix(keys[:4], bodies(keys[:4]), group=2)
    with client.queue() as queue:
        wait_for(lambda: queue.submit_choose(keys) and queue.poll(PATIENCE)[0].choice.source == 2, "the saver's group")
        queue.submit_match_prefix(keys, group=2)
        assert queue.poll(PATIENCE)[0].count == 4

    async def turn():
        async with AsyncClient(client) as cache:
            while (choice := await cache.choose(keys)).matched < 4:
                pass
            assert await choice.source.load_prefix(keys, [bytearray(BLOCK) for _ in keys]) == 4
            assert set(await choice.target.save_prefix(keys, bodies(keys[choice.held :]))) == {Status.SAVED}
            assert await cache.in_group(choice.target.group).match_prefix(keys) == 8
            return choice.target.group

    assert client.in_group(asyncio.run(asyncio.wait_for(turn(), PATIENCE))).match_prefix(keys) == 8


def test_a_frozen_group_is_left_out_of_choices_and_holds_up_a_remove(groups, connect):
    client, keys = connect(), chain("talk", 8)
    client.save_prefix(keys, bodies(keys))
    client.in_group(1).save_prefix(keys[:4], bodies(keys[:4]))
    with master_of(groups, 0).frozen():
        wait_for(lambda: client.choose(keys).matched == 4, "the group that runs")
        assert {client.choose([uuid.uuid4().hex]).target.group for _ in range(200)} == {1, 2}
        assert client.remove(keys[3], timeout=0.5) is Status.UNAVAILABLE
    wait_for(lambda: client.choose(keys).source.group == 0, "the group's return")


def test_a_client_follows_its_file_as_groups_come_and_go_but_not_if_they_move(groups, connect, tmp_path):
    first, second, third = groups.lines
    write_file(file := tmp_path / "cluster", first)
    client = connect(file)
    assert client.in_group(1).put("key", b"value") is Status.UNAVAILABLE
    assert "no such group" in last_cause()
    write_file(file, first, second, f"pending {third}")
    wait_for(lambda: client.groups == [0, 1], "the new group")
    assert client.in_group(1).put("key", b"value") is Status.SAVED

    write_file(file, first, third, second)
    # Once a later client has read the next change, this one has had time for that one.
    write_file(other := tmp_path / "other", first)
    clock = connect(other)
    for count in 2, 3:
        write_file(other, *groups.lines[:count])
        wait_for(lambda count=count: len(clock.groups) == count, "a reading")
    assert (client.groups, client.in_group(1).get("key")) == ([0, 1], b"value")

    write_file(file, first, f"retired {second}", third)
    wait_for(lambda: client.groups == [0, 2], "the retirement")
    assert client.in_group(1).get_into("key", bytearray(5)).status is Status.UNAVAILABLE
    assert client.in_group(2).put("key", b"value") is Status.SAVED
    with master_of(groups, 1).frozen():
        assert client.remove("key") is Status.REMOVED


def test_a_lent_disk_takes_only_the_puts_of_its_own_group(connect, folder):
    client = connect(disk=f"{folder}/lent", disk_size=16 * MIB, disk_group=1)
    for group in client.groups:
        assert client.in_group(group).put("key", b"value") is Status.SAVED
    reader = connect()
    assert [reader.in_group(group).get("key") for group in reader.groups] == [b"value"] * 3
    client.close()
    wait_for(lambda: reader.in_group(1).get("key", timeout=1) is None, "the lender to be gone")
    assert [reader.in_group(group).get("key") for group in (0, 2)] == [b"value"] * 2


def test_the_local_cache_serves_every_group_and_is_emptied_once_for_each_groups_purge(groups, connect, folder):
    def near():
        return connect(local_cache=f"{folder}/cache", local_cache_size=16 * MIB)

    def holds(body):
        return any(body[:KIB] in file.read_bytes() for file in Path(folder, "cache").iterdir())

    client, secret = near(), value("secret", 100 * KIB)
    assert client.in_group(2).put("secret", secret) is Status.SAVED
    assert client.in_group(2).origins(["secret"]) == [Origin.LOCAL]
    assert holds(secret)
    purged = groups.ask("purge", connect.tenant, "--force")
    assert purged.returncode == 0, purged.stderr
    wait_for(lambda: not holds(secret) and len(list(Path(folder, "cache").glob("purged*"))) == 3, "three purges")
    client.close()

    for group in 0, 1, 2:
        with near() as client:
            assert client.in_group(group).put("key", secret) is Status.SAVED
    with near() as client:
        assert [client.in_group(group).origins(["key"]) for group in client.groups] == [[Origin.LOCAL]] * 3


def test_mistaken_groups_are_refused(connect, groups, folder):
    for group in -1, "1", True, 2**64:
        with pytest.raises(ArgumentError, match="a group is"):
            connect().in_group(group)
    with pytest.raises(ConfigError, match="disk_group"):
        connect(disk_group=1)
    with pytest.raises(ConfigError, match="not listed"):
        connect(";".join(groups.lines), disk=f"{folder}/lent", disk_size=16 * MIB, disk_group=3)
