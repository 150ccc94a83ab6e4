"""All of the west's control nodes are down for 55 s, while its log takes 3,000 posts a second, by authors with 44 followers. Then the rest of it dies,
and it is abandoned. The command and an export must say how many events the east holds back, and `abandon --show-rest` must show them all while the east
goes on serving. The control has the same writes, and parts the sides by cutting the link instead."""

import re
from concurrent.futures import ThreadPoolExecutor

from fs import until
from operator_lib import SetUp, main, say
from outage_lib import outage


def held_back(c):
    return c.get("eg", "/v1/admin/migration")[1].get("held_back")


def body(bin, control):
    pool, commands, said = ThreadPoolExecutor(), [], []

    def show_rest(c):
        return c.run("abandon", "--show-rest").returncode == 0 and until(lambda: held_back(c) == 0, 5)

    def abandon(c):
        c.stop(*c.names("west"))
        out = c.must("abandon", "--dc", "west").stdout
        say(out)
        if not (count := until(lambda: held_back(c), 5)):
            raise SetUp("the east holds nothing back")
        export = c.run("export", "--dc", "east", "--output", c.top + "/export").stderr
        said.extend(re.findall("holds back ([\\d,]+) events", out) + re.findall("lacks (\\d+) events", export))
        commands.append(pool.submit(lambda: show_rest(c) and [int(number.replace(",", "")) for number in said] == [count, count]))

    serves, saw = outage(bin, control, lambda c: c.stop("c1", "c2", "c3"), abandon, lambda: [command.result() for command in commands])
    is_shown = all(command.result() for command in commands)
    return serves and is_shown, "%s. The commands named %s held events, and those were %s" % (saw, said, "shown" if is_shown else "not all shown")


main(body)
