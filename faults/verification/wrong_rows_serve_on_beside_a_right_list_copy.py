"""All row copies go wrong in the same way after their cutover. `verify` shows the mismatch, and they serve on until a rollback.

The fault is real: a link changes one text on its way to every row node, as in DashboardIT. Control: the operator rolls back.
"""

from fs import until
from proof_lib import CONTROL, Linked, any_wrong, command, main, reach, texts, with_wrong_row_copies


def body(bin):
    with Linked(bin, "--memory-gb", "4.5", "--shards", "4") as c:
        with_wrong_row_copies(c, 42)
        if CONTROL:
            command(c, "rollback")
            reach(c, "idle")
        seen = texts(c, 42, 10)
        until(lambda: 503 not in texts(c, 42, 2), 20)
        later = texts(c, 42, 10)
        return not any_wrong(seen) and not any_wrong(later) and 503 not in later, "pages %s, and then %s" % (seen, later)


main(body)
